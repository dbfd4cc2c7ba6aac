//! What each write means, on plain maps.

use std::collections::{BTreeMap, BTreeSet};

use zograph::ErrorCode::{self, Conflict, ConstraintViolation};
use zograph::branches::OnConflict;
use zograph::load::LoadMode;

use crate::workload::{Guard, Rows, Step};

/// A branch name and the version that created it.
pub(super) type Incarnation = (&'static str, u64);

/// One version of a branch that exists.
#[derive(Clone, Debug, Default)]
pub(super) struct State {
    pub(super) rows: Rows,
    pub(super) incarnation: Incarnation,
    /// The latest ancestor in each incarnation, including this version.
    pub(super) ancestry: BTreeMap<Incarnation, u64>,
    /// The last version that changed each account, including deleted ones.
    pub(super) change_versions: BTreeMap<i64, u64>,
}

impl State {
    pub(super) fn get_version(&self) -> u64 {
        self.ancestry.get(&self.incarnation).copied().unwrap_or(0)
    }

    /// Returns the state of `version`, which follows this one and has `rows`.
    pub(super) fn create_successor(&self, version: u64, rows: Rows) -> Self {
        let mut next = Self { rows, ..self.clone() };
        next.ancestry.insert(self.incarnation, version);
        for id in self.rows.accounts.keys().chain(next.rows.accounts.keys()) {
            if self.rows.accounts.get(id) != next.rows.accounts.get(id) {
                next.change_versions.insert(*id, version);
            }
        }
        next
    }

    pub(super) fn check_guard(&self, guard: &Guard) -> Result<(), ErrorCode> {
        let accounts = &self.rows.accounts;
        let is_met = match *guard {
            Guard::Version(version) => version == self.get_version(),
            Guard::Exists { id, exists } => accounts.contains_key(&id) == exists,
            Guard::Balance { id, balance } => {
                accounts.get(&id).is_some_and(|row| row[0] == balance)
            }
            Guard::UnchangedSince { id, version } => {
                self.change_versions.get(&id) <= Some(&version)
            }
        };
        is_met.then_some(()).ok_or(Conflict)
    }
}

pub(super) fn apply_steps(rows: &Rows, steps: &[Step]) -> Result<Rows, ErrorCode> {
    let mut rows = rows.clone();
    let Rows { accounts, links, filler } = &mut rows;
    for step in steps {
        match *step {
            Step::InsertAccount { id, .. } if accounts.contains_key(&id) => return Err(Conflict),
            Step::InsertAccount { id, label } | Step::UpsertAccount { id, label } => {
                accounts.insert(id, [0, label]);
            }
            Step::IncrementBalance { id, amount } => accounts.entry(id).or_default()[0] += amount,
            Step::SetLabel { id, label } => accounts.get_mut(&id).ok_or(Conflict)?[1] = label,
            Step::DeleteAccount { id, detach } => {
                if accounts.remove(&id).is_some() && detach {
                    links.retain(|&(from, to), _| from != id && to != id);
                }
            }
            Step::UpsertLink { from, to, label } => drop(links.insert((from, to), [label])),
            Step::DeleteLink { from, to } => drop(links.remove(&(from, to))),
            Step::ReplaceLinks { from, to, label } => {
                links.retain(|key, _| key.1 != to);
                links.insert((from, to), [label]);
            }
            Step::Fill { label, .. } => drop(filler.insert((), [label])),
        }
    }
    check_endpoints(rows)
}

pub(super) fn apply_load(
    rows: &Rows,
    mode: LoadMode,
    ids: [i64; 2],
    (from, to): (i64, i64),
    label: i64,
) -> Result<Rows, ErrorCode> {
    let has_key =
        ids.iter().any(|id| rows.accounts.contains_key(id)) || rows.links.contains_key(&(from, to));
    let [first, second] = ids.map(|id| Step::UpsertAccount { id, label });
    let steps = [first, second, Step::UpsertLink { from, to, label }];
    match mode {
        LoadMode::Insert if has_key => Err(Conflict),
        LoadMode::Replace => {
            apply_steps(&Rows { filler: rows.filler.clone(), ..Rows::default() }, &steps)
        }
        _ => apply_steps(rows, &steps),
    }
}

/// A three-way merge per property.
pub(super) fn merge_rows(
    [base, source, target]: [&Rows; 3],
    on_conflict: OnConflict,
) -> Result<Rows, ErrorCode> {
    check_endpoints(Rows {
        accounts: merge_table([&base.accounts, &source.accounts, &target.accounts], on_conflict)?,
        links: merge_table([&base.links, &source.links, &target.links], on_conflict)?,
        filler: merge_table([&base.filler, &source.filler, &target.filler], on_conflict)?,
    })
}

fn check_endpoints(rows: Rows) -> Result<Rows, ErrorCode> {
    let mut endpoints = rows.links.keys().flat_map(|(from, to)| [from, to]);
    let is_valid = endpoints.all(|id| rows.accounts.contains_key(id));
    is_valid.then_some(rows.clone()).ok_or(ConstraintViolation)
}

fn merge_table<K: Ord + Copy, const N: usize>(
    sides: [&BTreeMap<K, [i64; N]>; 3],
    on_conflict: OnConflict,
) -> Result<BTreeMap<K, [i64; N]>, ErrorCode> {
    let keys: BTreeSet<K> = sides.iter().flat_map(|side| side.keys().copied()).collect();
    let mut table = BTreeMap::new();
    for key in keys {
        let rows = sides.map(|side| side.get(&key).copied());
        let merged = match rows {
            [_, Some(mut merged), Some(_)] => {
                for (index, value) in merged.iter_mut().enumerate() {
                    let values = rows.map(|row| row.map(|row| row[index]));
                    *value = merge_value(values, on_conflict)?.unwrap_or_default();
                }
                Some(merged)
            }
            _ => merge_value(rows, on_conflict)?,
        };
        table.extend(merged.map(|row| (key, row)));
    }
    Ok(table)
}

fn merge_value<T: PartialEq>(
    [base, source, target]: [T; 3],
    on_conflict: OnConflict,
) -> Result<T, ErrorCode> {
    match on_conflict {
        _ if source == base || source == target => Ok(target),
        _ if target == base => Ok(source),
        OnConflict::Source => Ok(source),
        OnConflict::Target => Ok(target),
        OnConflict::Fail => Err(Conflict),
    }
}
