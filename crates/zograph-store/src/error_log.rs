//! Rate-limited logging of failed store requests.

use std::mem::{Discriminant, discriminant};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::StoreError;

/// Each operation logs each variant of `StoreError` at most once per interval.
const LOG_INTERVAL: Duration = Duration::from_secs(10);

/// The failures of one operation.
pub(crate) struct ErrorLog {
    operation: &'static str,
    entries: Mutex<Vec<Entry>>,
}

/// The state of one variant of `StoreError`.
struct Entry {
    variant: Discriminant<StoreError>,
    latest_error: StoreError,
    failed_at: Instant,
    next_log_at: Instant,
    suppressed_count: u64,
}

impl ErrorLog {
    pub(crate) fn new(operation: &'static str) -> Self {
        Self { operation, entries: Mutex::default() }
    }

    /// Logs `error` as a warning, unless its variant was logged within `LOG_INTERVAL`.
    pub(crate) fn record_error(&self, error: &StoreError) {
        if let Some(suppressed_count) = self.update_entry(error) {
            let operation = self.operation;
            tracing::warn!(operation, %error, suppressed_count, "a store request failed");
        }
    }

    /// Returns the number of errors suppressed since the last log line, if a new line is due.
    fn update_entry(&self, error: &StoreError) -> Option<u64> {
        let (variant, now) = (discriminant(error), Instant::now());
        let mut entries = self.entries.lock();
        let Some(entry) = entries.iter_mut().find(|entry| entry.variant == variant) else {
            entries.push(Entry {
                variant,
                latest_error: error.clone(),
                failed_at: now,
                next_log_at: now + LOG_INTERVAL,
                suppressed_count: 0,
            });
            return Some(0);
        };
        (entry.latest_error, entry.failed_at) = (error.clone(), now);
        if now < entry.next_log_at {
            entry.suppressed_count += 1;
            return None;
        }
        entry.next_log_at = now + LOG_INTERVAL;
        Some(std::mem::take(&mut entry.suppressed_count))
    }

    /// Returns the latest error of each variant that occurred at or after `start`, with its time.
    pub(crate) fn list_errors_since(&self, start: Instant) -> Vec<(Instant, StoreError)> {
        let entries = self.entries.lock();
        let recent_entries = entries.iter().filter(|entry| entry.failed_at >= start);
        recent_entries.map(|entry| (entry.failed_at, entry.latest_error.clone())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_variant_is_logged_once_per_interval() {
        let log = ErrorLog::new("get");
        let (unavailable, denied) = (StoreError::unavailable("503"), StoreError::denied("403"));
        assert_eq!(log.update_entry(&unavailable), Some(0));
        assert_eq!(log.update_entry(&unavailable), None);
        assert_eq!(log.update_entry(&denied), Some(0));
        assert_eq!(log.update_entry(&unavailable), None);
        tokio::time::advance(LOG_INTERVAL).await;
        assert_eq!(log.update_entry(&unavailable), Some(2));
        assert_eq!(log.list_errors_since(Instant::now()), [(Instant::now(), unavailable)]);
    }
}
