//! A client of the HTTP API that works against a server or, with no server, in this process.

mod backend;
mod local;
mod race;
mod retry;
mod servers;
mod stream;

use std::sync::Arc;
use std::time::Duration;

use anyhow::Context;
use axum::body::Body;
use axum::http::{HeaderValue, Method, Response};
use bytes::Bytes;
use futures::FutureExt;
use serde::Serialize;
use serde::de::DeserializeOwned;
use zograph::{
    Database, Error, ErrorCode, Result, Runtime, WriteStatus, WriteStatusRequest, generate_write_id,
};
use zograph_server::{Service, is_timeout_error};

use self::backend::Backend;
pub use self::local::IfMissing;
use self::local::LocalService;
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

/// A request that can be sent more than once.
struct EncodedRequest {
    method: Method,
    path_and_query: String,
    body: Bytes,
}

fn build_invalid_request(error: impl std::fmt::Display) -> Error {
    Error::new(ErrorCode::InvalidRequest, format!("cannot encode the request: {error}"))
}

fn build_unknown_outcome(branch: &str, write_id: &str, cause: &Error) -> Error {
    let message = format!("the outcome of write {write_id} on branch {branch} is unknown: {cause}");
    let details = serde_json::json!({"branch": branch, "write_id": write_id});
    Error::new(ErrorCode::OutcomeUnknown, message).with_details(details)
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
            _ => (path.to_owned(), serde_json::to_vec(parameters).map_err(build_invalid_request)?),
        };
        Ok(Self { method, path_and_query, body: body.into() })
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
        self.send_with_retries(&request).await.map_err(|failure| failure.error)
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
        let request = EncodedRequest {
            method: Method::POST,
            path_and_query: path_and_query.to_owned(),
            body,
        };
        self.send_with_retries(&request).await.map_err(|failure| failure.error)
    }

    /// Sends a change that has no write status: one of a tag, a pin, a token or the retention. Any
    /// error but `outcome_unknown` means that no attempt took effect.
    pub async fn send_change<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        parameters: &impl Serialize,
    ) -> Result<T> {
        let request = EncodedRequest::encode(method, path, parameters)?;
        self.send_with_retries(&request).await.map_err(|failure| {
            if !failure.is_uncertain {
                return failure.error;
            }
            let message = format!("the request may have taken effect: {}", failure.error);
            Error::new(ErrorCode::OutcomeUnknown, message)
        })
    }

    /// Sends a write whose `parameters` have the fields `branch` and `write_id`, and generates the
    /// ID if it is absent. Any error but `outcome_unknown` means that no attempt took effect.
    pub async fn send_write<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        parameters: &impl Serialize,
    ) -> Result<T> {
        let mut fields = serde_json::to_value(parameters).map_err(build_invalid_request)?;
        let object =
            fields.as_object_mut().ok_or_else(|| build_invalid_request("not an object"))?;
        let get_text = |name| object.get(name).and_then(|value| value.as_str()).map(str::to_owned);
        let branch = get_text("branch").unwrap_or_else(zograph::get_main_branch);
        let write_id =
            get_text("write_id").unwrap_or_else(|| generate_write_id(&Runtime::system()));
        if object.get("write_id").is_none_or(|value| value.is_null()) {
            object.insert("write_id".to_owned(), write_id.clone().into());
        }
        let request = EncodedRequest::encode(method, path, &fields)?;
        match self.send_with_retries(&request).await {
            Ok(response) => Ok(response),
            // Asking the status would fence the ID, and take as long as the write.
            Err(failure) if is_timeout_error(&failure.error) => {
                Err(build_unknown_outcome(&branch, &write_id, &failure.error))
            }
            // A refusal says nothing of an earlier attempt, which may still be on its way.
            Err(failure)
                if failure.is_uncertain && failure.error.code != ErrorCode::WriteIdReused =>
            {
                let status_request = WriteStatusRequest { branch, write_id, cancel: false };
                self.settle_write(&request, &status_request, failure.error).await
            }
            Err(failure) => Err(failure.error),
        }
    }

    /// Decides a write whose last attempt failed with `last_error`.
    async fn settle_write<T: DeserializeOwned>(
        &self,
        request: &EncodedRequest,
        status_request: &WriteStatusRequest,
        last_error: Error,
    ) -> Result<T> {
        let WriteStatusRequest { branch, write_id, .. } = status_request;
        let cause = match self.post_json("/v1/write-status", status_request).await {
            // Only a replay shows that the commit has this payload, and returns its whole answer.
            Ok(WriteStatus::Committed { .. }) => match self.send_with_retries(request).await {
                Ok(response) => return Ok(response),
                Err(failure) if failure.error.code == ErrorCode::WriteIdReused => {
                    return Err(failure.error);
                }
                Err(failure) => failure.error,
            },
            Ok(WriteStatus::NotCommitted) if retry::is_transient(last_error.code) => {
                let message =
                    format!("write {write_id} is not committed and needs a new ID: {last_error}");
                return Err(Error::new(ErrorCode::WriteIdFenced, message));
            }
            Ok(WriteStatus::NotCommitted) => return Err(last_error),
            Err(error) => error,
        };
        Err(build_unknown_outcome(branch, write_id, &cause))
    }

    /// Sends one request once, for bodies that are not JSON or are streamed. Any status but 2xx is
    /// an error, and a lost reply is `outcome_unknown`.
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
