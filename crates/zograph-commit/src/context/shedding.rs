//! Refuses, in the sender, the reads that overloaded replicas would refuse. It makes no request.
//!
//! A refusal by a replica costs nearly as much CPU time as an answer, and every refused read returns
//! after its `Retry-After`. See `journal/bug-refused-reads-fill-cores.md`. Flow control computes
//! the `Retry-After` of refused writes in the same way.

use std::collections::BTreeMap;
use std::time::Duration;

use tokio::time::Instant;
use zograph_store::{ClientId, Runtime};

/// The time constant of the exponential decay of the counts.
const DECAY_TIME: Duration = Duration::from_secs(1);

/// A sender forwards this multiple of the reads that are answered, and `MIN_FORWARDED_COUNT` more. The
/// excess shows when the replicas have room again.
const FORWARDING_FACTOR: f64 = 1.2;
const MIN_FORWARDED_COUNT: f64 = 2.0;

/// A sender forwards every read while the replicas have refused fewer, or a smaller share of the answers.
const MIN_REFUSAL_COUNT: f64 = 2.0;
const MIN_REFUSAL_SHARE: f64 = 0.05;
/// The counts of a client are dropped below this number of refusals.
const MIN_KEPT_REFUSAL_COUNT: f64 = 0.1;

/// Keeps a few refusals of a sender with few reads from raising `Retry-After`.
const ASSUMED_ANSWER_COUNT: f64 = 5.0;
const MAX_MEAN_RETRY_AFTER_S: f64 = 8.0;
/// This many refusals a second take over 1% of a core.
const REFUSAL_COUNT_PER_DELAY_SECOND: f64 = 100.0;

/// The recent reads of one client.
struct Counts {
    first_refused_at: Instant,
    updated_at: Instant,
    answer_count: f64,
    /// By replicas.
    refusal_count: f64,
    /// By this process.
    shed_count: f64,
}

/// Has counts only for the clients that a replica has recently refused, since its queue is fair.
#[derive(Default)]
pub(crate) struct LoadShedder(BTreeMap<ClientId, Counts>);

fn generate_fraction(runtime: &Runtime) -> f64 {
    runtime.generate_u64() as f64 / u64::MAX as f64
}

impl Counts {
    /// Returns whether the counts are still needed.
    fn apply_decay(&mut self) -> bool {
        let elapsed = std::mem::replace(&mut self.updated_at, Instant::now()).elapsed();
        let factor = (-elapsed.div_duration_f64(DECAY_TIME)).exp();
        self.answer_count *= factor;
        self.refusal_count *= factor;
        self.shed_count *= factor;
        self.refusal_count >= MIN_KEPT_REFUSAL_COUNT
    }

    fn count_reads(&self) -> f64 {
        self.answer_count + self.refusal_count + self.shed_count
    }
}

impl LoadShedder {
    fn find_counts(&mut self, client: ClientId) -> Option<&mut Counts> {
        if !self.0.get_mut(&client)?.apply_decay() {
            self.0.remove(&client);
        }
        self.0.get_mut(&client)
    }

    /// Returns whether a new read of `client` goes to a replica.
    pub(crate) fn admit_read(&mut self, client: ClientId, runtime: &Runtime) -> bool {
        let Some(counts) = self.find_counts(client) else { return true };
        let min_refusal_count = MIN_REFUSAL_COUNT.max(counts.answer_count * MIN_REFUSAL_SHARE);
        let is_admitted = counts.refusal_count < min_refusal_count
            || generate_fraction(runtime) * counts.count_reads()
                < counts.answer_count * FORWARDING_FACTOR + MIN_FORWARDED_COUNT;
        counts.shed_count += f64::from(!is_admitted);
        is_admitted
    }

    pub(crate) fn record_answer(&mut self, client: ClientId) {
        if let Some(counts) = self.find_counts(client) {
            counts.answer_count += 1.0;
        }
    }

    /// Records that full queues have refused a read of `client`.
    pub(crate) fn record_refusal(&mut self, client: ClientId) {
        if let Some(counts) = self.find_counts(client) {
            counts.refusal_count += 1.0;
            return;
        }
        self.0.retain(|_, counts| counts.apply_decay());
        let updated_at = Instant::now();
        let counts = Counts {
            first_refused_at: updated_at,
            updated_at,
            answer_count: 0.0,
            refusal_count: 1.0,
            shed_count: 0.0,
        };
        self.0.insert(client, counts);
    }

    /// Returns the `Retry-After` of a refused write of `client`. A short stall refuses every write too, so
    /// the delay rises only as far as the refusals have lasted, or are frequent enough to cost CPU time.
    pub(crate) fn compute_write_delay_s(&mut self, client: ClientId, runtime: &Runtime) -> u32 {
        let Some(counts) = self.find_counts(client) else { return 1 };
        let duration_s = counts.first_refused_at.elapsed().as_secs_f64();
        let max_delay_s = 1.0 + duration_s + counts.refusal_count / REFUSAL_COUNT_PER_DELAY_SECOND;
        self.compute_retry_after_s(client, runtime).min(max_delay_s as u32)
    }

    /// Returns the `Retry-After` of a refused read of `client`. It is the square of the reads for each
    /// answer, so the rate of resends grows only with the cube root of the reads that are outstanding.
    pub(crate) fn compute_retry_after_s(&mut self, client: ClientId, runtime: &Runtime) -> u32 {
        let Some(counts) = self.find_counts(client) else { return 1 };
        let ratio = counts.count_reads() / (counts.answer_count + ASSUMED_ANSWER_COUNT);
        let mean_s = (ratio * ratio).min(MAX_MEAN_RETRY_AFTER_S);
        ((mean_s * (0.5 + generate_fraction(runtime))) as u32).max(1)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const CLIENT: ClientId = ClientId(1);

    /// Offers 1,000 reads in one second to replicas that answer `capacity`. Returns how many were forwarded
    /// and answered, and the highest `Retry-After`.
    async fn offer_reads(shedder: &mut LoadShedder, runtime: &Runtime, capacity: u32) -> [u32; 3] {
        let (mut forwarded_count, mut answer_count, mut retry_after_s) = (0, 0, 0);
        for index in 1..=1000 {
            advance(Duration::from_millis(1)).await;
            if shedder.admit_read(CLIENT, runtime) {
                forwarded_count += 1;
                if answer_count * 1000 < capacity * index {
                    answer_count += 1;
                    shedder.record_answer(CLIENT);
                    continue;
                }
                shedder.record_refusal(CLIENT);
            }
            retry_after_s = retry_after_s.max(shedder.compute_retry_after_s(CLIENT, runtime));
        }
        [forwarded_count, answer_count, retry_after_s]
    }

    #[tokio::test(start_paused = true)]
    async fn a_short_stall_delays_few_writes_no_longer_than_it_has_lasted() {
        let (mut shedder, runtime) = (LoadShedder::default(), Runtime::seeded(1));
        let mut delays_s = Vec::new();
        for _ in 0..300 {
            shedder.record_refusal(CLIENT);
            delays_s.push(shedder.compute_write_delay_s(CLIENT, &runtime));
            tokio::time::advance(Duration::from_millis(40)).await;
        }
        let [first, second, last] = [0..15, 0..40, 250..300].map(|it| delays_s[it].iter().max());
        assert!(first == Some(&1) && second == Some(&2) && last > Some(&8), "{delays_s:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_sender_refuses_the_excess_of_one_client_until_the_replicas_have_room() {
        for (capacity, retry_after_range) in [(100, 8..=12), (500, 3..=6), (980, 1..=1)] {
            let (mut shedder, runtime) = (LoadShedder::default(), Runtime::seeded(1));
            for _ in 0..5 {
                offer_reads(&mut shedder, &runtime, capacity).await;
            }
            let counts @ [forwarded_count, answer_count, retry_after_s] =
                offer_reads(&mut shedder, &runtime, capacity).await;
            assert!(forwarded_count <= capacity * 3 / 2, "{capacity}: {counts:?}");
            assert!(answer_count >= capacity * 9 / 10, "{capacity}: {counts:?}");
            assert!(retry_after_range.contains(&retry_after_s), "{capacity}: {counts:?}");
            assert!((0..1000).all(|_| shedder.admit_read(ClientId(2), &runtime)));

            for _ in 0..2 {
                offer_reads(&mut shedder, &runtime, 1000).await;
            }
            assert_eq!(offer_reads(&mut shedder, &runtime, 1000).await, [1000, 1000, 0]);
        }
    }
}
