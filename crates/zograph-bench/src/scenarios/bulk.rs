//! Bulk work: a load under commits, and the first import followed by a full compaction.

use std::time::Instant;

use anyhow::Result;
use serde_json::json;

use super::{parse_rate, run_under_commits};
use crate::dataset::populate::LoadResult;
use crate::meter::Meter;
use crate::report::Report;
use crate::session::{Session, SessionOptions};
use crate::statistics::Distribution;
use crate::workload::WriteKind;

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct LoadOptions {
    /// Rows of each load: one fifth are new symbols, and the rest are their calls.
    #[arg(long = "rows", default_value_t = 2_000_000, value_parser = clap::value_parser!(u32).range(5..=100_000_000))]
    row_count: u32,
    /// Loads to measure, one after another.
    #[arg(long = "loads", default_value_t = 3)]
    load_count: usize,
    /// Concurrent small commits per second.
    #[arg(long, default_value = "100", value_parser = parse_rate)]
    commit_rate: f64,
    #[command(flatten)]
    session: SessionOptions,
}

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct ImportOptions {
    /// Generate the CSV input into pipes during the import, instead of into files before it. This
    /// needs no disk space (files take 170 bytes per row), but the generator competes for cores.
    #[arg(long)]
    pipes: bool,
    #[command(flatten)]
    session: SessionOptions,
}

/// Reports the duration and the resource usage of `zograph load` processes.
pub(super) fn add_loads(report: &mut Report, name: &str, loads: &[LoadResult]) {
    let collect =
        |get_value: fn(&LoadResult) -> f64| Distribution::new(loads.iter().map(get_value));
    let seconds = collect(|load| load.duration.as_secs_f64());
    let rates = collect(|load| load.row_count as f64 / load.duration.as_secs_f64());
    report.add(format!("{name}_rows"), loads.iter().map(|load| load.row_count).sum::<u64>());
    report.add_number(format!("{name}_median_s"), seconds.get_percentile(50.0));
    for (suffix, value) in [
        ("max_s", seconds.get_percentile(100.0)),
        ("rows_per_s", rates.get_percentile(50.0)),
        ("cpu_s", collect(|load| load.usage.cpu_seconds).get_percentile(50.0)),
        ("peak_mib", collect(|load| load.usage.peak_memory_mib).get_percentile(100.0)),
    ] {
        report.add_number(format!("{name}_{suffix}"), value);
        report.add_headlines(&[&format!("{name}_{suffix}")]);
    }
}

pub(crate) async fn run_load(options: LoadOptions) -> Result<Report> {
    let session = Session::start(&options.session, &[], options.commit_rate).await?;
    run_under_commits(&session, WriteKind::Small, options.commit_rate, async |report| {
        let mut loads = Vec::new();
        for _ in 0..options.load_count {
            let write = session.generate_write(WriteKind::Load { row_count: options.row_count });
            loads.push(session.run_load(write).await?);
        }
        add_loads(report, "load", &loads);
        Ok(())
    })
    .await
}

pub(crate) async fn run_import(options: ImportOptions) -> Result<Report> {
    let session = Session::connect(&options.session, &[], 0.0).await?;
    run_under_commits(&session, WriteKind::Small, 0.0, async |report| {
        let import = session.import_dataset(options.pipes).await?;
        let row_count = import.row_count;
        add_loads(report, "import", &[import]);
        if let Some(statistics) = session.cluster().store.read_statistics().await {
            report.add_number(
                "stored_bytes_per_row",
                statistics.stored_bytes as f64 / row_count as f64,
            );
        }
        session.run_load(session.generate_write(WriteKind::Scatter)).await?;
        let (meter, start) = (Meter::start(session.cluster()).await, Instant::now());
        let job = session.api.run_job("/v1/compact", &json!({})).await?;
        let duration_s = start.elapsed().as_secs_f64();
        report.add_number("compaction_s", duration_s);
        report.add("compaction_result", job["result"].clone());
        // The job counts an edge once per direction.
        let entry_count = job["result"]["input_row_count"].as_u64().unwrap_or_default();
        report.add_number("compaction_entries_per_s", entry_count as f64 / duration_s);
        meter.finish(session.cluster(), "entry", entry_count as usize, report).await;
        report.add_headlines(&["compaction_s", "compaction_entries_per_s"]);
        Ok(())
    })
    .await
}
