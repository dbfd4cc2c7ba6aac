//! The machines of a cluster, and what each kind of work costs on them.

use std::time::Duration;

/// Gives servers finite cores and connections. Servers are assigned to machines, and machines to
/// zones, round robin.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    /// `None` gives each server its own machine.
    pub machine_count: Option<usize>,
    /// The cores of each machine.
    pub core_count: u32,
    /// The threads of each pool of a server, as set by `serve --threads`.
    pub thread_count: usize,
    /// Scales every cost. Above 100 the cores are slower, so that fewer requests overload them.
    pub cost_percent: u32,
    pub zone_count: usize,
    /// The rate that all transfers between one server and the store share, if it is limited.
    pub store_bytes_per_s: Option<u64>,
}

impl Default for Hardware {
    fn default() -> Self {
        Self {
            machine_count: None,
            core_count: 2,
            thread_count: 2,
            cost_percent: 100,
            zone_count: 3,
            store_bytes_per_s: None,
        }
    }
}

impl Hardware {
    /// Returns the hardware on which servers with one thread are each pinned to one of
    /// `core_count` cores.
    pub fn with_shared_cores(core_count: usize) -> Self {
        let machine_count = Some(core_count);
        Self { machine_count, core_count: 1, thread_count: 1, zone_count: 1, ..Self::default() }
    }

    pub(super) fn get_machine(&self, server_index: usize) -> usize {
        self.machine_count.map_or(server_index, |count| server_index % count)
    }

    /// Returns the zone of server `server_index`.
    pub fn get_zone(&self, server_index: usize) -> usize {
        self.get_machine(server_index) % self.zone_count
    }
}

/// Work that takes CPU time. Each kind is visible at a boundary of the product, so the product
/// reports none.
#[derive(Clone, Copy, Debug)]
pub enum Work {
    /// One poll of a task.
    Poll,
    /// Waking an idle thread. A busy server saves this, so it needs less time for each request.
    ThreadWakeUp,
    /// Receiving an HTTP request, or sending its response.
    HttpMessage,
    /// Parsing the JSON of a request, and encoding its payload.
    RequestParsing,
    /// Sending or receiving one message of a peer.
    PeerMessage,
    /// One side's part of opening a peer connection.
    Handshake,
    /// A request to the store, with its response.
    StoreRequest,
    /// Encoding an object, or decoding and applying a whole one.
    ObjectCoding,
    /// Evaluating and sequencing the payload of a write.
    Evaluation,
    /// Searching or scanning a cached block.
    CacheHit,
    /// Decoding a block, wherever its bytes came from.
    CacheMiss,
}

impl Work {
    /// Returns the time that a release build takes for `byte_count` bytes.
    /// `journal/simulated-load.md` has the measurements.
    pub(super) fn compute_cost(self, byte_count: usize) -> Duration {
        let (fixed_us, ns_per_byte) = match self {
            Self::Poll => (4, 0),
            Self::ThreadWakeUp => (40, 0),
            Self::HttpMessage => (60, 2),
            Self::RequestParsing => (10, 50),
            Self::PeerMessage => (25, 2),
            Self::Handshake => (150, 0),
            Self::StoreRequest => (145, 1),
            Self::ObjectCoding => (10, 50),
            Self::Evaluation => (60, 150),
            Self::CacheHit => (8, 0),
            Self::CacheMiss => (86, 0),
        };
        Duration::from_nanos(fixed_us * 1000 + ns_per_byte * byte_count as u64)
    }
}
