//! Small objects that change by compare-and-swap: the tokens and the peer secret.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;
use zograph_commit::{Error, ErrorCode, Result};
use zograph_store::{
    ETag, Store, StoreError, SwapOutcome, compute_backoff, decode_object, encode_object,
};

const MAX_SWAP_ATTEMPTS: u32 = 24;
const MIN_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// The content of such an object.
pub(crate) trait StoredValue: Clone + PartialEq {
    fn encode_bytes(&self) -> Bytes;

    /// Decodes the object `key`, of any supported format.
    fn decode_bytes(key: &str, bytes: &[u8]) -> Result<Self, StoreError>;
}

/// The peer secret.
impl StoredValue for [u8; 32] {
    fn encode_bytes(&self) -> Bytes {
        encode_object(self)
    }

    fn decode_bytes(key: &str, bytes: &[u8]) -> Result<Self, StoreError> {
        decode_object(key, bytes)
    }
}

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

/// Stores `update(current value, may_be_applied)` and returns it.
///
/// A swap that the store has not confirmed may have been applied, even one that it has rejected: an
/// intermediary may have sent it twice. `may_be_applied` is true after the first such swap.
pub(super) async fn update_object_once<T: StoredValue, F: Future<Output = Result<T>>>(
    store: &Store,
    key: &str,
    mut update: impl FnMut(Option<T>, bool) -> F,
) -> Result<T> {
    let (mut swap_base, mut cause) = (None::<Option<T>>, String::new());
    // Each swap is followed by two reads. The first precedes the backoff, so that a swap which was
    // applied is answered at once.
    for read_index in 0..MAX_SWAP_ATTEMPTS * 2 {
        let (current, etag) = match read_optional_object::<T>(store, key).await {
            Ok(stored) => stored.unzip(),
            Err(error) if swap_base.is_none() => return Err(error),
            Err(error) => {
                cause = format!(": {error}");
                break;
            }
        };
        let updated = match update(current.clone(), swap_base.is_some()).await {
            Err(error) if swap_base.is_some() && error.code.is_fault() => {
                cause = format!(": {error}");
                break;
            }
            updated => updated?,
        };
        if current.as_ref() == Some(&updated) {
            return Ok(updated);
        }
        // No value repeats, so a swap of a replaced value is never applied.
        swap_base.take_if(|base| *base != current);
        if read_index % 2 == 1 {
            sleep(compute_backoff(store.runtime(), read_index / 2, MIN_BACKOFF, MAX_BACKOFF)).await;
            continue;
        }
        match store.swap(key, updated.encode_bytes(), etag.as_ref()).await {
            SwapOutcome::Applied(_) => return Ok(updated),
            SwapOutcome::Rejected => {}
            SwapOutcome::Throttled(error) | SwapOutcome::Unknown(error) => {
                cause = format!(": {error}")
            }
        }
        swap_base = Some(current);
    }
    let code = if swap_base.is_some() { ErrorCode::OutcomeUnknown } else { ErrorCode::Throttled };
    Err(Error::new(code, format!("the store did not confirm the update of {key}{cause}")))
}

/// Stores `update(current value)` and returns it. `update` may be applied more than once.
pub(crate) async fn update_object<T: StoredValue>(
    store: &Store,
    key: &str,
    mut update: impl FnMut(Option<T>) -> Result<T>,
) -> Result<T> {
    update_object_once(store, key, |current, _| std::future::ready(update(current))).await
}
