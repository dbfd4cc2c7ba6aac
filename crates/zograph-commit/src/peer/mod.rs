//! Messages between processes. They only make things faster: no commit depends on them.

mod client;
mod detector;
mod monitor;
mod roster;
mod standby_client;
mod store_check;

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_store::ETag;

pub(crate) use client::PeerClient;
pub(crate) use detector::{
    BASE_TIMEOUT, Event, FailureDetector, HeadSample, Health, Heartbeat, WATCH_DELAY, scale_timeout,
};
pub(crate) use roster::{Applicant, FollowerReport, Roster, StandbyBriefing};
pub(crate) use standby_client::SUBSCRIPTION_DURATION;

use crate::flow::{Credit, Demand, SenderId, SizeClass};
use crate::fork_points::{ForkPoint, RowKey};
use crate::format::{EncodedBatch, Epoch, Reply};
use crate::identity::Resumption;
use crate::operations::Attempt;
use crate::{DatabaseId, Result, TransportError};

/// Only a process of `database_id` answers, and as committer only that of `epoch`, so a process that
/// has taken over the address cannot be mistaken for the intended one.
#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub(crate) branch: String,
    pub(crate) database_id: DatabaseId,
    pub(crate) epoch: Epoch,
    pub(crate) request: PeerRequest,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum PeerRequest {
    Submit(Attempt),
    /// Says that writes of `sender` wait for credit.
    RequestCredit {
        sender: SenderId,
        class: SizeClass,
        demand: Demand,
    },
    Ping,
    /// Is answered when the sender may start a fork.
    AdmitFork,
    /// Asks for the newest head that the committer has seen.
    ReadHead {
        known_sequence: u64,
        /// Whether the committer first reads the head from the store. If not, the answer may be stale.
        reads_store: bool,
    },
    /// Asks for published batches that the committer still has in memory.
    ReadBatches {
        after_position: u64,
        last_position: u64,
    },
    /// Asks whether this process may read `intent_count` intents now. `Acknowledged` means yes.
    AdmitLoad {
        after_position: u64,
        last_position: u64,
        intent_count: usize,
    },
    /// Tells a committer, which may be cut off from the store, who has replaced it.
    Announce {
        bytes: Bytes,
        etag: ETag,
    },
    /// Asks the committer for its followers, and offers to become one.
    ReadRoster(Applicant),
    /// Asks the committer for a heartbeat.
    Heartbeat(FollowerReport),
    /// Asks the committer for the head that ends its epoch, or a follower for the one that starts the next.
    AwaitRoleChange,
    PingStandby,
    /// Asks the committer for its last resumption, at the start of its next swap with records.
    AwaitResumption,
    /// Asks the committer for a fork point at the published `min_position`, or after it.
    CreateForkPoint {
        min_position: u64,
        keys: Vec<RowKey>,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum PeerResponse {
    Reply {
        reply: Reply,
        generation: u64,
        /// For the class of the request.
        credit: Credit,
        times: zograph_store::CommitterTimes,
        /// The sequence of the last applied [`Resumption`].
        resumption_sequence: u64,
    },
    Resumption(Resumption),
    Credit(Credit),
    Acknowledged,
    /// `None` if the head still has the known sequence.
    Head(Option<(Bytes, ETag)>),
    Batches(Vec<EncodedBatch>),
    NotCommitter,
    Failed,
    /// The briefing is for the standby.
    Roster(Roster, Option<StandbyBriefing>),
    /// The answer of a standby.
    Watching {
        is_committer_responsive: bool,
    },
    Busy,
    ForkPoint(Arc<ForkPoint>),
}

impl Event {
    /// What `response` says about the peer. A broken connection says nothing.
    pub(crate) fn from_response(response: &Result<PeerResponse, TransportError>) -> Option<Self> {
        match response {
            Err(TransportError::Failed) => None,
            Err(TransportError::Refused) | Ok(PeerResponse::NotCommitter) => Some(Self::Refusal),
            Ok(_) => Some(Self::Response),
        }
    }
}
