//! A server in the test's process, and requests to it.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, to_bytes};
use axum::http::Request;
use reqwest::header::HeaderMap;
use reqwest::{Method, RequestBuilder};
use serde_json::{Value, json};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;
use zograph_emulator::Emulator;
use zograph_server::{AnonymousAccess, Limits, Server, ServerOptions, Service};
use zograph_store::{Runtime, S3Backend, Store, StoreOptions};

/// Stops gracefully when it is dropped.
pub(crate) struct TestServer {
    pub(crate) url: String,
    pub(crate) store: Store,
    pub(crate) http: reqwest::Client,
    pub(crate) stop_sender: Option<oneshot::Sender<()>>,
    pub(crate) task: JoinHandle<()>,
}

#[derive(Debug)]
pub(crate) struct Reply {
    pub(crate) status: u16,
    pub(crate) headers: HeaderMap,
    pub(crate) body: Value,
}

impl TestServer {
    pub(crate) async fn start() -> Self {
        Self::start_with(create_store(), |_| {}).await
    }

    /// Accepts requests without a token even after one has been created.
    pub(crate) async fn start_unrestricted(store: Store, limits: Limits) -> Self {
        Self::start_with(store, |options| {
            options.service.anonymous_access = AnonymousAccess::Unrestricted;
            options.service.limits = limits;
        })
        .await
    }

    pub(crate) async fn start_with(
        store: Store,
        configure: impl FnOnce(&mut ServerOptions),
    ) -> Self {
        let mut options = ServerOptions::default();
        configure(&mut options);
        let server = Server::bind(store.clone(), options).await.unwrap();
        let (url, (stop_sender, stop)) = (server.get_url(), oneshot::channel());
        let task = tokio::spawn(server.serve_until(async { stop.await.unwrap_or_default() }));
        let http = create_client_builder().build().unwrap();
        Self { url, store, http, stop_sender: Some(stop_sender), task }
    }

    pub(crate) fn build_request(&self, method: Method, path: &str) -> RequestBuilder {
        self.http.request(method, format!("{}{path}", self.url))
    }

    pub(crate) fn build_post(&self, path: &str, body: &Value) -> RequestBuilder {
        self.build_request(Method::POST, path).json(body)
    }

    pub(crate) async fn post_json(&self, path: &str, body: Value) -> Reply {
        send_request(self.build_post(path, &body)).await
    }

    pub(crate) async fn get_json(&self, path: &str) -> Reply {
        send_request(self.build_request(Method::GET, path)).await
    }

    pub(crate) async fn get_metrics(&self) -> String {
        self.build_request(Method::GET, "/metrics").send().await.unwrap().text().await.unwrap()
    }
}

pub(crate) fn create_store() -> Store {
    Store::in_memory(Runtime::system())
}

pub(crate) fn create_s3_store(emulator: &Emulator, url: &str) -> Store {
    let variables = [
        ("AWS_ENDPOINT_URL", emulator.get_endpoint().as_str()),
        ("AWS_ACCESS_KEY_ID", "test"),
        ("AWS_SECRET_ACCESS_KEY", "test"),
        ("AWS_ALLOW_HTTP", "true"),
    ]
    .map(|(name, value)| (name.to_owned(), value.to_owned()));
    let backend = S3Backend::new(url, variables, &StoreOptions::default()).unwrap();
    Store::new(Arc::new(backend), Runtime::system())
}

pub(crate) fn create_client_builder() -> reqwest::ClientBuilder {
    reqwest::Client::builder().no_proxy().tls_certs_only([])
}

pub(crate) async fn send_request(request: RequestBuilder) -> Reply {
    let response = request.send().await.unwrap();
    let (status, headers) = (response.status().as_u16(), response.headers().clone());
    Reply { status, headers, body: response.json().await.unwrap() }
}

/// Sends a POST of `body`, or a GET if that is null, without a socket.
pub(crate) async fn call_service(
    service: &Service,
    path: &str,
    body: Value,
    token: Option<&str>,
) -> Reply {
    let mut request = Request::builder().method(if body.is_null() { "GET" } else { "POST" });
    if let Some(token) = token {
        request = request.header("authorization", format!("Bearer {token}"));
    }
    let body = if body.is_null() { Body::empty() } else { body.to_string().into() };
    send_to_service(service, request.uri(path).body(body).unwrap()).await
}

pub(crate) async fn send_to_service(service: &Service, request: Request<Body>) -> Reply {
    let response = service.answer_request(request, None).await;
    let (parts, body) = response.into_parts();
    let body = serde_json::from_slice(&to_bytes(body, usize::MAX).await.unwrap()).unwrap();
    Reply { status: parts.status.as_u16(), headers: parts.headers, body }
}

impl Reply {
    #[track_caller]
    pub(crate) fn into_success(self) -> Value {
        assert!((200..300).contains(&self.status), "{self:?}");
        self.body
    }

    /// Asserts the API's error shape, with `fragment` in the message.
    #[track_caller]
    pub(crate) fn assert_error(&self, status: u16, code: &str, fragment: &str) {
        let error = &self.body["error"];
        assert_eq!((self.status, error["code"].as_str()), (status, Some(code)), "{self:?}");
        assert!(error["message"].as_str().unwrap().contains(fragment), "{self:?}");
        assert!(error["details"].is_object(), "{self:?}");
        assert_eq!(
            self.headers.contains_key("retry-after"),
            matches!(status, 429 | 503),
            "{self:?}"
        );
    }
}

pub(crate) fn build_file_table() -> Value {
    json!({"op": "create_table", "table": "File", "kind": "node", "primary_key": "path",
        "columns": [{"name": "path", "type": "string"}, {"name": "size", "type": "int64", "nullable": true}]})
}

/// Polls `condition`. The limit only ends a failing test.
pub(crate) async fn wait_until(condition: impl AsyncFn() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll).await.unwrap();
}
