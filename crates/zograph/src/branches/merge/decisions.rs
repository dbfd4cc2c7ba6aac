//! Rows that a merge takes whole from one side, in place of their three-way merge.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_128;
use zograph_commit::{Error, ErrorCode, Result};
use zograph_graph::{TableId, run_sorted_lookups};
use zograph_store::boxed_future;
use zograph_table::{MAX_BATCH_BYTES, MemoryClass, Reservation};

use super::{
    changes::{Change, KeptSide, MergeInput, PendingRows, SideChanges, TablePlan},
    rows::BaseValue,
    units::UnitKeys,
};
use crate::branches::{OnConflict, candidates::KeyScanner, state::State};

/// The keys of one page of [`ChangePages::read_rows`], and the pages that it reads at once. Each
/// waits for the store a few times.
const ROW_PAGE_KEY_COUNT: usize = 16_384;
const MAX_PENDING_PAGE_COUNT: usize = 6;

/// Keys of up to this size need no reservation, so that large jobs cannot throttle a small merge.
const UNRESERVED_KEY_BYTES: usize = 1 << 20;
/// The memory of a map entry besides its key.
pub(super) const KEY_OVERHEAD_BYTES: usize = 128;
/// The memory of one element of `ChangePages::listed_hashes`.
const LISTED_HASH_BYTES: usize = 32;

/// Reserves the memory of the keys that a merge holds for its conflicts.
pub(super) struct KeyMemory {
    reservation: Reservation,
    byte_count: usize,
    max_bytes: usize,
}

impl KeyMemory {
    pub(super) fn new(state: &State) -> Self {
        let memory = state.snapshot.tables().memory();
        // A merge has several, and the buffers of its job take up to half.
        let max_bytes = memory.get_max_bytes(MemoryClass::Job) / 4;
        Self { reservation: memory.create_reservation(MemoryClass::Job), byte_count: 0, max_bytes }
    }

    /// Grows the reservation by one map entry with `key`.
    pub(super) fn reserve_key(&mut self, key: &[u8]) -> Result<()> {
        self.reserve_bytes(self.byte_count + key.len() + KEY_OVERHEAD_BYTES)
    }

    /// Grows the reservation to `total_bytes`.
    fn reserve_bytes(&mut self, total_bytes: usize) -> Result<()> {
        self.byte_count = total_bytes;
        if total_bytes > self.max_bytes {
            let message = format!(
                "the keys of the merge's conflicts exceed {} bytes; merge an earlier \
                 `source_version` first, or raise `--memory-mib`",
                self.max_bytes
            );
            return Err(Error::new(ErrorCode::LimitExceeded, message));
        } else if total_bytes > self.reservation.get_byte_count() + UNRESERVED_KEY_BYTES {
            self.reservation.try_resize(total_bytes)?;
        }
        Ok(())
    }
}

/// A table and a primary key.
pub(super) type RowId = (TableId, Bytes);

/// The side whose row the result has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Winner {
    Source,
    Target,
    /// The result lacks the row.
    Neither,
}

impl Winner {
    pub(super) fn from_resolution(resolution: OnConflict) -> Option<Self> {
        match resolution {
            OnConflict::Fail => None,
            OnConflict::Source => Some(Self::Source),
            OnConflict::Target => Some(Self::Target),
        }
    }

    pub(super) fn is_kept(self, kept_side: KeptSide) -> bool {
        self == kept_side.arrange([Self::Source, Self::Target])[1]
    }
}

/// Winners by table and primary key.
#[derive(Default)]
pub(super) struct Winners(BTreeMap<TableId, BTreeMap<Bytes, Winner>>);

impl Winners {
    pub(super) fn get(&self, table: TableId, key: &[u8]) -> Option<Winner> {
        self.0.get(&table)?.get(key).copied()
    }

    pub(super) fn insert(&mut self, table: TableId, key: Bytes, winner: Winner) {
        self.0.entry(table).or_default().insert(key, winner);
    }

    pub(super) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn remove(&mut self, table: TableId, key: &[u8]) -> Option<Winner> {
        self.0.get_mut(&table)?.remove(key)
    }

    /// Removes the entries of [`Winner::Neither`].
    pub(super) fn remove_drops(&mut self) {
        self.0.values_mut().for_each(|rows| rows.retain(|_, winner| *winner != Winner::Neither));
    }

    pub(super) fn list_entries(&self) -> impl Iterator<Item = (TableId, &Bytes, Winner)> {
        self.0.iter().flat_map(|(id, rows)| rows.iter().map(|(key, winner)| (*id, key, *winner)))
    }

    /// Lists the sorted keys of `table` that the side other than `kept_side` wins, or neither does.
    fn list_replaced_keys(&self, table: TableId, kept_side: KeptSide) -> Vec<Bytes> {
        let rows = self.0.get(&table).into_iter().flatten();
        rows.filter(|(_, winner)| !winner.is_kept(kept_side)).map(|(key, _)| key.clone()).collect()
    }
}

#[derive(Default)]
pub(super) struct Decisions {
    /// Owners, each with all its rows.
    pub(super) units: Winners,
    /// Single rows. They take precedence over `units`.
    pub(super) rows: Winners,
}

impl Decisions {
    pub(super) fn is_empty(&self) -> bool {
        self.units.is_empty() && self.rows.is_empty()
    }
}

impl SideChanges<'_> {
    /// Returns the decision that covers the row `key`, whose change has no winner yet.
    #[boxed_future]
    pub(super) async fn find_winner(
        &self,
        plan: &TablePlan,
        key: &Bytes,
        change: &Change,
    ) -> Result<Option<Winner>> {
        let (table, Decisions { units, rows }) = (plan.get_table(), &self.decisions);
        // In a unit, a side without the table has no version of its rows that could replace the other's.
        if let Some(winner) = rows.get(table.id, key) {
            return Ok(Some(winner));
        } else if change.base == BaseValue::Unknown {
            return Ok(None);
        } else if let Some(winner) = units.get(table.id, key) {
            return Ok(plan.is_on_both_sides().then_some(winner));
        }
        let owner = table.owner.filter(|_| !units.is_empty() && plan.is_on_both_sides());
        let Some(owner) = owner else { return Ok(None) };
        let find_unit = |key: &Option<Bytes>| units.get(owner.table, key.as_ref()?);
        if table.has_owner_in_key() {
            return Ok(find_unit(&table.extract_owner_key(key, &[])?));
        }
        // The row can have a different owner on each side.
        let state = self.inspect_row(plan, key, change).await?;
        let owners = [(Winner::Source, state.owners.source), (Winner::Target, state.owners.target)];
        let has_won = owners.map(|(side, owner)| Some(find_unit(&owner)? == side));
        // If one side's version has lost, the row is as on the other side, present or not. So the
        // decision stays right if a concurrent commit writes the row outside the decided units.
        Ok(match has_won {
            [None, None] | [Some(true), Some(true)] => None,
            [Some(true), _] | [None, Some(false)] => Some(Winner::Source),
            [_, Some(true)] | [Some(false), None] => Some(Winner::Target),
            [Some(false), Some(false)] => Some(Winner::Neither),
        })
    }

    /// Starts reading every change that the merge applies to the table of `plan`.
    pub(super) async fn open_pages<'a>(&'a self, plan: &'a TablePlan) -> Result<ChangePages<'a>> {
        let (table, Decisions { units, rows }) = (plan.get_table(), &self.decisions);
        let mut pages = ChangePages {
            side: self,
            plan,
            changed_keys: self.scan_keys(plan),
            pending_pages: VecDeque::new(),
            decided_keys: KeyScanner::default(),
            unit_keys: None,
            listed_hashes: BTreeSet::new(),
            hash_memory: KeyMemory::new(self.kept),
        };
        if !plan.is_rewrite {
            let list_keys = |winners: &Winners, id| winners.list_replaced_keys(id, plan.kept_side);
            let mut keys = [list_keys(rows, table.id), list_keys(units, table.id)].concat();
            keys.sort_unstable();
            keys.dedup();
            pages.decided_keys = KeyScanner::from_keys(keys.into_iter());
            let owners = table.owner.map(|owner| list_keys(units, owner.table)).unwrap_or_default();
            if !owners.is_empty() && plan.is_on_both_sides() {
                pages.unit_keys = Some(self.scan_unit_keys(plan, owners).await?);
            }
        }
        Ok(pages)
    }
}

/// The changes of the applied side, then the kept side's rows that decisions replace.
pub(super) struct ChangePages<'a> {
    side: &'a SideChanges<'a>,
    plan: &'a TablePlan,
    changed_keys: KeyScanner,
    /// The rows of the last `changed_keys`, with their estimated size in one state.
    pending_pages: VecDeque<(PendingRows, usize)>,
    decided_keys: KeyScanner,
    unit_keys: Option<UnitKeys<'a>>,
    /// The hashes of the keys that have been returned with a winner, so that none is returned twice.
    listed_hashes: BTreeSet<u128>,
    hash_memory: KeyMemory,
}

impl ChangePages<'_> {
    fn add_listed_keys<'k>(&mut self, keys: impl Iterator<Item = &'k Bytes>) -> Result<()> {
        self.listed_hashes.extend(keys.map(|key| xxh3_128(key)));
        self.hash_memory.reserve_bytes(self.listed_hashes.len() * LISTED_HASH_BYTES)
    }

    /// Like [`Self::read_page`] with the kept side's rows, for a caller that reads a large merge to
    /// its end. It reads ahead, so a caller uses only one of the two.
    #[boxed_future]
    pub(super) async fn read_rows(&mut self) -> Result<Option<Vec<MergeInput>>> {
        let (side, plan) = (self.side, self.plan);
        let tables = side.list_table_states(plan);
        while self.pending_pages.len() < MAX_PENDING_PAGE_COUNT
            && self.pending_pages.iter().map(|page| page.1).sum::<usize>() < MAX_BATCH_BYTES / 2
            && let Some(page) = self.changed_keys.read_batch(ROW_PAGE_KEY_COUNT, &tables).await?
        {
            self.pending_pages.push_back((side.start_rows(plan, page.keys), page.row_bytes));
            // Cached pages complete without waiting; other requests need the thread too.
            tokio::task::yield_now().await;
        }
        if let Some((rows, _)) = self.pending_pages.pop_front() {
            let rows = side.finish_rows(plan, rows).await?;
            let decided = rows.iter().filter(|row| row.change.winner.is_some());
            self.add_listed_keys(decided.map(|row| &row.key))?;
            return Ok(Some(rows));
        }
        let Some(changes) = self.read_page(ROW_PAGE_KEY_COUNT).await? else { return Ok(None) };
        let read_kept = |index: usize| side.kept.get_value(plan.get_table().id, &changes[index].0);
        let kept_rows = run_sorted_lookups(changes.len(), read_kept).await?;
        let rows = changes.into_iter().zip(kept_rows);
        Ok(Some(rows.map(|((key, change), kept)| MergeInput { key, change, kept }).collect()))
    }

    /// Reads the next changes, possibly none. Returns `None` at the end.
    #[boxed_future]
    pub(super) async fn read_page(
        &mut self,
        key_count: usize,
    ) -> Result<Option<Vec<(Bytes, Change)>>> {
        let (side, plan, id) = (self.side, self.plan, self.plan.get_table().id);
        if let Some(changes) = side.read_page(plan, &mut self.changed_keys, key_count).await? {
            let decided = changes.iter().filter(|(_, change)| change.winner.is_some());
            self.add_listed_keys(decided.map(|(key, _)| key))?;
            return Ok(Some(changes));
        }
        let mut keys = match (
            self.decided_keys.read_batch(key_count, &side.list_table_states(plan)).await?,
            &mut self.unit_keys,
        ) {
            (Some(page), _) => page.keys,
            (None, Some(unit_keys)) => {
                let Some(mut keys) = unit_keys.read_page().await? else { return Ok(None) };
                // The next calls read them, in batches that fit the memory.
                keys.sort_unstable();
                self.decided_keys = KeyScanner::from_keys(keys.into_iter());
                return Ok(Some(Vec::new()));
            }
            (None, None) => return Ok(None),
        };
        keys.retain(|key| !self.listed_hashes.contains(&xxh3_128(key)));
        let keys = &keys;
        let read_replacement = |index: usize| async move {
            let key = &keys[index];
            let (change, kept) =
                futures::try_join!(side.read_change(plan, key), side.kept.get_value(id, key))?;
            Ok(change.replaces_row(plan.kept_side, kept.as_ref()).then(|| (key.clone(), change)))
        };
        let changes = run_sorted_lookups(keys.len(), read_replacement).await?;
        let changes = Vec::from_iter(changes.into_iter().flatten());
        self.add_listed_keys(changes.iter().map(|(key, _)| key))?;
        tokio::task::yield_now().await;
        Ok(Some(changes))
    }
}
