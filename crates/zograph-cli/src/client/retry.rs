//! Classifies failed attempts and resends the transient ones.

use std::time::Duration;

use axum::body::{Body, HttpBody, to_bytes};
use axum::http::{Method, Request, Response, StatusCode, header};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep, timeout};
use zograph::{Error, ErrorCode};
use zograph_server::{ErrorResponse, TIMEOUT_HEADER, get_status_code, is_timeout_error};
use zograph_store::{Runtime, boxed_future, compute_backoff};

use super::outcome::{find_job_id, is_refusal};
use super::servers::Server;
use super::{Client, EncodedRequest, RequestKind, build_invalid_request};

/// A server that this client has never reached is more likely a wrong URL than a restart.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
const MAX_ERROR_BYTES: usize = 16 << 20;
/// These report the outcome of another request, which their own timeout would hide.
const UNTIMED_PATHS: [&str; 2] = ["/v1/jobs/", "/v1/write-status"];

/// The last failed attempt of a request.
pub(super) struct Failure {
    pub(super) error: Error,
    /// Whether this copy of the request has had no effect, and never will.
    is_refusal: bool,
    is_connected: bool,
    retry_after: Duration,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        Self {
            is_refusal: is_refusal(&error),
            error,
            is_connected: true,
            retry_after: Duration::ZERO,
        }
    }
}

impl Failure {
    /// Returns whether a server has refused the request for what it asks, and not for a fault.
    pub(super) fn is_final_refusal(&self) -> bool {
        self.is_refusal && !self.error.code.is_fault() && !is_transient(self.error.code)
    }

    /// Combines the failures of two concurrent copies. A refusal outranks a transient error.
    pub(super) fn follow_failure(self, earlier: Option<Self>) -> Self {
        let Some(earlier) = earlier else { return self };
        let is_connected = self.is_connected || earlier.is_connected;
        let kept = if is_transient(earlier.error.code) { self } else { earlier };
        Self { is_connected, ..kept }
    }
}

pub(super) fn build_lost_reply(cause: impl Into<anyhow::Error>) -> Failure {
    Error::new(ErrorCode::OutcomeUnknown, format!("the reply was lost: {:#}", cause.into())).into()
}

/// Returns whether the same request can succeed later.
pub(super) fn is_transient(code: ErrorCode) -> bool {
    use ErrorCode::{OutcomeUnknown, Throttled, Unavailable, WriteInProgress};
    matches!(code, Throttled | Unavailable | WriteInProgress | OutcomeUnknown)
}

async fn read_failure(response: Response<Body>) -> Failure {
    let status = response.status();
    let header = response.headers().get(header::RETRY_AFTER);
    let retry_after_s: Option<u32> = header.and_then(|value| value.to_str().ok()?.parse().ok());
    let retry_after = Duration::from_secs(retry_after_s.unwrap_or(0).into());
    let body = match to_bytes(response.into_body(), MAX_ERROR_BYTES).await {
        Ok(body) => body,
        Err(error) => return build_lost_reply(error),
    };
    if let Some(error) = parse_error(status, &body) {
        return Failure { retry_after, ..error.into() };
    }
    // The response is a proxy's own, and does not say whether the proxy delivered the request.
    let code = match status {
        StatusCode::TOO_MANY_REQUESTS => ErrorCode::Throttled,
        StatusCode::REQUEST_TIMEOUT => ErrorCode::OutcomeUnknown,
        _ if status.is_server_error() => ErrorCode::OutcomeUnknown,
        _ => ErrorCode::InvalidRequest,
    };
    let message = format!("the server answered {status}: {:.200}", String::from_utf8_lossy(&body));
    Failure { retry_after, is_refusal: false, ..Error::new(code, message).into() }
}

/// Returns `None` unless the response is one that a zograph server gives.
fn parse_error(status: StatusCode, body: &[u8]) -> Option<Error> {
    let response: ErrorResponse = serde_json::from_slice(body).ok()?;
    let has_own_status =
        [get_status_code(response.error.code), StatusCode::METHOD_NOT_ALLOWED].contains(&status);
    (has_own_status && response.error.details.is_object()).then(|| response.into())
}

impl Server {
    /// Makes other servers preferred, if they might not have `error`.
    pub(super) fn record_failure(&self, error: &Error) {
        use ErrorCode::{OutcomeUnknown, StoreDenied, Throttled, Unavailable};
        if matches!(error.code, OutcomeUnknown | StoreDenied | Throttled | Unavailable)
            && !is_timeout_error(error)
        {
            self.health.lock().failure_time = Some(Instant::now());
        }
    }
}

impl Client {
    #[boxed_future]
    pub(super) async fn send_once(
        &self,
        server: &Server,
        method: Method,
        path_and_query: &str,
        body: Body,
    ) -> Result<Response<Body>, Failure> {
        let mut request = Request::builder().method(method).uri(path_and_query);
        if let Some(length) = body.size_hint().exact() {
            request = request.header(header::CONTENT_LENGTH, length);
        }
        if let Some(authorization) = &self.authorization {
            request = request.header(header::AUTHORIZATION, authorization);
        }
        if let Some(timeout) = self.timeout
            && !UNTIMED_PATHS.iter().any(|path| path_and_query.starts_with(path))
        {
            let timeout_ms = u64::try_from(timeout.as_millis()).unwrap_or(u64::MAX);
            request = request.header(TIMEOUT_HEADER, timeout_ms.max(1));
        }
        let request = request.body(body).map_err(build_invalid_request)?;
        let delivered = server.backend.deliver_request(request).await;
        if let Ok(Ok(_)) = delivered {
            server.health.lock().response_time = Some(Instant::now());
        }
        match delivered.map_err(|error| Failure {
            is_connected: false,
            is_refusal: true,
            ..error.into()
        })? {
            Ok(response) if response.status().is_success() => Ok(response),
            Ok(response) => Err(read_failure(response).await),
            Err(error) if error.is_connect() => {
                let message = format!("cannot reach the server: {:#}", anyhow::Error::new(error));
                Err(Failure {
                    is_connected: false,
                    ..Error::new(ErrorCode::Unavailable, message).into()
                })
            }
            Err(error) => Err(build_lost_reply(error)),
        }
    }

    /// Sends `request` to `server`, and records a failure that another server might not have.
    #[boxed_future]
    pub(super) async fn send_copy(
        &self,
        server: &Server,
        request: &EncodedRequest,
    ) -> Result<Bytes, Failure> {
        let EncodedRequest { method, path_and_query, body, .. } = request;
        let exchange = async {
            let body = Body::from(body.clone());
            let response = self.send_once(server, method.clone(), path_and_query, body).await?;
            to_bytes(response.into_body(), usize::MAX).await.map_err(build_lost_reply)
        };
        // If this future is dropped, the copy stays undecided.
        request.add_undecided_copy();
        let result = exchange.await.inspect_err(|failure| server.record_failure(&failure.error));
        if result.as_ref().err().is_none_or(|failure| failure.is_refusal) {
            request.remove_undecided_copy();
        }
        result
    }

    async fn send_attempt<T: DeserializeOwned>(
        &self,
        request: &EncodedRequest,
    ) -> Result<T, Failure> {
        let body = self.race_copies(request).await?;
        serde_json::from_slice(&body).map_err(|error| {
            request.add_undecided_copy();
            Error::new(ErrorCode::Damaged, format!("the reply is not the expected JSON: {error}"))
                .into()
        })
    }

    pub(super) async fn send_with_retries<T: DeserializeOwned>(
        &self,
        request: &EncodedRequest,
    ) -> zograph::Result<T> {
        let may_resend = |error: &Error| match request.kind {
            RequestKind::Idempotent => true,
            RequestKind::Write => find_job_id(error).is_none(),
            RequestKind::Unrepeatable => !request.has_undecided_copy(),
        };
        self.retry_attempts(|| self.send_attempt(request), may_resend).await
    }

    /// Repeats `run_attempt` after each transient error that `may_resend` accepts.
    pub(super) async fn retry_attempts<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        run_attempt: impl Fn() -> F,
        may_resend: impl Fn(&Error) -> bool,
    ) -> zograph::Result<T> {
        let mut first_failure_time = None;
        let (mut is_connected, mut retry_index) = (self.pool.has_any_response(), 0);
        loop {
            let failure = match run_attempt().await {
                Ok(response) => return Ok(response),
                Err(failure) => failure,
            };
            is_connected |= failure.is_connected;
            // Another server may have valid credentials, but waiting rarely corrects them.
            let has_untried_server = (retry_index as usize) + 1 < self.pool.servers.len();
            let is_denied = failure.error.code == ErrorCode::StoreDenied;
            let backoff =
                compute_backoff(&Runtime::system(), retry_index, MIN_BACKOFF, MAX_BACKOFF);
            let delay = if has_untried_server { Duration::ZERO } else { backoff };
            let delay = if is_denied { delay } else { delay + failure.retry_after };
            let is_reachable = is_connected || has_untried_server;
            let limit = if is_reachable { self.retry_timeout } else { UNREACHABLE_TIMEOUT };
            // A request that has timed out gets its retries too.
            let failure_time = first_failure_time.get_or_insert_with(Instant::now);
            if !(is_transient(failure.error.code) || (is_denied && has_untried_server))
                || is_timeout_error(&failure.error)
                || !may_resend(&failure.error)
                || failure_time.elapsed() + delay >= limit.min(self.retry_timeout)
            {
                return Err(failure.error);
            }
            sleep(delay).await;
            let remaining_time = self.retry_timeout.saturating_sub(failure_time.elapsed());
            let is_free = is_denied || failure.error.code == ErrorCode::WriteInProgress;
            if !is_free && timeout(remaining_time, self.pool.acquire_resend()).await.is_err() {
                return Err(failure.error);
            }
            retry_index += 1;
        }
    }
}
