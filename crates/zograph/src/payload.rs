//! The payloads that a write sends to the committer, and their evaluation there.

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zograph_commit::{
    Error, ErrorCode, Evaluator, Result, Snapshot, Transaction, format::encode_row,
};

use crate::{CommitKind, branches, forwarding, history::CommitDetails, load, query};

/// The first byte of a payload, which selects the module that evaluates the rest.
#[derive(Clone, Copy)]
pub(crate) enum PayloadKind {
    Mutations = 1,
    Query = 2,
    Load = 3,
    Branches = 4,
}

impl PayloadKind {
    const ALL: [Self; 4] = [Self::Mutations, Self::Query, Self::Load, Self::Branches];

    /// Encodes `body` as a payload of this kind.
    pub(crate) fn encode_payload(self, body: &impl Serialize) -> Bytes {
        encode_row(&(self as u8, body))
    }
}

/// Decodes the body of a payload from [`PayloadKind::encode_payload`].
pub(crate) fn decode_payload<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T> {
    postcard::from_bytes(body).map_err(|error| {
        Error::new(ErrorCode::InvalidRequest, format!("cannot decode the request: {error}"))
    })
}

/// Evaluates the writes of a [`Database`](crate::Database) in the committer of their branch.
#[derive(Clone, Copy, Debug)]
pub struct PayloadEvaluator;

#[async_trait]
impl Evaluator for PayloadEvaluator {
    async fn evaluate(&self, payload: &Bytes, transaction: &mut Transaction) -> Result<Bytes> {
        let kind =
            PayloadKind::ALL.into_iter().find(|kind| payload.first() == Some(&(*kind as u8)));
        // The rarer kinds are boxed to keep the future of a small commit small.
        match kind {
            Some(PayloadKind::Mutations) => {
                let tables = zograph_graph::evaluate_batch(&payload[1..], transaction).await?;
                CommitDetails::new(CommitKind::Commit, tables).attach(transaction);
                Ok(Bytes::new())
            }
            Some(PayloadKind::Query) => {
                Box::pin(query::evaluate(payload.slice(1..), transaction)).await
            }
            Some(PayloadKind::Load) => {
                Box::pin(load::evaluate(payload.slice(1..), transaction)).await
            }
            Some(PayloadKind::Branches) => {
                Box::pin(branches::evaluate(payload.slice(1..), transaction)).await
            }
            None => Err(Error::new(
                ErrorCode::InvalidRequest,
                "the committer runs a release that does not know this kind of write",
            )),
        }
    }

    async fn answer_read(&self, payload: Bytes, snapshot: Snapshot) -> Result<Option<Bytes>> {
        forwarding::answer_read(&payload, snapshot).await
    }
}
