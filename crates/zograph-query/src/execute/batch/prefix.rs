//! Verifies that another form of a query repeats the rows that it must skip.

use std::hash::{BuildHasher, Hasher};

use foldhash::quality::FixedState;

use crate::value::{Value, hash_value};

/// The first rows of a result.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Prefix {
    row_count: usize,
    digest: u64,
}

/// A run from the first row, of a query that has already returned `returned`.
pub(super) struct Replay {
    returned: Prefix,
    prefix: Prefix,
}

impl Replay {
    pub(super) fn new(returned: Prefix) -> Self {
        Self { returned, prefix: Prefix::default() }
    }

    pub(super) fn get_prefix(&self) -> Prefix {
        self.prefix
    }

    /// Adds the next row, and returns whether it is new. The run must end once it has diverged.
    pub(super) fn add_row<'v>(&mut self, values: impl Iterator<Item = &'v Value>) -> bool {
        let mut hasher = FixedState::default().build_hasher();
        hasher.write_u64(self.prefix.digest);
        values.for_each(|value| hash_value(value, &mut hasher));
        self.prefix = Prefix { row_count: self.prefix.row_count + 1, digest: hasher.finish() };
        self.prefix.row_count > self.returned.row_count
    }

    /// Returns whether the skipped rows differ from the returned ones.
    pub(super) fn has_diverged(&self) -> bool {
        self.prefix.row_count == self.returned.row_count && self.prefix != self.returned
    }

    /// Returns whether the run has repeated all returned rows.
    pub(super) fn has_caught_up(&self) -> bool {
        self.prefix.row_count >= self.returned.row_count && !self.has_diverged()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn replay_rows(returned: Prefix, integers: &[i64]) -> (Replay, Vec<bool>) {
        let mut replay = Replay::new(returned);
        let add_row = |&integer| replay.add_row([Value::Integer(integer)].iter());
        let are_new = integers.iter().map(add_row).collect();
        (replay, are_new)
    }

    #[test]
    fn a_replay_continues_only_after_the_same_rows_in_the_same_order() {
        let returned = replay_rows(Prefix::default(), &[1, 2]).0.get_prefix();
        let (replay, are_new) = replay_rows(returned, &[1, 2, 3]);
        assert!(replay.has_caught_up() && are_new == [false, false, true]);
        for integers in [[2, 1], [1, 3]] {
            let (replay, _) = replay_rows(returned, &integers);
            assert!(replay.has_diverged() && !replay.has_caught_up());
        }
        assert!(!replay_rows(returned, &[1]).0.has_caught_up());
    }
}
