//! The audit log of the tokens.
//!
//! The newest entries are in the list of tokens, so one swap makes a change and logs it. Older ones
//! move to a chain of immutable pages, because every server reads the list every 2 s.

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use zograph_commit::{Error, ErrorCode, Result, TOKEN_AUDIT_PREFIX};
use zograph_store::{Store, StoreError, decode_tagged, encode_tagged};

/// The entries of an immutable page. The list of tokens holds up to twice as many.
const PAGE_LENGTH: usize = 50;

/// The parameters of `GET /v1/tokens/audit`.
#[derive(Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct TokenAuditRequest {
    /// The `next_cursor` of the previous page.
    pub cursor: Option<String>,
}

/// The kind of a [`TokenAuditEntry`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum TokenAction {
    /// The token was created.
    CreateToken,
    /// The token was revoked.
    RevokeToken,
}

/// One creation or revocation of a token.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TokenAuditEntry {
    /// The time of the change, in RFC 3339 format.
    pub time: String,
    /// The name of the token that made the change; null without one.
    pub author: Option<String>,
    /// The kind of change.
    pub action: TokenAction,
    /// The token that was created or revoked.
    pub token: super::Token,
}

/// A page of the audit log of the tokens.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TokenAuditPage {
    /// Up to 100 entries, newest first.
    pub entries: Vec<TokenAuditEntry>,
    /// Continues the log; null on the last page.
    pub next_cursor: Option<String>,
    /// Whether the store has lost the older entries.
    pub is_truncated: bool,
}

fn format_page_key(hash: blake3::Hash) -> String {
    format!("{TOKEN_AUDIT_PREFIX}{hash}")
}

impl TokenAuditPage {
    /// Adds `entry` to this page, which is that of a stored list of tokens. So an immutable page has
    /// only changes that have taken effect, and all writers that create it give it the same content.
    pub(super) async fn add_entry(&mut self, store: &Store, entry: TokenAuditEntry) -> Result<()> {
        if self.entries.len() >= 2 * PAGE_LENGTH {
            let entries = self.entries.split_off(PAGE_LENGTH);
            let next_cursor = self.next_cursor.take();
            let bytes = encode_tagged(&Self { entries, next_cursor, is_truncated: false });
            let hash = blake3::hash(&bytes);
            store.put_immutable(&format_page_key(hash), bytes).await?;
            self.next_cursor = Some(hash.to_string());
        }
        self.entries.insert(0, entry);
        Ok(())
    }

    /// Reads the immutable page that `cursor` names.
    pub(super) async fn read_page(store: &Store, cursor: &str) -> Result<Self> {
        let key = blake3::Hash::from_hex(cursor).map(format_page_key).map_err(|_| {
            Error::new(ErrorCode::InvalidRequest, "`cursor` is not a `next_cursor` of this log")
        })?;
        match store.get(&key).await {
            Ok(object) => Ok(decode_tagged(&key, &object.bytes)?),
            Err(StoreError::NotFound { .. }) => Ok(Self { is_truncated: true, ..Self::default() }),
            Err(error) => Err(error.into()),
        }
    }
}
