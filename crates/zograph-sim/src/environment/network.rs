//! The connections between servers.

use std::collections::BTreeMap;
use std::future::pending;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::sleep;
use zograph_commit::{Node, Transport, TransportError};

use super::{ProcessId, Simulator};

/// The probability of each fault per message.
#[derive(Clone, Copy, Debug, Default)]
pub struct NetworkFaults {
    /// The message is lost, with or without an error.
    pub loss: f64,
    /// A second copy of a request arrives up to 30 s later.
    pub duplication: f64,
    /// The message takes up to 5 s.
    pub delay: f64,
}

/// How messages in one direction fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Partition {
    /// They vanish.
    Silent,
    /// Connections are refused, as if the receiver had exited.
    Refusing,
}

#[derive(Default)]
struct State {
    listeners: BTreeMap<usize, (ProcessId, Node)>,
    partitions: BTreeMap<(usize, usize), Partition>,
    faults: NetworkFaults,
}

/// Carries peer messages. The address of a server is its index.
pub struct Network {
    simulator: Simulator,
    state: Mutex<State>,
}

/// One server's end of the network.
pub(super) struct Endpoint {
    pub(super) network: Arc<Network>,
    pub(super) index: usize,
}

impl Network {
    pub(super) fn new(simulator: Simulator) -> Arc<Self> {
        Arc::new(Self { simulator, state: Mutex::default() })
    }

    /// Sets the faults of later messages.
    pub fn set_faults(&self, faults: NetworkFaults) {
        self.state.lock().faults = faults;
    }

    /// Cuts or restores the direction from `sender` to `receiver`.
    pub fn set_partition(&self, sender: usize, receiver: usize, partition: Option<Partition>) {
        let partitions = &mut self.state.lock().partitions;
        match partition {
            Some(partition) => partitions.insert((sender, receiver), partition),
            None => partitions.remove(&(sender, receiver)),
        };
    }

    /// Ends all faults and partitions.
    pub fn heal(&self) {
        let mut state = self.state.lock();
        state.partitions.clear();
        state.faults = NetworkFaults::default();
    }

    pub(super) fn add_listener(&self, index: usize, process: ProcessId, node: Node) {
        self.state.lock().listeners.insert(index, (process, node));
    }

    /// Breaks the reference cycle from each node through its transport.
    pub(super) fn remove_listeners(&self) {
        let _listeners = std::mem::take(&mut self.state.lock().listeners);
    }

    async fn transmit(&self, sender: usize, receiver: usize) -> Result<(), TransportError> {
        let (random, faults) = (self.simulator.random(), self.state.lock().faults);
        let max_delay_ms = if random.sample_bool(faults.delay) { 5000 } else { 3 };
        sleep(random.sample_duration(1..=max_delay_ms)).await;
        let partition = self.state.lock().partitions.get(&(sender, receiver)).copied();
        match partition {
            Some(Partition::Refusing) => Err(TransportError::Refused),
            None if !random.sample_bool(faults.loss) => Ok(()),
            None if random.sample_bool(0.5) => Err(TransportError::Failed),
            _ => pending().await,
        }
    }

    fn deliver(&self, receiver: usize, request: Bytes) -> Option<oneshot::Receiver<Bytes>> {
        let listener = self.state.lock().listeners.get(&receiver).cloned();
        let (process, node) =
            listener.filter(|(process, _)| !self.simulator.has_crashed(*process))?;
        let (mut sender, response) = oneshot::channel();
        // An HTTP server drops the handler when it notices that the client has gone.
        let is_cancellable = self.simulator.random().sample_bool(0.5);
        self.simulator.spawn(process, async move {
            tokio::select! {
                biased;
                response = node.handle_peer_request(request) => drop(sender.send(response)),
                () = sender.closed(), if is_cancellable => {}
            }
        });
        Some(response)
    }
}

#[async_trait]
impl Transport for Endpoint {
    async fn call(&self, address: &str, request: Bytes) -> Result<Bytes, TransportError> {
        let Self { network, index } = self;
        let receiver = address.parse().map_err(|_| TransportError::Refused)?;
        network.transmit(*index, receiver).await?;
        let response = network.deliver(receiver, request.clone()).ok_or(TransportError::Refused)?;
        let (simulator, faults) = (&network.simulator, network.state.lock().faults);
        if simulator.random().sample_bool(faults.duplication) {
            let (network, delay) =
                (network.clone(), simulator.random().sample_duration(1..=30_000));
            simulator.spawn_detached(async move {
                sleep(delay).await;
                network.deliver(receiver, request);
            });
        }
        let response = response.await.map_err(|_| TransportError::Failed)?;
        network.transmit(receiver, *index).await.map_err(|_| TransportError::Failed)?;
        Ok(response)
    }
}
