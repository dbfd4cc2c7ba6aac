//! The catalog of names, which lets operations on a whole database skip the deleted branches.
//!
//! It is a system tree of `main`, so it has checksums, history and backups like any other data. Its
//! invariant: a name with a record has an entry, and an entry that is not active has the position of
//! the name's head, which is not live. See `journal/name-catalog.md`.

use futures::future::try_join_all;
use zograph_store::{StoreError, boxed_future};
use zograph_table::{KeyRange, ScanOptions};

use crate::format::{CATALOG_COMPLETION_KEY, NAME_TREE, NameEntry, NameState, Section, decode_row};
use crate::operations::{NameOperation, Request};
use crate::{Branch, BranchName, ErrorCode, MAIN_BRANCH, Node, Result, Snapshot};

const MAX_ENTRIES_PER_REQUEST: usize = 1000;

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

impl Snapshot {
    async fn has_complete_catalog(&self) -> Result<bool> {
        Ok(self.get_row::<()>(NAME_TREE, &CATALOG_COMPLETION_KEY).await?.is_some())
    }

    async fn scan_name_entries(
        &self,
        section: Section,
        selection: NameSelection<'_>,
    ) -> Result<Vec<NameEntry>> {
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
        let values = rows.into_iter().filter_map(|row| row.value);
        values.map(|value| Ok(decode_row("catalog of names", &value)?)).collect()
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
            Ok(Some(try_join_all(scans).await?.concat()))
        };
        match self.get_branch(MAIN_BRANCH)?.read_system_trees(read_entries).await {
            Err(error) if error.code == ErrorCode::NotFound => {
                self.check_database().await.map(|_| None)
            }
            entries => entries,
        }
    }

    /// Like [`read_catalog`](Self::read_catalog), with `main`, and in the order of listings. Without a
    /// complete catalog, every stored name counts as active.
    #[boxed_future]
    pub async fn select_names<'a>(
        &'a self,
        selection: NameSelection<'a>,
    ) -> Result<Vec<NameEntry>> {
        let mut entries = match self.read_catalog(selection).await? {
            Some(entries) => entries,
            None => self.create_initial_entries().await?,
        };
        entries.push(NameEntry {
            name: MAIN_BRANCH.to_owned(),
            sequence: 0,
            state: NameState::Active,
        });
        let escape_name = |name: &str| BranchName::format_key("", name);
        entries.sort_by_cached_key(|entry| escape_name(&entry.name));
        if let NameSelection::Active { after, limit } = selection {
            let after = escape_name(after.unwrap_or_default());
            entries.drain(..entries.partition_point(|entry| escape_name(&entry.name) <= after));
            entries.truncate(limit);
        }
        Ok(entries)
    }

    /// Any other entry of the same name is greater than one of these.
    async fn create_initial_entries(&self) -> Result<Vec<NameEntry>> {
        let names = self.list_branch_names(None, usize::MAX).await?;
        let names = names.iter().map(ToString::to_string).filter(|name| name != MAIN_BRANCH);
        Ok(names.map(|name| NameEntry { name, sequence: 0, state: NameState::Active }).collect())
    }

    /// Enters the names from before the upgrade to format 3, unless that has been done. Any name
    /// that the listing misses is newer, and has entered by itself.
    #[boxed_future]
    pub async fn complete_catalog(&self) -> Result<()> {
        let main = self.get_branch(MAIN_BRANCH)?;
        if main.read_system_trees(|it| async move { it.has_complete_catalog().await }).await? {
            return Ok(());
        }
        for entries in self.create_initial_entries().await?.chunks(MAX_ENTRIES_PER_REQUEST) {
            main.submit(Request::Names(NameOperation::Update(entries.to_vec()))).await?;
        }
        main.submit(Request::Names(NameOperation::Complete)).await.map(drop)
    }

    /// Fails with `Damaged` if the catalog hides records of `branch`, as it does after `main` alone
    /// has been restored to an earlier state.
    #[boxed_future]
    pub async fn verify_name_entry(&self, branch: &Branch) -> Result<()> {
        let name = branch.name().as_str();
        let position = branch.read_head().await?.map_or(0, |stored| stored.head.state.position);
        let check_entry = |snapshot: Snapshot| async move {
            let keys = Section::ALL.map(|it| BranchName::format_key(it.get_key_prefix(), name));
            let reads =
                keys.iter().map(|key| snapshot.get_row::<NameEntry>(NAME_TREE, key.as_bytes()));
            Ok(match try_join_all(reads).await?.into_iter().flatten().next().map(|it| it.state) {
                Some(NameState::Active) => true,
                Some(
                    NameState::Deleted { position: end, .. }
                    | NameState::Archived { position: end },
                ) => end >= position,
                None => !snapshot.has_complete_catalog().await?,
            })
        };
        if name == MAIN_BRANCH
            || position == 0
            || self.get_branch(MAIN_BRANCH)?.read_system_trees(check_entry).await?
        {
            return Ok(());
        }
        let reason = "the catalog of names lacks its latest state; a `gc` of this branch enters it";
        Err(StoreError::damaged(branch.name().head_key(), reason).into())
    }
}
