//! Fuzzing of stored objects and rows.

use std::sync::{Arc, LazyLock};

use bytes::Bytes;
use serde_json::json;
use xxhash_rust::xxh3::xxh3_128;
use zograph::{Database, NodeOptions, PayloadEvaluator};
use zograph_commit::format::{
    Head, Intent, JOB_TREE, LOG_TREE, PIN_TREE, SEGMENT_TREE, SETTING_TREE, WRITE_ID_TREE,
};
use zograph_commit::{BranchName, CATALOG_TREE, Evaluator, Result, Transaction, Write};
use zograph_store::{decode_tagged, encode_tagged};
use zograph_table::{KeyRange, ScanOptions, TreeId};

use crate::calls::{Call, RecordedCall};
use crate::fixtures::{create_store, matches_response};
use crate::fuzzer::{Fuzzer, run_cases, run_paused};
use crate::workload::{Objects, build_database, list_writes, open_database};

/// The objects of an intact database, and its answers.
pub(crate) fn get_corpus() -> &'static (Objects, Vec<RecordedCall>) {
    static CORPUS: LazyLock<(Objects, Vec<RecordedCall>)> =
        LazyLock::new(|| run_paused(build_database()));
    &CORPUS
}

/// Sends the recorded calls and new writes. Returns whether any call failed.
async fn send_calls(database: &Database, calls: &[RecordedCall], checks_answers: bool) -> bool {
    let mut has_error = false;
    for RecordedCall { call, response } in calls {
        match call.send(database).await {
            Ok(actual) => assert!(
                !checks_answers || matches_response(&actual, response),
                "{call:?}\n{actual}\n{response}"
            ),
            Err(_) => has_error = true,
        }
    }
    // Many of these are refused, but only after they have decoded rows, schemas and lineages.
    for mut write in list_writes() {
        write.request["write_id"] = json!(database.generate_write_id());
        write.send(database).await.ok();
    }
    for (method, request) in [
        ("verify", json!({"all_branches": true})),
        ("compact_tables", json!({"parallelism": 1})),
        ("collect_garbage", json!({"all_branches": true})),
    ] {
        Call::new(method, request).send(database).await.ok();
    }
    has_error
}

/// Replaces one object whose key satisfies `is_candidate` by the result of `damage`.
fn fuzz_objects(
    case_count: u64,
    is_candidate: impl Fn(&str) -> bool,
    checks_answers: bool,
    damage: impl Fn(&Fuzzer, &[u8]) -> Bytes,
) {
    let (objects, calls) = get_corpus();
    let keys: Vec<&String> = objects.keys().filter(|key| is_candidate(key)).collect();
    run_cases(case_count, async |fuzzer| {
        let (key, mut objects) = (*fuzzer.choose(&keys), objects.clone());
        objects.insert(key.clone(), damage(&fuzzer, &objects[key]));
        let store = create_store(&objects).await;
        let database = open_database(&store, Arc::new(PayloadEvaluator), NodeOptions::default());
        send_calls(&database, calls, checks_answers).await
    });
}

#[test]
fn a_damaged_object_gives_an_error_or_the_right_answer() {
    fuzz_objects(100, |_| true, true, |fuzzer, object| fuzzer.mutate(object).into());
}

#[test]
fn a_malformed_head_causes_no_panic() {
    fuzz_objects(100, |key| key.contains("heads/"), false, Fuzzer::mutate_envelope);
}

#[test]
fn a_head_behind_its_own_checkpoint_is_reported_as_damaged() {
    let mut objects = get_corpus().0.clone();
    let mut head = Head::decode("head", &objects["branch-heads/8/deleted"]).unwrap();
    head.state.position = 1;
    objects.insert("branch-heads/8/deleted".into(), head.encode());
    let error = run_paused(async {
        let database = Database::new(create_store(&objects).await, NodeOptions::default());
        Call::new("create_branch", json!({"branch": "deleted"})).send(&database).await.unwrap_err()
    });
    assert!(error.message.contains("branch-heads/8/deleted is damaged"), "{error}");
}

#[test]
fn a_malformed_checkpoint_or_intent_causes_no_panic() {
    let is_candidate = |key: &str| key.ends_with(".checkpoint") || key.starts_with("intents/");
    fuzz_objects(100, is_candidate, false, Fuzzer::mutate_envelope);
}

#[test]
fn a_malformed_record_causes_no_panic() {
    let damage_batch = |fuzzer: &Fuzzer, object: &[u8]| {
        let mut intent: Intent = decode_tagged("intent", object).unwrap();
        if let Some(batch) = intent.batches.last_mut() {
            let records = fuzzer.mutate(&zstd::decode_all(&batch.body[..]).unwrap());
            batch.body = zstd::bulk::compress(&records, 1).unwrap().into();
        }
        encode_tagged(&intent)
    };
    fuzz_objects(100, |key| key.starts_with("intents/"), false, damage_batch);
}

/// Evaluates an empty payload by rewriting one row with a damaged key or value: a row of the given
/// tree, or else of any tree of the graph.
struct DamagingEvaluator(Fuzzer, Option<TreeId>);

#[async_trait::async_trait]
impl Evaluator for DamagingEvaluator {
    async fn evaluate(&self, payload: &Bytes, transaction: &mut Transaction) -> Result<Bytes> {
        if !payload.is_empty() {
            return PayloadEvaluator.evaluate(payload, transaction).await;
        }
        let Self(fuzzer, given_tree) = self;
        let trees = transaction.snapshot().list_trees();
        let tree = *fuzzer.choose(&[CATALOG_TREE, *fuzzer.choose(&trees), *fuzzer.choose(&trees)]);
        let tree = given_tree.unwrap_or(tree);
        let mut scanner =
            transaction.snapshot().scan(tree, KeyRange::all(), ScanOptions::default());
        let entries = scanner.next_page(if tree == CATALOG_TREE { 1 } else { 100 }).await?;
        if !entries.is_empty() {
            let entry = fuzzer.choose(&entries).clone();
            let (mut key, mut value) = (entry.key, entry.value.unwrap_or_default());
            if key == "schema" {
                let schema = fuzzer.mutate(&value[16..]);
                value = [&xxh3_128(&schema).to_le_bytes(), &schema[..]].concat().into();
            } else {
                let field = if fuzzer.draw_below(3) == 0 { &mut key } else { &mut value };
                *field = fuzzer.mutate(field).into();
            }
            transaction.put(tree, key, value);
        }
        Ok(Bytes::new())
    }
}

#[test]
fn a_malformed_row_or_schema_causes_no_panic() {
    let (objects, calls) = get_corpus();
    let mut calls = calls.clone();
    calls.retain(|it| {
        matches!(&*it.call.method, "get_diff" | "get_changes" | "get_row_history" | "query")
    });
    let latest_calls = [
        Call::new("list_tables", json!({})),
        Call::new("read", json!({"requests": [{"op": "scan", "table": "File"}]})),
        Call::new("read", json!({"requests": [{"op": "scan", "table": "Values"}]})),
        Call::new("read", json!({"requests": [{"op": "edges", "table": "Values", "to": "a.py"}]})),
    ];
    calls.extend(latest_calls.map(|call| RecordedCall { call, response: json!({}) }));
    run_cases(200, async |fuzzer| {
        let store = create_store(objects).await;
        let database = open_database(
            &store,
            Arc::new(DamagingEvaluator(fuzzer, None)),
            NodeOptions::default(),
        );
        let write = Write { write_id: "damage".into(), ..Write::default() };
        database.node().get_branch("main").unwrap().write(write).await.ok();
        send_calls(&database, &calls, false).await
    });
}

#[test]
fn a_malformed_system_row_causes_no_panic() {
    let (objects, calls) = get_corpus();
    let trees = [WRITE_ID_TREE, LOG_TREE, SEGMENT_TREE, PIN_TREE, JOB_TREE, SETTING_TREE];
    run_cases(100, async |fuzzer| {
        let evaluator = DamagingEvaluator(fuzzer.clone(), Some(*fuzzer.choose(&trees)));
        let database = open_database(
            &create_store(objects).await,
            Arc::new(evaluator),
            NodeOptions::default(),
        );
        let write = Write { write_id: "damage".into(), ..Write::default() };
        database.node().get_branch("main").unwrap().write(write).await.ok();
        send_calls(&database, calls, false).await
    });
}

#[test]
fn a_foreign_key_that_resembles_an_object_changes_no_answer() {
    let (objects, calls) = get_corpus();
    let keys: Vec<&String> = objects.keys().collect();
    run_cases(30, async |fuzzer| {
        let (store, mut has_foreign_key) = (create_store(objects).await, false);
        for _ in 0..40 {
            let key = fuzzer.mutate(fuzzer.choose(&keys).as_bytes());
            // The valid key of a head would be a damaged branch, which stops a collection.
            let key = String::from_utf8_lossy(&key).into_owned();
            if !objects.contains_key(&key) && BranchName::parse_head_key(&key).is_none() {
                has_foreign_key |= store.put_once(&key, "foreign".into()).await.is_ok();
            }
        }
        let database = open_database(&store, Arc::new(PayloadEvaluator), NodeOptions::default());
        let collection = Call::new("collect_garbage", json!({"all_branches": true}));
        collection.send(&database).await.unwrap();
        let database = open_database(&store, Arc::new(PayloadEvaluator), NodeOptions::default());
        for RecordedCall { call, response } in calls.iter().filter(|it| it.call.method == "read") {
            assert_eq!(&call.send(&database).await.unwrap(), response, "{call:?}");
        }
        has_foreign_key
    });
}
