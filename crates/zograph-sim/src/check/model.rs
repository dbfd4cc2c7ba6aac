//! One version of a branch: its tables, its ancestors, and what guards need.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use zograph::ErrorCode::{self, Conflict};

use super::tables::{BALANCE, Key, Tables};
use crate::workload::{Guard, QueryRows, Table, TableGroup};

/// A branch name and the version that created it.
pub(super) type Incarnation = (&'static str, u64);

/// A set of versions with all their ancestors, as the latest version in each incarnation.
pub(super) type Ancestry = BTreeMap<Incarnation, u64>;

/// One version of a branch that exists.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct State {
    pub(super) tables: Tables,
    pub(super) incarnation: Incarnation,
    /// The number of forks between `main` and this incarnation.
    pub(super) fork_depth: usize,
    /// It includes this version.
    pub(super) ancestry: Ancestry,
    /// The further ancestors that partial merges have given to some tables.
    pub(super) group_ancestries: BTreeMap<TableGroup, Ancestry>,
    /// The last version that changed each account, including deleted ones.
    pub(super) change_versions: BTreeMap<i64, u64>,
    /// The result of the query that created this version.
    pub(super) result: QueryRows,
    /// If a merge has created this version, whether it resolved a conflict.
    pub(super) has_merge_conflict: Option<bool>,
    /// The rows that the resolutions of that merge have decided. `None` stands for all rows.
    pub(super) resolved_rows: BTreeSet<Option<(Table, Key)>>,
    /// The rare cases that the commit of this version exercised.
    pub(super) events: Vec<&'static str>,
}

pub(super) fn intersect_ancestries(left: &Ancestry, right: &Ancestry) -> Ancestry {
    left.iter().filter_map(|(key, version)| Some((*key, *version.min(right.get(key)?)))).collect()
}

pub(super) fn extend_ancestry(ancestry: &mut Ancestry, other: &Ancestry) {
    for (incarnation, &version) in other {
        let known = ancestry.entry(*incarnation).or_default();
        *known = version.max(*known);
    }
}

impl State {
    pub(super) fn get_version(&self) -> u64 {
        self.ancestry.get(&self.incarnation).copied().unwrap_or(0)
    }

    pub(super) fn count_ancestors(&self) -> u64 {
        self.ancestry.iter().map(|((_, first), last)| last + 1 - first).sum()
    }

    /// Returns the state of `version`, which follows this one and has `tables`.
    pub(super) fn create_successor(&self, version: u64, tables: Tables) -> Self {
        let creation =
            BuildHasherDefault::<DefaultHasher>::new().hash_one((self.incarnation, version));
        let tables = tables.assign_identities(creation);
        let (mut ancestry, mut change_versions) =
            (self.ancestry.clone(), self.change_versions.clone());
        ancestry.insert(self.incarnation, version);
        let sides = [&self.tables, &tables];
        for &key in sides
            .iter()
            .flat_map(|side| side.get(Table::Account))
            .flat_map(|table| table.rows.keys())
        {
            let is_changed = match sides.map(|side| side.find_row(Table::Account, key)) {
                // Adding or dropping a column changes no row.
                [Some(old), Some(new)] => {
                    old.iter().any(|(id, old)| new.get(id).is_some_and(|new| new != old))
                }
                _ => true,
            };
            change_versions.extend(is_changed.then_some((key.0, version)));
        }
        let Self { incarnation, fork_depth, .. } = *self;
        let group_ancestries = self.group_ancestries.clone();
        Self {
            tables,
            incarnation,
            fork_depth,
            ancestry,
            group_ancestries,
            change_versions,
            ..Self::default()
        }
    }

    /// Makes `source` an ancestor.
    pub(super) fn add_source(&mut self, source: &Self) {
        extend_ancestry(&mut self.ancestry, &source.ancestry);
        for (group, ancestry) in &source.group_ancestries {
            extend_ancestry(self.group_ancestries.entry(*group).or_default(), ancestry);
        }
    }

    pub(super) fn check_guard(&self, guard: &Guard) -> Result<(), ErrorCode> {
        let find_account = |id| self.tables.find_row(Table::Account, (id, 0));
        let is_met = match *guard {
            Guard::Version(version) => version == self.get_version(),
            Guard::Exists { id, exists } => find_account(id).is_some() == exists,
            Guard::Balance { id, balance } => {
                find_account(id).is_some_and(|row| row[&BALANCE] == balance)
            }
            Guard::UnchangedSince { id, version } => {
                self.change_versions.get(&id) <= Some(&version)
            }
        };
        is_met.then_some(()).ok_or(Conflict)
    }
}
