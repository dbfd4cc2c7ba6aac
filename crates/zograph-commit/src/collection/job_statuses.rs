//! Deletes the statuses of the jobs that ended before the retained history.

use zograph_table::{KeyRange, ScanOptions};

use super::Collector;
use crate::format::JOB_TREE;
use crate::operations::JobOperation;
use crate::operations::Request;
use crate::{Branch, Result};

/// This many statuses are kept whatever their age, so that a client that polls a job finds its
/// outcome even on a branch with no retention.
const MIN_STATUS_COUNT: usize = 100;
const MAX_STATUSES_PER_REQUEST: usize = 1000;

impl Collector {
    pub(super) async fn delete_job_statuses(&self, branch: &Branch) -> Result<()> {
        if self.options.dry_run {
            return Ok(());
        }
        let (_, snapshot) = branch.read_state().await?;
        let mut scanner = snapshot.scan(JOB_TREE, KeyRange::all(), ScanOptions::default());
        let mut statuses = Vec::new();
        while let Some(entry) = scanner.next().await? {
            // The version of a system row is the position that wrote it.
            statuses.push((entry.version, entry.key.to_vec()));
        }
        statuses.sort_unstable();
        statuses.truncate(statuses.len().saturating_sub(MIN_STATUS_COUNT));
        statuses.retain(|(position, _)| *position <= snapshot.get_control().bounds.min_position);
        for batch in statuses.chunks(MAX_STATUSES_PER_REQUEST) {
            let keys = batch.iter().map(|(_, key)| key.clone().into()).collect();
            branch.submit(Request::Job(JobOperation::DeleteStatuses(keys))).await?;
        }
        Ok(())
    }
}
