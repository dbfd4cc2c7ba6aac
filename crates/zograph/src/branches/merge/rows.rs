//! The three-way merge of one row, property by property.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_commit::Result;
use zograph_graph::{
    ColumnId, ColumnSchema, Direction, Record, Row, TableSchema, Value, encode_key_value,
};

use super::{
    conflicts::{Conflicts, Sides},
    decisions::Winner,
};
use crate::branches::{ConflictKind, MergeConflict};
use crate::page::estimate_row_bytes;

/// One row in the merge base.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum BaseValue {
    /// The encoded row, if it exists.
    Known(Option<Bytes>),
    /// Several merge bases conflict on the row.
    Ambiguous {
        value: Bytes,
        /// The columns that have no value: both sides count as having changed them.
        columns: Vec<ColumnId>,
        /// One merge base has deleted the row, so keeping it and deleting it are both changes.
        may_be_absent: bool,
    },
    /// Several merge bases differ, and their own base is unavailable. Either side may have left the
    /// row unchanged, so `on_conflict` must not select one.
    Unknown,
}

impl BaseValue {
    /// Encodes `row` of `table`, with null in its ambiguous `columns`.
    pub(super) fn from_row(
        table: &TableSchema,
        mut row: Row,
        columns: Vec<ColumnId>,
        may_be_absent: bool,
    ) -> Self {
        let indexes = columns.iter().filter_map(|id| table.find_column_by_id(*id));
        indexes.for_each(|index| row[index] = Value::default());
        let value = table.encode_unlimited_value(&row);
        match may_be_absent || !columns.is_empty() {
            true => Self::Ambiguous { value, columns, may_be_absent },
            false => Self::Known(Some(value)),
        }
    }

    /// Returns a row of `table` whose existence and values are all ambiguous.
    pub(super) fn create_ambiguous(table: &TableSchema) -> Self {
        let columns = table.get_value_columns().iter().map(|column| column.id).collect();
        Self::from_row(table, vec![Value::default(); table.columns.len()], columns, true)
    }

    /// Returns the encoded row, ambiguous properties included.
    pub(super) fn get_value(&self) -> Option<&[u8]> {
        match self {
            Self::Known(value) => value.as_deref(),
            Self::Ambiguous { value, .. } => Some(value),
            Self::Unknown => None,
        }
    }

    /// Returns whether the merge bases conflict on the value of `column`.
    pub(super) fn is_ambiguous(&self, column: ColumnId) -> bool {
        matches!(self, Self::Ambiguous { columns, .. } if columns.contains(&column))
    }

    /// Returns whether the merge bases conflict on the existence of the row.
    pub(super) fn may_be_absent(&self) -> bool {
        matches!(self, Self::Ambiguous { may_be_absent: true, .. })
    }

    /// Resolves a difference between the sides of this row, as [`Conflicts::resolve`] does.
    fn resolve_conflict<T>(
        &self,
        conflicts: &mut Conflicts,
        sides: Sides<T>,
        describe: impl FnOnce() -> MergeConflict,
    ) -> T {
        match self {
            Self::Unknown => conflicts.resolve_without_base(sides, describe()),
            _ => conflicts.resolve(sides, describe),
        }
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

/// The merge of one row before its conflicts are resolved.
enum Comparison {
    Absent,
    /// The row has the target's value in each conflict, whose position and values are listed.
    Present(Row, Vec<(usize, Sides<Option<Value>>)>),
    /// One side has deleted the row, and the other has changed it.
    RowConflict(Sides<Option<Row>>),
}

/// What a conflict lists of a row.
#[derive(Clone)]
pub(super) enum ListedRow {
    Complete(Row),
    /// The start of the JSON of a large row.
    Truncated(String),
}

/// One row on the three sides, in the columns of the result.
pub(super) struct RowState {
    pub(super) rows: Sides<Option<ListedRow>>,
    pub(super) exists: Sides<bool>,
    /// The keys of its owners.
    pub(super) owners: Sides<Option<Bytes>>,
    /// If the merge base is unavailable or `has_ambiguous_owner`, the owners that the row may have there.
    pub(super) possible_owners: Vec<Bytes>,
    /// Whether the source, and the target, differs from the base.
    pub(super) is_changed: [bool; 2],
    /// Whether the source differs from the target.
    pub(super) differs: bool,
    pub(super) has_conflict: bool,
    /// The merge base is unavailable, so `is_changed` is a guess.
    pub(super) is_base_unknown: bool,
    /// The merge bases conflict on its owner.
    pub(super) has_ambiguous_owner: bool,
}

impl RowState {
    /// Lists the owners that the row has on any side, or may have in the base.
    pub(super) fn list_owners(&self) -> impl Iterator<Item = &Bytes> {
        let Sides { base, source, target } = &self.owners;
        [base, source, target].into_iter().flatten().chain(&self.possible_owners)
    }
}

impl RowMerger {
    /// Returns a merger that only converts rows to `table`.
    pub(super) fn for_table(table: &Arc<TableSchema>) -> Self {
        Self { tables: Sides { base: None, source: None, target: None }, result: Arc::clone(table) }
    }

    fn project(
        &self,
        table: Option<&TableSchema>,
        key: &[u8],
        value: Option<&[u8]>,
    ) -> Result<Option<ProjectedRow>> {
        let (Some(table), Some(value)) = (table, value) else { return Ok(None) };
        let mut row = table.decode_row(Direction::Outgoing, key, value)?;
        let take_value = |(position, column): (usize, &ColumnSchema)| {
            let position = table.find_aligned_column(position, column.id)?;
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

    /// Lists the columns of the result that both sides have added with different defaults: the
    /// position of each, and its default in the source and the target.
    fn list_disputed_defaults(&self) -> Vec<(usize, [&Value; 2])> {
        let Sides { base: Some(base), source: Some(source), target: Some(target) } = &self.tables
        else {
            return Vec::new();
        };
        let find_dispute = |(position, column): (usize, &ColumnSchema)| {
            base.find_aligned_column(position, column.id).is_none().then_some(())?;
            let [source, target] = [source, target].map(|table| {
                Some(&table.columns[table.find_aligned_column(position, column.id)?].default)
            });
            Some((position, [source?, target?])).filter(|_| source != target)
        };
        self.result.columns.iter().enumerate().filter_map(find_dispute).collect()
    }

    /// Projects the source's and the target's row. In a row of the base, a side's own default is no
    /// value that it has written. Also returns the positions at which that matters.
    fn project_sides(
        &self,
        key: &[u8],
        is_in_base: bool,
        [source, target]: [Option<&[u8]>; 2],
    ) -> Result<([Option<ProjectedRow>; 2], Vec<usize>)> {
        let mut rows = [
            self.project(self.tables.source.as_deref(), key, source)?,
            self.project(self.tables.target.as_deref(), key, target)?,
        ];
        let mut unknown_positions = Vec::new();
        if is_in_base {
            for (position, defaults) in self.list_disputed_defaults() {
                for (row, default) in rows.iter_mut().zip(defaults) {
                    row.as_mut().and_then(|row| row[position].take_if(|value| value == default));
                }
                unknown_positions.push(position);
            }
        }
        Ok((rows, unknown_positions))
    }

    fn compare_rows(
        &self,
        key: &[u8],
        base: &BaseValue,
        [source, target]: [Option<&[u8]>; 2],
    ) -> Result<Comparison> {
        let tables = self.tables.as_ref().map(Option::as_deref);
        let base_row = self.convert_row(tables.base, key, base.get_value())?;
        let ([source, target], unknown_positions) =
            self.project_sides(key, base_row.is_some(), [source, target])?;
        Ok(match (source, target) {
            (None, None) => Comparison::Absent,
            (Some(source), Some(target)) => self.compare_properties(
                base,
                base_row.as_deref(),
                &unknown_positions,
                [source, target],
            ),
            (Some(row), None) | (None, Some(row)) if *base == BaseValue::Known(None) => {
                Comparison::Present(self.complete(row), Vec::new())
            }
            (Some(row), None) | (None, Some(row))
                if self.is_unchanged(&row, base, base_row.as_deref())
                    && unknown_positions.iter().all(|position| row[*position].is_none()) =>
            {
                Comparison::Absent
            }
            (source, target) => {
                let [source, target] =
                    [source, target].map(|row| row.map(|row| self.complete(row)));
                Comparison::RowConflict(Sides { base: base_row, source, target })
            }
        })
    }

    /// Without `base_row`, both sides inserted the row, and every difference is a conflict. So
    /// is a difference at `unknown_positions`, where the base has no value.
    fn compare_properties(
        &self,
        base: &BaseValue,
        base_row: Option<&[Value]>,
        unknown_positions: &[usize],
        [source, target]: [ProjectedRow; 2],
    ) -> Comparison {
        let mut conflicts = Vec::new();
        let merge_property = |(position, values): (usize, (Option<Value>, Option<Value>))| {
            let (Some(source), Some(target)) = values else { return values.0.or(values.1) };
            let is_ambiguous = base.is_ambiguous(self.result.columns[position].id)
                || unknown_positions.contains(&position);
            let base_value = base_row.filter(|_| !is_ambiguous).map(|row| &row[position]);
            let values = Sides { base: base_value, source: Some(&source), target: Some(&target) };
            let Some(&merged) = values.merge() else {
                conflicts.push((position, values.map(Option::<&Value>::cloned)));
                return Some(target);
            };
            Some(if merged == Some(&target) { target } else { source })
        };
        let row = source.into_iter().zip(target).enumerate().map(merge_property).collect();
        Comparison::Present(self.complete(row), conflicts)
    }

    fn is_unchanged(
        &self,
        row: &ProjectedRow,
        base: &BaseValue,
        base_row: Option<&[Value]>,
    ) -> bool {
        let Some(base_row) = base_row.filter(|_| !base.may_be_absent()) else { return false };
        self.result.columns.iter().zip(row).zip(base_row).all(|((column, value), base_value)| {
            value.as_ref().is_none_or(|value| value == base_value && !base.is_ambiguous(column.id))
        })
    }

    pub(super) fn inspect_row(
        &self,
        key: &[u8],
        base: &BaseValue,
        sides: [Option<&[u8]>; 2],
    ) -> Result<RowState> {
        let tables = self.tables.as_ref().map(Option::as_deref);
        let base_row = self.convert_row(tables.base, key, base.get_value())?;
        let (projected, unknown_positions) = self.project_sides(key, base_row.is_some(), sides)?;
        let is_changed = projected.each_ref().map(|row| match row {
            Some(row) => {
                !self.is_unchanged(row, base, base_row.as_deref())
                    || unknown_positions.iter().any(|position| row[*position].is_some())
            }
            None => *base != BaseValue::Known(None),
        });
        let [source, target] = projected.map(|row| row.map(|row| self.complete(row)));
        let differs = source != target;
        let is_base_unknown = *base == BaseValue::Unknown;
        let is_changed = is_changed.map(|it| it && (differs || !is_base_unknown));
        let has_conflict = is_changed == [true; 2]
            && match self.compare_rows(key, base, sides)? {
                Comparison::Absent => false,
                Comparison::Present(_, conflicts) => !conflicts.is_empty(),
                Comparison::RowConflict(_) => true,
            };
        let rows = Sides { base: base_row, source, target };
        let owners = rows.as_ref().map(|row| self.encode_owner(row.as_ref()?));
        let exists = rows.as_ref().map(Option::is_some);
        let rows = rows.map(|row| row.map(|row| self.truncate_row(row)));
        let possible_owners = Vec::new();
        let has_ambiguous_owner = self.result.owner.is_some_and(|it| base.is_ambiguous(it.column));
        Ok(RowState {
            rows,
            exists,
            owners,
            possible_owners,
            is_changed,
            differs,
            has_conflict,
            is_base_unknown,
            has_ambiguous_owner,
        })
    }

    /// Returns the key of the owner of `row`, which has the columns of the result.
    pub(super) fn encode_owner(&self, row: &Row) -> Option<Bytes> {
        let (owner, mut key) = (&row[self.result.find_owner_column()?], Vec::new());
        encode_key_value(owner, &mut key);
        (!owner.is_null()).then(|| key.into())
    }

    /// A page of a merge has the states of many rows in memory.
    fn truncate_row(&self, row: Row) -> ListedRow {
        const MAX_ROW_BYTES: usize = 64 << 10;
        const TRUNCATED_BYTES: usize = 8 << 10;
        if estimate_row_bytes(&row) <= MAX_ROW_BYTES {
            return ListedRow::Complete(row);
        }
        let text = self.result.to_record(row).to_json().to_string();
        ListedRow::Truncated(format!("{}...", &text[..text.floor_char_boundary(TRUNCATED_BYTES)]))
    }

    /// Returns the row of `winner`. A column that only the other side has keeps that side's value.
    fn take_row(
        &self,
        key: &[u8],
        winner: Winner,
        [source, target]: [Option<&[u8]>; 2],
    ) -> Result<Comparison> {
        let source = self.project(self.tables.source.as_deref(), key, source)?;
        let target = self.project(self.tables.target.as_deref(), key, target)?;
        let (mut row, other) = match (winner, source, target) {
            (Winner::Source, Some(row), other) | (Winner::Target, other, Some(row)) => (row, other),
            _ => return Ok(Comparison::Absent),
        };
        for (value, other) in row.iter_mut().zip(other.into_iter().flatten()) {
            *value = value.take().or(other);
        }
        Ok(Comparison::Present(self.complete(row), Vec::new()))
    }

    /// Merges the rows of two merge bases, of which `target` may be a merge of bases itself. If the
    /// row `is_disputed`, it comes whole from either, so that every difference is ambiguous.
    pub(super) fn merge_bases(
        &self,
        key: &[u8],
        base: &BaseValue,
        source: Option<&[u8]>,
        target: &BaseValue,
        is_disputed: bool,
    ) -> Result<BaseValue> {
        let compared_base = if is_disputed { &BaseValue::Unknown } else { base };
        let column_ids = self.result.columns.iter().map(|column| column.id);
        let mut columns: Vec<_> = column_ids.filter(|id| target.is_ambiguous(*id)).collect();
        let mut may_be_absent = target.may_be_absent();
        let row = match self.compare_rows(key, compared_base, [source, target.get_value()])? {
            _ if *target == BaseValue::Unknown => return Ok(BaseValue::Unknown),
            Comparison::Absent if columns.is_empty() && !may_be_absent => None,
            Comparison::Absent => {
                may_be_absent = true;
                self.convert_row(self.tables.target.as_deref(), key, target.get_value())?
            }
            Comparison::Present(row, conflicts) => {
                columns.extend(conflicts.iter().map(|conflict| self.result.columns[conflict.0].id));
                // A value that comes from a disputed default is disputed too.
                for (position, _) in
                    base.get_value().iter().flat_map(|_| self.list_disputed_defaults())
                {
                    let column = &self.result.columns[position];
                    columns.extend((row[position] == column.default).then_some(column.id));
                }
                Some(row)
            }
            Comparison::RowConflict(rows) => {
                may_be_absent = true;
                rows.source.or(rows.target)
            }
        };
        let Some(row) = row else { return Ok(BaseValue::Known(None)) };
        Ok(match BaseValue::from_row(&self.result, row, columns, may_be_absent) {
            BaseValue::Ambiguous { .. } if *base == BaseValue::Unknown => BaseValue::Unknown,
            value => value,
        })
    }

    /// Returns the row `key` that is ambiguous wherever one of `bases` is, or two of them differ. Each
    /// comes with its definition of the table.
    pub(super) fn unite_bases(
        &self,
        key: &[u8],
        bases: &[(&Arc<TableSchema>, BaseValue)],
    ) -> Result<BaseValue> {
        let mut rows = Vec::new();
        for (table, base) in bases {
            if *base == BaseValue::Unknown {
                return Ok(BaseValue::Unknown);
            }
            rows.extend(self.project(Some(table), key, base.get_value())?);
        }
        if rows.is_empty() {
            return Ok(BaseValue::Known(None));
        } else if rows.len() < bases.len() {
            return Ok(BaseValue::create_ambiguous(&self.result));
        }
        let (mut row, mut columns) = (Vec::new(), Vec::new());
        for (index, column) in self.result.columns.iter().enumerate() {
            let mut values = rows.iter().filter_map(|row| row[index].as_ref());
            let first = values.next();
            if values.any(|value| Some(value) != first)
                || bases.iter().any(|(_, base)| base.is_ambiguous(column.id))
            {
                columns.push(column.id);
            }
            row.push(first.cloned());
        }
        let may_be_absent = bases.iter().any(|(_, base)| base.may_be_absent());
        Ok(BaseValue::from_row(&self.result, self.complete(row), columns, may_be_absent))
    }

    /// Returns the row of `base`, with the state of `target` wherever that is ambiguous or unknown.
    pub(super) fn resolve_base(
        &self,
        key: &[u8],
        base: &BaseValue,
        target: Option<&[u8]>,
    ) -> Result<Option<Row>> {
        let base_row = self.convert_row(self.tables.base.as_deref(), key, base.get_value())?;
        let Some(target) = self.project(self.tables.target.as_deref(), key, target)? else {
            return Ok(base_row.filter(|_| matches!(base, BaseValue::Known(_))));
        };
        let Some(mut row) = base_row else { return Ok(Some(self.complete(target))) };
        for ((column, value), target_value) in self.result.columns.iter().zip(&mut row).zip(target)
        {
            if let Some(target_value) = target_value.filter(|_| base.is_ambiguous(column.id)) {
                *value = target_value;
            }
        }
        Ok(Some(row))
    }

    /// Returns the merged row, if it exists, in the columns of the result.
    pub(super) fn merge_row(
        &self,
        key: &[u8],
        base: &BaseValue,
        sides: [Option<&[u8]>; 2],
        winner: Option<Winner>,
        conflicts: &mut Conflicts,
    ) -> Result<Option<Row>> {
        let key_record = || self.result.describe_key(key).unwrap_or_default();
        let comparison = match winner {
            Some(winner) => self.take_row(key, winner, sides)?,
            None => self.compare_rows(key, base, sides)?,
        };
        let row = match comparison {
            Comparison::Absent => return Ok(None),
            Comparison::Present(mut row, property_conflicts) => {
                for (position, values) in property_conflicts {
                    let (name, values) = (&self.result.columns[position].name, values.as_ref());
                    let value = base.resolve_conflict(conflicts, values, || {
                        let reason = format!("has different changes of column {name:?}");
                        let kind = ConflictKind::Property;
                        self.describe(kind, key_record(), Some(name), values, &reason)
                    });
                    row[position] = value.clone().unwrap_or_default();
                }
                row
            }
            Comparison::RowConflict(rows) => {
                let describe = || self.describe_row_conflict(key, rows.clone());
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

    fn describe_row_conflict(&self, key: &[u8], rows: Sides<Option<Row>>) -> MergeConflict {
        let reason = match rows.source {
            Some(_) => "was changed in the source and deleted in the target",
            None => "was deleted in the source and changed in the target",
        };
        self.describe_rows(
            ConflictKind::Row,
            key,
            rows.map(|row| row.map(ListedRow::Complete)),
            reason,
        )
    }

    /// Describes a conflict whose values are whole rows.
    pub(super) fn describe_rows(
        &self,
        kind: ConflictKind,
        key: &[u8],
        rows: Sides<Option<ListedRow>>,
        reason: &str,
    ) -> MergeConflict {
        let records = rows.map(|row| {
            row.map(|row| match row {
                ListedRow::Complete(row) => self.result.to_record(row).to_json(),
                ListedRow::Truncated(text) => text.into(),
            })
        });
        self.describe(
            kind,
            self.result.describe_key(key).unwrap_or_default(),
            None,
            records,
            reason,
        )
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
