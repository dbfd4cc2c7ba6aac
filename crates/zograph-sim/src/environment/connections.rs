//! The peer connections of servers that have [`Hardware`], with the timeouts of `zograph-server`.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::channel::mpsc;
use futures::future::Shared;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::{sleep, timeout};
use zograph_commit::{Lane, Node, Transport, TransportError};
use zograph_emulator::Latency;

use super::cpu::{TICK, ThreadPool};
use super::{Hardware, Network, ProcessId, Simulator, Work};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);

/// A connection fails after this many seconds without a heartbeat.
const READ_TIMEOUT_S: u32 = 6;

const RETRANSMISSION_INTERVAL: Duration = Duration::from_millis(200);

/// A request, the channel of its response, and that of its cancellation.
type Call = (Bytes, oneshot::Sender<Bytes>, oneshot::Receiver<()>);
type Connection = Shared<oneshot::Receiver<Result<mpsc::UnboundedSender<Call>, TransportError>>>;

/// One server's connections: one for each peer and lane, opened on demand.
pub(super) struct ConnectionPool {
    origin: Origin,
    connections: Mutex<HashMap<(usize, Lane), Connection>>,
}

/// The calling end of connections.
#[derive(Clone)]
pub(super) struct Origin {
    pub(super) simulator: Simulator,
    pub(super) network: Arc<Network>,
    pub(super) hardware: Hardware,
    pub(super) index: usize,
    /// The latency of the get that verifies a peer's store proof.
    pub(super) get_latency: Latency,
}

impl ConnectionPool {
    pub(super) fn new(origin: Origin) -> Self {
        Self { origin, connections: Mutex::default() }
    }

    fn get_connection(&self, receiver: usize, lane: Lane) -> Connection {
        let mut connections = self.connections.lock();
        let is_usable = |connection: &&Connection| match connection.peek() {
            Some(Ok(Ok(calls))) => !calls.is_closed(),
            Some(_) => false,
            // A handshake can fail after all its callers have been cancelled.
            None => !matches!((*connection).clone().now_or_never(), Some(Ok(Err(_)))),
        };
        if let Some(connection) = connections.get(&(receiver, lane)).filter(is_usable) {
            return connection.clone();
        }
        let handshake = self.origin.clone().open_connection(receiver, lane);
        self.origin.simulator.charge_work(Work::Handshake, 0);
        self.origin.simulator.charge_work(Work::StoreRequest, 0);
        let connection = self.origin.simulator.spawn(ProcessId::ENVIRONMENT, handshake).shared();
        connections.insert((receiver, lane), connection.clone());
        connection
    }
}

impl Origin {
    /// A round trip takes one tick inside a zone, and two between zones.
    async fn transmit_request(&self, receiver: usize) {
        sleep(TICK).await;
        self.wait_for_route(receiver).await;
    }

    async fn transmit_response(&self, receiver: usize) {
        if self.hardware.get_zone(self.index) != self.hardware.get_zone(receiver) {
            sleep(TICK).await;
        }
        self.wait_for_route(receiver).await;
    }

    async fn wait_for_route(&self, receiver: usize) {
        while !self.network.has_route(self.index, receiver) {
            sleep(RETRANSMISSION_INTERVAL).await;
        }
    }

    async fn open_connection(
        self,
        receiver: usize,
        lane: Lane,
    ) -> Result<mpsc::UnboundedSender<Call>, TransportError> {
        let pool = match lane {
            Lane::ReadServices | Lane::BackgroundServices => ThreadPool::Requests,
            Lane::Heartbeats => ThreadPool::Control,
            _ => ThreadPool::Commits,
        };
        let connect = async {
            self.transmit_request(receiver).await;
            self.transmit_response(receiver).await;
            let (process, node) = self.network.find_listener(receiver)?;
            self.transmit_request(receiver).await;
            let (simulator, (sender, calls)) = (self.simulator.clone(), mpsc::unbounded());
            let accept_upgrade = async move {
                simulator.charge_work(Work::Handshake, 0);
                let task = answer_calls(simulator.clone(), node, calls);
                simulator.spawn_in_pool(process, pool, task);
            };
            self.simulator.spawn(process, accept_upgrade).await.ok()?;
            self.transmit_response(receiver).await;
            Some(sender)
        };
        let sender = timeout(CONNECT_TIMEOUT, connect).await.ok().flatten();
        let sender = sender.ok_or(TransportError::Refused)?;
        sleep(self.simulator.random().sample_latency(self.get_latency)).await;
        Ok(sender)
    }

    async fn wait_for_read_timeout(&self, receiver: usize) {
        let mut silent_s = 0;
        while silent_s < READ_TIMEOUT_S {
            sleep(Duration::from_secs(1)).await;
            let is_paused = |(process, _)| self.simulator.was_paused_since(process, u64::MAX);
            let is_silent = !self.network.has_route(self.index, receiver)
                || self.network.find_listener(receiver).is_some_and(is_paused);
            silent_s = if is_silent { silent_s + 1 } else { 0 };
        }
    }

    async fn send_call(
        self,
        receiver: usize,
        calls: mpsc::UnboundedSender<Call>,
        request: Bytes,
        caller: oneshot::Receiver<()>,
    ) -> Option<Bytes> {
        let exchange = async {
            self.transmit_request(receiver).await;
            let (sender, response) = oneshot::channel();
            let (cancel, cancellation) = oneshot::channel();
            calls.unbounded_send((request, sender, cancellation)).ok()?;
            let response = tokio::select! {
                biased;
                response = response => response.ok(),
                _ = caller => {
                    // A process that has crashed sends nothing.
                    self.network.find_listener(self.index)?;
                    self.transmit_request(receiver).await;
                    let _ = cancel.send(());
                    return None;
                }
            };
            self.transmit_response(receiver).await;
            response
        };
        tokio::select! {
            biased;
            response = exchange => response,
            () = self.wait_for_read_timeout(receiver) => {
                calls.close_channel();
                None
            }
        }
    }
}

/// As in a real server, the calls of a connection share one task, and a message cancels one.
async fn answer_calls(simulator: Simulator, node: Node, calls: mpsc::UnboundedReceiver<Call>) {
    let answer_call = |(request, sender, cancellation): Call| {
        let (simulator, node) = (simulator.clone(), node.clone());
        async move {
            simulator.charge_work(Work::PeerMessage, request.len());
            let response = tokio::select! {
                biased;
                response = node.handle_peer_request(request) => response,
                Ok(()) = cancellation => Bytes::new(),
            };
            simulator.charge_work(Work::PeerMessage, response.len());
            drop(sender.send(response));
        }
        .boxed()
    };
    calls.for_each_concurrent(None, answer_call).boxed().await;
}

#[async_trait]
impl Transport for ConnectionPool {
    async fn call(&self, address: &str, request: Bytes) -> Result<Bytes, TransportError> {
        self.call_in_lane(address, Lane::Commits, request).await
    }

    async fn call_in_lane(
        &self,
        address: &str,
        lane: Lane,
        request: Bytes,
    ) -> Result<Bytes, TransportError> {
        let (simulator, origin) = (&self.origin.simulator, self.origin.clone());
        let receiver = address.parse().map_err(|_| TransportError::Refused)?;
        let calls = self.get_connection(receiver, lane).await.or(Err(TransportError::Failed))??;
        simulator.charge_work(Work::PeerMessage, request.len());
        let (_guard, caller) = oneshot::channel();
        let call = simulator
            .spawn(ProcessId::ENVIRONMENT, origin.send_call(receiver, calls, request, caller));
        let response = call.await.ok().flatten().ok_or(TransportError::Failed)?;
        simulator.charge_work(Work::PeerMessage, response.len());
        Ok(response)
    }
}
