//! The rows and times of operators under `PROFILE`.
//!
//! Operators poll their inputs, so at any moment the innermost one that is being polled is running.

use std::task::Poll;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use crate::plan::explain::OperatorProfile;

pub(super) struct Profiler(Mutex<Clock>);

struct Clock {
    operators: Vec<OperatorProfile>,
    running_id: Option<usize>,
    /// The first operator that was pending since the outermost one was last polled.
    waiting_id: Option<usize>,
    switch_time: Instant,
}

impl Clock {
    /// Adds the time since the last switch to its operator, and returns the one that was running.
    fn switch_operator(&mut self, next_id: Option<usize>) -> Option<usize> {
        let now = Instant::now();
        let elapsed: Duration = now - std::mem::replace(&mut self.switch_time, now);
        match self.running_id {
            Some(id) => self.operators[id].run_time += elapsed,
            None => {
                if let Some(id) = self.waiting_id.take() {
                    self.operators[id].wait_time += elapsed;
                }
            }
        }
        std::mem::replace(&mut self.running_id, next_id)
    }
}

impl Profiler {
    pub(super) fn new(operator_count: usize) -> Self {
        Self(Mutex::new(Clock {
            operators: vec![OperatorProfile::default(); operator_count],
            running_id: None,
            waiting_id: None,
            switch_time: Instant::now(),
        }))
    }

    /// Runs one `poll` of the operator `id`. `count_rows` gives the rows in its result.
    pub(super) fn measure_poll<T>(
        &self,
        id: usize,
        poll: impl FnOnce() -> Poll<T>,
        count_rows: impl FnOnce(&T) -> usize,
    ) -> Poll<T> {
        let outer_id = self.0.lock().switch_operator(Some(id));
        let result = poll();
        let mut clock = self.0.lock();
        clock.switch_operator(outer_id);
        match &result {
            Poll::Ready(value) => {
                clock.operators[id].row_count += count_rows(value);
                clock.waiting_id.take_if(|_| outer_id.is_none());
            }
            Poll::Pending => _ = clock.waiting_id.get_or_insert(id),
        }
        result
    }

    pub(super) fn list_operators(&self) -> Vec<OperatorProfile> {
        self.0.lock().operators.clone()
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// Only the yield at the end of `advance` is pending.
    fn advance_clock(seconds: u64) {
        let _ = tokio::time::advance(Duration::from_secs(seconds)).now_or_never();
    }

    #[tokio::test(start_paused = true)]
    async fn an_operator_has_neither_the_run_time_nor_the_waits_of_its_input() {
        let profiler = Profiler::new(2);
        for result in [Poll::Pending, Poll::Ready(3)] {
            let poll_input = || {
                advance_clock(1);
                result
            };
            let poll_outer = || {
                advance_clock(10);
                profiler.measure_poll(0, poll_input, |count| *count)
            };
            assert_eq!(profiler.measure_poll(1, poll_outer, |_| 1), result);
            advance_clock(100);
        }
        let operators = profiler.list_operators().into_iter();
        let actual =
            operators.map(|it| (it.row_count, it.run_time.as_secs(), it.wait_time.as_secs()));
        assert_eq!(actual.collect::<Vec<_>>(), [(3, 2, 100), (1, 20, 0)]);
    }
}
