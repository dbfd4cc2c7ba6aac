//! A set of the intents of one branch, at about one bit each.

use std::collections::BTreeMap;

use crate::format::IntentRef;

/// An intent, in the order of creation: its epoch's sequence and its number. Only one epoch of each
/// sequence ever wins its swap and writes intents.
pub(crate) type IntentOrder = (u64, u64);

/// The non-zero words of a bitmap, by epoch sequence and number / 64.
#[derive(Default)]
pub(crate) struct IntentSet(BTreeMap<(u64, u64), u64>);

pub(crate) fn get_intent_order(intent: IntentRef) -> IntentOrder {
    (intent.epoch.sequence, intent.number)
}

impl IntentSet {
    pub(crate) fn insert(&mut self, (sequence, number): IntentOrder) {
        *self.0.entry((sequence, number / 64)).or_default() |= 1 << (number % 64);
    }

    pub(crate) fn contains(&self, (sequence, number): IntentOrder) -> bool {
        self.0.get(&(sequence, number / 64)).is_some_and(|word| word >> (number % 64) & 1 == 1)
    }

    /// Returns whether the intent was in the set.
    pub(crate) fn remove(&mut self, (sequence, number): IntentOrder) -> bool {
        let (key, bit) = ((sequence, number / 64), 1 << (number % 64));
        let word = self.0.remove(&key).unwrap_or(0);
        if word & !bit != 0 {
            self.0.insert(key, word & !bit);
        }
        word & bit != 0
    }

    pub(crate) fn get_first(&self) -> Option<IntentOrder> {
        let (&(sequence, index), word) = self.0.first_key_value()?;
        Some((sequence, index * 64 + u64::from(word.trailing_zeros())))
    }

    pub(crate) fn get_last(&self) -> Option<IntentOrder> {
        let (&(sequence, index), word) = self.0.last_key_value()?;
        Some((sequence, index * 64 + u64::from(word.ilog2())))
    }
}
