//! The servers of one database: who they are, which of them is responsible for a key, and how they
//! call each other. See `journal/membership.md`.
//!
//! A server that has joined is a [`Member`]. One object in the store lists all members. The members
//! of one zone form a [`CacheGroup`], which ranks them for any key. Higher layers define a
//! [`Service`] for each kind of call, and [`Cluster`] multiplexes those on one [`Transport`].
//!
//! The list and the ranks are hints. Processes may disagree about them, so no answer may depend on
//! them. Nothing here knows about tables or branches.

mod cluster;
mod local_network;
mod member_list;
mod membership;
mod message;
mod peer;
mod placement;
mod transport;

pub use cluster::{Cluster, ReplicaRanking, WeakCluster};
pub use local_network::{LocalNetwork, NetworkFault};
pub use member_list::{MEMBER_LIST_KEY, Member};
pub use message::{PEER_PROTOCOL, Service};
pub use peer::Peer;
pub use placement::{CacheGroup, MAX_GROUP_SIZE, MAX_REPLICA_COUNT};
pub use transport::{Lane, Transport, TransportError};
pub use zograph_store::{Priority, WorkContext};
