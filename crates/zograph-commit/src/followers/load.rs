//! Measures the CPU that forwarded reads take, in total and by affinity key.

use std::time::Duration;

use tokio::time::Instant;
use zograph_table::TableStore;

const WINDOW: Duration = Duration::from_millis(250);
const BUCKET_COUNT: usize = 128;

/// What a read costs outside its evaluation: its message, its task and its share of a head read.
const READ_OVERHEAD: Duration = Duration::from_micros(50);

/// A key is spread over more followers if it takes this share of one follower's target load.
const HOT_KEY_PERCENT: u64 = 15;

/// What it costs to fetch and decode a block, which happens in another task. Counting it also adds
/// followers, and so cache, to a branch whose reads miss.
const MISS_COST: Duration = Duration::from_micros(1500);

pub(crate) struct LoadMeter {
    tables: TableStore,
    /// The misses of the process until `window_start`.
    miss_count: u64,
    window_start: Option<Instant>,
    /// The microseconds of the present window, by affinity key.
    buckets: Vec<u64>,
    millicores: u32,
}

/// The load at which a follower with `thread_count` threads still answers without a queue.
pub(super) fn compute_target_millicores(thread_count: usize) -> u32 {
    (thread_count as u32 * 350).max(400)
}

impl LoadMeter {
    pub(super) fn new(tables: TableStore) -> Self {
        Self { tables, miss_count: 0, window_start: None, buckets: Vec::new(), millicores: 0 }
    }

    /// Records a read that took `cpu_time`, and returns whether its key is hot.
    pub(crate) fn record_read(
        &mut self,
        affinity: u64,
        cpu_time: Duration,
        thread_count: usize,
        now: Instant,
    ) -> bool {
        self.get_millicores(now);
        self.buckets.resize(BUCKET_COUNT, 0);
        let bucket = &mut self.buckets[affinity as usize % BUCKET_COUNT];
        *bucket += (cpu_time + READ_OVERHEAD).as_micros() as u64;
        let target = u64::from(compute_target_millicores(thread_count));
        *bucket * 100 > target * WINDOW.as_millis() as u64 * HOT_KEY_PERCENT
    }

    pub(super) fn has_recent_reads(&self) -> bool {
        self.millicores > 0 || !self.buckets.is_empty()
    }

    pub(crate) fn is_loaded(&mut self, thread_count: usize, now: Instant) -> bool {
        self.get_millicores(now) >= compute_target_millicores(thread_count) / 2
    }

    pub(crate) fn is_saturated(&mut self, thread_count: usize, now: Instant) -> bool {
        self.get_millicores(now) >= compute_target_millicores(thread_count) * 2
    }

    /// The load, smoothed over about a second.
    pub(super) fn get_millicores(&mut self, now: Instant) -> u32 {
        let elapsed = now - *self.window_start.get_or_insert(now);
        if elapsed >= WINDOW {
            let miss_count = self.tables.get_cache_statistics().miss_count;
            let new_miss_count = miss_count - std::mem::replace(&mut self.miss_count, miss_count);
            let read_us: u64 = self.buckets.drain(..).sum();
            // Other branches and roles cause misses too, so they count only in proportion.
            let microseconds =
                read_us + (new_miss_count * MISS_COST.as_micros() as u64).min(read_us * 10);
            let millicores = microseconds / elapsed.as_millis() as u64;
            self.millicores = ((u64::from(self.millicores) * 2 + millicores) / 3) as u32;
            self.window_start = Some(now);
        }
        self.millicores
    }
}
