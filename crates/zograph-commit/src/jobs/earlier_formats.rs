//! Fences the write IDs of jobs that ended before the upgrade.
//!
//! The earliest releases neither fenced the ID of a cancelled job nor kept it with the status. Only
//! the log has its hash, in the record that opened the job.

use zograph_store::{FORMAT_VERSION, boxed_future, read_format_version};
use zograph_table::{KeyRange, ScanOptions};

use crate::format::{
    CheckpointRef, Edit, IntentIndex, JOB_TREE, JobId, Segment, StoredHead, decode_row,
};
use crate::operations::{JobOperation, JobState, JobStatus, Request};
use crate::{Branch, Error, ErrorCode, Result, Snapshot, compute_digest};

/// The retained records after `base`, up to `last_position`.
struct LogRange {
    base: Option<CheckpointRef>,
    intents: IntentIndex,
    last_position: u64,
}

impl LogRange {
    /// Returns the first range that ends after `position`, at which the branch had `version` or a later one.
    async fn find_after(
        (stored, snapshot): (&StoredHead, &Snapshot),
        (mut version, mut end_position): (u64, u64),
        position: u64,
    ) -> Result<Self> {
        loop {
            let keys =
                KeyRange { start: Segment::encode_key(version, end_position + 1), end: None };
            let Some(Segment { base, end, intents, .. }) = snapshot.find_segment(keys).await?
            else {
                let (base, intents) = (snapshot.get_control().checkpoint, &stored.head.intents);
                return Ok(Self { base, intents: intents.clone(), last_position: u64::MAX });
            };
            if end.position > position {
                return Ok(Self { base, intents, last_position: end.position });
            }
            (version, end_position) = (end.version, end.position);
        }
    }
}

impl Branch {
    /// Fences `write_id` if an earlier format has cancelled a job that held it.
    #[boxed_future]
    pub(super) async fn fence_earlier_cancellation<'a>(&'a self, write_id: &'a str) -> Result<()> {
        let (hash, cancellation) = (compute_digest(write_id), JobState::from_cancellation());
        let is_cancelled = |_: &[u8], state: &JobState| *state == cancellation;
        if self.list_earlier_hashes(&is_cancelled).await?.contains(&hash)
            && self.find_write(write_id).await?.is_none()
        {
            self.submit(Request::Job(JobOperation::FenceHash(hash))).await?;
        }
        Ok(())
    }

    /// Fences the write ID of the job `id` if that has failed in an earlier format, and can start again.
    #[boxed_future]
    pub(super) async fn fence_earlier_failure(&self, id: JobId) -> Result<()> {
        let is_selected =
            |key: &[u8], state: &JobState| *key == id.encode_key() && state.is_restartable();
        for hash in self.list_earlier_hashes(&is_selected).await? {
            self.submit(Request::Job(JobOperation::FenceHash(hash))).await?;
        }
        Ok(())
    }

    /// Returns the write-ID hashes of the jobs that have ended in the retained log of an earlier format,
    /// and whose key and state `is_selected` accepts.
    async fn list_earlier_hashes(
        &self,
        is_selected: &(dyn Fn(&[u8], &JobState) -> bool + Sync),
    ) -> Result<Vec<[u8; 16]>> {
        if !self.get_known_head()?.is_some_and(|stored| stored.head.had_earlier_format) {
            return Ok(Vec::new());
        }
        let listing = self.retry_read(|| async {
            let (stored, snapshot) = self.read_state().await?;
            let (state, bounds) = ((&*stored, &snapshot), snapshot.get_control().bounds);
            let start = (bounds.min_version, bounds.min_position);
            let mut range = LogRange::find_after(state, start, bounds.min_position).await?;
            let mut hashes = Vec::new();
            if !self.has_earlier_format(&range, bounds.min_position + 1).await? {
                return Ok(hashes);
            }
            for (position, key) in list_statuses(&snapshot, is_selected).await? {
                if position > range.last_position {
                    let start = range.base.map_or(start, |base| (base.version, base.position));
                    range = LogRange::find_after(state, start, position - 1).await?;
                }
                if !self.has_earlier_format(&range, position).await? {
                    break;
                }
                hashes.extend(self.find_logged_hash(&range, position, &key).await?);
            }
            Ok(hashes)
        });
        match listing.await {
            // A job needs none of that history, so its damage must not refuse every job.
            Err(Error { code: ErrorCode::Damaged, .. }) => Ok(Vec::new()),
            hashes => hashes,
        }
    }

    /// Whether `range` has a record at `position`, in an intent of an earlier format.
    async fn has_earlier_format(&self, range: &LogRange, position: u64) -> Result<bool> {
        let intent = range.intents.list_references().find(|it| it.last_position >= position);
        let Some(intent) = intent else { return Ok(false) };
        let key = self.name().format_intent_key(intent.epoch, intent.number);
        Ok(read_format_version(&key, &self.store().get(&key).await?.bytes)? < FORMAT_VERSION)
    }

    /// Returns the hash of the job with `job_key`, which the record at `position` of `range` has closed.
    async fn find_logged_hash(
        &self,
        range: &LogRange,
        position: u64,
        job_key: &[u8],
    ) -> Result<Option<[u8; 16]>> {
        let (mut jobs, base_position) = match range.base {
            Some(base) => {
                (self.read_checkpoint(base).await?.state.control.jobs.clone(), base.position)
            }
            None => (Vec::new(), 0),
        };
        for batch in self.read_batches(&range.intents, base_position, position).await? {
            for edit in batch.records.iter().flat_map(|record| &record.edits) {
                if let Edit::OpenJob(job) = edit {
                    jobs.push(job.clone());
                }
            }
        }
        Ok(jobs.iter().find(|job| job.id.encode_key() == job_key).and_then(|job| job.write_id_hash))
    }
}

/// Returns the position and the key of each selected status in the retained log, in order.
async fn list_statuses(
    snapshot: &Snapshot,
    is_selected: &(dyn Fn(&[u8], &JobState) -> bool + Sync),
) -> Result<Vec<(u64, Vec<u8>)>> {
    let changed_after = Some(snapshot.get_control().bounds.min_position);
    let options = ScanOptions { changed_after, ..ScanOptions::default() };
    let (mut rows, mut statuses) = (snapshot.scan(JOB_TREE, KeyRange::all(), options), Vec::new());
    loop {
        let row = match rows.next().await.map_err(Error::from) {
            Ok(Some(row)) => row,
            // Earlier releases stored errors of any size, and such a status must not block all jobs.
            Ok(None) | Err(Error { code: ErrorCode::Throttled, .. }) => break,
            Err(error) => return Err(error),
        };
        let status: JobStatus = decode_row("job status", &row.value.unwrap_or_default())?;
        statuses
            .extend(is_selected(&row.key, &status.state).then(|| (row.version, row.key.to_vec())));
    }
    statuses.sort();
    Ok(statuses)
}
