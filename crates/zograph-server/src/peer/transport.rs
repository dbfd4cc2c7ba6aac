//! The calling side of peer connections.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::{sleep, timeout};
use zograph_commit::{Lane, Transport, TransportError};

use super::frames::{
    CANCELLATION_BIT, Frame, FrameReader, MAX_FRAME_BYTES, QueuedFrame, check_payload_length,
    get_permit_count, write_frames,
};
use super::handshake::{PeerSecret, StoreClaim, connect_to_peer, create_other_store_error};
use crate::repoll::repoll_when_woken;

/// The time limit for name resolution, TCP, TLS and the upgrade together.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// A connection with no call for this long is closed, since committers move between servers.
const IDLE_TIMEOUT: Duration = Duration::from_secs(300);
/// Callers wait while this many bytes are queued for one peer. The largest call fits.
const MAX_QUEUED_BYTES: usize = MAX_FRAME_BYTES + (1 << 20);
const MAX_SMALL_CALL_BYTES: usize = 64 << 10;

type Reply = Result<Bytes, TransportError>;
type Connections = Mutex<HashMap<Route, Arc<Connection>>>;

#[derive(Clone, PartialEq, Eq, Hash)]
struct Route {
    address: String,
    lane: Lane,
    /// Large calls have a connection of their own, so that no small one waits for their transfer.
    is_for_large_calls: bool,
}

/// Calls peers over up to two connections for each peer and lane, opened on demand and again after a failure.
pub(crate) struct PeerTransport {
    secret: Arc<PeerSecret>,
    connections: Arc<Connections>,
}

struct Connection {
    queue: mpsc::UnboundedSender<QueuedFrame>,
    queue_capacity: Arc<Semaphore>,
    calls: Mutex<Calls>,
}

#[derive(Default)]
struct Calls {
    last_call_id: u64,
    pending: HashMap<u64, oneshot::Sender<Reply>>,
}

/// Unregisters a call when its future is dropped, and cancels it on the peer if it has no reply.
struct PendingCall {
    connection: Arc<Connection>,
    call_id: u64,
}

impl Drop for PendingCall {
    fn drop(&mut self) {
        if self.connection.calls.lock().pending.remove(&self.call_id).is_some() {
            let frame = Frame { call_id: self.call_id | CANCELLATION_BIT, payload: Bytes::new() };
            let _ = self.connection.queue.send((frame, None));
        }
    }
}

impl PeerTransport {
    pub(crate) fn new(secret: Arc<PeerSecret>) -> Self {
        Self { secret, connections: Arc::default() }
    }

    /// Registers a call under the lock of `connections`, so a closing connection cannot miss it.
    fn register_call(&self, route: Route, reply_sender: oneshot::Sender<Reply>) -> PendingCall {
        let mut connections = self.connections.lock();
        let connection = connections.get(&route).cloned().unwrap_or_else(|| {
            let connection = self.spawn_connection(route.clone());
            connections.insert(route, connection.clone());
            connection
        });
        let mut calls = connection.calls.lock();
        calls.last_call_id += 1;
        let call_id = calls.last_call_id;
        calls.pending.insert(call_id, reply_sender);
        drop(calls);
        PendingCall { connection, call_id }
    }

    fn spawn_connection(&self, route: Route) -> Arc<Connection> {
        let (queue, mut receiver) = mpsc::unbounded_channel();
        let queue_capacity = Arc::new(Semaphore::new(MAX_QUEUED_BYTES));
        let connection = Arc::new(Connection { queue, queue_capacity, calls: Mutex::default() });
        let task = ConnectionTask {
            route,
            secret: self.secret.clone(),
            connections: self.connections.clone(),
            connection: connection.clone(),
        };
        tokio::spawn(async move {
            let Err(error) = repoll_when_woken(task.run_connection(&mut receiver)).await else {
                return;
            };
            task.connections.lock().remove(&task.route);
            for (_, reply_sender) in task.connection.calls.lock().pending.drain() {
                let _ = reply_sender.send(Err(error));
            }
        });
        connection
    }
}

struct ConnectionTask {
    route: Route,
    secret: Arc<PeerSecret>,
    connections: Arc<Connections>,
    connection: Arc<Connection>,
}

impl ConnectionTask {
    /// Returns `Ok` once the connection is idle and unregistered.
    async fn run_connection(
        &self,
        queue: &mut mpsc::UnboundedReceiver<QueuedFrame>,
    ) -> Result<(), TransportError> {
        let peer = self.route.address.as_str();
        let stream = self.open_stream().await?;
        let (reader, writer) = tokio::io::split(stream);
        let result = tokio::select! {
            result = self.deliver_replies(FrameReader::new(reader)) => result,
            result = write_frames(writer, queue) => result,
            () = self.unregister_when_idle() => Ok(()),
        };
        result.map_err(|error| {
            tracing::debug!(peer, %error, "peer connection ended");
            TransportError::Failed
        })
    }

    /// A collector may have deleted either store proof, so a rejected one is replaced once.
    async fn open_stream(&self) -> Result<TokioIo<Upgraded>, TransportError> {
        let (peer, mut rejected_nonce) = (self.route.address.as_str(), None);
        let mut rejected_peer_nonce = None;
        let error = loop {
            let credentials = self.secret.prepare_credentials(rejected_nonce).await;
            let (secret, nonce) = credentials.map_err(|error| {
                tracing::warn!(%error, "cannot read the peer secret or write the store proof");
                TransportError::Failed
            })?;
            let connect = connect_to_peer(
                secret,
                self.secret.create_claim(nonce),
                rejected_peer_nonce,
                peer,
                self.route.lane,
            );
            match timeout(CONNECT_TIMEOUT, connect).await.map_err(io::Error::from).flatten() {
                Ok(Some((stream, claim))) if self.secret.is_listed_member(claim) => {
                    return Ok(stream);
                }
                Ok(Some((stream, StoreClaim { nonce: peer_nonce, .. }))) => {
                    let is_same_store = self.secret.store_proof.verify_nonce(peer_nonce).await;
                    if is_same_store.map_err(|error| {
                        tracing::warn!(peer, %error, "cannot read the peer's store proof");
                        TransportError::Failed
                    })? {
                        return Ok(stream);
                    }
                    if rejected_peer_nonce.replace(peer_nonce).is_some() {
                        break create_other_store_error();
                    }
                }
                Ok(None) if rejected_nonce.is_none() => rejected_nonce = Some(nonce),
                Ok(None) => break create_other_store_error(),
                Err(error) => break error,
            }
        };
        // A closed port is a server that has exited. Other errors suggest a wrong `--advertise`.
        match error.kind() {
            io::ErrorKind::ConnectionRefused => {
                tracing::debug!(peer, "peer refused the connection")
            }
            _ => tracing::info!(peer, %error, "cannot connect to peer"),
        }
        match error.kind() {
            io::ErrorKind::Unsupported => Err(TransportError::Incompatible),
            _ => Err(TransportError::Refused),
        }
    }

    async fn deliver_replies(
        &self,
        mut reader: FrameReader<impl tokio::io::AsyncRead + Unpin>,
    ) -> io::Result<()> {
        loop {
            let frame = reader.read_frame().await?;
            let reply_sender = self.connection.calls.lock().pending.remove(&frame.call_id);
            if let Some(reply_sender) = reply_sender {
                let _ = reply_sender.send(Ok(frame.payload));
            }
        }
    }

    async fn unregister_when_idle(&self) {
        loop {
            let last_call_id = self.connection.calls.lock().last_call_id;
            // Renews an old store proof, so that the connection after a takeover need not.
            let _ = self.secret.prepare_credentials(None).await;
            sleep(IDLE_TIMEOUT).await;
            let mut connections = self.connections.lock();
            let calls = self.connection.calls.lock();
            if calls.last_call_id == last_call_id && calls.pending.is_empty() {
                connections.remove(&self.route);
                return;
            }
        }
    }
}

#[async_trait]
impl Transport for PeerTransport {
    async fn call(&self, address: &str, request: Bytes) -> Reply {
        self.call_in_lane(address, Lane::Commits, request).await
    }

    async fn call_in_lane(&self, address: &str, lane: Lane, request: Bytes) -> Reply {
        check_payload_length(request.len()).map_err(|_| TransportError::Failed)?;
        let (reply_sender, reply) = oneshot::channel();
        let is_for_large_calls =
            request.len() > MAX_SMALL_CALL_BYTES || lane == Lane::BackgroundServices;
        let call = self.register_call(
            Route { address: address.to_owned(), lane, is_for_large_calls },
            reply_sender,
        );
        let capacity = call.connection.queue_capacity.clone();
        let permit = capacity.acquire_many_owned(get_permit_count(&request)).await.ok();
        // If the queue is closed, the connection task has already sent its error to `reply`.
        let frame = Frame { call_id: call.call_id, payload: request };
        let _ = call.connection.queue.send((frame, permit));
        reply.await.unwrap_or(Err(TransportError::Failed))
    }
}
