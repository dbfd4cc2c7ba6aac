//! Runs the clients, completes their history and reports its violations.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use serde_json::json;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use super::client::Client;
use super::features::Feature;
use super::history::{Event, History, Operation};
use super::injector::FaultRecord;
use super::payloads::Tables;
use super::promises::check_history;
use super::recorder::{Recorder, Request};
use crate::api::Api;
use crate::cluster::Cluster;
use crate::http::PROXY_TIMEOUT;
use crate::report::Report;

/// Every request must be answered within 25 s; the rest is for the network and the scheduler.
const ANSWER_TIMEOUT: Duration = Duration::from_secs(26);
/// After the last fault, each server must commit within this time.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(15);
const FINAL_READ_COUNT: u64 = 100;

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

    pub(super) async fn set_retention(&mut self, retention_s: u64) -> Result<()> {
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
pub(super) fn find_late_answers(
    events: &[Event],
    faults: &[FaultRecord],
    origin: Instant,
) -> Vec<String> {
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

pub(super) fn add_verdict(report: &mut Report, history: &History) {
    add_counts(report, "checked", history.events.iter().map(Event::get_category));
    report.add("checked_events", history.events.len());
    report.add("checked_versions", history.logs.values().map(Vec::len).sum::<usize>());
    report.add_headlines(&["checked_events", "checked_versions", "faults"]);
    report.violations.extend(check_history(history));
}

fn save_history(history: &History, directory: &Path) -> Result<()> {
    let path = directory.join("history.json");
    std::fs::write(&path, serde_json::to_vec(history)?)
        .with_context(|| format!("cannot write {}", path.display()))
}
