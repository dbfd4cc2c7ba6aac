//! Refuses writes locally while the committer is throttling or late, so that overload costs it no CPU.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::probe::LinkProbe;
use crate::request::Request;
use crate::shares::{AuthorHash, is_below_mean, is_large_share, is_queue_full};
use crate::{Error, ErrorCode, Result};

/// A limit grows by half in this time, and ends after it if no request is in flight.
const GROWTH_PERIOD: Duration = Duration::from_secs(1);

/// Each of hundreds of senders probes with this many more requests, however small its share is.
const MIN_GROWTH: usize = 3;

/// By this age, in growth periods, a limit has grown 14-fold without a refusal, and ends.
const MAX_LIMIT_AGE: f64 = 3.0;

/// A committer that has stalled or failed cannot throttle, so this bounds what piles up for it.
/// Authors with a small share of those requests may add as many again.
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
    start: Instant,
}

#[derive(Clone, Copy, Default)]
struct Window {
    in_flight: usize,
    limit: Option<Limit>,
    /// Since when requests have been in flight without any being answered.
    waiting_since: Option<Instant>,
}

/// A refusal limits its author only, unless many small shares have filled the committer's queue.
#[derive(Default)]
struct Windows {
    total: Window,
    /// Those with a request in flight, or with a limit that had not ended at their last release.
    by_author: HashMap<AuthorHash, Window>,
    probe: LinkProbe,
}

#[derive(Default)]
pub(crate) struct Shedder(Mutex<Windows>);

/// One request in flight.
pub(super) struct Permit<'a> {
    shedder: &'a Shedder,
    author: AuthorHash,
    start: Instant,
    /// Whether the holder must start a probe of the link.
    pub(super) needs_probe: bool,
}

impl Window {
    /// A limit stops growing when no answer arrives. Otherwise the whole offered load would pile up
    /// during a takeover, and reach the successor at once.
    fn get_limit(&self, now: Instant) -> Option<usize> {
        let Limit { initial_count, start } = self.limit?;
        let last_answer = self.waiting_since.filter(|_| !self.is_stalled(now)).unwrap_or(now);
        let age = (now.min(last_answer + GROWTH_PERIOD) - start).div_duration_f64(GROWTH_PERIOD);
        let max_age = if self.in_flight == 0 { 1.0 } else { MAX_LIMIT_AGE };
        let growth = (initial_count / 2 + MIN_GROWTH) as f64 * age * age * age;
        (age < max_age).then_some(initial_count + growth as usize)
    }

    fn is_stalled(&self, now: Instant) -> bool {
        self.waiting_since.is_some_and(|start| now > start + CONGESTION_DELAY)
    }

    fn is_full(&self, now: Instant) -> bool {
        self.get_limit(now).is_some_and(|limit| self.in_flight >= limit)
    }

    fn is_unused(&self, now: Instant) -> bool {
        self.in_flight == 0 && self.get_limit(now).is_none()
    }

    fn add_request(&mut self, now: Instant) {
        self.limit = self.limit.filter(|_| !self.is_unused(now));
        self.in_flight += 1;
        self.waiting_since.get_or_insert(now);
    }

    fn remove_request(&mut self) {
        self.in_flight -= 1;
        self.waiting_since = self.waiting_since.filter(|_| self.in_flight > 0);
    }

    fn record_refusal(&mut self, now: Instant) {
        let initial_count = (self.in_flight * 15 / 16).max(1);
        self.limit = Some(Limit { initial_count, start: now });
    }
}

impl Windows {
    fn check_capacity(&self, author: AuthorHash, late_count: usize, now: Instant) -> Result<()> {
        let Self { total, by_author, probe } = self;
        let own = by_author.get(&author).copied().unwrap_or_default();
        let late_factor = if is_large_share(own.in_flight, MAX_LATE_REQUESTS) { 1 } else { 2 };
        // Otherwise the authors that send most often would take every slot that becomes free.
        let has_reserve = is_below_mean(own.in_flight, by_author.len(), total.in_flight);
        if own.is_full(now)
            || (own.is_stalled(now) && own.in_flight >= CONGESTION_LIMIT)
            || (!has_reserve && (total.is_full(now) || probe.is_congested(total.in_flight, now)))
            || late_count >= MAX_LATE_REQUESTS * late_factor
        {
            let message = "the branch's commit queue is full, or is not moving";
            return Err(Error::new(ErrorCode::Throttled, message));
        }
        Ok(())
    }
}

impl Shedder {
    /// Returns the error that [`admit_request`](Self::admit_request) would return for a plain write of `author`.
    pub(super) fn check_capacity(&self, author: Option<&str>, late_count: usize) -> Result<()> {
        self.0.lock().check_capacity(AuthorHash::new(author), late_count, Instant::now())
    }

    pub(super) fn admit_request(&self, request: &Request, late_count: usize) -> Result<Permit<'_>> {
        let author = request.hash_author().unwrap_or_else(|| AuthorHash::new(None));
        let (mut windows, now) = (self.0.lock(), Instant::now());
        if !request.has_priority() {
            windows.check_capacity(author, late_count, now)?;
        }
        windows.total.add_request(now);
        windows.by_author.entry(author).or_default().add_request(now);
        let in_flight = windows.total.in_flight;
        let needs_probe = windows.probe.record_request(in_flight, now);
        Ok(Permit { shedder: self, author, start: now, needs_probe })
    }

    pub(super) fn end_ping(&self) {
        self.0.lock().probe.end_ping();
    }
}

impl Permit<'_> {
    pub(super) fn record_answer(self, error: Option<&Error>) {
        let now = Instant::now();
        let Windows { total, by_author, probe } = &mut *self.shedder.0.lock();
        if error.is_none() {
            probe.record_commit(now);
        }
        let own = by_author.entry(self.author).or_default();
        (own.waiting_since, total.waiting_since) = (Some(now), Some(now));
        if error.is_some_and(is_queue_full) {
            total.record_refusal(now);
        } else if error.is_some_and(|error| error.code == ErrorCode::Throttled) {
            own.record_refusal(now);
        } else if now > self.start + CONGESTION_DELAY {
            let initial_count = (own.in_flight / 2).max(CONGESTION_LIMIT);
            own.limit = Some(Limit { initial_count, start: now });
        }
    }
}

impl Drop for Permit<'_> {
    fn drop(&mut self) {
        let now = Instant::now();
        let Windows { total, by_author, .. } = &mut *self.shedder.0.lock();
        let own = by_author.entry(self.author).or_default();
        own.remove_request();
        if own.is_unused(now) {
            by_author.remove(&self.author);
        }
        total.remove_request();
        if total.in_flight == 0 {
            by_author.retain(|_, own| !own.is_unused(now));
        }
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

        permits.pop().unwrap().record_answer(None);
        assert!(shedder.admit_request(&request, 0).is_err(), "a late answer halves the window");
        permits.clear();
        permits.extend((0..100).filter_map(|_| shedder.admit_request(&request, 0).ok()));
        assert_eq!(permits.len(), CONGESTION_LIMIT);
        tokio::time::advance(GROWTH_PERIOD.mul_f64(MAX_LIMIT_AGE)).await;
        permits.pop().unwrap().record_answer(None);
        permits.extend((0..100).map(|_| shedder.admit_request(&request, 0).unwrap()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_throttled_window_grows_slowly_before_its_limit_ends() {
        let (shedder, request) =
            (Shedder::default(), Request::Write { write: Write::default(), nonce: 0 });
        let admit_request = || shedder.admit_request(&request, 0).ok();
        // The link answers every ping at once.
        let admit_requests =
            |count| std::iter::from_fn(admit_request).take(count).inspect(|_| shedder.end_ping());
        let mut permits: Vec<_> = admit_requests(160).collect();
        permits.pop().unwrap().record_answer(Some(&Error::new(ErrorCode::Throttled, "")));
        permits.clear();
        // Without answers, the growth stops.
        for expected_count in [150, 159, 228, 228] {
            permits.extend(admit_requests(5000 - permits.len()));
            assert_eq!(permits.len(), expected_count);
            tokio::time::advance(GROWTH_PERIOD / 2).await;
        }
        for expected_count in [774, 1368, 5000] {
            permits.pop().unwrap().record_answer(None);
            permits.extend(admit_requests(5000 - permits.len()));
            assert_eq!(permits.len(), expected_count);
            tokio::time::advance(GROWTH_PERIOD / 2).await;
        }
        drop(permits);
        assert!(shedder.0.lock().by_author.is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn an_overdue_ping_stops_the_growth_beyond_the_recent_commits() {
        let request = Request::Write { write: Write::default(), nonce: 0 };
        for (commit_count, expected_count) in [(0, 100), (50, 100), (500, 532)] {
            let shedder = Shedder::default();
            let admit_requests =
                |count| std::iter::from_fn(|| shedder.admit_request(&request, 0).ok()).take(count);
            let mut permits: Vec<_> = admit_requests(100).collect();
            assert_eq!(permits.iter().filter(|permit| permit.needs_probe).count(), 1);
            permits.truncate(10);
            admit_requests(commit_count).for_each(|permit| permit.record_answer(None));
            tokio::time::advance(Duration::from_millis(200)).await;
            permits.extend(admit_requests(1000));
            assert_eq!(permits.len(), expected_count);
            shedder.end_ping();
            assert!(shedder.admit_request(&request, 0).is_ok());
        }
    }
}
