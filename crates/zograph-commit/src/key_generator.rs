//! Integers below 2^53 that are unique in the database, on all of its branches.
//!
//! A process reserves a range by compare-and-swap of a counter object, and then of its mirror. Either
//! alone grants each key once, so the other may be lost or restored. For the loss of both, no range
//! starts below a minimum that grows with the clock. See `journal/generated-keys.md`.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::Shared;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use zograph_store::{
    ETag, Store, StoreError, SwapOutcome, Task, compute_backoff, decode_object, encode_object,
};

use crate::{Error, ErrorCode, Result};

/// Holds the end of the last reserved range.
const COUNTER_KEY: &str = "key-counter";
/// Holds the end of the last range whose reservation is complete.
const MIRROR_KEY: &str = "key-counter-mirror";

/// A JSON parser that uses floats returns every integer below this exactly.
const KEY_LIMIT: u64 = 1 << 53;

/// 2026-01-01. Keys then have at most 15 digits, which spreadsheets keep, until 2057.
const CLOCK_ORIGIN_MS: u64 = 1_767_225_600_000;
const KEYS_PER_MILLISECOND: u64 = 1_000;
/// Whatever a clock reads, it leaves the small keys to users, and half of all keys to the counter.
const CLOCK_KEYS: Range<u64> = 1 << 40..KEY_LIMIT / 2;

/// The ranges of a process double in length, from the first of these to the second.
const MIN_RANGE_LENGTH: u64 = 1 << 14;
const MAX_RANGE_LENGTH: u64 = 1 << 22;

const UPDATE_TIMEOUT: Duration = Duration::from_secs(20);
const MIN_SWAP_TIMEOUT: Duration = Duration::from_millis(500);
const MIN_BACKOFF: Duration = Duration::from_millis(20);
const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// A reservation runs in its own task, since the evaluation that starts it can be suspended.
type Reservation = Shared<Task<Result<Range<u64>>>>;

/// The keys that one process has reserved. Clones share them.
#[derive(Clone)]
pub struct KeyGenerator(Arc<Mutex<ReservedKeys>>);

struct ReservedKeys {
    store: Store,
    unused: Range<u64>,
    /// The initial length of `unused`.
    range_length: u64,
    next_range: Option<Reservation>,
    is_dry_run: bool,
}

impl KeyGenerator {
    /// Creates a generator, which makes no request until a key is needed.
    pub fn new(store: Store) -> Self {
        let keys = ReservedKeys {
            store,
            unused: 0..0,
            range_length: 0,
            next_range: None,
            is_dry_run: false,
        };
        Self(Arc::new(Mutex::new(keys)))
    }

    /// Creates a generator for an evaluation whose effects are discarded. It returns the keys that a
    /// reservation would get, and writes nothing.
    pub fn for_dry_run(store: Store) -> Self {
        let generator = Self::new(store);
        generator.0.lock().is_dry_run = true;
        generator
    }

    /// Returns whether the current range has a key left, so that the next one needs no wait.
    pub fn has_unused_keys(&self) -> bool {
        !self.0.lock().unused.is_empty()
    }

    /// Returns at least one and at most `max_count` consecutive keys that no other call returns,
    /// in any process. It waits for the store only if the process has no reserved key left.
    pub async fn generate_keys(&self, max_count: u64) -> Result<Range<i64>> {
        loop {
            let result = self.0.lock().take_keys(max_count.max(1));
            match result {
                Ok(keys) => return Ok(keys.start.cast_signed()..keys.end.cast_signed()),
                Err(reservation) => _ = reservation.await?,
            }
        }
    }
}

impl ReservedKeys {
    /// Returns up to `max_count` keys, or the reservation to wait for. The next reservation starts
    /// when half of a range is used.
    fn take_keys(&mut self, max_count: u64) -> Result<Range<u64>, Reservation> {
        if self.unused.is_empty() {
            let reservation = self.start_reservation(max_count).clone();
            let result = reservation.clone().now_or_never().ok_or(reservation)?;
            self.next_range = None;
            // The error may be that of an outage which has ended since.
            self.unused = result.map_err(|_| self.start_reservation(max_count).clone())?;
            self.range_length = self.unused.end - self.unused.start;
        }
        let start = self.unused.start;
        self.unused.start += max_count.min(self.unused.end - start);
        if self.unused.end - self.unused.start < self.range_length / 2 {
            self.start_reservation(0);
        }
        Ok(start..self.unused.start)
    }

    /// Starts the reservation of the next range, unless it has been started.
    fn start_reservation(&mut self, requested_count: u64) -> &Reservation {
        self.next_range.get_or_insert_with(|| {
            let length = self.range_length.max(requested_count).saturating_mul(2);
            let length = length.clamp(MIN_RANGE_LENGTH, MAX_RANGE_LENGTH);
            let (store, min_key) = (self.store.clone(), self.unused.end);
            let reservation = match self.is_dry_run {
                true => preview_range(store, min_key, length).left_future(),
                false => reserve_range(store, min_key, length).right_future(),
            };
            self.store.runtime().spawn(reservation).shared()
        })
    }
}

fn convert_time_to_key(time_ms: u64) -> u64 {
    let key = time_ms.saturating_sub(CLOCK_ORIGIN_MS).saturating_mul(KEYS_PER_MILLISECOND);
    key.clamp(CLOCK_KEYS.start, CLOCK_KEYS.end)
}

/// Returns the range that [`reserve_range`] would, if no other process reserved one first.
async fn preview_range(store: Store, min_key: u64, length: u64) -> Result<Range<u64>> {
    let clock_key = convert_time_to_key(store.runtime().read_wall_clock_ms());
    let start = read_max_counter(&store).await?.max(min_key).max(clock_key);
    Ok(start..start.saturating_add(length))
}

async fn read_max_counter(store: &Store) -> Result<u64> {
    let ((counter, _), (mirror, _)) =
        futures::try_join!(read_counter(store, COUNTER_KEY), read_counter(store, MIRROR_KEY))?;
    Ok(counter.max(mirror))
}

async fn reserve_range(store: Store, mut min_key: u64, length: u64) -> Result<Range<u64>> {
    let deadline = Instant::now() + UPDATE_TIMEOUT;
    loop {
        let advance = |counter: u64| {
            let clock_key = convert_time_to_key(store.runtime().read_wall_clock_ms());
            counter.max(min_key).max(clock_key).saturating_add(length)
        };
        let end = update_counter(&store, COUNTER_KEY, deadline, advance).await?.end;
        if end > KEY_LIMIT {
            let message =
                format!("object {COUNTER_KEY} has reached 2^53, the limit of generated keys");
            return Err(Error::new(ErrorCode::LimitExceeded, message));
        }
        let start = end - length;
        let advance_mirror = |mirror| if mirror <= start { end } else { mirror };
        let granted = update_counter(&store, MIRROR_KEY, deadline, advance_mirror).await?;
        if !granted.is_empty() {
            return Ok(start..end);
        } else if Instant::now() >= deadline {
            return Err(create_contention_error(MIRROR_KEY).into());
        }
        // The counter has gone back, or a later reservation has reached the mirror first.
        min_key = min_key.max(granted.end);
    }
}

/// Raises the counters of `destination` to those of `source`. They then exceed the generated keys of
/// every head of `source` that was read before this call.
pub async fn copy_key_counter(source: &Store, destination: &Store) -> Result<()> {
    let min_value = read_max_counter(source).await?;
    let deadline = Instant::now() + UPDATE_TIMEOUT;
    if min_value > 0 {
        for key in [COUNTER_KEY, MIRROR_KEY] {
            update_counter(destination, key, deadline, |value| value.max(min_value)).await?;
        }
    }
    Ok(())
}

fn create_contention_error(key: &str) -> StoreError {
    StoreError::unavailable(format!("it rejects every swap of {key}"))
}

/// A missing or damaged counter has the value 0.
async fn read_counter(store: &Store, key: &str) -> Result<(u64, Option<ETag>)> {
    let object = match store.get(key).await {
        Err(StoreError::NotFound { .. }) => return Ok((0, None)),
        object => object?,
    };
    match decode_object(key, &object.bytes) {
        Err(error @ StoreError::Damaged { .. }) => {
            tracing::warn!(%error, "generated keys continue from the other counter, or from the clock");
            Ok((0, Some(object.etag)))
        }
        counter => Ok((counter?, Some(object.etag))),
    }
}

/// Replaces the counter `key` with `update(counter)`, and returns the range between the two values.
///
/// A swap with an unknown outcome counts as failed, even if the counter then has its value: another
/// process may have written the same one.
async fn update_counter(
    store: &Store,
    key: &str,
    deadline: Instant,
    update: impl Fn(u64) -> u64,
) -> Result<Range<u64>> {
    let mut retry_index = 0;
    loop {
        let (counter, etag) = read_counter(store, key).await?;
        let updated = update(counter);
        if updated == counter {
            return Ok(counter..counter);
        }
        // Every write that needs a key waits for this reply. The timeout grows with the time that the
        // reservation has taken, so it ends on a slow store too.
        let elapsed = UPDATE_TIMEOUT.saturating_sub(deadline.duration_since(Instant::now()));
        let swap_timeout = MIN_SWAP_TIMEOUT.max(store.get_median_put_latency() * 4).max(elapsed);
        let swap = timeout(swap_timeout, store.swap(key, encode_object(&updated), etag.as_ref()));
        let outcome = swap.await.unwrap_or_else(|_| {
            let message = format!("a swap of {key} got no reply within {swap_timeout:?}");
            SwapOutcome::Unknown(StoreError::unavailable(message))
        });
        let error = match outcome.check_definite() {
            Ok(true) => return Ok(counter..updated),
            Ok(false) => create_contention_error(key),
            Err(error @ StoreError::Denied { .. }) => return Err(error.into()),
            Err(error) => error,
        };
        if Instant::now() >= deadline {
            return Err(error.into());
        }
        sleep(compute_backoff(store.runtime(), retry_index, MIN_BACKOFF, MAX_BACKOFF)).await;
        retry_index += 1;
    }
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use zograph_store::{Backend, ListPage, MemoryBackend, Object, Runtime};

    use super::*;

    type StoreResult<T> = Result<T, StoreError>;

    /// Applies each swap at once, and delays its reply by `get_delay` of the number of earlier swaps.
    struct DelayingBackend {
        objects: MemoryBackend,
        swap_count: Mutex<u32>,
        get_delay: fn(u32) -> Duration,
    }

    #[async_trait::async_trait]
    impl Backend for DelayingBackend {
        async fn get(&self, key: &str) -> StoreResult<Object> {
            self.objects.get(key).await
        }

        async fn get_range(&self, key: &str, range: Range<u64>) -> StoreResult<Bytes> {
            self.objects.get_range(key, range).await
        }

        async fn put(&self, key: &str, bytes: Bytes) -> StoreResult<()> {
            self.objects.put(key, bytes).await
        }

        async fn put_if(&self, key: &str, bytes: Bytes, expected: Option<&ETag>) -> SwapOutcome {
            let outcome = self.objects.put_if(key, bytes, expected).await;
            let delay = (self.get_delay)(*self.swap_count.lock());
            *self.swap_count.lock() += 1;
            sleep(delay).await;
            outcome
        }

        async fn list_page(
            &self,
            prefix: &str,
            after: Option<&str>,
            limit: usize,
        ) -> StoreResult<ListPage> {
            self.objects.list_page(prefix, after, limit).await
        }

        async fn delete(&self, keys: &[String]) -> StoreResult<()> {
            self.objects.delete(keys).await
        }
    }

    async fn measure_reservation(get_delay: fn(u32) -> Duration) -> Duration {
        let (objects, swap_count) = (MemoryBackend::new(|| 0), Mutex::new(0));
        let backend = Arc::new(DelayingBackend { objects, swap_count, get_delay });
        let (store, start) = (Store::new(backend, Runtime::seeded(1)), Instant::now());
        KeyGenerator::new(store).generate_keys(1).await.unwrap();
        start.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_lost_reply_of_either_counter_delays_keys_by_under_a_second() {
        const LOST: Duration = Duration::from_secs(3600);
        let delays: [fn(u32) -> Duration; 2] =
            [|index| LOST * u32::from(index == 0), |index| LOST * u32::from(index == 1)];
        for get_delay in delays {
            let duration = measure_reservation(get_delay).await;
            assert!(duration < Duration::from_secs(1), "{duration:?}");
        }
        // A store that is slow for every swap still grants a range.
        measure_reservation(|_| Duration::from_secs(2)).await;
    }

    #[tokio::test(start_paused = true)]
    async fn exhausted_counter_fails_until_it_is_deleted() {
        let store = Store::in_memory(Runtime::seeded(1));
        let counter = encode_object(&(KEY_LIMIT - MIN_RANGE_LENGTH));
        store.put_once(COUNTER_KEY, counter).await.unwrap();
        let generator = KeyGenerator::new(store.clone());
        generator.generate_keys(1).await.unwrap();
        assert_eq!(generator.generate_keys(u64::MAX).await.unwrap().end, 1 << 53);
        let generator = KeyGenerator::new(store.clone());
        assert_eq!(generator.generate_keys(1).await.unwrap_err().code, ErrorCode::LimitExceeded);
        store.delete([COUNTER_KEY, MIRROR_KEY].map(str::to_owned).into()).await.unwrap();
        assert!(generator.generate_keys(1).await.unwrap().end < 10_i64.pow(15));
    }
}
