//! The `_id` values that queries and loads generate.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tokio::time::{Instant, sleep};
use zograph::load::{
    DuplicatePolicy, Input, LoadContent, LoadMode, LoadOptions, LoadRequest, Source,
};
use zograph::maintenance::BackupOptions;
use zograph::query::QueryRequest;
use zograph::{Database, ErrorCode, NodeOptions, Runtime, Store, Value};

use super::fixture::*;
use crate::delayed_store::{READ_LATENCY, create_delayed_store};
use crate::harness::{Harness, parse};

const COUNTER_KEY: &str = "key-counter";

async fn query_integers(database: &Database, branch: &str, text: &str) -> Vec<i64> {
    let request = QueryRequest { branch: branch.to_owned(), ..QueryRequest::new(text) };
    parse::<Vec<Vec<i64>>>(json!(database.query(request).await.unwrap().rows)).concat()
}

async fn open_database(store: Store) -> Database {
    Database::from_store(store, NodeOptions::default()).await.unwrap()
}

async fn create_database(store: Store) -> Database {
    let database = open_database(store).await;
    for text in [
        "CREATE NODE TABLE Note(_id INT64 PRIMARY KEY, line INT64)",
        "CREATE REL TABLE Cites(FROM Note TO Note, _id INT64 PRIMARY KEY, line INT64)",
        "CREATE (:Note {_id: 1, line: 0})",
    ] {
        database.query(QueryRequest::new(text)).await.unwrap();
    }
    database
}

/// Returns the generated keys of `count` new nodes.
async fn create_notes(database: &Database, branch: &str, count: usize) -> Vec<i64> {
    let text = format!("UNWIND range(1, {count}) AS i CREATE (n:Note) RETURN n._id");
    query_integers(database, branch, &text).await
}

async fn count_notes(database: &Database) -> i64 {
    query_integers(database, "main", "MATCH (n:Note) RETURN count(n)").await[0]
}

/// Creates `pattern` for each of the `count` values of `key` after `last_key`.
async fn occupy_next_keys(database: &Database, pattern: &str, last_key: i64, count: i64) {
    let text = format!("UNWIND range({last_key} + 1, {last_key} + {count}) AS key {pattern}");
    query_integers(database, "main", &text).await;
}

const CREATE_NODE: &str = "CREATE (:Note {_id: key, line: 0})";
const CREATE_EDGE: &str = "MATCH (n:Note {_id: 1}) CREATE (n)-[:Cites {_id: key, line: 0}]->(n)";

#[tokio::test(start_paused = true)]
async fn generated_keys_are_exact_as_floats() {
    let database = create_database(create_delayed_store(1)).await;
    for key in create_notes(&database, "main", 2_000).await {
        assert_eq!(key as f64 as i64, key);
    }
}

#[tokio::test(start_paused = true)]
async fn merge_keeps_the_equal_rows_that_concurrent_processes_create_on_forks() {
    let cluster = Cluster::new(1);
    let harness = Harness { database: create_database(cluster.connect().0).await };
    let names = Vec::from_iter((0..20).map(|index| format!("fork-{index}")));
    for name in &names {
        harness.fork(name, "main").await;
    }
    // Each process then becomes the committer of its fork.
    sleep(Duration::from_secs(10)).await;
    let create = async |name: &String| create_notes(&cluster.open_database().await, name, 50).await;
    let keys = BTreeSet::from_iter(join_all(names.iter().map(create)).await.concat());
    assert_eq!(keys.range(..1 << 53).count(), 1_000);
    for name in &names {
        harness.merge(name, "main", "fail").await.unwrap();
    }
    assert_eq!(count_notes(&harness.database).await, 1_001);
}

#[tokio::test(start_paused = true)]
async fn create_skips_existing_keys() {
    let database = create_database(create_delayed_store(1)).await;
    let last_key = create_notes(&database, "main", 1).await[0];
    occupy_next_keys(&database, CREATE_NODE, last_key, 100).await;
    let node_key = create_notes(&database, "main", 1).await[0];
    assert!((101..300).contains(&(node_key - last_key)));
    occupy_next_keys(&database, CREATE_EDGE, node_key, 100).await;
    let text = "MATCH (n:Note {_id: 1}) MERGE (n)-[c:Cites {line: 1}]->(n) RETURN c._id";
    assert!((101..300).contains(&(query_integers(&database, "main", text).await[0] - node_key)));
}

#[tokio::test(start_paused = true)]
async fn only_the_first_commit_of_a_process_waits_for_a_reservation() {
    let database = create_database(create_delayed_store(1)).await;
    let mut last_key = create_notes(&database, "main", 1).await[0];
    let first_counter = database.store().get(COUNTER_KEY).await.unwrap().bytes;
    let mut durations = BTreeSet::new();
    for _ in 0..40 {
        sleep(Duration::from_secs(1)).await;
        let start = Instant::now();
        let keys = create_notes(&database, "main", 500).await;
        assert!(keys[0] > last_key);
        last_key = keys[499];
        durations.insert(start.elapsed());
    }
    assert_ne!(database.store().get(COUNTER_KEY).await.unwrap().bytes, first_counter);
    let spread = *durations.last().unwrap() - *durations.first().unwrap();
    assert!(spread < READ_LATENCY, "{durations:?}");
}

#[tokio::test(start_paused = true)]
async fn lost_damaged_or_restored_counter_repeats_no_key() {
    let store = create_delayed_store(1);
    let database = create_database(store.clone()).await;
    let mut last_key = create_notes(&database, "main", 1).await[0];
    database.close().await;
    let old_counter = store.get(COUNTER_KEY).await.unwrap().bytes;
    for counter in [None, Some(old_counter.clone()), Some("damaged".into()), Some(old_counter)] {
        match counter {
            Some(bytes) => store.put_once(COUNTER_KEY, bytes).await.unwrap(),
            None => store.delete(vec![COUNTER_KEY.to_owned()]).await.unwrap(),
        }
        let database = open_database(store.clone()).await;
        query_integers(&database, "main", "MATCH (n:Note) DELETE n").await;
        let keys = create_notes(&database, "main", 100).await;
        assert!(keys[0] > last_key);
        last_key = keys[99];
        database.close().await;
    }
}

#[tokio::test(start_paused = true)]
async fn promoted_backup_with_an_earlier_clock_repeats_no_key() {
    let source = create_database(create_delayed_store(1)).await;
    sleep(Duration::from_secs(600)).await;
    // The clock of a new runtime is 600 s behind that of the source.
    let destination = Store::in_memory(Runtime::seeded(2));
    let mut last_key = 0;
    for _ in 0..2 {
        let process = open_database(source.store().clone()).await;
        last_key = create_notes(&process, "main", 1).await[0];
        process.back_up(destination.clone(), BackupOptions::default()).await.unwrap();
        process.close().await;
    }
    let key = create_notes(&open_database(destination).await, "main", 1).await[0];
    assert!((last_key + 1..1 << 53).contains(&key), "{key} after {last_key}");
}

#[tokio::test(start_paused = true)]
async fn load_generates_omitted_and_null_keys() {
    for mode in [LoadMode::Upsert, LoadMode::Insert, LoadMode::Replace] {
        let database = create_database(create_delayed_store(1)).await;
        let files = [
            ("Note", "_id,line\n,1\n2,2\n,3"),
            ("Note", "{\"line\": 4}\n{\"_id\": null, \"line\": 5}\n{\"_id\": 3, \"line\": 6}\n{}"),
            ("Cites", "from,to,line\n2,3,7\n2,3,7\n"),
        ];
        let mut request = create_request(&files, LoadOptions { mode, ..LoadOptions::default() });
        let LoadContent::Tables(inputs, _) = &mut request.content else { unreachable!() };
        let rows = Box::new(std::iter::repeat_n(vec![Value::Null, Value::Int(10)], 2));
        inputs.push(("Note".to_owned(), Input::new("rows", Source::Rows(rows))));
        database.load(request).await.unwrap();
        let text = "MATCH (n:Note) WHERE 3 < n._id < 2 ^ 53 RETURN count(n), sum(n.line)";
        assert_eq!(query_integers(&database, "main", text).await, [7, 33], "{mode:?}");
        let tables = read_checked_tables(&get_snapshot(&database, None).await).await;
        assert_eq!(tables["Cites"].len(), 2);
    }
}

#[tokio::test(start_paused = true)]
async fn load_skips_existing_nodes_and_is_not_repeated_by_a_resend() {
    let database = create_database(create_delayed_store(1)).await;
    let last_key = create_notes(&database, "main", 1).await[0];
    occupy_next_keys(&database, CREATE_NODE, last_key, 20_000).await;
    let lines = String::from_iter((1..=40_000).map(|line| format!("{line}\n")));
    for is_replay in [false, true] {
        let request = create_request(&[("Note", &format!("line\n{lines}"))], <_>::default());
        let request = LoadRequest { write_id: Some("notes".to_owned()), ..request };
        assert_eq!(database.load(request).await.unwrap().replayed, is_replay);
        assert_eq!(count_notes(&database).await, 60_002);
    }
}

#[tokio::test(start_paused = true)]
async fn load_fails_if_a_generated_key_is_also_in_an_input_or_an_existing_edge() {
    let database = create_database(create_delayed_store(1)).await;
    let options = LoadOptions { on_duplicate: DuplicatePolicy::Last, ..LoadOptions::default() };
    let text = format!("_id,line\n,1\n{},2\n", create_notes(&database, "main", 1).await[0] + 1);
    let error = database.load(create_request(&[("Note", &text)], options)).await.unwrap_err();
    assert_error(&error, ErrorCode::Conflict, &["generated"]);

    let last_key = create_notes(&database, "main", 1).await[0];
    occupy_next_keys(&database, CREATE_EDGE, last_key, 1).await;
    let load_edge = || database.load(create_request(&[("Cites", "from,to,line\n1,1,5")], options));
    assert_error(&load_edge().await.unwrap_err(), ErrorCode::Conflict, &["line 2", "generated"]);
    load_edge().await.unwrap();
    let text = "MATCH ()-[c:Cites]->() RETURN c.line ORDER BY c.line";
    assert_eq!(query_integers(&database, "main", text).await, [0, 5]);
}

#[tokio::test(start_paused = true)]
async fn load_does_not_overwrite_a_concurrent_row_with_a_generated_key() {
    let cluster = Cluster::new(1);
    let database = create_database(cluster.connect().0).await;
    let (store, pause_switch) = cluster.connect();
    let loader = open_database(store).await;
    let create_load = || create_request(&[("Note", "line\n5\n")], LoadOptions::default());
    loader.load(create_load()).await.unwrap();
    let last_key = query_integers(&database, "main", "MATCH (n:Note) RETURN max(n._id)").await[0];
    let request = create_load();
    let progress = request.progress.clone();
    let write_concurrently = async {
        while progress.get_state().phase != "writing" {
            sleep(Duration::from_millis(1)).await;
        }
        pause_switch.send_replace(true);
        occupy_next_keys(&database, CREATE_NODE, last_key, 10).await;
        pause_switch.send_replace(false);
    };
    let (result, ()) = tokio::join!(loader.load(request), write_concurrently);
    assert_error(&result.unwrap_err(), ErrorCode::Conflict, &["written by another commit"]);
}

#[tokio::test(start_paused = true)]
async fn load_refuses_a_blank_line_only_if_it_is_also_a_valid_row() {
    let database = create_database(create_delayed_store(1)).await;
    let text = "CREATE NODE TABLE Pair(_id INT64 PRIMARY KEY, a INT64, b STRING)";
    database.query(QueryRequest::new(text)).await.unwrap();
    let text = "CREATE NODE TABLE Bare(_id INT64 PRIMARY KEY)";
    database.query(QueryRequest::new(text)).await.unwrap();
    for file in [
        ("Note", "line\n1\n\n2\n"),
        ("Pair", "a,b\r\n1,x\r\n,\r\n"),
        ("Note", "_id,line\n2,2\n,\n"),
        ("Note", "_id\n2\n\n"),
        ("Bare", "_id\n2\n\n"),
    ] {
        let error = database.load(create_request(&[file], <_>::default())).await.unwrap_err();
        assert_error(&error, ErrorCode::InvalidRequest, &["line 3", "row of nulls"]);
    }
    let files = [
        ("Note", "line\n1\n\"\"\n"),
        ("Note", "_id,line\n2,2\n\n"),
        ("Pair", "a,b\n1,x\n\n"),
        ("Cites", "from,to,line\n1,1,1\n,,\n"),
    ];
    database.load(create_request(&files, <_>::default())).await.unwrap();
    let tables = read_checked_tables(&get_snapshot(&database, None).await).await;
    assert_eq!(["Note", "Pair", "Cites"].map(|table| tables[table].len()), [4, 1, 1]);
}

#[tokio::test(start_paused = true)]
async fn load_skips_neither_a_first_row_of_nulls_nor_a_key_of_white_space() {
    let database = create_database(create_delayed_store(1)).await;
    let text = "CREATE NODE TABLE Token(text STRING PRIMARY KEY)";
    database.query(QueryRequest::new(text)).await.unwrap();
    let request = create_request(&[("Token", "text\na\n \nb\n")], <_>::default());
    let error = database.load(request).await.unwrap_err();
    assert_error(&error, ErrorCode::InvalidRequest, &["line 3", "white space"]);

    let mut request = create_request(&[("Note", "\t\n\t5\n")], <_>::default());
    let LoadContent::Tables(inputs, _) = &mut request.content else { unreachable!() };
    inputs[0].1.options = parse(json!({"no_header": true, "delimiter": "\t"}));
    let error = database.load(request).await.unwrap_err();
    assert_error(&error, ErrorCode::InvalidRequest, &["line 1", "row of nulls"]);
}

#[tokio::test(start_paused = true)]
async fn counter_that_is_lost_while_ahead_of_the_clock_repeats_no_key() {
    let store = create_delayed_store(1);
    let generate_keys = async |count| {
        zograph_commit::KeyGenerator::new(store.clone()).generate_keys(count).await.unwrap()
    };
    let mut last_end = generate_keys(1).await.end;
    let old_counter = store.get(COUNTER_KEY).await.unwrap().bytes;
    for key in [COUNTER_KEY, "key-counter-mirror"] {
        for content in [None, Some(old_counter.clone()), Some("damaged".into())] {
            let ahead = generate_keys(1 << 22).await;
            match content {
                Some(bytes) => store.put_once(key, bytes).await.unwrap(),
                None => store.delete(vec![key.to_owned()]).await.unwrap(),
            }
            let mut ranges = join_all([generate_keys(1 << 22), generate_keys(1 << 22)]).await;
            ranges.sort_by_key(|range| range.start);
            for range in [ahead].into_iter().chain(ranges) {
                assert!(range.start >= last_end, "{range:?} after {last_end}");
                last_end = range.end;
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn write_that_times_out_after_waiting_for_its_key_can_be_resent() {
    let store = create_delayed_store(1);
    let database = create_database(store.clone()).await;
    // Each put makes the swap of the statement's reservation fail.
    let contend = async {
        for counter in 1_u64.. {
            store.put_once(COUNTER_KEY, zograph_store::encode_object(&counter)).await.unwrap();
        }
    };
    let request =
        QueryRequest { write_id: Some("w".into()), ..QueryRequest::new("CREATE (:Note)") };
    let result = tokio::select! {
        biased;
        () = contend => unreachable!(),
        result = database.query(request.clone()) => result,
    };
    assert_error(&result.unwrap_err(), ErrorCode::Throttled, &["generated keys"]);
    database.query(request).await.unwrap();
    assert_eq!(count_notes(&database).await, 2);
}

#[tokio::test(start_paused = true)]
async fn only_a_generated_key_is_omitted_from_the_properties() {
    let database = create_database(create_delayed_store(1)).await;
    for text in [
        "CREATE NODE TABLE Page(_id STRING PRIMARY KEY, size INT64)",
        "CREATE REL TABLE Link(FROM Page TO Page, _id STRING PRIMARY KEY)",
        "CREATE (:Page {_id: 'a', size: 1})-[:Link {_id: 'c'}]->(:Page {_id: 'b', size: 1})",
    ] {
        database.query(QueryRequest::new(text)).await.unwrap();
    }
    let text = "MATCH (n:Note), (p:Page)-[l:Link]->() RETURN keys(n), p {.*}, properties(l)";
    let rows = database.query(QueryRequest::new(text)).await.unwrap().rows;
    assert_eq!(json!(rows), json!([[["line"], {"_id": "a", "size": 1}, {"_id": "c"}]]));
}

/// 0.2.0 generated consecutive keys near 2^62. The request of a client that has rounded one equals
/// that of an exact client for a neighbour (`journal/bug-javascript-rounds-old-keys.md`).
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the rounded key names another row")]
async fn key_of_release_2_survives_a_json_parser_that_uses_floats() {
    let database = create_database(create_delayed_store(1)).await;
    let text = "UNWIND range(1, 2000) AS i CREATE (:Note {_id: 4611686018427387904 + i, line: i})";
    query_integers(&database, "main", text).await;
    let text = "MATCH (n:Note {line: 1001}) RETURN n._id";
    let key = query_integers(&database, "main", text).await[0];
    // Like `JSON.stringify`, this writes the shortest digits that identify the float.
    let text = format!("MATCH (n:Note {{_id: {}}}) RETURN n.line", key as f64);
    let lines = query_integers(&database, "main", &text).await;
    assert_eq!(lines, [1001], "the rounded key names another row");
}
