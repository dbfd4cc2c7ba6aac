//! The identity of a database, which every head repeats.

use std::fmt;

use serde::{Deserialize, Serialize};
use zograph_store::{KeyNamespace, Runtime};

/// The objects that a backup puts or deletes, and that another database would rely on.
const NAMESPACED_PREFIXES: &[&str] = &[
    "data/",
    "intents/",
    "branch-heads/",
    "branch-markers/",
    "name-witnesses/",
    "unpublished-names/",
    "access/tokens",
    "backup/",
    "backup-attempts/",
];

/// Distinguishes a database from any other that has had, or will have, the same store URL.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DatabaseId {
    pub(super) nonce: [u8; 16],
    pub(super) origin: Origin,
}

/// How a database got its ID.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Origin {
    #[default]
    Creation,
    Upgrade,
    /// A copy whose first backup had format 2. Holds the nonce of the source.
    Copy([u8; 16]),
    /// A copy whose keys have its own nonce. Holds the nonce of the source.
    NamespacedCopy([u8; 16]),
}

impl DatabaseId {
    /// Starts the segment that the keys of a copy have.
    pub(crate) const SEGMENT_PREFIX: &str = "copy-";

    pub(crate) fn generate(runtime: &Runtime) -> Self {
        let nonce = u128::from(runtime.generate_u64()) << 64 | u128::from(runtime.generate_u64());
        Self { nonce: nonce.to_be_bytes(), origin: Origin::Creation }
    }

    pub(crate) fn generate_for_upgrade(runtime: &Runtime) -> Self {
        Self { origin: Origin::Upgrade, ..Self::generate(runtime) }
    }

    pub(crate) fn generate_for_copy(runtime: &Runtime, source: Self) -> Self {
        Self { origin: Origin::NamespacedCopy(source.nonce), ..Self::generate(runtime) }
    }

    /// Whether the database was created in format 1, which had no IDs.
    pub fn is_upgraded(&self) -> bool {
        self.origin == Origin::Upgrade
    }

    /// Whether the database was created as a copy of another.
    pub fn is_copy(&self) -> bool {
        matches!(self.origin, Origin::Copy(_) | Origin::NamespacedCopy(_))
    }

    /// Whether the database was created as a copy of `source`.
    pub fn is_copy_of(&self, source: Self) -> bool {
        [Origin::Copy(source.nonce), Origin::NamespacedCopy(source.nonce)].contains(&self.origin)
    }

    /// The namespace of the database's keys. A copy needs one, because all copies of a source have
    /// the same file IDs.
    pub fn get_key_namespace(&self) -> Option<KeyNamespace> {
        matches!(self.origin, Origin::NamespacedCopy(_)).then(|| KeyNamespace {
            segment: format!("{}{self}", Self::SEGMENT_PREFIX),
            prefixes: NAMESPACED_PREFIXES,
        })
    }
}

impl fmt::Display for DatabaseId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.nonce))
    }
}
