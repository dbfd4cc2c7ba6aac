//! Merges, reverts and restores.

use serde::{Deserialize, Serialize};
use smart_default::SmartDefault;
use utoipa::ToSchema;
use zograph_graph::Record;

use crate::{Metadata, WriteResponse, get_main_branch};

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

/// Selects a side for some conflicts, in place of `on_conflict`. A row's resolution takes precedence
/// over its table's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Resolution {
    /// The `table` of the conflicts.
    pub table: String,
    /// The `key` of the conflicts: a row, or an owner with all its rows. Absent for the whole table.
    pub key: Option<Record>,
    /// The side that wins.
    pub take: OnConflict,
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
    /// Merges only these tables; all by default. A later merge still brings the changes of the others.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tables: Option<Vec<String>>,
    /// Resolves conflicts; `fail` by default.
    #[serde(default)]
    pub on_conflict: OnConflict,
    /// Exceptions to `on_conflict`, by table, owner or row.
    #[serde(default)]
    pub resolutions: Vec<Resolution>,
    /// Gives the outcome without committing. It needs only the read right.
    #[serde(default)]
    pub dry_run: bool,
    /// The most conflicts that a refusal lists; 100 by default and at most 10,000.
    pub conflict_limit: Option<usize>,
    /// With `dry_run`, the `next_cursor` of a refusal: lists the next conflicts of the same versions.
    pub conflict_cursor: Option<String>,
    /// Makes the write take effect at most once. Generated if absent.
    pub write_id: Option<String>,
    /// Shown in the log.
    pub message: Option<String>,
    /// Strings that the log and the change feed return. Not part of the payload.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<std::collections::BTreeMap<String, String>>)]
    pub metadata: Option<Metadata>,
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
    /// Exceptions to `on_conflict`, by table, owner or row.
    #[serde(default)]
    pub resolutions: Vec<Resolution>,
    /// Gives the outcome without committing. It needs only the read right.
    #[serde(default)]
    pub dry_run: bool,
    /// The most conflicts that a refusal lists; 100 by default and at most 10,000.
    pub conflict_limit: Option<usize>,
    /// With `dry_run`, the `next_cursor` of a refusal: lists the next conflicts of the same versions.
    pub conflict_cursor: Option<String>,
    /// Makes the write take effect at most once. Generated if absent.
    pub write_id: Option<String>,
    /// Shown in the log.
    pub message: Option<String>,
    /// Strings that the log and the change feed return. Not part of the payload.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<std::collections::BTreeMap<String, String>>)]
    pub metadata: Option<Metadata>,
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
    /// Strings that the log and the change feed return. Not part of the payload.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<std::collections::BTreeMap<String, String>>)]
    pub metadata: Option<Metadata>,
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
    /// The number of conflicts that `on_conflict` and `resolutions` resolved.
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
    /// The sides changed an owner and its rows differently. The values are the owner's rows.
    Owner,
    /// The sides changed a table, column or index differently.
    Schema,
    /// The result would have a dangling edge, a row without its owner, or null in a required column.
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
