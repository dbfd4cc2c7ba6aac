//! Lets a large request have memory that smaller ones would otherwise take as soon as it is freed.
//!
//! A request cannot wait for memory, because it holds some already. So it is recognized by its size:
//! once a request of one size has been refused repeatedly, no other starts until it has had its turn.

use std::time::Duration;

use tokio::time::Instant;

/// Fewer refusals do not show that the request will be sent again.
const MIN_REFUSAL_COUNT: u32 = 3;

/// A client resends within this time, which is `Retry-After` and the longest backoff.
const RESEND_TIMEOUT: Duration = Duration::from_millis(3500);

/// A turn ends after this long, even if the holders of the memory have not.
const MAX_TURN_DURATION: Duration = Duration::from_secs(10);

struct Candidate {
    size: usize,
    refusal_count: u32,
    refused_at: Instant,
    turn_start: Option<Instant>,
}

/// The request of one memory class that is most likely starving. A state machine without I/O.
#[derive(Default)]
pub(crate) struct StarvationGuard {
    candidate: Option<Candidate>,
    /// After a turn, the other requests have the class for twice as long.
    next_turn_at: Option<Instant>,
}

impl StarvationGuard {
    /// Whether a request of `size` may start to reserve memory.
    pub(crate) fn admits_request(&mut self, size: usize, now: Instant) -> bool {
        self.expire_candidate(now);
        self.candidate.as_ref().is_none_or(|it| it.turn_start.is_none() || it.size == size)
    }

    pub(crate) fn record_refusal(&mut self, size: usize, now: Instant) {
        self.expire_candidate(now);
        self.candidate.take_if(|it| it.turn_start.is_none() && it.size < size);
        let first = Candidate { size, refusal_count: 0, refused_at: now, turn_start: None };
        let candidate = self.candidate.get_or_insert(first);
        if candidate.size != size {
            return;
        }
        candidate.refusal_count = candidate.refusal_count.saturating_add(1);
        candidate.refused_at = now;
        if candidate.refusal_count >= MIN_REFUSAL_COUNT && self.next_turn_at <= Some(now) {
            candidate.turn_start.get_or_insert(now);
        }
    }

    /// Records that a request of `size` has got all the memory that it needs.
    pub(crate) fn record_success(&mut self, size: usize, now: Instant) {
        if self.candidate.as_ref().is_some_and(|it| it.size == size) {
            self.remove_candidate(now);
        }
    }

    fn expire_candidate(&mut self, now: Instant) {
        let Some(Candidate { refused_at, turn_start, .. }) = self.candidate else { return };
        let turn_end = turn_start.unwrap_or(refused_at) + MAX_TURN_DURATION;
        let expiry_time = turn_end.min(refused_at + RESEND_TIMEOUT);
        if expiry_time <= now {
            self.remove_candidate(expiry_time);
        }
    }

    fn remove_candidate(&mut self, time: Instant) {
        if let Some(turn_start) = self.candidate.take().and_then(|it| it.turn_start) {
            self.next_turn_at = Some(time + (time - turn_start) * 2);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_request_that_never_fits_or_never_returns_leaves_most_of_the_time_to_others() {
        for (resend_count, expected_blocked_count) in [(2, 0), (3, 4), (u64::MAX, 100)] {
            let (mut guard, start) = (StarvationGuard::default(), Instant::now());
            let is_blocked = |&second: &u64| {
                let now = start + Duration::from_secs(second);
                if second < resend_count {
                    guard.record_refusal(1000, now);
                }
                assert!(guard.admits_request(1000, now));
                !guard.admits_request(10, now)
            };
            assert_eq!((0..300).filter(is_blocked).count(), expected_blocked_count);
        }
    }
}
