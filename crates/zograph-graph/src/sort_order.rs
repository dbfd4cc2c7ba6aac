//! Selection of rows by the leading columns of a key or an index.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use zograph_commit::{MAX_COMMIT_BYTES, Result, Transaction};
use zograph_table::{KeyRange, TreeId};

use crate::{
    Direction, IndexSchema, IndexState, Record, TableSchema, Value, encode_key_value,
    errors::{create_invalid_request_error, create_limit_exceeded_error},
    index::VALUE_MARKER,
    key::measure_key_value,
    run_concurrently,
};

/// The rows that are looked up at once. Each may have 1 MiB.
pub(crate) const LOOKUP_GROUP_LENGTH: usize = 512;

/// One of the orders in which a table's rows are stored.
#[derive(Clone, Copy, Debug)]
pub enum SortOrder<'a> {
    /// The primary key, or an edge table's key with the endpoints exchanged.
    Key(Direction),
    /// A ready index.
    Index(&'a IndexSchema),
}

/// The rows of a table whose columns have given values.
pub(crate) struct Selection<'a> {
    pub(crate) order: SortOrder<'a>,
    pub(crate) range: KeyRange,
    /// The column positions and their values.
    pub(crate) values: Vec<(usize, Value)>,
}

impl SortOrder<'_> {
    /// Returns the tree that holds the rows of `table` in this order.
    pub fn get_tree(self, table: &TableSchema) -> TreeId {
        match self {
            Self::Key(direction) => table.get_tree(direction),
            Self::Index(index) => index.tree,
        }
    }

    /// Returns the entries whose first column has the key encoding `value`.
    pub fn get_range(self, value: &[u8]) -> KeyRange {
        match self {
            Self::Key(_) => KeyRange::with_prefix(value),
            Self::Index(_) => KeyRange::with_prefix(&[&[VALUE_MARKER], value].concat()),
        }
    }

    /// Returns the primary key of the row that has the entry `key` in this order.
    pub fn to_primary_key(self, table: &TableSchema, key: &Bytes) -> Result<Bytes> {
        match self {
            Self::Key(Direction::Outgoing) => Ok(key.clone()),
            Self::Key(direction) => table.reverse_edge_key(direction, key),
            Self::Index(index) => table.extract_primary_key(index, key),
        }
    }

    /// Returns the key encoding of the first column of the entry `key` in this order.
    pub fn extract_first_value(self, table: &TableSchema, key: &Bytes) -> Result<Bytes> {
        let (position, start) = match self {
            Self::Key(direction) => (Some(usize::from(direction == Direction::Incoming)), 0),
            Self::Index(index) => (table.find_column_by_id(index.columns[0]), 1),
        };
        let measure = |position: usize| {
            measure_key_value(table.columns[position].column_type, key.get(start..)?)
        };
        let length = position.and_then(measure).ok_or_else(|| table.create_damage_error("key"))?;
        Ok(key.slice(start..start + length))
    }

    /// Lists the positions of the columns of this order, most significant first.
    fn list_columns(self, table: &TableSchema) -> Vec<usize> {
        match self {
            Self::Key(Direction::Outgoing) => (0..table.key_column_count).collect(),
            Self::Key(Direction::Incoming) => {
                [1, 0].into_iter().chain(2..table.key_column_count).collect()
            }
            Self::Index(index) => {
                index.columns.iter().filter_map(|id| table.find_column_by_id(*id)).collect()
            }
        }
    }
}

impl TableSchema {
    /// Lists the orders whose leading columns are the distinct `positions`, in any sequence.
    pub(crate) fn list_sort_orders<'a>(
        &'a self,
        positions: &[usize],
    ) -> impl Iterator<Item = SortOrder<'a>> {
        let incoming = self.is_edge().then_some(Direction::Incoming);
        let keys = [Direction::Outgoing].into_iter().chain(incoming).map(SortOrder::Key);
        let indexes = self.indexes.iter().filter(|index| index.state == IndexState::Ready);
        keys.chain(indexes.map(SortOrder::Index)).filter(move |order| {
            let columns = order.list_columns(self);
            let leading = columns.get(..positions.len());
            leading.is_some_and(|leading| positions.iter().all(|it| leading.contains(it)))
        })
    }

    /// Lists the primary keys and values of the first `limit` rows in `range` of `order`.
    pub async fn list_rows(
        &self,
        transaction: &Transaction,
        order: SortOrder<'_>,
        range: KeyRange,
        limit: usize,
    ) -> Result<Vec<(Bytes, Bytes)>> {
        let mut rows = transaction.scan(order.get_tree(self), range, limit).await?;
        for (key, _) in &mut rows {
            *key = order.to_primary_key(self, key)?;
        }
        // The value of an index entry is empty, like that of a row with only key columns.
        if matches!(order, SortOrder::Index(_)) && !self.get_value_columns().is_empty() {
            let byte_count = &AtomicUsize::new(0);
            for rows in rows.chunks_mut(LOOKUP_GROUP_LENGTH) {
                let keys = &*rows;
                let read = |index: usize| async move {
                    let value = transaction.get(self.get_primary_tree(), &keys[index].0).await?;
                    let value = value.ok_or_else(|| self.create_damage_error("index entry"))?;
                    self.check_listed_bytes(
                        byte_count.fetch_add(value.len(), Relaxed) + value.len(),
                    )?;
                    Ok(value)
                };
                let values = run_concurrently((0..rows.len()).map(read)).await?;
                rows.iter_mut().zip(values).for_each(|(row, value)| row.1 = value);
            }
        }
        Ok(rows)
    }

    /// Fails with `limit_exceeded` if one mutation would hold more than a commit may write.
    pub(crate) fn check_listed_bytes(&self, byte_count: usize) -> Result<()> {
        if byte_count <= MAX_COMMIT_BYTES {
            return Ok(());
        }
        Err(create_limit_exceeded_error(format!(
            "the selected rows of table {:?} exceed {MAX_COMMIT_BYTES} bytes, counting defaults",
            self.name
        )))
    }

    /// Selects the rows whose columns equal the fields of `filter`.
    pub(crate) fn select_rows(&self, filter: Record) -> Result<Selection<'_>> {
        let mut values = Vec::<(usize, Value)>::with_capacity(filter.0.len());
        for (name, value) in filter.0 {
            let position = self.get_column_position(&name)?;
            let (column, value) = (&self.columns[position], self.convert_value(position, value)?);
            if values.iter().any(|(other, _)| *other == position) {
                return Err(self.reject_value(column, "it is given twice"));
            } else if matches!(value, Value::List(_)) {
                return Err(self.reject_value(column, "a list cannot select rows"));
            }
            self.check_key_value(column, &value)?;
            values.push((position, value));
        }
        if values.is_empty() {
            let message = format!("table {:?}: `where` needs at least one column", self.name);
            return Err(create_invalid_request_error(message));
        }
        let positions: Vec<_> = values.iter().map(|(position, _)| *position).collect();
        let mut error = None;
        for order in self.list_sort_orders(&positions) {
            let columns = order.list_columns(self);
            values.sort_by_key(|(position, _)| columns.iter().position(|it| it == position));
            let range = match order {
                SortOrder::Index(_) if values[0].1.is_null() => {
                    let reason = "null cannot select rows, because an index omits them";
                    error = Some(self.reject_value(&self.columns[values[0].0], reason));
                    continue;
                }
                SortOrder::Index(index) => {
                    index.get_equal_range(&Vec::from_iter(values.iter().map(|it| it.1.clone())))
                }
                SortOrder::Key(_) => {
                    let mut prefix = Vec::new();
                    values.iter().for_each(|(_, value)| encode_key_value(value, &mut prefix));
                    KeyRange::with_prefix(&prefix)
                }
            };
            return Ok(Selection { order, range, values });
        }
        Err(error.unwrap_or_else(|| {
            create_invalid_request_error(format!(
                "the columns of `where` lead no key or index of table {:?}; run {}",
                self.name,
                self.format_index_statement(&positions)
            ))
        }))
    }

    /// Returns the statement that creates an index of the columns at `positions`.
    pub fn format_index_statement(&self, positions: &[usize]) -> String {
        let columns = positions.iter().map(|position| quote_name(&self.columns[*position].name));
        let columns = columns.collect::<Vec<_>>().join(", ");
        format!("CREATE INDEX ON {}({columns})", quote_name(&self.name))
    }
}

/// Returns `name` as an identifier of the query language.
pub fn quote_name(name: &str) -> String {
    let is_plain = name.chars().all(|it| it.is_ascii_alphanumeric() || it == '_')
        && !name.starts_with(|it: char| it.is_ascii_digit());
    match is_plain {
        true => name.to_owned(),
        false => format!("`{}`", name.replace('`', "``")),
    }
}
