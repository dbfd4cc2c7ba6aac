//! Follows a job on any server.

use std::time::Duration;

use tokio::time::sleep;
use zograph::Result;
use zograph::maintenance::{JobInfo, JobProgress, JobState, parse_job_branch};

use super::Client;

const FIRST_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(250);

/// A valid ID has only characters that need no escaping in a path.
pub(super) fn format_job_path(job_id: &str) -> Result<String> {
    parse_job_branch(job_id).map(|_| format!("/v1/jobs/{job_id}"))
}

impl Client {
    /// Returns the state, progress and result of a job.
    pub async fn get_job(&self, job_id: &str) -> Result<JobInfo> {
        self.get_json(&format_job_path(job_id)?, &()).await
    }

    /// Polls a job until it has ended, and passes its progress to `report_progress`.
    pub async fn wait_for_job(
        &self,
        job_id: &str,
        mut report_progress: impl FnMut(&JobProgress),
    ) -> Result<JobInfo> {
        let mut interval = FIRST_POLL_INTERVAL;
        loop {
            let job = self.get_job(job_id).await?;
            if job.state != JobState::Running {
                return Ok(job);
            }
            report_progress(&job.progress);
            sleep(interval).await;
            interval = (interval * 2).min(MAX_POLL_INTERVAL);
        }
    }
}
