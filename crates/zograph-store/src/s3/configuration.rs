//! The S3 URL and the `AWS_*` variables.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::sync::Arc;

use object_store::RetryConfig;
use object_store::aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey as Key, S3ConditionalPut};
use reqwest::Url;

use super::credentials::{CachedCredentials, Lifetime};
use super::express::{SessionClient, SessionSource, format_zonal_url, is_directory_bucket};
use super::http::{ConnectionSettings, SingleRequestClient};
use crate::key::is_valid_key;
use crate::{Result, StoreClock, StoreError, StoreOptions};

/// Leaves room for the longest valid key within S3's limit of 1,024 bytes.
const MAX_PREFIX_BYTES: usize = 255;

/// Splits `s3://bucket/prefix` into the bucket and a prefix that is empty or ends with `/`.
pub(super) fn parse_url(url: &str) -> Result<(&str, String)> {
    let create_error =
        |reason: &str| StoreError::configuration(format!("invalid store URL {url:?}: {reason}"));
    let location = url.strip_prefix("s3://").ok_or_else(|| create_error("expected s3://"))?;
    let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
    let prefix = prefix.strip_suffix('/').unwrap_or(prefix);
    if !is_valid_key(bucket) || bucket.contains('=') {
        return Err(create_error("the bucket name must consist of [A-Za-z0-9._-]"));
    }
    if prefix.is_empty() {
        return Ok((bucket, String::new()));
    }
    if !is_valid_key(prefix) || prefix.len() > MAX_PREFIX_BYTES {
        return Err(create_error(&format!(
            "the prefix must be a path of at most {MAX_PREFIX_BYTES} characters of [A-Za-z0-9._=/-]"
        )));
    }
    Ok((bucket, format!("{prefix}/")))
}

/// Builds a client that never resends a request. It sends nothing itself.
pub(super) fn build_client(
    bucket: &str,
    variables: impl IntoIterator<Item = (String, String)>,
    options: &StoreOptions,
    clock: Arc<StoreClock>,
) -> Result<AmazonS3> {
    // Sorted, so that AWS_REGION is applied after AWS_DEFAULT_REGION in any environment.
    let variables: BTreeMap<String, String> = variables
        .into_iter()
        .filter(|(name, value)| name.starts_with("AWS_") && !value.is_empty())
        .collect();
    let mut builder = AmazonS3Builder::new();
    for (name, value) in &variables {
        if let Ok(key) = name.to_ascii_lowercase().parse() {
            builder = builder.with_config(key, value);
        }
    }

    // These are the two cases in which `build` chooses a provider other than a metadata service.
    let is_set = |key| builder.get_config_value(&key).is_some();
    let has_static_keys = is_set(Key::AccessKeyId) || is_set(Key::SecretAccessKey);
    let has_web_identity = is_set(Key::WebIdentityTokenFile) && is_set(Key::RoleArn);
    if let Some(profile) = variables.get("AWS_PROFILE") {
        let message = format!("AWS_PROFILE is {profile:?}, but zograph reads no AWS profile files");
        if !has_static_keys && !has_web_identity {
            return Err(StoreError::configuration(format!(
                "{message}: run `eval \"$(aws configure export-credentials --format env)\"` and \
                 set AWS_REGION, or unset AWS_PROFILE"
            )));
        }
        // The AWS command line also prefers these credentials, but takes the profile's region.
        tracing::warn!(
            "{message}: the credentials, region and endpoint are those of the AWS_* variables"
        );
    }
    if !has_static_keys && !has_web_identity && !options.instance_credentials {
        return Err(StoreError::configuration(
            "no S3 credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or pass \
             --instance-credentials to use the instance or container metadata service",
        ));
    }

    let endpoint = builder
        .get_config_value(&Key::S3Endpoint)
        .or_else(|| builder.get_config_value(&Key::Endpoint))
        .map(|endpoint| parse_endpoint("AWS_ENDPOINT_URL", &endpoint))
        .transpose()?;
    let is_encrypted = endpoint.as_ref().is_none_or(|endpoint| endpoint.scheme() == "https");
    let is_loopback = endpoint.as_ref().is_some_and(is_loopback);
    // `object_store` enforces these two rules in its own HTTP client, which is replaced below.
    let allows_http = variables.get("AWS_ALLOW_HTTP").is_some_and(|value| is_true(value));
    if !is_encrypted && !is_loopback && !allows_http {
        return Err(StoreError::configuration(
            "AWS_ENDPOINT_URL is an http:// URL beyond loopback: use https://, or set \
             AWS_ALLOW_HTTP=true to send data unencrypted",
        ));
    }
    if let Some(endpoint) = builder.get_config_value(&Key::StsEndpoint)
        && !has_static_keys
        && parse_endpoint("AWS_ENDPOINT_URL_STS", &endpoint)?.scheme() != "https"
    {
        return Err(StoreError::configuration("AWS_ENDPOINT_URL_STS must be an https:// URL"));
    }
    if !variables.contains_key("AWS_UNSIGNED_PAYLOAD") {
        // Signing hashes the whole body on the async thread. It is kept only where the transport
        // does not already protect the body.
        builder = builder.with_unsigned_payload(is_encrypted || is_loopback);
    }
    let proxy_certificate = variables.get("AWS_PROXY_CA_CERTIFICATE").map(|pem| {
        reqwest::Certificate::from_pem(pem.as_bytes()).map_err(|error| {
            StoreError::configuration(format!("invalid AWS_PROXY_CA_CERTIFICATE: {error}"))
        })
    });
    let proxy = parse_proxy(&variables)?;
    let settings = ConnectionSettings {
        needs_tls: is_encrypted || !has_static_keys || proxy.is_some(),
        bypasses_system_proxy: is_loopback,
        proxy,
        proxy_certificate: proxy_certificate.transpose()?,
        ca_bundle_path: variables.get("AWS_CA_BUNDLE").map(String::as_str),
    };
    let client = SingleRequestClient::new(clock, &settings)?;
    builder = builder
        .with_bucket_name(bucket)
        .with_conditional_put(S3ConditionalPut::ETagMatch)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_http_connector(client.clone());
    if !has_static_keys {
        // Only `build` creates the provider that the variables select.
        let source = finish_client(builder.clone())?.credentials().clone();
        builder =
            builder.with_credentials(Arc::new(CachedCredentials::new(source, Lifetime::UNKNOWN)));
    }
    if is_directory_bucket(bucket) {
        builder = configure_sessions(builder, bucket, endpoint.as_ref(), client)?;
    }
    finish_client(builder)
}

fn finish_client(builder: AmazonS3Builder) -> Result<AmazonS3> {
    let client = builder.build();
    client.map_err(|error| StoreError::configuration(format!("invalid AWS_* variables: {error}")))
}

/// Makes `builder` address the directory bucket `bucket`, and leave signing to a `SessionClient`.
fn configure_sessions(
    builder: AmazonS3Builder,
    bucket: &str,
    endpoint: Option<&Url>,
    client: SingleRequestClient,
) -> Result<AmazonS3Builder> {
    let is_enabled = |key| builder.get_config_value(&key).is_some_and(|value| is_true(&value));
    let region = builder.get_config_value(&Key::Region);
    let bucket_url = match endpoint.map(|url| url.as_str().trim_end_matches('/')) {
        Some(endpoint) if is_enabled(Key::VirtualHostedStyleRequest) => endpoint.to_owned(),
        Some(endpoint) => format!("{endpoint}/{bucket}"),
        None => region.as_ref().and_then(|region| format_zonal_url(bucket, region)).ok_or_else(|| {
            StoreError::configuration(format!(
                "the directory bucket {bucket} needs AWS_REGION, and a name of the form NAME--ZONE--x-s3"
            ))
        })?,
    };
    let signs_payload = !is_enabled(Key::UnsignedPayload);
    let builder = builder
        .with_s3_express(false)
        .with_config(Key::S3Endpoint, &bucket_url)
        .with_virtual_hosted_style_request(true);
    let credentials = finish_client(builder.clone())?.credentials().clone();
    let region = region.unwrap_or_else(|| "us-east-1".to_owned());
    let source = SessionSource { client, credentials, bucket_url, region };
    Ok(builder
        .with_skip_signature(true)
        .with_http_connector(SessionClient::new(source, signs_payload)))
}

/// The variables are those of `object_store`. No error quotes the URL, which may have a password.
fn parse_proxy(variables: &BTreeMap<String, String>) -> Result<Option<reqwest::Proxy>> {
    let Some(url) = variables.get("AWS_PROXY_URL") else { return Ok(None) };
    let proxy = reqwest::Proxy::all(url).map_err(|_| {
        StoreError::configuration(
            "invalid AWS_PROXY_URL: expected http://HOST:PORT or https://HOST:PORT",
        )
    })?;
    let excludes = variables.get("AWS_PROXY_EXCLUDES");
    Ok(Some(proxy.no_proxy(excludes.and_then(|list| reqwest::NoProxy::from_string(list)))))
}

/// Accepts the same spellings as `object_store`.
fn is_true(value: &str) -> bool {
    ["1", "true", "on", "yes", "y"].iter().any(|spelling| value.eq_ignore_ascii_case(spelling))
}

fn parse_endpoint(variable: &str, endpoint: &str) -> Result<Url> {
    Url::parse(endpoint).ok().filter(|url| matches!(url.scheme(), "http" | "https")).ok_or_else(
        || {
            StoreError::configuration(format!(
                "invalid {variable} {endpoint:?}: expected http://HOST:PORT or https://HOST"
            ))
        },
    )
}

fn is_loopback(endpoint: &Url) -> bool {
    let host = endpoint.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}
