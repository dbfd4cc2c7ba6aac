//! Refuses writes locally while the committer is throttling or late, so that overload costs it no CPU.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use xxhash_rust::xxh3::xxh3_64;

use crate::request::Request;
use crate::{Error, ErrorCode, Result};

/// Authors are hashed to windows, so that a throttled one rarely holds back another.
const WINDOW_COUNT: usize = 32;

/// How long one throttled or late reply limits a window.
const LIMIT_DURATION: Duration = Duration::from_secs(1);

/// After a throttled reply, a limit doubles and grows by this many requests more before it ends.
const MIN_LIMIT_GROWTH: usize = 16;

/// A committer that has stalled or failed cannot throttle, so this bounds what piles up for it.
const MAX_LATE_REQUESTS: usize = 4096;

/// Well above a takeover. Such a delay means a queue that the committer cannot see, for example in
/// its network, and hundreds of processes that keep sending would make it permanent.
const CONGESTION_DELAY: Duration = Duration::from_secs(4);
const CONGESTION_LIMIT: usize = 4;

/// A bound on the requests in flight that grows with the cube of its age, and then ends.
///
/// Under a lasting overload it reaches the committer's capacity slowly, so only a few requests are
/// throttled there before it is set again. If it only ended, the whole offered load would reach the
/// committer until the next throttled reply. See `journal/overload.md`.
#[derive(Clone, Copy)]
struct Limit {
    initial_count: usize,
    final_growth: usize,
    start: Instant,
}

#[derive(Clone, Copy, Default)]
struct Window {
    in_flight: usize,
    limit: Option<Limit>,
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

impl Limit {
    fn is_reached(&self, in_flight: usize, now: Instant) -> bool {
        let age = (now - self.start).div_duration_f64(LIMIT_DURATION);
        let growth = (self.final_growth as f64 * age * age * age) as usize;
        age < 1.0 && in_flight >= self.initial_count + growth
    }
}

impl Window {
    fn check_capacity(&self, late_count: usize, now: Instant) -> Result<()> {
        let is_full = self.limit.is_some_and(|limit| limit.is_reached(self.in_flight, now));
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
            let initial_count = (window.in_flight * 15 / 16).max(1);
            let final_growth = initial_count + MIN_LIMIT_GROWTH;
            window.limit = Some(Limit { initial_count, final_growth, start: now });
        } else if now > self.start + CONGESTION_DELAY {
            let initial_count = (window.in_flight / 2).max(CONGESTION_LIMIT);
            window.limit = Some(Limit { initial_count, final_growth: 0, start: now });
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
        tokio::time::advance(LIMIT_DURATION).await;
        assert!(shedder.admit_request(&request, 0).is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn a_throttled_window_grows_slowly_before_its_limit_ends() {
        let (shedder, request) =
            (Shedder::default(), Request::Write { write: Write::default(), nonce: 0 });
        let admit_requests =
            |count| std::iter::from_fn(|| shedder.admit_request(&request, 0).ok()).take(count);
        let mut permits: Vec<_> = admit_requests(160).collect();
        permits.pop().unwrap().record_answer(true);
        permits.clear();
        for expected_count in [150, 152, 170, 220, 1000] {
            permits.extend(admit_requests(1000 - permits.len()));
            assert_eq!(permits.len(), expected_count);
            tokio::time::advance(LIMIT_DURATION / 4).await;
        }
    }
}
