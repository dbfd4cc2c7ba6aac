//! `zograph check-store`.

use anyhow::{Result, ensure};
use clap::Args;
use zograph::Error;
use zograph_store::ConformanceReport;

use super::target::StoreArguments;
use crate::output::{Output, format_table};

#[derive(Args)]
pub(super) struct CheckStoreArguments {
    #[command(flatten)]
    store_arguments: StoreArguments,
    /// Print the result, and errors on stderr, as JSON
    #[arg(long)]
    pub(super) json: bool,
}

pub(super) async fn check_store(mut arguments: CheckStoreArguments, output: Output) -> Result<()> {
    // With this option, the client of an abandoned put would not disconnect.
    arguments.store_arguments.allow_non_atomic_puts = false;
    let store = arguments.store_arguments.open_store().await?;
    let report = store.check_conformance().await.map_err(Error::from_open_failure)?;
    // A closed stdout must not hide the exit code of an unsafe store.
    let print_result = output.print_value(&report, format_report);
    ensure!(report.problems.is_empty(), "the store is unsafe for zograph");
    print_result
}

fn format_report(report: &ConformanceReport) -> String {
    let rows = report.latencies.iter().map(|(operation, latency)| {
        let [p50, max] = [latency.p50_ms, latency.max_ms].map(|ms| format!("{ms:.1} ms"));
        vec![operation.replace('_', " "), p50, max]
    });
    let mut lines = vec![format_table(&["REQUEST", "P50", "MAX"], rows)];
    if report.is_versioned {
        lines.push("warning: the bucket is versioned, so it keeps every overwritten head".into());
    }
    lines.extend(report.problems.iter().map(|problem| format!("problem: {problem}")));
    if report.problems.is_empty() {
        lines.push("conditional puts, reads after writes and listings passed".into());
    }
    lines.join("\n")
}
