//! Calls between servers: one authenticated, multiplexed connection per peer.
//!
//! A connection starts as an HTTP/1.1 upgrade on the API port (`handshake`) and then carries
//! length-delimited frames (`frames`).

mod acceptor;
mod frames;
mod handshake;
mod store_proof;
#[cfg(test)]
mod tests;
mod transport;

pub(crate) use acceptor::PeerAcceptor;
pub(crate) use handshake::{PEER_PATH, PeerSecret};
pub(crate) use transport::PeerTransport;
