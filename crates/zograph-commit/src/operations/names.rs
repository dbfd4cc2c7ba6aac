//! Updates of the catalog of names, which the committer of `main` decides.

use bytes::Bytes;
use futures::future::try_join_all;
use serde::{Deserialize, Serialize};

use crate::format::{
    CATALOG_COMPLETION_KEY, NAME_TREE, NameEntry, NameState, OpenJob, Section, encode_row,
};
use crate::{BranchName, Result, Transaction};

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum NameOperation {
    /// Stores each entry unless its name has a greater one, so updates may be delayed or repeated.
    /// The result is a list of [`Deactivation`].
    Update(Vec<NameEntry>),
    Complete,
    /// Makes the catalog incomplete.
    Invalidate,
}

/// An update that has replaced an active entry with an inactive one, or an activation that has lost
/// to an inactive entry.
#[derive(Serialize, Deserialize)]
pub(crate) struct Deactivation {
    /// The sequence of the entry that the update has found.
    pub(crate) replaced_sequence: u64,
    /// The position of `main` at which the entry was last read as active.
    pub(crate) position: u64,
}

impl NameOperation {
    pub(super) async fn decide(&self, transaction: &mut Transaction) -> Result<Bytes> {
        match self {
            Self::Update(entries) => {
                let mut deactivations = Vec::new();
                for entry in entries {
                    deactivations.extend(update_entry(entry, transaction).await?);
                }
                return Ok(encode_row(&deactivations));
            }
            Self::Complete => complete_catalog(transaction),
            Self::Invalidate => transaction.delete(NAME_TREE, CATALOG_COMPLETION_KEY),
        }
        Ok(Bytes::new())
    }
}

pub(super) fn complete_catalog(transaction: &mut Transaction) {
    transaction.put(NAME_TREE, CATALOG_COMPLETION_KEY, Bytes::new());
}

async fn update_entry(
    entry: &NameEntry,
    transaction: &mut Transaction,
) -> Result<Option<Deactivation>> {
    // That backup may have read an earlier head of the name, and copies this catalog with it.
    let jobs = &transaction.snapshot().get_control().jobs;
    if entry.state != NameState::Active && jobs.iter().any(OpenJob::is_backup_reading_heads) {
        return Ok(None);
    }
    let format_key =
        |section: Section| BranchName::format_key(section.get_key_prefix(), &entry.name);
    let keys = Section::ALL.map(format_key);
    let reads = keys.iter().map(|key| transaction.get_row::<NameEntry>(NAME_TREE, key.as_bytes()));
    let previous = try_join_all(reads).await?.into_iter().flatten().next();
    let position = transaction.snapshot().position();
    if let Some(previous) = &previous {
        if previous >= entry {
            let is_hidden = entry.state == NameState::Active && previous.state != NameState::Active;
            let replaced_sequence = previous.sequence;
            return Ok(is_hidden.then_some(Deactivation { replaced_sequence, position }));
        }
        transaction.delete(NAME_TREE, format_key(previous.state.get_section()).into());
        if previous.state != NameState::Active {
            let key = NameEntry::format_replaced_key(&entry.name, previous.sequence);
            transaction.put(NAME_TREE, key, Bytes::new());
        }
    }
    transaction.put(NAME_TREE, format_key(entry.state.get_section()).into(), encode_row(entry));
    Ok(previous
        .filter(|it| it.state == NameState::Active && entry.state != NameState::Active)
        .map(|it| Deactivation { replaced_sequence: it.sequence, position }))
}
