//! Compares the catalog with its witnesses, and fills it again after `main` has been restored.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt, stream};
use zograph_store::{Store, boxed_future};

use super::{MAX_CONCURRENT_NAMES, NameSelection};
use crate::format::{NAME_TREE, NameEntry, NameState, Section};
use crate::name::LIST_PAGE_SIZE;
use crate::name_witness::{
    ACTIVATION_PREFIX, DEACTIVATION_PREFIX, WITNESS_PREFIX, Witness, format_activation_bound,
    format_deactivation_bound,
};
use crate::operations::{NameOperation, Request};
use crate::{MAIN_BRANCH, Node, Result, Snapshot};

pub(super) const ALL_ACTIVE_NAMES: NameSelection<'_> =
    NameSelection::Active { after: None, limit: usize::MAX };

/// Lists the witnesses under `prefix` whose keys are between `start_after` and `end`.
#[boxed_future]
async fn list_witnesses(
    store: &Store,
    prefix: &str,
    mut start_after: Option<String>,
    end: Option<String>,
) -> Result<Vec<Witness>> {
    let is_in_range = |key: &String| end.as_ref().is_none_or(|end| key < end);
    let limit = if end.is_some() { LIST_PAGE_SIZE } else { usize::MAX };
    let mut witnesses = Vec::new();
    loop {
        let page = store.list_page(prefix, start_after.as_deref(), limit).await?;
        let keys = page.iter().map(|object| &object.key).filter(|key| is_in_range(key));
        witnesses.extend(keys.filter_map(|key| Witness::parse_key(key)));
        start_after = page.get(limit - 1).map(|object| object.key.clone()).filter(is_in_range);
        if start_after.is_none() {
            return Ok(witnesses);
        }
    }
}

impl Snapshot {
    /// Returns whether the catalog has had the update that `witness` states.
    async fn satisfies_witness(&self, witness: &Witness) -> Result<bool> {
        let Some(entry) = self.find_name_entry(&witness.name).await? else { return Ok(false) };
        if witness.position.is_none() || entry.sequence <= witness.sequence {
            return Ok(entry.sequence >= witness.sequence);
        }
        // A deactivation stands for all earlier updates, so an entry from after a restore must not satisfy it.
        let key = NameEntry::format_replaced_key(&witness.name, witness.sequence);
        Ok(self.get(NAME_TREE, &key).await?.is_some())
    }

    /// Returns [`Self::satisfies_witness`] for each of `witnesses`.
    #[boxed_future]
    async fn check_witnesses(&self, witnesses: &[Witness]) -> Result<Vec<bool>> {
        let checks =
            stream::iter(0..witnesses.len()).map(|index| self.satisfies_witness(&witnesses[index]));
        checks.buffered(MAX_CONCURRENT_NAMES).try_collect().await
    }
}

impl Node {
    /// Lists the witnesses of the updates that `entries`, the result of `selection`, may lack. Its cost
    /// follows the selected names.
    #[boxed_future]
    pub(super) async fn list_unmatched_witnesses<'a>(
        &'a self,
        selection: NameSelection<'a>,
        entries: &'a [NameEntry],
    ) -> Result<Vec<Witness>> {
        let (start_after, end, min_position) = match selection {
            NameSelection::Active { after, limit } => {
                let last = entries.last().filter(|_| entries.len() >= limit);
                let end = last.map(|entry| format_activation_bound(&entry.name));
                (after.map(format_activation_bound), end, None)
            }
            NameSelection::Unarchived => (None, None, Some(0)),
            NameSelection::ChangedAfter(position) => (None, None, Some(position)),
        };
        let store = self.store();
        let mut witnesses = list_witnesses(store, ACTIVATION_PREFIX, start_after, end).await?;
        if let Some(position) = min_position {
            let start_after = Some(format_deactivation_bound(position));
            witnesses.extend(list_witnesses(store, DEACTIVATION_PREFIX, start_after, None).await?);
        }
        let known = BTreeMap::from_iter(entries.iter().map(|it| (it.name.as_str(), it)));
        witnesses.retain(|witness| {
            known.get(witness.name.as_str()).is_none_or(|entry| match witness.position {
                Some(_) => entry.sequence != witness.sequence,
                None => entry.state != NameState::Active,
            })
        });
        Ok(witnesses)
    }

    /// Returns whether one of `witnesses` shows that the catalog has lost an update.
    #[boxed_future]
    pub(super) async fn has_lost_updates<'a>(&'a self, witnesses: &'a [Witness]) -> Result<bool> {
        if witnesses.is_empty() {
            return Ok(false);
        }
        // This read follows the listing, so it has the entry of every listed deactivation.
        let check_all = |it: Snapshot| async move { it.check_witnesses(witnesses).await };
        let results = self.get_branch(MAIN_BRANCH)?.read_system_trees(check_all).await?;
        let check_witness = |(index, is_satisfied): (usize, bool)| async move {
            let witness: &Witness = &witnesses[index];
            match witness.position {
                Some(_) => Ok(!is_satisfied),
                // Also if it is satisfied: an epoch that finds this witness activates no entry.
                None => self.has_hidden_records(&witness.name).await,
            }
        };
        let checks = stream::iter(results.into_iter().enumerate()).map(check_witness);
        checks.buffer_unordered(MAX_CONCURRENT_NAMES).try_any(std::future::ready).await
    }

    /// Returns whether the catalog counts as complete, but has lost an update that `selection` needs.
    #[boxed_future]
    pub async fn is_catalog_outdated<'a>(&'a self, selection: NameSelection<'a>) -> Result<bool> {
        let Some(entries) = self.read_catalog(selection).await? else { return Ok(false) };
        self.has_lost_updates(&self.list_unmatched_witnesses(selection, &entries).await?).await
    }

    /// Enters every stored name again. Until that has ended, other operations list the store.
    #[boxed_future]
    pub async fn rebuild_catalog(&self) -> Result<()> {
        tracing::warn!("`main` was restored to an earlier state; rebuilding the catalog of names");
        let witnesses = list_witnesses(self.store(), DEACTIVATION_PREFIX, None, None).await?;
        self.get_branch(MAIN_BRANCH)?.submit(Request::Names(NameOperation::Invalidate)).await?;
        // The new entries are active, so they do not satisfy these.
        self.store().delete(witnesses.iter().map(Witness::format_key).collect()).await?;
        self.complete_catalog().await
    }

    /// Leaves one witness for each active name, and one for the last deactivation. A state of `main` that
    /// lacks an earlier update lacks that one too. Witnesses that the catalog does not satisfy stay.
    #[boxed_future]
    pub async fn compact_witnesses(&self) -> Result<()> {
        let store = self.store();
        let stored = &BTreeSet::from_iter(list_witnesses(store, WITNESS_PREFIX, None, None).await?);
        let last_position = stored.iter().filter_map(|it| it.position).max().unwrap_or(0);
        let compare_witnesses = |snapshot: Snapshot| async move {
            let selection = NameSelection::ChangedAfter(last_position.saturating_sub(1));
            let (active, deleted, archived) = futures::try_join!(
                snapshot.scan_name_entries(Section::Active, ALL_ACTIVE_NAMES),
                snapshot.scan_name_entries(Section::Deleted, selection),
                snapshot.scan_name_entries(Section::Archived, selection),
            )?;
            let last = deleted.iter().chain(&archived).max_by_key(|(position, _)| position);
            let create_witness = |(position, entry): &(u64, NameEntry)| {
                Witness::new(entry, (entry.state != NameState::Active).then_some(*position))
            };
            let required = BTreeSet::from_iter(active.iter().chain(last).map(create_witness));
            let others = Vec::from_iter(stored - &required);
            let results = snapshot.check_witnesses(&others).await?;
            let redundant = others.iter().zip(results).filter(|&(_, is_satisfied)| is_satisfied);
            Ok((&required - stored, Vec::from_iter(redundant.map(|(it, _)| it.format_key()))))
        };
        let (missing, redundant_keys) =
            self.get_branch(MAIN_BRANCH)?.read_system_trees(compare_witnesses).await?;
        let puts = stream::iter(missing).map(|it| async move { it.put_object(store).await });
        puts.buffer_unordered(MAX_CONCURRENT_NAMES).try_collect::<()>().await?;
        Ok(store.delete(redundant_keys).await?)
    }
}
