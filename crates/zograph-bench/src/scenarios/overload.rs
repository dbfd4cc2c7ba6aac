//! Periods in which further clients offer more commits than the branch can take.

use std::ops::Range;
use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, Result};
use futures::future::join_all;
use serde_json::{Value, json};

use super::timeline::find_last_abnormal_time;
use crate::api::{Api, RetryPolicy};
use crate::open_loop::Sample;
use crate::report::Report;
use crate::session::{Session, WriteResult, count_refused};
use crate::statistics::{
    Distribution, Outcome, count_scheduled_before, find_longest_stall, select_scheduled, to_ms,
};
use crate::workload::WriteKind;

/// The clients that add the load. Each has a token of its own.
pub(super) struct OverloadClients {
    session: Arc<Session>,
    apis: Arc<[Api]>,
}

/// One period of overload, with the writes that were added in it.
pub(super) struct Period {
    interval: Range<Instant>,
    pub(super) writes: Vec<Sample<WriteResult>>,
}

impl OverloadClients {
    pub(super) async fn connect(session: &Arc<Session>, client_count: usize) -> Result<Self> {
        let mut apis = Vec::new();
        for _ in 0..client_count {
            let name = format!("overload-{:016x}", rand::random::<u64>());
            let request = json!({"name": name, "grants": {"write": ["main"]}});
            let token: Value = session.api.post("/v1/tokens", &request).await?;
            let secret = token["secret"].as_str().context("the new token has no secret")?;
            apis.push(session.api.with_token(secret));
        }
        Ok(Self { session: session.clone(), apis: apis.into() })
    }

    /// Divides `run` into equal parts, and adds one of `rates` in every second part.
    pub(super) async fn run_periods(
        &self,
        kind: WriteKind,
        rates: &[f64],
        run: Range<Instant>,
        policy: RetryPolicy,
    ) -> Vec<Period> {
        let duration = (run.end - run.start) / (2 * rates.len() as u32 + 1);
        let run_period = async |(index, &rate): (u32, &f64)| {
            let start = run.start + duration * (2 * index + 1);
            let schedule = self.session.create_schedule(rate, duration);
            tokio::time::sleep_until(start.into()).await;
            let writes =
                self.session.run_writes_through(self.apis.clone(), kind, schedule, policy).await;
            Period { interval: start..start + duration, writes }
        };
        join_all((0..).zip(rates).map(run_period)).await
    }
}

/// Adds the figures of each period. `writes` are those of the first client during the whole run.
pub(super) fn add_overload(
    report: &mut Report,
    writes: &[Sample<WriteResult>],
    periods: &[Period],
) {
    let Some(first) = periods.first() else { return };
    let normal_writes = &writes[..count_scheduled_before(writes, first.interval.start)];
    let normal_median = Distribution::from_samples(normal_writes).get_percentile(50.0);
    for (index, period) in periods.iter().enumerate() {
        let name = if index == 0 { "overload".into() } else { format!("overload_{}", index + 1) };
        period.add_figures(report, &name, writes);
        let Range { start, end } = period.interval;
        let later_writes = select_scheduled(writes, end..end + (end - start));
        let recovered = find_last_abnormal_time(later_writes, normal_median).unwrap_or(end);
        report.add_number(format!("{name}_recovery_s"), (recovered - end).as_secs_f64());
        for figure in ["offered_per_s", "commits_per_s", "recovery_s"] {
            report.add_headlines(&[&format!("{name}_{figure}")]);
        }
    }
}

impl Period {
    fn add_figures(&self, report: &mut Report, name: &str, other_writes: &[Sample<WriteResult>]) {
        let Self { interval, writes } = self;
        let interval_s = (interval.end - interval.start).as_secs_f64();
        let concurrent_writes = select_scheduled(other_writes, interval.clone());
        let offered_count = writes.len() + concurrent_writes.len();
        let commit_count = (writes.iter().chain(other_writes))
            .filter(|write| write.result.is_success())
            .filter(|write| interval.contains(&write.get_completion_time()))
            .count();
        report.add_number(format!("{name}_offered_per_s"), offered_count as f64 / interval_s);
        report.add_number(format!("{name}_commits_per_s"), commit_count as f64 / interval_s);
        report.add(format!("{name}_refusals"), count_refused(writes));
        let unanswered = writes.iter().filter(|write| write.result.attempts.unknown_count > 0);
        report.add(format!("{name}_unknown_outcomes"), unanswered.count());
        let latencies = Distribution::new(writes.iter().map(|write| to_ms(write.latency)));
        report.add_distribution(&format!("{name}_answer"), &latencies);
        let lags = Distribution::new(writes.iter().map(|write| to_ms(write.lag)));
        report.add_distribution(&format!("{name}_generator_lag"), &lags);

        let name = format!("{name}_other_client");
        report.add(format!("{name}_refusals"), count_refused(concurrent_writes));
        report.add_distribution(&name, &Distribution::from_samples(concurrent_writes));
        let longest_stall = find_longest_stall(concurrent_writes);
        report.add_number(format!("{name}_longest_stall_ms"), to_ms(longest_stall));
    }
}
