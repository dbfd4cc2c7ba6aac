//! Resolves a version to a snapshot, reconstructing it from a segment of the log if necessary.

use zograph_store::StoreError;
use zograph_table::KeyRange;

use super::Reader;
use crate::format::{Batch, CheckpointRef, IntentIndex, SEGMENT_TREE, Segment};
use crate::log::Published;
use crate::state::Layout;
use crate::{Counter, Error, ErrorCode, Result, Snapshot};

/// A retained part of the log, and the checkpoint that it starts from.
pub(super) struct LogRange {
    base: Option<CheckpointRef>,
    pub(super) intents: IntentIndex,
    pub(super) last_position: u64,
}

impl Reader {
    pub(crate) async fn resolve_snapshot(&self, version: Option<u64>) -> Result<Snapshot> {
        let Some(version) = version else {
            return Ok(Box::pin(self.view.read_latest_state()).await?.snapshot);
        };
        match self.find_cached_snapshot(version) {
            Some(snapshot) => {
                self.peers.start_due_head_check();
                Ok(snapshot)
            }
            None => Box::pin(self.scope.limit_read_time(self.load_snapshot(version))).await,
        }
    }

    pub(crate) async fn resolve_exact_snapshot(&self, version: Option<u64>) -> Result<Snapshot> {
        let latest = self.view.read_latest_state().await?;
        let Some(version) = version.filter(|&version| version != latest.snapshot.version()) else {
            return Ok(latest.get_exact_snapshot());
        };
        self.scope
            .limit_read_time(async {
                let (range, pinned_position) = self.locate_version(&latest, version).await?;
                let (mut snapshot, batches) = self.fetch_range(&range).await?;
                let position = pinned_position
                    .or_else(|| {
                        find_commit_position(&snapshot, &batches, |other, _| other == version)
                    })
                    .unwrap_or(snapshot.position());
                snapshot.replay(&batches, position)?;
                Layout::apply_deferred_edits(&mut snapshot.layout);
                self.check_version(
                    Some(snapshot).filter(|found| found.version() == version),
                    version,
                )
            })
            .await
    }

    pub(super) fn find_cached_snapshot(&self, version: u64) -> Option<Snapshot> {
        self.heads.check_head_integrity().ok()?;
        let history = &self.scope.context.history;
        self.view
            .find_snapshot(version)
            .or_else(|| history.find_snapshot(self.scope.name().owner(), version))
    }

    async fn load_snapshot(&self, version: u64) -> Result<Snapshot> {
        let latest = self.view.read_latest_state().await?;
        if let Some(snapshot) = latest.snapshot.rewind(version) {
            return Ok(snapshot);
        }
        let (range, _) = self.locate_version(&latest, version).await?;
        let _guard = self.history_lock.lock().await;
        if let Some(snapshot) = self.find_cached_snapshot(version) {
            return Ok(snapshot);
        }
        let (mut snapshot, batches) = self.fetch_range(&range).await?;
        // Continue beyond `version` while the layers can still answer for it, so that the cached
        // snapshot serves the following versions too.
        let bulk_position =
            find_commit_position(&snapshot, &batches, |other, is_bulk| is_bulk && other > version);
        let last_position = bulk_position.map_or(u64::MAX, |position| position - 1);
        snapshot.replay(&batches, last_position.min(range.last_position))?;
        self.scope.context.history.insert(self.scope.name().owner(), snapshot.clone());
        self.check_version(snapshot.rewind(version), version)
    }

    /// Finds the range of the log that reconstructs `version`, and the position of the pin that
    /// retains it if the bounds do not.
    async fn locate_version(
        &self,
        latest: &Published,
        version: u64,
    ) -> Result<(LogRange, Option<u64>)> {
        self.check_version_exists(latest, version)?;
        if version >= latest.snapshot.control().bounds.min_version {
            return Ok((self.locate_range(latest, version + 1, 0).await?, None));
        }
        let position = latest.snapshot.find_pinned_position(version).await?;
        let position = position.ok_or_else(|| self.create_expired_error(latest, version))?;
        Ok((self.locate_range(latest, version, position + 1).await?, Some(position)))
    }

    /// The first segment that ends at or after `version` and `position`, or else the tail.
    pub(super) async fn locate_range(
        &self,
        latest: &Published,
        version: u64,
        position: u64,
    ) -> Result<LogRange> {
        let checkpoint = latest.snapshot.control().checkpoint;
        if checkpoint.is_none_or(|end| (end.version, end.position) < (version, position)) {
            let intents = latest.head.head.intents.clone();
            return Ok(LogRange {
                base: checkpoint,
                intents,
                last_position: latest.snapshot.position(),
            });
        }
        let range = KeyRange { start: Segment::encode_key(version, position), end: None };
        let segment = latest.snapshot.scan_rows::<Segment>(SEGMENT_TREE, range, 1).await?.pop();
        let Segment { base, end, intents, .. } = self.check_version(segment, version)?;
        Ok(LogRange { base, intents, last_position: end.position })
    }

    async fn fetch_range(&self, range: &LogRange) -> Result<(Snapshot, Vec<Batch>)> {
        self.scope.increment_counter(Counter::HistoryLoads);
        let base_position = range.base.map_or(0, |base| base.position);
        futures::try_join!(
            self.log.load_checkpoint(range.base),
            self.log.read_batches(&range.intents, base_position, range.last_position),
        )
    }

    fn check_version_exists(&self, latest: &Published, version: u64) -> Result<()> {
        let latest_version = latest.snapshot.version();
        if (1..=latest_version).contains(&version) {
            return Ok(());
        }
        let name = self.scope.name().as_str();
        let message =
            format!("branch {name:?} has no version {version}; its latest is {latest_version}");
        Err(Error::new(ErrorCode::NotFound, message))
    }

    pub(super) fn create_expired_error(&self, latest: &Published, version: u64) -> Error {
        let min_version = latest.snapshot.control().bounds.min_version;
        let name = self.scope.name().as_str();
        let message = format!(
            "version {version} of branch {name:?} has expired; the oldest retained is {min_version}"
        );
        Error::new(ErrorCode::VersionExpired, message)
            .with_details(serde_json::json!({ "min_retained_version": min_version }))
    }

    fn check_version<T>(&self, found: Option<T>, version: u64) -> Result<T> {
        let reason = || format!("its history does not contain version {version}");
        Ok(found.ok_or_else(|| StoreError::damaged(self.scope.name().head_key(), reason()))?)
    }
}

/// The position of the first commit after `base` for which `predicate(version, is_bulk)` holds.
fn find_commit_position(
    base: &Snapshot,
    batches: &[Batch],
    predicate: impl Fn(u64, bool) -> bool,
) -> Option<u64> {
    let (mut version, mut last_position) = (base.version(), base.position());
    for batch in batches {
        for (position, record) in batch.list_records_after(last_position) {
            last_position = position;
            if record.commit.is_some() {
                version += 1;
                if predicate(version, record.edits.iter().any(|edit| edit.is_bulk())) {
                    return Some(position);
                }
            }
        }
    }
    None
}
