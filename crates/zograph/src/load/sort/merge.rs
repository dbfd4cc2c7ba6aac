//! The k-way merge of segments, by key range.

use std::hint::select_unpredictable;
use std::io;
use std::sync::Arc;

use bytes::Bytes;
use zograph_table::KeyRange;
use zograph_table::encoding::measure_common_prefix;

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

/// An offset-value code. It orders keys that are no less than a common base key, by the first word
/// in which each differs from that base. See `journal/load-sort.md`.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct KeyCode(u64);

impl KeyCode {
    /// The code of the base itself.
    const EQUAL: Self = Self(0);
    /// The code of a cursor at the end of its segment.
    const END: Self = Self(u64::MAX);
    const WORD_BYTES: usize = 4;
    const MAX_WORD_INDEX: usize = (1 << 24) - 2;

    /// Encodes `key`, which differs from its base after `shared_length` bytes. The fields are the
    /// inverted index of the word, its bytes padded with zeros, and their number.
    #[inline]
    fn new(key: &[u8], shared_length: usize) -> Self {
        let index = shared_length / Self::WORD_BYTES;
        let suffix = &key[index * Self::WORD_BYTES..];
        let word = suffix.first_chunk().copied().unwrap_or_else(|| {
            std::array::from_fn(|offset| suffix.get(offset).copied().unwrap_or(0))
        });
        let (rank, length) = (Self::MAX_WORD_INDEX - index, suffix.len().min(Self::WORD_BYTES));
        Self((rank as u64) << 40 | u64::from(u32::from_be_bytes(word)) << 8 | length as u64)
    }

    /// Like [`Self::new`], for a key that may equal its base.
    #[inline]
    fn from_successor(key: &[u8], shared_length: usize) -> Self {
        if shared_length == key.len() { Self::EQUAL } else { Self::new(key, shared_length) }
    }

    /// Returns a number of bytes that the key shares with its base, unless it is [`Self::EQUAL`].
    fn get_shared_length(self) -> usize {
        (Self::MAX_WORD_INDEX - (self.0 >> 40) as usize) * Self::WORD_BYTES
    }
}

/// A cursor, with the code of its key relative to the key that it last lost to.
#[derive(Clone, Copy)]
struct Candidate {
    code: KeyCode,
    cursor_index: usize,
}

/// The records of several segments in one key range, ordered by key, then by origin.
///
/// It is a tree of losers. The keys on the path of the current record all have codes relative to
/// it, as does the next record of its segment, so most comparisons read no key.
pub(crate) struct Merger {
    cursors: Vec<SegmentCursor>,
    /// The current record, then the loser of each inner node. Cursor `i` is leaf `len + i`.
    tree: Vec<Candidate>,
    end: Option<Bytes>,
    /// The bytes that the current key shares with `end`.
    end_shared_length: usize,
}

impl Merger {
    pub(crate) fn open(segments: &[Arc<Segment>], range: KeyRange) -> io::Result<Self> {
        let mut cursors = Vec::with_capacity(segments.len());
        let starts_in_range = |segment: &&Arc<Segment>| {
            let first_key = segment.blocks.first().map(|block| &*block.separator);
            range.end.as_deref().is_none_or(|end| first_key < Some(end))
        };
        for segment in segments.iter().filter(starts_in_range) {
            cursors.extend(SegmentCursor::seek(segment.clone(), &range.start)?);
        }
        let tree = vec![Candidate { code: KeyCode::END, cursor_index: 0 }; cursors.len().max(1)];
        let mut merger = Self { cursors, tree, end: range.end, end_shared_length: 0 };
        if !merger.cursors.is_empty() {
            merger.tree[0] = merger.build_subtree(1);
            merger.check_end();
        }
        Ok(merger)
    }

    /// Stores the losers below `node`, and returns the winner.
    fn build_subtree(&mut self, node: usize) -> Candidate {
        if let Some(cursor_index) = node.checked_sub(self.cursors.len()) {
            let code = KeyCode::new(self.cursors[cursor_index].get_record().key, 0);
            return Candidate { code, cursor_index };
        }
        let (left, right) = (self.build_subtree(2 * node), self.build_subtree(2 * node + 1));
        let (winner, loser) = self.order_candidates(left, right);
        self.tree[node] = loser;
        winner
    }

    /// Returns the winner, and the loser with its code relative to the winner.
    #[inline(always)]
    fn order_candidates(&self, left: Candidate, right: Candidate) -> (Candidate, Candidate) {
        if left.code == right.code && left.code != KeyCode::END {
            let (is_left_first, code) = self.resolve_tie(left, right.cursor_index);
            let (winner, loser) = if is_left_first { (left, right) } else { (right, left) };
            return (winner, Candidate { code, ..loser });
        }
        // Without a branch, which would be mispredicted for every other record.
        let first_index =
            select_unpredictable(left.code < right.code, left.cursor_index, right.cursor_index);
        let second_index = left.cursor_index ^ right.cursor_index ^ first_index;
        (
            Candidate { code: KeyCode(left.code.0.min(right.code.0)), cursor_index: first_index },
            Candidate { code: KeyCode(left.code.0.max(right.code.0)), cursor_index: second_index },
        )
    }

    /// Returns whether `left` precedes the cursor with the same code, and the code of the later one.
    fn resolve_tie(&self, left: Candidate, right_index: usize) -> (bool, KeyCode) {
        let (left_key, left_origin) = self.cursors[left.cursor_index].get_sort_key();
        let (right_key, right_origin) = self.cursors[right_index].get_sort_key();
        let start = match left.code {
            KeyCode::EQUAL => left_key.len(),
            code => code.get_shared_length(),
        };
        let length = start + measure_common_prefix(&left_key[start..], &right_key[start..]);
        let is_left_first =
            (left_key.get(length), left_origin) < (right_key.get(length), right_origin);
        (
            is_left_first,
            KeyCode::from_successor(
                select_unpredictable(is_left_first, right_key, left_key),
                length,
            ),
        )
    }

    /// Ends the merge if the current key is past the range.
    fn check_end(&mut self) {
        let Candidate { code, cursor_index } = self.tree[0];
        if let Some(end) = &self.end
            && ![KeyCode::EQUAL, KeyCode::END].contains(&code)
            && code.get_shared_length() <= self.end_shared_length
        {
            let (key, _) = self.cursors[cursor_index].get_sort_key();
            self.end_shared_length = measure_common_prefix(key, end);
            if key.get(self.end_shared_length) >= end.get(self.end_shared_length) {
                self.tree[0].code = KeyCode::END;
            }
        }
    }

    /// Returns the current record, or `None` at the end of the range.
    #[inline]
    pub(crate) fn peek(&self) -> Option<Record<'_>> {
        let Candidate { code, cursor_index } = self.tree[0];
        (code != KeyCode::END).then(|| self.cursors[cursor_index].get_record())
    }

    /// Whether the current record has the key of the one before it.
    pub(crate) fn is_duplicate(&self) -> bool {
        self.tree[0].code == KeyCode::EQUAL
    }

    pub(crate) fn advance(&mut self) -> io::Result<()> {
        let Candidate { code, cursor_index } = self.tree[0];
        if code == KeyCode::END {
            return Ok(());
        }
        let cursor = &mut self.cursors[cursor_index];
        let code = cursor.advance()?.map_or(KeyCode::END, |shared_length| {
            KeyCode::from_successor(cursor.get_sort_key().0, shared_length)
        });
        let mut winner = Candidate { code, cursor_index };
        let mut node = (self.cursors.len() + cursor_index) / 2;
        while node > 0 {
            (winner, self.tree[node]) = self.order_candidates(winner, self.tree[node]);
            node /= 2;
        }
        self.tree[0] = winner;
        self.check_end();
        Ok(())
    }
}
