//! The admin HTTP API and its client.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;
use hyper::{Method, Request, Response, StatusCode};
use s3s::Body;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::emulator::State;
use crate::listener::{build_error_response, build_json_response};
use crate::{Faults, Profile, Statistics};

/// No bucket can have this name, because bucket names contain no underscore.
pub(crate) const PATH_PREFIX: &str = "/_emulator/";
const MAX_BODY_BYTES: usize = 64 * 1024;
const CLIENT_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) async fn handle_request(
    state: Arc<State>,
    request: Request<Incoming>,
) -> Response<Body> {
    match execute_request(&state, request).await {
        Ok(Some(body)) => build_json_response(StatusCode::OK, &body),
        Ok(None) => build_error_response(
            StatusCode::NOT_FOUND,
            "not_found",
            "expected GET or DELETE of statistics, or GET or PUT of faults or profile",
        ),
        Err(error) => {
            build_error_response(StatusCode::BAD_REQUEST, "invalid_request", &format!("{error:#}"))
        }
    }
}

async fn execute_request(state: &State, request: Request<Incoming>) -> Result<Option<Value>> {
    let (head, body) = request.into_parts();
    let resource = head.uri.path().strip_prefix(PATH_PREFIX).unwrap_or_default();
    Ok(Some(match (head.method, resource) {
        (Method::GET, "statistics") => json!(state.get_statistics()),
        (Method::DELETE, "statistics") => json!(state.reset_statistics()),
        (Method::GET, "faults") => json!(state.scheduler.lock().get_faults()),
        (Method::PUT, "faults") => {
            let faults: Faults = read_json(body).await?;
            state.scheduler.lock().set_faults(faults.clone())?;
            json!(faults)
        }
        (Method::GET, "profile") => json!(state.scheduler.lock().profile),
        (Method::PUT, "profile") => {
            let profile = read_json(body).await?;
            state.scheduler.lock().profile = profile;
            json!(profile)
        }
        _ => return Ok(None),
    }))
}

async fn read_json<T: DeserializeOwned>(body: Incoming) -> Result<T> {
    let body = Limited::new(body, MAX_BODY_BYTES).collect().await;
    let body = body.map_err(|error| {
        anyhow!("cannot read a body of at most {MAX_BODY_BYTES} bytes: {error}")
    })?;
    Ok(serde_json::from_slice(&body.to_bytes())?)
}

/// Controls an emulator through its admin API. Admin requests get no latency and no faults.
#[derive(Clone, Debug)]
pub struct EmulatorClient {
    endpoint: String,
    client: reqwest::Client,
}

impl EmulatorClient {
    /// Creates a client for `endpoint`, such as `http://127.0.0.1:9000`.
    pub fn new(endpoint: &str) -> Result<Self> {
        // The emulator has no TLS, so the client must not depend on system certificates.
        let builder = reqwest::Client::builder().no_proxy().tls_certs_only([]);
        let client = builder.timeout(CLIENT_TIMEOUT).build()?;
        Ok(Self { endpoint: endpoint.trim_end_matches('/').to_owned(), client })
    }

    /// Changes the profile for requests that arrive from now on.
    pub async fn set_profile(&self, profile: Profile) -> Result<()> {
        self.send_request::<Profile>(Method::PUT, "profile", Some(json!(profile))).await.map(drop)
    }

    /// See [`Emulator::set_faults`](crate::Emulator::set_faults).
    pub async fn set_faults(&self, faults: Faults) -> Result<()> {
        self.send_request::<Faults>(Method::PUT, "faults", Some(json!(faults))).await.map(drop)
    }

    /// See [`Emulator::get_statistics`](crate::Emulator::get_statistics).
    pub async fn get_statistics(&self) -> Result<Statistics> {
        self.send_request(Method::GET, "statistics", None).await
    }

    /// See [`Emulator::reset_statistics`](crate::Emulator::reset_statistics).
    pub async fn reset_statistics(&self) -> Result<Statistics> {
        self.send_request(Method::DELETE, "statistics", None).await
    }

    async fn send_request<T: DeserializeOwned>(
        &self,
        method: Method,
        resource: &str,
        body: Option<Value>,
    ) -> Result<T> {
        let url = format!("{}{PATH_PREFIX}{resource}", self.endpoint);
        let mut request = self.client.request(method, &url);
        if let Some(body) = &body {
            request = request.json(body);
        }
        let response = request.send().await.with_context(|| format!("request to {url} failed"))?;
        let status = response.status();
        ensure!(status.is_success(), "{url} returned {status}: {}", response.text().await?);
        Ok(response.json().await?)
    }
}
