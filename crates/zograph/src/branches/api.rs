//! Requests and responses of the branch operations. Their JSON is the body of the HTTP endpoints.

use serde::{Deserialize, Serialize};
use smart_default::SmartDefault;
use utoipa::{IntoParams, ToSchema};
use zograph_graph::{Record, TableDefinition};

use crate::{CommitInfo, WriteResponse, get_main_branch};

/// Creates a branch from a retained version of another, without copying rows.
#[derive(Clone, Debug, SmartDefault, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateBranchRequest {
    /// The name of the new branch.
    pub branch: String,
    /// The branch to fork; `main` by default.
    #[serde(default = "get_main_branch")]
    #[default(get_main_branch())]
    pub source: String,
    /// The version of `source`; the latest by default.
    pub source_version: Option<u64>,
    /// A tag of `source`, in place of `source_version`.
    pub source_tag: Option<String>,
    /// Makes the write take effect at most once. Generated if absent.
    pub write_id: Option<String>,
    /// Shown in the log.
    pub message: Option<String>,
}

/// Deletes a branch. Its retained versions, its tags and its forks stay readable.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DeleteBranchRequest {
    /// The branch to delete.
    pub branch: String,
    /// Refuses the deletion unless the branch is at this version.
    pub expected_version: Option<u64>,
    /// Makes the write take effect at most once. Generated if absent.
    pub write_id: Option<String>,
    /// Shown in the log.
    pub message: Option<String>,
}

/// A page of the branches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListBranchesRequest {
    /// The most branches to return; 100 by default.
    pub limit: Option<usize>,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
}

/// A page of branches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListBranchesResponse {
    /// The branches.
    pub branches: Vec<BranchInfo>,
    /// Continues the list; null on the last page.
    pub next_cursor: Option<String>,
}

/// One branch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BranchInfo {
    /// The name.
    pub name: String,
    /// The latest version.
    pub version: u64,
}

/// Names a version, which then never expires.
#[derive(Clone, Debug, SmartDefault, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateTagRequest {
    /// The branch; `main` by default.
    #[serde(default = "get_main_branch")]
    #[default(get_main_branch())]
    pub branch: String,
    /// The name, unique within the branch.
    pub tag: String,
    /// The version; the latest by default.
    pub version: Option<u64>,
    /// While the tag exists, a request with the same ID returns it, even without `version`.
    pub write_id: Option<String>,
}

/// Deletes a tag.
#[derive(
    Clone, Debug, SmartDefault, PartialEq, Eq, Serialize, Deserialize, ToSchema, IntoParams,
)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DeleteTagRequest {
    /// The branch; `main` by default.
    #[serde(default = "get_main_branch")]
    #[default(get_main_branch())]
    pub branch: String,
    /// The tag to delete.
    pub tag: String,
    /// Refuses the deletion unless the tag names this version.
    pub expected_version: Option<u64>,
}

/// A page of a branch's tags.
#[derive(
    Clone, Debug, SmartDefault, PartialEq, Eq, Serialize, Deserialize, ToSchema, IntoParams,
)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListTagsRequest {
    /// The branch; `main` by default.
    #[serde(default = "get_main_branch")]
    #[default(get_main_branch())]
    pub branch: String,
    /// The most tags to return; 100 by default.
    pub limit: Option<usize>,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
}

/// A page of tags.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ListTagsResponse {
    /// In name order.
    pub tags: Vec<TagInfo>,
    /// Continues the list; null on the last page.
    pub next_cursor: Option<String>,
}

/// One tag.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TagInfo {
    /// The name.
    pub tag: String,
    /// The version that it names.
    pub version: u64,
}

/// What a merge does where both sides changed one thing differently.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum OnConflict {
    /// Changes nothing, and reports the conflicts.
    #[default]
    Fail,
    /// Takes the source's side.
    Source,
    /// Keeps the target's side.
    Target,
}

/// Merges the changes of `source` into `branch` as one commit.
#[derive(Clone, Debug, SmartDefault, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct MergeRequest {
    /// The target; `main` by default.
    #[serde(default = "get_main_branch")]
    #[default(get_main_branch())]
    pub branch: String,
    /// The branch whose changes are merged.
    pub source: String,
    /// The version of `source`; the latest by default.
    pub source_version: Option<u64>,
    /// Resolves conflicts; `fail` by default.
    #[serde(default)]
    pub on_conflict: OnConflict,
    /// Gives the outcome without committing.
    #[serde(default)]
    pub dry_run: bool,
    /// Makes the write take effect at most once. Generated if absent.
    pub write_id: Option<String>,
    /// Shown in the log.
    pub message: Option<String>,
}

/// Undoes one commit as a new commit: a merge whose base is that commit and whose source is the
/// version before it.
#[derive(Clone, Debug, SmartDefault, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RevertRequest {
    /// The branch; `main` by default.
    #[serde(default = "get_main_branch")]
    #[default(get_main_branch())]
    pub branch: String,
    /// The version that the commit created.
    pub version: u64,
    /// Resolves conflicts with later commits; `source` undoes those too.
    #[serde(default)]
    pub on_conflict: OnConflict,
    /// Gives the outcome without committing.
    #[serde(default)]
    pub dry_run: bool,
    /// Makes the write take effect at most once. Generated if absent.
    pub write_id: Option<String>,
    /// Shown in the log.
    pub message: Option<String>,
}

/// Returns a branch to the tables and rows of an earlier version, as a new commit.
#[derive(Clone, Debug, SmartDefault, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RestoreRequest {
    /// The branch; `main` by default.
    #[serde(default = "get_main_branch")]
    #[default(get_main_branch())]
    pub branch: String,
    /// The version to return to.
    pub version: Option<u64>,
    /// A tag, in place of `version`.
    pub tag: Option<String>,
    /// Refuses the commit unless the branch is at this version.
    pub expected_version: Option<u64>,
    /// Makes the write take effect at most once. Generated if absent.
    pub write_id: Option<String>,
    /// Shown in the log.
    pub message: Option<String>,
}

/// The outcome of a merge or a revert without unresolved conflicts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MergeResponse {
    /// The receipt. After a dry run, `version` is the target's version that was tried.
    #[serde(flatten)]
    pub write: WriteResponse,
    /// Whether nothing was committed.
    pub dry_run: bool,
    /// The names of the changed tables.
    pub tables: Vec<String>,
    /// The number of conflicts that `on_conflict` resolved.
    pub resolved_conflict_count: u64,
}

/// The subject of a [`MergeConflict`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ConflictKind {
    /// The sides gave one property of one row different values.
    Property,
    /// One side deleted a row that the other changed. The values are whole rows.
    Row,
    /// The sides changed a table, column or index differently.
    Schema,
    /// The result would have a dangling edge, or null in a required column.
    Constraint,
}

/// One element of `conflicts` in the details of a refused merge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MergeConflict {
    /// The subject.
    pub kind: ConflictKind,
    /// The table.
    pub table: String,
    /// The key of the row, if the conflict is about one.
    pub key: Option<Record>,
    /// The column or index, if the conflict is about one.
    pub property: Option<String>,
    /// The value in the merge base; null if the details have `is_base_hidden`.
    pub base: serde_json::Value,
    /// The value in the source.
    pub source: serde_json::Value,
    /// The value in the target.
    pub target: serde_json::Value,
    /// The cause.
    pub message: String,
}

/// The changes between two states. With no `from_` field, these are the changes of `branch`
/// since its merge base with `main`.
#[derive(
    Clone, Debug, SmartDefault, PartialEq, Eq, Serialize, Deserialize, ToSchema, IntoParams,
)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DiffRequest {
    /// The default of `from_branch` and `to_branch`; `main` by default.
    #[serde(default = "get_main_branch")]
    #[default(get_main_branch())]
    pub branch: String,
    /// The branch of the old state.
    pub from_branch: Option<String>,
    /// The version of the old state; the latest by default.
    #[serde(alias = "from")]
    pub from_version: Option<u64>,
    /// A tag, in place of `from_version`.
    pub from_tag: Option<String>,
    /// The branch of the new state.
    pub to_branch: Option<String>,
    /// The version of the new state; the latest by default.
    #[serde(alias = "to")]
    pub to_version: Option<u64>,
    /// A tag, in place of `to_version`.
    pub to_tag: Option<String>,
    /// Replaces the old state by the merge base of the two.
    #[serde(default)]
    pub merge_base: bool,
    /// Only this table.
    pub table: Option<String>,
    /// Returns counts in place of rows.
    #[serde(default)]
    pub summary: bool,
    /// The most rows to return; 1,000 by default.
    pub limit: Option<usize>,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
}

/// A page of a diff.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiffResponse {
    /// The branch of the old state.
    pub from_branch: String,
    /// The version of the old state.
    pub from_version: u64,
    /// The branch of the new state.
    pub to_branch: String,
    /// The version of the new state.
    pub to_version: u64,
    /// The changed definitions; only on the first page.
    pub schema_changes: Vec<SchemaChange>,
    /// The counts of this page's changes. The pages of a summary add up.
    pub tables: Vec<TableChangeCounts>,
    /// By table name, then key. Empty in a summary.
    pub changes: Vec<RowChange>,
    /// Continues the diff; null on the last page.
    pub next_cursor: Option<String>,
}

/// The number of changed rows in one table.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TableChangeCounts {
    /// The table.
    pub table: String,
    /// Rows only in the new state.
    pub inserted: u64,
    /// Rows with different values.
    pub updated: u64,
    /// Rows only in the old state.
    pub deleted: u64,
}

/// A table that was created, dropped or redefined.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SchemaChange {
    /// The table.
    pub table: String,
    /// The old definition; null if the table was created.
    pub before: Option<TableDefinition>,
    /// The new definition; null if the table was dropped.
    pub after: Option<TableDefinition>,
}

/// A row that was inserted, updated or deleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RowChange {
    /// The version that has `after`.
    pub version: u64,
    /// The table.
    pub table: String,
    /// The key columns.
    pub key: Record,
    /// The old row; null if it was inserted.
    pub before: Option<Record>,
    /// The new row; null if it was deleted.
    pub after: Option<Record>,
}

/// The next changes of a branch, oldest first.
#[derive(
    Clone, Debug, SmartDefault, PartialEq, Eq, Serialize, Deserialize, ToSchema, IntoParams,
)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ChangesRequest {
    /// The branch; `main` by default.
    #[serde(default = "get_main_branch")]
    #[default(get_main_branch())]
    pub branch: String,
    /// Starts after this version. Without it and `cursor`, starts after the branch's creation.
    pub after_version: Option<u64>,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
    /// The most row changes, and the most commits, to return; 1,000 by default.
    pub limit: Option<usize>,
    /// Waits up to this many seconds, at most 20, if there is no new commit.
    #[serde(default)]
    #[param(format = "uint64")]
    pub wait_s: u64,
}

/// A page of the change feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChangesResponse {
    /// By version, then table name, then key. A large commit spans several pages.
    pub changes: Vec<RowChange>,
    /// The commits whose changes are now complete. Every commit appears in exactly one page.
    pub commits: Vec<FeedCommit>,
    /// Continues the feed, on any server.
    pub next_cursor: String,
}

/// One commit of the change feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FeedCommit {
    /// The log entry.
    #[serde(flatten)]
    pub commit: CommitInfo,
    /// The definitions that the commit changed.
    pub schema_changes: Vec<SchemaChange>,
}

/// The changes of one row, newest first, through the branch's ancestors.
#[derive(Clone, Debug, SmartDefault, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RowHistoryRequest {
    /// The branch; `main` by default.
    #[serde(default = "get_main_branch")]
    #[default(get_main_branch())]
    pub branch: String,
    /// The version to start at; the latest by default.
    pub version: Option<u64>,
    /// The table.
    pub table: String,
    /// The key columns.
    pub key: Record,
    /// The most changes to return; 100 by default.
    pub limit: Option<usize>,
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
}

/// A page of a row's history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RowHistoryResponse {
    /// Newest first.
    pub changes: Vec<RowHistoryEntry>,
    /// Whether the history ends because older versions have expired or may not be read.
    pub is_truncated: bool,
    /// Continues the history; null on the last page.
    pub next_cursor: Option<String>,
}

/// One commit that changed a row.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RowHistoryEntry {
    /// The log entry.
    #[serde(flatten)]
    pub commit: CommitInfo,
    /// The old row; null if it was inserted.
    pub before: Option<Record>,
    /// The new row; null if it was deleted.
    pub after: Option<Record>,
}
