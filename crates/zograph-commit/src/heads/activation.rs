//! Keeps the entry of a name in the catalog active while its log can grow.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use zograph_store::boxed_future;

use super::HeadTracker;
use crate::Result;
use crate::format::{Epoch, Head, NameEntry, NameState, decode_row};
use crate::name_witness::Witness;
use crate::operations::Deactivation;

/// More than a new epoch puts under one prefix before its check lists that prefix.
const RESTORE_CHECK_INTENT_COUNT: usize = 16;

impl HeadTracker {
    /// Records that `epoch` starts on a live branch, whose entry is active already.
    pub(crate) fn skip_activation(&self, epoch: Epoch) {
        self.activated_sequence.fetch_max(epoch.sequence, Relaxed);
    }

    /// Activates the entry for the epoch that starts at `sequence`. That epoch must publish no record before.
    #[boxed_future]
    pub(crate) async fn ensure_activation(&self, sequence: u64) -> Result<()> {
        let is_activated = || self.is_main() || self.activated_sequence.load(Relaxed) == sequence;
        if is_activated() {
            return Ok(());
        }
        let _guard = self.activation_lock.lock().await;
        if !is_activated() {
            self.update_entry(sequence, NameState::Active).await?;
            self.activated_sequence.fetch_max(sequence, Relaxed);
        }
        Ok(())
    }

    /// Activates the entry if the head has been put back to an earlier state, which an intent of an
    /// epoch that the head does not continue shows. The entry may then describe a later deletion.
    pub(crate) async fn activate_if_restored(self: Arc<Self>, epoch: Epoch) -> Result<()> {
        // The first intents of all epochs have one prefix, and are in the order of the epochs.
        let start = self.scope.name().format_intent_key(Epoch { nonce: 0, ..epoch }, 0);
        let prefix = start.trim_end_matches(|character| character != '/');
        let intents =
            self.scope.store().list_page(prefix, Some(&start), RESTORE_CHECK_INTENT_COUNT).await?;
        let parse_epoch = |key: &str| Epoch::parse(key.strip_prefix(prefix)?.rsplit_once('-')?.0);
        if let Some(other) =
            intents.iter().filter_map(|it| parse_epoch(&it.key)).find(|it| *it != epoch)
            && let Some(stored) = self.read_head().await?
            && stored.head.descends_from(other.sequence, other) == Some(false)
        {
            return self.update_entry(NameEntry::RESTORED_SEQUENCE, NameState::Active).await;
        }
        Ok(())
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
    async fn deactivate_entry(&self, head: &Head, state: NameState) -> Result<()> {
        if !head.is_inactive() || self.is_main() {
            return Ok(());
        }
        self.update_entry(head.sequence, state).await
    }

    /// Updates the entry and its witness.
    #[boxed_future]
    pub(crate) async fn update_entry(&self, sequence: u64, state: NameState) -> Result<()> {
        self.check_head_integrity()?;
        let (context, name) = (&self.scope.context, self.scope.name().to_string());
        let entry = NameEntry { name, sequence, state };
        let (store, witness) = (self.scope.store(), Witness::new(&entry, None));
        let update = (context.update_catalog)(context, entry);
        if state == NameState::Active {
            return futures::try_join!(update, witness.put_object(store)).map(drop);
        }
        let deactivations: Vec<Deactivation> = decode_row("catalog update", &update.await?)?;
        for Deactivation { replaced_sequence, position } in deactivations {
            Witness { position: Some(position), ..witness.clone() }.put_object(store).await?;
            let replaced = Witness { sequence: replaced_sequence, ..witness.clone() };
            store.delete(vec![replaced.format_key()]).await?;
        }
        Ok(())
    }
}
