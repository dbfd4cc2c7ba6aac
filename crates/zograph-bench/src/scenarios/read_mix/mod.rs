//! Steady commits on `main` beside a mix of reads, whose rate changes from period to period.

mod requests;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use clap::ValueEnum;
use serde_json::Value;

use self::requests::{MixClient, RequestKind};
use super::{add_writes, parse_rate, parse_seconds, wait_for_start};
use crate::api::RetryPolicy;
use crate::meter::Meter;
use crate::open_loop::{Sample, run_open_loop};
use crate::report::Report;
use crate::session::{Session, SessionOptions, WriteResult};
use crate::statistics::{Distribution, select_scheduled, to_ms};
use crate::workload::WriteKind;

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct ReadMixOptions {
    /// Offered commits per second, in every period.
    #[arg(long, default_value = "1000", value_parser = parse_rate)]
    rate: f64,
    /// Offered reads per second in each period; comma-separated.
    #[arg(long = "read-rates", default_value = "0,30000", value_delimiter = ',', value_parser = parse_rate)]
    read_rates: Vec<f64>,
    /// Seconds of each period.
    #[arg(long, default_value = "20", value_parser = parse_seconds)]
    duration: Duration,
    /// KIND=PERCENT of old, query, hot, uniform, log, diff, large, fork or merge; comma-separated.
    /// The other reads are points and pages of the latest version.
    #[arg(long = "mix", default_value = "old=1,query=0.5", value_delimiter = ',', value_parser = parse_share)]
    shares: Vec<(RequestKind, f64)>,
    /// An old version is one of this many latest versions.
    #[arg(long = "old-versions", default_value_t = 100_000)]
    old_version_count: u64,
    /// Seconds of CPU of a query, on the first server.
    #[arg(long, default_value = "0.05", value_parser = parse_seconds)]
    query_cpu: Duration,
    /// The `query_steps` of an earlier run, in place of the calibration for --query-cpu.
    #[arg(long)]
    query_steps: Option<u64>,
    /// Resend a refused read after its Retry-After, which adds to the offered rate.
    #[arg(long)]
    resend_refused: bool,
    /// Unix time in seconds at which the first period starts, so that several generators agree.
    #[arg(long)]
    start_time: Option<u64>,
    /// Print the latencies of each second to stderr.
    #[arg(long)]
    timeline: bool,
    #[command(flatten)]
    session: SessionOptions,
}

/// The kind of a read, and the time of its answer if it succeeded.
type ReadSample = Sample<(RequestKind, Option<Instant>)>;

fn parse_share(text: &str) -> Result<(RequestKind, f64)> {
    let (name, percent) = text.split_once('=').context("expected KIND=PERCENT")?;
    let kind = RequestKind::from_str(name, false).map_err(|error| anyhow!(error))?;
    let percent: f64 = percent.parse()?;
    ensure!((0.0..=100.0).contains(&percent), "a percentage must be between 0 and 100");
    Ok((kind, percent))
}

/// The latencies of the successful `reads` by kind, and the number of all `reads` of that kind.
fn group_latencies(reads: &[ReadSample]) -> BTreeMap<RequestKind, (Vec<f64>, usize)> {
    let mut groups = BTreeMap::<_, (Vec<f64>, usize)>::new();
    for Sample { scheduled, result: (kind, answer_time), .. } in reads {
        let (latencies, count) = groups.entry(*kind).or_default();
        latencies.extend(answer_time.map(|time| to_ms(time - *scheduled)));
        *count += 1;
    }
    groups
}

fn add_reads(report: &mut Report, period: &str, reads: &[ReadSample], duration: Duration) {
    for (kind, (latencies, count)) in group_latencies(reads) {
        let name = format!("{period}_{}", format!("{kind:?}").to_lowercase());
        report.add_number(format!("{name}_per_s"), latencies.len() as f64 / duration.as_secs_f64());
        let failure_percent = (count - latencies.len()) as f64 * 100.0 / count as f64;
        report.add_number(format!("{name}_refused_percent"), failure_percent);
        report.add_distribution(&name, &Distribution::new(latencies));
    }
    let lag = Distribution::new(reads.iter().map(|read| to_ms(read.lag)));
    report.add_number(format!("{period}_read_generator_lag_p99_ms"), lag.get_percentile(99.0));
    let headlines = ["per_s", "refused_percent", "p99_ms"].map(|it| format!("{period}_cheap_{it}"));
    report.add_headlines(&headlines.each_ref().map(String::as_str));
}

fn print_timeline(writes: &[Sample<WriteResult>], reads: &[ReadSample], run: Range<Instant>) {
    eprintln!("second commit_p50 commit_max answered refused cheap_p50 cheap_p99");
    for second in 0..(run.end - run.start).as_secs() {
        let [start, end] = [second, second + 1].map(|it| run.start + Duration::from_secs(it));
        let commits = Distribution::from_samples(select_scheduled(writes, start..end));
        let mut groups = group_latencies(select_scheduled(reads, start..end));
        let (latencies, count) = groups.remove(&RequestKind::Cheap).unwrap_or_default();
        let (answered_count, cheap) = (latencies.len(), Distribution::new(latencies));
        eprintln!(
            "{second:6} {:10.0} {:10.0} {answered_count:8} {:7} {:9.0} {:9.0}",
            commits.get_percentile(50.0),
            commits.get_percentile(100.0),
            count - answered_count,
            cheap.get_percentile(50.0),
            cheap.get_percentile(99.0),
        );
    }
}

pub(crate) async fn run_read_mix(options: ReadMixOptions) -> Result<Report> {
    let total_percent: f64 = options.shares.iter().map(|(_, percent)| percent).sum();
    ensure!(total_percent <= 100.0, "the percentages of --mix add up to {total_percent}");
    let ReadMixOptions { rate, duration, ref read_rates, .. } = options;
    let peak_rate = rate + read_rates.iter().copied().fold(0.0, f64::max);
    let session = Session::start(&options.session, &[], peak_rate).await?;
    let client = MixClient::new(&session, &options).await?;
    wait_for_start(options.start_time, Duration::ZERO).await?;
    let start = Instant::now();
    let get_period_start = |index: usize| start + duration * index as u32;
    let run_period = async |(index, &read_rate): (usize, &f64)| {
        tokio::time::sleep_until(get_period_start(index).into()).await;
        let client = client.clone();
        let reads = run_open_loop(session.create_schedule(read_rate, duration), move |seed| {
            let client = client.clone();
            async move { client.send_request(seed).await }
        });
        let count_followers = async {
            tokio::time::sleep(duration * 9 / 10).await;
            let roles: Value = session.api.get("/v1/roles").await.ok()?;
            roles["followers"].as_array().map(Vec::len)
        };
        tokio::join!(reads, count_followers)
    };
    let meter = Meter::start(session.cluster()).await;
    let write_schedule = session.create_schedule(rate, duration * read_rates.len() as u32);
    let (writes, periods) = tokio::join!(
        session.run_writes(WriteKind::Small, write_schedule, RetryPolicy::default()),
        futures::future::join_all(read_rates.iter().enumerate().map(run_period)),
    );

    let mut report = Report::default();
    report.add("query_steps", client.get_query_step_count());
    let mut all_reads = Vec::new();
    for (index, (reads, follower_count)) in periods.into_iter().enumerate() {
        let period = format!("period_{}", index + 1);
        let interval = get_period_start(index)..get_period_start(index + 1);
        if rate > 0.0 {
            report.add_latency(&format!("{period}_commit"), select_scheduled(&writes, interval));
        }
        add_reads(&mut report, &period, &reads, duration);
        report.add(format!("{period}_followers"), follower_count);
        all_reads.extend(reads);
    }
    add_writes(&mut report, "commit", &writes);
    if options.timeline {
        all_reads.sort_by_key(|read| read.scheduled);
        print_timeline(&writes, &all_reads, start..get_period_start(read_rates.len()));
    }
    meter.finish(session.cluster(), "request", writes.len() + all_reads.len(), &mut report).await;
    session.finish(report).await
}
