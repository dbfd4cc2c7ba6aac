//! How long superseded versions stay readable, and which version was current at a given time.

use std::time::Duration;

use bytes::Bytes;
use zograph_store::StoreError;

use crate::committer::MaintenanceOperation;
use crate::format::{LOG_TREE, LogEntry, SETTING_TREE};
use crate::request::Request;
use crate::{Branch, Error, ErrorCode, MAIN_BRANCH, Node, Result, Snapshot};

/// The retention of a database whose `main` has no setting.
pub const DEFAULT_RETENTION: Duration = Duration::from_secs(7 * 24 * 3600);

pub(crate) const RETENTION_KEY: Bytes = Bytes::from_static(b"retention");

/// The time for which a version of one branch stays readable after it is superseded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Retention {
    pub period: Duration,
    /// Whether the branch has no setting, and uses that of `main` or [`DEFAULT_RETENTION`].
    pub is_inherited: bool,
}

impl Branch {
    /// Stores the retention of this branch name; `None` removes the setting. The setting of `main`
    /// is also the default of every other branch.
    pub async fn set_retention(&self, period: Option<Duration>) -> Result<()> {
        let operation = MaintenanceOperation::SetRetention(period);
        self.submit(Request::Maintenance(operation)).await.map(drop)
    }

    async fn read_own_retention(&self) -> Result<Option<Duration>> {
        self.read_system_trees(|snapshot| async move {
            Ok(snapshot.get_row(SETTING_TREE, &RETENTION_KEY).await?.flatten())
        })
        .await
    }

    /// Returns the latest version whose commit time is at most `time_ms`.
    pub async fn find_version_at(&self, time_ms: u64) -> Result<u64> {
        let search = |snapshot: Snapshot| async move {
            // Commit times never decrease. The answer is in `low..=high`.
            let (mut low, mut high) = (0, snapshot.version());
            while low < high {
                let middle = high - (high - low) / 2;
                if snapshot.read_log_entry(middle).await?.time_ms <= time_ms {
                    low = middle;
                } else {
                    high = middle - 1;
                }
            }
            Ok(low)
        };
        match self.read_system_trees(search).await? {
            0 => {
                let message = format!("branch {:?} has no version that old", self.name().as_str());
                Err(Error::new(ErrorCode::NotFound, message))
            }
            version => Ok(version),
        }
    }
}

impl Snapshot {
    async fn read_log_entry(&self, version: u64) -> Result<LogEntry> {
        let entry = self.get_row(LOG_TREE, &LogEntry::encode_key(version)).await?;
        let reason = || format!("version {version} has no entry");
        Ok(entry.ok_or_else(|| StoreError::damaged("commit log", reason()))?)
    }
}

impl Node {
    /// Returns the retention that applies to `branch`. It is read from the store, so that no
    /// collector's configuration can shorten it.
    pub async fn get_retention(&self, branch: &Branch) -> Result<Retention> {
        if let Some(period) = branch.read_own_retention().await? {
            return Ok(Retention { period, is_inherited: false });
        }
        let period = self.get_branch(MAIN_BRANCH)?.read_own_retention().await?;
        Ok(Retention { period: period.unwrap_or(DEFAULT_RETENTION), is_inherited: true })
    }
}
