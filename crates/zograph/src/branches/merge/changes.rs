//! The row changes of one side of a merge, which are applied onto the other side.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::OnceCell;
use zograph_commit::Result;
use zograph_graph::{
    IndexState, Schema, TableId, TableSchema, create_row_error, run_concurrently,
    run_sorted_lookups,
};
use zograph_store::{Task, boxed_future};

use super::{
    base::Base,
    conflicts::{Conflicts, Sides},
    decisions::{Decisions, KeyMemory, Winner},
    policy::Policy,
    rows::{BaseValue, RowMerger},
};
use crate::{
    Database,
    branches::{
        PAGE_KEY_COUNT,
        candidates::{ChangePath, KeyScanner},
        state::State,
    },
};

/// The side whose files the result keeps. The other side's changes are applied onto it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum KeptSide {
    Source,
    Target,
}

impl KeptSide {
    /// Turns `[source, target]` into `[applied, kept]`, and back.
    pub(super) fn arrange<T>(self, [first, second]: [T; 2]) -> [T; 2] {
        if self == Self::Target { [first, second] } else { [second, first] }
    }
}

/// One row in the base and on the applied side.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Change {
    pub(super) base: BaseValue,
    pub(super) value: Option<Bytes>,
    /// Replaces the three-way merge of the row.
    pub(super) winner: Option<Winner>,
    /// The conflicts of this row that a job has resolved and counted already.
    pub(super) resolved_count: u64,
    /// A job has written this row with the target's own values, and counted that.
    pub(super) is_identical: bool,
}

impl Change {
    /// A row that neither the base nor the applied side has.
    pub(super) const ABSENT: Self = Self {
        base: BaseValue::Known(None),
        value: None,
        winner: None,
        resolved_count: 0,
        is_identical: false,
    };

    /// Returns whether the applied side has the row of the base.
    pub(super) fn is_unchanged(&self) -> bool {
        matches!(&self.base, BaseValue::Known(base) if *base == self.value)
    }

    /// Returns whether the result has the kept side's row, whatever that is.
    pub(super) fn keeps_row(&self) -> bool {
        self.winner.is_none() && self.is_unchanged()
    }

    /// Returns whether both sides may have changed the row, or a decision replaces its merge. `kept` is
    /// the row on the kept side.
    pub(super) fn overlaps_with(&self, kept: Option<&Bytes>) -> bool {
        let is_kept_unchanged = matches!(&self.base, BaseValue::Known(it) if it.as_ref() == kept);
        self.winner.is_some() || !(self.is_unchanged() || is_kept_unchanged)
    }

    /// Returns whether `winner` replaces `kept`, the row on `kept_side`.
    pub(super) fn replaces_row(&self, kept_side: KeptSide, kept: Option<&Bytes>) -> bool {
        match self.winner {
            Some(Winner::Neither) => kept.is_some(),
            winner => {
                winner.is_some_and(|it| !it.is_kept(kept_side)) && kept != self.value.as_ref()
            }
        }
    }

    pub(super) fn count_bytes(&self) -> usize {
        self.base.get_value().map_or(0, <[u8]>::len) + self.value.as_ref().map_or(0, Bytes::len)
    }
}

/// A change, and the row that the kept side has at its key.
pub(super) struct MergeInput {
    pub(super) key: Bytes,
    pub(super) change: Change,
    pub(super) kept: Option<Bytes>,
}

impl MergeInput {
    pub(super) fn count_bytes(&self) -> usize {
        self.key.len() + self.change.count_bytes() + self.kept.as_ref().map_or(0, Bytes::len)
    }
}

/// One row of the result.
pub(super) struct MergedRow {
    pub(super) value: Option<Bytes>,
    /// The kept side does not have it in this form.
    pub(super) is_written: bool,
    /// Its values differ from the target's.
    pub(super) is_target_changed: bool,
}

/// Reads of rows that continue in the background.
pub(super) struct PendingRows {
    keys: Arc<[Bytes]>,
    /// `None` unless the base is one state that has the table.
    base: Option<Task<Result<Vec<Option<Bytes>>>>>,
    /// Of the applied and the kept side.
    sides: [Task<Result<Vec<Option<Bytes>>>>; 2],
}

/// How one table of the result is computed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct TablePlan {
    pub(super) merger: RowMerger,
    pub(super) kept_side: KeptSide,
    /// The kept rows are not valid under the result's definition, or lack an index, so every row
    /// and every index entry is written again.
    pub(super) is_rewrite: bool,
    /// The changes that the committer merges, by key. If the merge drops a column, they include the
    /// rows that only the target has deleted, to compare a concurrent insert with its base.
    pub(super) changes: BTreeMap<Bytes, Change>,
}

impl TablePlan {
    pub(super) fn new(
        mut tables: Sides<Option<Arc<TableSchema>>>,
        result: &Arc<TableSchema>,
        kept_side: KeptSide,
    ) -> Self {
        let [applied, kept] = kept_side.arrange([&tables.source, &tables.target]);
        let is_rewrite = applied.as_deref().zip(kept.as_deref()).is_some_and(|(applied, kept)| {
            needs_rewrite(result, tables.base.as_deref(), applied, kept, kept_side)
        });
        // A drop that conflict resolution has overruled deleted no rows.
        if applied.is_none() || kept.is_none() {
            tables.base = None;
        }
        let merger = RowMerger { tables, result: Arc::clone(result) };
        Self { merger, kept_side, is_rewrite, changes: BTreeMap::new() }
    }

    pub(super) fn get_table(&self) -> &TableSchema {
        &self.merger.result
    }

    pub(super) fn is_on_both_sides(&self) -> bool {
        self.merger.tables.source.is_some() && self.merger.tables.target.is_some()
    }

    fn has_dropped_target_column(&self) -> bool {
        let mut columns = self.merger.tables.target.iter().flat_map(|table| &table.columns);
        columns.any(|column| self.get_table().find_column_by_id(column.id).is_none())
    }

    /// Merges `change` with `kept`, the row on the kept side.
    pub(super) fn merge_change(
        &self,
        key: &[u8],
        change: &Change,
        kept: Option<&[u8]>,
        conflicts: &mut Conflicts,
    ) -> Result<MergedRow> {
        let merger = &self.merger;
        let values = self.kept_side.arrange([change.value.as_deref(), kept]);
        let row = merger.merge_row(key, &change.base, values, change.winner, conflicts)?;
        let value = row.as_ref().map(|row| merger.result.encode_value(row)).transpose();
        let value = value.map_err(|error| {
            let reason = format!("cannot be merged: {error}; shorten it on either branch");
            create_row_error(error.code, &merger.result, key, &reason)
        })?;
        let [_, kept_table] =
            self.kept_side.arrange([&merger.tables.source, &merger.tables.target]);
        let is_written = match (&value, kept) {
            (None, None) => false,
            _ if self.is_rewrite => true,
            _ if value.as_deref() == kept => false,
            _ => row != merger.convert_row(kept_table.as_deref(), key, kept)?,
        };
        let is_target_changed = match self.kept_side {
            KeptSide::Target if !self.is_rewrite => is_written,
            _ => row != merger.convert_row(merger.tables.target.as_deref(), key, values[1])?,
        };
        Ok(MergedRow { value, is_written, is_target_changed })
    }
}

fn needs_rewrite(
    result: &TableSchema,
    base: Option<&TableSchema>,
    applied: &TableSchema,
    kept: &TableSchema,
    kept_side: KeptSide,
) -> bool {
    let sides = || [applied, kept].into_iter().chain(base);
    let has_invalid_column = result.get_value_columns().iter().any(|column| {
        let find = |table: &TableSchema| table.find_column_by_id(column.id);
        let is_redefined = |table: &TableSchema| {
            let other = find(table).map(|position| &table.columns[position]);
            other.is_some_and(|other| {
                (other.nullable, &other.default) != (column.nullable, &column.default)
            })
        };
        let is_required = !column.nullable && column.default.is_null();
        // Rows may hold stale values of a dropped column that the result has again.
        sides().any(|table| is_redefined(table) || table.dropped_column_ids.contains(&column.id))
            || (find(kept).is_none() && (is_required || base.and_then(find).is_some()))
    });
    let has_missing_index = result.indexes.iter().any(|index| {
        let other = kept.indexes.iter().find(|other| other.tree == index.tree);
        other.is_none_or(|other| kept_side == KeptSide::Source && other.state != IndexState::Ready)
    });
    // The kept rows have not been checked for their owners.
    let has_new_owner = result.owner.is_some() && result.owner != kept.owner;
    has_invalid_column || has_missing_index || has_new_owner
}

/// The three states of a merge.
pub(super) struct MergeStates {
    pub(super) base: Base,
    pub(super) source: State,
    pub(super) target: State,
}

impl MergeStates {
    pub(super) fn get_schemas(&self) -> Sides<&Schema> {
        Sides {
            base: self.base.get_schema(),
            source: &self.source.schema,
            target: &self.target.schema,
        }
    }

    /// Prepares to list the changes that, applied onto `kept_side`, give the tables of `schema`.
    pub(super) async fn open_changes<'a>(
        &'a self,
        database: &'a Database,
        (schema, policy): (&Schema, &Arc<Policy>),
        kept_side: KeptSide,
    ) -> Result<SideChanges<'a>> {
        let [applied, kept] = kept_side.arrange([&self.source, &self.target]);
        let paths = find_change_paths(database, &self.base, applied).await?;
        let plan_table = |table: &Arc<TableSchema>| {
            let tables =
                self.get_schemas().map(|schema| schema.find_table_by_id(table.id).cloned());
            TablePlan::new(tables, table, kept_side)
        };
        let tables = schema.list_tables().iter().map(plan_table).collect();
        Ok(SideChanges {
            database,
            base: &self.base,
            applied,
            kept,
            kept_side,
            paths,
            kept_paths: OnceCell::new(),
            includes_deleted_rows: false,
            tables,
            policy: Arc::clone(policy),
            decisions: Decisions::default(),
            has_reference_guards: false,
            has_unlisted_units: false,
            key_memory: KeyMemory::new(kept).into(),
        })
    }
}

/// Returns a path from each merge base to `side`, for the tables whose base it is.
pub(super) async fn find_change_paths(
    database: &Database,
    base: &Base,
    side: &State,
) -> Result<Vec<ChangePath>> {
    let mut paths = Vec::new();
    for state in base.list_states() {
        let is_base_of = |id: &TableId| {
            let states = base.get_table_base(*id).list_states();
            !side.is_table_omitted(*id) && states.iter().any(|it| it.revision == state.revision)
        };
        let ids = base.get_schema().list_tables().iter().map(|table| table.id);
        let tables =
            matches!(base, Base::ByTable(_)).then(|| BTreeSet::from_iter(ids.filter(is_base_of)));
        if tables.as_ref().is_none_or(|tables| !tables.is_empty()) {
            let mut path = database.find_change_path(state, side).await?;
            path.tables = tables;
            paths.push(path);
        }
    }
    Ok(paths)
}

/// Returns scans of the keys at which `side`, to which `paths` lead, may differ from the base.
fn scan_side(plan: &TablePlan, side: &State, paths: &[ChangePath]) -> Vec<KeyScanner> {
    let id = plan.get_table().id;
    match plan.merger.tables.base {
        Some(_) => paths.iter().map(|path| path.scan_candidates(id, None)).collect(),
        None => Vec::from_iter(side.find_table(id).map(|_| KeyScanner::scan_table(side, id))),
    }
}

/// The changes of the applied side since the base.
pub(super) struct SideChanges<'a> {
    database: &'a Database,
    pub(super) base: &'a Base,
    pub(super) applied: &'a State,
    pub(super) kept: &'a State,
    pub(super) kept_side: KeptSide,
    paths: Vec<ChangePath>,
    kept_paths: OnceCell<Vec<ChangePath>>,
    includes_deleted_rows: bool,
    /// The tables of the result.
    pub(super) tables: Vec<TablePlan>,
    pub(super) policy: Arc<Policy>,
    pub(super) decisions: Decisions,
    /// The plan depends on rows and units because of dangling references, or because they affect the base.
    pub(super) has_reference_guards: bool,
    /// The plan does not list all changed units, so it needs a job, which stores them.
    pub(super) has_unlisted_units: bool,
    /// Covers the conflicting units and the dangling references.
    pub(super) key_memory: Mutex<KeyMemory>,
}

impl<'a> SideChanges<'a> {
    /// Moves the decisions into a reader of single rows whose kept side is at a later version.
    pub(super) fn with_kept_state<'b>(&mut self, kept: &'b State) -> SideChanges<'b>
    where
        'a: 'b,
    {
        SideChanges {
            kept,
            paths: Vec::new(),
            kept_paths: OnceCell::new(),
            tables: self.tables.clone(),
            policy: Arc::clone(&self.policy),
            decisions: std::mem::take(&mut self.decisions),
            key_memory: KeyMemory::new(kept).into(),
            ..*self
        }
    }

    /// Also lists the rows that the target, which is the kept side, has deleted from a table that
    /// loses a column.
    pub(super) async fn include_deleted_rows(&mut self) -> Result<()> {
        self.includes_deleted_rows = true;
        self.find_kept_paths().await.map(drop)
    }

    async fn find_kept_paths(&self) -> Result<&Vec<ChangePath>> {
        self.kept_paths
            .get_or_try_init(|| find_change_paths(self.database, self.base, self.kept))
            .await
    }

    /// Returns a superset of the keys at which the kept side differs from the base.
    pub(super) async fn scan_kept_keys(&self, plan: &TablePlan) -> Result<KeyScanner> {
        let mut scanners = scan_side(plan, self.kept, self.find_kept_paths().await?);
        // A restored column changes rows that no commit has written.
        scanners.extend(
            plan.is_rewrite.then(|| KeyScanner::scan_table(self.kept, plan.get_table().id)),
        );
        Ok(KeyScanner::unite(scanners))
    }

    pub(super) fn find_plan(&self, id: TableId) -> Option<&TablePlan> {
        self.tables.iter().find(|plan| plan.get_table().id == id)
    }

    fn includes_deleted_rows(&self, plan: &TablePlan) -> bool {
        self.includes_deleted_rows && plan.has_dropped_target_column()
    }

    pub(super) fn scan_keys(&self, plan: &TablePlan) -> KeyScanner {
        let id = plan.get_table().id;
        let scan_table = |state: &State| KeyScanner::scan_table(state, id);
        let mut scanners = scan_side(plan, self.applied, &self.paths);
        if let Some(paths) = self.kept_paths.get().filter(|_| self.includes_deleted_rows(plan)) {
            scanners.extend(paths.iter().map(|path| path.scan_candidates(id, None)));
        }
        // A rewrite needs the changes too: the target may yet insert a row that both have deleted.
        if plan.is_rewrite {
            scanners.extend([self.applied, self.kept].map(scan_table));
        }
        KeyScanner::unite(scanners)
    }

    pub(super) async fn read_change(&self, plan: &TablePlan, key: &Bytes) -> Result<Change> {
        let read_value = self.applied.get_value(plan.get_table().id, key);
        let (base, value) = futures::try_join!(self.read_base(plan, key), read_value)?;
        let mut change = Change { base, value, ..Change::ABSENT };
        if !self.decisions.is_empty() {
            change.winner = Box::pin(self.find_winner(plan, key, &change)).await?;
        }
        Ok(change)
    }

    async fn read_base(&self, plan: &TablePlan, key: &Bytes) -> Result<BaseValue> {
        match plan.merger.tables.base {
            Some(_) => self.base.get_value(plan.get_table().id, key).await,
            None => Ok(BaseValue::Known(None)),
        }
    }

    /// Whether the merge needs `change`. `None` if that is so only if the kept side lacks the row.
    fn is_listed(&self, plan: &TablePlan, change: &Change) -> Option<bool> {
        let is_listed = plan.is_rewrite || !change.is_unchanged();
        (is_listed || change.value.is_none() || !self.includes_deleted_rows(plan))
            .then_some(is_listed)
    }

    /// Starts to read the rows of `keys`, which ascend strictly, in all three states.
    pub(super) fn start_rows(&self, plan: &TablePlan, keys: Vec<Bytes>) -> PendingRows {
        let (id, keys) = (plan.get_table().id, Arc::from(keys));
        let base = match self.base.get_table_base(id) {
            Base::State(state) if plan.merger.tables.base.is_some() => {
                Some(state.start_read(id, &keys))
            }
            _ => None,
        };
        let sides = [self.applied, self.kept].map(|state| state.start_read(id, &keys));
        PendingRows { keys, base, sides }
    }

    /// Returns what [`Self::read_page`] would for the keys of `rows`, with the kept side's rows.
    #[boxed_future]
    pub(super) async fn finish_rows(
        &self,
        plan: &TablePlan,
        rows: PendingRows,
    ) -> Result<Vec<MergeInput>> {
        let PendingRows { keys, base, sides: [applied, kept] } = rows;
        let bases = match base {
            Some(values) => values.await?.into_iter().map(BaseValue::Known).collect(),
            None if plan.merger.tables.base.is_none() => vec![BaseValue::Known(None); keys.len()],
            None => {
                run_sorted_lookups(keys.len(), |index| self.read_base(plan, &keys[index])).await?
            }
        };
        let mut rows = Vec::with_capacity(keys.len());
        let values = applied.await?.into_iter().zip(kept.await?);
        for ((key, base), (value, kept)) in keys.iter().zip(bases).zip(values) {
            let change = Change { base, value, ..Change::ABSENT };
            if self.is_listed(plan, &change).unwrap_or(kept.is_none()) {
                rows.push(MergeInput { key: key.clone(), change, kept });
            }
        }
        if !self.decisions.is_empty() {
            let find_winner =
                |index: usize| self.find_winner(plan, &rows[index].key, &rows[index].change);
            let winners = run_sorted_lookups(rows.len(), find_winner).await?;
            rows.iter_mut().zip(winners).for_each(|(row, winner)| row.change.winner = winner);
        }
        Ok(rows)
    }

    /// Lists the table of `plan` in every state that a merge of its rows reads.
    pub(super) fn list_table_states(&self, plan: &TablePlan) -> Vec<(&State, TableId)> {
        let states = self.base.list_states().into_iter().chain([self.applied, self.kept]);
        states.map(|state| (state, plan.get_table().id)).collect()
    }

    /// Reads the next changes of a table, possibly none. Returns `None` at the end of `keys`.
    #[boxed_future]
    pub(super) async fn read_page(
        &self,
        plan: &TablePlan,
        keys: &mut KeyScanner,
        key_count: usize,
    ) -> Result<Option<Vec<(Bytes, Change)>>> {
        let tables = self.list_table_states(plan);
        let Some(page) = keys.read_batch(key_count, &tables).await? else { return Ok(None) };
        let keys = &page.keys;
        let read_listed_change = |index: usize| async move {
            let key = &keys[index];
            let change = self.read_change(plan, key).await?;
            let is_listed = match self.is_listed(plan, &change) {
                Some(is_listed) => is_listed,
                None => self.kept.get_value(plan.get_table().id, key).await?.is_none(),
            };
            Ok(is_listed.then(|| (key.clone(), change)))
        };
        let changes = run_sorted_lookups(keys.len(), read_listed_change).await?;
        // Cached pages complete without waiting; other requests need the thread too.
        tokio::task::yield_now().await;
        Ok(Some(changes.into_iter().flatten().collect()))
    }

    /// Returns whether all tables together have at most `limit` keys to examine.
    #[boxed_future]
    pub(super) async fn has_at_most(&self, limit: usize) -> Result<bool> {
        let mut count = 0;
        for plan in &self.tables {
            let mut keys = self.scan_keys(plan);
            while let Some(page) = keys.read_page(PAGE_KEY_COUNT).await? {
                count += page.examined_count;
                if count > limit {
                    return Ok(false);
                }
                tokio::task::yield_now().await;
            }
        }
        Ok(true)
    }

    /// Reads the changes of the table of `plan` until one changes the target, the kept side.
    #[boxed_future]
    async fn changes_target(&self, plan: &TablePlan) -> Result<bool> {
        let (mut keys, mut key_count) = (self.scan_keys(plan), 1);
        while let Some(changes) = self.read_page(plan, &mut keys, key_count).await? {
            let read_kept =
                |index: usize| self.kept.get_value(plan.get_table().id, &changes[index].0);
            let kept_rows = run_sorted_lookups(changes.len(), read_kept).await?;
            let conflicts = &mut Conflicts::with_policy(Arc::clone(&self.policy));
            for ((key, change), kept) in changes.iter().zip(kept_rows) {
                // The merge itself reports an error, unless the decision of a unit avoids it.
                let row = plan.merge_change(key, change, kept.as_deref(), conflicts);
                if row.is_ok_and(|row| row.is_target_changed) {
                    return Ok(true);
                }
            }
            key_count = PAGE_KEY_COUNT;
        }
        Ok(false)
    }

    /// Lists the names of the tables in which a change of the source, the applied side, changes the target.
    pub(super) async fn list_changed_tables(&self) -> Result<Vec<String>> {
        let probe = |position: usize| async move {
            let plan = &self.tables[position];
            Ok(self.changes_target(plan).await?.then(|| plan.get_table().name.clone()))
        };
        Ok(run_concurrently((0..self.tables.len()).map(probe))
            .await?
            .into_iter()
            .flatten()
            .collect())
    }
}
