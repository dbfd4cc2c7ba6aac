//! Small objects that change by compare-and-swap: the tokens and the peer secret.

use std::time::Duration;

use serde::Serialize;
use serde::de::DeserializeOwned;
use zograph_commit::{Error, ErrorCode, Result};
use zograph_store::{
    ETag, Store, StoreError, SwapOutcome, compute_backoff, decode_object, encode_object,
};

const MAX_SWAP_ATTEMPTS: u32 = 24;
const MIN_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// The content of such an object.
pub(crate) trait StoredValue: Clone + PartialEq + Serialize + DeserializeOwned {
    /// Decodes the object `key`, of any supported format.
    fn decode_bytes(key: &str, bytes: &[u8]) -> Result<Self, StoreError> {
        decode_object(key, bytes)
    }
}

/// The peer secret.
impl StoredValue for [u8; 32] {}

/// Returns the decoded object and its ETag, or `None` if `key` does not exist.
pub(crate) async fn read_optional_object<T: StoredValue>(
    store: &Store,
    key: &str,
) -> Result<Option<(T, ETag)>> {
    match store.get(key).await {
        Ok(object) => Ok(Some((T::decode_bytes(key, &object.bytes)?, object.etag))),
        Err(StoreError::NotFound { .. }) => Ok(None),
        Err(error) => Err(error.into()),
    }
}

/// Stores `update(current value)` and returns it.
///
/// A swap whose reply was lost may have been applied, so `update` must be idempotent.
pub(crate) async fn update_object<T: StoredValue>(
    store: &Store,
    key: &str,
    mut update: impl FnMut(Option<T>) -> Result<T>,
) -> Result<T> {
    // The error of the last swap that may still take effect.
    let mut swap_error = None;
    for attempt in 0..MAX_SWAP_ATTEMPTS {
        let (current, etag) = match read_optional_object::<T>(store, key).await {
            Ok(stored) => stored.unzip(),
            Err(_) if swap_error.is_some() => break,
            Err(error) => return Err(error),
        };
        let updated = update(current.clone())?;
        if current.as_ref() == Some(&updated) {
            return Ok(updated);
        }
        match store.swap(key, encode_object(&updated), etag.as_ref()).await {
            SwapOutcome::Applied(_) => return Ok(updated),
            SwapOutcome::Rejected => {}
            SwapOutcome::Throttled(error) | SwapOutcome::Unknown(error) => swap_error = Some(error),
        }
        tokio::time::sleep(compute_backoff(store.runtime(), attempt, MIN_BACKOFF, MAX_BACKOFF))
            .await;
    }
    let message = format!("the store did not confirm the update of {key}");
    Err(match swap_error {
        Some(error) => Error::new(ErrorCode::OutcomeUnknown, format!("{message}: {error}")),
        None => Error::new(ErrorCode::Throttled, message),
    })
}
