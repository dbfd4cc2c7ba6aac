//! Rows, key ranges and layers.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::encoding::reaches_bound;
use crate::{Memtable, Run};

/// Identifies one tree of a branch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TreeId(pub u64);

/// One row of a tree.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub key: Bytes,
    /// `None` is a tombstone.
    pub value: Option<Bytes>,
    /// The commit version that wrote the row.
    pub version: u64,
}

/// A row without its key: the result of a point lookup.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cell {
    /// `None` is a tombstone.
    pub value: Option<Bytes>,
    /// The commit version that wrote the row.
    pub version: u64,
}

/// A borrowed [`Entry`].
#[derive(Clone, Copy)]
pub(crate) struct RowRef<'a> {
    pub key: &'a [u8],
    pub value: Option<&'a [u8]>,
    pub version: u64,
}

impl Entry {
    pub(crate) fn as_row(&self) -> RowRef<'_> {
        RowRef { key: &self.key, value: self.value.as_deref(), version: self.version }
    }
}

/// A half-open range of keys in byte order.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct KeyRange {
    /// Inclusive.
    pub start: Bytes,
    /// Exclusive; `None` is unbounded.
    pub end: Option<Bytes>,
}

impl KeyRange {
    /// The range of every key.
    pub fn all() -> Self {
        Self::default()
    }

    /// The range of the keys that start with `prefix`.
    pub fn with_prefix(prefix: &[u8]) -> Self {
        let end = prefix.iter().rposition(|&byte| byte != u8::MAX).map(|position| {
            let mut end = prefix[..=position].to_vec();
            end[position] += 1;
            Bytes::from(end)
        });
        Self { start: Bytes::copy_from_slice(prefix), end }
    }

    /// The range that has only `key`.
    pub(crate) fn from_key(key: &[u8]) -> Self {
        let end = Bytes::from([key, &[0]].concat());
        Self { start: end.slice(..key.len()), end: Some(end) }
    }

    /// A copy that keeps no larger buffer alive.
    pub(crate) fn copy_bounds(&self) -> Self {
        let end = self.end.as_deref().map(Bytes::copy_from_slice);
        Self { start: Bytes::copy_from_slice(&self.start), end }
    }

    /// Narrows the range to the keys greater than `key`.
    #[must_use]
    pub fn after(mut self, key: &[u8]) -> Self {
        if key >= &self.start[..] {
            self.start = [key, &[0]].concat().into();
        }
        self
    }

    /// Whether `key` is in the range.
    pub fn contains(&self, key: &[u8]) -> bool {
        reaches_bound(key, &self.start) && self.ends_after(key)
    }

    /// Whether the range contains no key.
    pub fn is_empty(&self) -> bool {
        !self.ends_after(&self.start)
    }

    pub(crate) fn ends_after(&self, key: &[u8]) -> bool {
        self.end.as_deref().is_none_or(|end| key < end)
    }
}

/// One layer of a tree. A tree is a slice of layers, newest first: for equal keys the earlier
/// layer wins, whatever the versions of the entries.
#[derive(Clone, Debug)]
pub enum Layer {
    Memory(Arc<Memtable>),
    Run(Run),
}
