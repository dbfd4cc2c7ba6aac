//! Large merges. A job writes the merged rows as runs, in bounded memory, and the committer then
//! revalidates only the commits that arrived meanwhile.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use zograph_commit::{Branch, Job, Result, Transaction, format::encode_row};
use zograph_table::MAX_BATCH_BYTES;

use super::{
    apply::{MergePlan, MergedRuns},
    changes::{Change, MergeInput, SideChanges, TablePlan},
    conflicts::Conflicts,
    run_buffer::{RunBuffer, TreeWrites},
};
use crate::branches::lineage::{DIVERGENCE_TREE, encode_divergence_key};

/// The pages that are merged at once, each on a thread.
const MAX_MERGED_PAGE_COUNT: usize = 4;
/// The most concurrently written rows that are left to the committer to revalidate.
const MAX_UNCHECKED_ROW_COUNT: usize = 2_000;
/// Bounds the revalidation if the target is written faster than the job can follow.
const MAX_CATCH_UP_COUNT: usize = 8;

/// The result of merging one page of changes.
#[derive(Default)]
struct MergedPage {
    writes: TreeWrites,
    row_count: u64,
    resolved_count: u64,
    has_deletions: bool,
}

/// Fails if a conflict remains.
fn merge_page(
    plan: &TablePlan,
    rows: Vec<MergeInput>,
    mut conflicts: Conflicts,
) -> Result<MergedPage> {
    let table = plan.get_table();
    let mut page = MergedPage { row_count: rows.len() as u64, ..MergedPage::default() };
    for MergeInput { key, change, kept } in rows {
        let (value, is_changed) =
            plan.merge_change(&key, &change, kept.as_deref(), &mut conflicts)?;
        let change =
            Change { resolved_count: std::mem::take(&mut conflicts.resolved_count), ..change };
        page.resolved_count += change.resolved_count;
        let change_key = encode_divergence_key(table.id, &key);
        page.writes.insert(DIVERGENCE_TREE, &change_key, Some(&encode_row(&change)));
        if is_changed {
            page.has_deletions |= value.is_none();
            let indexed = kept.as_deref().filter(|_| !plan.is_rewrite);
            table.visit_tree_writes(key, indexed, value, |tree, key, value| {
                page.writes.insert(tree, &key, value.as_deref());
            })?;
        }
    }
    conflicts.check_partial().map(|()| page)
}

impl MergePlan {
    /// Merges all changes of `side` into `runs`, and checks the constraints of the result.
    pub(super) async fn write_runs(&mut self, side: &SideChanges<'_>, job: &Job) -> Result<()> {
        let tables = side.kept.snapshot.tables();
        let (runtime, mut buffer) = (tables.store().runtime(), RunBuffer::new(tables, job.namer()));
        let (mut row_count, mut deleting_tables) = (0, BTreeSet::new());
        for plan in &side.tables {
            let (shared_plan, first_row) = (Arc::new(plan.clone()), row_count);
            let (mut pages, mut has_pages) = (side.open_pages(plan).await?, true);
            // Each with the size of its rows.
            let mut merges = VecDeque::<(_, usize)>::new();
            while has_pages || !merges.is_empty() {
                let pending_bytes: usize = merges.iter().map(|merge| merge.1).sum();
                if has_pages
                    && merges.len() < MAX_MERGED_PAGE_COUNT
                    && pending_bytes < MAX_BATCH_BYTES
                {
                    let Some(rows) = pages.read_rows().await? else {
                        has_pages = false;
                        continue;
                    };
                    let byte_count = rows.iter().map(MergeInput::count_bytes).sum();
                    let (plan, runtime_handle) = (Arc::clone(&shared_plan), runtime.clone());
                    let conflicts = Conflicts::with_policy(Arc::clone(&self.policy));
                    let merge = move || merge_page(&plan, rows, conflicts);
                    let task =
                        runtime.spawn(async move { runtime_handle.run_blocking(merge).await });
                    merges.push_back((task, byte_count));
                } else if let Some((merge, _)) = merges.pop_front() {
                    let page: MergedPage = merge.await?;
                    row_count += page.row_count;
                    self.outcome.resolved_count += page.resolved_count;
                    deleting_tables.extend(page.has_deletions.then_some(plan.get_table().id));
                    buffer.add_writes(page.writes).await?;
                    job.set_progress("merge", row_count, None);
                }
            }
            if row_count > first_row || plan.is_rewrite {
                self.tables.push(plan.clone());
            }
        }
        let mut trees = buffer.finish().await?;
        let changes = trees.remove(&DIVERGENCE_TREE).unwrap_or_default();
        let changed_tables = self.tables.iter().map(TablePlan::get_table);
        let changed_tables = changed_tables.filter(|it| trees.contains_key(&it.get_primary_tree()));
        self.outcome.tables.extend(changed_tables.map(|table| table.name.clone()));
        self.runs = Some(MergedRuns { trees, changes });
        self.check_runs(&side.kept.snapshot, &deleting_tables, job).await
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
