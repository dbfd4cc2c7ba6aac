//! Delivers one request to a server or to the router in this process.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, ensure};
use axum::body::Body;
use axum::http::{Request, Response};
use reqwest::{Certificate, Url};
use zograph_store::boxed_future;

use super::local::{IfMissing, LocalService};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(super) enum Backend {
    Remote { http: reqwest::Client, base_url: String },
    InProcess(Arc<LocalService>),
}

impl Backend {
    pub(super) fn create_remote(url: &str, trusted_pem: Option<&[u8]>) -> anyhow::Result<Self> {
        let base_url = if url.contains("://") { url.to_owned() } else { format!("http://{url}") };
        let url = Url::parse(&base_url).with_context(|| format!("invalid server URL {url}"))?;
        ensure!(matches!(url.scheme(), "http" | "https"), "server URL {url} is not http or https");
        let mut builder = reqwest::Client::builder()
            .connect_timeout(CONNECT_TIMEOUT)
            .redirect(reqwest::redirect::Policy::none());
        if matches!(url.host_str(), Some("localhost" | "127.0.0.1" | "[::1]")) {
            builder = builder.no_proxy();
        }
        // Plain HTTP skips loading the system's certificates, which is most of a command's time.
        if trusted_pem.is_some() || url.scheme() == "http" {
            let certificates = Certificate::from_pem_bundle(trusted_pem.unwrap_or_default());
            builder = builder.tls_certs_only(certificates.context("invalid PEM certificates")?);
        }
        Ok(Self::Remote {
            http: builder.build()?,
            base_url: base_url.trim_end_matches('/').to_owned(),
        })
    }

    /// Returns the response's head and its unread body. The outer error is that of opening the
    /// store, and the inner that of the connection.
    #[boxed_future]
    pub(super) async fn deliver_request(
        &self,
        request: Request<Body>,
    ) -> zograph::Result<reqwest::Result<Response<Body>>> {
        match self {
            Self::InProcess(local) => {
                let service = local.open_service(IfMissing::Fail).await?;
                Ok(Ok(service.answer_request(request, None).await))
            }
            Self::Remote { http, base_url } => {
                let (parts, body) = request.into_parts();
                let request = http.request(parts.method, format!("{base_url}{}", parts.uri));
                let body = reqwest::Body::wrap_stream(body.into_data_stream());
                let response = request.headers(parts.headers).body(body).send().await;
                Ok(response.map(|response| Response::from(response).map(Body::new)))
            }
        }
    }
}
