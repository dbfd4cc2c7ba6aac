//! Calls of the HTTP API that are retried on other servers until they are decided.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use hyper::Method;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::cluster::Cluster;
use crate::http::{
    HttpClient, PROXY_TIMEOUT, RequestError, Response, encode_body, encode_query_value,
};
use crate::refusals::RefusalCounts;

const LOG_PAGE_SIZE: usize = 1000;

#[derive(Clone)]
pub(crate) struct Api {
    pub cluster: Arc<Cluster>,
    pub client: Arc<HttpClient>,
    pub refusal_counts: Arc<RefusalCounts>,
}

#[derive(Clone, Copy)]
pub(crate) struct RetryPolicy {
    /// Without a response for this long, another attempt starts, and the earlier one continues.
    pub resend_delay: Duration,
    /// No attempt starts later than this after the first.
    pub total_timeout: Duration,
    /// Whether to resend after a 429 or 503. Resending multiplies the offered load of an overload.
    pub retries_refusals: bool,
    /// Whether to resend `resend_delay` after a refusal, instead of waiting as the server asks.
    pub ignores_retry_after: bool,
    /// The server of the first attempt; `None` chooses one at random.
    pub first_server: Option<usize>,
}

impl Default for RetryPolicy {
    fn default() -> Self {
        let total_timeout = Duration::from_secs(90);
        Self {
            resend_delay: PROXY_TIMEOUT,
            total_timeout,
            retries_refusals: true,
            ignores_retry_after: false,
            first_server: None,
        }
    }
}

/// The last response to a request, and what happened to the attempts before it.
pub(crate) struct Exchange {
    pub result: Result<Response, RequestError>,
    pub attempts: Attempts,
}

impl Exchange {
    /// Parses a successful response; anything else is an error.
    pub(crate) fn parse<T: DeserializeOwned>(self) -> Result<T> {
        self.result?.parse()
    }
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Attempts {
    /// The index of the server that received the first attempt.
    pub first_server: usize,
    pub count: u16,
    /// Attempts answered with 429 or 503.
    pub refusal_count: u16,
    /// Attempts that may have taken effect without a success response.
    pub unknown_count: u16,
    pub is_retry_after_missing: bool,
}

impl Attempts {
    /// Counts `result`, and returns the delay before the next attempt if there is to be one.
    fn record_result(
        &mut self,
        result: &Result<Response, RequestError>,
        policy: RetryPolicy,
    ) -> Option<Duration> {
        let backoff = Duration::from_millis(5 << self.count.min(7));
        match result {
            Ok(response) if response.is_refusal() => {
                self.refusal_count += 1;
                self.is_retry_after_missing |= response.retry_after.is_none();
                let delay = if policy.ignores_retry_after {
                    policy.resend_delay
                } else {
                    response.retry_after.unwrap_or_default().max(backoff)
                };
                policy.retries_refusals.then_some(delay)
            }
            Ok(response) if !response.is_retryable() => None,
            Err(RequestError::NotSent(_)) => Some(backoff),
            Ok(_) | Err(RequestError::NoResponse(_)) => {
                self.unknown_count += 1;
                Some(backoff)
            }
        }
    }
}

#[derive(Deserialize)]
pub(crate) struct Receipt {
    pub version: u64,
    pub write_id: String,
}

/// One commit of a branch's log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogEntry {
    pub version: u64,
    pub write_id: String,
}

#[derive(Deserialize)]
pub(crate) struct ReadResponse<Row> {
    pub version: u64,
    pub results: Vec<Page<Row>>,
}

#[derive(Deserialize)]
pub(crate) struct Page<Row> {
    pub rows: Vec<Row>,
    pub next_cursor: Option<String>,
}

impl Api {
    pub(crate) fn new(cluster: Arc<Cluster>, use_http2: bool) -> Self {
        let client = Arc::new(cluster.create_client(use_http2));
        Self { cluster, client, refusal_counts: Arc::default() }
    }

    pub(crate) fn with_token(&self, token: &str) -> Self {
        Self { client: Arc::new(self.client.with_token(token)), ..self.clone() }
    }

    /// Sends one request to one server, and resends the same bytes to other servers.
    pub(crate) async fn send(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
        policy: RetryPolicy,
    ) -> Exchange {
        let deadline = Instant::now() + policy.total_timeout;
        let server_count = self.cluster.get_server_count();
        let mut server_index =
            policy.first_server.unwrap_or_else(|| rand::random_range(0..server_count));
        let mut attempts = Attempts { first_server: server_index, ..Attempts::default() };
        let mut pending = FuturesUnordered::new();
        loop {
            let url = self.cluster.build_url(server_index, path);
            pending.push(self.client.send(method.clone(), url, body.clone(), PROXY_TIMEOUT));
            attempts.count += 1;
            let mut resend_time = Instant::now() + policy.resend_delay;
            loop {
                let result = tokio::select! {
                    Some(result) = pending.next() => result,
                    () = tokio::time::sleep_until(resend_time.into()), if resend_time < deadline => break,
                };
                if let Ok(response) = &result
                    && response.is_refusal()
                {
                    self.refusal_counts.record_refusal(response);
                }
                let delay = attempts.record_result(&result, policy);
                resend_time = Instant::now() + delay.unwrap_or_default();
                if delay.is_none() || (resend_time >= deadline && pending.is_empty()) {
                    attempts.unknown_count += pending.len() as u16;
                    return Exchange { result, attempts };
                }
            }
            server_index = self.cluster.choose_other_server(server_index);
        }
    }

    async fn call<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Result<T> {
        let exchange = self.send(method.clone(), path, body, RetryPolicy::default()).await;
        exchange.parse().with_context(|| format!("{method} {path} failed"))
    }

    pub(crate) async fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.call(Method::GET, path, Bytes::new()).await
    }

    pub(crate) async fn post<T: DeserializeOwned>(&self, path: &str, body: &Value) -> Result<T> {
        self.post_bytes(path, encode_body(body)).await
    }

    pub(crate) async fn post_bytes<T: DeserializeOwned>(
        &self,
        path: &str,
        body: Bytes,
    ) -> Result<T> {
        self.call(Method::POST, path, body).await
    }

    /// Returns the whole log of `branch`, oldest first.
    pub(crate) async fn read_log(&self, branch: &str) -> Result<Vec<LogEntry>> {
        #[derive(Deserialize)]
        struct LogPage {
            commits: Vec<LogEntry>,
            next_cursor: Option<String>,
        }
        let first_path =
            format!("/v1/log?branch={}&limit={LOG_PAGE_SIZE}", encode_query_value(branch));
        let mut path = first_path.clone();
        let mut entries = Vec::new();
        loop {
            let page: LogPage = self.get(&path).await?;
            entries.extend(page.commits);
            let Some(cursor) = page.next_cursor else { break };
            path = format!("{first_path}&cursor={}", encode_query_value(&cursor));
        }
        entries.reverse();
        Ok(entries)
    }

    /// Appends the pages after `page` of one read `request` to its rows.
    pub(crate) async fn read_remaining_pages<Row: DeserializeOwned>(
        &self,
        branch: &str,
        version: u64,
        request: &Value,
        mut page: Page<Row>,
    ) -> Result<Vec<Row>> {
        while let Some(cursor) = page.next_cursor.take() {
            let mut request = request.clone();
            request["cursor"] = cursor.into();
            let body =
                serde_json::json!({"branch": branch, "version": version, "requests": [request]});
            let mut response: ReadResponse<Row> = self.post("/v1/read", &body).await?;
            let next_page = response.results.pop().context("a read returned no result")?;
            page.rows.extend(next_page.rows);
            page.next_cursor = next_page.next_cursor;
        }
        Ok(page.rows)
    }

    /// Starts a job with a request to `path`, and returns its description once it has succeeded.
    pub(crate) async fn run_job(&self, path: &str, body: &Value) -> Result<Value> {
        let accepted: Value = self.post(path, body).await?;
        let job_id = accepted["job_id"].as_str().context("the response has no job_id")?;
        let job_path = format!("/v1/jobs/{}", encode_query_value(job_id));
        loop {
            let job: Value = self.get(&job_path).await?;
            match job["state"].as_str() {
                Some("succeeded") => return Ok(job),
                Some("running") => tokio::time::sleep(Duration::from_millis(100)).await,
                _ => bail!("the job of POST {path} did not succeed: {job}"),
            }
        }
    }
}
