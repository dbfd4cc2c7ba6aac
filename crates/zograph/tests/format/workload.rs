//! A small history that uses every kind of stored object, column type and write.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde_json::{Value as Json, from_value, json};
use zograph::{Database, NodeOptions, PayloadEvaluator, Runtime, Store};
use zograph_commit::{Evaluator, Node};
use zograph_table::{TableOptions, TableStore};

use crate::calls::{Call, RecordedCall};

pub(crate) type Objects = BTreeMap<String, Bytes>;

const FORK: &str = "agent/Fix 1";
const DELETED_FORK: &str = "deleted";

/// Opens a database whose runs have several fragments and blocks despite their few rows.
pub(crate) fn open_database(
    store: &Store,
    evaluator: Arc<dyn Evaluator>,
    options: NodeOptions,
) -> Database {
    let table_options = TableOptions { block_rows: 8, fragment_rows: 24, ..Default::default() };
    let tables = TableStore::with_options(store.clone(), 4 << 20, table_options);
    let options = NodeOptions { checkpoint_intent_count: 6, ..options };
    Database::from_node(Node::with_tables(tables, evaluator, options))
}

fn upsert_file(path: &str, size: i64) -> Json {
    json!({"op": "upsert", "table": "File", "row": {"path": path, "size": size}})
}

fn build_schema() -> Json {
    let values = json!({"string": "a\u{0}\u{1}é", "int64": i64::MIN, "float64": -1.5, "bool": true,
        "bytes": "AAH/", "date": "1969-12-31", "timestamp": "2026-03-01T12:00:00.000001Z"});
    let (mut columns, mut row) = (Vec::new(), json!({"from": "a.py", "to": "a.py"}));
    for (name, value) in values.as_object().unwrap() {
        for (prefix, column_type, value) in [
            ("key", name.clone(), value.clone()),
            ("value", name.clone(), value.clone()),
            ("list", format!("list<{name}>"), json!([value, value])),
        ] {
            columns.push(json!({"name": format!("{prefix}_{name}"), "type": column_type}));
            row[format!("{prefix}_{name}")] = value;
        }
    }
    let key_columns =
        ["string", "int64", "bool", "bytes", "date", "timestamp"].map(|name| format!("key_{name}"));
    json!([
        {"op": "create_table", "table": "File", "kind": "node", "primary_key": "path", "columns": [
            {"name": "path", "type": "string"}, {"name": "size", "type": "int64", "nullable": true}]},
        {"op": "create_table", "table": "Imports", "kind": "edge", "from": "File", "to": "File"},
        {"op": "create_table", "table": "Types", "kind": "edge", "from": "File", "to": "File",
            "key_columns": key_columns, "columns": columns},
        upsert_file("a.py", 1),
        {"op": "insert", "table": "Types", "row": row},
    ])
}

/// Returns the writes in order. Each has a write ID.
pub(crate) fn list_writes() -> Vec<Call> {
    let commit = |branch: &str, mutations: Json| {
        Call::new("commit", json!({"branch": branch, "mutations": mutations, "message": "text"}))
    };
    let query = |text| Call::new("query", json!({"query": text, "parameters": {"size": 9}}));
    let files: String = (0..30).map(|index| format!("{index:02},{index}\n")).collect();
    let inputs = json!([["File", format!("path,size\n{files}")], ["Imports", "from,to\n01,02\n"]]);
    let mut writes = vec![
        commit("main", build_schema()),
        Call::new("create_tag", json!({"tag": "v1"})),
        Call::new("load", json!({"files": inputs})),
        Call::new("create_branch", json!({"branch": FORK})),
        commit(FORK, json!([upsert_file("fork.py", 2)])),
        Call::new("create_branch", json!({"branch": DELETED_FORK, "source": FORK})),
        Call::new("delete_branch", json!({"branch": DELETED_FORK})),
        commit(
            "main",
            json!([
                {"op": "update", "table": "File", "key": {"path": "a.py"}, "increment": {"size": 5}},
                {"op": "delete", "table": "File", "key": {"path": "01"}, "detach": true},
                {"op": "insert_if_absent", "table": "File", "row": {"path": "b.py"}},
                {"op": "replace_edges", "table": "Imports", "from": "a.py", "rows": [{"to": "b.py"}]},
            ]),
        ),
        Call::new("merge_branch", json!({"source": FORK})),
        Call::new("revert_commit", json!({"version": 5})),
        Call::new("restore_version", json!({"branch": FORK, "version": 1})),
        commit(
            "main",
            json!([
                {"op": "add_column", "table": "File", "column": {"name": "n", "type": "int64", "default": 7}},
                {"op": "rename_column", "table": "File", "column": "n", "new_name": "rank"},
                {"op": "drop_column", "table": "Types", "column": "value_bool"},
                {"op": "rename_table", "table": "Types", "new_name": "Values"},
            ]),
        ),
        commit(FORK, json!([{"op": "drop_table", "table": "Types"}])),
        query("CREATE INDEX ON File(size, rank)"),
        query("CREATE INDEX ON Values(value_float64)"),
        query("MATCH (f:File {path: 'b.py'}) SET f.size = $size RETURN f"),
        commit("main", json!([upsert_file("last.py", 3)])),
    ];
    for (index, write) in writes.iter_mut().enumerate() {
        write.request["write_id"] = format!("write-{index}").into();
    }
    writes
}

async fn record_call(database: &Database, call: Call, calls: &mut Vec<RecordedCall>) -> Json {
    let mut response =
        call.send(database).await.unwrap_or_else(|error| panic!("{call:?}: {error}"));
    // A cursor is not part of the stored format, and any checkpoint changes a table's fragments.
    response.as_object_mut().unwrap().remove("next_cursor");
    if call.method == "list_tables" {
        for table in response["tables"].as_array_mut().unwrap() {
            let fields = table.as_object_mut().unwrap();
            fields.retain(|name, _| !matches!(name.as_str(), "fragment_count" | "stored_bytes"));
        }
    }
    calls.push(RecordedCall { call, response: response.clone() });
    response
}

/// Reads every version and every write ID of every branch, and repeats every write.
async fn record_calls(database: &Database, job_id: &str) -> Vec<RecordedCall> {
    let mut calls = Vec::new();
    let mut record = async |method: &str, request| {
        record_call(database, Call::new(method, request), &mut calls).await
    };
    record("list_branches", json!({})).await;
    record("list_tags", json!({})).await;
    record("list_pins", json!({})).await;
    record("get_retention", json!({})).await;
    record("get_job", json!(job_id)).await;
    record("read", json!({"tag": "v1", "requests": [{"op": "scan", "table": "File"}]})).await;
    record("get_diff", json!({"branch": FORK})).await;
    record("get_row_history", json!({"branch": FORK, "table": "File", "key": {"path": "a.py"}}))
        .await;
    record("get_changes", json!({"after_version": 3})).await;
    record("get_write_status", json!({"write_id": "fenced"})).await;
    for query in [
        "MATCH (f:File) WHERE f.size = 9 RETURN f ORDER BY f.path",
        "MATCH (f:File)-[v:Values]->() WHERE v.value_float64 < 0.0 RETURN f, v",
    ] {
        assert_ne!(record("query", json!({"query": query})).await["rows"], json!([]));
    }
    for branch in ["main", FORK, DELETED_FORK] {
        let branch_handle = database.node().get_branch(branch).unwrap();
        for entry in branch_handle.read_log(None, 100).await.unwrap() {
            record("get_write_status", json!({"branch": branch, "write_id": entry.write_id})).await;
            if (branch, entry.version) == (DELETED_FORK, 2) {
                continue;
            }
            let mut request = json!({"branch": branch, "version": entry.version});
            let mut operations = Vec::new();
            for table in record("list_tables", request.clone()).await["tables"].as_array().unwrap()
            {
                operations.push(json!({"op": "scan", "table": table["name"]}));
                if table["kind"] == "edge" {
                    let read_incoming =
                        |to| json!({"op": "edges", "table": table["name"], "to": to});
                    operations.extend(["a.py", "02"].map(read_incoming));
                } else {
                    operations.push(json!({"op": "get", "table": "File", "key": {"path": "27"}}));
                }
            }
            request["requests"] = operations.into();
            record("read", request).await;
        }
        if branch != DELETED_FORK {
            record("get_log", json!({"branch": branch, "ancestors": true})).await;
        }
    }
    for write in list_writes() {
        let response = record(&write.method, write.request).await;
        assert!(write.method == "create_tag" || response["replayed"] == true, "{response}");
    }
    calls
}

/// Sets a retention, pins a version and compacts `main`. Returns the ID of the compaction.
async fn run_maintenance(database: &Database) -> String {
    let retention = from_value(json!({"retention_s": 30 * 24 * 3600})).unwrap();
    database.set_retention(retention).await.unwrap();
    database.create_pin(from_value(json!({"version": 3})).unwrap()).await.unwrap();
    let job =
        database.start_compaction(from_value(json!({"parallelism": 1})).unwrap()).await.unwrap();
    let job_id = job.job_id().to_owned();
    job.run_to_end().await.unwrap();
    job_id
}

/// Runs the writes on a paused clock. Returns the stored objects, and the answers that they give.
pub(crate) async fn build_database() -> (Objects, Vec<RecordedCall>) {
    let store = Store::in_memory(Runtime::seeded(1));
    let database = open_database(&store, Arc::new(PayloadEvaluator), NodeOptions::default());
    database.create_main().await.unwrap();
    let fence = Call::new("get_write_status", json!({"write_id": "fenced"}));
    let mut job_id = String::new();
    for write in [fence].into_iter().chain(list_writes()) {
        let result = write.send(&database.with_author("author")).await;
        result.unwrap_or_else(|error| panic!("{write:?}: {error}"));
        if write.method == "revert_commit" {
            job_id = run_maintenance(&database).await;
        }
    }
    let calls = record_calls(&database, &job_id).await;
    database.close().await;
    let mut objects = Objects::new();
    for object in store.list("").await.unwrap() {
        objects.insert(object.key.clone(), store.get(&object.key).await.unwrap().bytes);
    }
    (objects, calls)
}
