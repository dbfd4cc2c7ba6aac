//! Messages between processes. They only make things faster: no commit depends on them.

mod client;
mod link;
mod publication;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_store::ETag;

pub(crate) use client::PeerClient;
pub(crate) use publication::EpochWatch;

use crate::Result;
use crate::flow::{Credit, Demand, SenderId, SizeClass};
use crate::format::{EncodedBatch, Epoch, Head, Reply};
use crate::operations::Attempt;

/// Only the committer of `epoch` answers, so a process of another database that has taken over
/// the address cannot be mistaken for it.
#[derive(Serialize, Deserialize)]
pub(crate) struct Envelope {
    pub(crate) branch: String,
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
    /// Asks for every commit that the committer has acknowledged.
    ReadHead {
        known_sequence: u64,
        known_position: u64,
        /// Whether the committer first reads the stored head. If not, the answer is fresh only
        /// together with the caller's own read of a head of the same epoch.
        reads_store: bool,
    },
    /// Asks for published batches that the committer still has in memory.
    ReadBatches {
        after_position: u64,
        last_position: u64,
    },
    /// Tells a committer, which may be cut off from the store, who has replaced it.
    Announce {
        bytes: Bytes,
        etag: ETag,
    },
    /// Asks for the evaluator's answer on `version`, or on a state confirmed after this arrives.
    Read {
        version: Option<u64>,
        payload: Bytes,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum PeerResponse {
    Reply {
        reply: Reply,
        generation: u64,
        /// For the class of the request.
        credit: Credit,
    },
    Credit(Credit),
    Acknowledged,
    Head {
        /// `None` if the head still has the known sequence.
        stored: Option<(Bytes, ETag)>,
        /// `None` unless it is beyond both the stored head and the known position.
        acknowledged: Option<Box<Head>>,
    },
    Batches(Vec<EncodedBatch>),
    NotCommitter,
    Failed,
    Read {
        answer: ReadAnswer,
        /// The committer's latest position, from which the caller learns the rate of the log.
        position: u64,
    },
}

#[derive(Serialize, Deserialize)]
pub(crate) enum ReadAnswer {
    Answered(Result<Bytes>),
    /// The sender must run this read itself.
    Declined,
    /// The sender must run all its reads itself for a while.
    Overloaded,
}
