//! An HTTP client that sends each request at most once and tells whether it left the process.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{Method, Request, header};
use hyper_util::client::legacy::Client;
use hyper_util::rt::{TokioExecutor, TokioTimer};
use serde::Deserialize;
use serde_json::Value;

use crate::connector::LocalListeners;

/// The proxy in front of a deployment cuts every request after this time.
pub(crate) const PROXY_TIMEOUT: Duration = Duration::from_secs(30);

/// One task serves all streams of an HTTP/2 connection, so several connections use several cores.
const HTTP2_CONNECTIONS_PER_SERVER: usize = 4;

pub(crate) struct HttpClient {
    pools: Vec<Client<LocalListeners, Full<Bytes>>>,
    next_pool: AtomicUsize,
    authorization: Option<String>,
}

pub(crate) struct Response {
    pub status: u16,
    pub retry_after: Option<Duration>,
    pub body: Bytes,
}

/// Why a request has no response.
#[derive(Debug)]
pub(crate) enum RequestError {
    /// No connection was established, so no server has seen the request.
    NotSent(String),
    /// The connection failed or the timeout expired; a server may have seen the request.
    NoResponse(String),
}

impl std::fmt::Display for RequestError {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::NotSent(cause) => write!(formatter, "request not sent: {cause}"),
            Self::NoResponse(cause) => write!(formatter, "no response: {cause}"),
        }
    }
}

impl std::error::Error for RequestError {}

impl HttpClient {
    pub(crate) fn new(use_http2: bool, token: Option<&str>, listeners: &LocalListeners) -> Self {
        let create_pool = |_| {
            Client::builder(TokioExecutor::new())
                .pool_timer(TokioTimer::new())
                .http2_only(use_http2)
                .http2_initial_connection_window_size(1 << 26)
                .build(listeners.clone())
        };
        let pool_count = if use_http2 { HTTP2_CONNECTIONS_PER_SERVER } else { 1 };
        Self {
            pools: (0..pool_count).map(create_pool).collect(),
            next_pool: AtomicUsize::new(0),
            authorization: token.map(|token| format!("Bearer {token}")),
        }
    }

    /// Returns a client that sends another bearer `token` over the same connections.
    pub(crate) fn with_token(&self, token: &str) -> Self {
        let authorization = Some(format!("Bearer {token}"));
        Self { pools: self.pools.clone(), next_pool: AtomicUsize::new(0), authorization }
    }

    /// The value of the `Authorization` header of each request.
    pub(crate) fn get_authorization(&self) -> Option<&str> {
        self.authorization.as_deref()
    }

    pub(crate) async fn send(
        &self,
        method: Method,
        url: String,
        body: Bytes,
        timeout: Duration,
    ) -> Result<Response, RequestError> {
        let mut builder = Request::builder().method(method).uri(url);
        if !body.is_empty() {
            builder = builder.header(header::CONTENT_TYPE, "application/json");
        }
        if let Some(authorization) = &self.authorization {
            builder = builder.header(header::AUTHORIZATION, authorization);
        }
        let request = builder
            .body(Full::new(body))
            .map_err(|error| RequestError::NotSent(error.to_string()))?;
        let pool = &self.pools[self.next_pool.fetch_add(1, Ordering::Relaxed) % self.pools.len()];
        let exchange = async {
            let response = pool.request(request).await.map_err(|error| {
                let is_connect_error = error.is_connect();
                let cause = format!("{:#}", anyhow::Error::new(error));
                if is_connect_error {
                    RequestError::NotSent(cause)
                } else {
                    RequestError::NoResponse(cause)
                }
            })?;
            let status = response.status().as_u16();
            let retry_after = response
                .headers()
                .get(header::RETRY_AFTER)
                .and_then(|value| value.to_str().ok()?.parse().ok())
                .map(Duration::from_secs);
            let body = response.into_body().collect().await;
            let body = body.map_err(|error| RequestError::NoResponse(error.to_string()))?;
            Ok(Response { status, retry_after, body: body.to_bytes() })
        };
        let result = tokio::time::timeout(timeout, exchange).await;
        result.unwrap_or_else(|_| Err(RequestError::NoResponse(format!("timeout of {timeout:?}"))))
    }

    pub(crate) async fn get(&self, url: String) -> Result<Response, RequestError> {
        self.send(Method::GET, url, Bytes::new(), PROXY_TIMEOUT).await
    }
}

impl Response {
    pub(crate) fn is_success(&self) -> bool {
        (200..300).contains(&self.status)
    }

    /// Whether the request had no effect and may be resent.
    pub(crate) fn is_refusal(&self) -> bool {
        matches!(self.status, 429 | 503)
    }

    /// Whether the API asks the client to resend the request.
    pub(crate) fn is_retryable(&self) -> bool {
        matches!(self.status, 429 | 503 | 504)
    }

    pub(crate) fn has_error_code(&self, code: &str) -> bool {
        serde_json::from_slice::<Value>(&self.body).is_ok_and(|body| body["error"]["code"] == code)
    }

    /// Parses the body of a successful response; any other status is an error.
    pub(crate) fn parse<'a, T: Deserialize<'a>>(&'a self) -> Result<T> {
        ensure!(self.is_success(), "{}", self.describe());
        serde_json::from_slice(&self.body).with_context(|| self.describe())
    }

    pub(crate) fn describe(&self) -> String {
        let prefix = &self.body[..self.body.len().min(600)];
        format!("status {}: {}", self.status, String::from_utf8_lossy(prefix))
    }
}

/// Encodes a JSON request body; `null` means no body.
pub(crate) fn encode_body(body: &Value) -> Bytes {
    if body.is_null() { Bytes::new() } else { body.to_string().into() }
}

/// Percent-encodes the value of a query parameter.
pub(crate) fn encode_query_value(value: &str) -> String {
    let encode_byte = |byte: u8| {
        if byte.is_ascii_alphanumeric() { char::from(byte).into() } else { format!("%{byte:02X}") }
    };
    value.bytes().map(encode_byte).collect()
}
