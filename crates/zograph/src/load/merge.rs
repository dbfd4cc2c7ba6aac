//! Merges the segments of one tree into a run, many key ranges at once.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use zograph_commit::Result;
use zograph_table::{KeyRange, Run, RunWriter};

use super::context::{LoadContext, SegmentSet, describe_spill_failure};
use super::sort::{Merger, Record, RecordBuffer, Segment, SegmentWriter, split_segments};
use super::view::TreeView;

/// A range ends a fragment, so it should not be small.
const MIN_RANGE_ROW_COUNT: u64 = 64 << 10;
const BATCH_BYTES: usize = 1 << 20;
/// A batch that is looked up costs at least one round trip to the store.
const LOOKUP_BATCH_BYTES: usize = 4 << 20;

/// Turns the distinct, ascending records of one key range into rows of the run.
pub(super) trait RangeWorker: Send + 'static {
    /// `existing` is the value of the record's key in the view that [`write_run`] was given.
    fn consume_record(
        &mut self,
        record: Record<'_>,
        existing: Option<&[u8]>,
        writer: &mut RunWriter,
    ) -> Result<()>;

    /// Returns the error for a repeated key, or `Ok(true)` to keep `second` instead of `first`.
    fn resolve_duplicate(&self, _first: Record<'_>, _second: Record<'_>) -> Result<bool> {
        Ok(false)
    }

    fn finish(self) -> Result<()>;
}

/// Appends `record` to a run. Publishing stamps the rows with the commit's version.
pub(super) fn write_record(writer: &mut RunWriter, record: Record<'_>) -> Result<()> {
    Ok(writer.push(record.key, record.value, 0)?)
}

/// Consumes `segments`, and returns the uploaded run, if it has any rows.
pub(super) async fn write_run<W: RangeWorker>(
    context: &Arc<LoadContext>,
    segments: &SegmentSet,
    existing: Option<TreeView>,
    create_worker: impl Fn() -> W,
) -> Result<Option<Run>> {
    let record_count = segments.count_records();
    if record_count == 0 {
        return Ok(None);
    }
    let segments: Arc<[_]> = limit_segment_count(context, segments.take_segments()).await?.into();
    let range_row_count = record_count / context.resources.thread_count as u64;
    let range_count = record_count
        .div_ceil(range_row_count.min(context.max_range_row_count).max(MIN_RANGE_ROW_COUNT));
    let existing = existing.filter(|view| !view.is_empty());
    let tasks = split_segments(&segments, range_count as usize).into_iter().map(|range| {
        let task = write_range(
            context.clone(),
            segments.clone(),
            range,
            existing.clone(),
            create_worker(),
        );
        context.get_runtime().spawn(task)
    });
    let tasks: Vec<_> = tasks.collect();
    drop(segments);
    let runs = try_join_all(tasks).await?.into_iter().flatten().collect();
    Ok(context.base.tables().concatenate_runs(&context.namer, runs).await?)
}

/// Merges groups of segments until one merge can read them all at once.
async fn limit_segment_count(
    context: &Arc<LoadContext>,
    mut segments: Vec<Arc<Segment>>,
) -> Result<Vec<Arc<Segment>>> {
    let max_width = context.max_merge_width;
    while segments.len() > max_width {
        // Narrow groups keep all threads busy, and no more rows than necessary are merged twice.
        let surplus = segments.len() - max_width;
        let width = (surplus.div_ceil(context.resources.thread_count) + 1).min(max_width);
        let output = context.create_segment_set();
        let mut merges = Vec::new();
        while segments.len() > 1 && segments.len() + merges.len() > max_width {
            let group = segments.split_off(segments.len().saturating_sub(width));
            let output = output.clone();
            merges.push(
                context.run_on_thread(move || output.add_segment(merge_segments(&group, &output))),
            );
        }
        try_join_all(merges).await?;
        segments.splice(..0, output.take_segments());
    }
    Ok(segments)
}

fn merge_segments(segments: &[Arc<Segment>], output: &SegmentSet) -> std::io::Result<Segment> {
    let mut merger = Merger::open(segments, KeyRange::all())?;
    let mut writer = SegmentWriter::new(output.file.clone());
    while let Some(record) = merger.peek() {
        writer.push(record)?;
        merger.advance()?;
    }
    writer.finish()
}

/// The state of one key range, which moves between a task and the load's threads.
struct RangeState<W> {
    merger: Merger,
    batch: RecordBuffer,
    /// The existing value of each record of `batch`; empty if there is no view.
    existing: Vec<Option<Option<Bytes>>>,
    worker: W,
    writer: RunWriter,
}

impl<W: RangeWorker> RangeState<W> {
    /// Writes `batch`, and replaces it with the next distinct records.
    fn advance_batch(&mut self, batch_bytes: usize) -> Result<u64> {
        for (index, record) in self.batch.iter().enumerate() {
            let existing = self.existing.get(index).and_then(|entry| entry.as_ref()?.as_deref());
            self.worker.consume_record(record, existing, &mut self.writer)?;
        }
        self.batch.clear();
        let mut record_count = 0;
        while let Some(record) = self.merger.peek() {
            match self.batch.last().filter(|last| last.key == record.key) {
                Some(last) if self.worker.resolve_duplicate(last, record)? => {
                    self.batch.pop();
                    self.batch.push(record);
                }
                Some(_) => {}
                None if self.batch.get_byte_count() >= batch_bytes => break,
                None => self.batch.push(record),
            }
            record_count += 1;
            self.merger.advance().map_err(describe_spill_failure)?;
        }
        Ok(record_count)
    }
}

async fn write_range<W: RangeWorker>(
    context: Arc<LoadContext>,
    segments: Arc<[Arc<Segment>]>,
    range: KeyRange,
    existing: Option<TreeView>,
    worker: W,
) -> Result<Option<Run>> {
    let _permit = context.range_permits.acquire().await;
    let merger = context.run_on_thread(move || Merger::open(&segments, range)).await;
    let mut state = RangeState {
        merger: merger.map_err(describe_spill_failure)?,
        batch: RecordBuffer::default(),
        existing: Vec::new(),
        worker,
        writer: context.base.tables().create_writer(&context.namer),
    };
    let batch_bytes = if existing.is_some() { LOOKUP_BATCH_BYTES } else { BATCH_BYTES };
    let batch_bytes = batch_bytes.min(context.chunk_bytes);
    loop {
        let advance = move || state.advance_batch(batch_bytes).map(|count| (state, count));
        let record_count;
        (state, record_count) = context.run_on_thread(advance).await?;
        context.progress.add_completed(record_count);
        if state.batch.is_empty() {
            break;
        }
        if let Some(view) = &existing {
            let keys: Vec<&[u8]> = state.batch.iter().map(|record| record.key).collect();
            state.existing = view.get_entries(&keys).await?;
        }
        state.writer.wait_for_uploads().await?;
    }
    let RangeState { worker, writer, .. } = { state };
    context.run_on_thread(move || worker.finish()).await?;
    Ok(writer.finish().await?)
}
