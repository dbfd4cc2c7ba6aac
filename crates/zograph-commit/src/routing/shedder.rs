//! Refuses writes locally while the committer is throttling or late, so that overload costs it no CPU.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use crate::request::Request;
use crate::{Error, ErrorCode, Result};

/// Authors are hashed to windows, so that a throttled one rarely holds back another.
const WINDOW_COUNT: usize = 32;

/// How long one throttled reply limits a window. The next requests then probe the committer.
const LIMIT_DURATION: Duration = Duration::from_millis(100);

/// A committer that has stalled or failed cannot throttle, so this bounds what piles up for it.
const MAX_LATE_REQUESTS: usize = 4096;

#[derive(Clone, Copy, Default)]
struct Window {
    in_flight: usize,
    /// The highest `in_flight`, and when that limit ends.
    limit: Option<(usize, Instant)>,
}

#[derive(Default)]
pub(crate) struct Shedder(Mutex<[Window; WINDOW_COUNT]>);

/// One request in flight.
pub(super) struct Permit<'a> {
    shedder: &'a Shedder,
    index: usize,
}

impl Shedder {
    pub(super) fn admit(&self, request: &Request, late_count: usize) -> Result<Permit<'_>> {
        let author = request.get_write().and_then(|write| write.author.as_deref());
        let index = xxh3_64(author.unwrap_or_default().as_bytes()) as usize % WINDOW_COUNT;
        let window = &mut self.0.lock()[index];
        let is_full = |(limit, end)| window.in_flight >= limit && Instant::now() < end;
        if (window.limit.is_some_and(is_full) || late_count >= MAX_LATE_REQUESTS)
            && !request.has_priority()
        {
            return Err(Error::new(ErrorCode::Throttled, "the branch's commit queue is full"));
        }
        window.in_flight += 1;
        Ok(Permit { shedder: self, index })
    }
}

impl Permit<'_> {
    pub(super) fn record_throttling(self) {
        let window = &mut self.shedder.0.lock()[self.index];
        let limit = (window.in_flight * 15 / 16).max(1);
        window.limit = Some((limit, Instant::now() + LIMIT_DURATION));
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        self.shedder.0.lock()[self.index].in_flight -= 1;
    }
}
