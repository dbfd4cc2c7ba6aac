//! Clients that use the API in every way that it allows, including concurrent and abandoned attempts.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use hyper::Method;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};
use tokio::task::JoinError;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::history::{Answer, Effect, Operation};
use super::payloads::Payloads;
use super::recorder::{Recorder, Request, Route};
use crate::http::PROXY_TIMEOUT;

const FOREGROUND_TIMEOUT: Duration = Duration::from_millis(400);
/// A write that is not decided within this time is abandoned.
const DECISION_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Decision {
    Committed(u64),
    /// Every attempt was refused, so the ID is still unused.
    Refused,
    Fenced,
    Undecided,
}

pub(super) struct Client {
    pub recorder: Arc<Recorder>,
    pub name: String,
    pub random: SmallRng,
    write_count: u64,
    pub pinned_versions: Vec<u64>,
    pub is_fork_live: bool,
}

fn build_commit(branch: &str, write_id: &str, body: Value) -> Request {
    let operation =
        Operation::Write { write_id: write_id.to_owned(), effect: Effect::Commit(body.clone()) };
    Request::post(branch, operation, "/v1/commit", body)
}

/// An operation that panics may have left its request out of the history, so the check must fail.
fn propagate_panic(result: Result<(), JoinError>) {
    if let Some(panic) = result.err().and_then(|error| error.try_into_panic().ok()) {
        std::panic::resume_unwind(panic);
    }
}

impl Client {
    pub(super) fn new(recorder: Arc<Recorder>, name: String, seed: u64) -> Self {
        let random = SmallRng::seed_from_u64(xxh3_64_with_seed(name.as_bytes(), seed));
        Self {
            recorder,
            name,
            random,
            write_count: 0,
            pinned_versions: Vec::new(),
            is_fork_live: false,
        }
    }

    /// Performs reads and commits until `stop` is cancelled. A slow operation continues in the
    /// background; otherwise all clients would soon wait for one paused server, and a takeover
    /// would meet no load.
    pub(super) async fn run_plain_operations(mut self, stop: CancellationToken) {
        let mut slow_operations = Vec::new();
        for ordinal in (0..).take_while(|_| !stop.is_cancelled()) {
            let mut client = Self::new(
                self.recorder.clone(),
                format!("{}.{ordinal}", self.name),
                self.random.random(),
            );
            let mut operation = tokio::spawn(async move {
                match client.random.random_range(0..20) {
                    0..9 => client.commit_random().await,
                    9..12 => client.read_then_commit().await,
                    12..16 => drop(client.read_random("main", None, false).await),
                    16..18 => client.read_old_version().await,
                    18 => client.read_in_pages().await,
                    _ => client.read_log_page().await,
                }
            });
            match tokio::time::timeout(FOREGROUND_TIMEOUT, &mut operation).await {
                Ok(result) => propagate_panic(result),
                Err(_) => slow_operations.push(operation),
            }
            self.sleep_up_to(20).await;
        }
        futures::future::join_all(slow_operations).await.into_iter().for_each(propagate_panic);
    }

    pub(super) async fn sleep_up_to(&mut self, limit_ms: u64) {
        sleep(Duration::from_millis(self.random.random_range(0..limit_ms))).await;
    }

    pub(super) fn generate_write_id(&mut self) -> String {
        self.write_count += 1;
        format!("{}{}-{}", self.recorder.write_id_prefix, self.name, self.write_count)
    }

    pub(super) fn create_payloads<'a>(&'a mut self, writer: &'a str) -> Payloads<'a> {
        Payloads { tables: &self.recorder.tables, random: &mut self.random, writer }
    }

    /// Sends the first attempts of a write: one, one with a short timeout, two at once, or one
    /// that races a status call.
    async fn send_first_attempts(
        &mut self,
        request: &Request,
        status_request: &Request,
    ) -> Vec<Answer> {
        let recorder = &self.recorder;
        let delay = Duration::from_millis(self.random.random_range(1..400));
        let send_later = async |request| {
            sleep(delay / 4).await;
            recorder.send(request).await
        };
        match self.random.random_range(0..20) {
            0..2 => vec![recorder.send_to(recorder.choose_server(), request, delay).await],
            2 => <[Answer; 2]>::from(tokio::join!(recorder.send(request), recorder.send(request)))
                .into(),
            3 => <[Answer; 2]>::from(tokio::join!(recorder.send(request), send_later(request)))
                .into(),
            4 => vec![
                tokio::join!(recorder.send(request), send_later(status_request)).0,
                Answer::NoResponse(String::new()),
            ],
            5 => vec![
                tokio::join!(send_later(request), recorder.send(status_request)).0,
                Answer::NoResponse(String::new()),
            ],
            _ => vec![recorder.send(request).await],
        }
    }

    /// Sends a write until its outcome is known, by resending it or by asking for its status.
    pub(super) async fn decide_write(&mut self, request: &Request) -> Decision {
        let Operation::Write { write_id, .. } = &request.operation else {
            return Decision::Undecided;
        };
        let operation = Operation::Status { write_id: write_id.clone() };
        let body = json!({"cancel": self.random.random_bool(0.5)});
        let status_request = Request::post(&request.branch, operation, "/v1/write-status", body);
        let deadline = Instant::now() + DECISION_TIMEOUT;
        let mut answers = self.send_first_attempts(request, &status_request).await;
        let decision = loop {
            if let Some(version) = answers.iter().find_map(Answer::get_version) {
                break Decision::Committed(version);
            } else if answers.iter().any(|answer| answer.get_result().is_some()) {
                break Decision::Fenced;
            }
            let (is_unknown, is_final) =
                (answers.iter().any(Answer::is_unknown), answers.iter().any(Answer::is_final));
            // Giving up after a 429 or 503 tests that such an attempt never takes effect later.
            if !is_unknown && (is_final || self.random.random_bool(0.5)) {
                break Decision::Refused;
            } else if Instant::now() > deadline {
                break Decision::Undecided;
            }
            self.sleep_up_to(200).await;
            let asks_status = is_unknown && (is_final || self.random.random_bool(0.5));
            answers.push(
                self.recorder.send(if asks_status { &status_request } else { request }).await,
            );
        };
        match (decision, self.random.random_range(0..20)) {
            (Decision::Committed(_), 0..2) | (Decision::Fenced, 0..10) => {
                drop(self.recorder.send(request).await)
            }
            (Decision::Committed(_), 2) | (Decision::Fenced, 10..14) => {
                drop(self.recorder.send(&status_request).await)
            }
            _ => {}
        }
        decision
    }

    /// Commits `body` on `main` by resending it to one server. Returns the version, or `None`
    /// after `timeout`.
    pub(super) async fn commit_on_server(
        &mut self,
        server_index: usize,
        body: Value,
        timeout: Duration,
    ) -> Option<u64> {
        let (request, deadline) =
            (build_commit("main", &self.generate_write_id(), body), Instant::now() + timeout);
        loop {
            let answer = self.recorder.send_to(server_index, &request, PROXY_TIMEOUT).await;
            if answer.is_final() || Instant::now() > deadline {
                return answer.get_version().filter(|_| Instant::now() <= deadline);
            }
            self.sleep_up_to(500).await;
        }
    }

    async fn commit_random(&mut self) {
        let write_id = self.generate_write_id();
        let body = self.create_payloads(&write_id).generate_commit();
        let decision = self.decide_write(&build_commit("main", &write_id, body)).await;
        let other_body = self.create_payloads(&format!("{write_id}-other")).generate_commit();
        let other_request = build_commit("main", &write_id, other_body);
        match (decision, self.random.random_range(0..20)) {
            (Decision::Committed(_), 0) => drop(self.recorder.send(&other_request).await),
            (Decision::Refused, 0..5) => drop(self.decide_write(&other_request).await),
            (Decision::Committed(_), 1..8) => drop(self.read_random("main", None, false).await),
            _ => {}
        }
    }

    pub(super) async fn read_random(
        &mut self,
        branch: &str,
        version: Option<u64>,
        is_pinned: bool,
    ) -> Answer {
        let requests = self.create_payloads("").generate_read_requests();
        self.recorder.send(&Request::read(branch, version, is_pinned, requests)).await
    }

    async fn read_then_commit(&mut self) {
        let answer = self.read_random("main", None, false).await;
        let (Some(result), Some(version)) = (answer.get_result(), answer.get_version()) else {
            return;
        };
        let write_id = self.generate_write_id();
        let body = self
            .create_payloads(&write_id)
            .generate_guarded_commit(&result["results"][0]["rows"][0], version);
        self.decide_write(&build_commit("main", &write_id, body)).await;
    }

    /// Returns a version of `main`: a recent one or any one, with equal probability.
    pub(super) fn choose_version(&mut self) -> u64 {
        let first = self.recorder.first_version.load(Ordering::Relaxed);
        let last = self.recorder.observed_version.load(Ordering::Relaxed);
        let lowest = if self.random.random() { first } else { first.max(last.saturating_sub(5)) };
        self.random.random_range(lowest..=last)
    }

    async fn read_old_version(&mut self) {
        let version = self.choose_version();
        self.read_random("main", Some(version), false).await;
    }

    async fn read_in_pages(&mut self) {
        let mut scan =
            self.recorder.tables.build_scans().swap_remove(self.random.random_range(0..3));
        scan["limit"] = self.random.random_range(5..20).into();
        let route = Route::PagedRead { body: json!({"requests": [scan]}) };
        self.recorder
            .send(&Request { route, ..Request::read("main", None, false, vec![scan]) })
            .await;
    }

    async fn read_log_page(&mut self) {
        let route = Route::Http {
            method: Method::GET,
            path: "/v1/log?limit=10".to_owned(),
            body: Value::Null,
        };
        self.recorder
            .send(&Request { branch: "main".to_owned(), operation: Operation::Log, route })
            .await;
    }
}
