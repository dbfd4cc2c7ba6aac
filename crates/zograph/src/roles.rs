//! Which processes work for a branch.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zograph_commit::Result;

use crate::Database;
use crate::maintenance::BranchRequest;

/// The committer of a branch and its followers. A quiet branch has neither.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RolesResponse {
    /// Whether any process is the committer.
    pub has_committer: bool,
    /// The committer's address; null also if it is reachable only through the store.
    pub committer: Option<String>,
    /// The standby first; null if the committer does not answer this process.
    pub followers: Option<Vec<FollowerRole>>,
}

/// A replica that applies the branch's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FollowerRole {
    /// Where peers reach it.
    pub address: String,
    /// Whether it takes over if the committer fails.
    pub standby: bool,
    /// Whether other servers send it their reads.
    pub serves_reads: bool,
    /// The commits that it has not applied; null while it loads the branch.
    pub lag: Option<u64>,
    /// The CPU that reads take on it, in thousandths of a core.
    pub load_millicores: u32,
}

impl Database {
    /// Returns the present committer of a branch and its followers.
    pub async fn get_roles(&self, request: BranchRequest) -> Result<RolesResponse> {
        let roles = self.get_branch(&request.branch)?.read_roles().await?;
        let describe = |follower: zograph_commit::FollowerInfo| FollowerRole {
            address: follower.address,
            standby: follower.is_standby,
            serves_reads: follower.serves_reads,
            lag: follower.lag,
            load_millicores: follower.load_millicores,
        };
        Ok(RolesResponse {
            has_committer: roles.has_committer,
            committer: roles.committer_address,
            followers: roles.followers.map(|all| all.into_iter().map(describe).collect()),
        })
    }
}
