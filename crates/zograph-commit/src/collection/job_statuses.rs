//! Deletes the statuses of the jobs that ended before the retained history.

use zograph_table::{KeyRange, ScanOptions};

use super::{Collector, Roots};
use crate::Result;
use crate::format::JOB_TREE;
use crate::operations::JobOperation;
use crate::operations::Request;

/// This many statuses are kept whatever their age, so that a client that polls a job finds its
/// outcome even on a branch with no retention.
const MIN_STATUS_COUNT: usize = 100;
const MAX_STATUSES_PER_REQUEST: usize = 1000;

impl Collector {
    /// Returns whether there were any.
    pub(super) async fn delete_job_statuses(&self, roots: &Roots) -> Result<bool> {
        let Roots { branch, snapshot, .. } = roots;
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
        Ok(!statuses.is_empty())
    }
}
