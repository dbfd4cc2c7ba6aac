//! The k-way merge of segments, by key range.

use std::cmp::Ordering;
use std::collections::BinaryHeap;
use std::collections::binary_heap::PeekMut;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use zograph_table::KeyRange;

use super::buffer::Record;
use super::segment::{Segment, SegmentCursor};

/// Splits the key space into at most `range_count` ascending ranges of similar size in bytes.
pub(crate) fn split_segments(segments: &[Arc<Segment>], range_count: usize) -> Vec<KeyRange> {
    const SAMPLES_PER_RANGE: usize = 256;
    let blocks = || segments.iter().flat_map(|segment| &segment.blocks);
    let stride = (blocks().count() / (range_count * SAMPLES_PER_RANGE)).max(1);
    let mut samples: Vec<&[u8]> = blocks().step_by(stride).map(|block| &*block.separator).collect();
    samples.sort_unstable();
    let step = samples.len().div_ceil(range_count).max(1);
    let mut bounds: Vec<&[u8]> = samples.into_iter().step_by(step).skip(1).collect();
    bounds.dedup();
    let mut start = Bytes::new();
    let ends = bounds.into_iter().map(|bound| Some(Bytes::copy_from_slice(bound))).chain([None]);
    ends.map(|end| KeyRange {
        start: std::mem::replace(&mut start, end.clone().unwrap_or_default()),
        end,
    })
    .collect()
}

/// Orders cursors so that the heap's top has the smallest record.
struct HeapEntry(Box<SegmentCursor>);

impl Ord for HeapEntry {
    fn cmp(&self, other: &Self) -> Ordering {
        other.0.get_sort_key().cmp(&self.0.get_sort_key())
    }
}

impl PartialOrd for HeapEntry {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for HeapEntry {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for HeapEntry {}

/// The records of several segments in one key range, ordered by key, then by origin.
pub(crate) struct Merger {
    heap: BinaryHeap<HeapEntry>,
    end: Option<Bytes>,
}

impl Merger {
    pub(crate) fn open(segments: &[Arc<Segment>], range: KeyRange) -> io::Result<Self> {
        let mut heap = BinaryHeap::with_capacity(segments.len());
        let starts_in_range = |segment: &&Arc<Segment>| {
            let first_key = segment.blocks.first().map(|block| &*block.separator);
            range.end.as_deref().is_none_or(|end| first_key < Some(end))
        };
        for segment in segments.iter().filter(starts_in_range) {
            let cursor = SegmentCursor::seek(segment.clone(), &range.start)?;
            heap.extend(cursor.map(|cursor| HeapEntry(Box::new(cursor))));
        }
        Ok(Self { heap, end: range.end })
    }

    /// Returns the current record, or `None` at the end of the range.
    pub(crate) fn peek(&self) -> Option<Record<'_>> {
        let record = self.heap.peek()?.0.get_record();
        self.end.as_deref().is_none_or(|end| record.key < end).then_some(record)
    }

    pub(crate) fn advance(&mut self) -> io::Result<()> {
        if let Some(mut top) = self.heap.peek_mut()
            && !top.0.advance()?
        {
            PeekMut::pop(top);
        }
        Ok(())
    }
}
