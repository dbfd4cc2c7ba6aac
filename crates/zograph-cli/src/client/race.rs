//! One attempt of a call: a first copy, and more if that is slow or its server is frozen.

use std::collections::BTreeMap;
use std::time::Duration;

use axum::http::Method;
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, timeout_at};
use zograph_store::boxed_future;

use super::retry::{Failure, build_lost_reply, is_transient};
use super::servers::PROBE_INTERVAL;
use super::{Client, EncodedRequest, RequestKind};

const MAX_COPY_COUNT: usize = 4;
const MAX_HEDGED_BYTES: usize = 1 << 20;
/// How often a call checks the health of its servers and the budget.
const CHECK_INTERVAL: Duration = Duration::from_millis(25);
/// Like GET requests, these may be sent twice at once: they read, or have a write ID.
const HEDGED_PATHS: [&str; 10] = [
    "/v1/commit",
    "/v1/query",
    "/v1/transaction",
    "/v1/read",
    "/v1/history",
    "/v1/write-status",
    "/v1/branches",
    "/v1/merge",
    "/v1/revert",
    "/v1/restore",
];

impl EncodedRequest {
    /// Returns the path without the query string and a job's ID.
    fn get_base_path(&self) -> &str {
        let ends = self.path_and_query.match_indices(['/', '?']);
        let end = ends.enumerate().find(|(index, (_, mark))| *index == 2 || *mark == "?");
        end.map_or(&self.path_and_query, |(_, (offset, _))| &self.path_and_query[..offset])
    }

    /// Returns the time for which the server may hold the request on purpose.
    fn get_wait(&self) -> Duration {
        let mut parameters = self.path_and_query.split(['?', '&']);
        let wait_s = parameters.find_map(|it| it.strip_prefix("wait_s=")?.parse::<u32>().ok());
        Duration::from_secs(wait_s.unwrap_or(0).into())
    }
}

/// The copies of one attempt.
struct Race<'a> {
    client: &'a Client,
    endpoint: String,
    hedge_delay: Option<Duration>,
    /// The server of each copy.
    used_servers: Vec<usize>,
    /// The start time of each pending copy, by its index in `used_servers`.
    pending: BTreeMap<usize, Instant>,
    paid_count: u32,
}

impl Race<'_> {
    /// Sends the probes that are due. Returns whether the server of every pending copy is frozen.
    fn check_servers(&self) -> bool {
        let (pool, mut is_stalled) = (&self.client.pool, true);
        for (&copy_index, &start_time) in &self.pending {
            let server_index = self.used_servers[copy_index];
            let health = pool.servers[server_index].health.lock();
            let last_time = health.response_time.map_or(start_time, |time| time.max(start_time));
            is_stalled &= health.is_unresponsive();
            drop(health);
            if last_time.elapsed() >= PROBE_INTERVAL {
                pool.start_probe(server_index);
            }
        }
        is_stalled
    }

    /// Returns the server of another copy, if one is due.
    fn choose_next_server(&mut self, is_stalled: bool) -> Option<usize> {
        let pool = &self.client.pool;
        let index = pool.choose_server(&self.used_servers);
        // A sole URL may be a load balancer, which sends the copy to another server.
        let is_new = pool.servers.len() == 1 || !self.used_servers.contains(&index);
        let is_unresponsive = pool.servers[index].health.lock().is_unresponsive();
        if !is_new || is_unresponsive || self.used_servers.len() == MAX_COPY_COUNT {
            return None;
        }
        let last_age = self.pending.last_key_value()?.1.elapsed();
        let is_slow = self.hedge_delay.is_some_and(|delay| last_age >= delay);
        let is_paid = !is_stalled && is_slow && pool.pay_for_hedge();
        self.paid_count += u32::from(is_paid);
        (is_stalled || is_paid).then_some(index)
    }

    fn record_success(&self, latency: Duration) {
        // A fast copy shows that the delay was not overload, which the budget guards against.
        let refunded_count = if Some(latency) < self.hedge_delay { self.paid_count } else { 0 };
        self.client.pool.record_success(&self.endpoint, latency, refunded_count);
        self.pending.keys().for_each(|&copy| self.client.pool.start_probe(self.used_servers[copy]));
    }
}

impl Client {
    /// Returns the body of the first success.
    #[boxed_future]
    pub(super) async fn race_copies(&self, request: &EncodedRequest) -> Result<Bytes, Failure> {
        let servers = &self.pool.servers;
        let mut silent_servers = Vec::new();
        // A request that cannot be copied must not go to a frozen server.
        if request.kind == RequestKind::Unrepeatable && servers.len() > 1 {
            let probe = EncodedRequest::new(Method::GET, "/readyz".to_owned(), Bytes::new());
            let start_time = Some(Instant::now());
            _ = self.run_race(&probe, self.pool.choose_server(&[])).await;
            let is_silent =
                |index: &usize| servers[*index].health.lock().response_time < start_time;
            silent_servers.extend((0..servers.len()).filter(is_silent));
        }
        self.run_race(request, self.pool.choose_server(&silent_servers)).await
    }

    async fn run_race(
        &self,
        request: &EncodedRequest,
        first_server: usize,
    ) -> Result<Bytes, Failure> {
        let (path, wait) = (request.get_base_path(), request.get_wait());
        let endpoint = format!("{} {path}", request.method);
        let is_hedged = (request.method == Method::GET || HEDGED_PATHS.contains(&path))
            && request.body.len() <= MAX_HEDGED_BYTES
            && wait.is_zero()
            && !self.is_local();
        let hedge_delay = self.pool.get_hedge_delay(&endpoint).filter(|_| is_hedged);
        let (used_servers, pending, paid_count) = Default::default();
        let mut race =
            Race { client: self, endpoint, hedge_delay, used_servers, pending, paid_count };
        let mut deadline = Instant::now() + self.request_timeout + wait;
        let (mut copies, mut failure) = (FuturesUnordered::new(), None::<Failure>);
        let mut next_server = Some(first_server);
        while Instant::now() < deadline {
            if let Some(server_index) = next_server.take() {
                let (copy_index, server) =
                    (race.used_servers.len(), self.pool.servers[server_index].clone());
                race.used_servers.push(server_index);
                race.pending.insert(copy_index, Instant::now());
                copies.push(async move { (copy_index, self.send_copy(&server, request).await) });
            }
            let check_time = deadline.min(Instant::now() + CHECK_INTERVAL);
            if let Ok(Some((copy_index, result))) = timeout_at(check_time, copies.next()).await {
                let start_time = race.pending.remove(&copy_index);
                let Err(next) = result else {
                    race.record_success(start_time.map_or(Duration::ZERO, |it| it.elapsed()));
                    return result;
                };
                if next.is_final_refusal() {
                    self.pool.refill_budget(0);
                }
                if !is_transient(next.error.code) && self.pool.servers.len() == 1 {
                    // No probe can tell whether the other copy's server is running.
                    deadline = deadline.min(Instant::now() + PROBE_INTERVAL);
                }
                failure = Some(next.follow_failure(failure));
            }
            match (race.check_servers(), &failure) {
                (true, Some(_)) => break,
                (false, Some(_)) => {}
                (_, None) if request.kind == RequestKind::Unrepeatable => {}
                (is_stalled, None) => next_server = race.choose_next_server(is_stalled),
            }
        }
        Err(failure.unwrap_or_else(|| {
            for &index in &race.used_servers {
                self.pool.servers[index].health.lock().failure_time = Some(Instant::now());
            }
            build_lost_reply(anyhow::anyhow!("no response within {:?}", self.request_timeout))
        }))
    }
}
