//! Encodes the rows of a commit into shared buffers, which saves three allocations per row.

use bytes::{Bytes, BytesMut};
use zograph_commit::Result;
use zograph_table::encoding::copy_bytes;

use crate::{Record, TableSchema, Value};

/// Holds a typical row without growing.
const INITIAL_SCRATCH_BYTES: usize = 512;

#[derive(Default)]
pub(crate) struct RowEncoder {
    scratch: Vec<u8>,
    buffer: BytesMut,
}

impl RowEncoder {
    /// Returns the primary key and the value of `record`, whose `selected` columns have the given
    /// values.
    pub(crate) fn encode_record(
        &mut self,
        table: &TableSchema,
        record: Record,
        selected: &[(usize, Value)],
    ) -> Result<(Bytes, Bytes)> {
        let row = table.convert_fields(record, selected)?;
        self.scratch.clear();
        self.scratch.reserve(INITIAL_SCRATCH_BYTES);
        table.write_key(&row, &mut self.scratch)?;
        let key_length = self.scratch.len();
        table.write_value(&row, &mut self.scratch)?;
        let (key, value) = self.scratch.split_at(key_length);
        Ok((copy_bytes(&mut self.buffer, key), copy_bytes(&mut self.buffer, value)))
    }
}
