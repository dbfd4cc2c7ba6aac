//! Two alternatives to pulling the log with a second call; see `journal/log-distribution.md`.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};
use zograph_store::ETag;

use crate::format::{EncodedBatch, StoredHead};
use crate::peer::{PeerRequest, PeerResponse};
use crate::{Branch, Result};

/// `pull`, `combined` or `push`.
static MODE: LazyLock<String> =
    LazyLock::new(|| std::env::var("EXPERIMENT_DISTRIBUTION").unwrap_or_else(|_| "pull".into()));

/// A follower stops its long poll this long after its last read.
const FOLLOW_DURATION: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(crate) struct Distribution {
    /// The batches that arrived with a head, until the view applies them.
    pub(super) batches: Mutex<Vec<EncodedBatch>>,
    is_following: AtomicBool,
    last_read: Mutex<Option<Instant>>,
}

impl Branch {
    pub(super) fn create_head_request(&self, known: &Arc<StoredHead>) -> PeerRequest {
        let state = &self.0.heads.distribution;
        if *MODE == "push" {
            *state.last_read.lock() = Some(Instant::now());
            if !state.is_following.swap(true, Ordering::SeqCst) {
                self.runtime().spawn(self.clone().follow_committer()).detach();
            }
        }
        match self.0.view.get_published().filter(|_| *MODE == "combined") {
            Some(published) => PeerRequest::ReadLog {
                known_sequence: known.head.sequence,
                after_position: published.snapshot.position(),
                waits_for_swap: false,
            },
            None => PeerRequest::ReadHead { known_sequence: known.head.sequence },
        }
    }

    pub(super) fn observe_log(
        &self,
        bytes: Bytes,
        etag: ETag,
        batches: Vec<EncodedBatch>,
    ) -> Result<()> {
        let get_end = |batches: &[EncodedBatch]| batches.last().map(|batch| batch.last_position);
        {
            let mut stored = self.0.heads.distribution.batches.lock();
            if get_end(&batches) > get_end(&stored) {
                *stored = batches;
            }
        }
        self.observe_head_object(bytes, etag)
    }

    async fn follow_committer(self) {
        let state = &self.0.heads.distribution;
        while state.last_read.lock().is_some_and(|time| time.elapsed() < FOLLOW_DURATION)
            && let Some(published) = self.0.view.get_published()
        {
            let request = PeerRequest::ReadLog {
                known_sequence: published.head.head.sequence,
                after_position: published.snapshot.position(),
                waits_for_swap: true,
            };
            match self.call_committer(&published.head.head, request).await {
                Some(Ok(PeerResponse::Head(None))) => {}
                Some(Ok(PeerResponse::Log { bytes, etag, batches })) => {
                    let _ = self.observe_log(bytes, etag, batches);
                    let Some(head) = self.0.heads.get_latest() else { break };
                    // A heartbeat advances the sequence only, which the view does not record.
                    if head.head.state.position == published.snapshot.position()
                        || self.catch_up(head).await.is_err()
                    {
                        break;
                    }
                }
                _ => break,
            }
        }
        state.is_following.store(false, Ordering::SeqCst);
    }

    /// Returns a head above `known_sequence`, after a read of the store or after the next swap.
    pub(crate) async fn find_newer_head(
        &self,
        known_sequence: u64,
        waits_for_swap: bool,
    ) -> Result<Option<Arc<StoredHead>>> {
        let is_newer = |stored: &Arc<StoredHead>| stored.head.sequence > known_sequence;
        if waits_for_swap {
            let mut heads = self.0.heads.subscribe();
            let swap = heads.wait_for(|latest| latest.as_ref().is_some_and(is_newer));
            drop(timeout(FOLLOW_DURATION / 2, swap).await);
        } else {
            self.read_head().await?;
        }
        Ok(self.0.heads.get_latest().filter(is_newer))
    }
}
