//! Reads a table in key ranges, on all cores, as chunks of decoded columns.

use std::collections::VecDeque;
use std::ops::ControlFlow;
use std::sync::Arc;

use async_fn_stream::try_fn_stream;
use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt};
use xxhash_rust::xxh3::xxh3_64_with_seed;
use zograph_commit::{Error, Snapshot};
use zograph_graph::Direction;
use zograph_table::{KeyRange, Layer, MemoryClass, Reservation, Run, ScanOptions, Scanner};

use super::adjacency::KeyIndex;
use super::cache::Reserved;
use super::decoder::RowDecoder;
use super::graph::TableArrays;
use super::{ColumnarGraph, Sender, Vector, Workers};
use crate::catalog::{Catalog, Table};
use crate::error::Result;
use crate::limits::MEBIBYTE;

/// A part is about one request to the store, and 10 to 20 ms of decoding.
const PART_ROW_COUNT: u64 = 1 << 16;
const MAX_PART_BYTES: u64 = 2 << 20;
/// A scan caches its blocks only if the cache has this many times their stored size, which is about a
/// quarter of their decoded size.
const CACHE_BYTES_PER_STORED_BYTE: u64 = 8;
/// The parts in flight. At the latency of S3, they deliver several hundred MB/s.
const MAX_OPEN_PART_COUNT: usize = 16;
/// A chunk ends at either bound, and its reader then yields.
const CHUNK_ROW_COUNT: usize = 8_192;
const CHUNK_BYTES: usize = 2 * MEBIBYTE;
/// The chunks by which a part can be ahead: all of a typical one.
const CHUNKS_PER_PART: usize = 10;

/// The memory for queries that those two bounds need. With less, both shrink in proportion.
const FULL_READ_AHEAD_BYTES: usize =
    MAX_OPEN_PART_COUNT * (MAX_PART_BYTES as usize + (CHUNKS_PER_PART + 1) * CHUNK_BYTES);

/// Consecutive rows of a table.
pub(super) struct Chunk {
    pub(super) row_count: usize,
    pub(super) columns: Vec<Vector>,
    /// Of a node table, if it was asked for.
    pub(super) key_hashes: Vec<u64>,
    /// The indexes of the sources and of the targets of an edge table, if they were asked for.
    pub(super) endpoints: [Vec<u32>; 2],
    reservation: Reservation,
}

/// What is computed from the keys of a table, with the seed of their hashes.
#[derive(Clone)]
pub(super) enum KeyOutput {
    Nothing,
    Hashes(u64),
    Endpoints(u64, [Arc<Reserved<KeyIndex>>; 2]),
}

/// A scan of one table.
#[derive(Clone)]
pub(super) struct TableScan {
    pub(super) snapshot: Snapshot,
    pub(super) table: Arc<Table>,
    /// The positions of the columns to decode, ascending.
    pub(super) columns: Vec<usize>,
    pub(super) key_output: KeyOutput,
    /// An earlier version of the table was scanned too, so a later one will need the same blocks.
    pub(super) is_repeated: bool,
}

/// The scan of one part.
pub(crate) struct ChunkReader {
    scan: TableScan,
    /// `None` after the last row.
    scanner: Option<Scanner>,
    _read_ahead: Reservation,
}

impl TableScan {
    /// Calls `convert` for each part of `ranges` in a worker, and streams its output in key order.
    pub(super) fn read_parts<T: Send + 'static, F: Future<Output = Result<()>> + Send + 'static>(
        self,
        workers: Workers,
        ranges: Vec<KeyRange>,
        convert: impl Fn(ChunkReader, Sender<T>) -> F + Send + 'static,
    ) -> BoxStream<'static, Result<T>> {
        let stream = try_fn_stream(move |output| async move {
            let (tables, tree) = (self.snapshot.tables(), self.table.get_primary_tree());
            let runs = self.snapshot.get_layers(tree).iter().filter_map(|layer| match layer {
                Layer::Run(run) => Some(run.clone()),
                Layer::Memory(_) => None,
            });
            let runs: Vec<_> = runs.collect();
            let stored_bytes = runs.iter().map(Run::stored_bytes).sum::<u64>();
            let row_bytes =
                stored_bytes.div_ceil(runs.iter().map(Run::row_count).sum::<u64>().max(1));
            let part_rows = (MAX_PART_BYTES / row_bytes.max(1)).clamp(1, PART_ROW_COUNT);
            let part_bytes = stored_bytes.min(part_rows * row_bytes) as usize;
            let cache_bytes = tables.get_cache_statistics().capacity_bytes;
            let bypass_cache =
                !self.is_repeated || stored_bytes * CACHE_BYTES_PER_STORED_BYTE > cache_bytes;
            let mut open_parts = VecDeque::<BoxStream<'static, Result<T>>>::new();
            let mut parts = Vec::new();
            for range in ranges {
                parts.extend(
                    tables.split_range(&runs, range, part_rows).await.map_err(Error::from)?,
                );
            }
            let mut parts = parts.into_iter();
            let query_bytes = tables.memory().get_max_bytes(MemoryClass::Query);
            let scale_count = |count: usize| {
                (count * query_bytes.min(FULL_READ_AHEAD_BYTES) / FULL_READ_AHEAD_BYTES).max(1)
            };
            let open_part_count = scale_count(MAX_OPEN_PART_COUNT.max(workers.thread_count));
            loop {
                for range in parts.by_ref().take(open_part_count - open_parts.len()) {
                    let reader = self.open_part(range, part_bytes, bypass_cache)?;
                    open_parts.push_back(
                        workers.spawn_stream(scale_count(CHUNKS_PER_PART), |sender| {
                            convert(reader, sender)
                        }),
                    );
                }
                let Some(mut part) = open_parts.pop_front() else { return Ok(()) };
                while let Some(item) = part.try_next().await? {
                    output.emit(item).await;
                }
            }
        });
        stream.boxed()
    }

    fn open_part(
        &self,
        range: KeyRange,
        part_bytes: usize,
        bypass_cache: bool,
    ) -> Result<ChunkReader> {
        let memory = self.snapshot.tables().memory();
        let _read_ahead =
            memory.try_reserve(MemoryClass::Query, part_bytes).map_err(Error::from)?;
        let options =
            ScanOptions { bypass_cache, limit_hint: Some(usize::MAX), ..Default::default() };
        let scanner = self.snapshot.scan(self.table.get_primary_tree(), range, options);
        Ok(ChunkReader { scan: self.clone(), scanner: Some(scanner), _read_ahead })
    }
}

impl ChunkReader {
    pub(super) async fn read_chunk(&mut self) -> Result<Option<Chunk>> {
        let Some(scanner) = &mut self.scanner else { return Ok(None) };
        tokio::task::yield_now().await;
        let TableScan { snapshot, table, columns, key_output, .. } = &self.scan;
        let mut decoder = RowDecoder::new(table, columns);
        let (mut row_count, mut byte_count, mut hashes) = (0, 0, [Vec::new(), Vec::new()]);
        // A default is in no stored row, but in every decoded one.
        let default_bytes = table.estimate_default_bytes();
        let mut add_row = |key: &[u8], value: &[u8]| -> Result<bool> {
            decoder.add_row(table, key, value)?;
            match *key_output {
                KeyOutput::Nothing => {}
                KeyOutput::Hashes(seed) => hashes[0].push(xxh3_64_with_seed(key, seed)),
                KeyOutput::Endpoints(seed, _) => {
                    let [source, target, _] = table.split_edge_key(Direction::Outgoing, key)?;
                    hashes[0].push(xxh3_64_with_seed(source, seed));
                    hashes[1].push(xxh3_64_with_seed(target, seed));
                }
            }
            row_count += 1;
            byte_count += key.len() + value.len() + default_bytes;
            Ok(row_count == CHUNK_ROW_COUNT || byte_count >= CHUNK_BYTES)
        };
        let visit = |key: &[u8], value: Option<&[u8]>| match add_row(key, value.unwrap_or_default())
        {
            Ok(false) => ControlFlow::Continue(()),
            result => ControlFlow::Break(result),
        };
        if scanner.visit_entries(visit).await.map_err(Error::from)?.transpose()?.is_none() {
            self.scanner = None;
        }
        let chunk_bytes = decoder.get_byte_count() + row_count * size_of::<u64>();
        let reservation = snapshot.tables().memory().try_reserve(MemoryClass::Query, chunk_bytes);
        let reservation = reservation.map_err(Error::from)?;
        let mut endpoints = [Vec::new(), Vec::new()];
        if let KeyOutput::Endpoints(_, indexes) = key_output {
            // In a loop of their own, the cache misses of the lookups overlap.
            for side in 0..2 {
                let nodes = hashes[side].drain(..).map(|hash| indexes[side].find_node(hash));
                endpoints[side] = nodes
                    .collect::<Option<_>>()
                    .ok_or_else(|| table.create_dangling_edge_error())?;
            }
        }
        let [key_hashes, _] = hashes;
        Ok(Some(Chunk { row_count, columns: decoder.finish(), key_hashes, endpoints, reservation }))
    }

    /// Returns the next rows as a graph of their own.
    pub(crate) async fn read_graph(
        &mut self,
        catalog: &Arc<Catalog>,
    ) -> Result<Option<Arc<ColumnarGraph>>> {
        let Some(Chunk { row_count, columns, reservation, .. }) = self.read_chunk().await? else {
            return Ok(None);
        };
        let mut arrays = TableArrays { row_count, ..TableArrays::default() };
        arrays.columns.resize(self.scan.table.columns.len(), None);
        let mut reservation = Some(reservation);
        for (&position, column) in self.scan.columns.iter().zip(columns) {
            arrays.columns[position] = Some(Reserved::new(column, reservation.take()));
        }
        Ok(ColumnarGraph::new(catalog, vec![(self.scan.table.position, arrays)]))
    }
}

impl Table {
    fn create_dangling_edge_error(&self) -> Error {
        let message =
            format!("an edge of table {:?} has an endpoint that does not exist", self.name);
        Error::new(zograph_commit::ErrorCode::Damaged, message)
    }
}
