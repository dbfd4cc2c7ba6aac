//! Paces the requests that a committer has throttled, but that this process may not refuse, because
//! an earlier attempt has an unknown outcome.
//!
//! After a takeover under overload there can be a hundred thousand of them. If each had a timer of
//! its own, their attempts would leave the committer no time for commits.

use std::time::Duration;

use tokio::sync::{Notify, Semaphore};
use tokio::time::sleep;

/// This many requests probe for room in the queue. The others wait for a request to leave it.
const TIMER_COUNT: usize = 4;

pub(crate) struct RetryPacer {
    timers: Semaphore,
    answers: Notify,
}

impl Default for RetryPacer {
    fn default() -> Self {
        Self { timers: Semaphore::new(TIMER_COUNT), answers: Notify::new() }
    }
}

impl RetryPacer {
    /// Waits until a request of this process has left the queue, or for a timer and then for `backoff`.
    pub(super) async fn wait_for_turn(&self, backoff: Duration) {
        let timer = async {
            let _permit = self.timers.acquire().await;
            sleep(backoff).await;
        };
        tokio::select! {
            biased;
            () = self.answers.notified() => {}
            () = timer => {}
        }
    }

    /// Lets one waiting request take the slot that an answered one has left.
    pub(super) fn record_answer(&self) {
        self.answers.notify_one();
    }
}
