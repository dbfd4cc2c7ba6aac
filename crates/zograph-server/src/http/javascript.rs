//! Refuses a request in which a JavaScript client may have rounded a generated key.
//!
//! An exact client sends the same bytes for the row that has the rounded key, so only the runtime that
//! `User-Agent` names can tell them apart.

use axum::http::{HeaderMap, header};
use zograph::RoundedIntegers;
use zograph_commit::Result;

use super::caller::Caller;
use crate::access::Right;

/// The default product names of JavaScript's runtimes and HTTP libraries.
const PRODUCT_NAMES: [&str; 8] =
    ["node", "node-fetch", "undici", "axios", "got", "needle", "deno", "bun"];

#[derive(serde::Deserialize)]
struct BranchFields {
    branch: Option<String>,
    /// That of a merge.
    source: Option<String>,
}

pub(super) fn is_javascript_client(headers: &HeaderMap) -> bool {
    let agent = headers.get(header::USER_AGENT).and_then(|value| value.to_str().ok());
    let product = agent.and_then(|agent| agent.split(['/', ' ']).next()).unwrap_or_default();
    PRODUCT_NAMES.iter().any(|name| name.eq_ignore_ascii_case(product))
}

/// The handler refuses a malformed `body`, or a caller without the read right.
pub(super) async fn check_rounded_keys(caller: &Caller, body: &[u8]) -> Result<()> {
    let Some(integers) = RoundedIntegers::find_integers(body) else { return Ok(()) };
    let Ok(BranchFields { branch, source }) = serde_json::from_slice(body) else { return Ok(()) };
    for branch in [branch.unwrap_or_else(zograph::get_main_branch)].into_iter().chain(source) {
        if let Ok(database) = caller.authorize_branch(Right::Read, &branch) {
            database.check_rounded_keys(&branch, &integers).await?;
        }
    }
    Ok(())
}
