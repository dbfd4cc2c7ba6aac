//! Replacement of a set of rows. Only the differences are written, so an indexer's unchanged rows
//! cost no storage.

use bytes::Bytes;
use zograph_commit::{ErrorCode, Result};
use zograph_table::KeyRange;

use crate::{
    Direction, Graph, Record, SortOrder, TableSchema, Value, create_row_error, errors::add_context,
    row_encoder::RowEncoder, sort_order::Selection,
};

/// The rows that a replacement changed.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ReplacedRows {
    /// The primary keys of the rows that are new in the selection.
    pub added_keys: Vec<Bytes>,
    /// The rows that got other values.
    pub updated_count: u64,
    /// The rows that were deleted.
    pub deleted_count: u64,
}

impl Graph<'_> {
    /// Makes `rows` the only rows of `table` whose columns equal the fields of `filter`.
    pub(crate) async fn replace_rows(
        &mut self,
        table: &TableSchema,
        filter: Record,
        rows: Vec<Record>,
    ) -> Result<()> {
        let Selection { order, range, values } = table.select_rows(filter)?;
        let rows = table.encode_replacements(&mut self.encoder, &values, rows)?;
        let measure_row = |key: &Bytes, value: &Bytes| key.len() + value.len();
        let byte_count = rows.iter().map(|(key, value, _)| measure_row(key, value)).sum();
        let mut memory = self.transaction.hold_memory(byte_count)?;
        let rows = rows.into_iter().map(move |(key, value, _)| {
            memory.release_bytes(measure_row(&key, &value));
            (key, value)
        });
        let is_selected_by_key =
            values.iter().all(|(position, _)| *position < table.key_column_count);
        self.replace_range(table, (order, range), rows, is_selected_by_key).await.map(drop)
    }

    /// Makes the encoded `rows`, which are in key order, the only rows in `range` of `order`. Unless
    /// `is_selected_by_key`, the key of one may exist outside that range, and is overwritten.
    pub async fn replace_range(
        &mut self,
        table: &TableSchema,
        (order, range): (SortOrder<'_>, KeyRange),
        rows: impl IntoIterator<Item = (Bytes, Bytes), IntoIter: ExactSizeIterator>,
        is_selected_by_key: bool,
    ) -> Result<ReplacedRows> {
        let rows = rows.into_iter();
        let mut old_rows = self.list_rows(table, order, range, rows.len()).await?;
        if !matches!(order, SortOrder::Key(Direction::Outgoing)) {
            old_rows.sort_by(|left, right| left.0.cmp(&right.0));
        }
        let (mut old_rows, mut removed_rows) = (old_rows.into_iter().peekable(), Vec::new());
        let mut replaced = ReplacedRows::default();
        for (key, value) in rows {
            removed_rows
                .extend(std::iter::from_fn(|| old_rows.next_if(|(old_key, _)| *old_key < key)));
            if let Some((_, previous)) = old_rows.next_if(|(old_key, _)| *old_key == key) {
                if !table.are_values_equal(&key, &previous, &value)? {
                    self.update_entry(table, key, &previous, value)?;
                    replaced.updated_count += 1;
                }
                continue;
            }
            replaced.added_keys.push(key.clone());
            match (is_selected_by_key, order) {
                (true, SortOrder::Key(_)) => self.replace_read_entry(table, key, None, Some(value)),
                (true, SortOrder::Index(_)) => self.replace_entry(table, key, None, Some(value)),
                (false, _) => self.write_entry(table, key, Some(value)).await,
            }?;
        }
        let mut deleted_keys = Vec::new();
        for (key, previous) in removed_rows.into_iter().chain(old_rows) {
            self.replace_read_entry(table, key.clone(), Some(&previous), None)?;
            deleted_keys.push(key);
        }
        replaced.deleted_count = deleted_keys.len() as u64;
        self.delete_owned_rows(table, deleted_keys, false).await?;
        Ok(replaced)
    }

    /// Lists the primary keys and values of the rows in `range` of `order`, in preparation for
    /// changing all but at most `max_unchanged_count` of them.
    pub(crate) async fn list_rows(
        &self,
        table: &TableSchema,
        order: SortOrder<'_>,
        range: KeyRange,
        max_unchanged_count: usize,
    ) -> Result<Vec<(Bytes, Bytes)>> {
        let limit = self.count_allowed_changes() + max_unchanged_count + 1;
        let rows = table.list_rows(self.transaction, order, range, limit).await?;
        self.check_change_count(table, rows.len().saturating_sub(max_unchanged_count))?;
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

    /// Encodes `rows`, which take the `values` of their selection. Returns the key, the value and
    /// the index of each, in key order.
    fn encode_replacements(
        &self,
        encoder: &mut RowEncoder,
        values: &[(usize, Value)],
        rows: Vec<Record>,
    ) -> Result<Vec<(Bytes, Bytes, usize)>> {
        let add_index = |error, index| add_context(error, format_args!("rows[{index}]"));
        let (mut encoded, mut byte_count) = (Vec::with_capacity(rows.len()), 0);
        for (index, record) in rows.into_iter().enumerate() {
            let row = encoder.encode_record(self, record, values).and_then(|(key, value)| {
                byte_count += key.len() + value.len();
                self.check_listed_bytes(byte_count).map(|()| (key, value, index))
            });
            encoded.push(row.map_err(|error| add_index(error, index))?);
        }
        encoded.sort_by(|left, right| left.0.cmp(&right.0));
        let repeats = encoded.windows(2).filter(|pair| pair[0].0 == pair[1].0);
        match repeats.map(|pair| &pair[1]).min_by_key(|row| row.2) {
            Some((key, _, index)) => {
                let error =
                    create_row_error(ErrorCode::InvalidRequest, self, key, "is given twice");
                Err(add_index(error, *index))
            }
            None => Ok(encoded),
        }
    }
}
