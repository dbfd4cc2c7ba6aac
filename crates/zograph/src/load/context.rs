//! What all steps of one load share: its limits, its temporary files and the names of its inputs.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use zograph_commit::{Error, ErrorCode, Result, Snapshot};
use zograph_formats::Locator;
use zograph_graph::Schema;
use zograph_store::Runtime;
use zograph_table::FileNamer;

use super::sort::{BLOCK_BYTES, Record, RecordBuffer, Segment, SpillFile, SpillSpace};
use super::{LoadProgress, LoadResources};

/// A sort buffer grows up to this many records, and then takes its full size at once.
const GROWING_RECORD_COUNT: usize = 1_024;
/// The memory per row of a fragment that is being built and uploaded, with room for its growth.
const RANGE_BYTES_PER_ROW: usize = 192;
/// An origin holds the index of an input above this many bits of record number.
const RECORD_NUMBER_BITS: u32 = 40;

/// Combines the index of an input and the number of one of its records, in their order.
pub(super) fn encode_origin(input_index: usize, record_number: u64) -> u64 {
    (input_index as u64) << RECORD_NUMBER_BITS | record_number
}

pub(super) fn describe_spill_failure(error: io::Error) -> Error {
    let message = format!("cannot use the load's temporary directory: {error}");
    Error::new(ErrorCode::Unavailable, message)
}

pub(super) struct LoadContext {
    /// The state that the load is built and first checked against.
    pub(super) base: Snapshot,
    pub(super) schema: Arc<Schema>,
    pub(super) namer: FileNamer,
    pub(super) resources: LoadResources,
    pub(super) progress: Arc<LoadProgress>,
    /// The input that one thread parses and sorts at a time.
    pub(super) chunk_bytes: usize,
    /// The most segments that one merge reads.
    pub(super) max_merge_width: usize,
    /// The most rows of one key range, whose fragment is built in memory.
    pub(super) max_range_row_count: u64,
    /// Bounds the key ranges in progress. There are more than threads, as some wait for the store.
    pub(super) range_permits: Semaphore,
    thread_permits: Arc<Semaphore>,
    spill_space: Arc<SpillSpace>,
    locators: Mutex<BTreeMap<usize, Locator>>,
}

impl LoadContext {
    pub(super) async fn create(
        base: Snapshot,
        namer: FileNamer,
        mut resources: LoadResources,
        progress: Arc<LoadProgress>,
    ) -> Result<Arc<Self>> {
        resources.thread_count = resources.thread_count.clamp(1, 1_024);
        let LoadResources { thread_count, memory_bytes, ref temporary_directory } = resources;
        let range_count = thread_count + thread_count.div_ceil(2);
        Ok(Arc::new(Self {
            schema: Schema::read_snapshot(&base).await?,
            base,
            namer,
            progress,
            // A thread holds a chunk and one sort buffer per direction, and a reader holds another.
            chunk_bytes: (memory_bytes / thread_count / 6).clamp(1 << 10, 16 << 20),
            max_merge_width: (memory_bytes / 2 / range_count / BLOCK_BYTES).clamp(4, 1_024),
            max_range_row_count: (memory_bytes / range_count / RANGE_BYTES_PER_ROW) as u64,
            range_permits: Semaphore::new(range_count),
            thread_permits: Arc::new(Semaphore::new(thread_count)),
            spill_space: SpillSpace::new(temporary_directory.clone(), memory_bytes / 16),
            locators: Mutex::default(),
            resources,
        }))
    }

    pub(super) fn get_runtime(&self) -> &Runtime {
        self.base.tables().store().runtime()
    }

    /// Runs CPU-bound `work` on one of the load's threads.
    pub(super) async fn run_on_thread<T: Send + 'static>(
        &self,
        work: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        // The semaphore is never closed.
        let permit = self.thread_permits.clone().acquire_owned().await;
        let run_with_permit = move || {
            let _permit = permit;
            work()
        };
        self.get_runtime().run_blocking(run_with_permit).await
    }

    pub(super) fn create_segment_set(&self) -> Arc<SegmentSet> {
        Arc::new(SegmentSet {
            file: self.spill_space.create_file(),
            segments: Mutex::default(),
            // Encoded rows are a little larger than their text, and a chunk should be one segment.
            buffer_bytes: self.chunk_bytes * 3 / 2,
        })
    }

    pub(super) fn register_input(&self, input_index: usize, locator: Locator) {
        self.locators.lock().insert(input_index, locator);
    }

    fn decode_origin(&self, origin: u64) -> Option<(Locator, u64)> {
        let locator = self.locators.lock().get(&((origin >> RECORD_NUMBER_BITS) as usize))?.clone();
        Some((locator, origin & ((1 << RECORD_NUMBER_BITS) - 1)))
    }

    /// Returns text such as `files.csv, line 7`.
    pub(super) fn describe_origin(&self, origin: u64) -> String {
        let describe = |(locator, number): (Locator, u64)| locator.describe_record(number);
        self.decode_origin(origin).map(describe).unwrap_or_default()
    }

    /// Adds the input and the record of `origin` to `error`.
    pub(super) fn locate_error(&self, origin: u64, error: Error) -> Error {
        match self.decode_origin(origin) {
            Some((locator, record_number)) => locator.locate_error(record_number, error),
            None => error,
        }
    }
}

/// The sorted segments of one tree, which any number of threads add to.
pub(super) struct SegmentSet {
    pub(super) file: Arc<SpillFile>,
    segments: Mutex<Vec<Arc<Segment>>>,
    buffer_bytes: usize,
}

impl SegmentSet {
    pub(super) fn add_segment(&self, segment: io::Result<Segment>) -> Result<()> {
        let segment = segment.map_err(describe_spill_failure)?;
        if segment.record_count > 0 {
            self.segments.lock().push(Arc::new(segment));
        }
        Ok(())
    }

    pub(super) fn count_records(&self) -> u64 {
        self.segments.lock().iter().map(|segment| segment.record_count).sum()
    }

    pub(super) fn take_segments(&self) -> Vec<Arc<Segment>> {
        std::mem::take(&mut self.segments.lock())
    }
}

/// Adds unsorted records to a [`SegmentSet`], in bounded memory.
pub(super) struct Sorter {
    output: Arc<SegmentSet>,
    buffer: RecordBuffer,
}

impl Sorter {
    pub(super) fn new(output: &Arc<SegmentSet>) -> Self {
        Self { output: output.clone(), buffer: RecordBuffer::default() }
    }

    pub(super) fn push(&mut self, record: Record<'_>) -> Result<()> {
        if self.buffer.len() == GROWING_RECORD_COUNT {
            self.buffer.reserve(self.output.buffer_bytes);
        }
        self.buffer.push(record);
        if self.buffer.get_byte_count() >= self.output.buffer_bytes { self.flush() } else { Ok(()) }
    }

    /// Must follow the last `push`.
    pub(super) fn flush(&mut self) -> Result<()> {
        self.output.add_segment(Segment::from_buffer(&self.buffer, &self.output.file))?;
        self.buffer.clear();
        Ok(())
    }
}
