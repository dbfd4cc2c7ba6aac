//! Injects a random sequence of server and store faults.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use clap::ValueEnum;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::json;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;

use crate::cluster::Cluster;
use crate::faults::ServerFault;

/// The longest time from the timeout of a store request to its late effect.
pub(super) const LATE_EFFECT_DELAY: Duration = Duration::from_secs(4);
/// An outage that outlasts the time in which every request must be answered.
const LONG_OUTAGE: Duration = Duration::from_secs(28);

/// One fault that was injected.
pub(crate) struct FaultRecord {
    pub name: String,
    pub interval: std::ops::Range<Instant>,
    /// The server that could not answer its clients in this interval.
    pub unreachable_server: Option<usize>,
}

pub(crate) struct Injector<'a> {
    cluster: &'a Cluster,
    stop: CancellationToken,
    affected_servers: Mutex<HashSet<usize>>,
    pub records: Mutex<Vec<FaultRecord>>,
}

/// The share of the faults that spare the committers which goes to a standby or another follower.
const FOLLOWER_SHARE: f64 = 0.7;

fn sample_duration(random: &mut SmallRng, range_s: std::ops::Range<f64>) -> Duration {
    Duration::from_secs_f64(random.random_range(range_s))
}

impl<'a> Injector<'a> {
    /// No fault starts after `stop` is cancelled.
    pub(crate) fn new(cluster: &'a Cluster, stop: CancellationToken) -> Self {
        Self { cluster, stop, affected_servers: Mutex::default(), records: Mutex::default() }
    }

    /// Waits for `duration`, and returns `false` if the run is stopped first.
    async fn sleep_unless_stopped(&self, duration: Duration) -> bool {
        self.stop.run_until_cancelled(sleep(duration)).await.is_some()
    }

    /// Injects one of `faults` at a time, into a committer with probability `committer_share`.
    pub(crate) async fn inject_server_faults(
        &self,
        faults: &[ServerFault],
        committer_share: f64,
        seed: u64,
    ) -> Result<()> {
        let random = &mut SmallRng::seed_from_u64(seed);
        while self.sleep_unless_stopped(sample_duration(random, 0.2..3.0)).await {
            let mut server_index = random.random_range(0..self.cluster.get_server_count());
            let holders = if random.random_bool(committer_share) {
                self.cluster.find_committers().await
            } else if random.random_bool(FOLLOWER_SHARE) {
                self.cluster.find_followers().await
            } else {
                Vec::new()
            };
            server_index = holders.choose(random).copied().unwrap_or(server_index);
            let Some(&fault) = faults.choose(random) else { break };
            if !self.affected_servers.lock().insert(server_index) {
                continue;
            }
            let start = Instant::now();
            fault.inject(self.cluster, server_index, sample_duration(random, 0.3..5.0)).await?;
            self.affected_servers.lock().remove(&server_index);
            let is_unreachable =
                matches!(fault, ServerFault::Pause | ServerFault::DelayClientRequests);
            self.records.lock().push(FaultRecord {
                name: fault
                    .to_possible_value()
                    .map(|value| value.get_name().replace('-', "_"))
                    .unwrap_or_default(),
                interval: start..Instant::now(),
                unreachable_server: is_unreachable.then_some(server_index),
            });
        }
        Ok(())
    }

    /// Alternates between a healthy emulator and up to three of its faults. In a long run, the
    /// first outage is a long one.
    pub(super) async fn inject_store_faults(
        &self,
        run_duration: Duration,
        seed: u64,
    ) -> Result<()> {
        let random = &mut SmallRng::seed_from_u64(seed);
        let mut needs_long_outage = run_duration >= LONG_OUTAGE * 4;
        while self.sleep_unless_stopped(sample_duration(random, 0.5..4.0)).await {
            let mut duration = sample_duration(random, 1.0..4.0);
            let probability = random.random_range(0.05..0.5);
            let choices = [
                ("apply_then_error", json!(probability)),
                ("apply_then_close", json!(probability)),
                ("apply_then_reset", json!(probability)),
                ("apply_late", json!(probability)),
                ("conflict", json!(probability)),
                ("stall", json!(probability / 2.0)),
                ("slow_down_burst", json!(0.01)),
                ("list_failure", json!(probability * 2.0)),
                ("partial_delete", json!(probability * 2.0)),
                ("outage", json!(["error", "reset", "hang"].choose(random))),
            ];
            let mut settings = json!({"seed": random.random::<u64>(), "late_delay_ms": LATE_EFFECT_DELAY.as_millis() as u64});
            let choice_count = random.random_range(1..=3);
            let selected_faults: Vec<_> = choices.sample(random, choice_count).collect();
            for (name, value) in &selected_faults {
                settings[name] = value.clone();
            }
            if settings.get("outage").is_some() && needs_long_outage {
                (duration, needs_long_outage) = (LONG_OUTAGE, false);
            }
            let start = Instant::now();
            self.cluster.store.set_faults(serde_json::from_value(settings)?).await?;
            self.sleep_unless_stopped(duration).await;
            self.cluster.store.set_faults(Default::default()).await?;
            self.records.lock().extend(selected_faults.iter().map(|(name, _)| FaultRecord {
                name: format!("store_{name}"),
                interval: start..Instant::now(),
                unreachable_server: None,
            }));
        }
        Ok(())
    }
}
