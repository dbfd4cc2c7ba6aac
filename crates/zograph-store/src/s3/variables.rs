//! The `AWS_*` variables of one store. Nothing in this module reads the process environment.

use std::collections::BTreeMap;
use std::net::IpAddr;

use reqwest::Url;

use crate::{Result, StoreError};

/// The spellings that `object_store` accepts.
const TRUE_SPELLINGS: [&str; 5] = ["1", "true", "on", "yes", "y"];
const FALSE_SPELLINGS: [&str; 5] = ["0", "false", "off", "no", "n"];

pub(super) const DEFAULT_REGION: &str = "us-east-1";

/// The variables by name. An empty variable counts as unset.
pub(super) struct Variables(BTreeMap<String, String>);

impl Variables {
    pub(super) fn new(variables: impl IntoIterator<Item = (String, String)>) -> Self {
        let mut variables = BTreeMap::from_iter(variables);
        variables.retain(|name, value| name.starts_with("AWS_") && !value.is_empty());
        Self(variables)
    }

    /// Parses `NAME=VALUE` pairs whose names lack the prefix `AWS_`.
    #[cfg(test)]
    pub(super) fn parse_assignments(text: &str) -> Self {
        let pairs = text.split_whitespace().map(|pair| pair.split_once('=').unwrap());
        Self::new(pairs.map(|(name, value)| (format!("AWS_{name}"), value.to_owned())))
    }

    /// Iterates in the order of the names.
    pub(super) fn iterate_entries(&self) -> impl Iterator<Item = (&String, &String)> {
        self.0.iter()
    }

    pub(super) fn get_text(&self, name: &str) -> Option<&str> {
        self.0.get(name).map(String::as_str)
    }

    pub(super) fn is_set(&self, name: &str) -> bool {
        self.0.contains_key(name)
    }

    pub(super) fn get_region(&self) -> Option<&str> {
        self.get_text("AWS_REGION").or(self.get_text("AWS_DEFAULT_REGION"))
    }

    /// Returns false if `name` is unset.
    pub(super) fn parse_boolean(&self, name: &str) -> Result<bool> {
        let Some(value) = self.get_text(name) else { return Ok(false) };
        match value.to_ascii_lowercase().as_str() {
            spelling if TRUE_SPELLINGS.contains(&spelling) => Ok(true),
            spelling if FALSE_SPELLINGS.contains(&spelling) => Ok(false),
            _ => Err(StoreError::configuration(format!(
                "invalid {name} {value:?}: expected true or false"
            ))),
        }
    }

    pub(super) fn parse_http_url(&self, name: &str) -> Result<Option<Url>> {
        self.get_text(name).map(|value| parse_http_url(name, value)).transpose()
    }
}

pub(super) fn parse_http_url(variable_name: &str, value: &str) -> Result<Url> {
    let url = Url::parse(value).ok().filter(|url| matches!(url.scheme(), "http" | "https"));
    url.ok_or_else(|| {
        StoreError::configuration(format!(
            "invalid {variable_name} {value:?}: expected http://HOST:PORT or https://HOST"
        ))
    })
}

pub(super) fn is_loopback(url: &Url) -> bool {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback())
}
