//! A queue that serves its keys in turn, so that one key's backlog does not delay the others.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};
use std::hash::Hash;

pub(super) struct FairQueue<Key, Item> {
    /// No queue is empty.
    queues: HashMap<Key, VecDeque<Item>>,
    /// The keys of `queues`, in the order in which they are served.
    turns: VecDeque<Key>,
    item_count: usize,
}

impl<Key, Item> Default for FairQueue<Key, Item> {
    fn default() -> Self {
        Self { queues: HashMap::new(), turns: VecDeque::new(), item_count: 0 }
    }
}

impl<Key: Copy + Eq + Hash, Item> FairQueue<Key, Item> {
    pub(super) fn count_items(&self) -> usize {
        self.item_count
    }

    pub(super) fn push_item(&mut self, key: Key, item: Item) {
        let queue = self.queues.entry(key).or_insert_with(|| {
            self.turns.push_back(key);
            VecDeque::with_capacity(1)
        });
        queue.push_back(item);
        self.item_count += 1;
    }

    /// Removes the oldest item of the key that has waited longest for its turn.
    pub(super) fn pop_item(&mut self) -> Option<Item> {
        let key = self.turns.pop_front()?;
        let Entry::Occupied(mut queue) = self.queues.entry(key) else { return None };
        let item = queue.get_mut().pop_front();
        if queue.get().is_empty() {
            queue.remove();
        } else {
            self.turns.push_back(key);
        }
        self.item_count -= 1;
        item
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_take_turns_and_keep_their_order() {
        let mut queue = FairQueue::default();
        for item in ["a1", "a2", "a3", "a4", "b1", "b2"] {
            queue.push_item(&item[..1], item);
        }
        assert_eq!(queue.pop_item(), Some("a1"));
        queue.push_item("c", "c1");
        assert_eq!(queue.count_items(), 6);
        let items: Vec<_> = std::iter::from_fn(|| queue.pop_item()).collect();
        assert_eq!(items, ["b1", "a2", "c1", "b2", "a3", "a4"]);
        assert!(queue.queues.is_empty() && queue.count_items() == 0);
    }
}
