//! A client of the HTTP API that works against a server or, with no server, in this process.

mod backend;
mod jobs;
mod local;
mod outcome;
mod race;
mod retry;
mod servers;
mod stream;

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Context;
use axum::body::Body;
use axum::http::{HeaderValue, Method, Response};
use bytes::Bytes;
use futures::FutureExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zograph::{Database, Error, ErrorCode, Result};
use zograph_server::Service;
use zograph_store::boxed_future;

use self::backend::Backend;
pub use self::local::IfMissing;
use self::local::LocalService;
pub(crate) use self::outcome::build_unknown_outcome;
use self::servers::ServerPool;
pub use self::stream::{Record, ResultStream};

/// A server answers within 25 s, and a proxy gives up at 30 s.
pub const DEFAULT_REQUEST_TIMEOUT_S: u32 = 35;

/// Spreads requests over its servers, and resends them while they are slow or throttled, or their
/// replies are lost. Clones share their connections and their knowledge of the servers.
#[derive(Clone)]
pub struct Client {
    pool: Arc<ServerPool>,
    authorization: Option<HeaderValue>,
    retry_timeout: Duration,
    request_timeout: Duration,
    timeout: Option<Duration>,
}

/// When a request may be sent again.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RequestKind {
    /// At any time.
    Idempotent,
    /// At any time, since it has a write ID, but not while a job holds that ID.
    Write,
    /// Only after a refusal, since the server cannot recognize a second copy.
    Unrepeatable,
}

/// A request, and what is known of its copies.
struct EncodedRequest {
    method: Method,
    path_and_query: String,
    body: Bytes,
    kind: RequestKind,
    /// The copies that were sent and have no definite answer, and so may take effect at any time.
    undecided_count: AtomicUsize,
}

fn build_invalid_request(error: impl std::fmt::Display) -> Error {
    Error::new(ErrorCode::InvalidRequest, format!("cannot encode the request: {error}"))
}

/// Returns `path` with the non-null fields of `parameters` as its query string.
pub fn append_query(path: &str, parameters: &impl Serialize) -> Result<String> {
    let mut fields = serde_json::to_value(parameters).map_err(build_invalid_request)?;
    if let Some(fields) = fields.as_object_mut() {
        fields.retain(|_, value| !value.is_null());
    }
    let query = serde_urlencoded::to_string(fields).map_err(build_invalid_request)?;
    Ok(if query.is_empty() { path.to_owned() } else { format!("{path}?{query}") })
}

impl EncodedRequest {
    /// Puts `parameters` in the query string for GET and DELETE, and otherwise in a JSON body.
    fn encode(method: Method, path: &str, parameters: &impl Serialize) -> Result<Self> {
        let (path_and_query, body) = match method {
            Method::GET | Method::DELETE => (append_query(path, parameters)?, Vec::new()),
            _ => (
                path.to_owned(),
                zograph::encode_request_json(parameters).map_err(build_invalid_request)?,
            ),
        };
        Ok(Self::new(method, path_and_query, body.into()))
    }

    fn new(method: Method, path_and_query: String, body: Bytes) -> Self {
        let (kind, undecided_count) = (RequestKind::Idempotent, AtomicUsize::new(0));
        Self { method, path_and_query, body, kind, undecided_count }
    }

    fn with_kind(self, kind: RequestKind) -> Self {
        Self { kind, ..self }
    }

    fn add_undecided_copy(&self) {
        self.undecided_count.fetch_add(1, Relaxed);
    }

    fn remove_undecided_copy(&self) {
        self.undecided_count.fetch_sub(1, Relaxed);
    }

    fn has_undecided_copy(&self) -> bool {
        self.undecided_count.load(Relaxed) > 0
    }
}

impl Client {
    fn new(backends: Vec<Backend>) -> Self {
        Self {
            pool: Arc::new(ServerPool::new(backends)),
            authorization: None,
            retry_timeout: Duration::from_secs(60),
            request_timeout: Duration::from_secs(DEFAULT_REQUEST_TIMEOUT_S.into()),
            timeout: None,
        }
    }

    /// Returns a client of the servers in `urls`, which are separated by commas.
    /// `trusted_pem` replaces the system's certificates.
    pub fn connect(urls: &str, trusted_pem: Option<&[u8]>) -> anyhow::Result<Self> {
        let backends = urls.split(',').map(|url| Backend::create_remote(url.trim(), trusted_pem));
        backends.collect::<anyhow::Result<_>>().map(Self::new)
    }

    /// Returns a client that calls a service in this process, which `open` provides on first use.
    pub fn from_opener<F>(open: impl Fn(IfMissing) -> F + Send + Sync + 'static) -> Self
    where
        F: Future<Output = Result<Service>> + Send + 'static,
    {
        let service = LocalService::new(Box::new(move |if_missing| open(if_missing).boxed()));
        Self::new(vec![Backend::InProcess(Arc::new(service))])
    }

    /// Sends `token` with every request.
    pub fn with_token(self, token: &str) -> anyhow::Result<Self> {
        let value = HeaderValue::try_from(format!("Bearer {}", token.trim()));
        let mut value = value.context("the token has characters that no token has")?;
        value.set_sensitive(true);
        Ok(Self { authorization: Some(value), ..self })
    }

    /// Sets how long a request is resent after its first failure. Zero sends it once. Default: 60 s.
    #[must_use]
    pub fn with_retry_timeout(self, retry_timeout: Duration) -> Self {
        Self { retry_timeout, ..self }
    }

    /// Sets how long one attempt waits for its response. Default: 35 s.
    #[must_use]
    pub fn with_request_timeout(self, request_timeout: Duration) -> Self {
        Self { request_timeout, ..self }
    }

    /// Makes the server stop each request after `timeout`. Such a request is not resent: a read
    /// fails with `limit_exceeded`, and a write with `outcome_unknown`. The requests that follow a
    /// job or decide a write's status have no timeout.
    #[must_use]
    pub fn with_timeout(self, timeout: Option<Duration>) -> Self {
        Self { timeout, ..self }
    }

    fn get_local_service(&self) -> Option<&LocalService> {
        match &self.pool.servers[0].backend {
            Backend::InProcess(local) => Some(local),
            Backend::Remote { .. } => None,
        }
    }

    /// Returns whether this process opens the store itself.
    pub fn is_local(&self) -> bool {
        self.get_local_service().is_some()
    }

    /// Opens the database unless a server has it. A request does so with [`IfMissing::Fail`].
    pub async fn open_local_database(&self, if_missing: IfMissing) -> Result<Option<&Database>> {
        let Some(local) = self.get_local_service() else { return Ok(None) };
        Ok(Some(local.open_service(if_missing).await?.get_database()))
    }

    /// Hands over any committer role that this process holds.
    #[boxed_future]
    pub async fn close(&self) {
        if let Some(local) = self.get_local_service()
            && let Some(service) = local.get_opened_service()
        {
            service.close().await;
        }
    }

    /// Calls an endpoint that is safe to call twice. `parameters` go into the query string for GET
    /// and DELETE, and otherwise into the body.
    pub async fn call_endpoint<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        parameters: &impl Serialize,
    ) -> Result<T> {
        let request = EncodedRequest::encode(method, path, parameters)?;
        self.send_with_retries(&request).await
    }

    /// `call_endpoint` with GET. Pass `&()` for no parameters.
    pub async fn get_json<T: DeserializeOwned>(
        &self,
        path: &str,
        query: &impl Serialize,
    ) -> Result<T> {
        self.call_endpoint(Method::GET, path, query).await
    }

    /// Returns the items of every page of a listing. `build_query` gets the cursor of a page, and
    /// `split_page` returns its items and the next cursor.
    pub async fn list_all_items<Q: Serialize, P: DeserializeOwned, T>(
        &self,
        path: &str,
        build_query: impl Fn(Option<String>) -> Q,
        split_page: impl Fn(P) -> (Vec<T>, Option<String>),
    ) -> Result<Vec<T>> {
        let (mut items, mut cursor) = (Vec::new(), None);
        loop {
            let (page_items, next_cursor) =
                split_page(self.get_json(path, &build_query(cursor)).await?);
            items.extend(page_items);
            if next_cursor.is_none() {
                return Ok(items);
            }
            cursor = next_cursor;
        }
    }

    /// `call_endpoint` with POST.
    pub async fn post_json<T: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<T> {
        self.call_endpoint(Method::POST, path, body).await
    }

    /// Posts raw bytes to an endpoint that is safe to call twice.
    pub async fn post_bytes<T: DeserializeOwned>(
        &self,
        path_and_query: &str,
        body: Bytes,
    ) -> Result<T> {
        let request = EncodedRequest::new(Method::POST, path_and_query.to_owned(), body);
        self.send_with_retries(&request).await
    }

    /// Sends one request once, for bodies that are not JSON or are streamed. Any status but 2xx is
    /// an error, and a lost reply is `outcome_unknown`.
    #[boxed_future]
    pub async fn send_stream(
        &self,
        method: Method,
        path_and_query: &str,
        body: Body,
    ) -> Result<Response<Body>> {
        let server = &self.pool.servers[self.pool.choose_server(&[])];
        let response = self.send_once(server, method, path_and_query, body).await;
        response.map_err(|failure| failure.error)
    }
}
