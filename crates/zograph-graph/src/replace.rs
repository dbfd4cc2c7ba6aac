//! Replacement of a set of rows. Only the differences are written, so an indexer's unchanged rows
//! cost no storage.

use std::collections::BTreeMap;

use bytes::Bytes;
use zograph_commit::{ErrorCode, Result};
use zograph_table::KeyRange;

use crate::{
    Direction, Graph, Record, SortOrder, TableSchema, Value, create_row_error, errors::add_context,
    sort_order::Selection,
};

/// The rows that a replacement changed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ReplacedRows {
    /// The rows that were inserted or overwritten.
    pub written_count: u64,
    /// The rows that were deleted.
    pub deleted_count: u64,
}

impl Graph<'_> {
    /// Makes `rows` the only rows of `table` whose columns equal the fields of `filter`.
    pub async fn replace_rows(
        &mut self,
        table: &TableSchema,
        filter: Record,
        rows: Vec<Record>,
    ) -> Result<ReplacedRows> {
        let Selection { order, range, values } = table.select_rows(filter)?;
        let mut new_rows = table.encode_replacements(&values, rows)?;
        let (mut replaced, mut deleted_keys) = (ReplacedRows::default(), Vec::new());
        for (key, previous) in self.list_rows(table, order, range).await? {
            match new_rows.remove(&key) {
                Some(value) if table.are_values_equal(&key, &previous, &value)? => {}
                Some(value) => {
                    self.replace_entry(table, key, Some(&previous), Some(value))?;
                    replaced.written_count += 1;
                }
                None => {
                    self.replace_entry(table, key.clone(), Some(&previous), None)?;
                    deleted_keys.push(key);
                }
            }
        }
        replaced.deleted_count = deleted_keys.len() as u64;
        replaced.written_count += new_rows.len() as u64;
        self.delete_owned_rows(table, deleted_keys, false).await?;
        // Unless the key has every selecting column, a new row can overwrite an unselected one.
        let can_overwrite = values.iter().any(|(position, _)| *position >= table.key_column_count);
        for (key, value) in new_rows {
            match can_overwrite {
                true => self.write_entry(table, key, Some(value)).await?,
                false => self.replace_entry(table, key, None, Some(value))?,
            }
        }
        Ok(replaced)
    }

    /// Lists the primary keys and values of the rows in `range` of `order`, in preparation for
    /// changing them all.
    pub(crate) async fn list_rows(
        &self,
        table: &TableSchema,
        order: SortOrder<'_>,
        range: KeyRange,
    ) -> Result<Vec<(Bytes, Bytes)>> {
        let limit = self.count_allowed_changes() + 1;
        let rows = table.list_rows(self.transaction, order, range, limit).await?;
        self.check_change_count(table, rows.len())?;
        Ok(rows)
    }
}

impl TableSchema {
    /// Returns the filter of a `replace_edges` mutation.
    pub(crate) fn convert_endpoints(
        &self,
        from: Option<Value>,
        to: Option<Value>,
    ) -> Result<Record> {
        self.convert_edge_prefix(from.clone(), to.clone())?;
        let fields = [("from", from), ("to", to)].into_iter();
        Ok(fields.filter_map(|(name, value)| Some((name, value?))).collect())
    }

    /// Encodes `rows`, which take the `values` of their selection, by primary key.
    pub(crate) fn encode_replacements(
        &self,
        values: &[(usize, Value)],
        rows: Vec<Record>,
    ) -> Result<BTreeMap<Bytes, Bytes>> {
        let (mut encoded, mut byte_count) = (BTreeMap::new(), 0);
        let mut add_row = |mut record: Record| {
            for (position, value) in values {
                let column = &self.columns[*position];
                match record.get(&column.name) {
                    None => record.0.push((column.name.clone(), value.clone())),
                    Some(given) if self.convert_value(*position, given.clone())? == *value => {}
                    Some(_) => {
                        return Err(self.reject_value(column, "it differs from the mutation's"));
                    }
                }
            }
            let row = self.convert_row(record)?;
            let key = self.encode_key(&row)?;
            let value = self.encode_value(&row)?;
            byte_count += key.len() + value.len();
            self.check_listed_bytes(byte_count)?;
            match encoded.insert(key.clone(), value) {
                Some(_) => {
                    Err(create_row_error(ErrorCode::InvalidRequest, self, &key, "is given twice"))
                }
                None => Ok(()),
            }
        };
        for (index, record) in rows.into_iter().enumerate() {
            add_row(record).map_err(|error| add_context(error, format_args!("rows[{index}]")))?;
        }
        Ok(encoded)
    }

    /// Returns whether two encodings of the row `key` have the same values. Their bytes differ if a
    /// column was added or dropped between the two writes.
    pub fn are_values_equal(&self, key: &[u8], left: &[u8], right: &[u8]) -> Result<bool> {
        let decode = |value| self.decode_row(Direction::Outgoing, key, value);
        Ok(left == right || decode(left)? == decode(right)?)
    }
}
