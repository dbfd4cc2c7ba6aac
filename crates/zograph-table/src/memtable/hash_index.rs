//! An insert-only hash table for one writer and lock-free readers.

use std::hint::black_box;
use std::sync::OnceLock;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU64, AtomicUsize};

const INITIAL_SLOT_COUNT: usize = 16;
/// Each generation has four times the slots of the previous one; the last has 2^32.
const GENERATION_COUNT: usize = 15;
const SLOTS_PER_PAGE: usize = 4096 / size_of::<AtomicU64>();

/// Maps 32-bit hashes to log positions by linear probing. A slot holds the hash in its upper half
/// and `position + 1` in its lower half, so growth never reads a key. Superseded generations stay
/// allocated for the readers that are still in them; together they add a third to the size.
#[derive(Default)]
// Readers on other cores must not share a cache line with the counters that the writer updates.
#[repr(align(64))]
pub(super) struct HashIndex {
    generations: [OnceLock<Box<[AtomicU64]>>; GENERATION_COUNT],
    current_generation: AtomicUsize,
}

/// The slot at which a probe ended.
pub(super) struct Slot<'a> {
    word: &'a AtomicU64,
    hash: u32,
    /// The stored position, or `None` if the slot is vacant.
    pub position: Option<u32>,
}

impl Slot<'_> {
    /// Publishes `position`. Only the writer may call this.
    pub(super) fn store(&self, position: u32) {
        self.word.store(u64::from(self.hash) << 32 | (u64::from(position) + 1), Release);
    }
}

/// The slot at which a probe starts.
pub(super) struct HomeSlot<'a>(&'a AtomicU64);

impl HomeSlot<'_> {
    pub(super) fn prefetch(&self) {
        black_box(self.0.load(Relaxed));
    }
}

/// The upper bits choose the slot, so that growth writes the new generation sequentially.
fn compute_home_index(slots: &[AtomicU64], hash: u32) -> usize {
    ((u64::from(hash) * slots.len() as u64) >> 32) as usize
}

fn allocate_slots(generation: usize) -> Box<[AtomicU64]> {
    let slots: Box<[_]> =
        (0..INITIAL_SLOT_COUNT << (2 * generation)).map(|_| AtomicU64::new(0)).collect();
    // A new page that is read before it is written faults twice, and interrupts every other core.
    slots.iter().step_by(SLOTS_PER_PAGE).for_each(|word| word.store(0, Relaxed));
    slots
}

fn probe_slots(slots: &[AtomicU64], hash: u32, is_match: impl Fn(u32) -> bool) -> Slot<'_> {
    let mut index = compute_home_index(slots, hash);
    loop {
        let word = &slots[index];
        let content = word.load(Acquire);
        let position = (content as u32).checked_sub(1);
        if position.is_none_or(|position| (content >> 32) as u32 == hash && is_match(position)) {
            return Slot { word, hash, position };
        }
        index = (index + 1) & (slots.len() - 1);
    }
}

impl HashIndex {
    fn get_slots(&self) -> &[AtomicU64] {
        let generation = self.current_generation.load(Acquire);
        self.generations[generation].get_or_init(|| allocate_slots(generation))
    }

    pub(super) fn get_home(&self, hash: u32) -> HomeSlot<'_> {
        let slots = self.get_slots();
        HomeSlot(&slots[compute_home_index(slots, hash)])
    }

    /// Finds the slot with `hash` whose position satisfies `is_match`, or else a vacant slot.
    pub(super) fn probe(&self, hash: u32, is_match: impl Fn(u32) -> bool) -> Slot<'_> {
        probe_slots(self.get_slots(), hash, is_match)
    }

    /// Grows the table if `key_count` keys fill more than three quarters of it. Only the writer
    /// may call this.
    pub(super) fn reserve(&self, key_count: usize) {
        let old_slots = self.get_slots();
        if key_count * 4 <= old_slots.len() * 3 {
            return;
        }
        let generation = self.current_generation.load(Relaxed) + 1;
        let slots = self.generations[generation].get_or_init(|| allocate_slots(generation));
        for content in old_slots.iter().map(|word| word.load(Relaxed)).filter(|&word| word != 0) {
            probe_slots(slots, (content >> 32) as u32, |_| false).word.store(content, Relaxed);
        }
        self.current_generation.store(generation, Release);
    }
}
