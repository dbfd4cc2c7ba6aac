//! The constraint checks that a job repeats at its end. All but the latest are stored as runs.

use bytes::Bytes;
use zograph_commit::Result;
use zograph_commit::format::{decode_row, encode_row};
use zograph_table::{FileNamer, KeyRange, Layer, Run, ScanOptions, TableStore};

use super::Checks;

/// The bytes of the steps that stay in memory.
pub(super) const MAX_BUFFERED_BYTES: usize = 2 << 20;
/// A step is split into parts of this many checks, which keeps a part of the longest keys within a row.
const PART_CHECK_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct DeferredChecks {
    /// Encoded [`Checks`].
    parts: Vec<Bytes>,
    buffered_bytes: usize,
    /// The values of each are earlier `parts`.
    runs: Vec<Run>,
}

impl DeferredChecks {
    pub(super) async fn add_checks(
        &mut self,
        tables: &TableStore,
        namer: &FileNamer,
        [rows, nodes]: &Checks,
    ) -> Result<()> {
        let row_parts = rows.chunks(PART_CHECK_COUNT).map(|rows| [rows, &[]]);
        for part in row_parts.chain(nodes.chunks(PART_CHECK_COUNT).map(|nodes| [&[], nodes])) {
            let part = encode_row(&part);
            self.buffered_bytes += part.len();
            self.parts.push(part);
            if self.buffered_bytes >= MAX_BUFFERED_BYTES {
                let mut writer = tables.create_writer(namer);
                for (index, part) in (0_u64..).zip(self.parts.drain(..)) {
                    writer.push(&index.to_be_bytes(), Some(&part), 0)?;
                }
                self.runs.extend(writer.finish().await?);
                self.buffered_bytes = 0;
            }
        }
        Ok(())
    }

    /// Removes about `check_count` checks, and returns them. They are empty only if none is left.
    pub(super) async fn take_checks(
        &mut self,
        tables: &TableStore,
        check_count: usize,
    ) -> Result<Checks> {
        if self.parts.is_empty()
            && let Some(run) = self.runs.pop()
        {
            let options = ScanOptions { bypass_cache: true, ..ScanOptions::default() };
            let mut scanner = tables.scan(&[Layer::Run(run)], KeyRange::all(), u64::MAX, options);
            while let Some(entry) = scanner.next().await? {
                self.parts.extend(entry.value);
            }
        }
        let [mut rows, mut nodes] = Checks::default();
        while rows.len() + nodes.len() < check_count
            && let Some(part) = self.parts.pop()
        {
            let [part_rows, part_nodes]: Checks = decode_row("deferred checks", &part)?;
            rows.extend(part_rows);
            nodes.extend(part_nodes);
        }
        Ok([rows, nodes])
    }
}
