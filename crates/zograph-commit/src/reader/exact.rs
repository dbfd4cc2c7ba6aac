//! Reconstructs an earlier version with exactly the layers that it had at its position.
//!
//! No cache holds such a snapshot, so it has its own reservation. Concurrent callers of one version
//! share the result.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::Instant;
use zograph_store::boxed_future;
use zograph_table::MemoryClass;

use super::Reader;
use super::history::{LogRange, find_commit_position};
use crate::state::Layout;
use crate::{Result, Snapshot};

/// A snapshot with smaller memtables is not refused because of large reads.
const MAX_SMALL_BYTES: usize = 256 << 10;

/// The version, the position at which its range starts, and that of the pin that retains it.
type ReplayKey = (u64, u64, Option<u64>);
type SharedReplay = OnceCell<Snapshot>;

/// A result exists only while one of its callers runs or waits.
#[derive(Default)]
pub(super) struct SharedReplays(Mutex<BTreeMap<ReplayKey, Weak<SharedReplay>>>);

impl SharedReplays {
    fn join_callers(&self, key: ReplayKey) -> Arc<SharedReplay> {
        let mut replays = self.0.lock();
        replays.retain(|_, replay| replay.strong_count() > 0);
        let replay = replays.get(&key).and_then(Weak::upgrade).unwrap_or_default();
        replays.insert(key, Arc::downgrade(&replay));
        replay
    }
}

impl Reader {
    #[boxed_future]
    pub(crate) async fn resolve_exact_snapshot(&self, version: Option<u64>) -> Result<Snapshot> {
        let latest = self.view.read_latest_state().await?;
        let Some(version) = version.filter(|&version| version != latest.snapshot.version()) else {
            return Ok(latest.get_exact_snapshot());
        };
        let replay = async {
            let start = Instant::now();
            let (range, pinned_position) = self.locate_version(&latest, version).await?;
            let key = (version, range.get_base_position(), pinned_position);
            let run_replay = async || {
                let _permit = self.replay_queue.acquire_permit(&self.scope, version, start).await?;
                self.replay_exactly(&range, version, pinned_position).await
            };
            self.exact_replays.join_callers(key).get_or_try_init(run_replay).await.cloned()
        };
        self.scope.limit_read_time(replay).await
    }

    async fn replay_exactly(
        &self,
        range: &LogRange,
        version: u64,
        pinned_position: Option<u64>,
    ) -> Result<Snapshot> {
        let (mut snapshot, batches) = self.fetch_range(range).await?;
        let position = pinned_position
            .or_else(|| find_commit_position(&snapshot, &batches, |other, _| other == version))
            .unwrap_or(snapshot.position());
        let memory = self.scope.context.tables.memory();
        let mut reservation = memory.create_reservation(MemoryClass::SmallRead);
        // The other half is for the working set of a merge.
        let max_bytes = memory.get_max_bytes(MemoryClass::Scan) / 2;
        for batch in batches.chunks(1) {
            snapshot.replay(batch, position)?;
            match snapshot.layout.count_memtable_bytes() as usize {
                bytes @ ..=MAX_SMALL_BYTES => reservation.try_resize(bytes)?,
                bytes => reservation.try_move(MemoryClass::Scan, bytes.min(max_bytes))?,
            }
        }
        Layout::apply_deferred_edits(&mut snapshot.layout);
        Arc::make_mut(&mut snapshot.layout).reservation = Some(Arc::new(reservation));
        self.check_version(Some(snapshot).filter(|found| found.version() == version), version)
    }
}
