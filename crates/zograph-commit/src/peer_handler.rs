//! Answers the messages of other processes.

use std::sync::Arc;

use bytes::Bytes;
use tokio::time::timeout;
use zograph_store::{decode_object, encode_object};

use crate::forks::ADMISSION_TIMEOUT;
use crate::format::{Epoch, StoredHead};
use crate::peer::{Envelope, FailureDetector, PeerRequest, PeerResponse, SUBSCRIPTION_DURATION};
use crate::{Branch, Result};

pub(crate) async fn handle_request(
    message: Bytes,
    find_branch: impl FnOnce(&str) -> Option<Branch>,
) -> Bytes {
    let envelope = decode_object::<Envelope>("peer request", &message);
    // A committer holds tens of thousands of these calls, so each keeps as little as it can.
    drop(message);
    let response = match envelope {
        Ok(Envelope { branch, database_id, epoch, request }) => {
            let has_database = |branch: &Branch| {
                branch.0.heads.get_latest().is_some_and(|it| it.head.database_id == database_id)
                    || branch.0.router.role.is_claimed()
                        && branch.0.scope.context.identity.get_database_id() == Some(database_id)
            };
            match find_branch(&branch).filter(has_database) {
                Some(branch) => answer_request(&branch, epoch, request).await,
                None => Ok(PeerResponse::NotCommitter),
            }
        }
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
    Ok(match request {
        PeerRequest::AwaitRoleChange => Box::pin(await_role_change(branch, epoch)).await,
        PeerRequest::PingStandby => {
            let get_status = |detector: &FailureDetector, now| {
                detector.is_standby().then(|| detector.is_responsive(now))
            };
            match branch.0.peers.committer.query_detector(epoch, get_status) {
                Some(is_committer_responsive) => PeerResponse::Watching { is_committer_responsive },
                None => describe_role_change(branch, epoch),
            }
        }
        request => return answer_as_committer(branch, epoch, request).await,
    })
}

async fn await_role_change(branch: &Branch, epoch: Epoch) -> PeerResponse {
    let wait = async {
        match branch.0.router.role.find_committer(epoch).await {
            Some(committer) => committer.wait_for_end().await,
            None => branch.0.followers.wait_for_successor(epoch).await,
        }
    };
    match timeout(SUBSCRIPTION_DURATION, wait).await {
        Ok(()) => describe_role_change(branch, epoch),
        Err(_) => PeerResponse::Acknowledged,
    }
}

/// The newest head, if `epoch` has ended in it.
fn describe_role_change(branch: &Branch, epoch: Epoch) -> PeerResponse {
    let has_moved =
        |it: &Arc<StoredHead>| it.head.sequence > epoch.sequence && !it.head.is_held_by(epoch);
    match branch.0.heads.get_latest().filter(has_moved) {
        Some(stored) => PeerResponse::Head(Some((stored.bytes.clone(), stored.etag.clone()))),
        None => PeerResponse::NotCommitter,
    }
}

async fn answer_as_committer(
    branch: &Branch,
    epoch: Epoch,
    request: PeerRequest,
) -> Result<PeerResponse> {
    let Some(committer) = branch.0.router.role.find_committer(epoch).await else {
        return Ok(PeerResponse::NotCommitter);
    };
    let coordinator = &branch.0.followers.coordinator;
    Ok(match request {
        PeerRequest::Submit(attempt) => {
            committer.record_network_request();
            // The standbys would repeat the gets that the backlog waits for. A successor of a
            // committer that delegates its reads finds the replicas warm.
            if !committer.has_cold_backlog() && !committer.is_delegating_reads() {
                coordinator.sample_attempt(&attempt);
            }
            committer.yield_to_standby().await;
            match committer.submit(attempt).await {
                Some(((reply, credit), times)) => PeerResponse::Reply {
                    reply,
                    generation: committer.get_generation(),
                    credit,
                    times,
                    resumption_sequence: committer.resumptions.get_applied_sequence(),
                },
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
        PeerRequest::AwaitResumption => tokio::select! {
            biased;
            started = committer.resumptions.wait_for_swap_start() => PeerResponse::Resumption(started),
            () = committer.wait_for_end() => PeerResponse::NotCommitter,
        },
        PeerRequest::ReadHead { known_sequence, reads_store } => {
            let stored = match reads_store {
                true => Box::pin(branch.read_head()).await?,
                false => branch.0.heads.get_known_head()?,
            };
            let stored = stored.filter(|stored| stored.head.sequence > known_sequence);
            PeerResponse::Head(stored.map(|stored| (stored.bytes.clone(), stored.etag.clone())))
        }
        PeerRequest::ReadBatches { after_position, last_position } => {
            let batches =
                committer.recent_batches.lock().list_batches(after_position, last_position);
            PeerResponse::Batches(batches)
        }
        PeerRequest::AdmitLoad { after_position, last_position, intent_count } => {
            let mut recent = committer.recent_batches.lock();
            let is_in_memory = !recent.list_batches(after_position, last_position).is_empty();
            match is_in_memory || recent.admit_load(intent_count) {
                true => PeerResponse::Acknowledged,
                false => PeerResponse::Busy,
            }
        }
        PeerRequest::AdmitFork => {
            // After the timeout, the sender has refused the fork.
            _ = timeout(ADMISSION_TIMEOUT, branch.0.fork_points.pacer.wait_for_start()).await;
            PeerResponse::Acknowledged
        }
        PeerRequest::CreateForkPoint { min_position, keys } => {
            PeerResponse::ForkPoint(branch.create_latest_fork_point(min_position, &keys).await?)
        }
        PeerRequest::Announce { bytes, etag } => {
            branch.0.heads.observe_head_object(bytes, etag, 0)?;
            PeerResponse::Acknowledged
        }
        PeerRequest::ReadRoster(applicant) => {
            PeerResponse::Roster(coordinator.answer_applicant(&committer, Some(applicant)), None)
        }
        PeerRequest::Heartbeat(report) => {
            let (roster, briefing) = coordinator.answer_report(&committer, &report);
            if let Some(briefing) = &briefing {
                committer.record_standby_call(briefing.heartbeat.commits_per_s);
            }
            PeerResponse::Roster(roster, briefing)
        }
        PeerRequest::PingStandby | PeerRequest::AwaitRoleChange => PeerResponse::Failed,
    })
}
