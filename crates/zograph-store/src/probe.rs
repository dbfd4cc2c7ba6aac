//! Short-lived objects under `probes/` that read the store's clock and test its put conditions.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, timeout};

use crate::boxed_future;
use crate::conformance::is_check_object;
use crate::key::is_nonce;
use crate::{ObjectInfo, Result, Store, StoreError};

pub(crate) const PROBE_PREFIX: &str = "probes/";
/// Every probe object has the size of this content.
pub(crate) const PROBE_CONTENT: Bytes = Bytes::from_static(b"zograph probe");
/// A process that exits early leaves its probe behind. One probe in this many deletes those.
pub(crate) const PROBES_PER_SWEEP: u64 = 32;
const ABANDONED_AGE_MS: u64 = 3_600_000;
/// The longest wait of a commit for a probe of the clock.
const CLOCK_PROBE_TIMEOUT: Duration = Duration::from_secs(1);

impl Store {
    /// Reads the store's own Unix time in milliseconds, with one put and one get.
    ///
    /// The result is never ahead of the store. It lags by the duration of this call plus the
    /// resolution of the store's timestamps, which is one second on S3.
    #[boxed_future]
    pub async fn read_clock_ms(&self) -> Result<u64> {
        let (key, put_start) = self.put_probe().await?;
        let result = self.sample_clock(&key, put_start).await;
        self.spawn_cleanup(key, false, async {});
        result
    }

    /// Returns [`Store::estimate_commit_time_ms`], after a probe if a `Date` has contradicted it.
    #[boxed_future]
    pub async fn read_commit_time_ms(&self) -> u64 {
        if self.shared.clock.is_contradicted() {
            self.start_clock_probe();
            // Without a probe the time lags, which a later commit corrects.
            let _ = timeout(CLOCK_PROBE_TIMEOUT, self.shared.clock_probe.lock()).await;
        }
        self.estimate_commit_time_ms()
    }

    /// Whether the store's last response is too old for [`Store::estimate_commit_time_ms`] of a
    /// commit that has been waiting since `arrival`.
    pub fn has_stale_clock(&self, arrival: Instant) -> bool {
        self.shared.clock.is_stale(arrival)
    }

    /// Waits, with no timeout, until [`Store::has_stale_clock`] is false. The object `key` must exist.
    #[boxed_future]
    pub async fn refresh_stale_clock(&self, key: &str) {
        let arrival = Instant::now();
        let send_requests = async {
            let _guard = self.shared.clock_refresh.lock().await;
            loop {
                // A directory reports its time only for a put.
                if self.get_range(key, 0..1).await.is_ok() && self.has_stale_clock(arrival) {
                    self.start_clock_probe();
                }
                tokio::time::sleep(CLOCK_PROBE_TIMEOUT).await;
            }
        };
        tokio::select! {
            biased;
            () = self.shared.clock.wait_for_response(arrival) => {}
            () = send_requests => {}
        }
    }

    /// Reads the store's clock in the background, unless that is in progress.
    pub(crate) fn start_clock_probe(&self) {
        let Ok(guard) = self.shared.clock_probe.clone().try_lock_owned() else { return };
        let store = self.clone();
        let probe = async move {
            if let Err(error) = store.read_clock_ms().await {
                tracing::debug!(%error, "cannot read the store's clock");
                tokio::time::sleep(CLOCK_PROBE_TIMEOUT).await;
            }
            drop(guard);
        };
        self.runtime().spawn(probe).detach();
    }

    pub(crate) fn generate_probe_key(&self) -> String {
        format!("{PROBE_PREFIX}{:016x}", self.runtime().generate_u64())
    }

    /// The key is unique because some stores accept only one write per second and key.
    pub(crate) async fn put_probe(&self) -> Result<(String, Instant)> {
        let key = self.generate_probe_key();
        let put_start = Instant::now();
        self.put_immutable(&key, PROBE_CONTENT).await?;
        Ok((key, put_start))
    }

    #[boxed_future]
    pub(crate) async fn sample_clock(&self, key: &str, put_start: Instant) -> Result<u64> {
        let object = self.get(key).await.map_err(|error| match error {
            StoreError::NotFound { .. } => StoreError::configuration(format!(
                "the store confirmed the put of {key} and then did not find it, so reads are stale"
            )),
            error => error,
        })?;
        match object.modified_ms {
            0 => Err(StoreError::configuration("the store sends no Last-Modified header")),
            store_ms => {
                self.shared.clock.record_modification_time(store_ms, put_start);
                Ok(store_ms)
            }
        }
    }

    /// Deletes the probe `key` in the background, once `pending_puts` has completed.
    pub(crate) fn spawn_cleanup(
        &self,
        key: String,
        should_sweep: bool,
        pending_puts: impl Future<Output = ()> + Send + 'static,
    ) {
        let store = self.clone();
        let cleanup = async move {
            pending_puts.await;
            if let Err(error) = store.delete_probes(key, should_sweep).await {
                tracing::debug!(%error, "probe objects are left for a later sweep");
            }
        };
        self.runtime().spawn(cleanup).detach();
    }

    async fn delete_probes(&self, key: String, should_sweep: bool) -> Result<()> {
        let mut keys = vec![key];
        if should_sweep && let Some(now_ms) = self.shared.clock.estimate_ms() {
            keys.extend(self.list_abandoned_probes(now_ms).await?.into_iter().map(|it| it.key));
        }
        self.delete(keys).await
    }

    /// Lists the probe objects that no process can still be using at the store's time `now_ms`.
    #[boxed_future]
    pub async fn list_abandoned_probes(&self, now_ms: u64) -> Result<Vec<ObjectInfo>> {
        // An interrupted `check-store` leaves the keys with which it tests the order of listings.
        let mut probes = self.list_in_any_order(PROBE_PREFIX).await?;
        probes.retain(|probe| {
            let name = &probe.key[PROBE_PREFIX.len()..];
            let is_own = match name.split_once('/') {
                Some((nonce, name)) => is_nonce(nonce, 16) && is_check_object(name),
                None => is_nonce(name, 16) && probe.size == PROBE_CONTENT.len() as u64,
            };
            is_own && probe.modified_ms + ABANDONED_AGE_MS < now_ms
        });
        Ok(probes)
    }
}
