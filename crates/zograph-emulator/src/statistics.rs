//! Request counters by operation, status and prefix.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use crate::operation::{RequestSummary, get_directory_prefix};
use crate::{Fault, Operation};

/// Further prefixes are counted under [`OVERFLOW_PREFIX`], which bounds the memory of the counters.
const MAX_PREFIX_COUNT: usize = 100_000;
const OVERFLOW_PREFIX: &str = "(other)";
const OVERDUE_THRESHOLD: Duration = Duration::from_millis(10);

/// Totals of a group of requests.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counters {
    pub request_count: u64,
    pub request_bytes: u64,
    pub response_bytes: u64,
    pub conditional_put_count: u64,
    /// Conditional puts answered with 404, 409 or 412.
    pub failed_conditional_put_count: u64,
    /// Responses that were ready over 10 ms after their scheduled time. A large share means that the
    /// emulator, not its profile, determined the latency.
    pub overdue_response_count: u64,
    /// Requests by HTTP status; 0 stands for no response.
    pub by_status: BTreeMap<u16, u64>,
}

/// The requests completed since the start or the last reset.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Statistics {
    pub elapsed_ms: u64,
    pub total: Counters,
    pub by_operation: BTreeMap<Operation, Counters>,
    /// Keyed by `bucket/key` up to and including the last slash.
    pub by_prefix: BTreeMap<String, BTreeMap<Operation, Counters>>,
    /// Injected faults, keyed by [`Fault::get_name`].
    pub fault_counts: BTreeMap<String, u64>,
    /// Objects now stored. A reset does not change this or `stored_bytes`.
    pub object_count: u64,
    pub stored_bytes: u64,
}

impl Statistics {
    /// Returns the number of requests of `operation`, whatever their status.
    pub fn get_request_count(&self, operation: Operation) -> u64 {
        self.by_operation.get(&operation).map_or(0, |counters| counters.request_count)
    }
}

impl Counters {
    fn add_counters(&mut self, other: &Self) {
        self.request_count += other.request_count;
        self.request_bytes += other.request_bytes;
        self.response_bytes += other.response_bytes;
        self.conditional_put_count += other.conditional_put_count;
        self.failed_conditional_put_count += other.failed_conditional_put_count;
        self.overdue_response_count += other.overdue_response_count;
        for (status, count) in &other.by_status {
            *self.by_status.entry(*status).or_default() += count;
        }
    }
}

/// The measurements of one completed request.
pub(crate) struct RequestRecord {
    pub(crate) status: u16,
    pub(crate) request_bytes: u64,
    pub(crate) response_bytes: u64,
    pub(crate) overdue_time: Duration,
    pub(crate) fault: Option<Fault>,
}

#[derive(Clone)]
pub(crate) struct Recorder {
    start_time: Instant,
    counters: HashMap<(String, Operation), Counters>,
    fault_counts: BTreeMap<String, u64>,
}

impl Recorder {
    pub(crate) fn new() -> Self {
        Self { start_time: Instant::now(), counters: HashMap::new(), fault_counts: BTreeMap::new() }
    }

    pub(crate) fn record_request(&mut self, summary: &RequestSummary, record: &RequestRecord) {
        let mut group = (get_directory_prefix(&summary.path).to_owned(), summary.operation);
        if self.counters.len() >= MAX_PREFIX_COUNT && !self.counters.contains_key(&group) {
            group.0 = OVERFLOW_PREFIX.to_owned();
        }
        let counters = self.counters.entry(group).or_default();
        counters.request_count += 1;
        counters.request_bytes += record.request_bytes;
        counters.response_bytes += record.response_bytes;
        counters.conditional_put_count += u64::from(summary.is_conditional_put);
        counters.failed_conditional_put_count +=
            u64::from(summary.is_conditional_put && matches!(record.status, 404 | 409 | 412));
        counters.overdue_response_count += u64::from(record.overdue_time > OVERDUE_THRESHOLD);
        *counters.by_status.entry(record.status).or_default() += 1;
        if let Some(fault) = record.fault {
            *self.fault_counts.entry(fault.get_name().to_owned()).or_default() += 1;
        }
    }

    pub(crate) fn into_statistics(self, object_count: u64, stored_bytes: u64) -> Statistics {
        let mut statistics = Statistics {
            elapsed_ms: self.start_time.elapsed().as_millis() as u64,
            fault_counts: self.fault_counts,
            object_count,
            stored_bytes,
            ..Statistics::default()
        };
        for ((prefix, operation), counters) in self.counters {
            statistics.total.add_counters(&counters);
            statistics.by_operation.entry(operation).or_default().add_counters(&counters);
            statistics.by_prefix.entry(prefix).or_default().insert(operation, counters);
        }
        statistics
    }
}
