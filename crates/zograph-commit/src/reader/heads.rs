//! The newest head that this process has seen, and the ways to refresh it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::{Instant, timeout};
use zograph_store::{ETag, StoreError};

use super::Coalescer;
use crate::format::{Epoch, StoredHead};
use crate::peer::{PeerRequest, PeerResponse};
use crate::{Branch, Result};

/// The time between the head reads of a process that waits for a committer. Hundreds of processes
/// poll one key, and a successor needs about this long to load the branch.
pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Overlapping head reads start this many times per median GET latency.
const READS_PER_ROUND_TRIP: u32 = 5;

const MIN_PEER_READ_TIMEOUT: Duration = Duration::from_millis(100);
/// The median get can date from a stall that has ended.
const MAX_PEER_READ_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(crate) struct HeadTracker {
    latest: watch::Sender<Option<Arc<StoredHead>>>,
    store_reads: Coalescer,
    committer_reads: Coalescer,
    polls: Coalescer,
    last_read_latency: Mutex<Duration>,
}

impl HeadTracker {
    /// How long the latest read of the head from the store took.
    pub(crate) fn get_last_read_latency(&self) -> Duration {
        *self.last_read_latency.lock()
    }

    pub(crate) fn get_latest(&self) -> Option<Arc<StoredHead>> {
        self.latest.borrow().clone()
    }

    pub(crate) fn subscribe(&self) -> watch::Receiver<Option<Arc<StoredHead>>> {
        self.latest.subscribe()
    }

    /// Waits until this process has seen a head in which `epoch` has ended.
    pub(crate) async fn wait_for_epoch_end(&self, epoch: Epoch) {
        let has_ended = |latest: &Option<Arc<StoredHead>>| {
            latest.as_ref().is_some_and(|stored| !stored.head.is_held_by(epoch))
        };
        drop(self.subscribe().wait_for(has_ended).await);
    }

    /// Records the ETag that the store has returned for `bytes`. It need not be a content hash, so
    /// an in-place copy of the object can change it, and every swap on the old one would be rejected.
    fn refresh_etag(&self, bytes: &Bytes, etag: &ETag) {
        self.latest.send_if_modified(|latest| {
            if let Some(stored) = latest.as_mut().filter(|it| it.etag != *etag && it.bytes == bytes)
            {
                let (head, bytes) = (stored.head.clone(), bytes.clone());
                *stored = Arc::new(StoredHead { head, etag: etag.clone(), bytes });
            }
            // The head has not advanced, so no waiter can proceed.
            false
        });
    }

    /// Records a head that the store has held.
    pub(crate) fn observe(&self, stored: Arc<StoredHead>) {
        self.latest.send_if_modified(|latest| {
            let is_newer =
                latest.as_ref().is_none_or(|old| old.head.sequence < stored.head.sequence);
            if is_newer {
                *latest = Some(stored);
            }
            is_newer
        });
    }
}

impl Branch {
    /// Returns a head at least as new as the store's at the time of this call, or `None` if the
    /// name has never been used.
    pub async fn read_head(&self) -> Result<Option<Arc<StoredHead>>> {
        let create_read = || self.clone().fetch_head(true);
        self.0
            .heads
            .store_reads
            .refresh(self.runtime(), self.get_read_spacing(), create_read)
            .await?;
        Ok(self.0.heads.get_latest())
    }

    /// Returns a head at least as new as the store's `max_age` ago.
    pub(crate) async fn read_recent_head(
        &self,
        max_age: Duration,
    ) -> Result<Option<Arc<StoredHead>>> {
        match self.0.heads.store_reads.join_recent_refresh(max_age).await {
            Some(Ok(())) => Ok(self.0.heads.get_latest()),
            Some(Err(_)) | None => self.read_head().await,
        }
    }

    /// Like [`read_recent_head`](Self::read_recent_head), for a caller that repeats it while it waits
    /// for a committer. It is not hedged, because hundreds of processes may be waiting.
    pub(crate) async fn poll_head(&self, max_age: Duration) -> Result<Option<Arc<StoredHead>>> {
        let polls = &self.0.heads.polls;
        match polls.join_recent_refresh(max_age).await {
            Some(result) => result?,
            None => {
                let create_read = || self.clone().fetch_head(false);
                polls.refresh(self.runtime(), Duration::ZERO, create_read).await?;
            }
        }
        Ok(self.0.heads.get_latest())
    }

    /// Like [`read_head`](Self::read_head), but through the committer if there is one, because
    /// hundreds of servers reading one key would exceed the store's request limit.
    pub(crate) async fn read_shared_head(&self) -> Result<Option<Arc<StoredHead>>> {
        let known =
            self.0.heads.get_latest().filter(|stored| self.can_reach_committer(&stored.head));
        let Some(known) = known else { return self.read_head().await };
        let create_read = || self.clone().fetch_head_from_committer(known);
        self.0
            .heads
            .committer_reads
            .refresh(self.runtime(), self.get_read_spacing(), create_read)
            .await?;
        Ok(self.0.heads.get_latest())
    }

    pub(crate) fn observe_head_object(&self, bytes: Bytes, etag: ETag) -> Result<()> {
        if self.0.heads.get_latest().is_none_or(|latest| latest.bytes != bytes) {
            self.0.heads.observe(Arc::new(StoredHead::decode(
                self.name().head_key(),
                bytes,
                etag,
            )?));
        }
        Ok(())
    }

    fn get_read_spacing(&self) -> Duration {
        self.store().get_median_get_latency() / READS_PER_ROUND_TRIP
    }

    async fn fetch_head(self, is_hedged: bool) -> Result<()> {
        let (store, key, start) = (self.store(), self.name().head_key(), Instant::now());
        let object = if is_hedged { store.get(key).await } else { store.get_once(key).await };
        *self.0.heads.last_read_latency.lock() = start.elapsed();
        match object {
            Ok(object) => {
                self.0.heads.refresh_etag(&object.bytes, &object.etag);
                self.observe_head_object(object.bytes, object.etag)
            }
            Err(StoreError::NotFound { .. }) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    async fn fetch_head_from_committer(self, known: Arc<StoredHead>) -> Result<()> {
        let request = PeerRequest::ReadHead { known_sequence: known.head.sequence };
        let call = timeout(self.get_peer_read_timeout(), self.call_committer(&known.head, request));
        match call.await {
            Ok(Some(Ok(PeerResponse::Head(None)))) => Ok(()),
            Ok(Some(Ok(PeerResponse::Head(Some((bytes, etag)))))) => {
                self.observe_head_object(bytes, etag)
            }
            _ => self.read_head().await.map(drop),
        }
    }

    /// After this time a reader turns from the committer to the store.
    pub(super) fn get_peer_read_timeout(&self) -> Duration {
        (self.store().get_median_get_latency() * 5)
            .clamp(MIN_PEER_READ_TIMEOUT, MAX_PEER_READ_TIMEOUT)
    }
}
