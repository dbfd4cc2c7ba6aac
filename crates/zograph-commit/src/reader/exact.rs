//! Reconstructs an earlier version with exactly the layers that it had at its position.
//!
//! No cache holds such a snapshot, so it has its own reservation. The replays of a branch run one at
//! a time, and concurrent callers of one version share the result.

use std::sync::{Arc, Weak};

use parking_lot::Mutex;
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
type LastReplay = tokio::sync::Mutex<Option<(ReplayKey, Snapshot)>>;

/// The last result, which exists only while a caller runs or waits.
#[derive(Default)]
pub(super) struct SharedReplay(Mutex<Weak<LastReplay>>);

impl SharedReplay {
    fn join_callers(&self) -> Arc<LastReplay> {
        let mut current = self.0.lock();
        let last_replay = current.upgrade().unwrap_or_default();
        *current = Arc::downgrade(&last_replay);
        last_replay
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
            let last_replay = self.exact_replay.join_callers();
            let (range, pinned_position) = self.locate_version(&latest, version).await?;
            let key = (version, range.get_base_position(), pinned_position);
            let mut last_replay = last_replay.lock().await;
            let snapshot = match last_replay.take().filter(|(other, _)| *other == key) {
                Some((_, snapshot)) => snapshot,
                None => self.replay_exactly(&range, version, pinned_position).await?,
            };
            *last_replay = Some((key, snapshot.clone()));
            Ok(snapshot)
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
