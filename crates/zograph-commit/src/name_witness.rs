//! Empty objects whose keys show what the catalog of names must contain.
//!
//! The catalog is part of `main`, so it cannot reveal that `main` has been restored to an earlier state.
//! Witnesses do: each active name has one, and a deactivation replaces it with one that any later
//! deactivation makes redundant. No key is used twice, and a lost witness changes no answer.

use zograph_store::{Store, encode_object};

use crate::format::NameEntry;
use crate::{BranchName, Result};

pub(crate) const WITNESS_PREFIX: &str = "name-witnesses/";
pub(crate) const ACTIVATION_PREFIX: &str = "name-witnesses/active/";
pub(crate) const DEACTIVATION_PREFIX: &str = "name-witnesses/inactive/";

/// States that the entry of `name` has `sequence` or a greater one.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Witness {
    pub(crate) name: String,
    pub(crate) sequence: u64,
    /// For a deactivation, a position of `main` that is not after it. That witness is put after the
    /// commit of its entry. The witness of an activation is put concurrently, so it may have no entry.
    pub(crate) position: Option<u64>,
}

/// Encodes `name` in the order of listings, and without `-`, which precedes every other character.
fn encode_name(name: &str) -> String {
    BranchName::format_key("", name).replace('-', ".")
}

/// Returns a key that follows the activations of `name` and precedes those of all later names.
pub(crate) fn format_activation_bound(name: &str) -> String {
    format!("{ACTIVATION_PREFIX}{}-g", encode_name(name))
}

/// Returns a key that precedes the deactivations from `position` on.
pub(crate) fn format_deactivation_bound(position: u64) -> String {
    format!("{DEACTIVATION_PREFIX}{position:016x}")
}

/// Returns whether `name` has the witness of an activation. No listing omits such a name.
pub(crate) async fn has_activation_witness(store: &Store, name: &BranchName) -> Result<bool> {
    let prefix = format!("{ACTIVATION_PREFIX}{}-", encode_name(name.as_str()));
    Ok(!store.list_page(&prefix, None, 1).await?.is_empty())
}

impl Witness {
    pub(crate) fn new(entry: &NameEntry, position: Option<u64>) -> Self {
        Self { name: entry.name.clone(), sequence: entry.sequence, position }
    }

    pub(crate) fn format_key(&self) -> String {
        let prefix = match self.position {
            Some(position) => format_deactivation_bound(position) + "-",
            None => ACTIVATION_PREFIX.to_owned(),
        };
        format!("{prefix}{}-{:x}", encode_name(&self.name), self.sequence)
    }

    /// The inverse of [`format_key`](Self::format_key); `None` for any key that it cannot produce.
    pub(crate) fn parse_key(key: &str) -> Option<Self> {
        let mut fields = key.rsplit_once('/')?.1.rsplit('-');
        let sequence = u64::from_str_radix(fields.next()?, 16).ok()?;
        let name = BranchName::parse_key("", &fields.next()?.replace('.', "-"))?.to_string();
        let position = fields.next().and_then(|text| u64::from_str_radix(text, 16).ok());
        Some(Self { name, sequence, position }).filter(|witness| witness.format_key() == key)
    }

    pub(crate) async fn put_object(&self, store: &Store) -> Result<()> {
        Ok(store.put_immutable(&self.format_key(), encode_object(&())).await?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_are_parsed_and_have_the_order_of_listings() {
        let mut names = ["a", "a-", "a-b", "a0", "a/b", "a_", "ab", "--", "A", "a.b"];
        names.sort_by_key(|name| BranchName::format_key("", name));
        let mut keys = Vec::new();
        for name in names {
            let witness = Witness { name: name.to_owned(), sequence: 255, position: None };
            keys.extend([witness.format_key(), format_activation_bound(name)]);
            for witness in [witness.clone(), Witness { position: Some(17), ..witness }] {
                assert_eq!(Witness::parse_key(&witness.format_key()), Some(witness));
            }
        }
        assert!(keys.is_sorted(), "{keys:?}");
    }
}
