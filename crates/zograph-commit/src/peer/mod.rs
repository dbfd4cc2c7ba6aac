//! Messages between processes. They only make things faster: no commit depends on them.

mod client;
mod link;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_store::ETag;

pub(crate) use client::PeerClient;

use crate::Result;
use crate::flow::{Credit, Demand, SenderId, SizeClass};
use crate::format::{EncodedBatch, Epoch, Reply};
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
    /// Asks for a head read that starts after this request arrives.
    ReadHead {
        known_sequence: u64,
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
    /// `None` if the head still has the known sequence.
    Head(Option<(Bytes, ETag)>),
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
