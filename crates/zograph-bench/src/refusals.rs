//! The causes that servers give for their refusals.

use std::collections::HashMap;

use parking_lot::Mutex;
use serde_json::Value;

use crate::http::Response;
use crate::report::Report;

const REPORTED_CAUSE_COUNT: usize = 3;

/// The number of refused attempts, by message.
#[derive(Default)]
pub(crate) struct RefusalCounts(Mutex<HashMap<String, u64>>);

impl RefusalCounts {
    /// Omits the words that have digits, so that IDs, addresses and sizes make no new entries.
    pub(crate) fn record_refusal(&self, response: &Response) {
        let body: Value = serde_json::from_slice(&response.body).unwrap_or_default();
        let words = body["error"]["message"].as_str().unwrap_or_default().split_inclusive(' ');
        let cause = words.filter(|word| !word.contains(char::is_numeric)).collect();
        *self.0.lock().entry(cause).or_default() += 1;
    }

    /// Reports the most frequent causes.
    pub(crate) fn add_figures(&self, report: &mut Report) {
        let mut causes = Vec::from_iter(self.0.lock().clone());
        causes.sort_unstable_by_key(|(_, count)| std::cmp::Reverse(*count));
        for ((cause, count), rank) in causes.iter().zip(1..=REPORTED_CAUSE_COUNT) {
            report.add(format!("refusal_cause_{rank}"), format!("{count}: {cause}"));
        }
    }
}
