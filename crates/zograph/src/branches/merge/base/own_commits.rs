//! The commits that some states descend from and others do not, in the graph of one table.
//!
//! If none of them has changed a row, and the merges among them had no conflict, the first states
//! still have the row of the common ancestors. That replaces an unavailable base, so branches can
//! merge each other crosswise for any number of rounds.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use zograph_commit::{ErrorCode, Result, format::WriteRecord};
use zograph_graph::{Identity, TableSchema};
use zograph_store::boxed_future;
use zograph_table::TreeId;

use crate::{
    CommitKind, Database,
    branches::{
        commit_ranges::{CommitRange, CommitScanner},
        merge::apply::MergeOutcome,
        state::State,
        table_ancestry::TableAncestry,
    },
    counts::split_result,
    history::describe_commit,
};

/// Bounds the merges whose results are read, and the pairs of states that are opened.
const MAX_MERGE_COUNT: usize = 64;

/// Compares the states `own` with the states `others`. It reads nothing before its first use.
pub(super) struct OwnCommits {
    states: Arc<[State]>,
    /// Indexes in `states`.
    own: Range<usize>,
    others: Range<usize>,
    /// One for each of `own`.
    ancestries: OnceCell<Vec<TableAncestry>>,
    /// Tables with equal ranges share one.
    histories: Mutex<BTreeMap<Vec<CommitRange>, Arc<History>>>,
}

/// The own commits of one table.
#[derive(Default)]
pub(super) struct History {
    ranges: Vec<CommitRange>,
    summary: OnceCell<Option<LogSummary>>,
    has_resolved_conflict: OnceCell<bool>,
    span_states: OnceCell<Option<Vec<[State; 2]>>>,
}

#[derive(Default)]
pub(super) struct LogSummary {
    pub(super) merge_count: usize,
    /// The branch and the write ID of up to [`MAX_MERGE_COUNT`] merges.
    merges: Vec<(String, String)>,
    /// The branch of each run of commits other than merges, and the versions before and after it.
    spans: Vec<(String, [u64; 2])>,
}

/// The origin of the last write of a row in a side.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum LastWrite {
    /// A common ancestor, or a merge or fork of one. No own commit has changed the row since the side
    /// has had all bases.
    Common,
    /// An own commit of mutations or a query.
    Own,
    Unknown,
}

/// Turns the error of a version or branch that is gone into `None`.
fn ignore_unavailable<T>(result: Result<Option<T>>) -> Result<Option<T>> {
    match result {
        Err(error) if matches!(error.code, ErrorCode::VersionExpired | ErrorCode::NotFound) => {
            Ok(None)
        }
        result => result,
    }
}

impl OwnCommits {
    /// Returns the own commits of `states[index]`, and those of all states before it.
    pub(super) fn create_pair(states: &Arc<[State]>, index: usize) -> [Self; 2] {
        let (last, earlier) = (index..index + 1, 0..index);
        [(last.clone(), earlier.clone()), (earlier, last)].map(|(own, others)| Self {
            states: Arc::clone(states),
            own,
            others,
            ancestries: OnceCell::new(),
            histories: Mutex::default(),
        })
    }

    /// Returns the commits of each of `states` that none of the others has.
    pub(super) fn create_for_each(states: &[&State]) -> Vec<Self> {
        let create = |index: usize| {
            let others = states[..index].iter().chain(&states[index + 1..]);
            let ordered = others.chain([&states[index]]).copied().cloned().collect();
            let [own_commits, _] = Self::create_pair(&ordered, states.len() - 1);
            own_commits
        };
        (0..states.len()).map(create).collect()
    }

    /// Returns `None` if the identities `table` have different ancestors.
    #[boxed_future]
    pub(super) async fn find_history(&self, table: &[Identity]) -> Result<Option<Arc<History>>> {
        let others = &self.states[self.others.clone()];
        let read_ancestry = |index: usize| TableAncestry::read(&self.states[index], others, true);
        let read_ancestries = || try_join_all(self.own.clone().map(read_ancestry));
        let mut ranges = Vec::new();
        for ancestry in self.ancestries.get_or_try_init(read_ancestries).await? {
            let Some(missing_ranges) = ancestry.list_missing_commits(table) else {
                return Ok(None);
            };
            ranges.extend(missing_ranges);
        }
        ranges.sort_by(|left, right| right.cmp(left));
        ranges.dedup_by(|left, right| left.incarnation == right.incarnation);
        let mut histories = self.histories.lock();
        let history = histories.entry(ranges).or_insert_with_key(|ranges| {
            Arc::new(History { ranges: ranges.clone(), ..History::default() })
        });
        Ok(Some(Arc::clone(history)))
    }

    /// Returns whether these commits certainly left the row `key` of `table` as it was.
    #[boxed_future]
    pub(super) async fn preserve_row(
        &self,
        database: &Database,
        table: &TableSchema,
        key: &[u8],
    ) -> Result<bool> {
        let Some(history) = self.find_history(&table.identities).await? else { return Ok(false) };
        if history.may_have_resolved_conflict(database).await? {
            return Ok(false);
        }
        let Some(spans) = history.open_spans(database).await? else { return Ok(false) };
        for [before, after] in spans {
            let tables = [before, after].map(|it| it.find_table_by_identities(&table.identities));
            if tables[0] != tables[1] {
                return Ok(false);
            } else if let Some(TableSchema { id, .. }) = tables[0]
                && before.get_value(*id, key).await? != after.get_value(*id, key).await?
            {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

impl History {
    pub(super) fn count_commits(&self) -> u64 {
        self.ranges.iter().map(CommitRange::count_commits).sum()
    }

    /// Returns `None` if a log is unavailable, or has too many spans.
    pub(super) async fn summarize_log(&self, database: &Database) -> Result<Option<&LogSummary>> {
        let read_summary = || async { ignore_unavailable(self.read_summary(database).await) };
        Ok(self.summary.get_or_try_init(read_summary).await?.as_ref())
    }

    #[boxed_future]
    async fn read_summary(&self, database: &Database) -> Result<Option<LogSummary>> {
        let mut summary = LogSummary::default();
        for range in &self.ranges {
            let (name, mut span_end) = (&range.incarnation.branch, range.last_version);
            let mut commits = CommitScanner::new(database, range)?;
            while let Some(commit) = commits.read_previous().await? {
                if !matches!(commit.kind, CommitKind::Merge | CommitKind::PartialMerge) {
                    continue;
                }
                summary.add_span(name, [commit.version, span_end]);
                span_end = commit.version - 1;
                summary.merge_count += 1;
                if summary.merge_count <= MAX_MERGE_COUNT {
                    summary.merges.push((name.clone(), commit.write_id));
                } else if summary.spans.len() > MAX_MERGE_COUNT {
                    return Ok(None);
                }
            }
            summary.add_span(name, [range.after_version, span_end]);
        }
        Ok(Some(summary))
    }

    async fn may_have_resolved_conflict(&self, database: &Database) -> Result<bool> {
        let summary = self.summarize_log(database).await?;
        Ok(summary.is_none_or(|summary| summary.merge_count > MAX_MERGE_COUNT)
            || self.has_resolved_conflict(database).await?)
    }

    /// Examines only the first [`MAX_MERGE_COUNT`] merges.
    #[boxed_future]
    pub(super) async fn has_resolved_conflict(&self, database: &Database) -> Result<bool> {
        let Some(summary) = self.summarize_log(database).await? else { return Ok(false) };
        let find_conflict = || async {
            for (name, write_id) in &summary.merges {
                let record = database.get_branch(name)?.find_write(write_id).await;
                if !is_free_of_conflicts(ignore_unavailable(record)?) {
                    return Ok(true);
                }
            }
            Ok(false)
        };
        self.has_resolved_conflict.get_or_try_init(find_conflict).await.copied()
    }

    /// Classifies the last write of `key` in `tree` of `side`, whose own commits these are. It reads the
    /// version of the row and the log, which do not expire, and the origin of an inherited row.
    #[boxed_future]
    pub(super) async fn classify_last_write(
        &self,
        database: &Database,
        side: &State,
        tree: TreeId,
        key: &[u8],
    ) -> Result<LastWrite> {
        let (incarnation, cell) = (side.to_ancestor().0, side.snapshot.get(tree, key).await?);
        let Some(range) = self.ranges.iter().find(|range| range.incarnation == incarnation) else {
            return Ok(LastWrite::Common);
        };
        let version = cell.as_ref().map_or(side.snapshot.get_purged_version(tree), |it| it.version);
        let version = version.max(incarnation.created_version);
        if version <= range.after_version && range.after_version > incarnation.created_version {
            return Ok(LastWrite::Common);
        } else if cell.is_none() && version > incarnation.created_version {
            // A tombstone of any earlier commit may have been dropped.
            return Ok(LastWrite::Unknown);
        }
        let entry = database.get_branch(&incarnation.branch)?.read_log_entry(version).await?;
        let commit = describe_commit(&incarnation.branch, entry)?;
        let has_source = |range: &CommitRange| {
            let is_creation = range.after_version == range.incarnation.created_version;
            let versions = range.after_version + u64::from(!is_creation)..=range.last_version;
            commit.source.as_ref() == Some(&range.incarnation.branch)
                && commit.source_version.is_some_and(|version| versions.contains(&version))
        };
        if commit.kind == CommitKind::CreateBranch
            && self.ranges.iter().any(has_source)
            && let Some(source) = &commit.source
        {
            let origin = database.open_state(source, commit.source_version).await.map(Some);
            return match ignore_unavailable(origin)? {
                Some(origin) => self.classify_last_write(database, &origin, tree, key).await,
                None => Ok(LastWrite::Unknown),
            };
        }
        Ok(match commit.kind {
            CommitKind::Commit => LastWrite::Own,
            CommitKind::Merge | CommitKind::PartialMerge | CommitKind::CreateBranch
                if !self.ranges.iter().any(has_source) =>
            {
                LastWrite::Common
            }
            _ => LastWrite::Unknown,
        })
    }

    /// Returns the states before and after each span, or `None` if some are unavailable.
    pub(super) async fn open_spans(&self, database: &Database) -> Result<Option<&[[State; 2]]>> {
        let Some(summary) = self.summarize_log(database).await? else { return Ok(None) };
        let open_states = async {
            let mut states = Vec::new();
            for (name, versions) in &summary.spans {
                let [before, after] = versions.map(|it| database.open_state(name, Some(it)));
                states.push(futures::try_join!(before, after)?.into());
            }
            Ok(Some(states))
        };
        let open_available = || async { ignore_unavailable(Box::pin(open_states).await) };
        Ok(self.span_states.get_or_try_init(open_available).await?.as_deref())
    }
}

impl LogSummary {
    fn add_span(&mut self, branch: &str, versions: [u64; 2]) {
        self.spans.extend((versions[0] < versions[1]).then(|| (branch.to_owned(), versions)));
    }
}

fn is_free_of_conflicts(record: Option<WriteRecord>) -> bool {
    let Some(WriteRecord::Committed { result, .. }) = record else { return false };
    serde_json::from_slice::<MergeOutcome>(&split_result(&result).1)
        .is_ok_and(|outcome| outcome.resolved_count == 0)
}
