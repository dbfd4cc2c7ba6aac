//! Bounds the reconstructions of earlier versions of one branch that run or wait.
//!
//! In an unbounded queue every request would reach its timeout during its own replay.

use tokio::time::Instant;
use zograph_store::{QueueLimits, WorkContext, WorkPermit, WorkQueue};

use crate::context::{BranchScope, FORK_ADMISSION_TIMEOUT};
use crate::{Error, ErrorCode, Result};

/// A replay mostly waits for the store.
const MAX_RUNNING_COUNT: usize = 4;
/// A waiting read keeps its permit on a replica, so they must be few among the reads of a thread.
const MAX_WAITING_COUNT: usize = 64;

pub(super) struct ReplayQueue(WorkQueue);

impl Default for ReplayQueue {
    fn default() -> Self {
        Self(WorkQueue::new(QueueLimits {
            max_waiting_count: MAX_WAITING_COUNT,
            ..QueueLimits::with_capacity(MAX_RUNNING_COUNT)
        }))
    }
}

impl ReplayQueue {
    /// Waits until a request that began at `start` may replay `version`.
    pub(super) async fn acquire_permit(
        &self,
        scope: &BranchScope,
        version: u64,
        start: Instant,
    ) -> Result<WorkPermit> {
        let deadline = Some(start + FORK_ADMISSION_TIMEOUT);
        let work = WorkContext { deadline, cancellation: None, ..WorkContext::get_current() };
        if let Some(permit) = self.0.try_acquire(&work, 1) {
            return Ok(permit);
        }
        self.0.acquire(&work, 1).await.map_err(|_| {
            let name = scope.name().as_str();
            let message = format!(
                "cannot load version {version} of branch {name:?}: too many requests for other earlier versions are waiting"
            );
            Error::new(ErrorCode::Throttled, message)
        })
    }
}
