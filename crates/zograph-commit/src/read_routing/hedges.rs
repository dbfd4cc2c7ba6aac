//! Decides when a second replica gets a cheap read whose first is healthy but late, because its caches
//! are cold or its gets hang. It makes no request.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;

pub(super) const MIN_HEDGE_DELAY: Duration = Duration::from_millis(200);
/// A hedge waits for this multiple of its target's last latency, so a general overload causes none.
const LATENCY_FACTOR: u32 = 4;
/// The delay of a hedge to a replica without a recent response, which may have to load the branch.
const COLD_HEDGE_DELAY: Duration = Duration::from_secs(2);
const MAX_RESPONSE_AGE: Duration = Duration::from_secs(10);

/// The time and the hedge delay of the last response to a cheap read, by the replica's process ID.
#[derive(Default)]
pub(super) struct HedgeDelays(BTreeMap<u64, (Instant, Duration)>);

impl HedgeDelays {
    /// Records a response after `latency`. Unless `has_spare_capacity`, the replica's hedges are as late
    /// as those of a cold one.
    pub(super) fn record_response(
        &mut self,
        process_id: u64,
        latency: Duration,
        has_spare_capacity: bool,
    ) {
        let delay = match has_spare_capacity {
            true => MIN_HEDGE_DELAY.max(latency * LATENCY_FACTOR),
            false => COLD_HEDGE_DELAY.max(latency * LATENCY_FACTOR),
        };
        if self.0.insert(process_id, (Instant::now(), delay)).is_none() {
            self.0.retain(|_, (time, _)| time.elapsed() < MAX_RESPONSE_AGE);
        }
    }

    /// Returns the age at which a pending read also goes to the replica `process_id`.
    pub(super) fn get_delay(&self, process_id: u64) -> Duration {
        let recent = self.0.get(&process_id).filter(|(time, _)| time.elapsed() < MAX_RESPONSE_AGE);
        recent.map_or(COLD_HEDGE_DELAY, |(_, delay)| *delay)
    }
}
