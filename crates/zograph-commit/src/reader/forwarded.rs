//! Answers the reads that other processes forward to this one as a branch's committer.
//!
//! Such a read resolves its version as a local one does, so it is correct even if this process has
//! lost the role and does not know that yet.

use std::sync::Arc;

use bytes::Bytes;

use super::Reader;
use crate::Snapshot;
use crate::peer::ReadAnswer;

/// A larger answer would delay the replies to commits on the same connection.
const MAX_ANSWER_BYTES: usize = 1 << 20;

impl Reader {
    pub(crate) async fn answer_forwarded_read(
        self: Arc<Self>,
        version: Option<u64>,
        payload: Bytes,
    ) -> ReadAnswer {
        let context = &self.scope.context;
        if !context.read_quota.try_reserve() {
            return ReadAnswer::Overloaded;
        }
        let read = async {
            let snapshot = self.find_recent_snapshot(version).await.filter(Snapshot::is_live);
            let Some(snapshot) = snapshot else { return Ok(None) };
            let _permit = context.read_quota.permits.acquire().await;
            context.evaluator.answer_read(payload, snapshot).await
        };
        match self.scope.limit_read_time(read).await {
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
                .or_else(|| self.view.find_replaced_snapshot(version))
        };
        if let Some(snapshot) = version.and_then(find_snapshot) {
            return Some(snapshot);
        }
        let latest = self.view.read_latest_state().await.ok()?.snapshot;
        match version {
            Some(version) => latest.rewind(version),
            None => Some(latest),
        }
    }
}
