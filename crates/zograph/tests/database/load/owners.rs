//! Loads of owners and of owned rows, and the guards of loads.

use std::time::Duration;

use serde_json::{Value as Json, json};
use zograph::load::{LoadMode, LoadOptions, LoadRequest, LoadResponse};
use zograph::{Database, ErrorCode, Result};

use super::fixture::*;
use crate::harness::parse;

const REPLACE: LoadOptions = LoadOptions {
    mode: LoadMode::Replace,
    on_duplicate: zograph::load::DuplicatePolicy::Error,
    create_missing_endpoints: false,
    reset_omitted_columns: false,
};

async fn load_files(
    database: &Database,
    files: &[(&str, &str)],
    options: LoadOptions,
) -> Result<LoadResponse> {
    database.load(create_request(files, options)).await
}

/// The file `a` owns the symbol `f` and a call; `b` owns `g` and a call.
async fn create_graph(cluster: &Cluster) -> Database {
    let database = cluster.open_database().await;
    let text = |name| json!({"name": name, "type": "string"});
    let owner = json!({"table": "File", "column": "file"});
    let tables = json!([
        {"op": "create_table", "table": "File", "kind": "node", "primary_key": "path", "columns": [text("path")]},
        {"op": "create_table", "table": "Symbol", "kind": "node", "primary_key": "id",
         "columns": [text("id"), text("file")], "owner": owner},
        {"op": "create_table", "table": "Calls", "kind": "edge", "from": "Symbol", "to": "Symbol",
         "key_columns": ["file"], "columns": [text("file")], "owner": owner},
    ]);
    commit_json(&database, tables).await.unwrap();
    let files = [
        ("File", "path\na\nb\nc\n"),
        ("Symbol", "id,file\nf,a\ng,b\n"),
        ("Calls", "from,to,file\nf,g,a\ng,g,b\n"),
    ];
    load_files(&database, &files, LoadOptions::default()).await.unwrap();
    database
}

#[tokio::test(start_paused = true)]
async fn a_replacement_deletes_the_rows_of_removed_owners() {
    let database = create_graph(&Cluster::new(1)).await;
    let error = load_files(&database, &[("File", "path\na\n")], REPLACE).await.unwrap_err();
    assert_error(&error, ErrorCode::ConstraintViolation, &[r#"{"id":"g"}"#, "\"Calls\""]);

    let response = load_files(&database, &[("File", "path\nb\n")], REPLACE).await.unwrap();
    let counts = response.tables.iter().map(|table| (&*table.table, table.deleted_row_count));
    assert_eq!(Vec::from_iter(counts), [("Calls", 1), ("File", 0), ("Symbol", 1)]);
    assert_eq!(list_rows(&database, "Symbol").await, ["g,b"]);
    assert_eq!(list_rows(&database, "Calls").await, ["g,g,b"]);
}

#[tokio::test(start_paused = true)]
async fn a_loaded_row_needs_its_owner() {
    let database = create_graph(&Cluster::new(2)).await;
    let symbols = [("Symbol", "id,file\nh,a\nk,d\n")];
    let error = load_files(&database, &symbols, LoadOptions::default()).await.unwrap_err();
    assert_error(&error, ErrorCode::ConstraintViolation, &["line 3", "is the owner of this row"]);
    let options = LoadOptions { create_missing_endpoints: true, ..LoadOptions::default() };
    load_files(&database, &symbols, options).await.unwrap();
    assert_eq!(list_rows(&database, "File").await, ["a", "b", "c", "d"]);
}

/// Commits `mutations` at every moment of the load, and returns how often the load failed.
async fn race_with_commit(
    create_load: impl Fn() -> LoadRequest,
    mutations: Json,
    check_order: impl Fn(u64, u64),
) -> usize {
    let mut failure_count = 0;
    for delay_ms in (0..400).step_by(25) {
        let cluster = Cluster::new(delay_ms);
        let database = create_graph(&cluster).await;
        let commit = async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            commit_json(&database, mutations.clone()).await
        };
        match futures::join!(database.load(create_load()), commit) {
            (Ok(load), Ok(version)) => check_order(load.version, version),
            (Ok(_), Err(_)) => {}
            (Err(error), _) => {
                assert!(
                    matches!(error.code, ErrorCode::Conflict | ErrorCode::ConstraintViolation),
                    "{error}"
                );
                failure_count += 1;
            }
        }
        let files = list_rows(&database, "File").await;
        for symbol in list_rows(&database, "Symbol").await {
            assert!(files.iter().any(|file| symbol.ends_with(file)), "{symbol} at {delay_ms} ms");
        }
    }
    failure_count
}

#[tokio::test(start_paused = true)]
async fn no_race_with_a_commit_leaves_a_row_without_its_owner() {
    let load_symbol = || create_request(&[("Symbol", "id,file\nh,c\n")], LoadOptions::default());
    let deletion = json!([{"op": "delete", "table": "File", "key": {"path": "c"}}]);
    assert!(
        race_with_commit(load_symbol, deletion, |load, commit| assert!(load < commit)).await > 0
    );

    let remove_file = || create_request(&[("File", "path\na\nb\n")], REPLACE);
    let insertion = json!([{"op": "insert", "table": "Symbol", "row": {"id": "h", "file": "c"}}]);
    assert!(
        race_with_commit(remove_file, insertion, |load, commit| assert!(commit < load)).await > 0
    );
}

#[tokio::test(start_paused = true)]
async fn the_guards_of_a_load_hold_at_its_version() {
    let guarded_load = || LoadRequest {
        preconditions: vec![parse(json!({"table": "File", "key": {"path": "x"}, "exists": false}))],
        ..create_request(&[("File", "path\ny\n")], LoadOptions::default())
    };
    let insertion = json!([{"op": "insert", "table": "File", "row": {"path": "x"}}]);
    assert!(
        race_with_commit(guarded_load, insertion, |load, commit| assert!(load < commit)).await > 1
    );
}
