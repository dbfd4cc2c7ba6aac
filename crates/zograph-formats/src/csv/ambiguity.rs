//! Decides whether a whole file is valid both with and without quoting.
//!
//! Chunks are decoded in parallel, so the refusal comes from whichever ends last: a chunk, or the
//! reader. The outcome then does not depend on the size of the chunks.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use parking_lot::Mutex;
use zograph_commit::{Error, Result};

/// What the chunks of one file have shown of its quoting.
#[derive(Default)]
pub(super) struct QuotingEvidence {
    requires_quoting: AtomicBool,
    progress: Mutex<Progress>,
}

#[derive(Default)]
struct Progress {
    open_chunk_count: usize,
    is_at_end: bool,
    /// The line number and the refusal of the first record that is valid both ways.
    first_ambiguity: Option<(u64, Error)>,
}

impl QuotingEvidence {
    /// Returns whether a line of the file is known to be invalid without quoting.
    pub(super) fn requires_quoting(&self) -> bool {
        self.requires_quoting.load(Relaxed)
    }

    pub(super) fn record_required_quoting(&self) {
        self.requires_quoting.store(true, Relaxed);
    }

    pub(super) fn record_ambiguity(&self, line_number: u64, create_error: impl FnOnce() -> Error) {
        let first = &mut self.progress.lock().first_ambiguity;
        if first.as_ref().is_none_or(|first| line_number < first.0) {
            *first = Some((line_number, create_error()));
        }
    }

    pub(super) fn open_chunk(&self) {
        self.progress.lock().open_chunk_count += 1;
    }

    /// Records that a chunk is decoded. Fails if it is the last one of an ambiguous file.
    pub(super) fn finish_chunk(&self) -> Result<()> {
        self.update_progress(|progress| progress.open_chunk_count -= 1)
    }

    /// Records that no chunk follows. Fails if all chunks of an ambiguous file are decoded.
    pub(super) fn finish_file(&self) -> Result<()> {
        self.update_progress(|progress| progress.is_at_end = true)
    }

    fn update_progress(&self, update: impl FnOnce(&mut Progress)) -> Result<()> {
        let mut progress = self.progress.lock();
        update(&mut progress);
        let is_complete = progress.is_at_end && progress.open_chunk_count == 0;
        let ambiguity =
            progress.first_ambiguity.take_if(|_| is_complete && !self.requires_quoting());
        ambiguity.map_or(Ok(()), |(_, error)| Err(error))
    }
}
