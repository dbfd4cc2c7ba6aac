//! The list of a branch's standbys. The committer owns it, and no stored object holds it.

use serde::{Deserialize, Serialize};

use super::detector::Heartbeat;
use crate::FollowerInfo;
use crate::flow::SenderId;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Roster {
    /// The sequence of the committer's epoch, and a count within it. A later roster has a higher one.
    pub(crate) revision: (u64, u64),
    pub(crate) followers: Vec<FollowerInfo>,
}

/// How a process that asks for the roster describes itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Applicant {
    pub(crate) id: SenderId,
    /// Present if it can become a follower.
    pub(crate) address: Option<String>,
}

/// What a follower tells the committer when it asks for a heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FollowerReport {
    pub(crate) address: String,
    /// The version that it has applied; `None` while it loads.
    pub(crate) version: Option<u64>,
    /// Gives up the role.
    pub(crate) is_leaving: bool,
}

/// What the committer tells its standby.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct StandbyBriefing {
    pub(crate) heartbeat: Heartbeat,
    /// Processes that the standby calls to rule out that it is the one that is cut off.
    pub(crate) witnesses: Vec<String>,
    /// The write IDs and payloads of recent writes, whose evaluation warms the standby's cache.
    pub(crate) samples: Vec<(String, bytes::Bytes)>,
}

impl Roster {
    pub(crate) fn find_follower(&self, address: &str) -> Option<&FollowerInfo> {
        self.followers.iter().find(|follower| follower.address == address)
    }

    pub(crate) fn get_standby_address(&self) -> Option<&str> {
        self.followers.iter().find(|it| it.is_standby).map(|it| it.address.as_str())
    }
}
