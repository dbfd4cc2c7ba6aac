//! Races a conditional put whose client disconnects against one whose client waits.
//!
//! A store that unlocks an object at the disconnection can apply the first put after the second.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::{sleep, timeout};

use crate::{Result, Store, StoreError, SwapOutcome};

/// The races on each object.
const RACE_COUNT: usize = 25;
const MIN_DISCONNECT_DELAY: Duration = Duration::from_millis(1);

impl Store {
    /// Fails if an abandoned put replaces an acknowledged one on the new object `key`.
    pub(crate) async fn check_abandoned_puts(&self, key: &str) -> Result<()> {
        let format_content = |role, index| Bytes::from(format!("{role} {index}"));
        self.swap(key, "initial".into(), None).await.check_definite()?;
        let mut object = self.get(key).await?;
        let mut delay = self.get_median_put_latency() / 2;
        for index in 0..RACE_COUNT {
            let jitter = 0.5 + (self.runtime().generate_u64() % 1000) as f64 / 1000.0;
            let abandoned_put =
                self.swap(key, format_content("abandoned", index), Some(&object.etag));
            let _ = timeout(delay.mul_f64(jitter), abandoned_put).await;
            let content = format_content("acknowledged", index);
            let outcome = self.swap(key, content.clone(), Some(&object.etag)).await;
            let is_acknowledged = matches!(outcome, SwapOutcome::Applied(_));
            // The abandoned put needs the time to end.
            sleep(delay * 2).await;
            object = self.get(key).await?;
            if is_acknowledged && object.bytes != content {
                return Err(StoreError::configuration(
                    "a put with If-Match whose client had disconnected replaced a later, \
                     acknowledged put, so a killed committer could erase its successor's commits",
                ));
            }
            // The connection must close while the store applies the put, so each should win half.
            delay = delay.mul_f64(if is_acknowledged { 1.2 } else { 0.8 });
            delay = delay.clamp(
                MIN_DISCONNECT_DELAY,
                self.get_median_put_latency().max(MIN_DISCONNECT_DELAY) * 2,
            );
        }
        Ok(())
    }
}
