//! Deletes the statuses of the jobs that ended before the retained history.

use std::collections::BTreeMap;

use zograph_commit::format::JOB_TREE;
use zograph_commit::{ErrorCode, Result, Snapshot};
use zograph_store::boxed_future;
use zograph_table::{KeyRange, ScanOptions};

use super::{Collector, Roots};

/// This many statuses are kept whatever their age, so that a client that polls a job finds its
/// outcome even on a branch with no retention.
const MIN_STATUS_COUNT: usize = 100;
const MAX_STATUSES_PER_REQUEST: usize = 1000;

/// Earlier releases stored errors of any size. Such a status is deleted whatever its age.
const MAX_STATUS_BYTES: usize = 8 << 20;

struct StoredStatus {
    /// The position that wrote it.
    position: u64,
    key: Vec<u8>,
    is_oversized: bool,
}

/// Reads one layer at a time, so that it holds one block however large each is.
async fn list_statuses(snapshot: &Snapshot) -> Result<Vec<StoredStatus>> {
    let mut rows = BTreeMap::new();
    for layer in snapshot.get_layers(JOB_TREE).chunks(1) {
        let options = ScanOptions { include_tombstones: true, ..ScanOptions::default() };
        let mut scanner =
            snapshot.tables().scan(layer, KeyRange::all(), snapshot.position(), options);
        while let Some(entry) = scanner.next().await? {
            let byte_count = entry.value.map(|value| value.len());
            rows.entry(entry.key.to_vec()).or_insert((entry.version, byte_count));
        }
    }
    let statuses = rows.into_iter().filter_map(|(key, (position, byte_count))| {
        Some(StoredStatus { position, key, is_oversized: byte_count? > MAX_STATUS_BYTES })
    });
    Ok(statuses.collect())
}

impl Collector {
    /// Returns whether there were any.
    #[boxed_future]
    pub(super) async fn delete_job_statuses(&self, roots: &Roots) -> Result<bool> {
        let Roots { branch, snapshot, .. } = roots;
        let mut statuses = match list_statuses(snapshot).await {
            // Nothing else that a collection deletes depends on them.
            Err(error) if error.code == ErrorCode::Throttled => {
                tracing::warn!(branch = %branch.name(), %error, "the statuses of ended jobs stay");
                return Ok(false);
            }
            statuses => statuses?,
        };
        statuses.sort_by_key(|status| status.position);
        let old_count = statuses.len().saturating_sub(MIN_STATUS_COUNT);
        let min_position = snapshot.get_control().bounds.min_position;
        let expired_count = statuses[..old_count].partition_point(|it| it.position <= min_position);
        let oversized = statuses.split_off(expired_count).into_iter().filter(|it| it.is_oversized);
        statuses.extend(oversized);
        for batch in statuses.chunks(MAX_STATUSES_PER_REQUEST) {
            let keys = batch.iter().map(|status| status.key.clone().into()).collect();
            branch.delete_job_statuses(keys).await?;
        }
        Ok(!statuses.is_empty())
    }
}
