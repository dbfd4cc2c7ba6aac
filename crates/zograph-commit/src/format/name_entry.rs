//! The rows of the catalog of names.

use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Has a row once the catalog has every name. That of an upgraded database starts empty.
pub(crate) const CATALOG_COMPLETION_KEY: Bytes = Bytes::from_static(b"complete");

/// What the catalog knows of one name. Of two entries, the greater one wins.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NameEntry {
    pub name: String,
    /// The sequence that starts the epoch of an active name, or that of the vacant head of another.
    pub sequence: u64,
    pub state: NameState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum NameState {
    /// The head may have any contents.
    Active,
    /// The branch does not exist, and its log ends at `position`.
    Deleted {
        position: u64,
        /// The name needs no collection for one retention period from this time.
        time_ms: u64,
        /// The setting of the name itself.
        retention: Option<Duration>,
        /// That of the bounds.
        min_version: u64,
    },
    /// Like `Deleted`, with no readable version and nothing left to collect.
    Archived { position: u64 },
}

/// The key range of the entries in one [`NameState`], so that a scan reads no others.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Section {
    Active,
    Deleted,
    Archived,
}

impl NameEntry {
    /// Keeps a name active for good, because the sequence of its head has gone back.
    pub(crate) const RESTORED_SEQUENCE: u64 = u64::MAX;

    /// Returns the key of the empty row which shows that `name` has had an inactive entry with `sequence`.
    pub(crate) fn format_replaced_key(name: &str, sequence: u64) -> Bytes {
        format!("replaced/{sequence:x}/{name}").into()
    }
}

impl NameState {
    pub(crate) fn get_section(self) -> Section {
        match self {
            Self::Active => Section::Active,
            Self::Deleted { .. } => Section::Deleted,
            Self::Archived { .. } => Section::Archived,
        }
    }
}

impl Section {
    pub(crate) const ALL: [Self; 3] = [Self::Active, Self::Deleted, Self::Archived];

    pub(crate) fn get_key_prefix(self) -> &'static str {
        match self {
            Self::Active => "active/",
            Self::Deleted => "deleted/",
            Self::Archived => "archived/",
        }
    }
}
