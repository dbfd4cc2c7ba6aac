//! Decides what is published when the stored head has staged intents.
//!
//! Any of them may be durable and acknowledged, and only the committer knows. A reader never fetches
//! one: it could then see a commit that a later read through the committer does not.

use std::future::pending;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::time::{Instant, sleep, timeout};

use super::{PeerClient, WATCH_DELAY};
use crate::Result;
use crate::format::{Head, StoredHead};
use crate::heads::POLL_INTERVAL;

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// Replaces a failed committer. The router implements it, and depends on this module.
pub(crate) trait EpochWatch: Send + Sync {
    /// Takes over if the committer of `head` stalls, and returns when its epoch has ended.
    fn watch_epoch(self: Arc<Self>, head: &Head) -> BoxFuture<'static, ()>;
}

impl PeerClient {
    /// Returns a head that has every commit acknowledged or read before this call, or `None` if the
    /// name has never been used. It reads the stored head from the store.
    pub(crate) async fn read_published_head(self: &Arc<Self>) -> Result<Option<Arc<StoredHead>>> {
        if let Some(stored) = self.heads.read_head().await?
            && let Some(position) = stored.head.get_staged_position()
            && !self.heads.is_local_epoch(stored.head.epoch)
        {
            Box::pin(self.scope.limit_read_time(async {
                tokio::select! {
                    biased;
                    () = self.fetch_acknowledged_head(&stored.head) => Ok(()),
                    result = self.wait_for_confirmation(&stored.head, position) => result.map(drop),
                }
            }))
            .await?;
        }
        self.heads.get_published_head()
    }

    /// Returns a stored head that confirms all of `published`, which may be `published` itself.
    pub(crate) async fn confirm_head(&self, published: Arc<StoredHead>) -> Result<Arc<StoredHead>> {
        if published.is_stored() {
            return Ok(published);
        }
        let wait = self.wait_for_confirmation(&published.head, published.head.state.position);
        Box::pin(self.scope.limit_read_time(wait)).await
    }

    /// Returns once the committer of `head` has told this process what it has acknowledged.
    async fn fetch_acknowledged_head(&self, head: &Head) {
        let mut time_limit = POLL_INTERVAL;
        while self.has_remote_committer(head) {
            let retry = sleep(time_limit);
            if let Ok(Some(Ok(()))) = timeout(time_limit, self.request_head(head, false)).await {
                return;
            }
            retry.await;
            time_limit *= 2;
        }
        pending().await
    }

    /// Returns a stored head that confirms `position`, stages nothing, or in which the epoch of `head` has ended.
    async fn wait_for_confirmation(&self, head: &Head, position: u64) -> Result<Arc<StoredHead>> {
        let poll = async {
            let start = Instant::now();
            loop {
                if let Some(stored) = self.heads.get_known_head()?
                    && (stored.head.state.position >= position
                        || stored.head.staged.is_empty()
                        || !stored.head.is_held_by(head.epoch))
                {
                    return Ok(stored);
                }
                // Poll less often the longer the wait: hundreds of processes may be waiting.
                // In a partition they all do, and would exceed the store's limit for one key.
                let is_partitioned =
                    self.has_remote_committer(head) && self.committer.is_unreachable(head.epoch);
                let min_interval =
                    if is_partitioned { POLL_INTERVAL / 2 } else { MIN_POLL_INTERVAL };
                let interval = (start.elapsed() / 8).clamp(min_interval, POLL_INTERVAL);
                if timeout(interval, self.heads.wait_for_epoch_end(head.epoch)).await.is_err() {
                    self.heads.read_recent_head(interval).await?;
                }
            }
        };
        let watch = async {
            if !self.committer.is_unreachable(head.epoch) {
                sleep(WATCH_DELAY).await;
            }
            if let Some(watch) = self.epoch_watch.get().and_then(Weak::upgrade) {
                watch.watch_epoch(head).await;
            }
            pending().await
        };
        tokio::select! {
            biased;
            result = poll => result,
            result = watch => result,
        }
    }
}
