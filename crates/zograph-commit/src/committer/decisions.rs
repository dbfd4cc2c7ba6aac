//! The replies that a committer has given, so that it decides each attempt at most once.
//!
//! Replies cannot be kept forever, and no clock may bound a copy's delay. So they are kept in
//! numbered generations, and each attempt names a generation that was current before it was sent.
//! An attempt is admitted only while that generation, and so every later one, is still kept.

use std::collections::{HashMap, VecDeque};

use crate::format::{AttemptId, Reply};

const GENERATION_COUNT: usize = 4;
/// A generation holds this much per slot of the queue: 6 MiB by default.
const GENERATION_BYTES_PER_SLOT: usize = 256;
const ENTRY_BYTES: usize = 112;

pub(super) struct DecisionCache {
    /// Newest first.
    generations: VecDeque<HashMap<AttemptId, Reply>>,
    generation: u64,
    generation_bytes: usize,
    max_generation_bytes: usize,
}

impl DecisionCache {
    pub(super) fn new(max_pending_count: usize) -> Self {
        Self {
            generations: VecDeque::from([HashMap::new()]),
            generation: 0,
            generation_bytes: 0,
            max_generation_bytes: max_pending_count.saturating_mul(GENERATION_BYTES_PER_SLOT),
        }
    }

    pub(super) fn get_generation(&self) -> u64 {
        self.generation
    }

    pub(super) fn find_reply(&self, id: AttemptId) -> Option<&Reply> {
        self.generations.iter().find_map(|replies| replies.get(&id))
    }

    /// Whether the reply to an attempt that names `generation` may have been evicted.
    pub(super) fn has_expired(&self, generation: u64) -> bool {
        self.generation.saturating_sub(generation) >= GENERATION_COUNT as u64
    }

    pub(super) fn insert_reply(&mut self, id: AttemptId, reply: Reply) {
        if self.generation_bytes >= self.max_generation_bytes {
            self.generation += 1;
            self.generation_bytes = 0;
            let mut replies = match self.generations.len() {
                GENERATION_COUNT => self.generations.pop_back().unwrap_or_default(),
                _ => HashMap::new(),
            };
            replies.clear();
            self.generations.push_front(replies);
        }
        self.generation_bytes += ENTRY_BYTES
            + match &reply {
                Reply::Decided(Ok(receipt)) => receipt.result.len(),
                Reply::Decided(Err(error))
                | Reply::Declined(error)
                | Reply::NeedsNewPlan(error) => error.measure_bytes(),
                Reply::Expired | Reply::NotCommitter => 0,
            };
        let previous = self.generations[0].insert(id, reply);
        assert!(previous.is_none(), "an attempt was decided twice");
    }
}
