//! The replies that a committer has given, so that it decides each attempt at most once.
//!
//! Replies cannot be kept forever, and no clock may bound a copy's delay. So they are kept in
//! numbered generations, and each attempt names a generation that was current before it was sent.
//! An attempt is admitted only while that generation, and so every later one, is still kept.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;
use zograph_table::{MemoryBudget, MemoryClass, Reservation};

use crate::format::{AttemptId, Reply};

const GENERATION_COUNT: usize = 4;
/// A generation holds this much per slot of the queue: 6 MiB by default.
const GENERATION_BYTES_PER_SLOT: usize = 256;
const ENTRY_BYTES: usize = 112;
/// While the committers of the process together exceed their memory, a generation ends once it has
/// both this size and this age. They then keep only the replies of a few seconds.
const SHORT_MEMORY_BYTES: usize = 16 << 10;
const SHORT_MEMORY_DURATION: Duration = Duration::from_secs(2);
/// The reservation changes in steps of this size, which keeps a shared counter off most commits.
const RESERVATION_STEP_BYTES: usize = 16 << 10;

#[derive(Default)]
struct Generation {
    replies: HashMap<AttemptId, Reply>,
    byte_count: usize,
}

pub(super) struct DecisionCache {
    /// Newest first.
    generations: VecDeque<Generation>,
    generation: u64,
    generation_start: Instant,
    max_generation_bytes: usize,
    memory: MemoryBudget,
    reservation: Reservation,
}

impl DecisionCache {
    pub(super) fn new(max_pending_count: usize, memory: &MemoryBudget) -> Self {
        Self {
            generations: VecDeque::from([Generation::default()]),
            generation: 0,
            generation_start: Instant::now(),
            max_generation_bytes: max_pending_count.saturating_mul(GENERATION_BYTES_PER_SLOT),
            memory: memory.clone(),
            reservation: memory.create_reservation(MemoryClass::Committer),
        }
    }

    pub(super) fn get_generation(&self) -> u64 {
        self.generation
    }

    pub(super) fn find_reply(&self, id: AttemptId) -> Option<&Reply> {
        self.generations.iter().find_map(|generation| generation.replies.get(&id))
    }

    /// Whether the reply to an attempt that names `generation` may have been evicted.
    pub(super) fn has_expired(&self, generation: u64) -> bool {
        self.generation.saturating_sub(generation) >= GENERATION_COUNT as u64
    }

    fn is_generation_full(&self) -> bool {
        let byte_count = self.generations[0].byte_count;
        byte_count >= self.max_generation_bytes
            || (byte_count >= SHORT_MEMORY_BYTES
                && self.memory.exceeds_max(MemoryClass::Committer)
                && self.generation_start.elapsed() >= SHORT_MEMORY_DURATION)
    }

    pub(super) fn insert_reply(&mut self, id: AttemptId, reply: Reply) {
        if self.is_generation_full() {
            (self.generation, self.generation_start) = (self.generation + 1, Instant::now());
            let reply_count = self.generations[0].replies.len();
            let mut replies = match self.generations.len() {
                GENERATION_COUNT => self.generations.pop_back().unwrap_or_default().replies,
                _ => HashMap::new(),
            };
            replies.clear();
            replies.shrink_to(reply_count);
            self.generations.push_front(Generation { replies, byte_count: 0 });
        }
        self.generations[0].byte_count += ENTRY_BYTES
            + match &reply {
                Reply::Decided(Ok(receipt)) => receipt.result.len(),
                Reply::Decided(Err(error))
                | Reply::Declined(error)
                | Reply::NeedsNewPlan(error) => error.measure_bytes(),
                Reply::Expired | Reply::NotCommitter => 0,
            };
        let previous = self.generations[0].replies.insert(id, reply);
        assert!(previous.is_none(), "an attempt was decided twice");
        let byte_count: usize = self.generations.iter().map(|it| it.byte_count).sum();
        self.reservation.force_resize(byte_count.next_multiple_of(RESERVATION_STEP_BYTES));
    }
}

#[cfg(test)]
mod tests {
    use zograph_store::Runtime;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn the_replies_of_many_branches_share_one_limit() {
        let (runtime, memory) = (Runtime::seeded(1), MemoryBudget::new(100 << 20));
        let mut caches = Vec::from_iter((0..20).map(|_| DecisionCache::new(24_576, &memory)));
        for _ in 0..300 {
            for cache in &mut caches {
                let (id, generation) = (AttemptId::generate(&runtime), cache.get_generation());
                cache.insert_reply(id, Reply::Expired);
                (1..50).for_each(|_| {
                    cache.insert_reply(AttemptId::generate(&runtime), Reply::Expired)
                });
                assert!(cache.find_reply(id).is_some() && !cache.has_expired(generation));
            }
            tokio::time::advance(Duration::from_secs(1)).await;
            let used_bytes = memory.get_used_bytes(MemoryClass::Committer);
            assert!((1..7 << 20).contains(&used_bytes), "{used_bytes}");
        }
    }
}
