//! The terms of flow control, which the committer and its senders share.
//!
//! The committer divides its capacity among the senders as credits (`committer/credits.rs`), and a
//! sender keeps no more in flight than its credit (`routing/window.rs`).

use std::ops::{Index, IndexMut};

use serde::{Deserialize, Serialize};
use zograph_store::ClientId;

/// A payload of up to this size is small.
const MAX_SMALL_PAYLOAD_BYTES: usize = 32 * 1024;

/// A request costs one unit, and one more for each multiple of this size in its payload.
pub(crate) const UNIT_BYTES: usize = 2048;

/// The highest cost of a request. Without it, one request could exceed the credit of an idle branch.
pub(crate) const MAX_COST_UNITS: usize = (4 << 20) / UNIT_BYTES;

/// Each class has its own capacity, so large requests cannot displace small ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum SizeClass {
    Small,
    Large,
}

/// One value for each [`SizeClass`].
#[derive(Default)]
pub(crate) struct PerClass<T>(pub(crate) [T; 2]);

/// The capacity that a request takes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Cost {
    pub(crate) class: SizeClass,
    pub(crate) units: usize,
}

/// Identifies a sending process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct SenderId(pub(crate) u64);

/// What a sender would have in flight in one class, in units.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Demand {
    pub(crate) in_flight: usize,
    pub(crate) waiting: usize,
}

/// A sender may send a request while it has fewer than `units` of its class in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Credit {
    pub(crate) units: usize,
    /// The committer has no more to give, so the sender refuses the excess instead of asking.
    pub(crate) is_limited: bool,
}

/// Identifies the client of a write. All writes without an author have the same one.
pub(crate) fn identify_client(author: Option<&str>) -> ClientId {
    ClientId::from_name(author.unwrap_or_default().as_bytes())
}

impl SizeClass {
    pub(crate) fn from_payload_bytes(byte_count: usize) -> Self {
        if byte_count <= MAX_SMALL_PAYLOAD_BYTES { Self::Small } else { Self::Large }
    }

    /// The credit of a sender that has not asked, so that a few small requests need no round trip.
    pub(crate) fn get_initial_credit(self) -> Credit {
        Credit { units: if self == Self::Small { 8 } else { 0 }, is_limited: false }
    }
}

impl Cost {
    pub(crate) fn from_payload_bytes(byte_count: usize) -> Self {
        let units = MAX_COST_UNITS.min(1 + byte_count / UNIT_BYTES);
        Self { class: SizeClass::from_payload_bytes(byte_count), units }
    }
}

impl<T> Index<SizeClass> for PerClass<T> {
    type Output = T;

    fn index(&self, class: SizeClass) -> &T {
        &self.0[class as usize]
    }
}

impl<T> IndexMut<SizeClass> for PerClass<T> {
    fn index_mut(&mut self, class: SizeClass) -> &mut T {
        &mut self.0[class as usize]
    }
}
