//! Messages between processes. They only make things faster: no commit depends on them.

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_store::{ETag, decode_object, encode_object};

use crate::flow::{Credit, Demand, SenderId, SizeClass};
use crate::format::{EncodedBatch, Epoch, Head, Role};
use crate::reader::ReadAnswer;
use crate::request::{Attempt, Reply};
use crate::{Branch, Result};

/// Carries opaque messages to [`Node::handle_peer_request`](crate::Node) of another process.
#[async_trait]
pub trait Transport: Send + Sync {
    /// Sends `request` to `address` and returns the response. The caller sets the timeout and
    /// cancels the call by dropping it.
    async fn call(&self, address: &str, request: Bytes) -> Result<Bytes, TransportError>;
}

/// Why a call has no response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransportError {
    /// No connection could be established, so the process has probably exited.
    #[error("the peer refused the connection")]
    Refused,
    /// The request may or may not have been delivered.
    #[error("the connection to the peer failed")]
    Failed,
}

/// Only the committer of `epoch` answers, so a process of another database that has taken over
/// the address cannot be mistaken for it.
#[derive(Serialize, Deserialize)]
struct Envelope {
    branch: String,
    epoch: Epoch,
    request: PeerRequest,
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

impl Branch {
    /// Calls the committer that `head` names; `None` if this process has no route to it.
    pub(crate) async fn call_committer(
        &self,
        head: &Head,
        request: PeerRequest,
    ) -> Option<Result<PeerResponse, TransportError>> {
        let transport = self.0.context.options.transport.as_ref()?;
        let Role::Held { address: Some(address), .. } = &head.role else { return None };
        let envelope = Envelope { branch: self.name().to_string(), epoch: head.epoch, request };
        let message = encode_object(&envelope);
        self.0.link.record_call(head.epoch);
        let response = transport.call(address, message).await.and_then(|bytes| {
            decode_object("peer response", &bytes).map_err(|_| TransportError::Failed)
        });
        self.0.link.record_response(head.epoch, &response);
        Some(response)
    }
}

pub(crate) async fn handle_request(
    message: Bytes,
    find_branch: impl FnOnce(&str) -> Option<Branch>,
) -> Bytes {
    let envelope = decode_object::<Envelope>("peer request", &message);
    // A committer holds tens of thousands of these calls, so each keeps as little as it can.
    drop(message);
    let response = match envelope {
        Ok(Envelope { branch, epoch, request }) => match find_branch(&branch) {
            Some(branch) => answer_request(&branch, epoch, request).await,
            None => Ok(PeerResponse::NotCommitter),
        },
        Err(error) => Err(error.into()),
    };
    encode_object(&response.unwrap_or_else(|error| {
        tracing::debug!(%error, "cannot answer a peer request");
        PeerResponse::Failed
    }))
}

async fn answer_request(
    branch: &Branch,
    epoch: Epoch,
    request: PeerRequest,
) -> Result<PeerResponse> {
    let Some(committer) = branch.0.role.find_committer(epoch).await else {
        return Ok(PeerResponse::NotCommitter);
    };
    Ok(match request {
        PeerRequest::Submit(attempt) => {
            committer.record_network_request();
            match committer.submit(attempt).await {
                Some((reply, credit)) => {
                    PeerResponse::Reply { reply, generation: committer.get_generation(), credit }
                }
                None => PeerResponse::NotCommitter,
            }
        }
        PeerRequest::RequestCredit { sender, class, demand } => {
            match committer.grant_credit(sender, class, demand) {
                Some(credit) => PeerResponse::Credit(credit),
                None => {
                    // The sender reads the head next, and should find the role vacant.
                    committer.wait_for_end().await;
                    PeerResponse::NotCommitter
                }
            }
        }
        PeerRequest::Ping => PeerResponse::Acknowledged,
        PeerRequest::ReadHead { known_sequence } => {
            let stored = Box::pin(branch.read_head()).await?;
            let newer = stored.filter(|stored| stored.head.sequence > known_sequence);
            PeerResponse::Head(newer.map(|stored| (stored.bytes.clone(), stored.etag.clone())))
        }
        PeerRequest::ReadBatches { after_position, last_position } => {
            let batches =
                committer.recent_batches.lock().list_batches(after_position, last_position);
            PeerResponse::Batches(batches)
        }
        PeerRequest::Announce { bytes, etag } => {
            branch.observe_head_object(bytes, etag, 0)?;
            PeerResponse::Acknowledged
        }
        PeerRequest::Read { version, payload } => {
            let read = branch.clone().answer_forwarded_read(version, payload);
            let answer = branch.0.context.pools.reads.spawn(read).await;
            let position =
                branch.0.heads.get_latest().map_or(0, |stored| stored.head.state.position);
            PeerResponse::Read { answer, position }
        }
    })
}
