//! The black-box history checker.
//!
//! Clients record every request and answer while faults are injected. Afterwards the checker
//! replays the clients' own payloads in log order, and compares each answer with that replay.

mod client;
mod features;
mod history;
mod injector;
mod payloads;
mod promises;
mod recorder;
mod replay;
mod state;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::ValueEnum;
use futures::{StreamExt, stream};
use serde_json::json;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use self::client::Client;
pub(crate) use self::features::Feature;
use self::history::{Event, History, Operation};
pub(crate) use self::injector::{FaultRecord, Injector};
use self::payloads::Tables;
use self::recorder::{Recorder, Request};
use crate::api::Api;
use crate::cluster::{Cluster, ClusterOptions, Link};
use crate::dataset::mix_bits;
use crate::faults::ServerFault;
use crate::http::PROXY_TIMEOUT;
use crate::report::Report;
use crate::scenarios::parse_seconds;

/// Every request must be answered within 25 s; the rest is for the network and the scheduler.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(26);
/// After the last fault, each server must commit within this time.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(15);
const TAKEOVER_FAULTS: [ServerFault; 4] =
    [ServerFault::Kill, ServerFault::Pause, ServerFault::Isolate, ServerFault::DelayStoreResponses];
const SHORT_RETENTION_S: u64 = 6;
const FINAL_READ_COUNT: u64 = 100;

#[derive(Clone, Debug, clap::Args)]
pub(crate) struct CheckOptions {
    /// Seconds of load and faults.
    #[arg(long, default_value = "60", value_parser = parse_seconds)]
    duration: Duration,
    /// Clients that send commits, reads and status calls.
    #[arg(long = "clients", default_value_t = 48)]
    client_count: usize,
    /// Features to leave out; comma-separated.
    #[arg(long, value_enum, value_delimiter = ',')]
    without: Vec<Feature>,
    /// Inject no faults. Servers given by --server-urls never get any.
    #[arg(long)]
    no_faults: bool,
    /// Inject the emulator's faults into the store of --store-endpoint too.
    #[arg(long, conflicts_with = "no_faults")]
    store_faults: bool,
    /// Set the retention of the whole database to these seconds, so that collection deletes files
    /// [default: 6 for a database that this run creates, else unchanged].
    #[arg(long = "retention", value_parser = clap::value_parser!(u64).range(..=1_000_000))]
    retention_s: Option<u64>,
    /// Seed of the requests and the faults [default: random].
    #[arg(long)]
    seed: Option<u64>,
    /// Check this saved history instead of recording one.
    #[arg(long = "history")]
    history_path: Option<PathBuf>,
    #[command(flatten)]
    cluster: ClusterOptions,
}

pub(crate) async fn run_check(options: CheckOptions) -> Result<Report> {
    let mut report = Report::default();
    if let Some(path) = &options.history_path {
        let content =
            std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        add_verdict(&mut report, &serde_json::from_slice(&content)?);
        return Ok(report);
    }
    let seed = options.seed.unwrap_or_else(rand::random);
    eprintln!("seed {seed}");
    let links = [Link::FromClients, Link::FromPeers, Link::ToStore];
    let cluster = Arc::new(
        Cluster::start(&options.cluster, if options.no_faults { &[] } else { &links }).await?,
    );
    let mut checker = HistoryChecker::start(&cluster, seed).await?;
    let is_new_database = cluster.owns_servers() && options.cluster.store_url.is_none();
    let shortens_retention = is_new_database && !options.without.contains(&Feature::Maintenance);
    if let Some(retention_s) =
        options.retention_s.or(shortens_retention.then_some(SHORT_RETENTION_S))
    {
        checker.set_retention(retention_s).await?;
    }

    let stop = CancellationToken::new();
    let injector = Injector::new(&cluster, stop.clone());
    let has_server_faults = cluster.owns_servers() && !options.no_faults;
    let has_store_faults =
        options.store_faults || (has_server_faults && options.cluster.store_endpoint.is_none());
    let select_faults = |faults| if has_server_faults { faults } else { &[][..] };
    let features = Feature::list_except(&options.without);
    let run_clients = async {
        let stop_later = async {
            tokio::time::sleep(options.duration).await;
            stop.cancel();
        };
        tokio::join!(checker.run_clients(options.client_count, &features, &stop), stop_later);
        Ok(())
    };
    let inject_store_faults = async {
        if has_store_faults {
            injector.inject_store_faults(options.duration, mix_bits(seed ^ 3)).await?;
            tokio::time::sleep(injector::LATE_EFFECT_DELAY).await;
        }
        Ok(())
    };
    tokio::try_join!(
        run_clients,
        inject_store_faults,
        injector.inject_server_faults(select_faults(&TAKEOVER_FAULTS), 0.9, mix_bits(seed ^ 1)),
        injector.inject_server_faults(
            select_faults(ServerFault::value_variants()),
            0.4,
            mix_bits(seed ^ 2)
        ),
    )?;
    checker.check_recovery(&mut report).await;
    if cluster.owns_servers() {
        cluster.restart_all_servers().await?;
    }
    checker.finish(&injector.records.into_inner(), &mut report).await?;
    if features.contains(&Feature::Maintenance) {
        verify_store(&cluster, &mut report).await;
    }
    report.add("seed", seed);
    report.add_cluster(&cluster);
    Ok(report)
}

/// Runs the product's own verification, which also reads files that no client has read.
async fn verify_store(cluster: &Arc<Cluster>, report: &mut Report) {
    let api = Api::new(cluster.clone(), false);
    match api.run_job("/v1/verify", &json!({"all_branches": true})).await {
        Ok(job) if job["result"]["problems"] == json!([]) => {
            report.add("verified_fragments", job["result"]["fragment_count"].clone());
        }
        Ok(job) => report.violations.push(format!("damaged store: {job}")),
        Err(error) => report.violations.push(format!("damaged store: {error:#}")),
    }
}

/// Records a history on tables of its own, so other clients may use `main` at the same time.
pub(crate) struct HistoryChecker {
    recorder: Arc<Recorder>,
    seed: u64,
    retention_s: Option<u64>,
}

impl HistoryChecker {
    /// Creates the tables.
    pub(crate) async fn start(cluster: &Arc<Cluster>, seed: u64) -> Result<Self> {
        let run_id = format!("{:08x}", rand::random::<u32>());
        let recorder = Arc::new(Recorder {
            api: Api::new(cluster.clone(), false),
            tables: Tables::new(&run_id),
            write_id_prefix: format!("check-{run_id}-"),
            events: Default::default(),
            logs: Default::default(),
            first_version: Default::default(),
            observed_version: Default::default(),
            start: Instant::now(),
        });
        let checker = Self { recorder, seed, retention_s: None };
        let body = checker.recorder.tables.build_setup_commit();
        let version =
            checker.create_client("setup").commit_on_server(0, body, PROXY_TIMEOUT * 2).await;
        let describe_last_event =
            || checker.recorder.events.lock().last().map(Event::describe).unwrap_or_default();
        let version = version
            .with_context(|| format!("cannot create the tables: {}", describe_last_event()))?;
        checker.recorder.first_version.store(version, Ordering::Relaxed);
        Ok(checker)
    }

    async fn set_retention(&mut self, retention_s: u64) -> Result<()> {
        self.retention_s = Some(retention_s);
        let body = json!({"retention_s": retention_s});
        self.recorder.api.post::<serde_json::Value>("/v1/retention", &body).await.map(drop)
    }

    fn create_client(&self, name: &str) -> Client {
        Client::new(self.recorder.clone(), name.to_owned(), self.seed)
    }

    /// Runs `client_count` plain clients, and two for each of `features`, until `stop` is cancelled.
    pub(crate) async fn run_clients(
        &self,
        client_count: usize,
        features: &[Feature],
        stop: &CancellationToken,
    ) {
        let mut clients = JoinSet::new();
        for index in 0..client_count {
            clients
                .spawn(self.create_client(&format!("c{index}")).run_plain_operations(stop.clone()));
        }
        for (index, feature) in features.iter().chain(features).enumerate() {
            clients.spawn(
                self.create_client(&format!("f{index}"))
                    .run_feature_operations(*feature, stop.clone()),
            );
        }
        clients.join_all().await;
    }

    /// Requires that every server commits again, without a restart, once the faults have ended.
    pub(crate) async fn check_recovery(&self, report: &mut Report) {
        let commit_on_server = async |index| {
            let mut client = self.create_client(&format!("recovery{index}"));
            let row = json!({"id": "recovery", "value": index, "writer": "recovery"});
            let body = json!({"mutations": [{"op": "upsert", "table": self.recorder.tables.item, "row": row}]});
            let version = client.commit_on_server(index, body, RECOVERY_TIMEOUT).await;
            version.is_none().then(|| {
                format!("no progress: server {index} committed nothing in {RECOVERY_TIMEOUT:?}")
            })
        };
        let commits = (0..self.recorder.api.cluster.get_server_count()).map(commit_on_server);
        report.violations.extend(futures::future::join_all(commits).await.into_iter().flatten());
    }

    /// Reads old and latest versions once more, reads the logs, and checks the whole history.
    pub(crate) async fn finish(self, faults: &[FaultRecord], report: &mut Report) -> Result<()> {
        let recorder = &self.recorder;
        let (mut branches, mut pinned_versions) = (BTreeSet::new(), BTreeSet::new());
        for event in
            recorder.events.lock().iter().filter(|event| event.answer.get_version().is_some())
        {
            branches.insert(event.branch.clone());
            if let Operation::Maintenance { .. } = event.operation {
                pinned_versions.extend(event.answer.get_version());
            }
        }
        let first = recorder.first_version.load(Ordering::Relaxed);
        let last = recorder.observed_version.load(Ordering::Relaxed);
        let old_versions = (first..=last).step_by(((last - first) / FINAL_READ_COUNT + 1) as usize);
        let read_all_rows = |branch: &str, version, is_pinned| {
            Request::read(branch, version, is_pinned, recorder.tables.build_scans())
        };
        let mut requests: Vec<Request> =
            branches.iter().map(|branch| read_all_rows(branch, None, false)).collect();
        requests.extend(old_versions.map(|version| read_all_rows("main", Some(version), false)));
        requests.extend(
            pinned_versions.into_iter().map(|version| read_all_rows("main", Some(version), true)),
        );
        let read_until_final = async |request: Request| {
            for _ in 0..5 {
                if recorder.send(&request).await.is_final() {
                    return None;
                }
                tokio::time::sleep(Duration::from_secs(1)).await;
            }
            Some(format!("no progress: a final read of {} failed 5 times", request.branch))
        };
        let failures: Vec<_> =
            stream::iter(requests).map(read_until_final).buffer_unordered(16).collect().await;
        report.violations.extend(failures.into_iter().flatten());

        recorder.record_log("main").await?;
        for branch in branches.iter().filter(|branch| *branch != "main") {
            // A deleted fork has no log. If a live fork has none, its writes are reported as lost.
            let _ = recorder.record_log(branch).await;
        }
        let history = History {
            write_id_prefix: recorder.write_id_prefix.clone(),
            retention_s: self.retention_s,
            events: std::mem::take(&mut *recorder.events.lock()),
            logs: std::mem::take(&mut *recorder.logs.lock()),
        };
        if recorder.api.cluster.owns_servers() {
            report.violations.extend(find_late_answers(&history.events, faults, recorder.start));
        }
        add_counts(report, "fault", faults.iter().map(|fault| fault.name.clone()));
        report.add("faults", faults.len());
        add_verdict(report, &history);
        if !report.violations.is_empty() {
            save_history(&history, recorder.api.cluster.get_log_directory())?;
        }
        Ok(())
    }
}

/// Describes each request that a reachable server left unanswered for too long.
fn find_late_answers(events: &[Event], faults: &[FaultRecord], origin: Instant) -> Vec<String> {
    let is_late = |event: &&Event| {
        let [start, end] =
            [event.start_us, event.end_us].map(|time_us| origin + Duration::from_micros(time_us));
        let own_faults =
            faults.iter().filter(|fault| fault.unreachable_server == event.server_index);
        let overlaps = own_faults.map(|fault| {
            fault.interval.end.min(end).saturating_duration_since(fault.interval.start.max(start))
        });
        event.server_index.is_some() && end - start > ANSWER_TIMEOUT + overlaps.sum::<Duration>()
    };
    events
        .iter()
        .filter(is_late)
        .map(|event| format!("late answer: {}", event.describe()))
        .collect()
}

fn add_counts(report: &mut Report, prefix: &str, names: impl Iterator<Item = String>) {
    let mut counts = BTreeMap::<String, u64>::new();
    names.for_each(|name| *counts.entry(name).or_default() += 1);
    counts.into_iter().for_each(|(name, count)| report.add(format!("{prefix}_{name}"), count));
}

fn add_verdict(report: &mut Report, history: &History) {
    add_counts(report, "checked", history.events.iter().map(Event::get_category));
    report.add("checked_events", history.events.len());
    report.add("checked_versions", history.logs.values().map(Vec::len).sum::<usize>());
    report.add_headlines(&["checked_events", "checked_versions", "faults"]);
    report.violations.extend(promises::check_history(history));
}

fn save_history(history: &History, directory: &Path) -> Result<()> {
    let path = directory.join("history.json");
    std::fs::write(&path, serde_json::to_vec(history)?)
        .with_context(|| format!("cannot write {}", path.display()))
}
