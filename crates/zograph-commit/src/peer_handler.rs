//! Answers the messages of other processes.

use bytes::Bytes;
use zograph_store::{decode_object, encode_object};

use crate::format::Epoch;
use crate::peer::{Envelope, PeerRequest, PeerResponse};
use crate::{Branch, Result};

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
    let Some(committer) = branch.0.router.role.find_committer(epoch).await else {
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
        PeerRequest::ReadHead { known_sequence, known_position, reads_store } => {
            let published = match reads_store {
                true => Box::pin(branch.read_head()).await?,
                false => branch.0.heads.get_published_head()?,
            };
            let acknowledged =
                published.filter(|it| !it.is_stored() && it.head.state.position > known_position);
            let stored =
                branch.0.heads.get_known_head()?.filter(|it| it.head.sequence > known_sequence);
            PeerResponse::Head {
                stored: stored.map(|stored| (stored.bytes.clone(), stored.etag.clone())),
                acknowledged: acknowledged.map(|published| Box::new(published.head.clone())),
            }
        }
        PeerRequest::ReadBatches { after_position, last_position } => {
            let batches =
                committer.recent_batches.lock().list_batches(after_position, last_position);
            PeerResponse::Batches(batches)
        }
        PeerRequest::Announce { bytes, etag } => {
            branch.0.heads.observe_head_object(bytes, etag, 0)?;
            PeerResponse::Acknowledged
        }
        PeerRequest::Read { version, payload } => {
            let read = branch.0.reader.clone().answer_forwarded_read(version, payload);
            let answer = branch.0.scope.context.pools.reads.spawn(read).await;
            let position =
                branch.0.heads.get_latest().map_or(0, |stored| stored.head.state.position);
            PeerResponse::Read { answer, position }
        }
    })
}
