//! Fuzzing of submitted requests, payloads, cursors, job IDs and the JSON of requests.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use async_trait::async_trait;
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use bytes::Bytes;
use serde_json::json;
use zograph::branches::DiffRequest;
use zograph::{Database, NodeOptions, PayloadEvaluator, Runtime, Store};
use zograph_commit::format::encode_row;
use zograph_commit::{Evaluator, Result, Snapshot, Transaction};
use zograph_store::ObjectInfo;

use crate::calls::{Call, RecordedCall};
use crate::damage::get_corpus;
use crate::fixtures::create_store;
use crate::fuzzer::{Fuzzer, run_cases, run_paused};
use crate::workload::{list_writes, open_database};

#[test]
fn a_malformed_submission_through_the_store_causes_no_panic() {
    run_cases(30, async |fuzzer| {
        let store = Store::in_memory(Runtime::seeded(1));
        let peers = [(); 2]
            .map(|()| open_database(&store, Arc::new(PayloadEvaluator), NodeOptions::default()));
        peers[0].create_main().await.unwrap();
        let mut damaged_keys = BTreeSet::new();
        let damage_submissions = async {
            loop {
                for ObjectInfo { key, .. } in store.list("requests/").await.unwrap() {
                    if damaged_keys.insert(key.clone()) && fuzzer.draw_below(2) == 0 {
                        let original = store.get(&key).await.unwrap().bytes;
                        store.put_once(&key, fuzzer.mutate_envelope(&original)).await.unwrap();
                    }
                }
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        };
        let send_writes = async {
            for write in list_writes() {
                write.send(&peers[1]).await.ok();
            }
        };
        tokio::select! {
            biased;
            () = send_writes => {}
            () = damage_submissions => {}
        }
        !damaged_keys.is_empty()
    });
}

/// Evaluates mutations of each payload on its snapshot, and then the payload itself.
struct FuzzingEvaluator {
    fuzzer: Fuzzer,
    has_error: OnceLock<()>,
}

#[async_trait]
impl Evaluator for FuzzingEvaluator {
    async fn evaluate(&self, payload: &Bytes, transaction: &mut Transaction) -> Result<Bytes> {
        for _ in 0..20 {
            let mut scratch = Transaction::new(Snapshot::clone(transaction.snapshot()));
            let mutated = self.fuzzer.mutate(payload).into();
            if PayloadEvaluator.evaluate(&mutated, &mut scratch).await.is_err() {
                self.has_error.get_or_init(|| ());
            }
        }
        PayloadEvaluator.evaluate(payload, transaction).await
    }
}

#[test]
fn a_malformed_payload_causes_no_panic() {
    run_cases(30, async |fuzzer| {
        let store = Store::in_memory(Runtime::seeded(1));
        let evaluator = Arc::new(FuzzingEvaluator { fuzzer, has_error: OnceLock::new() });
        let database = open_database(&store, evaluator.clone(), NodeOptions::default());
        database.create_main().await.unwrap();
        for write in list_writes() {
            write.send(&database).await.unwrap();
        }
        evaluator.has_error.get().is_some()
    });
}

/// Returns paged calls, the JSON pointer of the object with the cursor, and the checksummed scope.
fn list_paged_calls() -> Vec<(Call, &'static str, Bytes)> {
    let diff = json!({"from_version": 2, "limit": 1});
    let diff_scope = DiffRequest { from_version: Some(2), ..DiffRequest::default() };
    let history = json!({"table": "File", "key": {"path": "a.py"}, "limit": 1});
    let history_scope = ("row history", "main", "File", r#"{"path":"a.py"}"#);
    let scan = json!({"requests": [{"op": "scan", "table": "File", "limit": 1}]});
    vec![
        (Call::new("read", scan), "/requests/0", encode_row(&("main", "File", false, false))),
        (Call::new("get_diff", diff), "", encode_row(&diff_scope)),
        (Call::new("get_row_history", history), "", encode_row(&history_scope)),
        (Call::new("get_log", json!({"limit": 1})), "", encode_row(&("log", "main", false))),
        (Call::new("get_changes", json!({"limit": 1})), "", encode_row(&("changes", "main"))),
        (Call::new("list_branches", json!({"limit": 1})), "", encode_row("branches")),
    ]
}

/// The checksum has no secret, so any client can compute a cursor for any position.
fn encode_cursor(scope: &[u8], position: &[u8]) -> String {
    let hash = blake3::hash(&[scope, &encode_row(position)].concat());
    BASE64_URL_SAFE_NO_PAD.encode([position, &hash.as_bytes()[..8]].concat())
}

#[test]
fn a_damaged_cursor_is_refused_and_a_malformed_one_causes_no_panic() {
    let (objects, _) = get_corpus();
    let open = async || Database::new(create_store(objects).await, NodeOptions::default());
    let mut cases = Vec::new();
    for (call, pointer, scope) in list_paged_calls() {
        let (response, database_id) = run_paused(async {
            let database = open().await;
            (call.send(&database).await.unwrap(), database.node().get_database_id().unwrap())
        });
        let scope = [encode_row(&database_id), scope].concat();
        let page = response.pointer(&pointer.replace("requests", "results")).unwrap();
        let text = page["next_cursor"].as_str().unwrap();
        let cursor = BASE64_URL_SAFE_NO_PAD.decode(text).unwrap();
        assert_eq!(encode_cursor(&scope, &cursor[..cursor.len() - 8]), text, "{call:?}");
        cases.push((call, pointer, scope, cursor));
    }
    run_cases(100, async |fuzzer| {
        let (database, mut has_error) = (open().await, false);
        for (call, pointer, scope, cursor) in &cases {
            let send_cursor = async |text: String| {
                let mut call = call.clone();
                call.request.pointer_mut(pointer).unwrap()["cursor"] = text.into();
                call.send(&database).await
            };
            let damaged = fuzzer.mutate(cursor);
            let result = send_cursor(BASE64_URL_SAFE_NO_PAD.encode(&damaged)).await;
            assert_eq!(result.is_ok(), damaged == *cursor, "{call:?}");
            let position = fuzzer.mutate(&cursor[..cursor.len() - 8]);
            has_error |= send_cursor(encode_cursor(scope, &position)).await.is_err();
        }
        has_error
    });
}

#[test]
fn a_damaged_job_id_finds_no_other_job() {
    let (objects, calls) = get_corpus();
    let RecordedCall { call, response } =
        calls.iter().find(|it| it.call.method == "get_job").unwrap();
    let job_id = call.request.as_str().unwrap().as_bytes();
    run_cases(20, async |fuzzer| {
        let (database, mut has_error) =
            (Database::new(create_store(objects).await, NodeOptions::default()), false);
        for _ in 0..20 {
            let damaged = json!(String::from_utf8_lossy(&fuzzer.mutate(job_id)));
            match Call::new("get_job", damaged).send(&database).await {
                Ok(actual) => assert_eq!(actual["result"], response["result"]),
                Err(_) => has_error = true,
            }
        }
        has_error
    });
}

#[test]
fn a_malformed_request_causes_no_panic() {
    let (objects, recorded) = get_corpus();
    let typed_query = json!({
        "query": "MATCH (f:File {path: 'a.py'}) SET f.size = size($list) RETURN $list, $day.year",
        "parameters": {"day": "2026-03-01", "list": [{"a": ["aGk="]}, "NaN", null]},
        "parameter_types": {"day": "date", "list": [{"a": "bytes"}, "float64", null]},
        "typed_results": true,
    });
    let mut calls = list_writes();
    calls.extend(std::iter::repeat_n(Call::new("query", typed_query), 10));
    calls.extend(recorded.iter().map(|it| it.call.clone()));
    calls.retain(|call| !matches!(&*call.method, "load" | "get_job"));
    run_cases(40, async |fuzzer| {
        let (database, mut has_success) =
            (Database::new(create_store(objects).await, NodeOptions::default()), false);
        for _ in 0..200 {
            let Call { method, mut request } = fuzzer.choose(&calls).clone();
            request
                .as_object_mut()
                .unwrap()
                .retain(|name, _| name != "write_id" || method == "get_write_status");
            if let Ok(request) =
                serde_json::from_slice(&fuzzer.mutate(request.to_string().as_bytes()))
            {
                has_success |= Call { method, request }.send(&database).await.is_ok();
            }
        }
        has_success
    });
}
