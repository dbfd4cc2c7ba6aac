//! Keeps the entry of a name in the catalog active while its log can grow.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::time::timeout;
use zograph_store::boxed_future;

use super::HeadTracker;
use crate::format::{Epoch, Head, NameEntry, NameState, decode_row};
use crate::name_witness::{Witness, has_activation_witness};
use crate::operations::Deactivation;
use crate::{Error, ErrorCode, Result};

/// An epoch waits at least this long for the listing of its witness before it also asks `main`.
const MIN_LISTING_DELAY: Duration = Duration::from_millis(500);

impl HeadTracker {
    /// Returns once listings and backups have the name. `epoch` must publish no record before.
    ///
    /// A head that `is_live` was activated by an earlier epoch, unless an operator has put it back. Its
    /// witness tells these cases apart without a request to `main`.
    #[boxed_future]
    pub(crate) async fn ensure_activation(
        self: Arc<Self>,
        epoch: Epoch,
        is_live: bool,
    ) -> Result<()> {
        let is_activated =
            || self.is_main() || self.activated_sequence.load(Relaxed) == epoch.sequence;
        if is_activated() {
            return Ok(());
        }
        let _guard = self.activation_lock.lock().await;
        if is_activated() {
            return Ok(());
        }
        let (store, name) = (self.scope.store(), self.scope.name());
        let mut has_witness =
            pin!(async { is_live && has_activation_witness(store, name).await.unwrap_or(false) });
        let delay = MIN_LISTING_DELAY.max(self.scope.estimate_put_latency() * 4);
        match timeout(delay, &mut has_witness).await {
            Ok(true) => {}
            Ok(false) => self.activate_for_epoch(epoch).await?,
            // Either suffices, and the activation needs no listing.
            Err(_) => tokio::select! {
                biased;
                true = has_witness => {}
                result = self.activate_for_epoch(epoch) => result?,
            },
        }
        self.activated_sequence.fetch_max(epoch.sequence, Relaxed);
        Ok(())
    }

    async fn activate_for_epoch(self: &Arc<Self>, epoch: Epoch) -> Result<()> {
        let inactive_sequence = match self.activate_entry(epoch.sequence).await {
            // `main` is damaged. Listings find the name by its witness, and enter it after the repair.
            Err(Error { code: ErrorCode::Damaged, .. }) => {
                self.check_head_integrity()?;
                let witness =
                    Witness::new(&self.create_entry(epoch.sequence, NameState::Active), None);
                return witness.put_object(self.scope.store()).await;
            }
            sequence => sequence?,
        };
        if let Some(inactive_sequence) = inactive_sequence
            && let Some(stored) = self.read_head().await?
            // Otherwise `epoch` has ended, and the entry describes a later deletion.
            && (stored.head.sequence < inactive_sequence || stored.head.is_held_by(epoch))
        {
            self.activate_entry(NameEntry::RESTORED_SEQUENCE).await?;
        }
        Ok(())
    }

    /// Runs [`ensure_activation`](Self::ensure_activation) in the background. The first swap that
    /// publishes a record repeats it after a failure.
    pub(crate) fn start_activation(self: &Arc<Self>, epoch: Epoch, is_live: bool) {
        let activation = self.clone().ensure_activation(epoch, is_live);
        self.scope.runtime().spawn(async move { drop(activation.await) }).detach();
    }

    /// Activates the entry and puts its witness. If an inactive entry is greater, returns its sequence.
    #[boxed_future]
    pub(crate) async fn activate_entry(&self, sequence: u64) -> Result<Option<u64>> {
        let entry = self.create_entry(sequence, NameState::Active);
        let witness = Witness::new(&entry, None);
        let (deactivation, ()) =
            futures::try_join!(self.submit_entry(entry), witness.put_object(self.scope.store()))?;
        Ok(deactivation.map(|it| it.replaced_sequence))
    }

    /// Marks the name as deleted, if the stored `head` is inactive.
    pub(crate) async fn record_deletion(
        &self,
        head: &Head,
        time_ms: u64,
        retention: Option<Duration>,
    ) -> Result<()> {
        let (position, min_version) = (head.state.position, head.state.control.bounds.min_version);
        self.deactivate_entry(
            head,
            NameState::Deleted { position, time_ms, retention, min_version },
        )
        .await
    }

    /// Archives the name, if the stored `head` is inactive.
    pub(crate) async fn archive_name(&self, head: &Head) -> Result<()> {
        self.deactivate_entry(head, NameState::Archived { position: head.state.position }).await
    }

    /// The next record of an inactive head needs a new epoch, which then activates the entry with
    /// a higher sequence. A change of the retention looks for open jobs only among active names.
    #[boxed_future]
    async fn deactivate_entry(&self, head: &Head, state: NameState) -> Result<()> {
        if !head.is_inactive() || self.is_main() {
            return Ok(());
        }
        let entry = self.create_entry(head.sequence, state);
        let (store, witness) = (self.scope.store(), Witness::new(&entry, None));
        if let Some(Deactivation { replaced_sequence, position }) = self.submit_entry(entry).await?
        {
            Witness { position: Some(position), ..witness.clone() }.put_object(store).await?;
            let replaced = Witness { sequence: replaced_sequence, ..witness };
            store.delete(vec![replaced.format_key()]).await?;
        }
        Ok(())
    }

    fn create_entry(&self, sequence: u64, state: NameState) -> NameEntry {
        NameEntry { name: self.scope.name().to_string(), sequence, state }
    }

    async fn submit_entry(&self, entry: NameEntry) -> Result<Option<Deactivation>> {
        self.check_head_integrity()?;
        let context = &self.scope.context;
        let reply = (context.update_catalog)(context, entry).await?;
        Ok(decode_row::<Vec<Deactivation>>("catalog update", &reply)?.pop())
    }
}
