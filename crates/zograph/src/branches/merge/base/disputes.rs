//! The units and references on which two merge bases conflict.
//!
//! Their resolution takes rows whole from one base, so every difference of the bases in those rows
//! is ambiguous, even if only one base has changed the row. It is unknown if the conflict depends on
//! a row whose base is unavailable.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use zograph_commit::Result;
use zograph_graph::{Direction, TableId, TableSchema, run_sorted_lookups};
use zograph_store::boxed_future;

use super::{BaseInputs, KnownValues, MergedBase};
use crate::branches::{
    PAGE_KEY_COUNT,
    candidates::{ChangePath, KeyScanner},
    merge::{
        changes::{KeptSide, TablePlan, find_change_paths},
        conflicts::Sides,
        decisions::{KeyMemory, RowId},
        rows::{BaseValue, RowMerger, RowState},
        units::UnitChanges,
    },
    state::State,
};

#[derive(Default)]
pub(super) struct Disputes {
    certain: DisputedRows,
    /// If both bases have changed the rows whose own base is unavailable. Empty if that adds none.
    possible: DisputedRows,
    /// Covers the examined units and the disputed references.
    key_memory: Option<KeyMemory>,
}

#[derive(Default)]
struct DisputedRows {
    /// Owners, each with all its rows.
    units: BTreeSet<RowId>,
    rows: BTreeSet<RowId>,
    /// Some reference may dangle, depending on an unavailable base.
    has_unknown_reference: bool,
    /// Such references count as dangling.
    includes_unknown_references: bool,
}

/// Lists the owners of `row` in the two bases.
fn list_owners<'a>(table: &'a TableSchema, row: &'a RowState) -> impl Iterator<Item = RowId> {
    let keys = [&row.owners.source, &row.owners.target].into_iter().flatten();
    keys.filter_map(|key| Some((table.owner?.table, key.clone())))
}

impl BaseInputs {
    fn inspect_row(&self, merger: &RowMerger, key: &[u8]) -> Result<RowState> {
        let sides = [self.right.as_deref(), self.left.get_value()];
        let mut row = merger.inspect_row(key, &self.base, sides)?;
        if !matches!(self.left, BaseValue::Known(_)) {
            (row.is_changed[1], row.differs) = (true, true);
        }
        if self.left == BaseValue::Unknown {
            row.is_base_unknown = true;
            row.possible_owners.extend(row.owners.source.clone());
        }
        Ok(row)
    }

    fn merge_row(&self, merger: &RowMerger, key: &[u8], is_disputed: bool) -> Result<BaseValue> {
        merger.merge_bases(key, &self.base, self.right.as_deref(), &self.left, is_disputed)
    }
}

impl Disputes {
    /// Returns the row `key` of the merge of the bases.
    pub(super) fn merge_row(
        &self,
        merger: &RowMerger,
        key: &[u8],
        inputs: &BaseInputs,
    ) -> Result<BaseValue> {
        let is_disputed = self.certain.contains_row(merger, key, inputs)?;
        if !is_disputed && self.possible.contains_row(merger, key, inputs)? {
            let right = inputs.right.as_deref();
            return merger.merge_bases(key, &BaseValue::Unknown, right, &inputs.left, true);
        }
        inputs.merge_row(merger, key, is_disputed)
    }
}

impl DisputedRows {
    fn contains_row(&self, merger: &RowMerger, key: &[u8], inputs: &BaseInputs) -> Result<bool> {
        let id = (merger.result.id, Bytes::copy_from_slice(key));
        let mut is_disputed = self.rows.contains(&id) || self.units.contains(&id);
        if !is_disputed && !self.units.is_empty() && merger.result.owner.is_some() {
            let row = inputs.inspect_row(merger, key)?;
            is_disputed = list_owners(&merger.result, &row).any(|it| self.units.contains(&it));
        }
        Ok(is_disputed)
    }

    fn count_entries(&self) -> usize {
        self.units.len() + self.rows.len()
    }
}

/// A row in the two bases, and in their merge.
struct ComparedRow {
    key: Bytes,
    state: RowState,
    merged: BaseValue,
}

impl ComparedRow {
    fn may_be_missing(&self) -> bool {
        match &self.merged {
            BaseValue::Known(value) => value.is_none(),
            BaseValue::Ambiguous { may_be_absent, .. } => *may_be_absent,
            BaseValue::Unknown => !(self.state.exists.source && self.state.exists.target),
        }
    }
}

impl MergedBase {
    /// Returns whether a row of `table` can be part of a unit or a reference.
    pub(super) fn may_have_disputes(&self, table: &TableSchema) -> bool {
        table.is_edge()
            || table.owner.is_some()
            || self.schema.list_owned_tables(table.id).next().is_some()
            || !self.schema.list_incident_tables(table.id).is_empty()
    }

    /// Reads the changes of both bases since their own base.
    #[boxed_future]
    pub(super) async fn find_disputes(&self) -> Result<Disputes> {
        let (mut disputes, mut paths) = (Disputes::default(), Vec::new());
        let Some(base) = &self.base else { return Ok(disputes) };
        for state in self.list_sides() {
            paths.extend(find_change_paths(&self.database, base, state).await?);
        }
        let memory = disputes.key_memory.insert(KeyMemory::new(&self.right));
        let [certain_units, possible_units] = self.find_conflicting_units(&paths, memory).await?;
        let has_unknown_unit = possible_units != certain_units;
        disputes.certain.units = certain_units;
        self.add_disputed_references(&paths, &mut disputes.certain, memory).await?;
        if has_unknown_unit || disputes.certain.has_unknown_reference {
            disputes.possible.units = possible_units;
            disputes.possible.includes_unknown_references = true;
            self.add_disputed_references(&paths, &mut disputes.possible, memory).await?;
        }
        Ok(disputes)
    }

    /// Adds the ends of the dangling references of all tables to `disputes`.
    async fn add_disputed_references(
        &self,
        paths: &[ChangePath],
        disputes: &mut DisputedRows,
        memory: &mut KeyMemory,
    ) -> Result<()> {
        // A unit that comes whole from one base can leave further references dangling.
        loop {
            let entry_count = disputes.count_entries();
            for table in self.schema.list_tables() {
                if table.is_edge() || table.find_owner_column().is_some() {
                    self.add_dangling_references(table, paths, disputes, memory).await?;
                }
            }
            if disputes.count_entries() == entry_count || disputes.units.is_empty() {
                return Ok(());
            }
        }
    }

    fn list_sides(&self) -> Vec<&State> {
        [self.left.list_states(), vec![&self.right]].concat()
    }

    /// Returns a superset of the keys of the table `id` at which either base has changed.
    fn scan_changed_keys(&self, id: TableId, paths: &[ChangePath]) -> Result<KeyScanner> {
        let RowMerger { tables, result } = self.create_merger(id)?;
        let plans = [KeptSide::Source, KeptSide::Target]
            .map(|kept_side| TablePlan::new(tables.clone(), &result, kept_side));
        let mut scanners = Vec::from_iter(paths.iter().map(|path| path.scan_candidates(id, None)));
        if plans.iter().any(|plan| plan.is_rewrite || plan.merger.tables.base.is_none()) {
            scanners.extend(self.list_sides().into_iter().map(|it| KeyScanner::scan_table(it, id)));
        }
        Ok(KeyScanner::unite(scanners))
    }

    /// Compares the next rows of `keys`. Returns `None` at the end.
    async fn compare_page(
        &self,
        id: TableId,
        keys: &mut KeyScanner,
        disputes: &DisputedRows,
    ) -> Result<Option<Vec<ComparedRow>>> {
        let tables = Vec::from_iter(self.list_sides().into_iter().map(|state| (state, id)));
        let Some(page) = keys.read_batch(PAGE_KEY_COUNT, &tables).await? else { return Ok(None) };
        let merger = &self.create_merger(id)?;
        let compare_row = |index: usize| {
            let key = page.keys[index].clone();
            async move {
                let inputs = self.read_inputs(merger, &key, &mut KnownValues::new()).await?;
                let is_disputed = disputes.contains_row(merger, &key, &inputs)?;
                let merged = inputs.merge_row(merger, &key, is_disputed)?;
                let mut state = inputs.inspect_row(merger, &key)?;
                if let Some(base) = &self.base {
                    base.add_possible_owners(merger, &key, &mut state).await?;
                }
                Ok(ComparedRow { key, state, merged })
            }
        };
        let rows = run_sorted_lookups(page.keys.len(), compare_row).await?;
        tokio::task::yield_now().await;
        Ok(Some(rows))
    }

    /// Returns the units that certainly conflict, and all that may.
    async fn find_conflicting_units(
        &self,
        paths: &[ChangePath],
        memory: &mut KeyMemory,
    ) -> Result<[BTreeSet<RowId>; 2]> {
        let no_disputes = &DisputedRows::default();
        let (mut certain_units, mut possible_units) = (BTreeSet::new(), BTreeSet::new());
        let is_in_both = |id| {
            let Sides { source, target, .. } = &self.input_schemas;
            source.find_table_by_id(id).and(target.find_table_by_id(id)).is_some()
        };
        for owner_id in
            self.schema.list_tables().iter().map(|it| it.id).filter(|id| is_in_both(*id))
        {
            let mut units = BTreeMap::<Bytes, UnitChanges>::new();
            for table in self.schema.list_owned_tables(owner_id) {
                let mut keys = self.scan_changed_keys(table.id, paths)?;
                while let Some(rows) = self.compare_page(table.id, &mut keys, no_disputes).await? {
                    for ComparedRow { state, .. } in rows {
                        for owner in state.list_owners() {
                            if !units.contains_key(owner) {
                                memory.reserve_key(owner)?;
                            }
                            let unit = units.entry(owner.clone()).or_default();
                            unit.add_row(&state, owner, is_in_both(table.id));
                        }
                    }
                }
            }
            let mut keys = KeyScanner::from_keys(units.keys().cloned());
            while let Some(owners) = self.compare_page(owner_id, &mut keys, no_disputes).await? {
                for ComparedRow { key, state, .. } in owners {
                    let unit = units[&key];
                    if unit.find_conflict(&state).is_some() {
                        certain_units.insert((owner_id, key.clone()));
                    }
                    if unit.find_possible_conflict(&state).is_some() {
                        possible_units.insert((owner_id, key));
                    }
                }
            }
        }
        Ok([certain_units, possible_units])
    }

    /// Disputes both ends of each reference that one base has in `table` and whose node the merge
    /// of the bases may lack.
    async fn add_dangling_references(
        &self,
        table: &TableSchema,
        paths: &[ChangePath],
        disputes: &mut DisputedRows,
        memory: &mut KeyMemory,
    ) -> Result<()> {
        // A base that does not declare the owners can have deleted one without its rows.
        let Sides { source, target, .. } = self.create_merger(table.id)?.tables;
        let has_new_owner = [source, target].iter().flatten().any(|it| it.owner != table.owner);
        let mut keys = self.scan_changed_keys(table.id, paths)?;
        while let Some(rows) = self.compare_page(table.id, &mut keys, disputes).await? {
            let mut references = BTreeMap::<TableId, BTreeMap<Bytes, Vec<&ComparedRow>>>::new();
            for row in rows.iter().filter(|row| row.merged != BaseValue::Known(None)) {
                let RowState { exists, owners, .. } = &row.state;
                let mut nodes = Vec::new();
                if owners.source != owners.target || has_new_owner {
                    match &row.merged {
                        // A row that one base has moved no longer needs its former owner.
                        BaseValue::Known(Some(value)) => {
                            let owner_key = table.extract_owner_key(&row.key, value)?;
                            nodes.extend(table.owner.map(|owner| owner.table).zip(owner_key));
                        }
                        _ => nodes.extend(list_owners(table, &row.state)),
                    }
                }
                if let Some(ends) = table.endpoints.filter(|_| exists.source != exists.target) {
                    let [from, to, _] = table.split_edge_key(Direction::Outgoing, &row.key)?;
                    nodes.extend(
                        [(ends.from, from), (ends.to, to)]
                            .map(|(id, key)| (id, row.key.slice_ref(key))),
                    );
                }
                for (id, key) in nodes {
                    references.entry(id).or_default().entry(key).or_default().push(row);
                }
            }
            for (id, references) in references {
                let Some(node_table) = self.schema.find_table_by_id(id) else { continue };
                let mut keys = KeyScanner::from_keys(references.keys().cloned());
                while let Some(nodes) = self.compare_page(id, &mut keys, disputes).await? {
                    for node in nodes.iter().filter(|node| node.may_be_missing()) {
                        for row in &references[&node.key] {
                            let is_unknown =
                                [node, row].iter().any(|it| it.merged == BaseValue::Unknown);
                            disputes.has_unknown_reference |= is_unknown;
                            if !is_unknown || disputes.includes_unknown_references {
                                let entry_count = disputes.count_entries();
                                self.add_dispute(node_table, node, disputes);
                                self.add_dispute(table, row, disputes);
                                for _ in entry_count..disputes.count_entries() {
                                    memory.reserve_key(&row.key)?;
                                }
                            }
                        }
                    }
                }
            }
        }
        Ok(())
    }

    fn add_dispute(&self, table: &TableSchema, row: &ComparedRow, disputes: &mut DisputedRows) {
        let id = (table.id, Bytes::copy_from_slice(&row.key));
        disputes.units.extend(list_owners(table, &row.state));
        if self.schema.list_owned_tables(table.id).next().is_some() {
            disputes.units.insert(id);
        } else if row.state.exists.source != row.state.exists.target {
            disputes.rows.insert(id);
        }
    }
}
