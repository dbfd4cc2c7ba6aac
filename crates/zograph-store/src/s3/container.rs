//! Credentials from the HTTP endpoint of a container agent. The providers of `object_store` accept
//! a full URI only together with a token file.

use std::fmt;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::CredentialProvider;
use object_store::aws::AwsCredential;
use object_store::client::{HttpClient, HttpRequest, HttpRequestBody};
use reqwest::Url;
use reqwest::header::{AUTHORIZATION, HeaderValue};
use serde::Deserialize;

use super::credentials::{Lifetime, create_error};

/// An agent replaces its credentials minutes before they expire. While it is down, only the store
/// can tell whether the last credentials are still valid.
pub(super) const CONTAINER_LIFETIME: Lifetime = Lifetime {
    refresh_age: Duration::from_secs(30),
    doubtful_age: Duration::from_secs(60),
    max_age: Duration::MAX,
};

/// The source of the `Authorization` header.
pub(super) enum Authorization {
    Token(String),
    /// The file is read for each request, because its token is rotated.
    TokenFile(PathBuf),
}

pub(super) struct ContainerEndpoint {
    pub(super) url: Url,
    pub(super) authorization: Option<Authorization>,
}

/// Fetches the credentials with each call.
pub(super) struct ContainerProvider {
    pub(super) client: HttpClient,
    pub(super) endpoint: ContainerEndpoint,
}

#[derive(Deserialize)]
#[serde(rename_all = "PascalCase")]
struct CredentialResponse {
    access_key_id: String,
    secret_access_key: String,
    token: Option<String>,
}

impl Authorization {
    fn read_header_value(&self) -> object_store::Result<HeaderValue> {
        let token = match self {
            Self::Token(token) => token.clone(),
            Self::TokenFile(path) => std::fs::read_to_string(path).map_err(|error| {
                create_error(format!(
                    "cannot read AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE {path:?}: {error}"
                ))
            })?,
        };
        let mut value = HeaderValue::from_str(token.trim()).map_err(|_| {
            create_error("the container's authorization token is not a valid header value")
        })?;
        value.set_sensitive(true);
        Ok(value)
    }
}

impl fmt::Debug for ContainerProvider {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ContainerProvider")
    }
}

#[async_trait]
impl CredentialProvider for ContainerProvider {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        *request.uri_mut() = self.endpoint.url.as_str().parse().map_err(create_error)?;
        if let Some(authorization) = &self.endpoint.authorization {
            request.headers_mut().insert(AUTHORIZATION, authorization.read_header_value()?);
        }
        let response = self.client.execute(request).await.map_err(create_error)?;
        let body = response.into_body().bytes().await.map_err(create_error)?;
        // The parser's error could quote a secret.
        let response: CredentialResponse = serde_json::from_slice(&body).map_err(|_| {
            create_error(
                "the container's response is not JSON with AccessKeyId and SecretAccessKey",
            )
        })?;
        Ok(Arc::new(AwsCredential {
            key_id: response.access_key_id,
            secret_key: response.secret_access_key,
            token: response.token.filter(|token| !token.is_empty()),
        }))
    }
}

#[cfg(test)]
mod tests {
    use object_store::client::{HttpError, HttpResponse, HttpService};

    use super::*;

    /// Has no socket. Its key ID is the request's URL, and its token the `Authorization` header.
    #[derive(Debug)]
    struct EchoService;

    #[async_trait]
    impl HttpService for EchoService {
        async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
            let body = serde_json::json!({
                "AccessKeyId": request.uri().to_string(),
                "SecretAccessKey": "secret",
                "Token": request.headers().get(AUTHORIZATION).map(|it| it.to_str().unwrap()),
                "Expiration": "2100-01-01T00:00:00Z",
            });
            Ok(HttpResponse::new(body.to_string().into()))
        }
    }

    #[tokio::test]
    async fn container_request_has_the_current_authorization_token() {
        const URL: &str = "http://127.0.0.1:0/credentials";
        let create_provider = |authorization| ContainerProvider {
            client: HttpClient::new(EchoService),
            endpoint: ContainerEndpoint { url: URL.parse().unwrap(), authorization },
        };
        for token in [None, Some("fixed".to_owned())] {
            let provider = create_provider(token.clone().map(Authorization::Token));
            let expected = AwsCredential { key_id: URL.into(), secret_key: "secret".into(), token };
            assert_eq!(*provider.get_credential().await.unwrap(), expected);
        }
        let file = tempfile::NamedTempFile::new().unwrap();
        let provider = create_provider(Some(Authorization::TokenFile(file.path().into())));
        for token in ["first", "rotated"] {
            std::fs::write(file.path(), format!("{token}\n")).unwrap();
            assert_eq!(provider.get_credential().await.unwrap().token.as_deref(), Some(token));
        }
    }
}
