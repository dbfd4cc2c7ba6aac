//! The interface through which processes call each other.

use async_trait::async_trait;
use bytes::Bytes;

/// Carries opaque messages to [`Node::handle_peer_request`](crate::Node) of another process.
#[async_trait]
pub trait Transport: Send + Sync {
    /// Sends `request` to `address` and returns the response. The caller sets the timeout and
    /// cancels the call by dropping it.
    async fn call(&self, address: &str, request: Bytes) -> Result<Bytes, TransportError>;
}

/// Why a call has no response.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum TransportError {
    /// No connection could be established, so the process has probably exited.
    #[error("the peer refused the connection")]
    Refused,
    /// The request may or may not have been delivered.
    #[error("the connection to the peer failed")]
    Failed,
}
