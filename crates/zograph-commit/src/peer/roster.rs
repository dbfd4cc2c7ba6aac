//! The list of a branch's followers. The committer owns it, and no stored object holds it.

use serde::{Deserialize, Serialize};

use super::detector::Heartbeat;
use crate::FollowerInfo;
use crate::flow::SenderId;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Roster {
    /// The sequence of the committer's epoch, and a count within it. A later roster has a higher one.
    pub(crate) revision: (u64, u64),
    /// The latest version of the branch.
    pub(crate) version: u64,
    /// The reads that all processes receive, including those that they refuse.
    pub(crate) reads_per_s: u64,
    /// The processes that use the branch.
    pub(crate) sender_count: u32,
    /// The reads that all processes together may admit.
    pub(crate) max_reads_per_s: f64,
    pub(crate) followers: Vec<FollowerInfo>,
}

/// The `revision` and the `max_reads_per_s` of a roster.
pub(crate) type ReadRate = ((u64, u64), f64);

/// How a process that asks for the roster describes itself.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Applicant {
    pub(crate) id: SenderId,
    /// Present if it can become a follower.
    pub(crate) address: Option<String>,
    /// At least 1 if it has read the branch recently.
    pub(crate) reads_per_s: u32,
    /// Its short reads that wait for a follower.
    pub(crate) pending_read_count: u32,
    /// The time of the call on a monotonic clock of the process, in microseconds.
    pub(crate) send_time_us: i64,
}

/// What a follower tells the committer when it asks for a heartbeat.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct FollowerReport {
    pub(crate) address: String,
    /// The version that it has applied; `None` while it loads.
    pub(crate) version: Option<u64>,
    pub(crate) load_millicores: u32,
    /// The load that leaves it room for bursts.
    pub(crate) target_millicores: u32,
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
