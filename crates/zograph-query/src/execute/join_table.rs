//! The hash table of a join. It holds no values, so it finds a superset of the matching rows.

use std::hash::{BuildHasher, Hash, Hasher};

use foldhash::quality::RandomState;
use indexmap::IndexMap;

use crate::error::Result;
use crate::memory::{Memory, Reservation};
use crate::value::{Coercion, Domain, Value, hash_value};

/// The bytes of a distinct hash in [`JoinTable::chains`].
const CHAIN_BYTES: usize = 32;

/// `Id` identifies a row.
pub(super) struct JoinTable<Id> {
    hasher: RandomState,
    /// The domain of all values of each key; `None` if all are null.
    domains: Vec<Option<Domain>>,
    /// The indexes of the first and the last entry with a hash.
    chains: IndexMap<u64, (u32, u32), RandomState>,
    /// Each row, with the index of the next one that has its hash.
    entries: Vec<(Id, Option<u32>)>,
    reservation: Reservation,
}

/// Hashes `value` so that the values of one domain that are equal have one hash. Returns false if
/// `value` equals nothing.
fn hash_key(value: &Value, hasher: &mut impl Hasher) -> bool {
    match value.get_instant() {
        Some(instant) => instant.hash(hasher),
        None => hash_value(value, hasher),
    }
    !value.is_null() && !matches!(value, Value::Float(float) if float.is_nan())
}

impl<Id> JoinTable<Id> {
    pub(super) fn new(key_count: usize, memory: &Memory) -> Self {
        let (hasher, chains, entries) = Default::default();
        Self {
            hasher,
            domains: vec![None; key_count],
            chains,
            entries,
            reservation: memory.create_reservation(),
        }
    }

    /// Adds a row with the keys `values`, whose entry has `entry_bytes`. Returns false if the keys of
    /// the table cannot be hashed.
    pub(super) fn insert_row(
        &mut self,
        values: impl IntoIterator<Item = Value>,
        id: Id,
        entry_bytes: usize,
    ) -> Result<bool> {
        let (mut hasher, mut can_match) = (self.hasher.build_hasher(), true);
        for (value, domain) in values.into_iter().zip(&mut self.domains) {
            // The comparison of lists and maps converts each pair of elements separately.
            let is_nested = matches!(value, Value::List(_) | Value::Map(_));
            let own_domain = Domain::from_value(&value);
            if is_nested || !value.is_null() && *domain.get_or_insert(own_domain) != own_domain {
                return Ok(false);
            }
            can_match &= hash_key(&value, &mut hasher);
        }
        if can_match {
            let index = self.entries.len() as u32;
            let (_, last) = self.chains.entry(hasher.finish()).or_insert((index, index));
            self.reservation.grow(entry_bytes + CHAIN_BYTES * usize::from(*last == index))?;
            if *last != index {
                self.entries[std::mem::replace(last, index) as usize].1 = Some(index);
            }
            self.entries.push((id, None));
        }
        Ok(true)
    }

    /// Returns the index of the first entry that can match `values`, if any. The outer `None` says
    /// that only a comparison with every row gives the result or the error.
    pub(super) fn find_chain(
        &self,
        values: impl IntoIterator<Item = (Value, Coercion)>,
    ) -> Option<Option<u32>> {
        let (mut hasher, mut can_match) = (self.hasher.build_hasher(), true);
        for ((value, coercion), &domain) in values.into_iter().zip(&self.domains) {
            let Some(domain) = domain.filter(|_| !value.is_null()) else {
                can_match = false;
                continue;
            };
            let value = coercion.convert_operand(1, &value, domain).ok()?;
            if Domain::from_value(&value) != domain {
                return None;
            }
            can_match &= hash_key(&value, &mut hasher);
        }
        Some(self.chains.get(&hasher.finish()).filter(|_| can_match).map(|&(first, _)| first))
    }

    /// Returns the row of the entry at `index`, and moves `index` to the next with its hash.
    pub(super) fn advance_chain(&self, index: &mut Option<u32>) -> Option<&Id> {
        let (id, next_index) = &self.entries[(*index)? as usize];
        *index = *next_index;
        Some(id)
    }
}
