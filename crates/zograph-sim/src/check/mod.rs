//! Checks a history against the logs of its branches and a model of the graph.
//!
//! The log supplies only the order of the commits. Their effects come from the clients' own
//! payloads, replayed on the model.

mod conflicts;
mod coverage;
mod merge;
mod merge_orders;
mod model;
mod outcomes;
mod partial_merges;
mod promises;
mod queries;
mod reads;
mod refusals;
mod storage;
mod tables;
mod timeline;

use std::collections::BTreeMap;

use zograph::ErrorCode;
use zograph_commit::LogEntry;

pub use storage::{check_collection, check_storage};

use crate::environment::Server;
use crate::workload::{Action, BRANCHES, Query, Session, Table};
use timeline::Timelines;

/// Reads the logs and up to `sample_count` versions per branch through a new process, and then
/// checks the whole history. The faults must have ended, and every call too.
pub async fn check_session(session: &Session, sample_count: u64) {
    let simulator = &session.cluster.simulator;
    let server = session.cluster.start_batch_process();
    let mut logs = BTreeMap::new();
    for &branch in session.options.branches {
        match read_log(&server, branch).await {
            Ok(log) => logs.insert(branch, log),
            Err(error) => {
                return simulator
                    .report_violation(format!("cannot read the log of {branch}: {error}"));
            }
        };
        let last = session.cluster.store.get_version(branch);
        let first = if branch == BRANCHES[0] { 2 } else { 1 };
        let versions = (first..=last).rev().step_by((last / sample_count + 1) as usize);
        let pins = session.list_pins().into_iter().filter(|pin| pin.0 == branch);
        for version in versions.chain(pins.map(|pin| pin.1)) {
            let outcome = session.read(&server, branch, Some(version), None).await;
            if outcome.is_none_or(|outcome| {
                outcome.is_err_and(|error| error.code == ErrorCode::Unavailable)
            }) {
                simulator.report_violation(format!("cannot read {branch} at version {version}"));
            }
            // This table is often dropped, so the latest version rarely has its index.
            if session.has_action(Action::AlterIndex) && session.has_action(Action::WriteNotes) {
                let query = Query::Select { table: Table::Note, column: "label", min: -1000 };
                session.run_query(&server, branch, Some(version), query).await;
            }
        }
        query_indexes(session, &server, branch).await;
    }
    check_history(session, &logs);
}

/// Reads the latest version through every index that it may have.
async fn query_indexes(session: &Session, server: &Server, branch: &'static str) {
    let version = session.cluster.store.get_version(branch);
    if version == 0 || !session.has_action(Action::AlterIndex) {
        return;
    }
    let selections = Table::ALL.into_iter().flat_map(|table| {
        let select = move |&column| Query::Select { table, column, min: -1000 };
        table.list_columns().iter().map(select)
    });
    for query in Vec::from_iter(selections.chain([Query::ListIndexes])) {
        session.run_query(server, branch, Some(version), query).await;
    }
}

/// Requires that the logs, replayed on the model, explain every call.
fn check_history(session: &Session, logs: &BTreeMap<&'static str, Vec<LogEntry>>) {
    let (simulator, calls) = (&session.cluster.simulator, session.list_calls());
    let timelines = match Timelines::new(session).replay_logs(&calls, logs) {
        Ok(timelines) => timelines,
        Err(message) => return simulator.report_violation(message),
    };
    let violations = promises::check_calls(session, &calls, &timelines);
    if violations.is_empty() {
        coverage::count_events(simulator, &calls, &timelines);
    }
    violations.into_iter().for_each(|message| simulator.report_violation(message));
}

/// Returns the whole log of a branch name, oldest first.
async fn read_log(server: &Server, branch: &'static str) -> Result<Vec<LogEntry>, String> {
    let read = server.call(|database| async move {
        database.node().get_branch(branch)?.read_log(None, usize::MAX >> 1).await
    });
    match read.await.map_err(|error| error.to_string())? {
        Ok(entries) => Ok(entries.into_iter().rev().collect()),
        Err(error) if error.code == ErrorCode::NotFound => Ok(Vec::new()),
        Err(error) => Err(error.message),
    }
}
