//! Conflicts of units: an owner together with the rows that it owns.
//!
//! A unit conflicts if the sides have changed its rows differently, or if one has changed them and
//! the owner's own row conflicts or was deleted by the other. The result then has one side's unit
//! whole. The cost is that of the units that the applied side has changed.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;
use zograph_commit::{Result, Snapshot, Transaction, format::encode_row};
use zograph_graph::{Direction, TableId, TableSchema, run_sorted_lookups};

use super::{
    apply::MergePlan,
    catch_up::request_catch_up,
    changes::{Change, SideChanges, TablePlan},
    conflicts::{Conflicts, Sides},
    decisions::{RowId, Winner},
    drops::DroppedItem,
    rows::RowState,
};
use crate::branches::{
    ConflictKind, PAGE_KEY_COUNT,
    candidates::{KeyScanner, split_keys},
    state::State,
};

/// The units whose keys are in memory at once.
const UNIT_GROUP_LENGTH: usize = 32;
/// Listing one unit costs about as much as examining this many changed keys.
const KEYS_PER_UNIT: usize = 64;
/// The entry of [`UnitHashes`] for resolved drops. No table has this ID.
const RESOLVED_DROPS_ID: TableId = TableId(0);

/// What the sides have done to the rows of one owner. The arrays are `[source, target]`.
#[derive(Clone, Copy, Default)]
pub(super) struct UnitChanges {
    /// In the tables that both sides have, without the rows whose merge base is unavailable.
    has_changed: [bool; 2],
    has_differences: bool,
    /// In a table that the other side lacks.
    has_added: [bool; 2],
    /// Both sides may have changed a row whose merge base is unavailable.
    has_unknown_row: bool,
}

/// The hashes of the keys on which a plan depends, by table: owners with their units, single rows,
/// and for an edge table also endpoints. A collision only costs a new plan. Each has whether the
/// plan depends on the values of that row, as it does unless the row owns a unit without a conflict.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct UnitHashes(BTreeMap<TableId, BTreeMap<u64, bool>>);

fn hash_owner(key: &[u8]) -> u64 {
    xxh3_64(key)
}

impl UnitHashes {
    pub(super) fn insert(&mut self, table: TableId, key: &[u8]) {
        self.insert_hash(table, hash_owner(key), true);
    }

    /// Adds the owner `key`, whose unit has the conflict that `winner` resolves, or none.
    pub(super) fn insert_unit(&mut self, table: TableId, key: &[u8], winner: Option<Winner>) {
        self.insert_hash(table, hash_owner(key), winner.is_some());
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
            .is_some_and(|it| it.contains_key(&hash_owner(&encode_row(&item))))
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
        let is_owned = row.owners.as_ref().map(|other| other.as_ref() == Some(owner));
        let flags = if is_on_both_sides { &mut self.has_changed } else { &mut self.has_added };
        for (side, is_owned_here) in [is_owned.source, is_owned.target].into_iter().enumerate() {
            flags[side] |=
                row.is_changed[side] && !row.is_base_unknown && (is_owned_here || is_owned.base);
        }
        self.has_differences |=
            is_on_both_sides && row.differs && (is_owned.source || is_owned.target);
        self.has_unknown_row |= row.is_base_unknown;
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

    /// Returns the reason why the unit conflicts if both sides have changed its unknown rows.
    pub(super) fn find_possible_conflict(self, owner: &RowState) -> Option<&'static str> {
        let has_changed = self.has_changed.map(|it| it || self.has_unknown_row);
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
        let Some(table) = self.find_stored_table(id) else { return Ok(Vec::new()) };
        table
            .list_owned_keys(&Transaction::read_only(self.snapshot.clone()), owners, usize::MAX)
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

    /// Finds the units that the applied side has changed and that may conflict, and
    /// what both sides did to their rows.
    async fn collect_units(&self, owners: &TablePlan) -> Result<BTreeMap<Bytes, UnitChanges>> {
        let id = owners.get_table().id;
        let is_owned = |plan: &&TablePlan| plan.get_table().owner.is_some_and(|it| it.table == id);
        let (owned_tables, mut units) =
            (Vec::from_iter(self.tables.iter().filter(is_owned)), BTreeMap::new());
        if owned_tables.is_empty() {
            return Ok(units);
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
                    let [is_changed, _] = plan.kept_side.arrange(row.is_changed);
                    if !is_changed && !row.is_base_unknown {
                        continue;
                    } else if plan.get_table().id == id {
                        // Otherwise the owner merges like any row, whatever became of its rows.
                        if row.has_conflict
                            || row.is_base_unknown
                            || plan.is_rewrite
                            || (row.exists.base && row.exists.source != row.exists.target)
                        {
                            units.entry(Bytes::copy_from_slice(key)).or_default();
                        }
                        continue;
                    }
                    let [applied, _] =
                        plan.kept_side.arrange([&row.owners.source, &row.owners.target]);
                    let owners = [&row.owners.base, applied].into_iter().flatten();
                    for owner in owners.chain(&row.possible_owners) {
                        // A copy, so that the key does not keep the row's block in memory.
                        let unit: &mut UnitChanges = match units.get_mut(owner) {
                            Some(unit) => unit,
                            None => units.entry(Bytes::copy_from_slice(owner)).or_default(),
                        };
                        unit.add_row(&row, owner, plan.is_on_both_sides());
                    }
                }
            }
        }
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
        Ok(units)
    }

    /// Resolves or reports the conflicting units, and returns those that it has examined.
    pub(super) async fn decide_units(&mut self, conflicts: &mut Conflicts) -> Result<UnitHashes> {
        let (mut hashes, mut decided_units) = (UnitHashes::default(), Vec::new());
        for plan in self.tables.iter().filter(|plan| plan.is_on_both_sides()) {
            let (id, units) =
                (plan.get_table().id, Vec::from_iter(self.collect_units(plan).await?));
            for units in units.chunks(PAGE_KEY_COUNT) {
                let keys = Vec::from_iter(units.iter().map(|(key, _)| key.clone()));
                for ((key, unit), owner) in units.iter().zip(self.inspect_rows(plan, &keys).await?)
                {
                    let winner = unit.decide(plan, key, &owner, conflicts);
                    hashes.insert_unit(id, key, winner);
                    decided_units.extend(winner.map(|winner| (id, key.clone(), winner)));
                }
            }
        }
        for (id, key, winner) in decided_units {
            self.decisions.units.insert(id, key, winner);
        }
        Ok(hashes)
    }
}

impl MergePlan {
    /// Lists what commits after `checked_version` have changed of the units and rows of `units`, and
    /// of the owners that the plan changes. `checked` is the snapshot of that version, if available.
    pub(super) async fn list_changed_units(
        &self,
        transaction: &Transaction,
        checked: Option<&Snapshot>,
    ) -> Result<BTreeSet<RowId>> {
        let (latest, mut changed_units) = (transaction.snapshot(), BTreeSet::new());
        for table in self.schema.list_tables() {
            let row_hashes = self.units.0.get(&table.id);
            let owners = table.owner.and_then(|it| Some((it.table, self.units.0.get(&it.table)?)));
            let has_changed_owners = self.schema.list_owned_tables(table.id).next().is_some()
                && self.tables.iter().any(|plan| plan.get_table().id == table.id);
            let is_guarded = row_hashes.is_some() || owners.is_some() || has_changed_owners;
            let Some(stored) = self.target_schema.find_table_by_id(table.id).filter(|_| is_guarded)
            else {
                continue;
            };
            // The target's definition decodes its rows, whether or not it declares their owners.
            let table = &TableSchema { owner: table.owner, ..TableSchema::clone(stored) };
            for keys in self.list_concurrent_keys(transaction, table).await?.chunks(PAGE_KEY_COUNT)
            {
                let mut changes = vec![None; keys.len()];
                if has_changed_owners {
                    changes = self.find_changes(latest, table.id, keys).await?;
                }
                let is_changed = |index: usize| {
                    self.affects_decision(latest, table, &keys[index], changes[index].as_ref())
                };
                let rows = keys.iter().zip(run_sorted_lookups(keys.len(), is_changed).await?);
                changed_units.extend(rows.filter(|it| it.1).map(|it| (table.id, it.0.clone())));
                if let Some((id, hashes)) = owners {
                    let list_owners =
                        |index: usize| list_owners(table, &keys[index], checked, latest);
                    let owners = run_sorted_lookups(keys.len(), list_owners).await?;
                    let owners = owners
                        .into_iter()
                        .flatten()
                        .filter(|it| hashes.contains_key(&hash_owner(it)));
                    changed_units.extend(owners.map(|owner| (id, owner)));
                }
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
        let find_guard = |part: &[u8]| self.units.0.get(&table.id)?.get(&hash_owner(part)).copied();
        let guard = parts.into_iter().filter_map(find_guard).max();
        let change = change.filter(|change| !change.is_unchanged());
        if guard == Some(true) || (guard.is_none() && change.is_none()) {
            return Ok(guard.is_some());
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

/// Lists the owners that the row `key` of `table` has in `checked` and in `latest`.
async fn list_owners(
    table: &TableSchema,
    key: &Bytes,
    checked: Option<&Snapshot>,
    latest: &Snapshot,
) -> Result<Vec<Bytes>> {
    if table.has_owner_in_key() {
        return Ok(Vec::from_iter(table.extract_owner_key(key, &[])?));
    }
    let mut owners = Vec::new();
    for snapshot in [checked.ok_or_else(|| request_catch_up(table))?, latest] {
        if let Some(value) =
            snapshot.get(table.get_primary_tree(), key).await?.and_then(|cell| cell.value)
        {
            owners.extend(table.extract_owner_key(key, &value)?);
        }
    }
    Ok(owners)
}
