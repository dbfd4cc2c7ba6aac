//! Large merges. A job writes the merged rows as runs, in bounded memory, and the committer then
//! revalidates only the commits that arrived meanwhile.

use std::{collections::BTreeMap, mem, sync::Arc};

use bytes::Bytes;
use zograph_commit::{Branch, Job, Result, Snapshot, Transaction, format::encode_row};
use zograph_graph::{Graph, run_sorted_lookups};
use zograph_table::{
    FileNamer, KeyRange, Layer, Memtable, Run, ScanOptions, TableStore, TombstonePolicy, TreeId,
};

use super::{
    apply::{MergePlan, MergedRuns},
    changes::{Change, SideChanges},
    conflicts::Conflicts,
};
use crate::branches::{
    PAGE_KEY_COUNT,
    lineage::{DIVERGENCE_TREE, encode_divergence_key},
};

/// The size at which buffered rows are sorted and written.
const MAX_BUFFERED_BYTES: u64 = 64 << 20;
/// More runs of one tree are merged into one before they are published.
const MAX_RUN_COUNT: usize = 4;
/// The keys that a job merges or checks together. Each page waits for the store a few times.
const JOB_PAGE_KEY_COUNT: usize = 8_192;
/// The most concurrently written rows that are left to the committer to revalidate.
const MAX_UNCHECKED_ROW_COUNT: usize = 2_000;
/// Bounds the revalidation if the target is written faster than the job can follow.
const MAX_CATCH_UP_COUNT: usize = 8;

/// Turns unsorted writes to many trees into runs.
struct RunBuffer<'a> {
    tables: &'a TableStore,
    namer: &'a FileNamer,
    memtables: BTreeMap<TreeId, Arc<Memtable>>,
    runs: BTreeMap<TreeId, Vec<Run>>,
}

impl RunBuffer<'_> {
    fn insert(&mut self, tree: TreeId, key: Bytes, value: Option<Bytes>) {
        let memtable = self.memtables.entry(tree).or_insert_with(|| Arc::new(Memtable::new()));
        // The commit replaces the version.
        memtable.insert(key, value, 1);
    }

    async fn flush(&mut self, min_bytes: u64) -> Result<()> {
        if self.memtables.values().map(|memtable| memtable.get_byte_count()).sum::<u64>()
            < min_bytes
        {
            return Ok(());
        }
        let buffered = mem::take(&mut self.memtables).into_iter();
        let (trees, memtables): (Vec<_>, _) =
            buffered.map(|(tree, memtable)| (tree, (memtable, 1))).unzip();
        for (tree, run) in trees.into_iter().zip(self.tables.flush(self.namer, memtables).await?) {
            self.runs.entry(tree).or_default().extend(run);
        }
        Ok(())
    }

    async fn finish(mut self) -> Result<MergedRuns> {
        self.flush(0).await?;
        for runs in self.runs.values_mut().filter(|runs| runs.len() > MAX_RUN_COUNT) {
            let merge =
                self.tables.merge_runs(self.namer, runs, KeyRange::all(), TombstonePolicy::Keep, 2);
            *runs = merge.await?.into_iter().collect();
        }
        let changes = self.runs.remove(&DIVERGENCE_TREE).unwrap_or_default();
        Ok(MergedRuns { trees: self.runs, changes })
    }
}

impl MergePlan {
    /// Merges all changes of `side` into `runs`, and checks the constraints of the result.
    pub(super) async fn write_runs(&mut self, side: &SideChanges<'_>, job: &Job) -> Result<()> {
        let (tables, namer) = (side.kept.snapshot.tables(), job.namer());
        let mut buffer =
            RunBuffer { tables, namer, memtables: BTreeMap::new(), runs: BTreeMap::new() };
        let (mut conflicts, mut row_count) = (Conflicts::with_policy(Arc::clone(&self.policy)), 0);
        for plan in &side.tables {
            let (table, mut pages, first_row) =
                (plan.get_table(), side.open_pages(plan).await?, row_count);
            while !conflicts.has_unresolved()
                && let Some(changes) = pages.read_page(JOB_PAGE_KEY_COUNT).await?
            {
                let read_kept =
                    |position: usize| side.kept.get_value(table.id, &changes[position].0);
                let kept_rows = run_sorted_lookups(changes.len(), read_kept).await?;
                for ((key, change), kept) in changes.into_iter().zip(kept_rows) {
                    let resolved_before = conflicts.resolved_count;
                    let (value, is_changed) =
                        plan.merge_change(&key, &change, kept.as_deref(), &mut conflicts)?;
                    let change = Change {
                        resolved_count: conflicts.resolved_count - resolved_before,
                        ..change
                    };
                    let change_key = encode_divergence_key(table.id, &key);
                    buffer.insert(DIVERGENCE_TREE, change_key, Some(encode_row(&change)));
                    if is_changed {
                        let indexed = kept.as_deref().filter(|_| !plan.is_rewrite);
                        table.visit_tree_writes(key, indexed, value, |tree, key, value| {
                            buffer.insert(tree, key, value)
                        })?;
                    }
                    row_count += 1;
                    if row_count % PAGE_KEY_COUNT as u64 == 0 {
                        tokio::task::yield_now().await;
                    }
                }
                buffer.flush(MAX_BUFFERED_BYTES).await?;
                job.set_progress("merge", row_count, None);
            }
            if row_count > first_row || plan.is_rewrite {
                self.tables.push(plan.clone());
            }
        }
        conflicts.check_partial()?;
        self.outcome.resolved_count += conflicts.resolved_count;
        self.runs = Some(buffer.finish().await?);
        self.check_runs(&side.kept.snapshot, job).await
    }

    async fn check_runs(&mut self, kept: &Snapshot, job: &Job) -> Result<()> {
        let mut transaction = Transaction::read_only(kept.clone());
        let mut graph = Graph::open(&mut transaction).await?;
        self.install_tables(&mut graph);
        let (mut conflicts, mut row_count) = (Conflicts::with_policy(Arc::clone(&self.policy)), 0);
        for plan in &self.tables {
            let table = plan.get_table();
            let runs =
                self.runs.as_ref().and_then(|runs| runs.trees.get(&table.get_primary_tree()));
            let Some(runs) = runs else { continue };
            self.outcome.tables.push(table.name.clone());
            let layers: Vec<_> = runs.iter().cloned().map(Layer::Run).collect();
            let options = ScanOptions { include_tombstones: true, ..ScanOptions::default() };
            let mut scanner = kept.tables().scan(&layers, KeyRange::all(), u64::MAX, options);
            while !conflicts.has_unresolved() {
                let page_length = if table.is_edge() { JOB_PAGE_KEY_COUNT } else { PAGE_KEY_COUNT };
                let entries = scanner.next_batch(page_length).await?;
                if entries.is_empty() {
                    break;
                }
                row_count += entries.len() as u64;
                for entry in entries {
                    graph.recheck_change(table, &entry.key, entry.value.is_some());
                }
                graph
                    .list_violations()
                    .await?
                    .into_iter()
                    .for_each(|error| conflicts.report_violation(error));
                job.set_progress("check constraints", row_count, None);
                tokio::task::yield_now().await;
            }
        }
        conflicts.check_partial()
    }

    /// Revalidates the commits that `branch` has taken since the kept side of `side`, which is at
    /// `checked_version`, until few remain.
    pub(super) async fn catch_up(&mut self, branch: &Branch, side: &SideChanges<'_>) -> Result<()> {
        let mut checked = side.kept.snapshot.clone();
        for round in 0..MAX_CATCH_UP_COUNT {
            let mut transaction = Transaction::read_only(branch.get_snapshot(None).await?);
            let (_, deleted_rows) = self.check_target(&transaction, Some(&checked)).await?;
            let rows = self.list_concurrent_rows(&transaction).await?;
            // The committer can check drops only against a version after its last checkpoint.
            let must_advance = round == 0 && !self.list_guarded_drops().is_empty();
            let row_count: usize = rows.iter().map(|(_, keys)| keys.len()).sum();
            if row_count <= MAX_UNCHECKED_ROW_COUNT && !must_advance {
                break;
            }
            self.add_deleted_rows(side, &deleted_rows).await?;
            self.add_concurrent_changes(transaction.snapshot(), &rows).await?;
            self.apply_changes(&mut transaction, &rows).await?;
            checked = transaction.snapshot().clone();
            self.checked_version = checked.version();
        }
        Ok(())
    }
}
