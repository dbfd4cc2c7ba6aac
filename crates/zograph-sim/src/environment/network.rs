//! The connections between servers.

use std::collections::{BTreeMap, BTreeSet};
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
    /// The handshake fails, as between releases with different peer protocols.
    Incompatible,
}

#[derive(Default)]
struct State {
    listeners: BTreeMap<usize, (ProcessId, Node)>,
    partitions: BTreeMap<(usize, usize), Partition>,
    faults: NetworkFaults,
    /// These servers reach only each other.
    isolated_servers: BTreeSet<usize>,
}

impl State {
    fn find_partition(&self, sender: usize, receiver: usize) -> Option<Partition> {
        let is_isolated = |index| self.isolated_servers.contains(&index);
        let isolation = (is_isolated(sender) != is_isolated(receiver)).then_some(Partition::Silent);
        isolation.or(self.partitions.get(&(sender, receiver)).copied())
    }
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

    /// Sets the faults of later messages. The connections of servers with hardware have none.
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

    /// Cuts both directions between `servers` and all others.
    pub fn isolate_servers(&self, servers: impl IntoIterator<Item = usize>) {
        self.state.lock().isolated_servers.extend(servers);
    }

    /// Ends all faults and partitions.
    pub fn heal(&self) {
        let mut state = self.state.lock();
        state.partitions.clear();
        state.isolated_servers.clear();
        state.faults = NetworkFaults::default();
    }

    pub(super) fn add_listener(&self, index: usize, process: ProcessId, node: Node) {
        self.state.lock().listeners.insert(index, (process, node));
    }

    /// Breaks the reference cycle from each node through its transport.
    pub(super) fn remove_listeners(&self) {
        let _listeners = std::mem::take(&mut self.state.lock().listeners);
    }

    /// Returns whether both directions between two servers work, as a connection needs.
    pub(super) fn has_route(&self, first: usize, second: usize) -> bool {
        let state = self.state.lock();
        state.find_partition(first, second).or(state.find_partition(second, first)).is_none()
    }

    /// Returns the process that has the address `index`, unless it has crashed.
    pub(super) fn find_listener(&self, index: usize) -> Option<(ProcessId, Node)> {
        let listener = self.state.lock().listeners.get(&index).cloned();
        listener.filter(|(process, _)| !self.simulator.has_crashed(*process))
    }

    async fn transmit(&self, sender: usize, receiver: usize) -> Result<(), TransportError> {
        let (random, faults) = (self.simulator.random(), self.state.lock().faults);
        let max_delay_ms = if random.sample_bool(faults.delay) { 5000 } else { 3 };
        sleep(random.sample_duration(1..=max_delay_ms)).await;
        let partition = self.state.lock().find_partition(sender, receiver);
        match partition {
            Some(Partition::Incompatible) => Err(TransportError::Incompatible),
            Some(Partition::Refusing) => Err(TransportError::Refused),
            None if !random.sample_bool(faults.loss) => Ok(()),
            None if random.sample_bool(0.5) => Err(TransportError::Failed),
            _ => pending().await,
        }
    }

    fn deliver(&self, receiver: usize, request: Bytes) -> Option<oneshot::Receiver<Bytes>> {
        let (process, node) = self.find_listener(receiver)?;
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
