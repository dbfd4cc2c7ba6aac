//! Repeated compaction of one table while commits update and delete its rows.

use std::time::Instant;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use serde_json::{Value, json};

use super::{parse_rate, run_under_commits};
use crate::open_loop::measure;
use crate::report::Report;
use crate::session::{Session, SessionOptions};
use crate::statistics::Distribution;
use crate::workload::{CHURN_TABLE, WriteKind};

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct CompactionOptions {
    /// Compactions to run.
    #[arg(long = "runs", default_value_t = 100)]
    run_count: usize,
    /// Fragments that each compaction should find. Loads of overlapping keys create them.
    #[arg(long = "fragments", default_value_t = 14)]
    fragment_count: u64,
    /// Concurrent commits per second that update and delete rows of the table.
    #[arg(long, default_value = "50", value_parser = parse_rate)]
    commit_rate: f64,
    #[command(flatten)]
    session: SessionOptions,
}

async fn count_fragments(session: &Session) -> Result<u64> {
    let response: Value = session.api.get("/v1/tables").await?;
    let mut tables = response["tables"].as_array().into_iter().flatten();
    let table = tables.find(|table| table["name"] == CHURN_TABLE);
    table
        .and_then(|table| table["fragment_count"].as_u64())
        .context("no fragment_count in /v1/tables")
}

pub(crate) async fn run_compaction(options: CompactionOptions) -> Result<Report> {
    let session = Session::start(&options.session, &[], options.commit_rate).await?;
    run_under_commits(&session, WriteKind::Churn, options.commit_rate, async |report| {
        let (mut compactions, mut counts_before, mut counts_after) =
            (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..options.run_count {
            let missing_count =
                options.fragment_count.saturating_sub(count_fragments(&session).await?);
            try_join_all(
                (0..missing_count)
                    .map(|_| session.run_load(session.generate_write(WriteKind::Fragment))),
            )
            .await?;
            counts_before.push(count_fragments(&session).await? as f64);
            let body = json!({"table": CHURN_TABLE});
            let compact = async {
                let result = session.api.run_job("/v1/compact", &body).await;
                result.inspect_err(|error| eprintln!("{error:#}")).is_ok()
            };
            compactions.push(measure(Instant::now(), compact).await);
            counts_after.push(count_fragments(&session).await? as f64);
        }
        report.add_latency("compaction", &compactions);
        for (name, counts) in [("before", counts_before), ("after", counts_after)] {
            let counts = Distribution::new(counts);
            for (statistic, percent) in [("min", 0.0), ("median", 50.0), ("max", 100.0)] {
                report.add_number(
                    format!("{statistic}_fragments_{name}"),
                    counts.get_percentile(percent),
                );
            }
        }
        report.add_headlines(&[
            "compaction_count",
            "compaction_failures",
            "median_fragments_before",
            "median_fragments_after",
        ]);
        Ok(())
    })
    .await
}
