//! The commit log.

use serde::{Deserialize, Serialize};
use zograph_commit::{Error, ErrorCode, LogEntry, Result, Transaction};

use crate::{
    CommitInfo, CommitKind, Database, LogRequest, LogResponse,
    cursor::{decode_cursor, encode_cursor},
    limits::{DEFAULT_LIST_PAGE_LENGTH, resolve_page_length},
};

/// One version of one branch, which names one state forever.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Revision {
    pub(crate) branch: String,
    pub(crate) version: u64,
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
    pub(crate) fn attach(&self, transaction: &mut Transaction) -> Result<()> {
        let mut encoded = Vec::with_capacity(64);
        postcard::to_extend(self, &mut encoded).map_err(|error| {
            Error::new(ErrorCode::InvalidRequest, format!("cannot encode the log entry: {error}"))
        })?;
        transaction.set_log_details(encoded.into());
        Ok(())
    }

    pub(crate) fn decode(entry: &LogEntry) -> Result<Self> {
        if entry.details.is_empty() {
            return Ok(Self::default());
        }
        postcard::from_bytes(&entry.details).map_err(|error| {
            let message =
                format!("cannot decode the log entry of version {}: {error}", entry.version);
            Error::new(ErrorCode::Damaged, message)
        })
    }
}

/// Formats a time in milliseconds since 1970 as RFC 3339.
pub(crate) fn format_time(time_ms: u64) -> String {
    let time =
        i64::try_from(time_ms).ok().and_then(|ms| jiff::Timestamp::from_millisecond(ms).ok());
    format!("{:.3}", time.unwrap_or(jiff::Timestamp::MAX))
}

pub(crate) fn describe_commit(branch: &str, entry: LogEntry) -> Result<CommitInfo> {
    let CommitDetails { kind, tables, source } = CommitDetails::decode(&entry)?;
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
        source,
        source_version,
    })
}

impl CommitInfo {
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

impl Database {
    /// Returns a page of the log, which ends at the branch's creation unless `ancestors` is set.
    pub async fn get_log(&self, request: LogRequest) -> Result<LogResponse> {
        let limit = resolve_page_length(request.limit, DEFAULT_LIST_PAGE_LENGTH)?;
        let scope = ("log", &request.branch, request.ancestors);
        let mut next = decode_cursor::<Revision>(&scope, request.cursor.as_deref())?;
        if next.is_none() {
            let version = self.get_live_snapshot(&request.branch, None).await?.version();
            next = Some(Revision { branch: request.branch.clone(), version });
        }
        let mut commits = Vec::new();
        while commits.len() < limit
            && let Some(Revision { branch, version }) = next.take()
        {
            let handle = self.get_branch(&branch)?;
            for entry in handle.read_log(Some(version + 1), limit - commits.len()).await? {
                let commit = describe_commit(&branch, entry)?;
                next = commit.get_parent(request.ancestors);
                let is_creation = commit.kind == CommitKind::CreateBranch;
                commits.push(commit);
                if is_creation {
                    break;
                }
            }
        }
        let next_cursor = next.map(|next| encode_cursor(&scope, &next)).transpose()?;
        Ok(LogResponse { commits, next_cursor })
    }

    /// Returns the snapshot of a version, or the latest, at which the branch `name` exists.
    pub(crate) async fn get_live_snapshot(
        &self,
        name: &str,
        version: Option<u64>,
    ) -> Result<zograph_commit::Snapshot> {
        let snapshot = self.get_branch(name)?.get_snapshot(version).await?;
        crate::read::require_live(&snapshot, name)?;
        Ok(snapshot)
    }
}
