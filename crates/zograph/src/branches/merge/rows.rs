//! The three-way merge of one row, property by property.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_commit::Result;
use zograph_graph::{Direction, Record, Row, TableSchema, Value};

use super::conflicts::{Conflicts, Sides};
use crate::branches::{ConflictKind, MergeConflict};

/// One row in the merge base.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum BaseValue {
    /// The encoded row, if it exists.
    Known(Option<Bytes>),
    /// Several merge bases conflict, so both sides count as having changed the row.
    Ambiguous,
    /// Several merge bases differ, and their own base is unavailable. Either side may have left the
    /// row unchanged, so `on_conflict` must not select one.
    Unknown,
}

impl BaseValue {
    /// Resolves a difference between the sides of this row, as [`Conflicts::resolve`] does.
    fn resolve_conflict<T>(
        &self,
        conflicts: &mut Conflicts,
        sides: Sides<T>,
        describe: impl FnOnce() -> MergeConflict,
    ) -> T {
        if *self != Self::Unknown {
            return conflicts.resolve(sides, describe);
        }
        conflicts.report(|| {
            let mut conflict = describe();
            conflict.message += ", or only one side changed it: its merge base is unavailable, so \
                                 `on_conflict` does not apply; make the row equal on both branches";
            conflict
        });
        sides.target
    }
}

/// The definitions of one table on the three sides and in the result.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct RowMerger {
    pub(super) tables: Sides<Option<Arc<TableSchema>>>,
    pub(super) result: Arc<TableSchema>,
}

/// A row in the columns of the result. `None` is a column that its side does not have.
type ProjectedRow = Vec<Option<Value>>;

impl RowMerger {
    fn project(
        &self,
        table: Option<&TableSchema>,
        key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<Option<ProjectedRow>> {
        let (Some(table), Some(value)) = (table, value) else { return Ok(None) };
        let mut row = table.decode_row(Direction::Outgoing, key, value)?;
        let take_value = |(position, column): (usize, &zograph_graph::ColumnSchema)| {
            let is_aligned = table.columns.get(position).is_some_and(|own| own.id == column.id);
            let position =
                if is_aligned { position } else { table.find_column_by_id(column.id)? };
            Some(std::mem::take(&mut row[position]))
        };
        Ok(Some(self.result.columns.iter().enumerate().map(take_value).collect()))
    }

    fn complete(&self, row: ProjectedRow) -> Row {
        let columns = self.result.columns.iter().zip(row);
        columns.map(|(column, value)| value.unwrap_or_else(|| column.default.clone())).collect()
    }

    /// Decodes a row that is stored under the definition `table` to the columns of the result.
    pub(super) fn convert_row(
        &self,
        table: Option<&TableSchema>,
        key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<Option<Row>> {
        Ok(self.project(table, key, value)?.map(|row| self.complete(row)))
    }

    /// Returns the merged row, if it exists, in the columns of the result.
    pub(super) fn merge_row(
        &self,
        key: &[u8],
        base: &BaseValue,
        [source, target]: [Option<&[u8]>; 2],
        conflicts: &mut Conflicts,
    ) -> Result<Option<Row>> {
        let tables = self.tables.as_ref().map(Option::as_deref);
        let base_row = match base {
            BaseValue::Known(value) => self.convert_row(tables.base, key, value.as_deref())?,
            BaseValue::Ambiguous | BaseValue::Unknown => None,
        };
        let source = self.project(tables.source, key, source)?;
        let target = self.project(tables.target, key, target)?;
        let key_record = || self.result.describe_key(key).unwrap_or_default();
        let row = match (source, target) {
            (None, None) => return Ok(None),
            (Some(source), Some(target)) => {
                let sides = [source, target];
                self.merge_properties(base, base_row.as_deref(), sides, key_record, conflicts)
            }
            (Some(row), None) | (None, Some(row)) if *base == BaseValue::Known(None) => {
                self.complete(row)
            }
            (Some(row), None) | (None, Some(row)) if is_unchanged(&row, base_row.as_deref()) => {
                return Ok(None);
            }
            (source, target) => {
                let [source, target] =
                    [source, target].map(|row| row.map(|row| self.complete(row)));
                let rows = Sides { base: base_row, source, target };
                let describe = || self.describe_row_conflict(key_record(), rows.clone());
                let Some(row) = base.resolve_conflict(conflicts, rows.as_ref(), describe) else {
                    return Ok(None);
                };
                row.clone()
            }
        };
        for (column, value) in self.result.columns.iter().zip(&row) {
            if value.is_null() && !column.nullable {
                let values = Sides { base: (), source: (), target: () };
                let reason = format!("has no value for the required column {:?}", column.name);
                let kind = ConflictKind::Constraint;
                conflicts.report(|| {
                    self.describe(kind, key_record(), Some(&column.name), values, &reason)
                });
            }
        }
        Ok(Some(row))
    }

    /// Without `base_row`, both sides inserted the row, and every difference is a conflict.
    fn merge_properties(
        &self,
        base: &BaseValue,
        base_row: Option<&[Value]>,
        [source, target]: [ProjectedRow; 2],
        key_record: impl Fn() -> Record,
        conflicts: &mut Conflicts,
    ) -> Row {
        let merge_property = |(position, values): (usize, (Option<Value>, Option<Value>))| {
            let (Some(source), Some(target)) = values else { return values.0.or(values.1) };
            let base_value = base_row.map(|row| &row[position]);
            let values = Sides { base: base_value, source: Some(&source), target: Some(&target) };
            let merged = values.merge().copied().unwrap_or_else(|| {
                let name = &self.result.columns[position].name;
                base.resolve_conflict(conflicts, values, || {
                    let reason = format!("has different changes of column {name:?}");
                    self.describe(ConflictKind::Property, key_record(), Some(name), values, &reason)
                })
            });
            Some(if merged == Some(&target) { target } else { source })
        };
        self.complete(source.into_iter().zip(target).enumerate().map(merge_property).collect())
    }

    fn describe_row_conflict(&self, key: Record, rows: Sides<Option<Row>>) -> MergeConflict {
        let reason = match rows.source {
            Some(_) => "was changed in the source and deleted in the target",
            None => "was deleted in the source and changed in the target",
        };
        let records = rows.map(|row| row.map(|row| self.result.to_record(row)));
        self.describe(ConflictKind::Row, key, None, records, reason)
    }

    fn describe(
        &self,
        kind: ConflictKind,
        key: Record,
        property: Option<&str>,
        values: Sides<impl Serialize>,
        reason: &str,
    ) -> MergeConflict {
        let table = &self.result.name;
        let message = format!("row {key} of table {table:?} {reason}");
        MergeConflict {
            key: Some(key),
            ..MergeConflict::new(kind, table, property, values, message)
        }
    }
}

fn is_unchanged(row: &[Option<Value>], base: Option<&[Value]>) -> bool {
    let is_equal =
        |(value, base): (&Option<Value>, &Value)| value.as_ref().is_none_or(|value| value == base);
    base.is_some_and(|base| row.iter().zip(base).all(is_equal))
}
