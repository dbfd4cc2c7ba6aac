//! Short-lived objects under `probes/` that read the store's clock and test its put conditions.

use bytes::Bytes;
use tokio::time::Instant;

use crate::{ETag, ObjectInfo, Result, Store, StoreError};

const PROBE_PREFIX: &str = "probes/";
const PROBE_CONTENT: Bytes = Bytes::from_static(b"zograph probe");
/// A well-formed tag that the probe object does not have.
const WRONG_ETAG: &str = "\"00000000000000000000000000000001\"";
/// A process that exits early leaves its probe behind. One probe in this many deletes those.
const PROBES_PER_SWEEP: u64 = 32;
const ABANDONED_AGE_MS: u64 = 3_600_000;

impl Store {
    /// Reads the store's own Unix time in milliseconds, with one put and one get.
    ///
    /// The result is never ahead of the store. It lags by the duration of this call plus the
    /// resolution of the store's timestamps, which is one second on S3.
    pub async fn read_clock_ms(&self) -> Result<u64> {
        let (key, put_start) = self.put_probe().await?;
        let result = self.sample_clock(&key, put_start).await;
        self.spawn_cleanup(key, false);
        result
    }

    /// Fails unless the store enforces both put conditions, and samples its clock.
    ///
    /// It takes two round trips: a put, then a get and a conditional put at once. After one
    /// success it sends no request.
    pub async fn check_put_conditions(&self) -> Result<()> {
        self.shared.condition_check.get_or_try_init(|| self.probe_put_conditions()).await.copied()
    }

    /// Each condition has its own object: on a store that accepts one write per second and key,
    /// each further put of an object waits for a second.
    async fn probe_put_conditions(&self) -> Result<()> {
        let wrong_etag = ETag(WRONG_ETAG.to_owned());
        let (absence, equality) = futures::join!(
            self.probe_condition(None, "If-None-Match"),
            self.probe_condition(Some(&wrong_etag), "If-Match"),
        );
        absence.and(equality)
    }

    async fn probe_condition(&self, etag: Option<&ETag>, header: &str) -> Result<()> {
        let (key, put_start) = self.put_probe().await?;
        let result = futures::try_join!(
            self.sample_clock(&key, put_start),
            self.check_rejection(&key, etag, header),
        );
        self.spawn_cleanup(key, self.runtime().generate_u64().is_multiple_of(PROBES_PER_SWEEP));
        result.map(drop)
    }

    /// The key is unique because some stores accept only one write per second and key.
    async fn put_probe(&self) -> Result<(String, Instant)> {
        let key = format!("{PROBE_PREFIX}{:016x}", self.runtime().generate_u64());
        let put_start = Instant::now();
        self.put_immutable(&key, PROBE_CONTENT).await?;
        Ok((key, put_start))
    }

    async fn sample_clock(&self, key: &str, put_start: Instant) -> Result<u64> {
        match self.get(key).await?.modified_ms {
            0 => Err(StoreError::configuration("the store sends no Last-Modified header")),
            store_ms => {
                self.shared.clock.record_modification_time(store_ms, put_start);
                Ok(store_ms)
            }
        }
    }

    /// The condition is false for every copy of the request, so hedges and retries are safe.
    async fn check_rejection(&self, key: &str, etag: Option<&ETag>, header: &str) -> Result<()> {
        let create_request = || async {
            self.shared.backend.put_if(key, PROBE_CONTENT, etag).await.check_definite()
        };
        match self.shared.swaps.send_reliably(key, 0, create_request).await {
            Ok(false) => Ok(()),
            Ok(true) => Err(StoreError::configuration(format!(
                "the store ignores the {header} put condition, so concurrent commits would \
                 overwrite each other"
            ))),
            Err(error) => Err(error),
        }
    }

    fn spawn_cleanup(&self, key: String, should_sweep: bool) {
        let store = self.clone();
        let cleanup = async move {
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
    pub async fn list_abandoned_probes(&self, now_ms: u64) -> Result<Vec<ObjectInfo>> {
        let mut probes = self.list(PROBE_PREFIX).await?;
        probes.retain(|probe| probe.modified_ms + ABANDONED_AGE_MS < now_ms);
        Ok(probes)
    }
}
