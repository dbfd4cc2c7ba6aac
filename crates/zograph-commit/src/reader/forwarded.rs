//! Answers the reads that other processes forward to this one as a branch's committer.
//!
//! Such a read resolves its version as a local one does, so it is correct even if this process has
//! lost the role and does not know that yet.

use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::{Branch, Result, Snapshot};

/// 4,000 reads a second are about one core. Senders beyond that rate follow the log themselves.
const READ_INTERVAL: Duration = Duration::from_micros(250);
/// Admits at once the reads that waited for a takeover.
const BURST_DURATION: Duration = Duration::from_secs(4);

/// Leaves half of the concurrent gets to the cold reads of commits.
const MAX_CONCURRENT_READS: usize = 256;

/// A larger answer would delay the replies to commits on the same connection.
const MAX_ANSWER_BYTES: usize = 1 << 20;

#[derive(Serialize, Deserialize)]
pub(crate) enum ReadAnswer {
    Answered(Result<Bytes>),
    /// The sender must run this read itself.
    Declined,
    /// The sender must run all its reads itself for a while.
    Overloaded,
}

/// Limits the forwarded reads of all branches of a process.
pub(crate) struct ReadQuota {
    /// Until when the admitted reads use up the rate.
    reserved_until: Mutex<Option<Instant>>,
    permits: Semaphore,
}

impl Default for ReadQuota {
    fn default() -> Self {
        Self { reserved_until: Mutex::default(), permits: Semaphore::new(MAX_CONCURRENT_READS) }
    }
}

impl ReadQuota {
    fn try_reserve(&self) -> bool {
        let (now, mut reserved_until) = (Instant::now(), self.reserved_until.lock());
        let end = reserved_until.map_or(now, |end| end.max(now)) + READ_INTERVAL;
        let is_admitted = end <= now + BURST_DURATION;
        if is_admitted {
            *reserved_until = Some(end);
        }
        is_admitted
    }
}

impl Branch {
    pub(crate) async fn answer_forwarded_read(
        self,
        version: Option<u64>,
        payload: Bytes,
    ) -> ReadAnswer {
        let context = &self.0.context;
        if !context.read_quota.try_reserve() {
            return ReadAnswer::Overloaded;
        }
        let read = async {
            let snapshot = self.find_recent_snapshot(version).await.filter(Snapshot::is_live);
            let Some(snapshot) = snapshot else { return Ok(None) };
            let _permit = context.read_quota.permits.acquire().await;
            context.evaluator.answer_read(payload, snapshot).await
        };
        match self.limit_read_time(read).await {
            Ok(Some(answer)) if answer.len() <= MAX_ANSWER_BYTES => {
                ReadAnswer::Answered(Ok(answer))
            }
            Ok(_) => ReadAnswer::Declined,
            // A fault depends on this process, so the sender may well succeed.
            Err(error) if error.code.is_fault() => ReadAnswer::Declined,
            Err(error) => ReadAnswer::Answered(Err(error)),
        }
    }

    /// Reconstructing an earlier version would cost the committer more than it saves the sender.
    async fn find_recent_snapshot(&self, version: Option<u64>) -> Option<Snapshot> {
        let find_snapshot = |version| {
            (self.find_cached_snapshot(version))
                .or_else(|| self.0.view.find_replaced_snapshot(version))
        };
        if let Some(snapshot) = version.and_then(find_snapshot) {
            return Some(snapshot);
        }
        let latest = self.synchronize().await.ok()?.snapshot;
        match version {
            Some(version) => latest.rewind(version),
            None => Some(latest),
        }
    }
}
