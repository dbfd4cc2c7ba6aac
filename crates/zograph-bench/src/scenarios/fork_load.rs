//! Forks, traffic on them and their merges, each open-loop and in turn, beside commits on `main`.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::{StreamExt, TryStreamExt, stream};
use hyper::Method;
use parking_lot::Mutex;
use serde_json::json;

use super::branches::Fork;
use super::{DEFAULT_WARM_UP, parse_rate, parse_seconds, run_beside_commits, warm_up};
use crate::api::{ReadResponse, Receipt, RetryPolicy};
use crate::dataset::JsonRow;
use crate::http::encode_body;
use crate::meter::Meter;
use crate::open_loop::{Sample, run_open_loop};
use crate::report::Report;
use crate::session::{PAGE_SIZE, ReadKind, Session, SessionOptions, WriteOutcome};
use crate::workload::{Write, WriteKind};

const SETUP_CONCURRENCY: usize = 64;

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct ForkLoadOptions {
    /// The mean number of forks of `main` that the `fork` phase creates.
    #[arg(long = "forks", default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..))]
    fork_count: u32,
    /// Forks per second. A million makes them simultaneous.
    #[arg(long, default_value = "500", value_parser = parse_rate)]
    fork_rate: f64,
    /// Reads per second of random forks, in the `traffic` phase.
    #[arg(long, default_value = "20000", value_parser = parse_rate)]
    fork_read_rate: f64,
    /// Commits per second on random forks, in the `traffic` phase.
    #[arg(long, default_value = "1000", value_parser = parse_rate)]
    fork_commit_rate: f64,
    /// Merges per second of six rows into `main`, in the `merge` phase. Each needs a fork of its own.
    #[arg(long, default_value = "100", value_parser = parse_rate)]
    merge_rate: f64,
    /// Small commits per second on `main`, in all phases.
    #[arg(long, default_value = "1000", value_parser = parse_rate)]
    commit_rate: f64,
    /// Seconds of the phases `baseline`, `traffic` and `merge`.
    #[arg(long, default_value = "20", value_parser = parse_seconds)]
    duration: Duration,
    #[command(flatten)]
    session: SessionOptions,
}

/// A fork that equals `source_version` of `main`, except for `notes` once it has a commit.
struct AgentBranch {
    name: String,
    source_version: u64,
    notes: Write,
    /// The acknowledged versions.
    versions: Mutex<BTreeSet<u64>>,
}

impl AgentBranch {
    async fn commit_notes(&self, session: &Session, seed: u64) -> Result<()> {
        let changes = session.workload.generate_changes(self.notes);
        let body = session.workload.encode_commit(&self.name, &format!("{seed:x}"), &changes);
        let previous_version = self.get_last_version();
        let Receipt { version, .. } = session.api.post_bytes("/v1/commit", body).await?;
        let is_new = self.versions.lock().insert(version) && version > previous_version;
        ensure!(is_new, "{} gave version {version} after {previous_version}", self.name);
        Ok(())
    }

    fn get_last_version(&self) -> u64 {
        self.versions.lock().last().copied().unwrap_or(1)
    }

    /// No read covers notes, so the verification compares its rows with those of `main`.
    async fn read_rows(&self, session: &Session, seed: u64) -> Result<()> {
        let group = session.choose_group(ReadKind::Mixed, false, seed);
        let request = session.workload.dataset.build_read_request(group, PAGE_SIZE);
        let allowed_versions = self.get_last_version()..=u64::MAX;
        let body = json!({"branch": self.name, "requests": [request]});
        let response: ReadResponse<JsonRow> = session.api.post("/v1/read", &body).await?;
        session.check_version(response.version, allowed_versions);
        let rows = &response.results.first().context("a read has no result")?.rows;
        session.record_rows(group, self.source_version, rows);
        Ok(())
    }

    async fn merge_into_main(&self, session: &Session) -> Result<()> {
        let body = encode_body(&json!({"source": self.name, "write_id": self.notes.format_id()}));
        let request = session.api.send(Method::POST, "/v1/merge", body, RetryPolicy::default());
        let outcome = session.record_exchange(self.notes, request.await).outcome;
        ensure!(matches!(outcome, WriteOutcome::Committed(_)), "{} was not merged", self.name);
        Ok(())
    }
}

struct Run {
    session: Arc<Session>,
    options: ForkLoadOptions,
    report: Report,
}

impl Run {
    /// Runs `work` beside the commits on `main`, and reports their latency and the usage.
    async fn measure_phase<T>(&mut self, name: &str, work: impl Future<Output = T>) -> T {
        let (session, mut figures) = (&self.session, Report::default());
        let meter = Meter::start(session.cluster()).await;
        let (output, writes) =
            run_beside_commits(session, WriteKind::Small, self.options.commit_rate, work).await;
        meter.finish(session.cluster(), "main_commit", writes.len(), &mut figures).await;
        self.report.add_latency(&format!("{name}_phase_main_commit"), &writes);
        self.report.add_prefixed_figures(&format!("{name}_phase_"), figures);
        output
    }

    /// Runs `steps` unmeasured, while `main` stays busy.
    async fn run_setup<T>(
        &self,
        steps: impl Iterator<Item = impl Future<Output = Result<T>>>,
    ) -> Result<Vec<T>> {
        let work = stream::iter(steps).buffered(SETUP_CONCURRENCY).try_collect();
        run_beside_commits(&self.session, WriteKind::Small, self.options.commit_rate, work).await.0
    }

    /// Reports `samples`, and returns their results or the first error.
    fn add_stream<T>(&mut self, name: &str, samples: Vec<Sample<Result<T>>>) -> Result<Vec<T>> {
        let timings = samples.iter().map(|sample| sample.with_result(sample.result.is_ok()));
        self.report.add_stream(name, &Vec::from_iter(timings));
        samples.into_iter().map(|sample| sample.result).collect()
    }

    async fn create_forks(&mut self) -> Result<Arc<[AgentBranch]>> {
        let ForkLoadOptions { fork_count, fork_rate, .. } = self.options;
        let duration = Duration::from_secs_f64(f64::from(fork_count) / fork_rate);
        let session = self.session.clone();
        let forks = run_open_loop(session.create_schedule(fork_rate, duration), move |_| {
            let session = session.clone();
            async move { Fork::send_creation(&session).await }
        });
        let forks = self.measure_phase("fork", forks).await;
        let (forks, session) = (self.add_stream("fork", forks)?, &self.session);
        ensure!(!forks.is_empty(), "no fork has arrived; raise --forks");
        let describe_fork = async |fork: Fork| {
            let source_version = fork.read_source_version(session).await?;
            let (notes, versions) = (session.generate_notes_write(), Mutex::default());
            Ok(AgentBranch { name: fork.name, source_version, notes, versions })
        };
        Ok(self.run_setup(forks.into_iter().map(describe_fork)).await?.into())
    }

    async fn run_traffic(&mut self, forks: &Arc<[AgentBranch]>) -> Result<()> {
        let run_stream = |rate, is_commit| {
            let (session, forks) = (self.session.clone(), forks.clone());
            run_open_loop(session.create_schedule(rate, self.options.duration), move |seed| {
                let (session, forks) = (session.clone(), forks.clone());
                async move {
                    let fork = &forks[seed as usize % forks.len()];
                    match is_commit {
                        true => fork.commit_notes(&session, seed).await,
                        false => fork.read_rows(&session, seed).await,
                    }
                }
            })
        };
        let reads = run_stream(self.options.fork_read_rate, false);
        let commits = run_stream(self.options.fork_commit_rate, true);
        let traffic = futures::future::join(reads, commits);
        let (reads, commits) = self.measure_phase("traffic", traffic).await;
        self.add_stream("fork_read", reads).and(self.add_stream("fork_commit", commits)).map(drop)
    }

    async fn merge_forks(&mut self, forks: &Arc<[AgentBranch]>) -> Result<()> {
        let ForkLoadOptions { merge_rate, duration, .. } = self.options;
        // The number of Poisson arrivals stays within six standard deviations.
        let mean_count = merge_rate * duration.as_secs_f64();
        let max_count = (mean_count + 6.0 * mean_count.sqrt()).ceil() as usize;
        let sources = forks.get(..max_count);
        let sources = sources.with_context(|| format!("the merges need {max_count} forks"))?;
        self.run_setup(sources.iter().map(|fork| fork.commit_notes(&self.session, 0))).await?;
        let (session, sources) = (self.session.clone(), forks.clone());
        let next_index = AtomicUsize::new(0);
        let merges = run_open_loop(session.create_schedule(merge_rate, duration), move |_| {
            let index = next_index.fetch_add(1, Ordering::Relaxed) % max_count;
            let (session, sources) = (session.clone(), sources.clone());
            async move { sources[index].merge_into_main(&session).await }
        });
        let merges = self.measure_phase("merge", merges).await;
        // The verification then checks that `main` has none of their notes.
        for fork in forks.iter().skip(merges.len()) {
            self.session.record_write(fork.notes, WriteOutcome::Refused);
        }
        self.add_stream("merge", merges).map(drop)
    }

    async fn run_phases(&mut self) -> Result<()> {
        self.measure_phase("baseline", tokio::time::sleep(self.options.duration)).await;
        let forks = self.create_forks().await?;
        if self.options.fork_read_rate + self.options.fork_commit_rate > 0.0 {
            self.run_traffic(&forks).await?;
        }
        if self.options.merge_rate > 0.0 {
            self.merge_forks(&forks).await?;
        }
        Ok(())
    }
}

pub(crate) async fn run_fork_load(options: ForkLoadOptions) -> Result<Report> {
    ensure!(options.fork_rate >= 1.0, "--fork-rate must be at least 1");
    let peak_rate = options.commit_rate + options.fork_read_rate + options.fork_commit_rate;
    let session = Session::start(&options.session, &[], peak_rate).await?;
    warm_up(&session, WriteKind::Small, options.commit_rate, 0.0, DEFAULT_WARM_UP).await;
    let mut run = Run { session, options, report: Report::default() };
    if let Err(error) = run.run_phases().await {
        run.report.violations.push(format!("failed operation: {error:#}"));
    }
    run.session.finish(run.report).await
}
