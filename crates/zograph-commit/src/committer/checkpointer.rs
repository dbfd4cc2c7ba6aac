//! Writes the memtables to runs, so that readers need only the log after them.

use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use futures::future::try_join;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep};
use zograph_store::{compute_backoff, encode_object, encode_tagged};
use zograph_table::{FileKind, FileNamer, Layer};

use super::Committer;
use crate::flow::SizeClass;
use crate::format::{Checkpoint, CheckpointRef, CheckpointTree, Segment};
use crate::operations::MaintenanceOperation;
use crate::operations::Request;
use crate::{Counter, Receipt, Result, Snapshot};

const BASE_BACKOFF: Duration = Duration::from_millis(100);
const MAX_BACKOFF: Duration = Duration::from_secs(5);

/// The runs of every tree at a seal, and the namer of the new ones.
struct Flush {
    namer: FileNamer,
    trees: Vec<CheckpointTree>,
}

/// Seals the memtables and retries until they are in an installed checkpoint.
pub(super) async fn take_checkpoint(committer: Arc<Committer>) {
    let (start, (sender, receiver)) = (Instant::now(), oneshot::channel());
    *committer.seal_sender.lock() = Some(sender);
    let seal = committer.submit_own(Request::Maintenance(MaintenanceOperation::Seal));
    // Nothing refers to the runs before the checkpoint does, so they need not wait for the seal's swap.
    let first_flush = async {
        let sealed = receiver.await.map_err(drop)?;
        Ok((flush_memtables(&committer, &sealed).await, sealed))
    };
    let Ok((_, (mut flush, sealed))) = try_join(seal.map_err(drop), first_flush).await else {
        return;
    };
    for retry_index in 0.. {
        let result = match &flush {
            Ok(flush) => write_checkpoint(&committer, &sealed, flush).await,
            Err(error) => Err(error.clone()),
        };
        *committer.checkpoint_error.lock() = result.clone().err();
        let Err(error) = result else { break };
        tracing::warn!(branch = %committer.scope.name(), %error, "checkpoint failed");
        // The delay bounds how fast the role moves if no process can store files.
        if start.elapsed() > MAX_BACKOFF
            && committer.attempts.lock().is_backlogged(SizeClass::Large)
        {
            committer.store_faults.notify_one();
        }
        sleep(compute_backoff(committer.scope.runtime(), retry_index, BASE_BACKOFF, MAX_BACKOFF))
            .await;
        // Stored runs serve the next try too, unless the collector has fenced them off.
        let bounds = committer.heads.get_latest().map(|it| it.head.state.control.bounds);
        let min_sequence = bounds.map_or(0, |bounds| bounds.min_file_sequence);
        if !flush.as_ref().is_ok_and(|flush| flush.namer.sequence >= min_sequence) {
            flush = flush_memtables(&committer, &sealed).await;
        }
    }
    committer.scope.increment_counter(Counter::Checkpoints);
    // Usually the last reference to the memtables, and freeing them takes tens of milliseconds.
    committer.scope.runtime().run_blocking(move || drop(sealed)).await;
}

impl Committer {
    /// Makes the error of a failing checkpoint the result of a request for a checkpoint.
    pub(super) fn report_checkpoint_error(&self, request: &Request, receipt: &mut Receipt) {
        if let Request::Maintenance(MaintenanceOperation::RequestCheckpoint) = request
            && let Some(error) = &*self.checkpoint_error.lock()
        {
            receipt.result = encode_object(error);
        }
    }
}

async fn flush_memtables(committer: &Committer, sealed: &Snapshot) -> Result<Flush> {
    let stored =
        committer.heads.get_latest().ok_or_else(|| committer.scope.create_not_found_error())?;
    let namer = FileNamer {
        owner: committer.scope.name().owner(),
        sequence: stored.head.get_file_sequence(),
    };
    Ok(Flush { trees: sealed.flush_trees(&namer, |_| true).await?, namer })
}

/// The seal is already published, so the object's modification time is a time, on the store's own
/// clock, by which every earlier version had been superseded. Retention relies on that.
async fn write_checkpoint(
    committer: &Arc<Committer>,
    sealed: &Snapshot,
    flush: &Flush,
) -> Result<()> {
    let Flush { namer, trees } = flush;
    let stored = committer.heads.get_known_head()?;
    let stored = stored.ok_or_else(|| committer.scope.create_not_found_error())?;
    let mut runs = Vec::new();
    for (stored_tree, tree) in trees.iter().zip(sealed.layout.trees.values()) {
        let layers = tree.layers.iter().zip(&tree.orders);
        for (_, order) in layers.filter(|(layer, _)| matches!(layer, Layer::Memory(_))) {
            let flushed = stored_tree.runs.iter().find(|run| run.order == *order);
            runs.extend(flushed.map(|run| (stored_tree.id, run.clone())));
        }
    }
    let file = namer.generate(committer.scope.runtime(), FileKind::Checkpoint);
    let dropped_version = sealed.layout.dropped_version;
    let checkpoint = Checkpoint {
        state: sealed.state.clone(),
        trees: trees.clone(),
        dropped_version,
        rows: Vec::new(),
    };
    committer.scope.store().put_immutable(&file.to_key(), encode_tagged(&checkpoint)).await?;
    let control = sealed.get_control();
    let segment = Box::new(Segment {
        base: control.checkpoint,
        end: CheckpointRef { file, position: sealed.position(), version: sealed.version() },
        intents: stored.head.intents.select(control.get_checkpoint_position(), sealed.position()),
        added_runs: sealed.layout.added_runs.clone(),
    });
    let installation = MaintenanceOperation::InstallCheckpoint { segment, runs };
    committer.submit_own(Request::Maintenance(installation)).await.map(drop)
}
