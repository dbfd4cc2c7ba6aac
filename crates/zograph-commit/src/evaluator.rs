//! The interface through which the layer above gives payloads their meaning.

use async_trait::async_trait;
use bytes::Bytes;

use crate::{Result, Transaction};

/// Gives payloads their meaning. Every process that opens a store must use the same evaluator.
#[async_trait]
pub trait Evaluator: Send + Sync {
    /// Applies `payload` to `transaction` and returns the result for the client.
    ///
    /// It may be called several times for one request, and cancelled at any await, so it must
    /// have no other effect.
    async fn evaluate(&self, payload: &Bytes, transaction: &mut Transaction) -> Result<Bytes>;

    /// Returns what remains of `result` once its version has expired, or `None` if all of it does.
    fn expire_result(&self, _result: &Bytes) -> Option<Bytes> {
        None
    }
}
