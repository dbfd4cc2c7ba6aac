//! The retention setting, and versions by time.

use std::time::Duration;

use zograph_commit::{Error, ErrorCode, Result, Retention};
use zograph_graph::ScalarType;
use zograph_store::boxed_future;

use super::{BranchRequest, RetentionInfo, SetRetentionRequest};
use crate::Database;

/// The limit on `retention_s`: 100 years.
pub const MAX_RETENTION_S: u64 = 36_525 * 24 * 3600;

pub(super) fn parse_retention(retention_s: Option<u64>) -> Result<Option<Duration>> {
    if let Some(seconds) = retention_s.filter(|&seconds| seconds > MAX_RETENTION_S) {
        let message = format!("`retention_s` is {seconds}; the maximum is {MAX_RETENTION_S}");
        return Err(Error::new(ErrorCode::LimitExceeded, message));
    }
    Ok(retention_s.map(Duration::from_secs))
}

fn describe_retention(retention: Retention, min_version: u64) -> RetentionInfo {
    RetentionInfo {
        retention_s: retention.period.as_secs(),
        inherited: retention.is_inherited,
        min_retained_version: min_version.max(1),
    }
}

impl Database {
    /// Returns the retention of a branch, which may be deleted.
    pub async fn get_retention(&self, request: BranchRequest) -> Result<RetentionInfo> {
        let branch = self.get_branch(&request.branch)?;
        let (retention, (_, snapshot)) =
            futures::try_join!(self.node().get_retention(&branch), branch.read_state())?;
        Ok(describe_retention(retention, snapshot.get_control().bounds.min_version))
    }

    /// Stores the retention of a branch. The next collection applies it to existing versions too.
    #[boxed_future]
    pub async fn set_retention(&self, request: SetRetentionRequest) -> Result<RetentionInfo> {
        let SetRetentionRequest { branch, retention_s, write_id } = request;
        let (branch, period) = (self.get_branch(&branch)?, parse_retention(retention_s)?);
        let id = self.create_change_id(write_id, &("set retention", retention_s))?;
        let (retention, min_version) = self.node().set_retention(&id, &branch, period).await?;
        Ok(describe_retention(retention, min_version))
    }

    /// Returns the last version of `branch` whose time in the log is not after `time`, which is in
    /// RFC 3339. That version may have expired.
    #[boxed_future]
    pub async fn resolve_time(&self, branch: &str, time: &str) -> Result<u64> {
        ScalarType::check_leap_second(time)?;
        let timestamp: jiff::Timestamp = time.parse().map_err(|_| {
            let message =
                format!("`time` is {time:.64}; expected a form like 2027-01-07T09:30:00Z");
            Error::new(ErrorCode::InvalidRequest, message)
        })?;
        let time_ms = u64::try_from(timestamp.as_millisecond()).unwrap_or(0);
        self.get_branch(branch)?.find_version_at(time_ms).await
    }
}
