//! The interface through which the layer above gives payloads their meaning.

use async_trait::async_trait;
use bytes::Bytes;

use crate::{Prefetcher, Result, Transaction};

/// How a replica finds the reads of a payload, to make them for the committer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PrefetchMode {
    /// It calls [`Evaluator::prefetch`].
    Listing,
    /// It records the reads of [`Evaluator::evaluate`], until that has done a millisecond of work.
    Evaluation,
}

/// Gives payloads their meaning. Every process that opens a store must use the same evaluator.
#[async_trait]
pub trait Evaluator: Send + Sync {
    /// Applies `payload` to `transaction` and returns the result for the client.
    ///
    /// It may be called several times for one request, and cancelled at any await, so it must
    /// have no other effect.
    async fn evaluate(&self, payload: &Bytes, transaction: &mut Transaction) -> Result<Bytes>;

    /// Returns `None` if only the committer makes the reads of `payload`.
    fn get_prefetch_mode(&self, _payload: &[u8]) -> Option<PrefetchMode> {
        None
    }

    /// Makes the reads that an evaluation of `payload` is likely to make, through `prefetcher`.
    async fn prefetch(&self, _payload: &[u8], _prefetcher: &Prefetcher) -> Result<()> {
        Ok(())
    }

    /// Returns what remains of `result` once its version has expired, or `None` if all of it does.
    fn expire_result(&self, _result: &Bytes) -> Option<Bytes> {
        None
    }
}
