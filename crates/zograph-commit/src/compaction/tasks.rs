//! The tasks of a compaction, and of a large background merge.

use std::sync::Arc;

use futures::future::{BoxFuture, join_all};
use serde::{Deserialize, Serialize};
use zograph_table::{FileId, FileNamer, KeyRange, Run, TableStore, TreeId};

use crate::committer::create_tombstone_policy;
use crate::context::Context;
use crate::{Error, JobTask, Node, Result, Snapshot, TaskRunner};

/// Writes one key range of some runs as one run.
#[derive(Serialize, Deserialize)]
pub struct MergeRange {
    pub namer: FileNamer,
    pub tree: TreeId,
    /// Newest first.
    pub runs: Vec<Run>,
    pub range: KeyRange,
    /// Tombstones up to this version are dropped; none if it is 0.
    pub purged_version: u64,
    /// An estimate of the rows of `runs` in `range`.
    pub row_count: u64,
}

impl JobTask for MergeRange {
    const NAME: &'static str = "merge range";
    type Output = Option<Run>;

    fn estimate_row_count(&self) -> u64 {
        self.row_count
    }

    async fn run_task(&self, tables: &TableStore) -> Result<Option<Run>> {
        let tables = Snapshot::get_merge_tables(tables, self.tree);
        let tombstones = create_tombstone_policy(self.purged_version);
        Ok(tables.merge_runs(&self.namer, &self.runs, self.range.clone(), tombstones, 1).await?)
    }
}

/// Counts the tombstones that a rewrite of `run` would drop.
#[derive(Serialize, Deserialize)]
pub(super) struct CountTombstones {
    pub(super) run: Run,
    pub(super) purged_version: u64,
}

impl JobTask for CountTombstones {
    const NAME: &'static str = "count tombstones";
    type Output = u64;

    fn estimate_row_count(&self) -> u64 {
        self.run.row_count()
    }

    async fn run_task(&self, tables: &TableStore) -> Result<u64> {
        Ok(tables.count_tombstones(&self.run, self.purged_version).await?)
    }
}

/// The [`Context::merge_on_members`] of every node.
pub(crate) fn merge_on_members(
    context: &Arc<Context>,
    namer: &FileNamer,
    tree: TreeId,
    runs: &[Run],
    purged_version: u64,
) -> Option<BoxFuture<'static, Result<Option<Run>>>> {
    let runner = TaskRunner::for_committer(context)?;
    let (tables, namer, runs) = (context.tables.clone(), namer.clone(), runs.to_vec());
    Some(Box::pin(async move {
        merge_with_tasks(&runner, &tables, &namer, tree, &runs, purged_version).await
    }))
}

async fn merge_with_tasks(
    runner: &TaskRunner,
    tables: &TableStore,
    namer: &FileNamer,
    tree: TreeId,
    runs: &[Run],
    purged_version: u64,
) -> Result<Option<Run>> {
    let row_count: u64 = runs.iter().map(Run::row_count).sum();
    let ranges = tables.split_into_fragments(runs, KeyRange::all(), row_count, u64::MAX).await?;
    let row_count = row_count / ranges.len() as u64;
    let start_task = |range| {
        let (namer, runs) = (namer.clone(), runs.to_vec());
        runner.start_task(MergeRange { namer, tree, runs, range, purged_version, row_count })
    };
    let results = join_all(ranges.into_iter().map(start_task)).await;
    let parts = Vec::from_iter(results.iter().flatten().flatten().cloned());
    let output = match results.into_iter().find_map(Result::err) {
        Some(error) => Err(error),
        None => tables.concatenate_runs(namer, parts.clone()).await.map_err(Error::from),
    };
    // The merge is repeated every few seconds, and each attempt would leave a copy in the store.
    for part in parts.iter().filter(|_| output.is_err()) {
        let files = tables.list_files(part).await.unwrap_or_default();
        _ = tables.store().delete(files.iter().map(FileId::to_key).collect()).await;
    }
    output
}

pub(crate) fn register_tasks(node: &Node) {
    node.register_task::<MergeRange>();
    node.register_task::<CountTombstones>();
}
