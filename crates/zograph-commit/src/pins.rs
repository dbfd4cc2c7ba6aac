//! Pins: versions that the collector must keep.

use std::time::Duration;

use futures::FutureExt;
use zograph_store::boxed_future;

use crate::format::{Pin, PinHolder, decode_row};
use crate::operations::{Change, PinOperation, Request, check_length, create_missing_pin_error};
use crate::{Branch, ChangeId, Error, ErrorCode, Result, Snapshot, Transaction};

const MAX_PIN_ID_BYTES: usize = 1024;

fn decode_pin(change_id: &ChangeId, result: &[u8]) -> Result<Pin> {
    decode_row("reply", result).map_err(|error| change_id.create_unknown_outcome(&error.into()))
}

impl Branch {
    /// Pins `version`, or the latest, for a client.
    ///
    /// `retention` counts from now on the store's clock; without it the pin never expires. An `id`
    /// that is in use is a `Conflict`, unless that pin has `version`.
    #[boxed_future]
    pub async fn create_pin(
        &self,
        change_id: &ChangeId,
        id: &str,
        version: Option<u64>,
        retention: Option<Duration>,
        holder: PinHolder,
    ) -> Result<Pin> {
        let create = |pin, _| {
            let change = Change::CreatePin { pin, is_version_named: version.is_some() };
            self.submit_pin_change(change_id, change)
        };
        match self.send_pin(id, version, retention, holder, create).await {
            // The version or the branch may be gone since an earlier copy took effect.
            Err(error)
                if matches!(error.code, ErrorCode::NotFound | ErrorCode::VersionExpired)
                    || self.is_unwritable_backup(&error) =>
            {
                self.replay_or_refuse(change_id, error).await
            }
            result => result,
        }
    }

    /// Pins `version`, or the latest, for another branch. While the pin is being committed, runs
    /// `work` on the exact snapshot whose files it protects, and returns its output.
    pub async fn create_pin_during<F: Future>(
        &self,
        id: &str,
        version: Option<u64>,
        retention: Option<Duration>,
        holder: PinHolder,
        work: impl Fn(Snapshot) -> F,
    ) -> Result<(Pin, F::Output)> {
        let create = |pin: Pin, snapshot| {
            let creation = self.submit(Request::Pin(PinOperation::Create(pin.clone(), Vec::new())));
            let steps = futures::future::join(creation, work(snapshot));
            steps.map(|(result, output)| result.map(|_| (pin, output)))
        };
        self.send_pin(id, version, retention, holder, create).await
    }

    /// Passes a pin of `version` and its exact snapshot to `create`.
    async fn send_pin<T, F: Future<Output = Result<T>>>(
        &self,
        id: &str,
        version: Option<u64>,
        retention: Option<Duration>,
        holder: PinHolder,
        create: impl Fn(Pin, Snapshot) -> F,
    ) -> Result<T> {
        check_length("the pin's ID", id.len(), MAX_PIN_ID_BYTES)?;
        let mut previous_position = None;
        loop {
            let (snapshot, expires_at_ms) = futures::try_join!(
                self.get_exact_snapshot(version),
                self.compute_expiry(retention)
            )?;
            let position = snapshot.position();
            let pin = Pin {
                expires_at_ms,
                ..self.build_pin(id, snapshot.version(), position, holder.clone())
            };
            match create(pin, snapshot).await {
                // The bounds passed the position, but a later one may still have the version.
                Err(error)
                    if error.code == ErrorCode::VersionExpired
                        && previous_position.replace(position) != Some(position) => {}
                result => return result,
            }
        }
    }

    /// Returns a new pin that never expires.
    pub(crate) fn build_pin(
        &self,
        id: &str,
        version: u64,
        position: u64,
        holder: PinHolder,
    ) -> Pin {
        let (nonce, created_at_ms) =
            (self.runtime().generate_u64(), self.store().estimate_clock_ms());
        Pin {
            id: id.to_owned(),
            nonce,
            version,
            position,
            created_at_ms,
            expires_at_ms: None,
            holder,
        }
    }

    /// Makes the pin `id` last at least `retention` from now.
    #[boxed_future]
    pub async fn renew_pin(
        &self,
        change_id: &ChangeId,
        id: &str,
        retention: Duration,
    ) -> Result<Pin> {
        let expires_at_ms = match self.compute_expiry(Some(retention)).await {
            Err(error) if self.is_unwritable_backup(&error) => {
                return self.replay_or_refuse(change_id, error).await;
            }
            result => result?,
        };
        let change = Change::RenewPin { id: id.to_owned(), expires_at_ms };
        self.change_existing_pin(change_id, id, change).await
    }

    /// Removes the pin `id` for a client, and returns it. A version other than `expected_version`
    /// is a `Conflict`.
    pub async fn delete_pin(
        &self,
        change_id: &ChangeId,
        id: &str,
        expected_version: Option<u64>,
    ) -> Result<Pin> {
        let change = Change::ReleasePin { id: id.to_owned(), expected_version };
        self.change_existing_pin(change_id, id, change).await
    }

    /// Writes nothing to the store if the pin `id` does not exist.
    async fn change_existing_pin(
        &self,
        change_id: &ChangeId,
        id: &str,
        change: Change,
    ) -> Result<Pin> {
        match self.read_system_trees(|snapshot| async move { snapshot.get_pin(id).await }).await? {
            Some(_) => self.submit_pin_change(change_id, change).await,
            None => {
                self.replay_or_refuse(change_id, create_missing_pin_error(self.name(), id)).await
            }
        }
    }

    /// Returns the pin of an earlier copy of the change, or `error` if its write ID is undecided.
    async fn replay_or_refuse(&self, change_id: &ChangeId, error: Error) -> Result<Pin> {
        let replay =
            |snapshot| async move { change_id.replay_change(&Transaction::new(snapshot)).await };
        decode_pin(change_id, &self.read_system_trees(replay).await?.ok_or(error)?)
    }

    async fn submit_pin_change(&self, change_id: &ChangeId, change: Change) -> Result<Pin> {
        let receipt = self.submit(Request::Change(change_id.clone(), change)).await?;
        decode_pin(change_id, &receipt.result)
    }

    /// Removes `pin` unless it has been renewed since it was read. Returns whether it is gone.
    pub async fn release_pin(&self, pin: &Pin) -> Result<bool> {
        let receipt = self.submit(Request::Pin(PinOperation::Release(pin.clone()))).await?;
        Ok(decode_row("reply", &receipt.result)?)
    }

    /// Returns whether `error` may come from the clock's probe in a full or read-only backup,
    /// where a change must still replay.
    fn is_unwritable_backup(&self, error: &Error) -> bool {
        matches!(error.code, ErrorCode::StoreDenied | ErrorCode::Unavailable) && self.is_in_backup()
    }

    async fn compute_expiry(&self, retention: Option<Duration>) -> Result<Option<u64>> {
        let Some(retention) = retention else { return Ok(None) };
        let retention_ms = u64::try_from(retention.as_millis()).unwrap_or(u64::MAX);
        Ok(Some(self.store().read_clock_ms().await?.saturating_add(retention_ms)))
    }
}
