//! Finds a row's value in an unavailable base of two merge bases from their own commits.
//!
//! Consider the commits that only one merge base descends from. If none of them has changed the row,
//! and the merges among them had no conflict, that merge base still has the row of the common
//! ancestors. So branches can merge each other crosswise for any number of rounds.

use tokio::sync::OnceCell;
use zograph_commit::{ErrorCode, Result, format::WriteRecord};
use zograph_graph::{Identity, TableSchema};
use zograph_store::boxed_future;

use crate::{
    CommitKind, Database,
    branches::{
        ancestry::list_missing_ancestors, lineage::AncestorUpdate, merge::apply::MergeOutcome,
        state::State,
    },
    counts::split_result,
    history::describe_commit,
};

const LOG_PAGE_LENGTH: u64 = 1_000;
/// Bounds the merges whose results are read, and so the states that are opened.
const MAX_MERGE_COUNT: usize = 64;

/// The commits that one merge base descends from, and the other does not.
pub(super) struct OwnCommits {
    ranges: Vec<AncestorUpdate>,
    /// The states before and after each run of commits other than merges. `None` if some are
    /// unavailable, or a merge has resolved a conflict.
    spans: OnceCell<Option<Vec<[State; 2]>>>,
}

impl OwnCommits {
    pub(super) async fn read(own: &[State], others: &[State]) -> Result<Self> {
        Ok(Self { ranges: list_missing_ancestors(own, others).await?, spans: OnceCell::new() })
    }

    /// Returns whether these commits certainly left the row `key` of `table` as it was.
    #[boxed_future]
    pub(super) async fn preserve_row(
        &self,
        database: &Database,
        table: &TableSchema,
        key: &[u8],
    ) -> Result<bool> {
        let open_spans = || async {
            match self.open_spans(database).await {
                Err(error)
                    if matches!(error.code, ErrorCode::VersionExpired | ErrorCode::NotFound) =>
                {
                    Ok(None)
                }
                spans => spans,
            }
        };
        let Some(spans) = self.spans.get_or_try_init(open_spans).await? else { return Ok(false) };
        for [before, after] in spans {
            let tables = [before, after].map(|state| find_table(state, &table.identities));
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

    async fn open_spans(&self, database: &Database) -> Result<Option<Vec<[State; 2]>>> {
        let (mut spans, mut merge_count) = (Vec::new(), 0);
        for AncestorUpdate { incarnation, expected, ancestor, .. } in &self.ranges {
            let (name, branch) = (&incarnation.branch, database.get_branch(&incarnation.branch)?);
            // The creation of a branch changes nothing.
            let start = expected.map_or(incarnation.created_version, |known| known.version);
            let (mut before_version, mut span_end) = (ancestor.version + 1, ancestor.version);
            let mut versions = Vec::new();
            while before_version > start + 1 {
                let length = (before_version - start - 1).min(LOG_PAGE_LENGTH);
                for entry in branch.read_log(Some(before_version), length as usize).await? {
                    let commit = describe_commit(name, entry)?;
                    if commit.kind != CommitKind::Merge {
                        continue;
                    }
                    merge_count += 1;
                    if merge_count > MAX_MERGE_COUNT
                        || !is_free_of_conflicts(branch.find_write(&commit.write_id).await?)
                    {
                        return Ok(None);
                    }
                    versions.push([commit.version, span_end]);
                    span_end = commit.version - 1;
                }
                before_version -= length;
            }
            versions.push([start, span_end]);
            for [before, after] in versions.into_iter().filter(|it| it[0] < it[1]) {
                let [before, after] = [before, after].map(|it| database.open_state(name, Some(it)));
                spans.push(futures::try_join!(before, after)?.into());
            }
        }
        Ok(Some(spans))
    }
}

fn find_table<'a>(state: &'a State, identities: &[Identity]) -> Option<&'a TableSchema> {
    let mut tables = state.schema.list_tables().iter().map(|table| &**table);
    tables.find(|table| table.identities.iter().any(|it| identities.contains(it)))
}

fn is_free_of_conflicts(record: Option<WriteRecord>) -> bool {
    let Some(WriteRecord::Committed { result, .. }) = record else { return false };
    serde_json::from_slice::<MergeOutcome>(&split_result(&result).1)
        .is_ok_and(|outcome| outcome.resolved_count == 0)
}
