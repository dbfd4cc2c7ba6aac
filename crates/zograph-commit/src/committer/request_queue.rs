//! A queue in which the backlog of busy clients does not delay the others.
//!
//! It serves four lists in turn, so no item waits more than four times as long as in a single
//! list. A list per client has no such bound. See `journal/overload.md`.

use std::collections::VecDeque;

const LIST_COUNT: usize = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Priority {
    /// Status calls and the steps of jobs and maintenance.
    Control,
    /// A write of a client that sends clearly less than the others of its sender.
    Light,
    /// A write within its sender's credit. The first of an overload fill this list.
    Normal,
    /// A write whose sender offers more than its credit.
    Excess,
}

pub(super) struct RequestQueue<Item> {
    lists: [VecDeque<Item>; LIST_COUNT],
    next_list_index: usize,
}

impl<Item> Default for RequestQueue<Item> {
    fn default() -> Self {
        Self { lists: Default::default(), next_list_index: 0 }
    }
}

impl<Item> RequestQueue<Item> {
    pub(super) fn count_items(&self) -> usize {
        self.lists.iter().map(VecDeque::len).sum()
    }

    pub(super) fn push_item(&mut self, item: Item, priority: Priority) {
        self.lists[priority as usize].push_back(item);
    }

    /// Removes the first item of any list that `is_selected` accepts.
    pub(super) fn pop_item_if(&mut self, is_selected: impl Fn(&mut Item) -> bool) -> Option<Item> {
        self.lists.iter_mut().find_map(|list| list.pop_front_if(&is_selected))
    }

    pub(super) fn pop_item(&mut self) -> Option<Item> {
        (0..LIST_COUNT).find_map(|_| {
            let index = self.next_list_index;
            self.next_list_index = (index + 1) % LIST_COUNT;
            self.lists[index].pop_front()
        })
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::Instant;
    use zograph_store::Runtime;

    use super::*;
    use crate::Write;
    use crate::committer::admission::{Admission, AttemptTable};
    use crate::flow::{Demand, SenderId, SizeClass};
    use crate::format::AttemptId;
    use crate::operations::{Attempt, Request};

    #[test]
    fn the_lists_take_turns() {
        let mut queue = RequestQueue::default();
        for (items, priority) in
            [("abcd", Priority::Excess), ("AB", Priority::Normal), ("1", Priority::Control)]
        {
            items.chars().for_each(|item| queue.push_item(item, priority));
        }
        assert_eq!(queue.count_items(), 7);
        assert_eq!(std::iter::from_fn(|| queue.pop_item()).collect::<String>(), "1AaBbcd");
    }

    #[tokio::test]
    async fn a_sender_beyond_its_credit_is_served_last_and_then_refused() {
        let (runtime, now) = (Runtime::seeded(1), Instant::now());
        let mut table = AttemptTable::new(&zograph_table::MemoryBudget::new(1 << 30), 10, 1, now);
        table.grant_credit(SenderId(1), SizeClass::Small, Demand { in_flight: 0, waiting: 100 });
        let mut admit_write = |sender, is_light_client| {
            let request = Request::Write { write: Write::default(), nonce: 0 }.into();
            let (id, epoch, sender) =
                (AttemptId::generate(&runtime), <_>::default(), SenderId(sender));
            let attempt = Attempt {
                id,
                epoch,
                generation: 0,
                sender,
                is_light_client,
                timeout_ms: 0,
                request,
            };
            match table.admit_attempt(&attempt, None, now) {
                Admission::New(_, priority) => Some(priority),
                _ => None,
            }
        };
        assert_eq!(admit_write(2, false), Some(Priority::Normal));
        (1..20).for_each(|_| assert_eq!(admit_write(1, false), Some(Priority::Excess)));
        assert_eq!([false, true].map(|it| admit_write(1, it)), [None, Some(Priority::Light)]);
    }
}
