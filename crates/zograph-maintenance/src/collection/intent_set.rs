//! Sets of the intents of one branch, at a few bits or bytes each.

use std::collections::BTreeMap;

use zograph_commit::format::{Epoch, IntentRef};

/// Identifies an intent within its branch. It sorts as the keys of one shard do.
///
/// A store can hold intents of two epochs with one sequence: those of its own history, and those
/// that a restore or an interrupted backup has left.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct IntentId {
    pub(crate) epoch_sequence: u64,
    epoch_nonce: u64,
    pub(crate) number: u64,
}

const GROUP_LENGTH: u64 = 64;

/// The non-zero words of a bitmap, by the first intent of each.
#[derive(Default)]
pub(crate) struct IntentSet(BTreeMap<IntentId, u64>);

/// The sizes of intents, of which it keeps the low 32 bits. 0 stands for a missing intent.
#[derive(Default)]
pub(crate) struct IntentSizes(BTreeMap<IntentId, Box<[u32; GROUP_LENGTH as usize]>>);

impl IntentId {
    pub(crate) fn new(epoch: Epoch, number: u64) -> Self {
        Self { epoch_sequence: epoch.sequence, epoch_nonce: epoch.nonce, number }
    }

    pub(crate) fn get_epoch(self) -> Epoch {
        Epoch { sequence: self.epoch_sequence, nonce: self.epoch_nonce }
    }

    /// The first intent of this one's group, and this one's index in it.
    fn split_group(self) -> (Self, usize) {
        let index = self.number % GROUP_LENGTH;
        (Self { number: self.number - index, ..self }, index as usize)
    }
}

impl From<IntentRef> for IntentId {
    fn from(intent: IntentRef) -> Self {
        Self::new(intent.epoch, intent.number)
    }
}

impl IntentSet {
    pub(crate) fn insert(&mut self, intent: IntentId) {
        let (group, index) = intent.split_group();
        *self.0.entry(group).or_default() |= 1 << index;
    }

    pub(crate) fn contains(&self, intent: IntentId) -> bool {
        let (group, index) = intent.split_group();
        self.0.get(&group).is_some_and(|word| word >> index & 1 == 1)
    }

    /// The intents in order.
    pub(crate) fn list_intents(&self) -> impl DoubleEndedIterator<Item = IntentId> {
        self.0.iter().flat_map(|(&group, &word)| {
            let indexes = (0..GROUP_LENGTH).filter(move |index| word >> index & 1 == 1);
            indexes.map(move |index| IntentId { number: group.number + index, ..group })
        })
    }
}

impl IntentSizes {
    pub(crate) fn insert(&mut self, intent: IntentId, size: u64) {
        let (group, index) = intent.split_group();
        self.0.entry(group).or_insert_with(|| Box::new([0; _]))[index] = size as u32;
    }

    /// Whether the intent is missing or has another size.
    pub(crate) fn differs(&self, intent: IntentId, size: u64) -> bool {
        self.get_size(intent) != size as u32
    }

    pub(crate) fn contains(&self, intent: IntentId) -> bool {
        self.get_size(intent) != 0
    }

    fn get_size(&self, intent: IntentId) -> u32 {
        let (group, index) = intent.split_group();
        self.0.get(&group).map_or(0, |sizes| sizes[index])
    }
}
