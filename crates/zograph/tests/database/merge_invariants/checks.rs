//! What must hold between the three states of a merge, its listed conflicts and its result.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::{Value as Json, json};
use zograph::branches::{ConflictKind, MergeConflict, OnConflict};

use super::bases::{Base, BaseRow};
use super::graph::{RowId, format_rows, get_owner, get_row_id, list_references};
use super::graph::{list_row_ids, parse_key};
use crate::harness::{Rows, to_json};

pub(super) type Resolutions = BTreeMap<RowId, OnConflict>;

/// A merge with `on_conflict=fail`, and a resolution for the key of each conflict that it listed.
#[derive(Clone, Default)]
pub(super) struct ResolvedMerge {
    pub(super) base: Base,
    pub(super) source: Rows,
    pub(super) target: Rows,
    pub(super) conflicts: Vec<MergeConflict>,
    pub(super) resolutions: Resolutions,
    pub(super) result: Rows,
}

pub(super) fn get_conflict_id(conflict: &MergeConflict) -> RowId {
    get_row_id(&conflict.table, &to_json(conflict.key.as_ref().unwrap()))
}

fn list_owned_rows<'a>(rows: &'a Rows, owner: &RowId) -> BTreeMap<&'a RowId, &'a Json> {
    rows.iter().filter(|(id, row)| get_owner(id, row).as_ref() == Some(owner)).collect()
}

impl ResolvedMerge {
    /// Lists each broken invariant, with the row that breaks it.
    pub(super) fn list_violations(&self) -> Vec<(&'static str, RowId)> {
        let mut violations = Vec::new();
        for id in list_row_ids([&self.source, &self.target, &self.result]) {
            let verdicts = [
                ("lost row", self.is_lost(id)),
                ("silent decision", self.is_decided_silently(id)),
                ("invented value", self.has_invented_value(id)),
                ("dangling row", self.is_dangling(id)),
                ("unlisted owner conflict", self.has_unlisted_owner_conflict(id)),
            ];
            violations.extend(verdicts.iter().filter(|it| it.1).map(|it| (it.0, id.clone())));
        }
        for conflict in &self.conflicts {
            let id = get_conflict_id(conflict);
            let verdicts = [
                ("ignored resolution", !self.is_applied(conflict)),
                ("conflict without a difference", !self.has_difference(conflict)),
            ];
            violations.extend(verdicts.iter().filter(|it| it.1).map(|it| (it.0, id.clone())));
        }
        violations
    }

    fn list_owners(&self, id: &RowId) -> BTreeSet<RowId> {
        let rows = [self.source.get(id), self.target.get(id)].into_iter().flatten();
        rows.filter_map(|row| get_owner(id, row)).collect()
    }

    /// The message of a dangling edge also names its node, and the owners whose rows are replaced.
    fn is_named(&self, id: &RowId) -> bool {
        let key = parse_key(id);
        self.conflicts.iter().any(|conflict| {
            get_conflict_id(conflict) == *id
                || conflict.kind == ConflictKind::Constraint
                    && key["id"].as_str().is_some_and(|key| conflict.message.contains(key))
        })
    }

    fn is_in_conflict(&self, id: &RowId) -> bool {
        self.is_named(id) || self.list_owners(id).iter().any(|owner| self.is_named(owner))
    }

    fn merge_row(&self, id: &RowId) -> BaseRow {
        self.base.get_row(id).merge_sides(self.source.get(id), self.target.get(id))
    }

    /// A row that neither side deleted disappears only through a conflict that names it or its owner.
    fn is_lost(&self, id: &RowId) -> bool {
        matches!(self.merge_row(id), BaseRow::Present(_))
            && !self.result.contains_key(id)
            && !self.is_in_conflict(id)
    }

    /// Without such a conflict, the result has the changes of both sides. A resolution that keeps an
    /// edge may restore its nodes.
    fn is_decided_silently(&self, id: &RowId) -> bool {
        let merged = self.merge_row(id);
        let is_restored = || {
            let mut kept_rows = self.result.iter().filter(|(id, _)| self.is_in_conflict(id));
            merged == BaseRow::Absent
                && kept_rows.any(|(other, row)| list_references(other, row).contains(id))
        };
        merged != BaseRow::Unspecified
            && !merged.is_equal_to(self.result.get(id))
            && !self.is_in_conflict(id)
            && !is_restored()
    }

    fn has_invented_value(&self, id: &RowId) -> bool {
        let sides = [self.source.get(id), self.target.get(id)];
        let mut columns = self.result.get(id).into_iter().flat_map(|row| row.as_object().unwrap());
        columns.any(|(column, value)| !sides.iter().flatten().any(|row| row[column] == *value))
    }

    fn is_dangling(&self, id: &RowId) -> bool {
        let references = self.result.get(id).map(|row| list_references(id, row));
        references.iter().flatten().any(|id| !self.result.contains_key(id))
    }

    /// Whether `side` has certainly changed a row that `owner` has there or in the base.
    fn has_changed_unit(&self, side: &Rows, owner: &RowId) -> bool {
        side.keys().chain(self.base.rows.keys()).any(|id| {
            // A conflict of the bases on an owner may hide the former value and owner of a row.
            let is_settled = self.source.get(id) == self.target.get(id) || self.is_in_conflict(id);
            if self.base.is_several && is_settled {
                return false;
            }
            let old = match self.base.get_row(id) {
                BaseRow::Present(row) => Some(row),
                BaseRow::Absent => None,
                BaseRow::Contested(_) | BaseRow::Deleted(_) | BaseRow::Unspecified => return false,
            };
            let is_changed = match (old, side.get(id)) {
                (Some(old), Some(new)) => {
                    old.as_object().unwrap().iter().any(|(column, value)| new[column] != *value)
                }
                (old, new) => old.is_some() != new.is_some(),
            };
            let mut rows = [old, side.get(id)].into_iter().flatten();
            is_changed && rows.any(|row| get_owner(id, row).as_ref() == Some(owner))
        })
    }

    fn has_unlisted_owner_conflict(&self, owner: &RowId) -> bool {
        list_owned_rows(&self.source, owner) != list_owned_rows(&self.target, owner)
            && [&self.source, &self.target].iter().all(|side| self.has_changed_unit(side, owner))
            && !self.resolutions.contains_key(owner)
    }

    /// An edge that both sides have can dangle, if its node has moved between two owners that lose.
    fn has_difference(&self, conflict: &MergeConflict) -> bool {
        let id = &get_conflict_id(conflict);
        conflict.kind == ConflictKind::Constraint
            || self.source.get(id) != self.target.get(id)
            || list_owned_rows(&self.source, id) != list_owned_rows(&self.target, id)
    }

    fn is_applied(&self, conflict: &MergeConflict) -> bool {
        let id = get_conflict_id(conflict);
        let is_source = self.resolutions[&id] == OnConflict::Source;
        let winner = if is_source { &self.source } else { &self.target };
        let (expected, actual) = (winner.get(&id), self.result.get(&id));
        match conflict.kind {
            ConflictKind::Property => {
                let column = conflict.property.as_ref().unwrap();
                expected.map(|row| &row[column]) == actual.map(|row| &row[column])
            }
            ConflictKind::Row => expected == actual,
            ConflictKind::Constraint => expected.is_some() == actual.is_some(),
            ConflictKind::Owner => {
                let mut rows = list_owned_rows(winner, &id);
                rows.extend(list_owned_rows(&self.result, &id));
                // A moved row belongs to two units, and a dangling edge has its own resolution.
                let is_exempt = |row_id: &RowId| {
                    let owners = [&self.source, &self.target]
                        .map(|side| side.get(row_id).map(|row| get_owner(row_id, row)));
                    matches!(owners, [Some(left), Some(right)] if left != right)
                        || self.resolutions.contains_key(row_id)
                };
                expected == actual
                    && rows.keys().all(|id| winner.get(id) == self.result.get(id) || is_exempt(id))
            }
            ConflictKind::Schema => false,
        }
    }
}

impl std::fmt::Display for ResolvedMerge {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let base = self.base.rows.iter().filter_map(|(id, row)| match row {
            BaseRow::Absent | BaseRow::Deleted(_) => None,
            BaseRow::Present(row) => Some((id.clone(), row.clone())),
            BaseRow::Contested(row) => Some((id.clone(), json!({"contested": row}))),
            BaseRow::Unspecified => Some((id.clone(), json!({"unspecified": parse_key(id)}))),
        });
        let states = [&base.collect(), &self.source, &self.target, &self.result];
        for (name, rows) in ["base", "source", "target", "result"].iter().zip(states) {
            writeln!(formatter, "{name}:{}", format_rows(rows))?;
        }
        for conflict in &self.conflicts {
            let side = self.resolutions.get(&get_conflict_id(conflict));
            writeln!(formatter, "{:?}, {side:?}: {}", conflict.kind, conflict.message)?;
        }
        Ok(())
    }
}
