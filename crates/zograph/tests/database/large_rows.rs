//! The memory and the round trips of requests that read far more than the cache holds.

use serde_json::{Value as Json, json};
use tokio::time::Instant;
use zograph::load::{ExportRequest, LoadMode, LoadOptions};
use zograph::{Database, ErrorCode, NodeOptions, Runtime, Store};
use zograph_formats::Format;

use crate::delayed_store::{READ_LATENCY, create_delayed_store};
use crate::harness::*;
use crate::load::fixture::create_request;

const ROW_COUNT: usize = 1_000;
const ROW_BYTES: usize = 300_000;
const CACHE_BYTES: u64 = 1 << 20;

fn open_database(store: &Store) -> Harness {
    let options = NodeOptions { cache_bytes: CACHE_BYTES, ..NodeOptions::default() };
    Harness { database: Database::new(store.clone(), options) }
}

fn format_path(index: usize) -> String {
    format!("{index:06}")
}

fn add_text_column() -> Json {
    let column = json!({"name": "text", "type": "string", "default": "x".repeat(ROW_BYTES)});
    json!([{"op": "add_column", "table": "File", "column": column}])
}

async fn set_sizes(harness: &Harness, branch: &str, size: i64) {
    let updates =
        (0..ROW_COUNT).map(|index| update_file(&format_path(index), json!({"size": size})));
    for updates in updates.collect::<Vec<_>>().chunks(50) {
        harness.commit(branch, json!(updates)).await;
    }
}

/// Every task and blocking call runs on the calling thread, whose allocations are counted.
#[test]
fn requests_hold_a_fraction_of_a_table_of_large_rows() {
    let mut builder = tokio::runtime::Builder::new_current_thread();
    let runtime = builder.enable_time().start_paused(true).build().unwrap();
    for is_stored in [false, true] {
        let store = runtime.block_on(async { Store::in_memory(Runtime::seeded(1)) });
        let version = runtime.block_on(async {
            let harness = Harness::create_in(store.clone()).await;
            harness.commit("main", upsert_files("", ROW_COUNT, 0)).await;
            harness.commit("main", add_text_column()).await;
            if is_stored {
                set_sizes(&harness, "main", 1).await;
            }
            harness.fork("source", "main").await;
            set_sizes(&harness, "source", 2).await;
            harness.fork("emptied", "main").await;
            let deletes = (0..ROW_COUNT).map(|index| delete_file(&format_path(index)));
            harness.commit("emptied", deletes.collect()).await;
            harness.fork("target", "main").await;
            let version = harness.commit("main", json!([upsert_import("000000", "000001")])).await;
            harness.commit("target", json!([upsert_import("000000", "000001")])).await;
            harness.database.close().await;
            version
        });
        let check_memory = |name: &str, request: &dyn Fn(Database) -> Request| {
            let allocations = allocation_counter::measure(|| {
                runtime.block_on(async {
                    let database = open_database(&store).database;
                    request(database.clone()).await;
                    database.close().await;
                })
            });
            let (peak_bytes, table_bytes) = (allocations.bytes_max as usize, ROW_COUNT * ROW_BYTES);
            assert!(peak_bytes < table_bytes * 2 / 3, "{name}, {is_stored}: {peak_bytes} bytes");
        };
        check_memory("export", &|database| Box::pin(export_files(database, version)));
        check_memory("diff", &|database| Box::pin(summarize_deletes(database)));
        check_memory("verify", &|database| Box::pin(verify_main(database)));
        check_memory("merge", &|database| Box::pin(merge_source(database)));
        check_memory("load", &|database| Box::pin(replace_files(database)));
    }
}

type Request = futures::future::LocalBoxFuture<'static, ()>;

async fn export_files(database: Database, version: u64) {
    let (branch, table, options) = ("main".to_owned(), "File".to_owned(), Format::Jsonl.into());
    let request = ExportRequest { branch, version, table, options };
    let summary = database.export_table(request, std::io::sink()).await.unwrap();
    assert_eq!(summary.row_count, ROW_COUNT as u64);
}

async fn summarize_deletes(database: Database) {
    let diff = database.get_diff(parse(json!({"branch": "emptied", "summary": true}))).await;
    assert_eq!(diff.unwrap().tables[0].deleted, ROW_COUNT as u64);
}

async fn verify_main(database: Database) {
    assert_eq!(to_json(database.verify(parse(json!({}))).await.unwrap())["problems"], json!([]));
}

async fn merge_source(database: Database) {
    let harness = Harness { database };
    harness.merge("source", "target", "fail").await.unwrap();
    assert_eq!(harness.get_file("target", "000999").await["size"], 2);
}

async fn replace_files(database: Database) {
    let options = LoadOptions { mode: LoadMode::Replace, ..Default::default() };
    database.load(create_request(&[("File", "path\n000000\n000001\n")], options)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn pages_of_large_changes_reserve_their_memory_as_they_grow() {
    let harness = Harness::create(1).await;
    let version = harness.commit("main", add_text_column()).await;
    for size in 0..8 {
        harness
            .commit("main", json!([upsert_file("a", size), upsert_file(&size.to_string(), 0)]))
            .await;
    }
    let refuse_large = std::sync::Arc::new(|byte_count| match byte_count < ROW_BYTES {
        true => Ok(()),
        false => Err(zograph::Error::new(ErrorCode::Throttled, "no memory")),
    });
    let database = &harness.database;
    let requests = async {
        let diff = database.get_diff(parse(json!({"from_version": version}))).await;
        assert_error(diff, ErrorCode::Throttled, "no memory");
        // The first page has only the definition, with its default.
        for request in
            [json!({"after_version": version - 1, "limit": 1}), json!({"after_version": version})]
        {
            assert_error(
                database.get_changes(parse(request)).await,
                ErrorCode::Throttled,
                "no memory",
            );
        }
        let history =
            database.get_row_history(parse(json!({"table": "File", "key": {"path": "a"}})));
        assert_error(history.await, ErrorCode::Throttled, "no memory");
    };
    zograph::run_with_memory_budget(refuse_large, requests).await;
}

/// Commits `mutations` through a new process, and returns the round trips that this takes.
async fn count_cold_round_trips(store: &Store, mutations: Json) -> u128 {
    let (harness, start) = (open_database(store), Instant::now());
    harness.commit("main", mutations).await;
    let round_trip_count = start.elapsed().as_millis() / READ_LATENCY.as_millis();
    harness.database.close().await;
    round_trip_count
}

const NODE_COUNT: usize = 100_000;

fn get_neighbor(index: usize) -> usize {
    index * 7_919 % NODE_COUNT
}

/// Returns a store with a graph of many times the size of the cache.
async fn create_large_graph() -> Store {
    let store = create_delayed_store(1);
    let harness = Harness::create_in(store.clone()).await;
    let files: String =
        (0..NODE_COUNT).map(|it| format!("{},{it:0100}\n", format_path(it))).collect();
    let imports: String = (0..NODE_COUNT)
        .map(|it| format!("{},{}\n", format_path(it), format_path(get_neighbor(it))))
        .collect();
    let inputs =
        [("File", &*format!("path,owner\n{files}")), ("Imports", &*format!("from,to\n{imports}"))];
    harness.database.load(create_request(&inputs, Default::default())).await.unwrap();
    harness.database.close().await;
    store
}

#[tokio::test(start_paused = true)]
async fn cold_write_queries_that_read_more_than_the_cache_holds_take_few_round_trips() {
    const KEY_COUNT: usize = 2_000;
    let store = create_large_graph().await;
    let build_row = |index| json!([format_path(index), format_path(get_neighbor(index))]);
    let rows = Vec::from_iter((0..KEY_COUNT).map(get_neighbor).map(build_row));
    let endpoints = "MATCH (a:File {path: row[0]}), (b:File {path: row[1]})";
    for (clauses, expected_count) in [
        ("MERGE (f:File {path: row[0]}) ON MATCH SET f.size = 1 RETURN sum(f.size)", KEY_COUNT),
        (
            &*format!(
                "{endpoints} MERGE (a)-[i:Imports]->(b) ON MATCH SET i.size = 2 RETURN sum(i.size)"
            ),
            2 * KEY_COUNT,
        ),
        (
            "MATCH (a:File {path: row[0]}) CREATE (a)-[:Imports]->(:File {path: row[1] + 'x'}) RETURN count(*)",
            KEY_COUNT,
        ),
    ] {
        let (database, start) = (open_database(&store).database, Instant::now());
        let request = json!({"query": format!("UNWIND $rows AS row {clauses}"), "parameters": {"rows": rows}});
        assert_eq!(database.query(parse(request)).await.unwrap().rows, [[expected_count]]);
        let round_trip_count = start.elapsed().as_millis() / READ_LATENCY.as_millis();
        assert!(round_trip_count < KEY_COUNT as u128 / 20, "{round_trip_count} for {clauses}");
        database.close().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_cold_commit_that_reads_more_than_the_cache_holds_takes_few_round_trips() {
    let store = create_large_graph().await;
    let deleted = Vec::from_iter((0..NODE_COUNT).step_by(7).map(get_neighbor));
    let deletes = deleted.iter().map(|&index| delete_file(&format_path(index)));
    let round_trip_count = count_cold_round_trips(&store, deletes.collect()).await;
    assert!(
        round_trip_count < deleted.len() as u128 / 40,
        "{round_trip_count} round trips for {} deletes",
        deleted.len()
    );

    let deleted = std::collections::BTreeSet::from_iter(deleted);
    let is_kept =
        |index: &usize| !deleted.contains(index) && !deleted.contains(&get_neighbor(*index));
    let query = parse(json!({"query": "MATCH ()-[i:Imports]->() RETURN count(i)"}));
    let rows = to_json(open_database(&store).database.query(query).await.unwrap())["rows"].take();
    assert_eq!(rows, json!([[(0..NODE_COUNT).filter(is_kept).count()]]));
}

#[tokio::test(start_paused = true)]
async fn a_cold_commit_of_large_rows_reads_them_in_windows() {
    const UPDATE_COUNT: usize = 400;
    let store = create_delayed_store(1);
    let harness = Harness::create_in(store.clone()).await;
    harness.commit("main", add_text_column()).await;
    harness.commit("main", upsert_files("", UPDATE_COUNT, 5)).await;
    harness.database.close().await;
    let increment = |index: usize| {
        let key = json!({"path": format_path(index * 7 % UPDATE_COUNT)});
        json!({"op": "update", "table": "File", "key": key, "increment": {"size": 1}})
    };
    // Each row is read again after the commit has written it.
    let round_trip_count =
        count_cold_round_trips(&store, (0..2 * UPDATE_COUNT).map(increment).collect()).await;
    assert!(round_trip_count < 100, "{round_trip_count} round trips for {UPDATE_COUNT} rows");
    let query = parse(json!({"query": "MATCH (f:File) RETURN min(f.size), max(f.size)"}));
    let rows = to_json(open_database(&store).database.query(query).await.unwrap())["rows"].take();
    assert_eq!(rows, json!([[7, 7]]));
}

#[tokio::test(start_paused = true)]
async fn a_page_of_the_log_ends_early_if_its_messages_are_long() {
    let (harness, message) = (Harness::create(1).await, "x".repeat(60_000));
    for size in 0..600 {
        let request = json!({"message": message, "mutations": [upsert_file("a", size)]});
        harness.database.commit(parse(request)).await.unwrap();
    }
    let read_page = async |cursor: Option<String>| {
        harness.database.get_log(parse(json!({"limit": 100_000, "cursor": cursor}))).await.unwrap()
    };
    let first = read_page(None).await;
    assert!(first.commits.len() * message.len() <= zograph::limits::MAX_RESPONSE_BYTES);
    let commits = first.commits.into_iter().chain(read_page(first.next_cursor).await.commits);
    assert!(commits.map(|commit| commit.version).eq((1..=602).rev()));
}
