//! Classifies failed attempts and resends the transient ones.

use std::time::Duration;

use axum::body::{Body, HttpBody, to_bytes};
use axum::http::{Method, Request, Response, StatusCode, header};
use bytes::Bytes;
use serde::de::DeserializeOwned;
use tokio::time::{Instant, sleep};
use zograph::{Error, ErrorCode};
use zograph_server::{ErrorResponse, TIMEOUT_HEADER, is_timeout_error};
use zograph_store::{Runtime, compute_backoff};

use super::servers::Server;
use super::{Client, EncodedRequest, build_invalid_request};

/// A server that no attempt has reached is more likely a wrong URL than a restart.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_BACKOFF: Duration = Duration::from_millis(50);
const MAX_BACKOFF: Duration = Duration::from_secs(2);
const MAX_ERROR_BYTES: usize = 16 << 20;
/// These report the outcome of another request, which their own timeout would hide.
const UNTIMED_PATHS: [&str; 2] = ["/v1/jobs/", "/v1/write-status"];

/// The last failed attempt of a request.
pub(super) struct Failure {
    pub(super) error: Error,
    /// Whether any attempt may have taken effect.
    pub(super) is_uncertain: bool,
    is_connected: bool,
    retry_after: Duration,
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        let is_uncertain =
            matches!(error.code, ErrorCode::OutcomeUnknown | ErrorCode::WriteInProgress);
        Self { error, is_uncertain, is_connected: true, retry_after: Duration::ZERO }
    }
}

impl Failure {
    /// Combines the failures of two concurrent copies. A refusal outranks a transient error.
    pub(super) fn follow_failure(self, earlier: Option<Self>) -> Self {
        let Some(earlier) = earlier else { return self };
        let is_uncertain = self.is_uncertain || earlier.is_uncertain;
        let is_connected = self.is_connected || earlier.is_connected;
        let kept = if is_transient(earlier.error.code) { self } else { earlier };
        Self { is_uncertain, is_connected, ..kept }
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
    let body = to_bytes(response.into_body(), MAX_ERROR_BYTES).await.unwrap_or_default();
    let error =
        serde_json::from_slice::<ErrorResponse>(&body).map(Error::from).unwrap_or_else(|_| {
            // The response is a proxy's own, and a 5xx does not say whether it delivered the request.
            let code = match status {
                StatusCode::TOO_MANY_REQUESTS => ErrorCode::Throttled,
                _ if status.is_server_error() => ErrorCode::OutcomeUnknown,
                _ => ErrorCode::InvalidRequest,
            };
            Error::new(
                code,
                format!("the server answered {status}: {:.200}", String::from_utf8_lossy(&body)),
            )
        });
    Failure { retry_after: Duration::from_secs(retry_after_s.unwrap_or(0).into()), ..error.into() }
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
            is_uncertain: false,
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
    pub(super) async fn send_copy(
        &self,
        server: &Server,
        request: &EncodedRequest,
    ) -> Result<Bytes, Failure> {
        let EncodedRequest { method, path_and_query, body } = request;
        let exchange = async {
            let body = Body::from(body.clone());
            let response = self.send_once(server, method.clone(), path_and_query, body).await?;
            to_bytes(response.into_body(), usize::MAX).await.map_err(build_lost_reply)
        };
        exchange.await.inspect_err(|failure| server.record_failure(&failure.error))
    }

    async fn send_attempt<T: DeserializeOwned>(
        &self,
        request: &EncodedRequest,
    ) -> Result<T, Failure> {
        let body = self.race_copies(request).await?;
        serde_json::from_slice(&body).map_err(|error| {
            let message = format!("the reply is not the expected JSON: {error}");
            Failure { is_uncertain: true, ..Error::new(ErrorCode::Damaged, message).into() }
        })
    }

    pub(super) async fn send_with_retries<T: DeserializeOwned>(
        &self,
        request: &EncodedRequest,
    ) -> Result<T, Failure> {
        self.retry_attempts(|| self.send_attempt(request)).await
    }

    pub(super) async fn retry_attempts<T, F: Future<Output = Result<T, Failure>>>(
        &self,
        run_attempt: impl Fn() -> F,
    ) -> Result<T, Failure> {
        let mut first_failure_time = None;
        let (mut is_uncertain, mut is_connected, mut retry_index) = (false, false, 0);
        loop {
            let failure = match run_attempt().await {
                Ok(response) => return Ok(response),
                Err(failure) => failure,
            };
            is_uncertain |= failure.is_uncertain;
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
                || failure_time.elapsed() + delay >= limit.min(self.retry_timeout)
            {
                return Err(Failure { is_uncertain, ..failure });
            }
            sleep(delay).await;
            retry_index += 1;
        }
    }
}
