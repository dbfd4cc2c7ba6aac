//! Agents that fork `main`, query and commit on the fork, merge in both directions, and delete it.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use hyper::Method;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;

use super::AgentOptions;
use super::queries::{Query, QueryRecord, QueryResponse, QueryRow};
use crate::api::{Exchange, Receipt, RetryPolicy};
use crate::dataset::{Dataset, Key};
use crate::http::encode_body;
use crate::open_loop::{Sample, Schedule, measure, run_open_loop};
use crate::report::Report;
use crate::session::{Session, WriteOutcome};
use crate::statistics::Outcome;
use crate::workload::{CHANGES_PER_NOTE, Change, Write};

const NOTES_QUERY: &str = "MATCH (n:AgentNote)-[e:NoteAbout]->(s) WHERE n.key IN $keys \
                           RETURN n.key, s.key, e.line ORDER BY n.key";

#[derive(Default)]
pub(super) struct AgentResult {
    is_complete: bool,
    /// The requests, each with the name of its figures.
    steps: Vec<(&'static str, Sample<bool>)>,
}

struct Agent {
    session: Arc<Session>,
    options: AgentOptions,
    policy: RetryPolicy,
    random: SmallRng,
    branch: String,
    /// The latest version of `branch`.
    version: u64,
    /// The version of `main` that `branch` equals, except for its notes.
    source_version: u64,
    result: AgentResult,
}

#[derive(Deserialize)]
struct LatestCommit {
    commits: [SourceCommit; 1],
}

#[derive(Deserialize)]
struct SourceCommit {
    source_version: Option<u64>,
}

/// Returns the rows of `NOTES_QUERY` after `changes`.
fn build_note_rows(dataset: &Dataset, changes: &[Change]) -> Vec<QueryRow> {
    let build_row = |change: &Change| {
        let Change::Upsert(group, member) = *change else { return None };
        let edge = dataset.build_row(group, member);
        Some(vec![edge.from?, edge.to?, Key::Integer(edge.line?)])
    };
    let mut rows: Vec<_> = changes.iter().filter_map(build_row).collect();
    rows.sort_unstable();
    rows
}

/// A method that returns `None` has recorded a failure or a violation, and the agent ends.
impl Agent {
    async fn run_steps(&mut self) -> Option<()> {
        let session = self.session.clone();
        let write = session.generate_notes_write();
        let changes = session.workload.generate_changes(write);
        let merges = self.random.random_ratio(self.options.merge_percent, 100);
        if !merges {
            // The verification then checks that `main` has none of the notes.
            session.record_write(write, WriteOutcome::Refused);
        }
        self.copy_main("fork", "/v1/branches", 1..=1).await?;
        for (index, note) in changes.chunks(CHANGES_PER_NOTE).enumerate() {
            if index > 0 {
                let factor = self.random.random_range(0.1..1.9);
                tokio::time::sleep(self.options.think_time.mul_f64(factor)).await;
            }
            self.run_query().await?;
            let body = session.workload.encode_commit(&self.branch, &format!("note-{index}"), note);
            self.send_write("fork_commit", Method::POST, "/v1/commit", body).await?;
        }
        if merges {
            // The merge makes no version if `main` has not changed.
            self.copy_main("merge_from_main", "/v1/merge", self.version..=self.version + 1).await?;
            self.run_query().await?;
        }
        self.verify_notes(&changes).await?;
        if merges {
            self.merge_into_main(write).await?;
        }
        let path = format!("/v1/branches?branch={}&write_id=delete&force={}", self.branch, !merges);
        self.send_write("fork_deletion", Method::DELETE, &path, Bytes::new()).await
    }

    async fn measure_step(
        &mut self,
        name: &'static str,
        request: impl Future<Output = Exchange>,
    ) -> Exchange {
        let sample = measure(Instant::now(), request).await;
        let is_success = sample.result.result.as_ref().is_ok_and(|response| response.is_success());
        self.result.steps.push((name, sample.with_result(is_success)));
        sample.result
    }

    async fn send_request<T: DeserializeOwned>(
        &mut self,
        name: &'static str,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Option<T> {
        let session = self.session.clone();
        let request = session.api.send(method, path, body, self.policy);
        let result = self.measure_step(name, request).await.result;
        let response = result.ok().filter(|response| !response.is_retryable())?;
        let add_violation = |error| {
            session.add_violation(format!("wrong answer: {name} of {}: {error:#}", self.branch))
        };
        response.parse().map_err(add_violation).ok()
    }

    /// Sends a write that must create the next version of the branch.
    async fn send_write(
        &mut self,
        name: &'static str,
        method: Method,
        path: &str,
        body: Bytes,
    ) -> Option<()> {
        let receipt = self.send_request(name, method, path, body).await?;
        self.accept_receipt(&receipt, self.version + 1..=self.version + 1);
        Some(())
    }

    fn accept_receipt(&mut self, receipt: &Receipt, expected_versions: RangeInclusive<u64>) {
        self.version = receipt.version;
        if !expected_versions.contains(&self.version) {
            self.session.add_violation(format!(
                "wrong version: {} of {} has {}, expected {expected_versions:?}",
                receipt.write_id, self.branch, self.version
            ));
        }
    }

    /// Forks or merges the latest version of `main`, and reads from the log which one that was.
    async fn copy_main(
        &mut self,
        name: &'static str,
        path: &str,
        expected_versions: RangeInclusive<u64>,
    ) -> Option<()> {
        let allowed_source_versions = self.session.get_allowed_versions(None);
        let body = encode_body(&json!({"branch": self.branch, "source": "main", "write_id": name}));
        let receipt = self.send_request(name, Method::POST, path, body).await?;
        self.accept_receipt(&receipt, expected_versions);
        let path = format!("/v1/log?branch={}&limit=1", self.branch);
        let LatestCommit { commits: [commit] } =
            self.send_request("fork_log", Method::GET, &path, Bytes::new()).await?;
        self.source_version = commit.source_version.unwrap_or(self.source_version);
        self.session.check_version(self.source_version, allowed_source_versions);
        Some(())
    }

    /// No query of the mix reads notes, so its answer must be that of `main` at `source_version`.
    async fn run_query(&mut self) -> Option<()> {
        let (session, branch) = (self.session.clone(), self.branch.clone());
        let query = Query::sample(&session.workload, &self.options.query_classes, &mut self.random);
        let request = query.send(&session, &branch, self.policy);
        let exchange = self.measure_step("fork_query", request).await;
        let record = query.parse_answer(&session, &exchange, self.version..=self.version)?;
        session.record_query(QueryRecord { version: self.source_version, ..record });
        Some(())
    }

    async fn verify_notes(&mut self, changes: &[Change]) -> Option<()> {
        let expected_rows = build_note_rows(&self.session.workload.dataset, changes);
        let keys: Vec<_> = expected_rows.iter().map(|row| &row[0]).collect();
        let body =
            json!({"branch": self.branch, "query": NOTES_QUERY, "parameters": {"keys": keys}});
        let QueryResponse { version, rows } =
            self.send_request("fork_query", Method::POST, "/v1/query", encode_body(&body)).await?;
        self.session.check_version(version, self.version..=self.version);
        if rows != expected_rows {
            self.session.add_violation(format!(
                "wrong rows: {} has the notes {rows:?}, expected {expected_rows:?}",
                self.branch
            ));
        }
        Some(())
    }

    async fn merge_into_main(&mut self, write: Write) -> Option<()> {
        let session = self.session.clone();
        let body = encode_body(&json!({"source": self.branch, "write_id": write.format_id()}));
        let request = session.api.send(Method::POST, "/v1/merge", body, self.policy);
        let exchange = self.measure_step("merge_into_main", request).await;
        session.record_exchange(write, exchange).is_success().then_some(())
    }
}

/// Starts an agent at each arrival. An agent sends its requests one after another.
pub(super) async fn run_agents(
    session: &Arc<Session>,
    options: &AgentOptions,
    schedule: Schedule,
    policy: RetryPolicy,
) -> Vec<Sample<AgentResult>> {
    let (session, options) = (session.clone(), options.clone());
    run_open_loop(schedule, move |seed| {
        let mut agent = Agent {
            session: session.clone(),
            options: options.clone(),
            policy,
            random: SmallRng::seed_from_u64(seed),
            branch: format!("agent-{seed:016x}"),
            version: 0,
            source_version: 0,
            result: AgentResult::default(),
        };
        async move {
            agent.result.is_complete = agent.run_steps().await.is_some();
            agent.result
        }
    })
    .await
}

pub(super) fn add_agents(report: &mut Report, agents: &[Sample<AgentResult>]) {
    if agents.is_empty() {
        return;
    }
    let mut samples_by_name = BTreeMap::<_, Vec<_>>::new();
    for agent in agents {
        for (index, (name, mut sample)) in agent.result.steps.iter().cloned().enumerate() {
            if index == 0 {
                // The latency of the fork runs from the agent's scheduled time.
                sample.latency += agent.lag;
            }
            samples_by_name.entry(name).or_default().push(sample);
        }
    }
    for (name, samples) in samples_by_name {
        report.add_latency(name, &samples);
    }
    report.add("failed_agents", agents.iter().filter(|agent| !agent.result.is_complete).count());
    report.add_headlines(&["failed_agents"]);
}
