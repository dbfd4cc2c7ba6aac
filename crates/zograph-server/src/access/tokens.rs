//! The stored list of tokens. It holds a hash of each secret, never the secret.

use std::collections::BTreeMap;

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use zograph_commit::{Error, ErrorCode, Result, TOKENS_KEY};
use zograph_store::{Store, StoreError, decode_object, deserialize_counter, read_format_version};

use super::stored_object::StoredValue;
use super::{Grants, read_optional_object, update_object};

const MAX_TOKEN_COUNT: usize = 10_000;
const MAX_NAME_BYTES: usize = 128;
const MAX_PATTERN_COUNT: usize = 32;
const MAX_PATTERN_BYTES: usize = 256;
const MAX_LIFETIME_S: u64 = 100 * 365 * 86_400;

/// A token without its secret.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Token {
    /// The unique name, recorded as the author of the token's commits.
    pub name: String,
    /// The token's rights.
    pub grants: Grants,
    /// The time of creation, in RFC 3339 format.
    pub created_at: String,
    /// The time from which the token is refused, by the store's clock; null if it never expires.
    pub expires_at: Option<String>,
}

impl Token {
    /// Returns `expires_at` as a Unix time. One that cannot be parsed has passed.
    pub(super) fn parse_expiry_ms(&self) -> u64 {
        let parse = |text: &str| text.parse::<Timestamp>().ok()?.as_millisecond().try_into().ok();
        self.expires_at.as_deref().map_or(u64::MAX, |text| parse(text).unwrap_or(0))
    }
}

/// The body of `POST /v1/tokens`.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateTokenRequest {
    /// A unique name of 1 to 128 letters, digits and `._@/-`.
    #[schema(pattern = "^[A-Za-z0-9._@/-]{1,128}$")]
    pub name: String,
    /// The rights, at most 32 patterns in all. A token with none can read only the metrics.
    #[serde(default)]
    pub grants: Grants,
    /// The token's lifetime in seconds, up to 100 years. Without it, the token never expires.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(minimum = 1)]
    pub expires_in_s: Option<u64>,
}

/// The answer of `POST /v1/tokens`. It has no `Debug`, which could log the secret.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct CreatedToken {
    /// The token's name.
    pub name: String,
    /// The value for `Authorization: Bearer`. It cannot be retrieved again.
    pub secret: String,
}

/// The parameters of `DELETE /v1/tokens`.
#[derive(Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct RevokeTokenRequest {
    /// The token's name.
    pub name: String,
}

/// The answer of `GET /v1/tokens`.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct TokenList {
    /// All tokens by name, including expired ones.
    pub tokens: Vec<Token>,
}

/// A secret has 256 random bits, so a fast hash without salt protects it.
pub(super) type SecretHash = [u8; 32];

pub(super) fn hash_secret(secret: &str) -> SecretHash {
    blake3::hash(secret.as_bytes()).into()
}

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct StoredTokens {
    /// Makes every body distinct. ETags are content hashes, so with a repeated body a delayed put
    /// could restore a revoked token.
    #[serde(deserialize_with = "deserialize_counter")]
    revision: u64,
    pub(super) by_name: BTreeMap<String, (SecretHash, Token)>,
}

impl StoredTokens {
    pub(super) fn has_been_edited(&self) -> bool {
        self.revision > 0
    }
}

/// The layout of format 1, whose tokens have a name, grants and a time of creation.
#[derive(Deserialize)]
struct Format1Tokens {
    #[serde(deserialize_with = "deserialize_counter")]
    revision: u64,
    by_name: BTreeMap<String, (SecretHash, String, Grants, String)>,
}

impl StoredValue for StoredTokens {
    fn decode_bytes(key: &str, bytes: &[u8]) -> Result<Self, StoreError> {
        if read_format_version(key, bytes)? > 1 {
            return decode_object(key, bytes);
        }
        let Format1Tokens { revision, by_name } = decode_object(key, bytes)?;
        let entries = by_name.into_iter().map(|(key, (hash, name, grants, created_at))| {
            (key, (hash, Token { name, grants, created_at, expires_at: None }))
        });
        Ok(Self { revision, by_name: entries.collect() })
    }
}

pub(super) async fn read_tokens(store: &Store) -> Result<StoredTokens> {
    let stored = read_optional_object(store, TOKENS_KEY).await?;
    Ok(stored.map(|(tokens, _)| tokens).unwrap_or_default())
}

/// Applies `edit`, which returns whether it changed the tokens.
async fn edit_tokens(
    store: &Store,
    mut edit: impl FnMut(&mut StoredTokens) -> Result<bool>,
) -> Result<()> {
    let update = |stored: Option<StoredTokens>| {
        let mut tokens = stored.unwrap_or_default();
        tokens.revision += u64::from(edit(&mut tokens)?);
        Ok(tokens)
    };
    update_object(store, TOKENS_KEY, update).await.map(drop)
}

fn validate_request(request: &CreateTokenRequest) -> Result<()> {
    let is_valid_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"._@/-".contains(&byte);
    let name = &request.name;
    if !(1..=MAX_NAME_BYTES).contains(&name.len()) || !name.bytes().all(is_valid_byte) {
        let message = format!("name must be 1 to {MAX_NAME_BYTES} letters, digits and ._@/-");
        return Err(Error::new(ErrorCode::InvalidRequest, message));
    }
    if let Some(seconds) = request.expires_in_s.filter(|it| !(1..=MAX_LIFETIME_S).contains(it)) {
        let message = format!("expires_in_s is {seconds}; it must be 1 to {MAX_LIFETIME_S}");
        return Err(Error::new(ErrorCode::InvalidRequest, message));
    }
    let is_valid_pattern = |(_, text): (_, &str)| (1..=MAX_PATTERN_BYTES).contains(&text.len());
    let grants = &request.grants;
    if grants.list_patterns().count() > MAX_PATTERN_COUNT
        || !grants.list_patterns().all(is_valid_pattern)
    {
        let message = format!(
            "grants must have at most {MAX_PATTERN_COUNT} patterns of 1 to {MAX_PATTERN_BYTES} bytes"
        );
        return Err(Error::new(ErrorCode::InvalidRequest, message));
    }
    Ok(())
}

pub(crate) async fn create_token(
    store: &Store,
    request: CreateTokenRequest,
) -> Result<CreatedToken> {
    validate_request(&request)?;
    let CreateTokenRequest { name, grants, expires_in_s } = request;
    let secret = format!("zg_{}", hex::encode(rand::random::<[u8; 32]>()));
    let hash = hash_secret(&secret);
    let now_ms = store.estimate_clock_ms();
    let convert_time = |ms: u64| Timestamp::from_millisecond(ms as i64).unwrap_or(Timestamp::MAX);
    let created_at = format!("{:.0}", convert_time(now_ms));
    let expires_at =
        expires_in_s.map(|seconds| format!("{:.3}", convert_time(now_ms + seconds * 1000)));
    let token = Token { name: name.clone(), grants, created_at, expires_at };
    edit_tokens(store, |StoredTokens { by_name, .. }| {
        // An expired token stays listed until its name or its slot is needed.
        let is_full = by_name.len() >= MAX_TOKEN_COUNT;
        if by_name.get(&name).is_some_and(|(stored_hash, _)| *stored_hash == hash) {
            return Ok(false);
        }
        by_name.retain(|key, (_, token)| {
            !(is_full || *key == name) || now_ms < token.parse_expiry_ms()
        });
        if by_name.contains_key(&name) {
            return Err(Error::new(ErrorCode::Conflict, format!("token {name} already exists")));
        }
        if by_name.len() >= MAX_TOKEN_COUNT {
            let message = format!("the database has reached its limit of {MAX_TOKEN_COUNT} tokens");
            return Err(Error::new(ErrorCode::LimitExceeded, message));
        }
        Ok(by_name.insert(name.clone(), (hash, token.clone())).is_none())
    })
    .await?;
    tracing::info!(name, "token created");
    Ok(CreatedToken { name, secret })
}

/// Removes the token called `name` and returns it.
pub(crate) async fn revoke_token(store: &Store, name: &str) -> Result<Token> {
    let Some(revoked) = read_tokens(store).await?.by_name.remove(name) else {
        return Err(Error::new(ErrorCode::NotFound, format!("token {name:.128} does not exist")));
    };
    // A token that was created under the same name in the meantime stays valid.
    edit_tokens(store, |tokens| {
        Ok(tokens.by_name.get(name) == Some(&revoked) && tokens.by_name.remove(name).is_some())
    })
    .await?;
    tracing::info!(name, "token revoked");
    Ok(revoked.1)
}

pub(crate) async fn list_tokens(store: &Store) -> Result<TokenList> {
    let tokens = read_tokens(store).await?.by_name.into_values().map(|(_, token)| token);
    Ok(TokenList { tokens: tokens.collect() })
}
