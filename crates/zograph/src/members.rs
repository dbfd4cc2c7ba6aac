//! Which servers the database has.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use zograph_commit::{MemberStatus, Result};

use crate::Database;

/// The servers that have peer connections, ordered by address.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MembersResponse {
    /// A server that has failed stays listed until the others have removed it.
    pub members: Vec<MemberInfo>,
}

/// One server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct MemberInfo {
    /// Where peers reach it.
    pub address: String,
    /// Its `--zone`; null if it has none.
    pub zone: Option<String>,
    /// The version of zograph that it runs.
    pub release: String,
    /// The capacity of its cache in memory.
    pub cache_capacity_bytes: u64,
    /// The part of that in use; null if it does not answer this process.
    pub cache_used_bytes: Option<u64>,
}

impl Database {
    /// Returns the servers of the database. It calls each of them.
    pub async fn list_members(&self) -> Result<MembersResponse> {
        let describe = |MemberStatus { member, cache_used_bytes }| MemberInfo {
            address: member.address,
            zone: member.zone,
            release: member.release,
            cache_capacity_bytes: member.cache_bytes,
            cache_used_bytes,
        };
        let members = self.node().list_members().await?;
        Ok(MembersResponse { members: members.into_iter().map(describe).collect() })
    }
}
