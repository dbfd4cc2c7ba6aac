//! Open-loop reads with warm caches.

use std::time::Duration;

use anyhow::Result;

use super::{parse_rate, parse_seconds, run_under_commits};
use crate::api::RetryPolicy;
use crate::meter::Meter;
use crate::report::Report;
use crate::session::{ReadKind, Session, SessionOptions};
use crate::workload::WriteKind;

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct ReadsOptions {
    /// Offered reads per second.
    #[arg(long, default_value = "2000", value_parser = parse_rate)]
    rate: f64,
    /// Measured seconds.
    #[arg(long, default_value = "20", value_parser = parse_seconds)]
    duration: Duration,
    /// Seconds of the same reads before the measurement.
    #[arg(long, default_value = "10", value_parser = parse_seconds)]
    warm_up: Duration,
    /// What each read asks for.
    #[arg(long, value_enum, default_value = "point")]
    kind: ReadKind,
    /// Read one stated version instead of the latest.
    #[arg(long)]
    stated_version: bool,
    /// Concurrent small commits per second.
    #[arg(long, default_value = "100", value_parser = parse_rate)]
    commit_rate: f64,
    #[command(flatten)]
    session: SessionOptions,
}

pub(crate) async fn run_reads(options: ReadsOptions) -> Result<Report> {
    let session = Session::start(&options.session, &[], options.rate + options.commit_rate).await?;
    run_under_commits(&session, WriteKind::Small, options.commit_rate, async |report| {
        let version =
            if options.stated_version { Some(session.read_latest_version().await?) } else { None };
        let read_for = |duration| {
            let schedule = session.create_schedule(options.rate, duration);
            session.run_reads(options.kind, version, schedule, RetryPolicy::default())
        };
        read_for(options.warm_up).await;
        let meter = Meter::start(session.cluster()).await;
        let reads = read_for(options.duration).await;
        report.add_stream("read", &reads);
        meter.finish(session.cluster(), "read", reads.len(), report).await;
        if let Some(cpu_us) = report.get_number("server_cpu_us_per_read") {
            report.add_number("reads_per_server_core_second", 1e6 / cpu_us);
            report.add_headlines(&["reads_per_server_core_second"]);
        }
        Ok(())
    })
    .await
}
