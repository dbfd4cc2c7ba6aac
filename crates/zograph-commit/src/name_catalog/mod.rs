//! The catalog of names, which lets operations on a whole database skip the deleted branches.
//!
//! It is a system tree of `main`, so it has checksums, history and backups like any other data. Its
//! invariant: a name with a record has an entry, and an entry that is not active has the position of
//! the name's head, which is not live. See `journal/name-catalog.md`.

mod hidden_names;
mod repair;

use std::collections::BTreeSet;

use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use zograph_store::{StoreError, boxed_future};
use zograph_table::{KeyRange, Layer, ScanOptions};

use crate::format::{CATALOG_COMPLETION_KEY, NAME_TREE, NameEntry, NameState, Section, decode_row};
use crate::operations::{NameOperation, Request};
use crate::{Branch, BranchName, ErrorCode, MAIN_BRANCH, Node, Result, Snapshot};

const MAX_ENTRIES_PER_REQUEST: usize = 1000;
const MAX_CONCURRENT_NAMES: usize = 256;

/// Chooses entries of the catalog.
#[derive(Clone, Copy)]
pub enum NameSelection<'a> {
    /// Up to `limit` active names after `after`.
    Active { after: Option<&'a str>, limit: usize },
    /// The names that may have readable versions.
    Unarchived,
    /// The active names, and the others whose entry was written after this position of `main`.
    ChangedAfter(u64),
}

/// Any other entry of `name` is greater.
fn create_initial_entry(name: String) -> NameEntry {
    NameEntry { name, sequence: 0, state: NameState::Active }
}

impl Snapshot {
    async fn has_complete_catalog(&self) -> Result<bool> {
        Ok(self.get_row::<()>(NAME_TREE, &CATALOG_COMPLETION_KEY).await?.is_some())
    }

    async fn find_name_entry(&self, name: &str) -> Result<Option<NameEntry>> {
        let keys = Section::ALL.map(|it| BranchName::format_key(it.get_key_prefix(), name));
        let reads = keys.iter().map(|key| self.get_row::<NameEntry>(NAME_TREE, key.as_bytes()));
        Ok(try_join_all(reads).await?.into_iter().flatten().next())
    }

    /// Whether listings of this state of `main` read the head of `name`.
    pub async fn is_name_listed(&self, name: &str) -> Result<bool> {
        let entry = self.find_name_entry(name).await?;
        Ok(entry.is_some_and(|it| it.state == NameState::Active)
            || !self.has_complete_catalog().await?)
    }

    /// Returns each entry after the position of the record that has written it.
    async fn scan_name_entries(
        &self,
        section: Section,
        selection: NameSelection<'_>,
    ) -> Result<Vec<(u64, NameEntry)>> {
        let prefix = section.get_key_prefix();
        let (mut keys, mut options) =
            (KeyRange::with_prefix(prefix.as_bytes()), ScanOptions::default());
        match (selection, section) {
            (NameSelection::Active { after, limit }, Section::Active) => {
                keys = keys
                    .after(BranchName::format_key(prefix, after.unwrap_or_default()).as_bytes());
                options.limit_hint = Some(limit);
            }
            (_, Section::Active) | (NameSelection::Unarchived, Section::Deleted) => {}
            (NameSelection::ChangedAfter(position), _) => options.changed_after = Some(position),
            _ => return Ok(Vec::new()),
        }
        let limit = options.limit_hint.unwrap_or(usize::MAX);
        let rows = self.scan(NAME_TREE, keys, options).collect_entries(limit, usize::MAX).await?;
        let values = rows.into_iter().filter_map(|row| Some((row.version, row.value?)));
        values.map(|(position, it)| Ok((position, decode_row("catalog of names", &it)?))).collect()
    }
}

impl Node {
    /// Returns the entries of `selection`, without `main`; `None` if the catalog is not complete yet.
    #[boxed_future]
    pub async fn read_catalog<'a>(
        &'a self,
        selection: NameSelection<'a>,
    ) -> Result<Option<Vec<NameEntry>>> {
        let read_entries = |snapshot: Snapshot| async move {
            if !snapshot.has_complete_catalog().await? {
                return Ok(None);
            }
            let scans = Section::ALL.map(|section| snapshot.scan_name_entries(section, selection));
            Ok(Some(try_join_all(scans).await?.into_iter().flatten().map(|(_, it)| it).collect()))
        };
        match self.get_branch(MAIN_BRANCH)?.read_system_trees(read_entries).await {
            Err(error) if error.code == ErrorCode::NotFound => {
                self.check_database().await.map(|_| None)
            }
            entries => entries,
        }
    }

    /// Like [`read_catalog`](Self::read_catalog), with `main`, and in the order of listings. Without a
    /// complete, current and intact catalog, every stored name counts as active.
    #[boxed_future]
    pub async fn select_names<'a>(
        &'a self,
        selection: NameSelection<'a>,
    ) -> Result<Vec<NameEntry>> {
        let mut entries = match self.read_current_catalog(selection).await {
            Ok(Some(entries)) => entries,
            Err(error) if error.code != ErrorCode::Damaged => return Err(error),
            _ => self.create_initial_entries().await?,
        };
        entries.push(create_initial_entry(MAIN_BRANCH.to_owned()));
        let escape_name = |name: &str| BranchName::format_key("", name);
        entries.sort_by_cached_key(|entry| escape_name(&entry.name));
        if let NameSelection::Active { after, limit } = selection {
            let after = escape_name(after.unwrap_or_default());
            entries.drain(..entries.partition_point(|entry| escape_name(&entry.name) <= after));
            entries.truncate(limit);
        }
        Ok(entries)
    }

    /// Like [`read_catalog`](Self::read_catalog), but also `None` if the catalog has lost an update.
    async fn read_current_catalog(
        &self,
        selection: NameSelection<'_>,
    ) -> Result<Option<Vec<NameEntry>>> {
        let Some(mut entries) = self.read_catalog(selection).await? else { return Ok(None) };
        let witnesses = self.list_unmatched_witnesses(selection, &entries).await?;
        if self.has_lost_updates(&witnesses).await? {
            return Ok(None);
        }
        if let NameSelection::Active { .. } = selection {
            // A repair may have entered one of these names since `entries` were read.
            let names = BTreeSet::from_iter(witnesses.into_iter().map(|witness| witness.name));
            entries.extend(names.into_iter().map(create_initial_entry));
        }
        Ok(Some(entries))
    }

    /// Returns the number of rows in the largest run of the catalog.
    pub(crate) async fn estimate_name_count(&self) -> Result<usize> {
        self.check_database().await?;
        let (_, snapshot) = self.get_branch(MAIN_BRANCH)?.read_state().await?;
        let count_rows =
            |layer: &Layer| if let Layer::Run(run) = layer { run.row_count() } else { 0 };
        Ok(snapshot.get_layers(NAME_TREE).iter().map(count_rows).max().unwrap_or(0) as usize)
    }

    async fn create_initial_entries(&self) -> Result<Vec<NameEntry>> {
        let names = self.list_branch_names(None, usize::MAX).await?;
        let names = names.iter().map(ToString::to_string).filter(|name| name != MAIN_BRANCH);
        Ok(names.map(create_initial_entry).collect())
    }

    /// Enters the stored names if the catalog is incomplete, as it is after the upgrade to format 3. Any
    /// name that the listing misses is newer, and has entered by itself.
    #[boxed_future]
    pub async fn complete_catalog(&self) -> Result<()> {
        let main = self.get_branch(MAIN_BRANCH)?;
        if main.read_system_trees(|it| async move { it.has_complete_catalog().await }).await? {
            return Ok(());
        }
        for entries in self.create_initial_entries().await?.chunks(MAX_ENTRIES_PER_REQUEST) {
            main.submit(Request::Names(NameOperation::Update(entries.to_vec()))).await?;
            let repair_entry = |index: usize| self.repair_name_entry(&entries[index].name);
            let repairs = stream::iter(0..entries.len()).map(repair_entry);
            repairs.buffer_unordered(MAX_CONCURRENT_NAMES).try_collect::<()>().await?;
        }
        main.submit(Request::Names(NameOperation::Complete)).await.map(drop)
    }

    /// If the catalog hides records of `name`, returns the sequence of an activation that replaces its
    /// entry. That happens after `main` alone, or the name alone, has been restored to an earlier state.
    #[boxed_future]
    async fn find_repair_sequence(&self, name: &str) -> Result<Option<u64>> {
        let branch = self.get_branch(name)?;
        let stored = branch.read_head().await?;
        let Some(stored) = stored.filter(|it| name != MAIN_BRANCH && it.head.state.position > 0)
        else {
            return Ok(None);
        };
        let read_entry = |snapshot: Snapshot| async move {
            match snapshot.find_name_entry(name).await? {
                None => Ok((None, snapshot.has_complete_catalog().await?)),
                entry => Ok((entry, true)),
            }
        };
        let (entry, is_complete) =
            self.get_branch(MAIN_BRANCH)?.read_system_trees(read_entry).await?;
        let head = &stored.head;
        let Some(entry) = entry else { return Ok(is_complete.then_some(head.epoch.sequence)) };
        let (NameState::Deleted { position, .. } | NameState::Archived { position }) = entry.state
        else {
            return Ok(None);
        };
        if head.sequence < entry.sequence {
            // The name may have been deactivated since the read of `head`.
            let is_restored = branch.read_existing_head().await?.head.sequence < entry.sequence;
            return Ok(is_restored.then_some(NameEntry::RESTORED_SEQUENCE));
        }
        let sequence = Some(head.epoch.sequence).filter(|sequence| *sequence > entry.sequence);
        let is_hidden = head.state.position != position || head.state.control.is_live;
        Ok(is_hidden.then_some(sequence.unwrap_or(NameEntry::RESTORED_SEQUENCE)))
    }

    async fn has_hidden_records(&self, name: &str) -> Result<bool> {
        Ok(self.find_repair_sequence(name).await?.is_some())
    }

    /// Activates the entry of `name` if it hides records of that name.
    #[boxed_future]
    pub async fn repair_name_entry(&self, name: &str) -> Result<()> {
        let Some(sequence) = self.find_repair_sequence(name).await? else { return Ok(()) };
        self.get_branch(name)?.0.heads.activate_entry(sequence).await.map(drop)
    }

    /// Fails with `Damaged` if the catalog hides records of `branch`.
    #[boxed_future]
    pub async fn verify_name_entry(&self, branch: &Branch) -> Result<()> {
        if !self.has_hidden_records(branch.name().as_str()).await? {
            return Ok(());
        }
        let reason = "the catalog of names lacks its latest state; a `gc` of this branch enters it";
        Err(StoreError::damaged(branch.name().head_key(), reason).into())
    }
}
