//! Keeps a sudden load from filling the network in front of the committer.
//!
//! The committer cannot see that queue, and its own requests to the store wait in it too. So a
//! sender with more requests in flight than its recent commits justify sends a ping behind them,
//! and lets their number grow no further while the ping is overdue. See `journal/overload.md`.

use std::time::Duration;

use tokio::time::{Instant, timeout};

use crate::Branch;
use crate::branch::REQUEST_TIMEOUT;
use crate::peer::PeerRequest;

/// The allowance of a process without recent commits, and the number of requests between pings.
const MIN_ALLOWANCE: usize = 32;

/// The allowance covers the commits of this long, so a takeover under a steady load refuses nothing.
const ALLOWANCE_PERIOD: Duration = Duration::from_secs(4);

const OVERDUE_DELAY: Duration = Duration::from_millis(150);

#[derive(Clone, Copy)]
struct Ping {
    start: Instant,
    /// The most requests in flight before the ping was overdue.
    max_in_flight: usize,
}

#[derive(Default)]
pub(super) struct LinkProbe {
    /// The number of commits, which decays over `ALLOWANCE_PERIOD`, and the time of the last one.
    recent_commits: Option<(f64, Instant)>,
    ping: Option<Ping>,
    requests_since_ping: usize,
}

impl LinkProbe {
    fn get_allowance(&self) -> usize {
        MIN_ALLOWANCE + self.recent_commits.map_or(0, |(count, _)| count as usize)
    }

    /// Whether a request beyond `in_flight` must be refused.
    pub(super) fn is_congested(&self, in_flight: usize, now: Instant) -> bool {
        self.ping.is_some_and(|ping| {
            now > ping.start + OVERDUE_DELAY
                && in_flight >= ping.max_in_flight.max(self.get_allowance())
        })
    }

    /// Counts a request that makes `in_flight`, and returns whether a ping must start.
    pub(super) fn record_request(&mut self, in_flight: usize, now: Instant) -> bool {
        self.requests_since_ping += 1;
        let is_due = in_flight >= self.get_allowance() && self.requests_since_ping >= MIN_ALLOWANCE;
        match &mut self.ping {
            Some(ping) if now <= ping.start + OVERDUE_DELAY => {
                ping.max_in_flight = ping.max_in_flight.max(in_flight);
            }
            None if is_due => {
                self.ping = Some(Ping { start: now, max_in_flight: in_flight });
                self.requests_since_ping = 0;
                return true;
            }
            _ => {}
        }
        false
    }

    pub(super) fn record_commit(&mut self, now: Instant) {
        let (count, time) = self.recent_commits.unwrap_or((0.0, now));
        let decay = (-(now - time).div_duration_f64(ALLOWANCE_PERIOD)).exp();
        self.recent_commits = Some((count * decay + 1.0, now));
    }

    pub(super) fn end_ping(&mut self) {
        self.ping = None;
    }
}

impl Branch {
    /// Sends the ping that [`LinkProbe::record_request`] has asked for.
    pub(super) fn start_probe(&self) {
        let latest = self.0.heads.get_latest();
        let Some(stored) = latest.filter(|stored| self.has_remote_committer(&stored.head)) else {
            return self.0.shedder.end_ping();
        };
        let branch = self.clone();
        let probe = async move {
            let ping = branch.call_committer(&stored.head, PeerRequest::Ping);
            tokio::select! {
                biased;
                () = branch.0.heads.wait_for_epoch_end(stored.head.epoch) => {}
                _ = timeout(REQUEST_TIMEOUT, ping) => {}
            }
            branch.0.shedder.end_ping();
        };
        self.runtime().spawn(probe).detach();
    }
}
