//! The values in the stored result of a write expire with its version; the write ID never does.
//!
//! Readers hide those values as soon as the retention bounds have passed the version. A job later
//! erases them by rewriting the runs of the write-ID index, which changes no answer.

use bytes::Bytes;
use zograph_store::boxed_future;
use zograph_table::{Entry, KeyRange, Layer, Run, ScanOptions, Scanner, TombstonePolicy};

use crate::compaction::is_replaced;
use crate::format::{
    LOG_TREE, LogEntry, SETTING_TREE, WRITE_ID_TREE, WriteRecord, decode_row, encode_row,
};
use crate::operations::{ERASED_POSITION_KEY, MaintenanceOperation, Request};
use crate::{Branch, Claim, ErrorCode, Job, JobRequest, Result, Rewrite, Snapshot};

fn scan_run(snapshot: &Snapshot, run: &Run, changed_after: Option<u64>) -> Scanner {
    let options = ScanOptions { changed_after, bypass_cache: true, ..ScanOptions::default() };
    snapshot.tables().scan(&[Layer::Run(run.clone())], KeyRange::all(), u64::MAX, options)
}

/// Rewrites the small own runs of the other trees. A checkpoint packs them into one file with the
/// results, and that file stays while any run refers to it.
async fn unpack_other_trees(job: &Job) -> Result<()> {
    // The job may have replaced runs since its own snapshot.
    let (_, snapshot) = &job.branch().read_state().await?;
    for &tree in snapshot.layout.trees.keys().filter(|&&tree| tree != WRITE_ID_TREE) {
        for run in job.list_claimed_runs(snapshot, tree) {
            if run.may_be_packed() && run.owner() == job.namer().owner {
                let (inputs, keys) = (vec![run.id()], KeyRange::all());
                let tables = snapshot.tables();
                let output =
                    tables.merge_runs(job.namer(), &[run], keys, TombstonePolicy::Keep, 1).await?;
                let outputs = output.into_iter().collect();
                let rewrite = Rewrite { tree, inputs, outputs, purged_version: 0 };
                if is_replaced(job, job.publish_rewrite(rewrite).await).await? {
                    break;
                }
            }
        }
    }
    Ok(())
}

impl Branch {
    /// Erases the expired results in the runs that `job` has claimed.
    #[boxed_future]
    pub(crate) async fn erase_expired_results(&self, job: &Job, snapshot: &Snapshot) -> Result<()> {
        let runs = job.list_claimed_runs(snapshot, WRITE_ID_TREE);
        let min_version = snapshot.get_control().bounds.min_version;
        if runs.is_empty() || min_version == 0 {
            return Ok(());
        }
        let retained: Option<LogEntry> =
            snapshot.get_row(LOG_TREE, &LogEntry::encode_key(min_version)).await?;
        let expired_position = retained.map_or(0, |entry| entry.position.saturating_sub(1));
        let erased_position = snapshot.get_row(SETTING_TREE, &ERASED_POSITION_KEY).await?;
        if expired_position <= erased_position.unwrap_or(0) {
            return Ok(());
        }
        let mut has_unpacked = false;
        for run in &runs {
            if self.has_expired_results(snapshot, run, erased_position).await? {
                if !has_unpacked {
                    unpack_other_trees(job).await?;
                    has_unpacked = true;
                }
                self.rewrite_results(job, snapshot, run).await?;
            }
        }
        let operation = MaintenanceOperation::SetErasedPosition(expired_position);
        self.submit(Request::Maintenance(operation)).await.map(drop)
    }

    /// Erases the expired results of a deleted branch, which nobody compacts.
    #[boxed_future]
    pub async fn erase_results_of_deleted_branch(&self, snapshot: &Snapshot) -> Result<()> {
        let erased_position = snapshot.get_row(SETTING_TREE, &ERASED_POSITION_KEY).await?;
        for layer in snapshot.get_layers(WRITE_ID_TREE) {
            if let Layer::Run(run) = layer
                && self.has_expired_results(snapshot, run, erased_position).await?
            {
                return match self.run_erasure_job().await {
                    // The job that holds the claim erases them.
                    Err(error) if error.code == ErrorCode::WriteInProgress => Ok(()),
                    // A later deletion of the name has aborted the job. Its expiry erases them.
                    Err(error)
                        if error.code == ErrorCode::Conflict
                            && self.read_state().await?.1.version() > snapshot.version() =>
                    {
                        Ok(())
                    }
                    result => result,
                };
            }
        }
        Ok(())
    }

    async fn run_erasure_job(&self) -> Result<()> {
        let request = JobRequest {
            claim: Claim::All,
            creates_branch: true,
            ..JobRequest::new(crate::compaction::JOB_KIND)
        };
        let job = self.open_maintenance_job(request).await?;
        let work = async { self.erase_expired_results(&job, &self.read_state().await?.1).await };
        job.run_to_end(work, |()| Bytes::new()).await
    }

    /// Returns the new value of an `entry` of the write-ID index, if part of it has expired.
    fn expire_entry(&self, snapshot: &Snapshot, entry: &Entry) -> Result<Option<Bytes>> {
        let mut record: WriteRecord =
            decode_row("write-ID index", entry.value.as_deref().unwrap_or_default())?;
        let has_expired = record.expire_result(snapshot, &*self.0.scope.context.evaluator);
        Ok(has_expired.then(|| encode_row(&record)))
    }

    async fn has_expired_results(
        &self,
        snapshot: &Snapshot,
        run: &Run,
        erased_position: Option<u64>,
    ) -> Result<bool> {
        let mut entries = scan_run(snapshot, run, erased_position);
        while let Some(entry) = entries.next().await? {
            if self.expire_entry(snapshot, &entry)?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    async fn rewrite_results(&self, job: &Job, snapshot: &Snapshot, run: &Run) -> Result<()> {
        let mut writer = snapshot.tables().create_writer(job.namer());
        let mut entries = scan_run(snapshot, run, None);
        while let Some(entry) = entries.next().await? {
            let value = self.expire_entry(snapshot, &entry)?.or(entry.value);
            writer.push(&entry.key, value.as_deref(), entry.version)?;
            writer.wait_for_uploads().await?;
        }
        let outputs = writer.finish().await?.into_iter().collect();
        let rewrite =
            Rewrite { tree: WRITE_ID_TREE, inputs: vec![run.id()], outputs, purged_version: 0 };
        job.publish_rewrite(rewrite).await
    }
}
