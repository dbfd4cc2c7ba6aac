//! What a piece of work tells the resources that it uses.

use std::time::Duration;

use tokio::time::Instant;

use crate::Lane;

/// The class of a piece of work, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Priority {
    /// A commit waits for it.
    Commit,
    /// A read waits for it.
    Read,
    /// It transfers many bytes, and must not delay the other classes.
    Background,
}

/// Accompanies each call to a peer.
#[derive(Clone, Copy, Debug)]
pub struct WorkContext {
    /// Calls of different priorities use different connections, and only those of commits run on
    /// the peer's commit threads.
    pub priority: Priority,
    /// When the call fails, if it has no response.
    pub deadline: Instant,
}

impl WorkContext {
    /// Creates the context of work that may take `timeout` from now.
    pub fn new(priority: Priority, timeout: Duration) -> Self {
        Self { priority, deadline: Instant::now() + timeout }
    }

    pub(crate) fn get_lane(&self) -> Lane {
        match self.priority {
            Priority::Commit => Lane::Commits,
            Priority::Read => Lane::ReadServices,
            Priority::Background => Lane::BackgroundServices,
        }
    }
}
