//! Records that let a change of the tokens take effect at most once.
//!
//! They never expire, and are objects of their own because every server reads the list every 2 s.

use serde::Serialize;
use zograph_commit::{Error, ErrorCode, Result, TOKEN_WRITE_PREFIX, validate_write_id};
use zograph_store::{Store, StoreError, encode_object};

use super::stored_object::update_object;
use super::tokens::{SecretHash, Token};

/// The token that a request creates or revokes, if there is one.
pub(super) type Subject = Option<(SecretHash, Token)>;

#[derive(Clone, PartialEq)]
pub(super) struct Claim {
    pub(super) request_digest: [u8; 32],
    pub(super) subject: Subject,
}

/// Binds `write_id` to `subject`, and returns the subject of the first copy of `request` that did so.
pub(super) async fn claim_write_id(
    store: &Store,
    write_id: Option<&str>,
    request: &impl Serialize,
    subject: Subject,
) -> Result<Subject> {
    let Some(write_id) = write_id else { return Ok(subject) };
    validate_write_id(write_id)?;
    let key = format!("{TOKEN_WRITE_PREFIX}{}", blake3::hash(write_id.as_bytes()));
    let request_digest = blake3::hash(&encode_object(request)).into();
    let own = Claim { request_digest, subject };
    let first =
        update_object(store, &key, |first| Ok(first.unwrap_or_else(|| own.clone()))).await?;
    if first.request_digest != request_digest {
        let message = format!("write ID {write_id:?} belongs to another change of the tokens");
        return Err(Error::new(ErrorCode::WriteIdReused, message));
    }
    Ok(first.subject)
}

fn format_removal_key(hash: &SecretHash) -> String {
    format!("access/removals/{}", hex::encode(hash))
}

/// Must precede the swap that removes the token with `hash` from the list.
pub(super) async fn record_removal(store: &Store, hash: &SecretHash) -> Result<()> {
    Ok(store.put_immutable(&format_removal_key(hash), encode_object(&())).await?)
}

/// Returns whether a token that an earlier read of the list lacked has ever been in it.
pub(super) async fn is_removed(store: &Store, hash: &SecretHash) -> Result<bool> {
    match store.get(&format_removal_key(hash)).await {
        Ok(_) => Ok(true),
        Err(StoreError::NotFound { .. }) => Ok(false),
        Err(error) => Err(error.into()),
    }
}
