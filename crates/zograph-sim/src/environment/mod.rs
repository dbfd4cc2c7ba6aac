//! Everything outside the product: processes, clocks, the object store and the network.

mod audit;
mod cluster;
mod connections;
mod cpu;
mod executor;
mod hardware;
mod metering;
mod network;
mod random;
mod simulator;
mod store;

pub use cluster::{Cluster, ClusterOptions, Server};
pub use executor::ProcessId;
pub use hardware::{Hardware, Work};
pub use network::{Network, NetworkFaults, Partition};
pub use random::Random;
pub use simulator::{Report, Simulator, simulate};
pub use store::{SimulatedStore, StoreFault, StoreOperation, StoreRequest};
