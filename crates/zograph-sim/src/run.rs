//! One randomized run, and many of them in parallel.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout, timeout_at};
use zograph::ErrorCode;
use zograph::branches::OnConflict;

use crate::check::{check_collection, check_session, check_storage};
use crate::configuration::{Configuration, Topology};
use crate::environment::{Cluster, ProcessId, Report, Simulator, simulate};
use crate::faults::FaultInjector;
use crate::workload::{BRANCHES, Change, Request, Session, Step, run_client};

/// After healing, every server commits within this time. A request that a fault swallowed before
/// then may take its whole timeout of 10 s.
const RECOVERY_TIMEOUT: Duration = Duration::from_secs(15);

/// After healing, every client ends within this time, which allows for delays in the proxy.
const CALL_TIMEOUT: Duration = Duration::from_secs(600);

/// After the last call, all background work ends within this time.
const QUIESCENCE_TIMEOUT: Duration = Duration::from_secs(120);
const QUIET_PERIOD: Duration = Duration::from_secs(12);

/// The versions per branch that are read back at the end.
const SAMPLED_VERSION_COUNT: u64 = 12;

/// At most this many pairs of branches are merged at the end.
const MAX_FINAL_MERGE_COUNT: usize = 20;

/// The combined reports of many runs.
#[derive(Debug, Default)]
pub struct Summary {
    /// The violations of each failed seed.
    pub failures: BTreeMap<u64, Vec<String>>,
    pub event_counts: BTreeMap<String, u64>,
}

/// Runs the simulation that `seed` determines.
pub fn run_seed(seed: u64, topology: Topology) -> Report {
    simulate(seed, |simulator| run_scenario(simulator, topology))
}

/// Runs `seeds` on `thread_count` threads, and passes each report to `observer`.
pub fn run_seeds(
    seeds: Range<u64>,
    topology: Topology,
    thread_count: usize,
    observer: impl Fn(u64, &Report) + Sync,
) -> Summary {
    let (seeds, summary) = (Mutex::new(seeds), Mutex::new(Summary::default()));
    let take_seed = || seeds.lock().next();
    let run_worker = || {
        while let Some(seed) = take_seed() {
            let report = run_seed(seed, topology);
            observer(seed, &report);
            let mut summary = summary.lock();
            for (name, count) in report.event_counts {
                *summary.event_counts.entry(name).or_default() += count;
            }
            if !report.violations.is_empty() {
                summary.failures.insert(seed, report.violations);
            }
        }
    };
    std::thread::scope(|scope| (0..thread_count).for_each(|_| drop(scope.spawn(run_worker))));
    summary.into_inner()
}

async fn run_scenario(simulator: Simulator, topology: Topology) {
    let configuration = Configuration::generate(simulator.random(), topology);
    let Configuration { cluster, workload, faults, client_count, actions_per_client, duration } =
        configuration;
    tracing::info!(profile = ?cluster.profile, ?workload, ?faults, "configuration");
    let cluster = Cluster::start(simulator.clone(), cluster);
    let injector = FaultInjector::start(cluster.clone(), faults);
    let session = Session::start(cluster.clone(), workload).await;

    injector.start_episodes();
    let end = Instant::now() + duration;
    let start_client = |_| {
        simulator
            .spawn(ProcessId::ENVIRONMENT, run_client(session.clone(), actions_per_client, end))
    };
    let mut clients = futures::future::join_all((0..client_count).map(start_client));
    let have_clients_ended = timeout_at(end, &mut clients).await.is_ok();
    injector.heal().await;

    require_progress(&session).await;
    if !have_clients_ended && timeout(CALL_TIMEOUT, clients).await.is_err() {
        let calls = session.list_calls();
        let last = calls.iter().rfind(|call| call.outcome.is_none());
        return simulator
            .report_violation(format!("a call or a job never ends, possibly {last:?}"));
    }
    cluster.store.release_requests();
    require_quiescence(&cluster).await;
    // A takeover may still publish the intents of a crashed committer, so each branch gets one.
    for &branch in session
        .options
        .branches
        .iter()
        .filter(|branch| cluster.store.inspect_head(branch, |_| ()).is_some())
    {
        session.get_status(&cluster.choose_server(), branch, "last", false).await;
    }
    require_job_resolution(&session).await;
    check_storage(&session).await;
    if session.options.retention_s.is_some() {
        check_collection(&session).await;
        merge_all_pairs(&session).await;
    }
    check_session(&session, SAMPLED_VERSION_COUNT).await;
    cluster.count_protocol_events();
}

async fn require_progress(session: &Arc<Session>) {
    let simulator = &session.cluster.simulator;
    let deadline = Instant::now() + RECOVERY_TIMEOUT;
    let commit_through_server = |index| async move {
        let server = session.cluster.get_server(index);
        let write_id = format!("progress-{index}");
        let change = Change::Commit {
            guard: None,
            steps: vec![Step::IncrementBalance { id: 1, amount: 1 }],
        };
        while !matches!(
            session.write(&server, BRANCHES[0], &write_id, &change, None).await,
            Some(Ok(_))
        ) && Instant::now() <= deadline
        {
            sleep(Duration::from_millis(200)).await;
        }
        if Instant::now() > deadline {
            simulator.report_violation(format!(
                "server {index} did not commit within {RECOVERY_TIMEOUT:?} after healing"
            ));
        }
    };
    futures::future::join_all((0..session.cluster.count_servers()).map(commit_through_server))
        .await;
}

/// A job whose process is gone must not keep its write ID undecided.
async fn require_job_resolution(session: &Session) {
    if session.cluster.options.skips_clock_sample {
        sleep(session.cluster.get_max_clock_error() * 2).await;
    }
    for call in session.list_calls().into_iter().filter(|call| call.outcome.is_none()) {
        if let Request::Write { write_id, change } = &call.request
            && change.may_open_job()
        {
            let server = session.cluster.choose_server();
            let outcome = loop {
                match session.get_status(&server, call.branch, write_id, false).await {
                    // The committer's own merges can fill a tiny queue.
                    Some(Err(error)) if error.code == ErrorCode::Throttled => {
                        sleep(Duration::from_secs(1)).await
                    }
                    outcome => break outcome,
                }
            };
            if !matches!(outcome, Some(Ok(_))) {
                session
                    .cluster
                    .simulator
                    .report_violation(format!("the status of {call:?} is {outcome:?}"));
            }
        }
    }
}

/// Uses the merge bases that the last collection has left. Each merge runs in a new process, which
/// has cached no base, and the check of the history judges its outcome.
async fn merge_all_pairs(session: &Session) {
    let store = &session.cluster.store;
    let mut branches = Vec::from(session.options.branches);
    branches.retain(|branch| store.get_version(branch) > 0);
    let mut pairs = Vec::new();
    for &branch in &branches {
        pairs.extend(
            branches.iter().filter(|&&other| other != branch).map(|&other| (branch, other)),
        );
    }
    for _ in 0..pairs.len().min(MAX_FINAL_MERGE_COUNT) {
        let (branch, source) = pairs.swap_remove(session.random().sample_index(pairs.len()));
        let version = store.get_version(source);
        let change = Change::Merge { source, version, on_conflict: OnConflict::Source };
        let server = session.cluster.start_batch_process();
        session.write(&server, branch, &format!("last-merge-{source}"), &change, None).await;
    }
}

/// An idle database must cost no requests.
async fn require_quiescence(cluster: &Cluster) {
    let deadline = Instant::now() + QUIESCENCE_TIMEOUT;
    while Instant::now() < deadline {
        let request_count = cluster.store.get_request_count();
        sleep(QUIET_PERIOD).await;
        if cluster.store.get_request_count() == request_count {
            return;
        }
    }
    cluster.simulator.report_violation(format!(
        "the servers still send requests after {QUIESCENCE_TIMEOUT:?} without a call"
    ));
}
