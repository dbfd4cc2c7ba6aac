//! Refuses writes locally while the committer is throttling or late, so that overload costs it no CPU.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use crate::request::Request;
use crate::{Error, ErrorCode, Result};

/// Authors are hashed to windows, so that a throttled one rarely holds back another.
const WINDOW_COUNT: usize = 32;

/// How long one throttled reply limits a window. The next requests then probe the committer,
/// and with hundreds of senders more frequent probes would be an overload of their own.
const LIMIT_DURATION: Duration = Duration::from_millis(500);

/// A committer that has stalled or failed cannot throttle, so this bounds what piles up for it.
const MAX_LATE_REQUESTS: usize = 4096;

/// Well above a takeover. Such a delay means a queue that the committer cannot see, for example in
/// its network, and hundreds of processes that keep sending would make it permanent.
const CONGESTION_DELAY: Duration = Duration::from_secs(4);
const CONGESTION_DURATION: Duration = Duration::from_secs(1);
const CONGESTION_LIMIT: usize = 4;

#[derive(Clone, Copy, Default)]
struct Window {
    in_flight: usize,
    /// The highest `in_flight`, and when that limit ends.
    limit: Option<(usize, Instant)>,
    /// Since when requests have been in flight without any being answered.
    waiting_since: Option<Instant>,
}

#[derive(Default)]
pub(crate) struct Shedder(Mutex<[Window; WINDOW_COUNT]>);

/// One request in flight.
pub(super) struct Permit<'a> {
    shedder: &'a Shedder,
    index: usize,
    start: Instant,
}

impl Window {
    fn check_capacity(&self, late_count: usize, now: Instant) -> Result<()> {
        let is_full = self.limit.is_some_and(|(limit, end)| self.in_flight >= limit && now < end);
        let is_stalled = self.in_flight >= CONGESTION_LIMIT
            && self.waiting_since.is_some_and(|start| now > start + CONGESTION_DELAY);
        if is_full || is_stalled || late_count >= MAX_LATE_REQUESTS {
            let message = "the branch's commit queue is full, or is not moving";
            return Err(Error::new(ErrorCode::Throttled, message));
        }
        Ok(())
    }
}

fn select_window(author: Option<&str>) -> usize {
    xxh3_64(author.unwrap_or_default().as_bytes()) as usize % WINDOW_COUNT
}

impl Shedder {
    /// Returns the error that [`admit_request`](Self::admit_request) would return for a plain write of `author`.
    pub(super) fn check_capacity(&self, author: Option<&str>, late_count: usize) -> Result<()> {
        self.0.lock()[select_window(author)].check_capacity(late_count, Instant::now())
    }

    pub(super) fn admit_request(&self, request: &Request, late_count: usize) -> Result<Permit<'_>> {
        let index = select_window(request.get_write().and_then(|write| write.author.as_deref()));
        let window = &mut self.0.lock()[index];
        let now = Instant::now();
        if !request.has_priority() {
            window.check_capacity(late_count, now)?;
        }
        window.in_flight += 1;
        window.waiting_since.get_or_insert(now);
        Ok(Permit { shedder: self, index, start: now })
    }
}

impl Permit<'_> {
    pub(super) fn record_answer(self, is_throttled: bool) {
        let now = Instant::now();
        let window = &mut self.shedder.0.lock()[self.index];
        window.waiting_since = Some(now);
        if is_throttled {
            window.limit = Some(((window.in_flight * 15 / 16).max(1), now + LIMIT_DURATION));
        } else if now > self.start + CONGESTION_DELAY {
            let limit = (window.in_flight / 2).max(CONGESTION_LIMIT);
            window.limit = Some((limit, now + CONGESTION_DURATION));
        }
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let window = &mut self.shedder.0.lock()[self.index];
        window.in_flight -= 1;
        window.waiting_since = window.waiting_since.filter(|_| window.in_flight > 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Write;

    #[tokio::test(start_paused = true)]
    async fn a_stalled_branch_refuses_writes_until_it_answers() {
        let (shedder, request) =
            (Shedder::default(), Request::Write { write: Write::default(), nonce: 0 });
        let mut permits: Vec<_> =
            (0..8).map(|_| shedder.admit_request(&request, 0).unwrap()).collect();
        tokio::time::advance(CONGESTION_DELAY * 2).await;
        assert!(shedder.admit_request(&request, 0).is_err());

        permits.pop().unwrap().record_answer(false);
        assert!(shedder.admit_request(&request, 0).is_err(), "a late answer halves the window");
        tokio::time::advance(CONGESTION_DURATION).await;
        assert!(shedder.admit_request(&request, 0).is_ok());
    }
}
