//! The delays of redundant requests, which follow how often such a request pays off.

use std::time::Duration;

use parking_lot::Mutex;

use crate::PublishOptions;

/// The relative change of a delay per observation, for an error of 1 in the success rate.
const GAIN: f64 = 0.05;

/// In median put latencies. It still covers a stalled or lost request.
const MAX_DELAY: f64 = 2.5;

/// The share of hedged swaps that should beat the swap before them.
const HEDGE_SUCCESS_RATE: f64 = 0.05;

/// The share of probed swaps whose success a probe should reveal before their response does.
const PROBE_SUCCESS_RATE: f64 = 0.3;

/// A redundant request pays off more often the later it starts, because the request that it races is
/// then known to be slow. This finds the earliest start at which a given share of them do.
pub(crate) struct AdaptiveDelay {
    /// In median put latencies.
    delay: Mutex<f64>,
    /// The initial delay. It bounds the cost on a store where every delay reaches the target.
    min_delay: f64,
    /// `None` keeps the initial delay.
    target_success_rate: Option<f64>,
}

/// What a process has learned about the swaps of its store. `journal/commit-latency.md` has the numbers.
pub(crate) struct SwapDelays {
    pub(crate) hedge: AdaptiveDelay,
    pub(crate) probe: AdaptiveDelay,
}

impl AdaptiveDelay {
    pub(crate) fn get_delay(&self, put_latency: Duration) -> Duration {
        put_latency.mul_f64(*self.delay.lock())
    }

    pub(crate) fn record_outcome(&self, is_success: bool) {
        if let Some(target_rate) = self.target_success_rate {
            let mut delay = self.delay.lock();
            let factor = 1.0 + GAIN * (target_rate - f64::from(is_success));
            *delay = (*delay * factor).min(MAX_DELAY).max(self.min_delay);
        }
    }
}

impl SwapDelays {
    pub(crate) fn new(options: PublishOptions) -> Self {
        let create_delay = |delay, success_rate| AdaptiveDelay {
            delay: Mutex::new(delay),
            min_delay: delay,
            target_success_rate: options.adapts_delays.then_some(success_rate),
        };
        Self {
            hedge: create_delay(options.swap_hedge_delay, HEDGE_SUCCESS_RATE),
            probe: create_delay(options.probe_delay, PROBE_SUCCESS_RATE),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PUT_LATENCY: Duration = Duration::from_millis(100);

    #[test]
    fn a_delay_grows_while_requests_do_not_pay_off_and_returns_when_they_do() {
        let probe = SwapDelays::new(PublishOptions::default()).probe;
        let initial_delay = probe.get_delay(PUT_LATENCY);
        (0..200).for_each(|index| probe.record_outcome(index % 2 == 0));
        assert!(probe.get_delay(PUT_LATENCY) < initial_delay.mul_f64(1.05));
        (0..400).for_each(|index| probe.record_outcome(index % 10 == 0));
        assert_eq!(probe.get_delay(PUT_LATENCY), PUT_LATENCY.mul_f64(MAX_DELAY));
        (0..100).for_each(|_| probe.record_outcome(true));
        assert_eq!(probe.get_delay(PUT_LATENCY), initial_delay);
    }
}
