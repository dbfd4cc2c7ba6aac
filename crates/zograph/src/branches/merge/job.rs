//! Large merges. A job writes the merged rows as runs, in bounded memory, and the committer then
//! revalidates only the commits that arrived meanwhile.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use zograph_commit::{Job, Result, format::encode_row};
use zograph_graph::TableId;
use zograph_table::MAX_BATCH_BYTES;

use super::{
    apply::{MergePlan, MergedRuns},
    changes::{Change, MergeInput, MergedRow, SideChanges, TablePlan},
    conflicts::Conflicts,
    overlap::{MAX_TABLE_ROW_COUNT, Overlap},
    run_buffer::{RunBuffer, TreeWrites, UNIT_TREE},
};
use crate::RowRights;
use crate::branches::lineage::{DIVERGENCE_TREE, encode_divergence_key};

/// The pages that are merged at once, each on a thread.
const MAX_MERGED_PAGE_COUNT: usize = 4;

/// The result of merging one page of changes.
#[derive(Default)]
struct MergedPage {
    writes: TreeWrites,
    row_count: u64,
    resolved_count: u64,
    identical_row_count: u64,
    /// The first keys of the rows that both sides have changed: enough to exceed [`MAX_TABLE_ROW_COUNT`].
    overlapping_keys: Vec<Bytes>,
    /// Likewise for the rows that a resolution has decided.
    resolved_keys: Vec<Bytes>,
    has_deletions: bool,
    is_target_changed: bool,
}

/// Fails if a conflict remains. `owner_table` has the owners of the units that `rows` belong to.
fn merge_page(
    plan: &TablePlan,
    owner_table: Option<TableId>,
    rows: Vec<MergeInput>,
    mut conflicts: Conflicts,
) -> Result<MergedPage> {
    let table = plan.get_table();
    let mut page = MergedPage { row_count: rows.len() as u64, ..MergedPage::default() };
    for MergeInput { key, change, kept } in rows {
        let MergedRow { value, is_written, is_target_changed } =
            plan.merge_change(&key, &change, kept.as_deref(), &mut conflicts)?;
        if change.overlaps_with(kept.as_ref()) && page.overlapping_keys.len() <= MAX_TABLE_ROW_COUNT
        {
            page.overlapping_keys.push(key.clone());
        }
        if let Some(id) = owner_table {
            let sides = plan.kept_side.arrange([change.value.as_deref(), kept.as_deref()]);
            let row = plan.merger.inspect_row(&key, &change.base, sides)?;
            for owner in plan.list_changed_owners(&key, &row) {
                page.writes.insert(UNIT_TREE, &encode_divergence_key(id, owner), Some(&[]));
            }
        }
        let resolved_count = std::mem::take(&mut conflicts.resolved_count);
        if (change.winner.is_some() || resolved_count > 0)
            && page.resolved_keys.len() <= MAX_TABLE_ROW_COUNT
        {
            page.resolved_keys.push(key.clone());
        }
        let is_identical = is_written && !is_target_changed && value.is_some();
        let change = Change { resolved_count, is_identical, ..change };
        page.identical_row_count += u64::from(is_identical);
        page.resolved_count += change.resolved_count;
        let change_key = encode_divergence_key(table.id, &key);
        page.writes.insert(DIVERGENCE_TREE, &change_key, Some(&encode_row(&change)));
        page.is_target_changed |= is_target_changed;
        if is_written {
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
    pub(super) async fn write_runs(
        &mut self,
        side: &SideChanges<'_>,
        job: &Job,
        rights: Option<&RowRights>,
    ) -> Result<()> {
        let tables = side.kept.snapshot.tables();
        let (runtime, mut buffer) = (tables.store().runtime(), RunBuffer::new(tables, job.namer()));
        let (mut row_count, mut identical_row_count, mut deleting_tables) = (0, 0, BTreeSet::new());
        for plan in &side.tables {
            let (shared_plan, first_row) = (Arc::new(plan.clone()), row_count);
            let table = plan.get_table();
            let owner_table = Some(table.owner.map_or(table.id, |owner| owner.table))
                .filter(|id| self.units.contains_table(*id));
            let mut is_target_changed = false;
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
                    let merge = move || merge_page(&plan, owner_table, rows, conflicts);
                    let task =
                        runtime.spawn(async move { runtime_handle.run_blocking(merge).await });
                    merges.push_back((task, byte_count));
                } else if let Some((merge, _)) = merges.pop_front() {
                    let page: MergedPage = merge.await?;
                    if let Some(rights) = rights.filter(|_| page.is_target_changed) {
                        rights.check_table(&table.name)?;
                    }
                    let Overlap { changed, resolved, .. } = &mut self.overlap;
                    page.overlapping_keys.iter().for_each(|key| changed.insert_row(table, key));
                    page.resolved_keys.iter().for_each(|key| resolved.insert_row(table, key));
                    row_count += page.row_count;
                    identical_row_count += page.identical_row_count;
                    is_target_changed |= page.is_target_changed;
                    self.outcome.resolved_count += page.resolved_count;
                    deleting_tables.extend(page.has_deletions.then_some(plan.get_table().id));
                    buffer.add_writes(page.writes).await?;
                    job.set_progress("merge", row_count, None);
                }
            }
            self.outcome.tables.extend(is_target_changed.then(|| plan.get_table().name.clone()));
            if row_count > first_row || plan.is_rewrite {
                self.tables.push(plan.clone());
            }
        }
        let mut trees = buffer.finish().await?;
        let changes = trees.remove(&DIVERGENCE_TREE).unwrap_or_default();
        let units = trees.remove(&UNIT_TREE).unwrap_or_default();
        self.units.remove_stored_units();
        self.runs = Some(MergedRuns { trees, changes, units, identical_row_count });
        self.check_runs(&side.kept.snapshot, &deleting_tables, job).await
    }
}
