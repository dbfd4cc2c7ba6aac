//! Each check is shown to fail on a history that has exactly its fault.

use std::time::{Duration, Instant};

use serde_json::{Value, json};

use super::checker::find_late_answers;
use super::history::{Answer, Effect, Event, History, Operation};
use super::injector::FaultRecord;
use super::payloads::Tables;
use super::promises::check_history;
use crate::api::LogEntry;

/// Builds a history of sequential requests. Version 2 of `main` has 12 accounts of value 1000.
struct Builder {
    history: History,
    branch: &'static str,
}

fn build_response(status: u16, body: Value) -> Answer {
    Answer::Response { status, has_retry_after: true, body }
}

fn build_receipt(version: u64, replayed: bool) -> Answer {
    build_response(200, json!({"version": version, "replayed": replayed}))
}

fn build_refusal(status: u16, code: &str) -> Answer {
    build_response(status, json!({"error": {"code": code}}))
}

fn build_timeout() -> Answer {
    Answer::NoResponse("timeout".to_owned())
}

fn build_commit(mutations: Value) -> Effect {
    Effect::Commit(json!({"mutations": mutations}))
}

fn increment_account(amount: i64) -> Effect {
    build_commit(
        json!([{"op": "update", "table": "Account_t", "key": {"id": "a0"}, "increment": {"value": amount}}]),
    )
}

fn insert_item() -> Effect {
    build_commit(json!([{"op": "insert", "table": "Item_t", "row": {"id": "i"}}]))
}

fn insert_link() -> Effect {
    build_commit(json!([{"op": "insert", "table": "Link_t", "row": {"from": "a0", "to": "i"}}]))
}

fn delete_item(detach: bool) -> Effect {
    build_commit(json!([{"op": "delete", "table": "Item_t", "key": {"id": "i"}, "detach": detach}]))
}

fn fork_main() -> Effect {
    Effect::Fork { source: "main".to_owned(), source_version: 2 }
}

fn merge_fork() -> Effect {
    Effect::Merge { source: "fork".to_owned() }
}

impl Builder {
    fn new() -> Self {
        let history = History { write_id_prefix: "w".to_owned(), ..History::default() };
        let setup = Effect::Commit(Tables::new("t").build_setup_commit());
        Self { history, branch: "main" }.append_log("creation").commit_write("w0", setup)
    }

    fn select_branch(self, branch: &'static str) -> Self {
        Self { branch, ..self }
    }

    fn append_log(mut self, write_id: &str) -> Self {
        let log = self.history.logs.entry(self.branch.to_owned()).or_default();
        log.push(LogEntry { version: log.len() as u64 + 1, write_id: write_id.to_owned() });
        self
    }

    fn record_event(mut self, operation: Operation, answer: Answer) -> Self {
        let start_us = self.history.events.len() as u64 * 10;
        let branch = self.branch.to_owned();
        let event = Event {
            start_us,
            end_us: start_us + 5,
            server_index: Some(0),
            branch,
            operation,
            answer,
        };
        self.history.events.push(event);
        self
    }

    /// Makes the last event concurrent with the one before it.
    fn overlap_previous(mut self) -> Self {
        self.history.events.last_mut().unwrap().start_us -= 8;
        self
    }

    fn attempt_write(self, write_id: &str, effect: Effect, answer: Answer) -> Self {
        self.record_event(Operation::Write { write_id: write_id.to_owned(), effect }, answer)
    }

    fn commit_write(self, write_id: &str, effect: Effect) -> Self {
        let builder = self.append_log(write_id);
        let version = builder.history.logs[builder.branch].len() as u64;
        builder.attempt_write(write_id, effect, build_receipt(version, false))
    }

    fn ask_status(self, write_id: &str, version: Option<u64>) -> Self {
        let status = if version.is_some() { "committed" } else { "not_committed" };
        let answer = build_response(200, json!({"status": status, "version": version}));
        self.record_event(Operation::Status { write_id: write_id.to_owned() }, answer)
    }

    fn attempt_read(self, version: Option<u64>, is_pinned: bool, answer: Answer) -> Self {
        let requests = vec![json!({"op": "get", "table": "Account_t", "key": {"id": "a0"}})];
        self.record_event(Operation::Read { version, is_pinned, requests }, answer)
    }

    fn read_value(self, stated_version: Option<u64>, version: u64, value: i64) -> Self {
        let rows = json!([{"id": "a0", "value": value, "writer": "setup"}]);
        self.attempt_read(
            stated_version,
            false,
            build_response(200, json!({"version": version, "results": [{"rows": rows}]})),
        )
    }

    #[track_caller]
    fn assert_valid(self) {
        assert_eq!(check_history(&self.history), Vec::<String>::new());
    }

    #[track_caller]
    fn assert_violation(self, check_name: &str) {
        let violations = check_history(&self.history);
        assert!(
            violations.iter().any(|text| text.starts_with(check_name)),
            "{check_name}: {violations:#?}"
        );
    }
}

/// Version 3 of `main` is the write `w1`, after which the account has value 1001.
fn start_with_increment() -> Builder {
    Builder::new().commit_write("w1", increment_account(1))
}

#[test]
fn valid_history_with_every_outcome_passes() {
    start_with_increment()
        .read_value(None, 2, 1000)
        .overlap_previous()
        .attempt_write("w1", increment_account(1), build_receipt(3, true))
        .attempt_write("w1", increment_account(2), build_refusal(422, "write_id_reused"))
        .attempt_write("w2", increment_account(5), build_timeout())
        .append_log("w2")
        .ask_status("w2", Some(4))
        .attempt_write("w3", increment_account(7), build_timeout())
        .ask_status("w3", None)
        .attempt_write("w3", increment_account(7), build_refusal(409, "write_id_fenced"))
        .attempt_write("w4", insert_link(), build_refusal(409, "constraint_violation"))
        .commit_write("w4", insert_item())
        .append_log("other-client")
        .read_value(None, 6, 1006)
        .read_value(Some(3), 3, 1001)
        .assert_valid();
}

#[test]
fn lost_duplicated_and_refused_writes_are_detected() {
    Builder::new()
        .attempt_write("w1", increment_account(1), build_receipt(3, false))
        .assert_violation("lost write");
    start_with_increment()
        .attempt_write("w1", increment_account(1), build_receipt(4, true))
        .assert_violation("lost write");
    start_with_increment().append_log("w1").assert_violation("duplicate");
    start_with_increment()
        .attempt_write("w1", increment_account(1), build_receipt(3, false))
        .assert_violation("two receipts");
    for answer in
        [build_refusal(429, "throttled"), build_refusal(503, "unavailable"), Answer::NotSent]
    {
        Builder::new()
            .attempt_write("w1", increment_account(1), answer)
            .append_log("w1")
            .assert_violation("refused write");
    }
    let mut builder = start_with_increment();
    builder.history.logs.get_mut("main").unwrap()[2].version = 4;
    builder.assert_violation("log order");
}

#[test]
fn refused_attempt_that_a_resend_reveals_is_detected() {
    Builder::new()
        .attempt_write("w1", increment_account(1), build_refusal(503, "unavailable"))
        .append_log("w1")
        .commit_write("w2", increment_account(2))
        .attempt_write("w1", increment_account(1), build_receipt(3, true))
        .assert_violation("real-time order");
}

#[test]
fn wrong_write_id_answers_are_detected() {
    start_with_increment().ask_status("w1", None).assert_violation("wrong status");
    start_with_increment().ask_status("w1", Some(2)).assert_violation("wrong status");
    Builder::new()
        .ask_status("w1", None)
        .commit_write("w1", increment_account(1))
        .assert_violation("wrong status");
    start_with_increment()
        .attempt_write("w1", increment_account(2), build_receipt(3, true))
        .assert_violation("reused ID");
    start_with_increment()
        .attempt_write("w1", increment_account(1), build_refusal(422, "write_id_reused"))
        .assert_violation("false reuse");
    start_with_increment()
        .attempt_write("w1", increment_account(1), build_refusal(409, "conflict"))
        .assert_violation("missed replay");
    Builder::new()
        .attempt_write("w1", increment_account(1), build_refusal(409, "write_id_fenced"))
        .assert_violation("false fence");
}

#[test]
fn commits_that_break_a_guard_or_a_constraint_are_detected() {
    let guard = |name: &str, value: Value| json!({"preconditions": [{"table": "Account_t", "key": {"id": "a0"}, name: value}]});
    for body in [
        json!({"expected_version": 2}),
        guard("unchanged_since", json!(2)),
        guard("equals", json!({"value": 1000})),
        guard("exists", json!(false)),
    ] {
        start_with_increment()
            .commit_write("w2", Effect::Commit(body))
            .assert_violation("invalid commit");
    }
    start_with_increment()
        .commit_write("w2", Effect::Commit(guard("unchanged_since", json!(3))))
        .assert_valid();
    Builder::new().commit_write("w1", insert_link()).assert_violation("invalid commit");
    let start_with_link =
        || Builder::new().commit_write("w1", insert_item()).commit_write("w2", insert_link());
    start_with_link().commit_write("w3", insert_item()).assert_violation("invalid commit");
    start_with_link().commit_write("w3", delete_item(false)).assert_violation("invalid commit");
    start_with_link().commit_write("w3", delete_item(true)).assert_valid();
}

#[test]
fn conflict_needs_a_concurrent_version_that_justifies_it() {
    let refuse_insert = |builder: Builder| {
        builder.attempt_write("w9", insert_item(), build_refusal(409, "conflict"))
    };
    let start_with_deletion =
        || Builder::new().commit_write("w1", insert_item()).commit_write("w2", delete_item(false));
    refuse_insert(start_with_deletion()).overlap_previous().assert_valid();
    refuse_insert(start_with_deletion()).assert_violation("false conflict");
    refuse_insert(Builder::new())
        .commit_write("w1", insert_item())
        .assert_violation("false conflict");
}

#[test]
fn wrong_reads_are_detected() {
    start_with_increment().read_value(None, 2, 1000).assert_violation("stale read");
    start_with_increment().read_value(None, 3, 1000).assert_violation("wrong rows");
    start_with_increment().read_value(Some(2), 2, 1001).assert_violation("wrong rows");
    start_with_increment().read_value(Some(2), 3, 1001).assert_violation("wrong version");
    Builder::new()
        .read_value(None, 3, 1001)
        .commit_write("w1", increment_account(1))
        .assert_violation("unknown version");
    Builder::new()
        .attempt_read(None, false, build_refusal(404, "not_found"))
        .assert_violation("false absence");
    let page = build_response(200, json!({"commits": [{"version": 3, "write_id": "w7"}]}));
    start_with_increment().record_event(Operation::Log, page).assert_violation("changed log");
    // No response acknowledges `w1`, but the first read has seen it.
    let unacknowledged =
        Builder::new().attempt_write("w1", increment_account(1), build_timeout()).append_log("w1");
    unacknowledged
        .read_value(None, 3, 1001)
        .read_value(None, 2, 1000)
        .assert_violation("stale read");
}

#[test]
fn rows_out_of_key_order_are_detected() {
    let scan_items = |ids: [&str; 2]| {
        let insert = |id| json!({"op": "insert", "table": "Item_t", "row": {"id": id}});
        let requests = vec![json!({"op": "scan", "table": "Item_t"})];
        let body = json!({"version": 3, "results": [{"rows": ids.map(|id| json!({"id": id}))}]});
        Builder::new().commit_write("w1", build_commit(json!(["i", "j"].map(insert)))).record_event(
            Operation::Read { version: None, is_pinned: false, requests },
            build_response(200, body),
        )
    };
    scan_items(["i", "j"]).assert_valid();
    scan_items(["j", "i"]).assert_violation("wrong order");
    scan_items(["i", "i"]).assert_violation("wrong rows");
}

#[test]
fn only_unpinned_versions_expire_and_only_after_their_retention() {
    let read_expired_after_10_s = |version, retention_s, is_pinned| {
        let answer = build_refusal(410, "version_expired");
        let mut builder = start_with_increment().attempt_read(Some(version), is_pinned, answer);
        builder.history.events.last_mut().unwrap().end_us = 10_000_000;
        builder.history.retention_s = retention_s;
        builder
    };
    read_expired_after_10_s(2, Some(5), false).assert_valid();
    read_expired_after_10_s(2, Some(5), true).assert_violation("early expiry");
    read_expired_after_10_s(3, Some(5), false).assert_violation("early expiry");
    read_expired_after_10_s(2, Some(20), false).assert_violation("early expiry");
    read_expired_after_10_s(2, None, false).assert_violation("early expiry");
}

#[test]
fn wrong_status_codes_are_detected() {
    Builder::new()
        .attempt_write("w1", increment_account(1), build_refusal(500, "internal"))
        .assert_violation("unexpected status");
    let answer = Answer::Response { status: 429, has_retry_after: false, body: Value::Null };
    Builder::new()
        .attempt_write("w1", increment_account(1), answer)
        .assert_violation("no Retry-After");
}

#[test]
fn wrong_forks_and_merges_are_detected() {
    let start_with_fork = || {
        Builder::new()
            .select_branch("fork")
            .commit_write("w1", fork_main())
            .commit_write("w2", increment_account(5))
    };
    let merge = |builder: Builder| builder.select_branch("main").commit_write("w9", merge_fork());
    merge(start_with_fork()).read_value(None, 3, 1005).assert_valid();
    merge(start_with_fork()).read_value(None, 3, 1000).assert_violation("wrong rows");
    merge(start_with_fork().select_branch("main").commit_write("w3", increment_account(1)))
        .assert_violation("invalid commit");
    let recreate =
        || start_with_fork().commit_write("w3", Effect::Delete).commit_write("w4", fork_main());
    recreate().read_value(None, 4, 1000).assert_valid();
    recreate().read_value(None, 4, 1005).assert_violation("wrong rows");
    start_with_fork()
        .commit_write("w3", Effect::Delete)
        .commit_write("w4", increment_account(1))
        .assert_violation("invalid commit");
    let future_fork = Effect::Fork { source: "main".to_owned(), source_version: 9 };
    Builder::new()
        .select_branch("fork")
        .commit_write("w1", future_fork)
        .assert_violation("missing source");
}

#[test]
fn late_answer_is_excused_only_while_its_server_is_unreachable() {
    let mut events = Builder::new().history.events;
    events[0].end_us = 29_000_000;
    let origin = Instant::now();
    let build_pause = |server_index| FaultRecord {
        name: "pause".to_owned(),
        interval: origin..origin + Duration::from_secs(5),
        unreachable_server: Some(server_index),
    };
    assert_eq!(find_late_answers(&events, &[build_pause(1)], origin).len(), 1);
    assert_eq!(find_late_answers(&events, &[build_pause(0)], origin).len(), 0);
}
