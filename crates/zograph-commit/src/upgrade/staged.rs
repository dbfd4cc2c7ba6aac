//! Resolves the intents that a head of format 2 has named before they were durable.

use tokio::time::{sleep, timeout};
use zograph_store::{StoreError, SwapOutcome, compute_backoff};

use crate::Result;
use crate::context::BranchScope;
use crate::format::legacy::encode_void_marker;
use crate::format::{Epoch, Intent};
use crate::identity::publication::read_optional_object;

const MAX_VOID_TRIES: u32 = 8;

/// Returns a staged intent, whose commits may have been acknowledged, or `None` once a void marker
/// has its name, so that they never will be.
pub(super) async fn resolve_intent(
    scope: &BranchScope,
    epoch: Epoch,
    number: u64,
) -> Result<Option<Intent>> {
    let (store, key) = (scope.store(), scope.name().format_intent_key(epoch, number));
    let put_latency = scope.estimate_put_latency();
    for try_index in 0..MAX_VOID_TRIES {
        match read_optional_object(store, &key).await? {
            Some(object) if object.bytes == encode_void_marker() => return Ok(None),
            Some(object) => return Ok(Some(Intent::decode(&key, &object.bytes, epoch, number)?)),
            None => {}
        }
        let put = store.swap(&key, encode_void_marker(), None);
        match timeout(put_latency * 3 * (try_index + 1), put).await {
            Ok(SwapOutcome::Applied(_)) => return Ok(None),
            Ok(SwapOutcome::Rejected) | Err(_) => {}
            Ok(_) => {
                let (base, maximum) = (put_latency / 4, put_latency * 4);
                sleep(compute_backoff(scope.runtime(), try_index, base, maximum)).await;
            }
        }
    }
    Err(StoreError::unavailable(format!("the store does not create the void marker {key}")).into())
}
