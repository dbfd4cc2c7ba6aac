//! Jobs that only read, and whose status is an object instead of a record of the log.
//!
//! A record needs a committer, which would make a backup a database of its own. A running job
//! rewrites one object as its heartbeat. The first process to create a second object ends it.

use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;
use zograph_store::{boxed_future, decode_object, encode_object};

use super::MAX_HEARTBEAT_INTERVAL;
use crate::format::JobId;
use crate::identity::publication::{Replacement, read_optional_object};
use crate::operations::{JobState, JobStatus};
use crate::{Branch, Error, ErrorCode, Result};

const TIMEOUT: Duration = Duration::from_secs(10);

/// Opening a job deletes the objects of its branch's earlier jobs that have this age.
const STATUS_RETENTION: Duration = Duration::from_secs(7 * 24 * 3600);

/// A job that protects nothing. If it is dropped, it fails after its timeout.
pub struct UnloggedJob {
    branch: Branch,
    id: JobId,
    status: JobStatus,
}

impl UnloggedJob {
    /// The ID that clients see.
    pub fn format_id(&self) -> String {
        self.id.to_text(self.branch.name())
    }

    /// Runs `work` until it ends or the job is aborted, and closes the job with its outcome.
    pub async fn run_to_end<T>(
        &self,
        work: impl Future<Output = Result<T>>,
        encode_result: impl FnOnce(&T) -> Bytes,
    ) -> Result<T> {
        let outcome = tokio::select! {
            biased;
            error = self.send_heartbeats() => return Err(error),
            outcome = work => outcome,
        };
        let state = match &outcome {
            Ok(value) => JobState::Succeeded { write_id: None, result: encode_result(value) },
            Err(error) => JobState::Failed(error.clone()),
        };
        let status = JobStatus { state, ..self.status.clone() };
        match self.branch.end_unlogged_job(self.id, status).await?.state {
            JobState::Failed(error) => Err(error),
            _ => outcome,
        }
    }

    async fn put_heartbeat(&self) -> Result<()> {
        let key = self.branch.format_heartbeat_key(self.id);
        Ok(self.branch.store().put_immutable(&key, encode_object(&self.status)).await?)
    }

    /// Returns the error with which another process has ended the job.
    async fn send_heartbeats(&self) -> Error {
        loop {
            sleep(MAX_HEARTBEAT_INTERVAL).await;
            let (_, status) =
                futures::join!(self.put_heartbeat(), self.branch.read_final_status(self.id));
            if let Ok(Some(JobStatus { state: JobState::Failed(error), .. })) = status {
                return error;
            }
        }
    }
}

impl Branch {
    /// Opens a job that needs no committer. The database must be a copy.
    #[boxed_future]
    pub async fn open_unlogged_job<'a>(&'a self, kind: &'a str) -> Result<UnloggedJob> {
        let mut objects = self.store().list(&self.format_unlogged_job_prefix()).await?;
        objects.retain(|object| self.compute_age(object.modified_ms) > STATUS_RETENTION);
        self.store().delete(objects.into_iter().map(|object| object.key).collect()).await?;
        let (kind, progress) = (kind.to_owned(), Default::default());
        let status = JobStatus { kind, state: JobState::Running, progress };
        let job =
            UnloggedJob { branch: self.clone(), id: JobId(self.runtime().generate_u128()), status };
        job.put_heartbeat().await.map(|()| job)
    }

    /// Returns the status of the job `id`, after aborting it if it has missed its heartbeats.
    #[boxed_future]
    pub(super) async fn find_unlogged_job(&self, id: JobId) -> Result<Option<JobStatus>> {
        if !self.0.scope.context.identity.get_database_id().is_some_and(|it| it.is_copy()) {
            return Ok(None);
        }
        let key = self.format_heartbeat_key(id);
        let (heartbeat, final_status) = futures::try_join!(
            read_optional_object(self.store(), &key),
            self.read_final_status(id)
        )?;
        let Some(heartbeat) = heartbeat else { return Ok(final_status) };
        let status: JobStatus = decode_object(&key, &heartbeat.bytes)?;
        // A heartbeat in the future precedes a backward step of the store's clock.
        let max_time_ms = self.store().estimate_max_clock_ms() + TIMEOUT.as_millis() as u64;
        let is_recent = self.compute_age(heartbeat.modified_ms) <= TIMEOUT
            && heartbeat.modified_ms <= max_time_ms;
        if final_status.is_some() || is_recent {
            return Ok(final_status.or(Some(status)));
        }
        let status = JobStatus { state: JobState::from_timeout(), ..status };
        // One attempt, because a reader may be unable to write. The job then stays overdue.
        _ = self.store().swap(&self.format_final_key(id), encode_object(&status), None).await;
        Ok(self.read_final_status(id).await?.or(Some(status)))
    }

    /// Returns whether `id` is such a job. It is then no longer running.
    pub(super) async fn cancel_unlogged_job(&self, id: JobId) -> Result<bool> {
        let Some(status) = self.find_unlogged_job(id).await? else { return Ok(false) };
        if status.state == JobState::Running {
            let status = JobStatus { state: JobState::from_cancellation(), ..status };
            self.end_unlogged_job(id, status).await?;
        }
        Ok(true)
    }

    /// Lists the jobs of a backup that have no final status.
    pub(super) async fn list_unlogged_jobs(&self) -> Result<Vec<JobId>> {
        if !self.is_in_backup() {
            return Ok(Vec::new());
        }
        let prefix = self.format_unlogged_job_prefix();
        let objects = self.store().list(&prefix).await?;
        let parse_id = |key: &str| u128::from_str_radix(key.strip_prefix(&prefix)?, 16).ok();
        let mut ids = Vec::from_iter(objects.iter().filter_map(|it| parse_id(&it.key)).map(JobId));
        ids.retain(|&id| {
            objects.binary_search_by_key(&&self.format_final_key(id), |it| &it.key).is_err()
        });
        Ok(ids)
    }

    /// Stores `status` unless the job has ended, and returns the final status.
    async fn end_unlogged_job(&self, id: JobId, status: JobStatus) -> Result<JobStatus> {
        let (key, bytes) = (self.format_final_key(id), encode_object(&status));
        if (Replacement { key, old_hash: None, bytes }).apply(self.store()).await? {
            return Ok(status);
        }
        let error = || Error::new(ErrorCode::NotFound, "the status of the job has expired");
        self.read_final_status(id).await?.ok_or_else(error)
    }

    async fn read_final_status(&self, id: JobId) -> Result<Option<JobStatus>> {
        let key = self.format_final_key(id);
        let object = read_optional_object(self.store(), &key).await?;
        Ok(object.map(|object| decode_object(&key, &object.bytes)).transpose()?)
    }

    fn compute_age(&self, modified_ms: u64) -> Duration {
        Duration::from_millis(self.store().estimate_clock_ms().saturating_sub(modified_ms))
    }

    fn format_unlogged_job_prefix(&self) -> String {
        format!("unlogged-jobs/{}/", self.name().owner())
    }

    fn format_heartbeat_key(&self, id: JobId) -> String {
        format!("{}{:032x}", self.format_unlogged_job_prefix(), id.0)
    }

    fn format_final_key(&self, id: JobId) -> String {
        format!("{}-final", self.format_heartbeat_key(id))
    }
}
