//! The delay of hedged swaps, which follows how often they pay off.

use std::time::Duration;

use parking_lot::Mutex;

use crate::PublishOptions;

/// The relative change of the delay per hedge, for an error of 1 in the success rate.
const GAIN: f64 = 0.05;

/// In median put latencies. It still covers a stalled or lost swap.
const MAX_DELAY: f64 = 2.5;

/// The share of hedged swaps that should beat the swap before them.
const TARGET_SUCCESS_RATE: f64 = 0.02;

/// A hedge pays off more often the later it starts, because the swap that it races is then known to
/// be slow. This finds the earliest start at which enough of them do; see `journal/staged-commits.md`.
pub(crate) struct AdaptiveDelay {
    /// In median put latencies.
    delay: Mutex<f64>,
    /// The initial delay. It bounds the cost on a store where every delay reaches the target.
    min_delay: f64,
    is_adaptive: bool,
}

impl AdaptiveDelay {
    pub(crate) fn new(options: PublishOptions) -> Self {
        let min_delay = options.swap_hedge_delay;
        Self { delay: Mutex::new(min_delay), min_delay, is_adaptive: options.adapts_hedge_delay }
    }

    pub(crate) fn get_delay(&self, put_latency: Duration) -> Duration {
        put_latency.mul_f64(*self.delay.lock())
    }

    pub(crate) fn record_outcome(&self, is_success: bool) {
        if self.is_adaptive {
            let mut delay = self.delay.lock();
            let factor = 1.0 + GAIN * (TARGET_SUCCESS_RATE - f64::from(is_success));
            *delay = (*delay * factor).min(MAX_DELAY).max(self.min_delay);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PUT_LATENCY: Duration = Duration::from_millis(100);

    #[test]
    fn the_delay_grows_while_hedges_do_not_pay_off_and_returns_when_they_do() {
        let hedge = AdaptiveDelay::new(PublishOptions::default());
        let initial_delay = hedge.get_delay(PUT_LATENCY);
        (0..200).for_each(|index| hedge.record_outcome(index % 4 == 0));
        assert!(hedge.get_delay(PUT_LATENCY) < initial_delay.mul_f64(1.05));
        (0..2000).for_each(|_| hedge.record_outcome(false));
        assert_eq!(hedge.get_delay(PUT_LATENCY), PUT_LATENCY.mul_f64(MAX_DELAY));
        (0..100).for_each(|_| hedge.record_outcome(true));
        assert_eq!(hedge.get_delay(PUT_LATENCY), initial_delay);
    }
}
