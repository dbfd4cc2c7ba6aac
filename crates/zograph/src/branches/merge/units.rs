//! Conflicts of units: an owner together with the rows that it owns.
//!
//! A unit conflicts if the sides have changed its rows differently, or if one has changed them and
//! the owner's own row conflicts or was deleted by the other. The result then has one side's unit
//! whole. The cost is that of the units that the applied side has changed.
//!
//! A plan lists those units, to notice the commits that change them. A job stores that list as runs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_commit::{Result, Snapshot, Transaction, format::encode_row};
use zograph_graph::{Direction, SortOrder, TableId, TableSchema, run_sorted_lookups};
use zograph_store::boxed_future;
use zograph_table::{KeyRange, Layer};

use super::{
    apply::{MergePlan, list_concurrent_keys},
    changes::{Change, SideChanges, TablePlan},
    conflicts::{Conflicts, Sides},
    decisions::{KEY_OVERHEAD_BYTES, RowId, Winner, Winners},
    drops::DroppedItem,
    rows::RowState,
};
use crate::branches::{
    ConflictKind, PAGE_KEY_COUNT,
    candidates::{KeyScanner, split_keys},
    lineage::encode_divergence_key,
    state::State,
};
use crate::rebase::{
    ConcurrentChanges, ConflictKeyBuilder, KeyFilter, KeyPart, KeySet, WriteKind, hash_key,
};

/// The units whose keys are in memory at once.
const UNIT_GROUP_LENGTH: usize = 32;
/// Listing one unit costs about as much as examining this many changed keys.
const KEYS_PER_UNIT: usize = 64;
/// The memory of the units that one pass over the applied side's changes collects.
const MAX_PASS_BYTES: usize = 16 << 20;
/// The capacity of the filter of the owners whose units the kept side has changed.
const FILTERED_OWNER_COUNT: u64 = 4 << 20;
/// The entry of [`UnitHashes`] for resolved drops. No table has this ID.
const RESOLVED_DROPS_ID: TableId = TableId(0);
/// The hash in [`UnitHashes`] that stands for every row of its table.
const ALL_ROWS_HASH: u64 = u64::MAX;
/// The limit of [`UnitHashes::insert_within_limit`]. That is 1 MB of a payload.
const MAX_ROW_HASH_COUNT: usize = 100_000;

/// What the sides have done to the rows of one owner. The arrays are `[source, target]`.
#[derive(Clone, Copy, Default)]
pub(super) struct UnitChanges {
    /// In the tables that both sides have, without the rows whose merge base is unavailable.
    has_changed: [bool; 2],
    has_differences: bool,
    /// In a table that the other side lacks.
    has_added: [bool; 2],
    /// The side may have changed a row of this owner whose merge base is unavailable.
    has_unknown_row: [bool; 2],
    /// The owner is a possible one of some row. A job does not store such units.
    is_possible_owner: bool,
}

/// The hashes of the keys on which a plan depends, by table: owners with their units, single rows,
/// and for an edge table also endpoints. A collision only costs a new plan. Each has whether the
/// plan depends on the values of that row, as it does unless the row owns a unit without a conflict,
/// and its insertion would cause none.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct UnitHashes(BTreeMap<TableId, BTreeMap<u64, bool>>);

/// The units of one pass: those in `range` that `filter` may contain. The range shrinks while they
/// exceed [`MAX_PASS_BYTES`].
struct UnitPass<'a> {
    range: KeyRange,
    filter: Option<&'a KeyFilter>,
    units: BTreeMap<Bytes, UnitChanges>,
    byte_count: usize,
}

impl UnitPass<'_> {
    /// Returns the unit of `owner`, unless that is outside this pass.
    fn open_unit(&mut self, owner: &[u8]) -> Option<&mut UnitChanges> {
        if self.range.contains(owner)
            && self.filter.is_none_or(|filter| filter.may_contain_hash(hash_key(owner)))
            && !self.units.contains_key(owner)
        {
            // A copy, so that the key does not keep the row's block in memory.
            self.units.insert(Bytes::copy_from_slice(owner), UnitChanges::default());
            self.byte_count += owner.len() + KEY_OVERHEAD_BYTES;
            while self.byte_count > MAX_PASS_BYTES {
                let (last_owner, _) = self.units.pop_last()?;
                self.byte_count -= last_owner.len() + KEY_OVERHEAD_BYTES;
                self.range.end = Some(last_owner);
            }
        }
        self.units.get_mut(owner)
    }
}

impl TablePlan {
    /// Lists the owners whose units may conflict because the applied side has changed `row`, which
    /// has `key`. The table must have owners, or be a table of owners.
    pub(super) fn list_changed_owners<'a>(
        &self,
        key: &'a Bytes,
        row: &'a RowState,
    ) -> Vec<&'a Bytes> {
        let [is_changed, _] = self.kept_side.arrange(row.is_changed);
        if !is_changed && !row.is_base_unknown {
            return Vec::new();
        } else if self.get_table().owner.is_none() {
            // Otherwise the owner merges like any row, whatever became of its rows.
            let may_conflict = row.has_conflict
                || row.is_base_unknown
                || self.is_rewrite
                || (row.exists.base && row.exists.source != row.exists.target);
            return Vec::from_iter(may_conflict.then_some(key));
        }
        let [applied, _] = self.kept_side.arrange([&row.owners.source, &row.owners.target]);
        [&row.owners.base, applied].into_iter().flatten().chain(&row.possible_owners).collect()
    }
}

impl UnitHashes {
    /// Removes the units without a conflict, which a job has stored.
    pub(super) fn remove_stored_units(&mut self) {
        self.0.values_mut().for_each(|hashes| hashes.retain(|_, guards_values| *guards_values));
    }

    pub(super) fn insert(&mut self, table: TableId, key: &[u8]) {
        self.insert_hash(table, hash_key(key), true);
    }

    /// Like [`Self::insert`]. Above [`MAX_ROW_HASH_COUNT`], the table with the most rows counts as a whole.
    pub(super) fn insert_within_limit(&mut self, table: TableId, key: &[u8]) {
        if self.contains_all_rows(table) {
            return;
        }
        self.insert(table, key);
        if self.0.values().map(BTreeMap::len).sum::<usize>() > MAX_ROW_HASH_COUNT
            && let Some(hashes) = self.0.values_mut().max_by_key(|hashes| hashes.len())
        {
            *hashes = BTreeMap::from([(ALL_ROWS_HASH, true)]);
        }
    }

    fn contains_all_rows(&self, table: TableId) -> bool {
        self.0.get(&table).is_some_and(|hashes| hashes.contains_key(&ALL_ROWS_HASH))
    }

    /// Adds the owner `key`. With `guards_values`, any write of its own row needs a new decision.
    pub(super) fn insert_unit(&mut self, table: TableId, key: &[u8], guards_values: bool) {
        self.insert_hash(table, hash_key(key), guards_values);
    }

    fn insert_hash(&mut self, table: TableId, hash: u64, guards_values: bool) {
        *self.0.entry(table).or_default().entry(hash).or_default() |= guards_values;
    }

    /// Records that a conflict about the drop of `item` is resolved, so that it needs no guard.
    pub(super) fn insert_resolved_drop(&mut self, item: DroppedItem) {
        self.insert(RESOLVED_DROPS_ID, &encode_row(&item));
    }

    pub(super) fn has_resolved_drop(&self, item: DroppedItem) -> bool {
        self.0
            .get(&RESOLVED_DROPS_ID)
            .is_some_and(|it| it.contains_key(&hash_key(&encode_row(&item))))
    }

    pub(super) fn contains_table(&self, table: TableId) -> bool {
        self.0.contains_key(&table)
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn extend(&mut self, other: Self) {
        for (id, hashes) in other.0 {
            hashes.into_iter().for_each(|(hash, flag)| self.insert_hash(id, hash, flag));
        }
    }
}

impl UnitChanges {
    pub(super) fn add_row(&mut self, row: &RowState, owner: &Bytes, is_on_both_sides: bool) {
        let mut is_owned = row.owners.as_ref().map(|other| other.as_ref() == Some(owner));
        let is_possible_owner = row.possible_owners.contains(owner);
        is_owned.base |= is_possible_owner;
        self.is_possible_owner |= is_possible_owner;
        let flags = if is_on_both_sides { &mut self.has_changed } else { &mut self.has_added };
        for (side, is_owned_here) in [is_owned.source, is_owned.target].into_iter().enumerate() {
            flags[side] |=
                row.is_changed[side] && !row.is_base_unknown && (is_owned_here || is_owned.base);
            self.has_unknown_row[side] |= row.is_base_unknown && (is_owned_here || is_owned.base);
        }
        self.has_differences |=
            is_on_both_sides && row.differs && (is_owned.source || is_owned.target);
    }

    /// Returns the winner if the unit of `owner`, the row `key` of the table of `plan`, conflicts.
    pub(super) fn decide(
        self,
        plan: &TablePlan,
        key: &[u8],
        owner: &RowState,
        conflicts: &mut Conflicts,
    ) -> Option<Winner> {
        let certain_reason = self.find_conflict(owner);
        let reason = certain_reason.or_else(|| self.find_possible_conflict(owner))?;
        let winners =
            Sides { base: Winner::Neither, source: Winner::Source, target: Winner::Target };
        let describe =
            || plan.merger.describe_rows(ConflictKind::Owner, key, owner.rows.clone(), reason);
        Some(match certain_reason {
            Some(_) => conflicts.resolve(winners, describe),
            None => conflicts.resolve_without_base(winners, describe()),
        })
    }

    /// Returns whether a commit that inserts the missing `owner` into the target causes a conflict.
    pub(super) fn conflicts_with_inserted_owner(self, owner: &RowState) -> bool {
        !owner.exists.target
            && self.describe_conflict(Sides { target: true, ..owner.exists }, false).is_some()
    }

    /// Returns the reason why the unit conflicts if both sides have changed its unknown rows.
    pub(super) fn find_possible_conflict(self, owner: &RowState) -> Option<&'static str> {
        let has_changed = [0, 1].map(|side| self.has_changed[side] || self.has_unknown_row[side]);
        Self { has_changed, ..self }.describe_conflict(owner.exists, owner.has_conflict)
    }

    /// Returns the reason why the unit conflicts, whichever side has changed its unknown rows.
    pub(super) fn find_conflict(self, owner: &RowState) -> Option<&'static str> {
        self.describe_conflict(owner.exists, owner.has_conflict && !owner.is_base_unknown)
    }

    fn describe_conflict(
        self,
        owner_exists: Sides<bool>,
        has_owner_conflict: bool,
    ) -> Option<&'static str> {
        let is_extended =
            |side: usize| self.has_added[side] || self.has_changed[side] && self.has_differences;
        match owner_exists {
            Sides { base: true, source: false, target: true } if is_extended(1) => {
                Some("was deleted in the source, and its rows were changed in the target")
            }
            Sides { base: true, source: true, target: false } if is_extended(0) => {
                Some("was deleted in the target, and its rows were changed in the source")
            }
            Sides { source: false, target: false, .. } => None,
            _ if self.has_changed == [true; 2] && self.has_differences => {
                Some("owns rows that the two sides have changed differently")
            }
            _ if self.has_changed != [false; 2] && has_owner_conflict => {
                Some("has conflicting changes, and its rows were changed with it")
            }
            _ => None,
        }
    }
}

/// A superset of the keys at which the kept side has changed the rows of some owners.
pub(super) struct UnitKeys<'a> {
    side: &'a SideChanges<'a>,
    table: &'a TableSchema,
    /// Sorted.
    owners: Vec<Bytes>,
    source: KeySource,
}

enum KeySource {
    /// The kept side's changes in the whole table.
    Changes(KeyScanner),
    /// The rows that both sides have for the owners from this index on.
    Listing(usize),
}

impl UnitKeys<'_> {
    /// Returns the next keys, possibly none, or `None` at the end.
    #[boxed_future]
    pub(super) async fn read_page(&mut self) -> Result<Option<Vec<Bytes>>> {
        let (table, mut keys) = (self.table, Vec::new());
        match &mut self.source {
            KeySource::Changes(scanner) => {
                let Some(page) = scanner.read_page(PAGE_KEY_COUNT).await? else { return Ok(None) };
                for key in page.keys {
                    if !table.has_owner_in_key()
                        || table
                            .extract_owner_key(&key, &[])?
                            .is_some_and(|owner| self.owners.binary_search(&owner).is_ok())
                    {
                        keys.push(key);
                    }
                }
            }
            KeySource::Listing(start) => {
                let Some(owners) = self.owners[*start..].chunks(UNIT_GROUP_LENGTH).next() else {
                    return Ok(None);
                };
                *start += owners.len();
                let (applied, kept) = futures::try_join!(
                    self.side.applied.list_owned_keys(table.id, owners),
                    self.side.kept.list_owned_keys(table.id, owners)
                )?;
                keys = [applied, kept].concat();
                keys.sort_unstable();
                keys.dedup();
            }
        }
        Ok(Some(keys))
    }
}

impl State {
    /// Returns the table `id` with the IDs that it has in `snapshot`.
    pub(super) fn find_stored_table(&self, id: TableId) -> Option<&TableSchema> {
        self.find_table(id)?;
        self.get_stored_schema().find_table_by_id(self.get_stored_id(id)).map(|table| &**table)
    }

    /// Lists the keys of the rows of the table `id` that the sorted `owners` own.
    pub(super) async fn list_owned_keys(
        &self,
        id: TableId,
        owners: &[Bytes],
    ) -> Result<Vec<Bytes>> {
        let state = self.get_table_state(id);
        let Some(table) = state.find_stored_table(id) else { return Ok(Vec::new()) };
        table
            .list_owned_keys(&Transaction::read_only(state.snapshot.clone()), owners, usize::MAX)
            .await
    }
}

impl SideChanges<'_> {
    pub(super) async fn inspect_row(
        &self,
        plan: &TablePlan,
        key: &Bytes,
        change: &Change,
    ) -> Result<RowState> {
        let kept = self.kept.get_value(plan.get_table().id, key).await?;
        let sides = plan.kept_side.arrange([change.value.as_deref(), kept.as_deref()]);
        let mut row = plan.merger.inspect_row(key, &change.base, sides)?;
        self.base.add_possible_owners(&plan.merger, key, &mut row).await?;
        Ok(row)
    }

    pub(super) async fn inspect_rows(
        &self,
        plan: &TablePlan,
        keys: &[Bytes],
    ) -> Result<Vec<RowState>> {
        let mut rows = Vec::with_capacity(keys.len());
        for keys in split_keys(keys, &self.list_table_states(plan)).await? {
            let inspect_row = |index: usize| async move {
                self.inspect_row(plan, &keys[index], &self.read_change(plan, &keys[index]).await?)
                    .await
            };
            rows.extend(run_sorted_lookups(keys.len(), inspect_row).await?);
            tokio::task::yield_now().await;
        }
        Ok(rows)
    }

    /// Selects the cheaper way to find the kept side's changes to the rows of the sorted `owners`.
    pub(super) async fn scan_unit_keys<'a>(
        &'a self,
        plan: &'a TablePlan,
        owners: Vec<Bytes>,
    ) -> Result<UnitKeys<'a>> {
        let table = plan.get_table();
        let has_order = |side: &Option<Arc<TableSchema>>| {
            side.as_ref()
                .is_none_or(|side| side.owner == table.owner && side.find_owner_order().is_some())
        };
        let mut source = KeySource::Changes(self.scan_kept_keys(plan).await?);
        if has_order(&plan.merger.tables.source) && has_order(&plan.merger.tables.target) {
            let (mut probe, mut allowed_count) =
                (self.scan_kept_keys(plan).await?, owners.len() * KEYS_PER_UNIT);
            while let Some(page) = probe.read_page(PAGE_KEY_COUNT.min(allowed_count + 1)).await? {
                let Some(count) = allowed_count.checked_sub(page.examined_count) else {
                    source = KeySource::Listing(0);
                    break;
                };
                allowed_count = count;
            }
        }
        Ok(UnitKeys { side: self, table, owners, source })
    }

    fn list_owned_plans(&self, owners: &TablePlan) -> Vec<&TablePlan> {
        let id = owners.get_table().id;
        let is_owned = |plan: &&TablePlan| plan.get_table().owner.is_some_and(|it| it.table == id);
        self.tables.iter().filter(is_owned).collect()
    }

    /// Returns the rows of `owners` whose units the kept side may have changed. No other can conflict.
    async fn build_owner_filter(&self, owners: &TablePlan) -> Result<KeyFilter> {
        let mut filter = KeyFilter::with_capacity(FILTERED_OWNER_COUNT);
        for plan in self.list_owned_plans(owners).into_iter().chain([owners]) {
            let mut keys = self.scan_kept_keys(plan).await?;
            while let Some(page) = keys.read_page(PAGE_KEY_COUNT).await? {
                if plan.get_table().owner.is_none() {
                    page.keys.iter().for_each(|key| filter.insert_hash(hash_key(key)));
                    tokio::task::yield_now().await;
                    continue;
                }
                for row in self.inspect_rows(plan, &page.keys).await? {
                    row.list_owners().for_each(|owner| filter.insert_hash(hash_key(owner)));
                }
            }
        }
        Ok(filter)
    }

    /// Adds to `pass` the units that the applied side has changed and that may conflict, with
    /// what both sides did to their rows.
    async fn collect_units(&self, owners: &TablePlan, pass: &mut UnitPass<'_>) -> Result<()> {
        let owned_tables = self.list_owned_plans(owners);
        if owned_tables.is_empty() {
            return Ok(());
        }
        for plan in owned_tables.iter().copied().chain([owners]) {
            let mut keys = self.scan_keys(plan);
            while let Some(mut changes) = self.read_page(plan, &mut keys, PAGE_KEY_COUNT).await? {
                // In a rewritten table, equal bytes can hold different values.
                changes.retain(|(_, change)| plan.is_rewrite || !change.is_unchanged());
                let inspect_row =
                    |index: usize| self.inspect_row(plan, &changes[index].0, &changes[index].1);
                let rows = run_sorted_lookups(changes.len(), inspect_row).await?;
                for ((key, _), row) in changes.iter().zip(rows) {
                    for owner in plan.list_changed_owners(key, &row) {
                        if let Some(unit) = pass.open_unit(owner)
                            && plan.get_table().owner.is_some()
                        {
                            unit.add_row(&row, owner, plan.is_on_both_sides());
                        }
                    }
                }
            }
        }
        let units = &mut pass.units;
        for plan in owned_tables {
            if units.is_empty() {
                break;
            }
            let mut keys = self.scan_unit_keys(plan, units.keys().cloned().collect()).await?;
            while let Some(keys) = keys.read_page().await? {
                for row in self.inspect_rows(plan, &keys).await? {
                    for owner in row.list_owners() {
                        if let Some(unit) = units.get_mut(owner) {
                            unit.add_row(&row, owner, plan.is_on_both_sides());
                        }
                    }
                }
            }
        }
        Ok(())
    }

    /// Resolves or reports the conflicting units, and returns those that it has examined. It sets
    /// `has_unlisted_units` if it omits some without a conflict.
    #[boxed_future]
    pub(super) async fn decide_units(&mut self, conflicts: &mut Conflicts) -> Result<UnitHashes> {
        let (mut hashes, mut winners) = (UnitHashes::default(), Winners::default());
        let mut has_unlisted_units = false;
        // One side can have added the table of the owners, and declared them for tables of both.
        let may_conflict = |plan: &&TablePlan| {
            plan.is_on_both_sides()
                || self.list_owned_plans(plan).into_iter().any(TablePlan::is_on_both_sides)
        };
        for plan in self.tables.iter().filter(may_conflict) {
            let (id, mut start, mut filter) = (plan.get_table().id, Bytes::new(), None);
            loop {
                let (range, units) = (KeyRange { start, end: None }, BTreeMap::new());
                let mut pass = UnitPass { range, filter: filter.as_ref(), units, byte_count: 0 };
                self.collect_units(plan, &mut pass).await?;
                for units in Vec::from_iter(pass.units).chunks(PAGE_KEY_COUNT) {
                    let keys = Vec::from_iter(units.iter().map(|(key, _)| key.clone()));
                    let owners = self.inspect_rows(plan, &keys).await?;
                    for ((key, unit), owner) in units.iter().zip(owners) {
                        if let Some(winner) = unit.decide(plan, key, &owner, conflicts) {
                            winners.insert(id, key.clone(), winner);
                        } else if unit.has_unknown_row == [false; 2]
                            && !unit.is_possible_owner
                            && !unit.conflicts_with_inserted_owner(&owner)
                        {
                            if filter.is_none() {
                                hashes.insert_unit(id, key, false);
                            }
                            continue;
                        }
                        hashes.insert(id, key);
                        self.key_memory.lock().reserve_key(key)?;
                    }
                }
                let Some(end) = pass.range.end else { break };
                (start, has_unlisted_units) = (end, true);
                if filter.is_none() {
                    filter = Some(self.build_owner_filter(plan).await?);
                }
            }
        }
        (self.decisions.units, self.has_unlisted_units) = (winners, has_unlisted_units);
        Ok(hashes)
    }
}

impl MergePlan {
    /// Returns whether the plan or its job has examined the unit of the row `key` of the table `id`.
    async fn has_unit(&self, snapshot: &Snapshot, id: TableId, key: &[u8]) -> Result<bool> {
        let Some(hashes) = self.units.0.get(&id) else { return Ok(false) };
        if hashes.contains_key(&hash_key(key)) {
            return Ok(true);
        }
        let runs = self.runs.iter().flat_map(|runs| &runs.units);
        let layers = Vec::from_iter(runs.cloned().map(Layer::Run));
        let stored_key = encode_divergence_key(id, key);
        Ok(snapshot.tables().get(&layers, &stored_key, u64::MAX).await?.is_some())
    }

    /// Returns the target's definition of `table`, which decodes its rows, with the owner that the
    /// result declares.
    fn find_target_table(&self, table: &TableSchema) -> Option<TableSchema> {
        let stored = self.target_schema.find_table_by_id(table.id)?;
        Some(TableSchema { owner: table.owner, ..TableSchema::clone(stored) })
    }

    /// Adds the writes of the units and rows of `units`.
    pub(super) fn add_unit_keys(&self, keys: &mut ConflictKeyBuilder) {
        for table in self.schema.list_tables().iter().filter_map(|it| self.find_target_table(it)) {
            if self.units.contains_all_rows(table.id) {
                keys.add_whole_tree(table.get_primary_tree());
            }
            if let Some(hashes) = self.units.0.get(&table.id) {
                let set = KeySet::Guarded(table.id);
                keys.add_key_hashes(set, hashes.keys().copied());
                keys.add_members(&table, WriteKind::Any, KeyPart::Key, set);
                for index in (0..2).filter(|_| table.is_edge()) {
                    let part = KeyPart::Endpoint(Direction::Outgoing, index);
                    keys.add_members(&table, WriteKind::Any, part, set);
                }
            }
            if let Some(owner) = table.owner.filter(|it| self.units.contains_table(it.table)) {
                let set = KeySet::Guarded(owner.table);
                keys.add_members(&table, WriteKind::Any, KeyPart::Owner, set);
                if find_owner_index(&table).is_some() {
                    keys.add_members(&table, WriteKind::Any, KeyPart::IndexedOwner, set);
                } else if !table.has_owner_in_key() {
                    keys.add_whole_tree(table.get_primary_tree());
                }
            }
        }
        if let Some(runs) = &self.runs {
            keys.add_prefixed_run_keys(KeySet::Guarded, &runs.units);
        }
    }

    /// Lists what `changes` have changed of the units and rows of `units`, and of the owners that the
    /// plan changes.
    #[boxed_future]
    pub(super) async fn list_changed_units(
        &self,
        changes: &ConcurrentChanges,
        transaction: &Transaction,
    ) -> Result<BTreeSet<RowId>> {
        let (latest, mut changed_units) = (transaction.snapshot(), BTreeSet::new());
        for table in self.schema.list_tables() {
            let row_hashes = self.units.0.get(&table.id);
            let owners = table.owner.map(|it| it.table).filter(|id| self.units.contains_table(*id));
            let has_changed_owners = self.schema.list_owned_tables(table.id).next().is_some()
                && self.tables.iter().any(|plan| plan.get_table().id == table.id);
            let is_guarded = row_hashes.is_some() || owners.is_some() || has_changed_owners;
            let Some(table) = &is_guarded.then(|| self.find_target_table(table)).flatten() else {
                continue;
            };
            let keys =
                list_concurrent_keys(changes, transaction, table, table.get_primary_tree()).await?;
            for keys in keys.chunks(PAGE_KEY_COUNT) {
                let mut planned = vec![None; keys.len()];
                if has_changed_owners {
                    planned = self.find_changes(latest, table.id, keys).await?;
                }
                let is_changed = |index: usize| {
                    self.affects_decision(latest, table, &keys[index], planned[index].as_ref())
                };
                let rows = keys.iter().zip(run_sorted_lookups(keys.len(), is_changed).await?);
                changed_units.extend(rows.filter(|it| it.1).map(|it| (table.id, it.0.clone())));
            }
            if let Some(id) = owners {
                let owners = list_owners(changes, transaction, table, &keys).await?;
                let has_unit = |index: usize| self.has_unit(latest, id, &owners[index]);
                let flags = run_sorted_lookups(owners.len(), has_unit).await?;
                let units = owners.into_iter().zip(flags).filter(|it| it.1);
                changed_units.extend(units.map(|(owner, _)| (id, owner)));
            }
        }
        Ok(changed_units)
    }

    /// Returns whether the row `key` that `latest` has in `table` may call for another decision. If
    /// it is an owner, `change` is what the plan has for it.
    async fn affects_decision(
        &self,
        latest: &Snapshot,
        table: &TableSchema,
        key: &Bytes,
        change: Option<&Change>,
    ) -> Result<bool> {
        let mut parts = [&key[..]; 3];
        if table.is_edge() {
            let [from, to, _] = table.split_edge_key(Direction::Outgoing, key)?;
            parts = [key, from, to];
        }
        let find_guard = |part: &[u8]| self.units.0.get(&table.id)?.get(&hash_key(part)).copied();
        let guard = parts.into_iter().filter_map(find_guard).max();
        let change = change.filter(|change| !change.is_unchanged());
        if guard == Some(true) || self.units.contains_all_rows(table.id) {
            return Ok(true);
        } else if change.is_none() && !self.has_unit(latest, table.id, key).await? {
            return Ok(false);
        }
        // An owner that both sides have, and that merges without a conflict, causes none of its unit.
        let value = latest.get(table.get_primary_tree(), key).await?.and_then(|cell| cell.value);
        let plan = self.tables.iter().find(|plan| plan.get_table().id == table.id);
        Ok(match (value, change.zip(plan)) {
            (None, _) => true,
            _ if plan.is_some_and(|plan| plan.is_rewrite) => true,
            (Some(_), None) => false,
            (Some(value), Some((change, plan))) => {
                let sides = plan.kept_side.arrange([change.value.as_deref(), Some(&value)]);
                let row = plan.merger.inspect_row(key, &change.base, sides)?;
                change.value.is_none() || row.has_conflict || row.is_base_unknown
            }
        })
    }
}

/// Returns the index that shows the former owner of a moved or deleted row, whose key does not.
fn find_owner_index(table: &TableSchema) -> Option<SortOrder<'_>> {
    table.find_owner_order().filter(|_| !table.has_owner_in_key())
}

/// Lists, in order, the owners whose rows in `table` are among `changes`. `keys` are the changed rows.
async fn list_owners(
    changes: &ConcurrentChanges,
    transaction: &Transaction,
    table: &TableSchema,
    keys: &[Bytes],
) -> Result<Vec<Bytes>> {
    let (mut owners, mut snapshots) = (BTreeSet::new(), vec![&changes.latest]);
    if let Some(order) = find_owner_index(table) {
        for entry in
            list_concurrent_keys(changes, transaction, table, order.get_tree(table)).await?
        {
            owners.insert(order.extract_first_value(table, &entry)?);
        }
    } else if !table.has_owner_in_key() && !keys.is_empty() {
        snapshots.push(changes.get_base()?);
    }
    for snapshot in snapshots {
        let read_owner = |index: usize| async move {
            let value = match table.has_owner_in_key() {
                true => Some(Bytes::new()),
                false => {
                    let cell = snapshot.get(table.get_primary_tree(), &keys[index]).await?;
                    cell.and_then(|cell| cell.value)
                }
            };
            value.map_or(Ok(None), |value| table.extract_owner_key(&keys[index], &value))
        };
        owners.extend(run_sorted_lookups(keys.len(), read_owner).await?.into_iter().flatten());
    }
    Ok(Vec::from_iter(owners))
}
