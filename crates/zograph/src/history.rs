//! The commit log.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_commit::{
    Branch, Error, ErrorCode, LogEntry, Result, Snapshot, Transaction,
    format::{decode_row, encode_row},
};
use zograph_store::deserialize_counter;

use crate::{
    CommitInfo, CommitKind, Database, LogRequest, LogResponse, Metadata,
    cursor::{CursorCommits, decode_cursor_with_commits, encode_cursor},
    limits::{DEFAULT_LIST_PAGE_LENGTH, MAX_RESPONSE_BYTES, resolve_page_length},
    response_memory::ResponseReservation,
};

/// The entries that a page of the log reads at once, and the size at which it reads no more.
const MAX_RANGE_LENGTH: usize = 1_024;
const MAX_RANGE_BYTES: usize = 256 << 10;

/// Starts the details of a log entry that has an attachment. No [`CommitKind`] is encoded as this.
const ATTACHMENT_MARKER: u8 = 0x7f;

/// One version of one branch, which names one state forever.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Revision {
    pub(crate) branch: String,
    #[serde(deserialize_with = "deserialize_counter")]
    pub(crate) version: u64,
}

impl std::fmt::Display for Revision {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{}@{}", self.branch, self.version)
    }
}

/// What the log records about a commit besides its write ID, author, message and time.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct CommitDetails {
    pub(crate) kind: CommitKind,
    /// The names of the changed tables.
    pub(crate) tables: Vec<String>,
    /// The state that was forked, merged, reverted or restored.
    pub(crate) source: Option<Revision>,
}

impl CommitDetails {
    pub(crate) fn new(kind: CommitKind, tables: Vec<String>) -> Self {
        Self { kind, tables, source: None }
    }

    /// Stores these details in the log entry of `transaction`.
    pub(crate) fn attach(&self, transaction: &mut Transaction) {
        transaction.set_log_details(encode_row(self));
    }

    /// Like [`Self::attach`], with an `attachment` that only later jobs read.
    pub(crate) fn attach_with(&self, attachment: &Bytes, transaction: &mut Transaction) {
        transaction.set_log_details(encode_row(&(ATTACHMENT_MARKER, attachment, self)));
    }

    pub(crate) fn find_attachment(transaction: &Transaction) -> Option<&[u8]> {
        split_attachment(transaction.get_log_details()).0
    }

    /// Gives the details that `transaction` already has this `attachment`.
    pub(crate) fn replace_attachment(attachment: &Bytes, transaction: &mut Transaction) {
        let details = split_attachment(transaction.get_log_details()).1;
        let encoded = [&encode_row(&(ATTACHMENT_MARKER, attachment)), details].concat();
        transaction.set_log_details(encoded.into());
    }

    /// Returns the kind of the commit `entry`, and its attachment.
    pub(crate) fn decode_attachment(entry: &LogEntry) -> Result<(CommitKind, Option<&[u8]>)> {
        Ok((Self::decode(&entry.details)?.0.kind, split_attachment(&entry.details).0))
    }

    /// Also returns the metadata, which follows the details if there is any.
    pub(crate) fn decode(details: &[u8]) -> Result<(Self, Metadata)> {
        let encoded = split_attachment(details).1;
        match postcard::take_from_bytes(encoded) {
            _ if encoded.is_empty() => Ok(Default::default()),
            Ok((details, [])) => Ok((details, Metadata::new())),
            _ => Ok(decode_row("log entry", encoded)?),
        }
    }
}

/// Returns the attachment of `details`, and what follows it.
fn split_attachment(details: &[u8]) -> (Option<&[u8]>, &[u8]) {
    match details.strip_prefix(&[ATTACHMENT_MARKER]).map(postcard::take_from_bytes) {
        Some(Ok((attachment, remainder))) => (Some(attachment), remainder),
        _ => (None, details),
    }
}

/// Formats a time in milliseconds since 1970 as RFC 3339.
pub(crate) fn format_time(time_ms: u64) -> String {
    let time =
        i64::try_from(time_ms).ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    format!("{:.3}", time.unwrap_or(jiff::Timestamp::MAX))
}

pub(crate) fn describe_commit(branch: &str, entry: LogEntry) -> Result<CommitInfo> {
    let (CommitDetails { kind, tables, source }, metadata) = CommitDetails::decode(&entry.details)?;
    let (source, source_version) = source.map(|source| (source.branch, source.version)).unzip();
    Ok(CommitInfo {
        branch: branch.to_owned(),
        version: entry.version,
        write_id: entry.write_id,
        author: entry.author,
        message: entry.message,
        time: format_time(entry.time_ms),
        tables,
        kind,
        metadata,
        source,
        source_version,
    })
}

impl CommitInfo {
    /// Estimates the memory of this commit in a response.
    pub(crate) fn estimate_bytes(&self) -> usize {
        let metadata = self.metadata.iter().flat_map(|(key, value)| [key, value]);
        let texts = self.tables.iter().chain(&self.message).chain(&self.author).chain(metadata);
        let texts = texts.chain([&self.branch, &self.write_id]);
        size_of::<Self>() + texts.map(|text| size_of::<String>() + text.len()).sum::<usize>()
    }

    /// Returns the state before this commit. For a branch's creation, that is in its source,
    /// which counts only with `ancestors`.
    pub(crate) fn get_parent(&self, ancestors: bool) -> Option<Revision> {
        if self.kind != CommitKind::CreateBranch {
            return Some(Revision { branch: self.branch.clone(), version: self.version - 1 });
        }
        let (branch, version) = self.source.clone().zip(self.source_version)?;
        ancestors.then_some(Revision { branch, version })
    }
}

/// Returns the newest `limit` entries of a log below `before_version`, or fewer if they are large.
/// Without one, it starts at the latest version, and requires that the branch exists.
pub(crate) async fn read_log_entries(
    branch: &Branch,
    before_version: Option<u64>,
    limit: usize,
) -> Result<Vec<LogEntry>> {
    let read = |snapshot: Snapshot| async move {
        snapshot.read_log_within(before_version, limit, MAX_RANGE_BYTES).await
    };
    match before_version {
        Some(_) => branch.read_system_trees(read).await,
        None => branch.read(None, read).await,
    }
}

impl Database {
    /// Returns a page of the log, which ends at the branch's creation unless `ancestors` is set.
    pub async fn get_log(&self, request: LogRequest) -> Result<LogResponse> {
        let limit = resolve_page_length(request.limit, DEFAULT_LIST_PAGE_LENGTH)?;
        let scope = self.create_cursor_scope(("log", &request.branch, request.ancestors)).await?;
        let cursor = decode_cursor_with_commits::<Revision>(&scope, request.cursor.as_deref())?;
        let (mut branch, mut version) = match cursor {
            Some((revision, commits)) => {
                self.check_cursor_revision(&commits, &revision).await?;
                (revision.branch, Some(revision.version))
            }
            None => (request.branch.clone(), None),
        };
        let (mut commits, mut byte_count) = (Vec::new(), 0);
        let mut reservation = ResponseReservation::default();
        loop {
            // Anyone can compute a cursor, so the answer must not depend on whether `branch` exists.
            if !self.is_readable(&branch) {
                let message = format!(
                    "the log continues in branch {branch:.256}, which needs the read right"
                );
                return Err(Error::new(ErrorCode::Forbidden, message));
            }
            let before_version = version.map(|version| version.saturating_add(1));
            let entry_count = (limit - commits.len()).min(MAX_RANGE_LENGTH);
            let mut next = None;
            for entry in
                read_log_entries(&self.get_branch(&branch)?, before_version, entry_count).await?
            {
                let commit = describe_commit(&branch, entry)?;
                byte_count += commit.estimate_bytes();
                reservation.reserve_total(byte_count)?;
                next = commit.get_parent(request.ancestors);
                let is_creation = commit.kind == CommitKind::CreateBranch;
                if let Some(parent) = next.as_ref().filter(|_| is_creation)
                    && self.is_readable(&parent.branch)
                {
                    Box::pin(self.check_fork(&branch, commit.version, parent)).await?;
                }
                commits.push(commit);
                if is_creation || byte_count >= MAX_RESPONSE_BYTES {
                    break;
                }
            }
            match next {
                Some(next) if commits.len() < limit && byte_count < MAX_RESPONSE_BYTES => {
                    (branch, version) = (next.branch, Some(next.version));
                }
                Some(next) => {
                    let next_commit = self.read_cursor_revision(&next).await?;
                    let next_cursor = Some(encode_cursor(&scope, &(next, next_commit)));
                    return Ok(LogResponse { commits, next_cursor });
                }
                None => return Ok(LogResponse { commits, next_cursor: None }),
            }
        }
    }

    /// Identifies `revision` for a cursor, unless this handle may not read its branch.
    pub(crate) async fn read_cursor_revision(&self, revision: &Revision) -> Result<CursorCommits> {
        if !self.is_readable(&revision.branch) {
            return Ok(CursorCommits::default());
        }
        match CursorCommits::read(&[(&self.get_branch(&revision.branch)?, revision.version)]).await
        {
            // The branch was given up, which the next page reports.
            Err(error) if error.code == ErrorCode::NotFound => Ok(CursorCommits::default()),
            commits => commits,
        }
    }

    /// Checks the result of [`Self::read_cursor_revision`]. The caller handles an unreadable branch.
    pub(crate) async fn check_cursor_revision(
        &self,
        commits: &CursorCommits,
        revision: &Revision,
    ) -> Result<()> {
        if !self.is_readable(&revision.branch) {
            return Ok(());
        }
        commits.check(&[(&self.get_branch(&revision.branch)?, revision.version)]).await
    }
}
