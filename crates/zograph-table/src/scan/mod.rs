//! Ordered scans over the layers of a tree.

mod block_reader;
mod cursor;
mod merger;

use std::collections::VecDeque;
use std::future::poll_fn;
use std::ops::ControlFlow;
use std::task::{Context, Poll, ready};

use bytes::{Bytes, BytesMut};

pub(crate) use self::block_reader::ReadPolicy;
pub(crate) use self::cursor::Cursor;
pub(crate) use self::merger::Merger;
use crate::entry::RowRef;
use crate::{Entry, KeyRange, Layer, Result, TableStore};

/// Entries are copied into shared buffers of this size, which bounds what one entry can pin.
const OUTPUT_BUFFER_BYTES: usize = 4096;
const DEFAULT_LIMIT_HINT: usize = 100;
const CACHED_READ_AHEAD_BYTES: u64 = 2 << 20;
const UNCACHED_READ_AHEAD_BYTES: u64 = 8 << 20;

/// Options of [`TableStore::scan`].
#[derive(Clone, Debug, Default)]
pub struct ScanOptions {
    /// Also return the keys whose winning entry is a tombstone.
    pub include_tombstones: bool,
    /// Return only the keys whose winning entry has a greater version. Older blocks are not read.
    pub changed_after: Option<u64>,
    /// Do not cache the blocks read, and read further ahead. For scans of a whole large tree.
    pub bypass_cache: bool,
    /// The expected number of entries to be read; sizes the first request. It is not a limit.
    pub limit_hint: Option<usize>,
}

impl TableStore {
    /// Scans the winning entry of each key in `range`, in key order. `max_version` limits memory
    /// layers only. Nothing is read before the scanner is polled.
    pub fn scan(
        &self,
        layers: &[Layer],
        range: KeyRange,
        max_version: u64,
        options: ScanOptions,
    ) -> Scanner {
        let ScanOptions { include_tombstones, changed_after, bypass_cache, limit_hint } = options;
        let policy = ReadPolicy {
            skip_up_to_version: None,
            bypass_cache,
            first_row_count: limit_hint.unwrap_or(DEFAULT_LIMIT_HINT) as u64,
            read_ahead_bytes: if bypass_cache {
                UNCACHED_READ_AHEAD_BYTES
            } else {
                CACHED_READ_AHEAD_BYTES
            },
        };
        // An old entry can hide a newer one in a lower layer, so a layer may skip its old entries
        // only if no layer below it has new ones.
        let mut skip_up_to_version = changed_after;
        let mut cursors = Vec::with_capacity(layers.len());
        for layer in layers.iter().rev() {
            let policy = ReadPolicy { skip_up_to_version, ..policy };
            let layer_version = match layer {
                Layer::Memory(memtable) => {
                    cursors.push(Cursor::from_memtable(memtable, &range, max_version, policy));
                    memtable.get_last_version().min(max_version)
                }
                Layer::Run(run) => {
                    cursors.extend(Cursor::from_run(self, run, &range, policy));
                    run.max_version()
                }
            };
            skip_up_to_version = skip_up_to_version.filter(|&version| layer_version <= version);
        }
        cursors.reverse();
        Scanner {
            rows: SelectedRows { merger: Merger::new(cursors), include_tombstones, changed_after },
            output_buffer: BytesMut::new(),
            page: VecDeque::new(),
        }
    }
}

/// The state of a scan. Its methods complete on their first poll when everything that they need
/// is cached, and lose no entry if their future is dropped. An error is final.
pub struct Scanner {
    rows: SelectedRows,
    output_buffer: BytesMut,
    /// Entries collected by a `next_page` call that has not returned.
    page: VecDeque<Entry>,
}

impl Scanner {
    /// The next entry, or `None` at the end of the range.
    pub async fn next(&mut self) -> Result<Option<Entry>> {
        match self.page.pop_front() {
            Some(entry) => Ok(Some(entry)),
            None => poll_fn(|context| self.poll_entry(context)).await,
        }
    }

    /// The next `limit` entries; fewer only at the end of the range.
    pub async fn next_page(&mut self, limit: usize) -> Result<Vec<Entry>> {
        while self.page.len() < limit {
            match poll_fn(|context| self.poll_entry(context)).await? {
                Some(entry) => self.page.push_back(entry),
                None => break,
            }
        }
        let surplus = self.page.split_off(limit.min(self.page.len()));
        Ok(std::mem::replace(&mut self.page, surplus).into())
    }

    /// Calls `visit` with the key and the value of each following entry, without copying them,
    /// until it breaks. Returns its break value, or `None` at the end of the range.
    pub async fn visit_entries<B>(
        &mut self,
        mut visit: impl FnMut(&[u8], Option<&[u8]>) -> ControlFlow<B>,
    ) -> Result<Option<B>> {
        while let Some(entry) = self.page.pop_front() {
            if let ControlFlow::Break(result) = visit(&entry.key, entry.value.as_deref()) {
                return Ok(Some(result));
            }
        }
        poll_fn(|context| self.rows.poll_visit(context, |row| visit(row.key, row.value))).await
    }

    fn poll_entry(&mut self, context: &mut Context<'_>) -> Poll<Result<Option<Entry>>> {
        self.rows.poll_visit(context, |row| {
            ControlFlow::Break(Entry {
                key: copy_bytes(&mut self.output_buffer, row.key),
                value: row.value.map(|value| copy_bytes(&mut self.output_buffer, value)),
                version: row.version,
            })
        })
    }
}

/// The rows of a merge that the [`ScanOptions`] select.
struct SelectedRows {
    merger: Merger,
    include_tombstones: bool,
    changed_after: Option<u64>,
}

impl SelectedRows {
    /// Consumes rows until `visit` breaks; `None` at the end of the range.
    fn poll_visit<B>(
        &mut self,
        context: &mut Context<'_>,
        mut visit: impl FnMut(RowRef<'_>) -> ControlFlow<B>,
    ) -> Poll<Result<Option<B>>> {
        while let Some(row) = ready!(self.merger.poll_row(context))? {
            let is_selected = (self.include_tombstones || row.value.is_some())
                && self.changed_after.is_none_or(|version| row.version > version);
            let flow = if is_selected { visit(row) } else { ControlFlow::Continue(()) };
            self.merger.consume_row();
            if let ControlFlow::Break(result) = flow {
                return Poll::Ready(Ok(Some(result)));
            }
        }
        Poll::Ready(Ok(None))
    }
}

fn copy_bytes(buffer: &mut BytesMut, bytes: &[u8]) -> Bytes {
    if bytes.is_empty() || bytes.len() > OUTPUT_BUFFER_BYTES / 4 {
        return Bytes::copy_from_slice(bytes);
    }
    if buffer.capacity() < bytes.len() {
        *buffer = BytesMut::with_capacity(OUTPUT_BUFFER_BYTES);
    }
    buffer.extend_from_slice(bytes);
    buffer.split().freeze()
}
