//! Secondary indexes.
//!
//! An entry's key is the indexed values followed by the row's primary key; its value is empty.
//! Each indexed value starts with a marker byte, so that null sorts first.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zograph_commit::Result;
use zograph_table::{KeyRange, TreeId};

use crate::{
    ColumnId, ColumnSchema, TableSchema, Value, encode_key_value,
    key::{encode_unterminated, measure_key_value},
};

const NULL_MARKER: u8 = 0;
pub(crate) const VALUE_MARKER: u8 = 1;

/// Whether an index has an entry for every row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum IndexState {
    /// Commits maintain the index, but rows older than it may lack entries. Reads must not use it.
    Building,
    /// The index is exact.
    Ready,
}

/// One more sort order of a table. Rows whose first indexed column is null have no entry.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct IndexSchema {
    /// The name, unique within the table.
    pub name: String,
    /// The tree of the entries: a hash of the table ID and `columns`.
    pub tree: TreeId,
    /// The indexed scalar columns, most significant first.
    pub columns: Vec<ColumnId>,
    /// Whether reads may use the index.
    pub state: IndexState,
}

fn append_value(value: &Value, output: &mut Vec<u8>) {
    output.push(if value.is_null() { NULL_MARKER } else { VALUE_MARKER });
    encode_key_value(value, output);
}

fn encode_values<'a>(values: impl IntoIterator<Item = &'a Value>) -> Vec<u8> {
    let mut encoded = Vec::new();
    values.into_iter().for_each(|value| append_value(value, &mut encoded));
    encoded
}

impl IndexSchema {
    /// Returns the entries whose leading columns equal `equal`.
    ///
    /// In this and the other range functions, values must have their columns' types.
    pub fn get_equal_range(&self, equal: &[Value]) -> KeyRange {
        KeyRange::with_prefix(&encode_values(equal))
    }

    /// Returns the entries whose leading columns equal `equal`, and whose next column, a string,
    /// starts with `prefix`.
    pub fn get_prefix_range(&self, equal: &[Value], prefix: &str) -> KeyRange {
        let mut encoded = encode_values(equal);
        encoded.push(VALUE_MARKER);
        encode_unterminated(prefix.as_bytes(), &mut encoded);
        KeyRange::with_prefix(&encoded)
    }
}

impl TableSchema {
    /// Returns the primary keys whose first column, a string, starts with `prefix`.
    pub fn get_key_prefix_range(&self, prefix: &str) -> KeyRange {
        let mut encoded = Vec::new();
        encode_unterminated(prefix.as_bytes(), &mut encoded);
        KeyRange::with_prefix(&encoded)
    }

    fn get_indexed_column(&self, id: ColumnId) -> Result<(usize, &ColumnSchema)> {
        let position =
            self.find_column_by_id(id).ok_or_else(|| self.create_damage_error("index"))?;
        Ok((position, &self.columns[position]))
    }

    /// Returns the key of the entry of `row` in `index`, if it has one. `key` is its primary key.
    pub fn encode_index_key(
        &self,
        index: &IndexSchema,
        row: &[Value],
        key: &[u8],
    ) -> Result<Option<Bytes>> {
        let mut encoded = Vec::with_capacity(key.len() + 32);
        for &id in &index.columns {
            let (position, column) = self.get_indexed_column(id)?;
            if encoded.is_empty() && row[position].is_null() {
                return Ok(None);
            }
            self.check_key_value(column, &row[position])?;
            append_value(&row[position], &mut encoded);
        }
        encoded.extend_from_slice(key);
        Ok(Some(encoded.into()))
    }

    /// Returns the primary key at the end of `index_key`, the key of an entry of `index`.
    pub fn extract_primary_key(&self, index: &IndexSchema, index_key: &Bytes) -> Result<Bytes> {
        let mut offset = 0;
        for &id in &index.columns {
            let column_type = self.get_indexed_column(id)?.1.column_type;
            let length = match index_key[offset..].split_first() {
                Some((&NULL_MARKER, _)) => Some(0),
                Some((_, remainder)) => measure_key_value(column_type, remainder),
                None => None,
            };
            offset += 1 + length.ok_or_else(|| self.create_damage_error("index entry"))?;
        }
        Ok(index_key.slice(offset..))
    }
}
