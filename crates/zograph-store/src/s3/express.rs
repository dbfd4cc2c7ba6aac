//! The sessions of a directory bucket of S3 Express One Zone.
//!
//! `object_store` has sessions too, but it creates them at AWS even if the endpoint is another one,
//! and every request waits for their renewal and fails with it.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use object_store::aws::{AwsAuthorizer, AwsCredential, AwsCredentialProvider};
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpRequestBody,
    HttpResponse, HttpService,
};
use object_store::{ClientOptions, CredentialProvider};
use reqwest::header::HeaderValue;

use super::credentials::{CachedCredentials, Lifetime, create_error};
use super::http::{SingleRequestClient, StatusError, iterate_sources};
use super::variables::Variables;
use super::xml::find_element;
use crate::StoreError;

const BUCKET_SUFFIX: &str = "--x-s3";
const SIGNING_SERVICE: &str = "s3express";
const SESSION_TOKEN_HEADER: &str = "x-amz-s3session-token";

/// A session lasts five minutes. The rest covers the time that a request takes.
const SESSION_LIFETIME: Lifetime = Lifetime {
    refresh_age: Duration::from_secs(180),
    doubtful_age: Duration::from_secs(270),
    max_age: Duration::from_secs(270),
};

pub(super) fn is_directory_bucket(bucket: &str) -> bool {
    bucket.ends_with(BUCKET_SUFFIX)
}

/// Returns the zone of the bucket `NAME--ZONE--x-s3`.
pub(super) fn parse_zone(bucket: &str) -> Option<&str> {
    Some(bucket.strip_suffix(BUCKET_SUFFIX)?.rsplit_once("--")?.1)
}

/// Returns an unsigned CreateSession request. It has the encryption headers that `object_store`
/// adds to each put, because a put cannot override those of its session.
pub(super) fn build_session_request(
    bucket_url: &str,
    variables: &Variables,
) -> crate::Result<HttpRequest> {
    let mut request = HttpRequest::new(HttpRequestBody::empty());
    *request.uri_mut() = format!("{bucket_url}?session").parse().map_err(|error| {
        StoreError::configuration(format!("invalid bucket URL {bucket_url:?}: {error}"))
    })?;
    let Some(algorithm) = variables.get_text("AWS_SERVER_SIDE_ENCRYPTION") else {
        return Ok(request);
    };
    let mut insert_header = |name: &'static str, value: &str| {
        let header_value = HeaderValue::from_str(value).map_err(|_| {
            StoreError::configuration(format!("invalid value {value:?} for the header {name}"))
        })?;
        request.headers_mut().insert(name, header_value);
        Ok::<_, StoreError>(())
    };
    insert_header("x-amz-server-side-encryption", algorithm)?;
    if let Some(key_id) = variables.get_text("AWS_SSE_KMS_KEY_ID") {
        insert_header("x-amz-server-side-encryption-aws-kms-key-id", key_id)?;
    }
    if variables.is_set("AWS_SSE_BUCKET_KEY_ENABLED") {
        let is_enabled = variables.parse_boolean("AWS_SSE_BUCKET_KEY_ENABLED")?;
        insert_header("x-amz-server-side-encryption-bucket-key-enabled", &is_enabled.to_string())?;
    }
    Ok(request)
}

/// Creates a session with each call.
#[derive(Debug)]
pub(super) struct SessionSource {
    pub(super) client: SingleRequestClient,
    /// The caller's own credentials.
    pub(super) credentials: AwsCredentialProvider,
    /// The result of [`build_session_request`].
    pub(super) request: HttpRequest,
    pub(super) region: String,
}

#[async_trait]
impl CredentialProvider for SessionSource {
    type Credential = AwsCredential;

    async fn get_credential(&self) -> object_store::Result<Arc<AwsCredential>> {
        let credential = self.credentials.get_credential().await?;
        let mut request = self.request.clone();
        AwsAuthorizer::new(&credential, SIGNING_SERVICE, &self.region)
            .try_authorize(&mut request, None)?;
        let response = self.client.call(request).await.map_err(create_error)?;
        let body = response.into_body().bytes().await.map_err(create_error)?;
        let document = String::from_utf8_lossy(&body);
        // The values are base64, which XML does not escape.
        let get_field = |name| match find_element(&document, name) {
            Some(value) => Ok(value.to_owned()),
            None => Err(create_error(format!("the response to CreateSession has no {name}"))),
        };
        Ok(Arc::new(AwsCredential {
            key_id: get_field("AccessKeyId")?,
            secret_key: get_field("SecretAccessKey")?,
            token: Some(get_field("SessionToken")?),
        }))
    }
}

/// Signs each request with the current session, and sends it.
#[derive(Clone, Debug)]
pub(super) struct SessionClient {
    source: Arc<SessionSource>,
    session: Arc<CachedCredentials>,
    signs_payload: bool,
}

impl SessionClient {
    pub(super) fn new(source: SessionSource, signs_payload: bool) -> Self {
        let source = Arc::new(source);
        let session = Arc::new(CachedCredentials::new(source.clone(), SESSION_LIFETIME));
        Self { source, session, signs_payload }
    }

    fn sign_request(
        &self,
        request: &mut HttpRequest,
        session: &AwsCredential,
    ) -> object_store::Result<()> {
        let AwsCredential { key_id, secret_key, token } = session;
        let mut token =
            HeaderValue::from_str(token.as_deref().unwrap_or_default()).map_err(create_error)?;
        token.set_sensitive(true);
        request.headers_mut().insert(SESSION_TOKEN_HEADER, token);
        // With the token, the signer would add `x-amz-security-token`.
        let keys =
            AwsCredential { key_id: key_id.clone(), secret_key: secret_key.clone(), token: None };
        AwsAuthorizer::new(&keys, SIGNING_SERVICE, &self.source.region)
            .with_sign_payload(self.signs_payload)
            .try_authorize(request, None)
    }
}

impl HttpConnector for SessionClient {
    fn connect(&self, _: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(self.clone()))
    }
}

#[async_trait]
impl HttpService for SessionClient {
    async fn call(&self, mut request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let convert_error = |error| HttpError::new(HttpErrorKind::Unknown, error);
        let session = self.session.get_credential().await.map_err(convert_error)?;
        self.sign_request(&mut request, &session).map_err(convert_error)?;
        self.source.client.call(request).await.map_err(|error| {
            let status = iterate_sources(&error).find_map(|it| it.downcast_ref::<StatusError>());
            // The monotonic clock stops while a host is suspended, so a session can end early.
            if status.is_none_or(|it| !matches!(it.code.as_str(), "ExpiredToken" | "InvalidToken"))
            {
                return error;
            }
            self.session.discard_credential(&session);
            // Without a `StatusError` among its sources the error is transient.
            let cause = status.map(ToString::to_string).unwrap_or_default();
            HttpError::new_boxed(
                HttpErrorKind::Unknown,
                format!("the session has ended: {cause}").into(),
            )
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn session_request_has_the_encryption_headers_of_a_put() {
        let build_request = |assignments| {
            build_session_request("https://a.test/b", &Variables::parse_assignments(assignments))
        };
        assert!(build_request("").unwrap().headers().is_empty());
        let assignments =
            "SERVER_SIDE_ENCRYPTION=aws:kms SSE_KMS_KEY_ID=k SSE_BUCKET_KEY_ENABLED=1";
        let request = build_request(assignments).unwrap();
        for (suffix, expected) in
            [("", "aws:kms"), ("-aws-kms-key-id", "k"), ("-bucket-key-enabled", "true")]
        {
            assert_eq!(
                request.headers()[format!("x-amz-server-side-encryption{suffix}")],
                expected
            );
        }
    }
}
