//! The interface through which processes call each other.

use async_trait::async_trait;
use bytes::Bytes;
use zograph_store::Priority;

/// Carries opaque messages to another process, and its responses back.
#[async_trait]
pub trait Transport: Send + Sync {
    /// Sends `request` to `address` and returns the response. The caller sets the timeout and
    /// cancels the call by dropping it.
    async fn call(&self, address: &str, request: Bytes) -> Result<Bytes, TransportError>;

    /// Like [`call`](Self::call), for a transport that keeps the calls of one lane from delaying
    /// those of another.
    async fn call_in_lane(
        &self,
        address: &str,
        _lane: Lane,
        request: Bytes,
    ) -> Result<Bytes, TransportError> {
        self.call(address, request).await
    }
}

/// A class of calls that should have a connection of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Lane {
    /// Writes, heads and the log.
    Commits,
    /// The calls whose delay causes a takeover.
    Heartbeats,
    /// The service calls of [`Priority::Read`]. The threads of commits do not run them.
    ReadServices,
    /// The same for [`Priority::Background`].
    BackgroundServices,
}

impl From<Priority> for Lane {
    fn from(priority: Priority) -> Self {
        match priority {
            Priority::Control => Self::Heartbeats,
            Priority::Commit => Self::Commits,
            Priority::Read => Self::ReadServices,
            Priority::Background => Self::BackgroundServices,
        }
    }
}

/// Why a call has no response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransportError {
    /// No connection could be established, so the process has probably exited.
    #[error("the peer refused the connection")]
    Refused,
    /// The process is running, and has another [`PEER_PROTOCOL`](crate::PEER_PROTOCOL).
    #[error("the peer has another protocol")]
    Incompatible,
    /// The request may or may not have been delivered.
    #[error("the connection to the peer failed")]
    Failed,
}
