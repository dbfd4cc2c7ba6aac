//! The clients of one neighbour: their tables, their requests and the measured interval.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use hyper::Method;
use serde_json::{Value, json};

use crate::api::RetryPolicy;
use crate::http::encode_body;
use crate::open_loop::{Sample, measure};
use crate::scenarios::takeovers::count_epochs;
use crate::session::{Session, WriteResult};
use crate::statistics::Outcome;

const PREPARATION_COMMIT_SIZE: usize = 50_000;
const PREPARATION_CONCURRENCY: usize = 3;
/// The pause between the preparation and the measurement, in which the checkpoints catch up.
const SETTLING_TIME: Duration = Duration::from_secs(2);

/// A phase runs on the main task, so encoding its requests takes no thread from the small commits.
pub(super) struct Phase {
    pub session: Arc<Session>,
    pub duration: Duration,
    size_percent: u64,
    end: Cell<Instant>,
    interval: RefCell<Option<(Range<Instant>, f64)>>,
    requests: RefCell<Vec<Sample<bool>>>,
    figures: RefCell<Vec<(&'static str, u64)>>,
}

pub(super) struct Measurement {
    pub interval: Range<Instant>,
    pub committer_change_count: f64,
    /// The neighbour's own requests.
    pub requests: Vec<Sample<bool>>,
    pub figures: Vec<(&'static str, u64)>,
}

impl Phase {
    pub(super) fn new(session: Arc<Session>, duration: Duration, size_percent: u64) -> Self {
        Self {
            session,
            duration,
            size_percent,
            end: Cell::new(Instant::now()),
            interval: RefCell::default(),
            requests: RefCell::default(),
            figures: RefCell::default(),
        }
    }

    /// Returns `None` if the preparation failed.
    pub(super) fn into_measurement(self) -> Option<Measurement> {
        let (interval, committer_change_count) = self.interval.into_inner()?;
        let (requests, figures) = (self.requests.into_inner(), self.figures.into_inner());
        Some(Measurement { interval, committer_change_count, requests, figures })
    }

    pub(super) fn scale_size(&self, full_size: u64) -> u64 {
        (full_size * self.size_percent).div_ceil(100)
    }

    pub(super) fn add_figure(&self, name: &'static str, value: u64) {
        self.figures.borrow_mut().push((name, value));
    }

    /// Adds writes that the session has sent, and will verify, to the neighbour's requests.
    pub(super) fn add_writes(&self, writes: impl IntoIterator<Item = Sample<WriteResult>>) {
        let convert = |Sample { scheduled, lag, latency, result }: Sample<WriteResult>| Sample {
            scheduled,
            lag,
            latency,
            result: result.is_success(),
        };
        self.requests.borrow_mut().extend(writes.into_iter().map(convert));
    }

    /// Runs `disturbance`. The small commits that are scheduled meanwhile are the measured ones.
    pub(super) async fn measure<T>(&self, disturbance: impl Future<Output = T>) -> T {
        tokio::time::sleep(SETTLING_TIME.min(self.duration / 4)).await;
        let epoch_count = count_epochs(self.session.cluster()).await;
        let start = Instant::now();
        self.end.set(start + self.duration);
        let result = disturbance.await;
        let interval = start..Instant::now();
        let change_count = count_epochs(self.session.cluster()).await - epoch_count;
        self.interval.replace(Some((interval, change_count)));
        result
    }

    /// Each of `client_count` clients repeats `step`, which takes its index, for the duration.
    pub(super) async fn run_clients(
        &self,
        client_count: usize,
        step: impl AsyncFn(usize) -> Result<()>,
    ) -> Result<()> {
        let run_client = async |client_index| {
            while Instant::now() < self.end.get() {
                step(client_index).await?;
            }
            anyhow::Ok(())
        };
        self.measure(try_join_all((0..client_count).map(run_client))).await.map(drop)
    }

    /// Sends a request of the neighbour, and returns `None` if it was refused, exceeded a limit or
    /// conflicted. Any other error is a wrong answer.
    pub(super) async fn send_request(
        &self,
        path: &str,
        mut body: Value,
        server_index: Option<usize>,
    ) -> Result<Option<Value>> {
        let api = &self.session.api;
        body["write_id"] = format!("neighbour-{:016x}", rand::random::<u64>()).into();
        let body = encode_body(&body);
        let policy = RetryPolicy {
            retries_refusals: false,
            first_server: server_index,
            ..RetryPolicy::default()
        };
        let send = async {
            let exchange = api.send(Method::POST, path, body.clone(), policy).await;
            let is_refused = exchange.result.as_ref().is_ok_and(|response| response.is_retryable());
            if is_refused && exchange.attempts.unknown_count > 0 {
                // The refusal says nothing of the earlier attempt.
                return api.send(Method::POST, path, body, RetryPolicy::default()).await.result;
            }
            exchange.result
        };
        let Sample { scheduled, lag, latency, result } = measure(Instant::now(), send).await;
        let response = result?;
        let result = response.is_success();
        self.requests.borrow_mut().push(Sample { scheduled, lag, latency, result });
        if matches!(response.status, 409 | 413 | 429 | 503) {
            tokio::time::sleep(response.retry_after.unwrap_or_default()).await;
            return Ok(None);
        }
        response.parse().map(Some)
    }

    /// Returns whether `mutations` were committed.
    pub(super) async fn send_commit(&self, mutations: Vec<Value>) -> Result<bool> {
        Ok(self.send_request("/v1/commit", build_commit(mutations), None).await?.is_some())
    }

    /// Returns the rows of `query`, if it succeeded.
    pub(super) async fn send_query(&self, query: &str) -> Result<Option<Value>> {
        let response = self.send_request("/v1/query", json!({"query": query}), None).await?;
        Ok(response.map(|mut response| response["rows"].take()))
    }

    /// Commits `mutations`, which must succeed, without recording the request.
    pub(super) async fn require_commit(&self, mutations: Vec<Value>) -> Result<()> {
        let mut body = build_commit(mutations);
        body["write_id"] = format!("preparation-{:016x}", rand::random::<u64>()).into();
        self.session.api.post::<Value>("/v1/commit", &body).await.map(drop)
    }

    /// Commits the mutation of each of `ids`, in as many commits as that takes.
    pub(super) async fn commit_in_parts(
        &self,
        ids: Range<u64>,
        build_mutation: impl Fn(u64) -> Value,
    ) -> Result<()> {
        let commit_part = |first_id: u64| {
            let end = ids.end.min(first_id + PREPARATION_COMMIT_SIZE as u64);
            self.require_commit((first_id..end).map(&build_mutation).collect())
        };
        let parts = stream::iter(ids.clone().step_by(PREPARATION_COMMIT_SIZE));
        parts.map(commit_part).buffer_unordered(PREPARATION_CONCURRENCY).try_collect().await
    }

    /// Creates a node table with the key `id` and `columns` (name and type), and returns its name.
    pub(super) async fn create_table(&self, columns: &[(&str, &str)]) -> Result<String> {
        let table = format!("Neighbour{:08x}", rand::random::<u32>());
        let mut definitions = vec![json!({"name": "id", "type": "int64"})];
        definitions.extend(
            columns
                .iter()
                .map(|(name, kind)| json!({"name": name, "type": kind, "nullable": true})),
        );
        let mutation = json!({
            "op": "create_table", "table": table, "kind": "node", "primary_key": "id",
            "columns": definitions,
        });
        self.require_commit(vec![mutation]).await?;
        Ok(table)
    }

    /// Returns the rows of `query`, which must succeed, without recording the request.
    pub(super) async fn require_query(&self, query: &str) -> Result<Value> {
        let mut response: Value = self
            .session
            .api
            .post("/v1/query", &json!({"query": query}))
            .await
            .context(query.to_owned())?;
        Ok(response["rows"].take())
    }

    pub(super) async fn verify_query(&self, query: &str, expected_rows: Value) -> Result<()> {
        let rows = self.require_query(query).await?;
        ensure!(rows == expected_rows, "{query} returned {rows}, expected {expected_rows}");
        Ok(())
    }
}

/// `json!` would copy `mutations`.
fn build_commit(mutations: Vec<Value>) -> Value {
    Value::from_iter([("mutations", mutations)])
}

pub(super) fn build_upsert(table: &str, row: Value) -> Value {
    Value::from_iter([("op", "upsert".into()), ("table", table.into()), ("row", row)])
}

/// Returns `length` random hexadecimal digits, rounded up to a multiple of 16.
pub(super) fn generate_text(length: u64) -> String {
    (0..length.div_ceil(16)).map(|_| format!("{:016x}", rand::random::<u64>())).collect()
}

pub(super) fn add_to_cell(cell: &Cell<u64>, amount: impl Into<u64>) {
    cell.set(cell.get() + amount.into());
}
