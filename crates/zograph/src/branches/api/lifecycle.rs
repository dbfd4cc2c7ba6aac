//! Forks, deletions, listings and tags.

use serde::{Deserialize, Serialize};
use smart_default::SmartDefault;
use utoipa::{IntoParams, ToSchema};

use crate::{Metadata, get_main_branch};

fn get_default_force() -> bool {
    true
}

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
    /// The branch expires after this many seconds without a commit. A garbage collection of all
    /// branches then deletes it, unless it has unmerged commits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(minimum = 1)]
    pub idle_timeout_s: Option<u64>,
    /// Deletes the expired branch even if it has unmerged commits.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub discard_unmerged: bool,
    /// Makes the write take effect at most once. Generated if absent.
    pub write_id: Option<String>,
    /// Shown in the log.
    pub message: Option<String>,
    /// Strings that the log and the change feed return. Not part of the payload.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<std::collections::BTreeMap<String, String>>)]
    pub metadata: Option<Metadata>,
}

/// Deletes a branch. Its retained versions, its tags and its forks stay readable.
#[derive(
    Clone, Debug, SmartDefault, PartialEq, Eq, Serialize, Deserialize, ToSchema, IntoParams,
)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct DeleteBranchRequest {
    /// The branch to delete.
    pub branch: String,
    /// Refuses the deletion unless the branch is at this version.
    pub expected_version: Option<u64>,
    /// If false, refuses the deletion while the branch has unmerged commits. The default is true,
    /// but false on the command line and in MCP.
    #[serde(default = "get_default_force")]
    #[default(get_default_force())]
    pub force: bool,
    /// Makes the write take effect at most once. Generated if absent.
    pub write_id: Option<String>,
    /// Shown in the log.
    pub message: Option<String>,
    /// Strings that the log returns, as the JSON text of an object.
    #[serde(default, skip_serializing_if = "Option::is_none", with = "json_text")]
    #[schema(value_type = Option<String>)]
    #[param(value_type = Option<String>)]
    pub metadata: Option<Metadata>,
}

/// A query string has no objects, so it holds one as JSON text.
mod json_text {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    use crate::Metadata;

    pub(super) fn serialize<S: Serializer>(
        value: &Option<Metadata>,
        serializer: S,
    ) -> Result<S::Ok, S::Error> {
        serializer.collect_str(&serde_json::json!(value))
    }

    pub(super) fn deserialize<'de, D: Deserializer<'de>>(
        source: D,
    ) -> Result<Option<Metadata>, D::Error> {
        serde_json::from_str(&String::deserialize(source)?).map_err(D::Error::custom)
    }
}

/// A page of the branches.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct ListBranchesRequest {
    /// Adds each branch's age, owner and expiry, which takes several store requests.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub details: bool,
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
    /// Present if the request has `details`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub details: Option<BranchDetails>,
}

/// The age, owner and expiry of a branch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BranchDetails {
    /// The time of the creation, in RFC 3339.
    pub created_at: String,
    /// The time of the latest commit, in RFC 3339.
    pub updated_at: String,
    /// The name of the token that created the branch; null if there was none.
    pub owner: Option<String>,
    /// When the branch expires unless it gets another commit; null if it never does.
    pub expires_at: Option<String>,
    /// Whether it is deleted then even if it has unmerged commits.
    pub discard_unmerged: bool,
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
    /// Makes the change take effect at most once. Generated if absent.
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
    /// Makes the change take effect at most once. Generated if absent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub write_id: Option<String>,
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
