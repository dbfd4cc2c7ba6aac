//! A queue in which the backlog of busy clients does not delay the others.
//!
//! It serves two lists in turn, so no item waits more than twice as long as in a single list. A
//! list per client has no such bound. See `journal/overload.md`.

use std::collections::VecDeque;

pub(super) struct RequestQueue<Item> {
    /// The ordinary items, and those with priority.
    lists: [VecDeque<Item>; 2],
    last_list_index: usize,
}

impl<Item> Default for RequestQueue<Item> {
    fn default() -> Self {
        Self { lists: Default::default(), last_list_index: 0 }
    }
}

impl<Item> RequestQueue<Item> {
    pub(super) fn count_items(&self) -> usize {
        self.lists.iter().map(VecDeque::len).sum()
    }

    pub(super) fn push_item(&mut self, item: Item, has_priority: bool) {
        self.lists[usize::from(has_priority)].push_back(item);
    }

    pub(super) fn pop_item(&mut self) -> Option<Item> {
        if !self.lists[1 - self.last_list_index].is_empty() {
            self.last_list_index = 1 - self.last_list_index;
        }
        self.lists[self.last_list_index].pop_front()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn items_with_priority_take_every_second_turn() {
        let mut queue = RequestQueue::default();
        for item in ['a', 'b', 'c', 'd', 'A', 'B'] {
            queue.push_item(item, item.is_uppercase());
        }
        assert_eq!(queue.count_items(), 6);
        assert_eq!(std::iter::from_fn(|| queue.pop_item()).collect::<String>(), "AaBbcd");
    }
}
