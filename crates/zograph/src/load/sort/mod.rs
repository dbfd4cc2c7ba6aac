//! An external merge sort of byte records, in steps that each run on one blocking thread.
//!
//! Workers sort [`RecordBuffer`]s and write each as a [`Segment`]. The segments are then split into
//! key ranges, and one [`Merger`] per range returns its records in order.

mod buffer;
mod merge;
mod segment;
#[cfg(test)]
mod tests;

pub(crate) use buffer::{Record, RecordBuffer};
pub(super) use merge::{Merger, split_segments};
pub(super) use segment::{BLOCK_BYTES, Segment, SegmentWriter, SpillFile, SpillSpace};
