//! Checks that the committer writes to this process's store, and not to a copy of it.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::timeout;

use super::{PeerClient, PeerRequest, PeerResponse};
use crate::Result;
use crate::format::{Epoch, Head};

/// A store that does not answer is no evidence of a copy, so a check ends after this time.
const CHECK_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct StoreCheck {
    /// The sequence of the last [`Resumption`](crate::identity::Resumption) that has been checked.
    checked_sequence: AtomicU64,
    /// Whether the last two replies have named the same resumption.
    is_branch_busy: AtomicBool,
    has_early_check: AtomicBool,
    /// Held during a check's get.
    lock: tokio::sync::Mutex<()>,
}

impl PeerClient {
    /// Looks for the intent of the next resumption while the committer's swap is in flight, so that
    /// [`check_resumption`](Self::check_resumption) adds no round trip to the store.
    pub(crate) fn start_early_check(self: &Arc<Self>, head: &Head) {
        let check = &self.store_check;
        let is_checked = check.checked_sequence.load(Relaxed) > head.epoch.sequence;
        if is_checked && check.is_branch_busy.load(Relaxed)
            || !self.has_route(head)
            || check.has_early_check.swap(true, Relaxed)
        {
            return;
        }
        let (client, head) = (self.clone(), head.clone());
        let task = async move {
            tokio::select! {
                biased;
                () = client.heads.wait_for_epoch_end(head.epoch) => {}
                _ = timeout(CHECK_TIMEOUT, client.find_resumption_intent(&head)) => {}
            }
            client.store_check.has_early_check.store(false, Relaxed);
        };
        self.scope.runtime().spawn(task).detach();
    }

    async fn find_resumption_intent(&self, head: &Head) {
        let response = self.call_committer(head, PeerRequest::AwaitResumption).await;
        let Some(Ok(PeerResponse::Resumption(resumption))) = response else { return };
        let _guard = self.store_check.lock.lock().await;
        let checked_sequence = &self.store_check.checked_sequence;
        let key = self.scope.name().format_intent_key(head.epoch, resumption.intent_number);
        if resumption.sequence > checked_sequence.load(Relaxed)
            && self.scope.store().get_range(&key, 0..1).await.is_ok()
        {
            checked_sequence.fetch_max(resumption.sequence, Relaxed);
        }
    }

    /// Fails with `Damaged` if this process's store lacks the head with `sequence`, which the
    /// committer of `epoch` has named in a reply as its last resumption.
    pub(crate) async fn check_resumption(&self, epoch: Epoch, sequence: u64) -> Result<()> {
        let check = &self.store_check;
        let is_busy = !self.heads.guard.record_reported_sequence(sequence);
        if !check.is_branch_busy.swap(is_busy, Relaxed) && is_busy {
            // The committer's endpoint may have moved between the put of the intent and the swap.
            self.heads.start_probe(false);
        }
        let is_checked = || sequence <= check.checked_sequence.load(Relaxed);
        if is_checked() {
            return self.heads.check_head_integrity();
        }
        let compare_heads = async {
            let _guard = check.lock.lock().await;
            if !is_checked()
                && let Ok(Some(stored)) = self.heads.read_head().await
                && stored.head.descends_from(sequence, epoch) == Some(false)
            {
                self.heads.record_damage(&format!(
                    "it lacks sequence {sequence}, which the committer has written to its store"
                ));
            }
            check.checked_sequence.fetch_max(sequence, Relaxed);
        };
        let _ = timeout(CHECK_TIMEOUT, Box::pin(compare_heads)).await;
        check.checked_sequence.fetch_max(sequence, Relaxed);
        self.check_common_store()
    }

    /// Reads the head from the committer and then from the store, in the background, if that is due.
    /// The second is older if the store's endpoint now leads to a copy, which a process whose requests
    /// all go to peers would never notice.
    pub(super) fn start_due_store_check(&self, head: &Head) {
        let has_mismatch = self.scope.context.identity.has_store_mismatch.load(Relaxed);
        if self.has_remote_committer(head)
            && self.heads.guard.begin_store_check(has_mismatch)
            && let Some(client) = self.this.upgrade()
        {
            let head = head.clone();
            let check = async move {
                let _ = timeout(CHECK_TIMEOUT, client.request_head(&head, false)).await;
                // Not coalesced, because it must start after that answer.
                let _ = client.heads.clone().fetch_head(false).await;
                let _ = client.check_common_store();
            };
            self.scope.runtime().spawn(check).detach();
        }
    }

    fn check_common_store(&self) -> Result<()> {
        let has_mismatch = &self.scope.context.identity.has_store_mismatch;
        self.heads.check_head_integrity().inspect_err(|_| has_mismatch.store(true, Relaxed))
    }
}
