//! Reads the log of the commits that one state descends from and another does not.

use zograph_commit::{Branch, LogEntry, Result};

use super::lineage::{Ancestor, Incarnation};
use crate::{CommitInfo, Database, history::describe_commit};

const LOG_PAGE_LENGTH: u64 = 1_000;

/// Consecutive commits of one incarnation, without its creation, which changes nothing.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct CommitRange {
    pub(super) incarnation: Incarnation,
    pub(super) last_version: u64,
    /// The version before the first commit.
    pub(super) after_version: u64,
}

impl CommitRange {
    /// Returns the commits after `known`, up to `ancestor`.
    pub(super) fn new(
        incarnation: &Incarnation,
        known: Option<Ancestor>,
        ancestor: Ancestor,
    ) -> Self {
        let after_version = known.map_or(incarnation.created_version, |known| known.version);
        Self { incarnation: incarnation.clone(), last_version: ancestor.version, after_version }
    }

    pub(super) fn count_commits(&self) -> u64 {
        self.last_version.saturating_sub(self.after_version)
    }
}

/// Reads the commits of a [`CommitRange`], newest first.
pub(super) struct CommitScanner {
    branch: Branch,
    unread_range: CommitRange,
    entries: std::vec::IntoIter<LogEntry>,
}

impl CommitScanner {
    pub(super) fn new(database: &Database, range: &CommitRange) -> Result<Self> {
        let branch = database.get_branch(&range.incarnation.branch)?;
        Ok(Self { branch, unread_range: range.clone(), entries: Default::default() })
    }

    /// Returns `None` after the oldest commit.
    pub(super) async fn read_previous(&mut self) -> Result<Option<CommitInfo>> {
        let entry = self.read_previous_entry().await?;
        entry.map(|it| describe_commit(&self.unread_range.incarnation.branch, it)).transpose()
    }

    /// Returns `None` after the oldest commit.
    pub(super) async fn read_previous_entry(&mut self) -> Result<Option<LogEntry>> {
        let range = &mut self.unread_range;
        while self.entries.len() == 0 && range.count_commits() > 0 {
            let length = range.count_commits().min(LOG_PAGE_LENGTH);
            let page = self.branch.read_log(Some(range.last_version + 1), length as usize).await?;
            range.last_version -= length;
            self.entries = page.into_iter();
        }
        Ok(self.entries.next())
    }
}
