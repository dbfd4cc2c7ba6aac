//! Selects the source of the credentials, as a pure function of the `AWS_*` variables.
//!
//! `object_store` skips a source whose variables it considers incomplete and uses the role of the
//! instance, which is another identity. Here such a source is used or refused.

use reqwest::Url;

use super::container::{Authorization, ContainerEndpoint};
use super::endpoints::resolve_sts_url;
use super::variables::{Variables, is_loopback, parse_http_url};
use crate::{Result, StoreError};

const RELATIVE_URI: &str = "AWS_CONTAINER_CREDENTIALS_RELATIVE_URI";
const FULL_URI: &str = "AWS_CONTAINER_CREDENTIALS_FULL_URI";

const ECS_AGENT_HOST: &str = "169.254.170.2";
/// Beyond loopback, the SDKs send an authorization token unencrypted only to the agents of ECS and EKS.
const AGENT_HOSTS: [&str; 3] = [ECS_AGENT_HOST, "169.254.170.23", "[fd00:ec2::23]"];

/// The sources, in the order of their precedence.
pub(super) enum CredentialSource {
    StaticKeys,
    WebIdentity { sts_url: String },
    Container(ContainerEndpoint),
    Instance { metadata_url: String },
}

/// `allows_metadata_service` permits the sources `Container` and `Instance`.
pub(super) fn select_credential_source(
    variables: &Variables,
    allows_metadata_service: bool,
) -> Result<CredentialSource> {
    if variables.is_set("AWS_ACCESS_KEY_ID") || variables.is_set("AWS_SECRET_ACCESS_KEY") {
        return Ok(CredentialSource::StaticKeys);
    }
    if variables.is_set("AWS_WEB_IDENTITY_TOKEN_FILE") {
        if !variables.is_set("AWS_ROLE_ARN") {
            let message = "AWS_WEB_IDENTITY_TOKEN_FILE is set, but AWS_ROLE_ARN is not";
            return Err(StoreError::configuration(message));
        }
        return Ok(CredentialSource::WebIdentity { sts_url: resolve_sts_url(variables)? });
    }
    if let Some(profile) = variables.get_text("AWS_PROFILE") {
        return Err(StoreError::configuration(format!(
            "AWS_PROFILE is {profile:?}, but zograph reads no AWS profile files: run `eval \
             \"$(aws configure export-credentials --format env)\"` and set AWS_REGION, or unset \
             AWS_PROFILE"
        )));
    }
    if !allows_metadata_service {
        return Err(StoreError::configuration(
            "no S3 credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or pass \
             --instance-credentials to use the instance or container metadata service",
        ));
    }
    match (resolve_container_url(variables)?, select_authorization(variables)) {
        (Some(url), authorization) => {
            Ok(CredentialSource::Container(ContainerEndpoint { url, authorization }))
        }
        (None, Some(_)) => Err(StoreError::configuration(format!(
            "AWS_CONTAINER_AUTHORIZATION_TOKEN or AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE is set, \
             but {FULL_URI} is not"
        ))),
        (None, None) => {
            Ok(CredentialSource::Instance { metadata_url: resolve_metadata_url(variables)? })
        }
    }
}

fn resolve_container_url(variables: &Variables) -> Result<Option<Url>> {
    let (name, url) = match (variables.get_text(RELATIVE_URI), variables.get_text(FULL_URI)) {
        (Some(path), _) => (RELATIVE_URI, format!("http://{ECS_AGENT_HOST}{path}")),
        (None, Some(url)) => (FULL_URI, url.to_owned()),
        (None, None) => return Ok(None),
    };
    let url = parse_http_url(name, &url)?;
    let host = url.host_str().unwrap_or_default();
    if url.scheme() == "http" && !is_loopback(&url) && !AGENT_HOSTS.contains(&host) {
        return Err(StoreError::configuration(format!(
            "{name} names the host {host}, which needs https://: it is neither a loopback address \
             nor the agent of ECS or EKS"
        )));
    }
    Ok(Some(url))
}

fn select_authorization(variables: &Variables) -> Option<Authorization> {
    if let Some(path) = variables.get_text("AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE") {
        return Some(Authorization::TokenFile(path.into()));
    }
    let token = variables.get_text("AWS_CONTAINER_AUTHORIZATION_TOKEN")?;
    Some(Authorization::Token(token.to_owned()))
}

fn resolve_metadata_url(variables: &Variables) -> Result<String> {
    if variables.parse_boolean("AWS_EC2_METADATA_DISABLED")? {
        return Err(StoreError::configuration(
            "no S3 credentials: AWS_EC2_METADATA_DISABLED is true, and no AWS_* variable names \
             keys, a web identity or a container endpoint",
        ));
    }
    // The first name is that of `object_store`, and the second that of the SDKs.
    for name in ["AWS_METADATA_ENDPOINT", "AWS_EC2_METADATA_SERVICE_ENDPOINT"] {
        if let Some(url) = variables.parse_http_url(name)? {
            return Ok(url.as_str().trim_end_matches('/').to_owned());
        }
    }
    let mode = variables.get_text("AWS_EC2_METADATA_SERVICE_ENDPOINT_MODE").unwrap_or("IPv4");
    match mode.to_ascii_lowercase().as_str() {
        "ipv4" => Ok("http://169.254.169.254".to_owned()),
        "ipv6" => Ok("http://[fd00:ec2::254]".to_owned()),
        _ => Err(StoreError::configuration(format!(
            "invalid AWS_EC2_METADATA_SERVICE_ENDPOINT_MODE {mode:?}: expected IPv4 or IPv6"
        ))),
    }
}

/// These tests compare strings. They create no client, so they cannot send a request.
#[cfg(test)]
mod tests {
    use super::*;

    const LOCAL_URI: &str = "CONTAINER_CREDENTIALS_FULL_URI=http://localhost/c";

    fn describe_source(assignments: &[&str], allows_metadata_service: bool) -> Result<String> {
        let variables = Variables::parse_assignments(&assignments.join(" "));
        Ok(match select_credential_source(&variables, allows_metadata_service)? {
            CredentialSource::StaticKeys => "keys".to_owned(),
            CredentialSource::WebIdentity { .. } => "web identity".to_owned(),
            CredentialSource::Instance { metadata_url } => format!("instance {metadata_url}"),
            CredentialSource::Container(ContainerEndpoint { url, authorization }) => {
                match authorization {
                    None => format!("container {url}"),
                    Some(Authorization::Token(token)) => format!("container {url} token {token}"),
                    Some(Authorization::TokenFile(path)) => {
                        format!("container {url} file {}", path.display())
                    }
                }
            }
        })
    }

    #[test]
    fn instance_role_is_selected_only_if_no_variable_names_another_source() {
        let (token, token_file) =
            ("CONTAINER_AUTHORIZATION_TOKEN=t", "CONTAINER_AUTHORIZATION_TOKEN_FILE=f");
        for (assignments, expected) in [
            (&[LOCAL_URI][..], "container http://localhost/c"),
            (&[LOCAL_URI, token], "container http://localhost/c token t"),
            (&[LOCAL_URI, token, token_file], "container http://localhost/c file f"),
            (
                &[LOCAL_URI, "CONTAINER_CREDENTIALS_RELATIVE_URI=/r"],
                "container http://169.254.170.2/r",
            ),
            (
                &["CONTAINER_CREDENTIALS_FULL_URI=http://[fd00:ec2::23]/c"],
                "container http://[fd00:ec2::23]/c",
            ),
            (&[LOCAL_URI, "EC2_METADATA_DISABLED=true"], "container http://localhost/c"),
            (&[LOCAL_URI, "WEB_IDENTITY_TOKEN_FILE=f ROLE_ARN=r"], "web identity"),
            (&[LOCAL_URI, "WEB_IDENTITY_TOKEN_FILE=f ACCESS_KEY_ID=k"], "keys"),
            (&["EC2_METADATA_DISABLED=false"], "instance http://169.254.169.254"),
            (&["EC2_METADATA_SERVICE_ENDPOINT_MODE=IPv6"], "instance http://[fd00:ec2::254]"),
            (&["EC2_METADATA_SERVICE_ENDPOINT=http://localhost/"], "instance http://localhost"),
        ] {
            assert_eq!(describe_source(assignments, true).unwrap(), expected);
        }
    }

    #[test]
    fn incomplete_or_disabled_credential_source_is_refused() {
        for (assignment, allows_metadata_service, expected) in [
            ("WEB_IDENTITY_TOKEN_FILE=f", true, "AWS_ROLE_ARN is not"),
            ("CONTAINER_AUTHORIZATION_TOKEN_FILE=f", true, "FULL_URI is not"),
            ("CONTAINER_CREDENTIALS_FULL_URI=http://a.test", true, "needs https://"),
            ("CONTAINER_CREDENTIALS_RELATIVE_URI=@a.test", true, "needs https://"),
            ("EC2_METADATA_DISABLED=True", true, "AWS_EC2_METADATA_DISABLED is true"),
            (LOCAL_URI, false, "--instance-credentials"),
        ] {
            let error = describe_source(&[assignment], allows_metadata_service).unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
        }
    }
}
