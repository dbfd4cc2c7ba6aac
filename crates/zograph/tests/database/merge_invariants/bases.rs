//! The graph of commits, and what its merge bases determine about each row.
//!
//! Several bases are combined row by row, without owners and references. That finds only some of
//! their conflicts, which is enough: a conflict that it misses can only add a conflict to the merge.

use std::collections::{BTreeMap, BTreeSet};

use serde_json::Value as Json;

use super::graph::{RowId, list_row_ids};
use crate::harness::Rows;

#[derive(Clone, Debug, PartialEq)]
pub(super) enum BaseRow {
    Absent,
    /// Lacks the columns on which the bases conflict.
    Present(Json),
    /// One base deleted the row, and another changed it. A side that lacks it conflicts with one
    /// that has it. If both have it, these are the values that they may have changed.
    Contested(Json),
    /// One base deleted the row, and another has these values. An edge or an owner of that one may
    /// need it, so it counts as absent only unless both sides have it.
    Deleted(Json),
    /// More than two bases differ in the row, so it may depend on the order of their merges.
    Unspecified,
}

#[derive(Clone, Debug, Default)]
pub(super) struct Base {
    pub(super) rows: BTreeMap<RowId, BaseRow>,
    pub(super) is_several: bool,
}

impl BaseRow {
    fn from_row(row: Option<&Json>) -> Self {
        row.cloned().map_or(Self::Absent, Self::Present)
    }

    pub(super) fn is_equal_to(&self, row: Option<&Json>) -> bool {
        *self == Self::from_row(row) || matches!((self, row), (Self::Deleted(_), None))
    }

    /// The three-way merge of one row.
    pub(super) fn merge_sides(&self, left: Option<&Json>, right: Option<&Json>) -> Self {
        if left == right || self.is_equal_to(right) {
            return Self::from_row(left);
        }
        let base = match self {
            _ if self.is_equal_to(left) => return Self::from_row(right),
            Self::Unspecified => return Self::Unspecified,
            Self::Present(row) | Self::Contested(row) | Self::Deleted(row) => Some(row),
            Self::Absent => None,
        };
        let (Some(left), Some(right)) = (left, right) else {
            return left.or(right).cloned().map_or(Self::Absent, Self::Contested);
        };
        let columns = left.as_object().unwrap().iter().filter_map(|(column, left)| {
            let (base, right) = (base.and_then(|row| row.get(column)), &right[column]);
            let is_left = left == right || base == Some(right);
            (is_left || base == Some(left))
                .then(|| (column.clone(), if is_left { left } else { right }.clone()))
        });
        Self::Present(Json::Object(columns.collect()))
    }
}

impl Base {
    pub(super) fn from_rows(rows: &Rows) -> Self {
        let rows = rows.iter().map(|(id, row)| (id.clone(), BaseRow::Present(row.clone())));
        Self { rows: rows.collect(), is_several: false }
    }

    fn from_several<'a>(ids: BTreeSet<&'a RowId>, combine: impl Fn(&'a RowId) -> BaseRow) -> Self {
        Self {
            rows: ids.into_iter().map(|id| (id.clone(), combine(id))).collect(),
            is_several: true,
        }
    }

    pub(super) fn get_row(&self, id: &RowId) -> &BaseRow {
        self.rows.get(id).unwrap_or(&BaseRow::Absent)
    }
}

/// One version of one branch.
#[derive(Clone)]
pub(super) struct Commit {
    pub(super) branch: String,
    pub(super) version: u64,
    pub(super) rows: Rows,
    /// Indexes in the list of all commits, its own included.
    pub(super) ancestors: BTreeSet<usize>,
}

/// Lists the latest common ancestors of two commits.
pub(super) fn find_bases<'a>(commits: &'a [Commit], sides: [&Commit; 2]) -> Vec<&'a Commit> {
    let mut common = &sides[0].ancestors & &sides[1].ancestors;
    let mut bases = Vec::new();
    while let Some(&latest) = common.last() {
        common = &common - &commits[latest].ancestors;
        bases.push(&commits[latest]);
    }
    bases
}

/// Returns the base of two commits, and the number of levels that have several bases.
pub(super) fn compute_base(commits: &[Commit], sides: [&Commit; 2]) -> (Base, usize) {
    let bases = find_bases(commits, sides);
    let mut ids = list_row_ids(bases.iter().map(|base| &base.rows));
    match bases[..] {
        [base] => (Base::from_rows(&base.rows), 0),
        [left, right] => {
            let (inner, depth) = compute_base(commits, [left, right]);
            ids.extend(inner.rows.keys());
            let merge = |id| {
                let [left, right] = [left, right].map(|base| base.rows.get(id));
                match (inner.get_row(id).merge_sides(left, right), left.or(right)) {
                    (BaseRow::Absent, Some(row)) => BaseRow::Deleted(row.clone()),
                    (row, _) => row,
                }
            };
            (Base::from_several(ids, merge), depth + 1)
        }
        _ => {
            let combine = |id| {
                let row = bases[0].rows.get(id);
                let is_equal = bases.iter().all(|base| base.rows.get(id) == row);
                if is_equal { BaseRow::from_row(row) } else { BaseRow::Unspecified }
            };
            (Base::from_several(ids, combine), 1)
        }
    }
}
