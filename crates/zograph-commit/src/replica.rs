//! The work of a branch's replicas, which are the members that rank first for its name.
//!
//! A replica makes the reads of a write in a checkpoint, and returns the results to the committer.
//! A checkpoint is immutable, so the replica needs no head and no log, and cannot be stale.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::panic::AssertUnwindSafe;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, timeout_at};
use zograph_cluster::Service;
use zograph_table::{MemoryClass, run_with_row_class};

use crate::context::Context;
use crate::format::{CheckpointRef, Epoch, WRITE_ID_TREE};
use crate::log::read_checkpoint;
use crate::state::{CheckpointReads, Meter};
use crate::{PrefetchMode, Result, Snapshot, Transaction};

/// After this time a replica returns the results that it has. It allows for several dependent gets.
pub(crate) const PREFETCH_TIMEOUT: Duration = Duration::from_millis(500);

/// The results of a write have at most this size, plus a multiple of that of its payload.
const MAX_RESULT_BYTES: usize = 256 << 10;
const RESULT_BYTES_PER_PAYLOAD_BYTE: usize = 4;

/// A process keeps a checkpoint for each of this many epochs.
const MAX_EPOCH_COUNT: usize = 32;

/// Asks a replica to make the reads of one write. The response is `None` if it has no checkpoint.
pub(crate) struct PrefetchWrite;

impl Service for PrefetchWrite {
    const ID: u8 = 16;
    type Request = PrefetchRequest;
    type Response = Option<CheckpointReads>;
}

#[derive(Serialize, Deserialize)]
pub(crate) struct PrefetchRequest {
    /// Its random nonce identifies the committer, and so the branch and its history.
    pub(crate) epoch: Epoch,
    /// The latest checkpoint. The replica may use any that a request of `epoch` has named.
    pub(crate) checkpoint: CheckpointRef,
    pub(crate) write_id: String,
    pub(crate) payload: Bytes,
}

/// The newest checkpoint that this process has loaded for one epoch.
#[derive(Default)]
struct EpochCheckpoint {
    snapshot: Mutex<Option<Snapshot>>,
    load_lock: Arc<tokio::sync::Mutex<()>>,
}

/// The checkpoints of a replica, most recently used first.
#[derive(Default)]
pub(crate) struct ReplicaCheckpoints(Mutex<VecDeque<(Epoch, Arc<EpochCheckpoint>)>>);

/// Makes the process of `context` answer [`PrefetchWrite`].
pub(crate) fn register_handler(context: &Arc<Context>, checkpoints: &Arc<ReplicaCheckpoints>) {
    let (weak_context, weak_checkpoints) = (Arc::downgrade(context), Arc::downgrade(checkpoints));
    context.tables.memory().add_evictor(MemoryClass::Cache, move || {
        weak_checkpoints.upgrade().inspect(|it| it.0.lock().clear());
    });
    let weak_checkpoints = Arc::downgrade(checkpoints);
    context.cluster.set_handler::<PrefetchWrite, _>(move |request| {
        let task = weak_context.upgrade().zip(weak_checkpoints.upgrade()).map(|(context, it)| {
            let entry = it.get_entry(request.epoch);
            context.pools.evaluations.spawn(prefetch_write(context.clone(), entry, request))
        });
        async move { task?.await }
    });
}

async fn prefetch_write(
    context: Arc<Context>,
    entry: Arc<EpochCheckpoint>,
    PrefetchRequest { checkpoint, write_id, payload, .. }: PrefetchRequest,
) -> Option<CheckpointReads> {
    let deadline = Instant::now() + PREFETCH_TIMEOUT;
    let mode = context.evaluator.get_prefetch_mode(&payload)?;
    let snapshot = timeout_at(deadline, entry.get_snapshot(&context, checkpoint)).await.ok()??;
    let meter = Arc::new(Meter::new(context.tables.memory().clone()));
    meter.add_memory(payload.len() * RESULT_BYTES_PER_PAYLOAD_BYTE);
    meter.reserve_memory().ok()?;
    let mut transaction = Transaction::with_meter(snapshot, Some(meter.clone()));
    let prefetcher = transaction.create_prefetcher();
    prefetcher.record_all_reads();
    {
        let write_id = Bytes::from(write_id);
        let read_rows = async {
            match mode {
                PrefetchMode::Listing => context.evaluator.prefetch(&payload, &prefetcher).await,
                PrefetchMode::Evaluation => {
                    context.evaluator.evaluate(&payload, &mut transaction).await.map(drop)
                }
            }
        };
        // The committer repeats a read that fails here, and reports the error.
        let read_write_id = prefetcher.fetch_key(WRITE_ID_TREE, &write_id, true);
        let reads = futures::future::join(read_write_id, read_rows);
        let mut reads = pin!(AssertUnwindSafe(reads).catch_unwind());
        let run_slices = poll_fn(|task_context| {
            match mode {
                // The committer does not wait for a long computation that it has to repeat.
                PrefetchMode::Evaluation if meter.is_heavy() => return Poll::Ready(()),
                PrefetchMode::Evaluation => {}
                PrefetchMode::Listing => meter.start_slice(),
            }
            run_with_row_class(MemoryClass::SmallWrite, || reads.poll_unpin(task_context).map(drop))
        });
        let _ = timeout_at(deadline, run_slices).await;
    }
    let max_bytes = MAX_RESULT_BYTES + payload.len() * RESULT_BYTES_PER_PAYLOAD_BYTE;
    Some(prefetcher.take_results(max_bytes))
}

impl ReplicaCheckpoints {
    fn get_entry(&self, epoch: Epoch) -> Arc<EpochCheckpoint> {
        let mut entries = self.0.lock();
        let index = entries.iter().position(|entry| entry.0 == epoch);
        let (_, entry) = index.and_then(|index| entries.remove(index)).unwrap_or_default();
        entries.push_front((epoch, entry.clone()));
        entries.truncate(MAX_EPOCH_COUNT);
        entry
    }
}

impl EpochCheckpoint {
    /// Returns the loaded checkpoint, and loads `latest` in the background if that is newer. So only
    /// the first writes of an epoch wait for the store.
    async fn get_snapshot(
        self: Arc<Self>,
        context: &Arc<Context>,
        latest: CheckpointRef,
    ) -> Option<Snapshot> {
        let is_outdated =
            || self.snapshot.lock().as_ref().is_none_or(|it| it.position() < latest.position);
        if is_outdated()
            && let Ok(guard) = self.load_lock.clone().try_lock_owned()
            && is_outdated()
        {
            let (entry, own_context) = (self.clone(), context.clone());
            let load = async move {
                if let Err(error) = entry.load_snapshot(&own_context, latest).await {
                    tracing::debug!(%error, "a replica cannot load a checkpoint");
                }
                drop(guard);
            };
            context.store.runtime().spawn(load).detach();
        }
        if self.snapshot.lock().is_none() {
            drop(self.load_lock.lock().await);
        }
        self.snapshot.lock().clone()
    }

    async fn load_snapshot(&self, context: &Context, reference: CheckpointRef) -> Result<()> {
        let checkpoint = read_checkpoint(&context.store, reference).await?;
        let mut snapshot = Snapshot::from_checkpoint(context.tables.clone(), checkpoint);
        let byte_count = snapshot.estimate_memory_bytes() as usize;
        let reservation = context.tables.memory().force_reserve(MemoryClass::Cache, byte_count);
        Arc::make_mut(&mut snapshot.layout).reservation = Some(Arc::new(reservation));
        let mut current = self.snapshot.lock();
        if let Some(earlier) = &*current {
            snapshot.inherit_empty_ranges(earlier);
        }
        *current = Some(snapshot);
        Ok(())
    }
}
