//! Rows that omit columns, whose values an upsert takes from the existing row.
//!
//! A loaded row is written complete, as of the base snapshot. If a concurrent commit changes it, the
//! omitted columns are taken again, so the plan must know them for every key. They nearly always
//! follow from the row and from two sets for the whole table. Only the exceptions are uploaded.

use serde::{Deserialize, Serialize};
use zograph_commit::{ErrorCode, Result};
use zograph_graph::{Direction, Row, TableSchema, Value, create_row_error};
use zograph_table::Run;

use super::generated_keys::GeneratedKeys;

/// Set in the length of a mask if the row gives a column its default, as an omission would.
const EXPLICIT_DEFAULT_FLAG: u8 = 0x80;

/// A set of column positions, with one bit for each.
#[derive(Clone, Copy)]
pub(super) struct ColumnMask<'a>(pub(super) &'a [u8]);

impl<'a> ColumnMask<'a> {
    /// Appends the mask of the ascending `positions` that `row` omits, after a byte with its length.
    /// A table has at most 1,000 columns, so that length is below 128.
    pub(super) fn write_prefix(
        table: &TableSchema,
        row: &[Value],
        positions: &[usize],
        output: &mut Vec<u8>,
    ) {
        let values = table.columns.iter().zip(row).skip(table.key_column_count);
        let default_count = values.filter(|(column, value)| column.default == **value).count();
        let flag = if default_count > positions.len() { EXPLICIT_DEFAULT_FLAG } else { 0 };
        let (length, start) = (positions.last().map_or(0, |last| last / 8 + 1), output.len() + 1);
        output.push(length as u8 | flag);
        output.resize(start + length, 0);
        positions.iter().for_each(|position| output[start + position / 8] |= 1 << (position % 8));
    }

    /// Returns the mask that [`Self::write_prefix`] wrote, whether its row gives a column its
    /// default, and the bytes after it.
    pub(super) fn split_prefix(bytes: &'a [u8]) -> (Self, bool, &'a [u8]) {
        let (mask, remainder) = bytes[1..].split_at((bytes[0] & !EXPLICIT_DEFAULT_FLAG).into());
        (Self(mask), bytes[0] & EXPLICIT_DEFAULT_FLAG != 0, remainder)
    }

    pub(super) fn is_empty(self) -> bool {
        self.0.is_empty()
    }

    pub(super) fn contains(self, position: usize) -> bool {
        self.0.get(position / 8).is_some_and(|byte| byte >> (position % 8) & 1 == 1)
    }
}

/// The columns that the loaded rows of one table omit.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Omissions {
    row_count: u64,
    /// By column position, the number of rows that omit the column.
    omission_counts: Vec<u64>,
    /// The mask of each key for which [`Self::infer_omission`] is wrong.
    pub(super) exceptions: Option<Run>,
    /// The keys of the rows that omit the generated column, which the other fields do not count.
    pub(super) generated_keys: GeneratedKeys,
}

impl Omissions {
    pub(super) fn add_row(&mut self, omitted_positions: &[usize]) {
        self.row_count += 1;
        omitted_positions.iter().for_each(|&position| self.add_count(position, 1));
    }

    pub(super) fn add_rows(&mut self, other: &Self) {
        self.row_count += other.row_count;
        self.generated_keys.add_keys(&other.generated_keys);
        other.omission_counts.iter().enumerate().for_each(|(at, &count)| self.add_count(at, count));
    }

    fn add_count(&mut self, position: usize, count: u64) {
        if self.omission_counts.len() <= position {
            self.omission_counts.resize(position + 1, 0);
        }
        self.omission_counts[position] += count;
    }

    pub(super) fn is_empty(&self) -> bool {
        self.omission_counts.is_empty()
    }

    /// Returns whether all rows omit the same columns.
    pub(super) fn is_uniform(&self) -> bool {
        self.omission_counts.iter().all(|&count| count == 0 || count == self.row_count)
    }

    /// Returns whether every row omits the column at `position`.
    pub(super) fn is_always_omitted(&self, position: usize) -> bool {
        self.omission_counts.get(position) == Some(&self.row_count)
    }

    /// Returns whether the loaded `row` omits the column at `position`, unless it is an exception.
    /// Among rows that differ, as JSON objects do, those with the column's default omit it.
    pub(super) fn infer_omission(&self, table: &TableSchema, row: &Row, position: usize) -> bool {
        match self.omission_counts.get(position) {
            None | Some(0) => false,
            Some(&count) => {
                count == self.row_count || row[position] == table.columns[position].default
            }
        }
    }
}

/// Sets each column of `row` for which `is_omitted` holds to its value in `existing`, or to its
/// default if there is no such row. `key` is in the sort order `direction`.
pub(super) fn fill_omitted_columns(
    table: &TableSchema,
    (direction, key): (Direction, &[u8]),
    row: &mut Row,
    existing: Option<&[u8]>,
    is_omitted: impl Fn(usize) -> bool,
) -> Result<()> {
    let mut existing = existing.map(|value| table.decode_row(direction, key, value)).transpose()?;
    for position in (table.key_column_count..row.len()).filter(|&position| is_omitted(position)) {
        row[position] = match &mut existing {
            Some(existing) => std::mem::take(&mut existing[position]),
            None => table.columns[position].default.clone(),
        };
    }
    Ok(())
}

/// Fails if the row with the primary `key`, which does not exist, omits a column without a default.
pub(super) fn check_new_row(
    table: &TableSchema,
    key: &[u8],
    is_omitted: impl Fn(usize) -> bool,
) -> Result<()> {
    let mut columns = table.columns.iter().enumerate().skip(table.key_column_count);
    match columns
        .find(|(at, column)| !column.nullable && column.default.is_null() && is_omitted(*at))
    {
        Some((_, column)) => {
            let reason = format!(
                "does not exist, so a value is required for column {:?}: it is not nullable",
                column.name
            );
            Err(create_row_error(ErrorCode::InvalidRequest, table, key, &reason))
        }
        None => Ok(()),
    }
}
