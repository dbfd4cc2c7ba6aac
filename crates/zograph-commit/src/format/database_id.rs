//! The identity of a database, which every head repeats.

use std::fmt;

use serde::{Deserialize, Serialize};
use zograph_store::Runtime;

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
    /// Holds the nonce of the source.
    Copy([u8; 16]),
}

impl DatabaseId {
    pub(crate) fn generate(runtime: &Runtime) -> Self {
        let nonce = u128::from(runtime.generate_u64()) << 64 | u128::from(runtime.generate_u64());
        Self { nonce: nonce.to_be_bytes(), origin: Origin::Creation }
    }

    pub(crate) fn generate_for_upgrade(runtime: &Runtime) -> Self {
        Self { origin: Origin::Upgrade, ..Self::generate(runtime) }
    }

    pub(crate) fn generate_for_copy(runtime: &Runtime, source: Self) -> Self {
        Self { origin: Origin::Copy(source.nonce), ..Self::generate(runtime) }
    }

    /// Whether the database was created in format 1, which had no IDs.
    pub fn is_upgraded(&self) -> bool {
        self.origin == Origin::Upgrade
    }

    /// Whether the database was created as a copy of another.
    pub fn is_copy(&self) -> bool {
        matches!(self.origin, Origin::Copy(_))
    }

    /// Whether the database was created as a copy of `source`.
    pub fn is_copy_of(&self, source: Self) -> bool {
        self.origin == Origin::Copy(source.nonce)
    }
}

impl fmt::Display for DatabaseId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:032x}", u128::from_be_bytes(self.nonce))
    }
}
