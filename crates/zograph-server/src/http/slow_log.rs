//! The log of slow requests.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use zograph_store::{Phase, RequestTimes};

/// Overload makes every request slow, and a line for each would add to it.
const MAX_LINES_PER_SECOND: u32 = 10;

/// Decides which requests get a line.
pub(crate) struct SlowLog {
    min_duration: Duration,
    window: Mutex<Window>,
}

struct Window {
    start: Instant,
    line_count: u32,
    omitted_count: u64,
}

impl SlowLog {
    pub(crate) fn new(min_duration: Duration) -> Self {
        let window = Window { start: Instant::now(), line_count: 0, omitted_count: 0 };
        Self { min_duration, window: Mutex::new(window) }
    }

    /// If the request gets a line, returns how many slow requests since the last line got none.
    pub(crate) fn admit_line(&self, duration: Duration, times: &RequestTimes) -> Option<u64> {
        if duration.saturating_sub(times.get_duration(Phase::Idle)) < self.min_duration {
            return None;
        }
        let mut window = self.window.lock();
        if window.start.elapsed() >= Duration::from_secs(1) {
            (window.start, window.line_count) = (Instant::now(), 0);
        }
        if window.line_count == MAX_LINES_PER_SECOND {
            window.omitted_count += 1;
            return None;
        }
        window.line_count += 1;
        Some(std::mem::take(&mut window.omitted_count))
    }
}

/// Returns milliseconds with one decimal.
pub(crate) fn convert_to_ms(duration: Duration) -> f64 {
    (duration.as_micros() / 100) as f64 / 10.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn lines_are_limited_and_the_next_one_counts_the_omitted() {
        let second = Duration::from_secs(1);
        let log = SlowLog::new(second);
        let admit_line = |duration| log.admit_line(duration, &RequestTimes::default());
        assert_eq!(admit_line(second / 2), None);
        assert_eq!((0..25).filter_map(|_| admit_line(second)).collect::<Vec<_>>(), [0; 10]);
        tokio::time::advance(second).await;
        assert_eq!([admit_line(second), admit_line(second)], [Some(15), Some(0)]);
    }
}
