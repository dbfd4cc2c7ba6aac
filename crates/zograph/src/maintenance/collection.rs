//! Garbage collection of one branch or of the whole database.

use std::sync::Arc;

use zograph_commit::{COLLECTION_JOB_KIND, Result};
use zograph_maintenance::{CollectionOptions, Collector};
use zograph_store::boxed_future;

use super::jobs::{encode_result, format_job_kind};
use super::{CollectRequest, CollectResponse, StartedJob};
use crate::Database;

/// Bounds the result that the job stores.
const MAX_LISTED_BRANCH_COUNT: usize = 100;

impl Database {
    /// Deletes the objects that no retained version, pin or running job needs. Any number of
    /// collections may run at once, and alongside any other operation.
    pub async fn collect_garbage(&self, request: CollectRequest) -> Result<CollectResponse> {
        self.start_collection(request).await?.run_to_end().await
    }

    /// Opens the job of [`collect_garbage`](Self::collect_garbage).
    #[boxed_future]
    pub async fn start_collection(
        &self,
        request: CollectRequest,
    ) -> Result<StartedJob<CollectResponse>> {
        let CollectRequest { branch: name, table, all_branches, dry_run } = request;
        let (database, branch) = (self.clone(), self.get_branch(&name)?);
        if let Some(table) = table {
            self.read_schema(&name, None).await?.get_table(&table)?;
        }
        if dry_run {
            branch.refuse_in_backup("the job of a dry run").await?;
        }
        // Both fail if a head is lost. What such a branch needs of the others is unknown.
        match all_branches {
            true => drop(self.node().list_branches(None, usize::MAX).await?),
            false => self.node().check_heads_exist().await?,
        }
        let options = CollectionOptions { dry_run, ..CollectionOptions::default() };
        let collector =
            Collector::new(self.node().clone(), options, Arc::new(self.clone())).await?;
        let kind = format_job_kind(COLLECTION_JOB_KIND, all_branches);
        let job = collector.open_job(&branch, &kind).await?;
        Ok(StartedJob::new(job.format_id(), async move {
            let work = async {
                let name = (!all_branches).then_some(name.as_str());
                let report = collector.collect_garbage(name, Some(&job)).await?;
                let part_count = if dry_run { 0 } else { database.delete_expired_parts().await? };
                let expired = match all_branches {
                    true => Box::pin(database.delete_expired_branches(dry_run)).await?,
                    false => Default::default(),
                };
                let list_first =
                    |names: &[String]| names[..names.len().min(MAX_LISTED_BRANCH_COUNT)].to_vec();
                Ok(CollectResponse {
                    dry_run,
                    branch_count: report.branch_count,
                    expired_version_count: report.expired_version_count,
                    released_pin_count: report.released_pin_count,
                    deleted_file_count: report.deleted_file_count,
                    deleted_intent_count: report.deleted_intent_count,
                    deleted_temporary_count: report.deleted_temporary_count + part_count as u64,
                    deleted_bytes: report.deleted_bytes,
                    deferred_branch_count: report.deferred_branch_count,
                    deleted_branches: list_first(&expired.deleted),
                    deleted_branch_count: expired.deleted.len() as u64,
                    unmerged_branches: list_first(&expired.unmerged),
                    unmerged_branch_count: expired.unmerged.len() as u64,
                })
            };
            job.run_to_end(work, encode_result).await
        }))
    }
}
