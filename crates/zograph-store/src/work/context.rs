//! What a piece of work tells the resources that it uses.

use std::future::pending;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};
use tokio_util::sync::CancellationToken;
use xxhash_rust::xxh3::xxh3_64;

use super::Refusal;

tokio::task_local! {
    static CURRENT: WorkContext;
}

/// The class of a piece of work, most urgent first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// It is small, and all requests of a branch may wait for it: a read of a head, or a heartbeat.
    Control,
    /// A commit waits for it.
    Commit,
    /// A read waits for it.
    #[default]
    Read,
    /// It transfers many bytes, and must not delay the other classes.
    Background,
}

/// The unit of fairness within a [`Priority`]: the hash of a token's name, or of an address.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct ClientId(pub u64);

/// Says for whom a task works, how urgently, and until when.
#[derive(Clone, Debug, Default)]
pub struct WorkContext {
    /// Selects the share of each queue, and the connection of a call to a peer.
    pub priority: Priority,
    /// When the result stops being useful.
    pub deadline: Option<Instant>,
    /// Each queue divides the share of a priority equally among the clients.
    pub client: ClientId,
    /// Ends the work before its deadline, also the parts that are not futures of its task.
    pub cancellation: Option<CancellationToken>,
}

impl Priority {
    /// All classes, most urgent first.
    pub const ALL: [Self; 4] = [Self::Control, Self::Commit, Self::Read, Self::Background];
}

impl ClientId {
    /// Returns the same ID for `name` in every process.
    pub fn from_name(name: &[u8]) -> Self {
        Self(xxh3_64(name))
    }
}

impl From<Priority> for WorkContext {
    fn from(priority: Priority) -> Self {
        Self { priority, ..Self::default() }
    }
}

impl WorkContext {
    /// Creates the context of work that may take `timeout` from now.
    pub fn new(priority: Priority, timeout: Duration) -> Self {
        Self { priority, deadline: Instant::now().checked_add(timeout), ..Self::default() }
    }

    /// Returns this context for `client`.
    pub fn with_client(self, client: ClientId) -> Self {
        Self { client, ..self }
    }

    /// Returns this context with `priority`.
    pub fn with_priority(self, priority: Priority) -> Self {
        Self { priority, ..self }
    }

    /// Returns the context of the calling task; outside [`run`](Self::run), that of an anonymous read.
    pub fn get_current() -> Self {
        CURRENT.try_get().unwrap_or_default()
    }

    /// Returns the context of a task that the calling one starts. That task may be shared with other
    /// requests or outlive this one, so it has no deadline and no cancellation.
    pub(crate) fn inherit_current() -> Self {
        let inherit =
            |&Self { priority, client, .. }: &Self| Self::from(priority).with_client(client);
        CURRENT.try_with(inherit).unwrap_or_default()
    }

    /// Makes this the current context while `future` is polled.
    pub fn run<F: Future>(self, future: F) -> impl Future<Output = F::Output> {
        CURRENT.scope(self, future)
    }

    /// Makes this the current context while `step` runs.
    pub fn run_step<T>(self, step: impl FnOnce() -> T) -> T {
        CURRENT.sync_scope(self, step)
    }

    /// Returns the time until the deadline, or `None` without one.
    pub fn get_remaining_time(&self) -> Option<Duration> {
        self.deadline.map(|deadline| deadline - Instant::now())
    }

    /// Fails if the work is cancelled, or its deadline has passed.
    pub fn check_active(&self) -> Result<(), Refusal> {
        if self.cancellation.as_ref().is_some_and(CancellationToken::is_cancelled) {
            return Err(Refusal::Cancelled);
        }
        match self.deadline {
            Some(deadline) if deadline <= Instant::now() => Err(Refusal::Expired),
            _ => Ok(()),
        }
    }

    /// Waits until [`check_active`](Self::check_active) fails.
    pub async fn wait_for_end(&self) -> Refusal {
        let expiry = async {
            match self.deadline {
                Some(deadline) => sleep_until(deadline).await,
                None => pending().await,
            }
            Refusal::Expired
        };
        match &self.cancellation {
            Some(token) => token.run_until_cancelled(expiry).await.unwrap_or(Refusal::Cancelled),
            None => expiry.await,
        }
    }
}
