//! What a client knows of its servers: their load, health and latency.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::http::Request;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use zograph_store::{Runtime, boxed_future};

use super::backend::Backend;

/// A server with a pending request gets a probe after this much silence, and as long to answer it.
pub(super) const PROBE_INTERVAL: Duration = Duration::from_millis(250);
const PROBE_TIMEOUT: Duration = Duration::from_secs(35);
/// A server that has failed gets no request for this long, unless all have failed.
const EXCLUSION_PERIOD: Duration = Duration::from_secs(1);
/// A stream leaves a server that is silent for this long. Continuing elsewhere repeats its work.
const STREAM_SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(50);
const MIN_LATENCY_SAMPLE_COUNT: u64 = 5;
/// A definite answer earns this many tokens of the budget, and a resend costs one. So the calls that an
/// outage has delayed resume exponentially.
const SUCCESS_TOKENS: u32 = 2;
const HEDGE_COST: u32 = 10 * SUCCESS_TOKENS;
const MAX_TOKENS: u32 = 10 * HEDGE_COST;
/// Without tokens, all calls together resend this often.
const RESEND_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Health {
    pub(super) response_time: Option<Instant>,
    pub(super) failure_time: Option<Instant>,
    probe_time: Option<Instant>,
    is_probe_pending: bool,
}

impl Health {
    /// Returns for how long the server has answered neither a pending probe nor anything else.
    fn measure_silence(&self) -> Option<Duration> {
        let is_suspected = self.is_probe_pending && self.response_time < self.probe_time;
        self.probe_time.filter(|_| is_suspected).map(|time| time.elapsed())
    }

    pub(super) fn is_unresponsive(&self) -> bool {
        self.measure_silence() >= Some(PROBE_INTERVAL)
    }
}

/// Each pending request holds one reference to its server, so their count is the server's load.
pub(super) struct Server {
    pub(super) backend: Backend,
    pub(super) health: Mutex<Health>,
}

/// The smoothed mean and deviation of one endpoint, as TCP keeps them (RFC 6298).
struct Latency {
    mean: Duration,
    deviation: Duration,
    sample_count: u64,
}

pub(super) struct ServerPool {
    /// Never empty.
    pub(super) servers: Vec<Arc<Server>>,
    latencies: Mutex<BTreeMap<String, Latency>>,
    /// The tokens for copies and resends. Only definite answers earn them.
    budget: Mutex<u32>,
    next_resend_time: Mutex<Instant>,
}

impl ServerPool {
    pub(super) fn new(backends: Vec<Backend>) -> Self {
        let create_server = |backend| Arc::new(Server { backend, health: Mutex::default() });
        Self {
            servers: backends.into_iter().map(create_server).collect(),
            latencies: Mutex::default(),
            budget: Mutex::new(MAX_TOKENS),
            next_resend_time: Mutex::new(Instant::now()),
        }
    }

    /// Returns whether any server has ever answered this client.
    pub(super) fn has_any_response(&self) -> bool {
        self.servers.iter().any(|server| server.health.lock().response_time.is_some())
    }

    /// Returns the index of the healthy server with the fewest pending requests, if possible one
    /// that is not `used`.
    pub(super) fn choose_server(&self, used: &[usize]) -> usize {
        let server_count = self.servers.len();
        let start = (Runtime::system().generate_u64() % server_count as u64) as usize;
        let indexes = (start..server_count).chain(0..start);
        let rank_server = |index: &usize| {
            let server = &self.servers[*index];
            let health = server.health.lock();
            let failure_time = health.failure_time.filter(|time| time.elapsed() < EXCLUSION_PERIOD);
            let state =
                (health.is_unresponsive(), failure_time, health.measure_silence().is_some());
            (used.contains(index), state, Arc::strong_count(server))
        };
        indexes.min_by_key(rank_server).unwrap_or(start)
    }

    /// Any response to a probe shows that the server is running, however slow its other requests
    /// are. A sole server gets none, since it has no alternative.
    pub(super) fn start_probe(&self, index: usize) {
        let mut health = self.servers[index].health.lock();
        let is_due = health.probe_time.is_none_or(|time| time.elapsed() >= PROBE_INTERVAL);
        if self.servers.len() == 1 || health.is_probe_pending || !is_due {
            return;
        }
        (health.probe_time, health.is_probe_pending) = (Some(Instant::now()), true);
        let server = self.servers[index].clone();
        let send_probe = async move {
            let request = Request::get("/readyz").body(Body::empty()).unwrap_or_default();
            let result = timeout(PROBE_TIMEOUT, server.backend.deliver_request(request)).await;
            let mut health = server.health.lock();
            health.is_probe_pending = false;
            match result {
                Ok(Ok(Ok(_))) => health.response_time = Some(Instant::now()),
                _ => health.failure_time = Some(Instant::now()),
            }
        };
        Runtime::system().spawn(send_probe).detach();
    }

    /// Probes the server `index`, and returns once it is frozen while another answers.
    #[boxed_future]
    pub(super) async fn wait_for_freeze(&self, index: usize) {
        loop {
            sleep(PROBE_INTERVAL).await;
            self.start_probe(index);
            if self.servers[index].health.lock().measure_silence() < Some(STREAM_SILENCE_TIMEOUT) {
                continue;
            }
            (0..self.servers.len()).for_each(|other| self.start_probe(other));
            let has_answered = |server: &Arc<Server>| {
                let response_time = server.health.lock().response_time;
                response_time.is_some_and(|time| time.elapsed() < STREAM_SILENCE_TIMEOUT)
            };
            if self.servers.iter().any(has_answered) {
                return;
            }
        }
    }

    /// Returns the time after which a request is unusually slow, once enough have been seen.
    pub(super) fn get_hedge_delay(&self, endpoint: &str) -> Option<Duration> {
        let latencies = self.latencies.lock();
        let latency = latencies.get(endpoint)?;
        (latency.sample_count >= MIN_LATENCY_SAMPLE_COUNT)
            .then(|| (2 * latency.mean + 4 * latency.deviation).max(MIN_HEDGE_DELAY))
    }

    /// Returns whether the budget has paid for one copy of a slow request.
    pub(super) fn pay_for_hedge(&self) -> bool {
        self.try_spend(HEDGE_COST)
    }

    /// Waits until the budget allows the resend of a failed request.
    pub(super) async fn acquire_resend(&self) {
        loop {
            {
                let (mut next_time, now) = (self.next_resend_time.lock(), Instant::now());
                if self.try_spend(1) || now >= *next_time {
                    *next_time = now + RESEND_INTERVAL;
                    return;
                }
            }
            sleep(RESEND_INTERVAL).await;
        }
    }

    fn try_spend(&self, cost: u32) -> bool {
        let mut budget = self.budget.lock();
        budget.checked_sub(cost).map(|remainder| *budget = remainder).is_some()
    }

    pub(super) fn record_success(&self, endpoint: &str, sample: Duration, refunded_count: u32) {
        let mut latencies = self.latencies.lock();
        let first = Latency { mean: sample, deviation: sample / 2, sample_count: 0 };
        let latency = latencies.entry(endpoint.to_owned()).or_insert(first);
        latency.deviation = (3 * latency.deviation + sample.abs_diff(latency.mean)) / 4;
        latency.mean = (7 * latency.mean + sample) / 8;
        latency.sample_count += 1;
        self.refill_budget(refunded_count);
    }

    /// Counts a success or a final refusal, either of which shows that its server is not overloaded.
    pub(super) fn refill_budget(&self, refunded_count: u32) {
        let mut budget = self.budget.lock();
        *budget = MAX_TOKENS.min(*budget + SUCCESS_TOKENS + refunded_count * HEDGE_COST);
    }
}
