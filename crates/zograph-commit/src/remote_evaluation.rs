//! An experiment: a replica applies the log, evaluates a write, and sends its record and read set.
//! `ZOGRAPH_EXPERIMENT_RECORDS=1` enables it. See `journal/validation-reads.md`.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use zograph_cluster::Service;
use zograph_store::ETag;

use crate::format::{Changes, CommitInfo, Epoch};
use crate::operations::{Request, decide_request};
use crate::state::ReadSet;
use crate::{Node, Transaction};

pub(crate) static IS_ENABLED: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os("ZOGRAPH_EXPERIMENT_RECORDS").is_some());

pub(crate) struct EvaluateWrite;

/// The branch, its latest head, and the write.
type EvaluationRequest = (String, Bytes, ETag, Arc<Request>);
/// The numbers are the position, the version and the revision of the control state.
pub(crate) type RemoteEvaluation = (Epoch, [u64; 3], CommitInfo, Vec<Changes>, ReadSet);

impl Service for EvaluateWrite {
    const ID: u8 = 17;
    type Request = EvaluationRequest;
    type Response = Option<RemoteEvaluation>;
}

pub(crate) fn register_handler(node: Node) {
    if *IS_ENABLED {
        node.cluster().clone().set_handler::<EvaluateWrite, _>(move |request| {
            node.context.pools.evaluations.spawn(evaluate_write(node.clone(), request))
        });
    }
}

async fn evaluate_write(
    node: Node,
    (name, head, etag, request): EvaluationRequest,
) -> Option<RemoteEvaluation> {
    let branch = node.get_branch(&name).ok()?.0;
    let known_head = branch.heads.get_latest();
    branch.heads.observe_head_object(head, etag, 0).ok()?;
    let (view, head) = (branch.view.clone(), branch.heads.get_latest()?);
    if known_head.is_none_or(|known| known.head.sequence < head.head.sequence) {
        node.store().runtime().spawn(async move { drop(view.catch_up(head).await) }).detach();
    }
    let published = branch.view.get_published()?;
    let base = published.snapshot.state.clone();
    let mut transaction = Transaction::new(published.snapshot);
    decide_request(&branch.scope, &request, &mut transaction).await.ok()?;
    let (record, reads) = transaction.finish();
    let is_plain_commit = record.commit.is_some() && record.edits.is_empty();
    is_plain_commit.then_some((
        published.head.head.epoch,
        [base.position, base.version, base.control.revision],
        record.commit?,
        record.changes,
        reads,
    ))
}
