//! Pins: versions that the collector must keep.

use std::time::Duration;

use crate::format::{Pin, PinHolder, decode_row};
use crate::operations::{PinOperation, Request, check_length};
use crate::{Branch, ErrorCode, Result, Snapshot};

const MAX_PIN_ID_BYTES: usize = 1024;

impl Branch {
    /// Pins `version`, or the latest, and returns the exact snapshot whose files the pin protects.
    ///
    /// `retention` counts from now on the store's clock; without it the pin never expires. An `id`
    /// that is in use is a `Conflict`.
    pub async fn create_pin(
        &self,
        id: &str,
        version: Option<u64>,
        retention: Option<Duration>,
        holder: PinHolder,
    ) -> Result<(Pin, Snapshot)> {
        self.create_pin_during(id, version, retention, holder, std::future::ready).await
    }

    /// Like [`create_pin`](Self::create_pin), but runs `work` on the snapshot while the pin is
    /// being committed, and returns its output.
    pub async fn create_pin_during<F: Future>(
        &self,
        id: &str,
        version: Option<u64>,
        retention: Option<Duration>,
        holder: PinHolder,
        work: impl Fn(Snapshot) -> F,
    ) -> Result<(Pin, F::Output)> {
        check_length("the pin's ID", id.len(), MAX_PIN_ID_BYTES)?;
        let mut previous_position = None;
        loop {
            let (snapshot, expires_at_ms) = futures::try_join!(
                self.get_exact_snapshot(version),
                self.compute_expiry(retention)
            )?;
            let pin = Pin {
                id: id.to_owned(),
                nonce: self.runtime().generate_u64(),
                version: snapshot.version(),
                position: snapshot.position(),
                created_at_ms: self.store().estimate_clock_ms(),
                expires_at_ms,
                holder: holder.clone(),
            };
            let creation = self.submit(Request::Pin(PinOperation::Create(pin.clone())));
            let (result, output) = futures::join!(creation, work(snapshot));
            match result {
                // The bounds passed the position, but a later one may still have the version.
                Err(error)
                    if error.code == ErrorCode::VersionExpired
                        && previous_position.replace(pin.position) != Some(pin.position) => {}
                result => return result.map(|_| (pin, output)),
            }
        }
    }

    /// Makes `pin` last at least `retention` from now.
    pub async fn renew_pin(&self, pin: &Pin, retention: Duration) -> Result<Pin> {
        let pin = Pin { expires_at_ms: self.compute_expiry(Some(retention)).await?, ..pin.clone() };
        let receipt = self.submit(Request::Pin(PinOperation::Renew(pin))).await?;
        Ok(decode_row("reply", &receipt.result)?)
    }

    /// Removes `pin` unless it has been renewed since it was read. Returns whether it is gone.
    pub async fn release_pin(&self, pin: &Pin) -> Result<bool> {
        let receipt = self.submit(Request::Pin(PinOperation::Release(pin.clone()))).await?;
        Ok(decode_row("reply", &receipt.result)?)
    }

    async fn compute_expiry(&self, retention: Option<Duration>) -> Result<Option<u64>> {
        let Some(retention) = retention else { return Ok(None) };
        let retention_ms = u64::try_from(retention.as_millis()).unwrap_or(u64::MAX);
        Ok(Some(self.store().read_clock_ms().await?.saturating_add(retention_ms)))
    }
}
