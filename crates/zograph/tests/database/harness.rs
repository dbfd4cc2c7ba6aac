//! A database on an in-memory store, driven by the JSON of the HTTP API.

use std::{collections::BTreeMap, sync::Arc};

use async_trait::async_trait;
use bytes::Bytes;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::{Value as Json, json};
use zograph::{Database, Error, ErrorCode, NodeOptions, PayloadEvaluator, Result, Runtime, Store};
use zograph_commit::{Evaluator, Node, Transaction, Write};
use zograph_graph::{Direction, Graph};
use zograph_table::KeyRange;

/// The rows of a branch, by table name and key.
pub(crate) type Rows = BTreeMap<(String, String), Json>;

const CREATE_INDEX_PREFIX: &[u8] = b"index ";

/// Adds a payload that creates an index, so that these tests need no query.
struct IndexingEvaluator;

#[async_trait]
impl Evaluator for IndexingEvaluator {
    async fn evaluate(&self, payload: &Bytes, transaction: &mut Transaction) -> Result<Bytes> {
        let Some(arguments) = payload.strip_prefix(CREATE_INDEX_PREFIX) else {
            return PayloadEvaluator.evaluate(payload, transaction).await;
        };
        let (table, column) = str::from_utf8(arguments).unwrap().split_once(' ').unwrap();
        let mut graph = Graph::open(transaction).await?;
        graph.add_index(table, column, &[column.to_owned()])?;
        graph.backfill_index(table, column, usize::MAX).await?;
        graph.finish().await.map(|_| Bytes::new())
    }
}

pub(crate) fn parse<T: DeserializeOwned>(json: Json) -> T {
    serde_json::from_value(json).unwrap()
}

pub(crate) fn to_json(value: impl Serialize) -> Json {
    serde_json::to_value(value).unwrap()
}

/// Returns the error of `result` after checking its code and a part of its message.
#[track_caller]
pub(crate) fn assert_error<T: std::fmt::Debug>(
    result: Result<T>,
    code: ErrorCode,
    part: &str,
) -> Error {
    let error = result.unwrap_err();
    assert!(
        error.code == code && error.message.contains(part),
        "expected {code:?} {part:?}: {error:?}"
    );
    error
}

pub(crate) fn upsert(table: &str, row: Json) -> Json {
    json!({"op": "upsert", "table": table, "row": row})
}

pub(crate) fn upsert_file(path: &str, size: i64) -> Json {
    upsert("File", json!({"path": path, "size": size}))
}

pub(crate) fn update_file(path: &str, set: Json) -> Json {
    json!({"op": "update", "table": "File", "key": {"path": path}, "set": set})
}

pub(crate) fn delete_file(path: &str) -> Json {
    json!({"op": "delete", "table": "File", "key": {"path": path}, "detach": true})
}

pub(crate) fn upsert_import(from: &str, to: &str) -> Json {
    upsert("Imports", json!({"from": from, "to": to}))
}

/// Returns upserts of `count` files whose paths start with `prefix`.
pub(crate) fn upsert_files(prefix: &str, count: usize, size: i64) -> Json {
    (0..count).map(|index| upsert_file(&format!("{prefix}{index:06}"), size)).collect()
}

#[derive(Clone)]
pub(crate) struct Harness {
    pub(crate) database: Database,
}

impl Harness {
    /// Creates a database whose `main` has the empty tables `File` and `Imports` at version 2.
    pub(crate) async fn create(seed: u64) -> Self {
        Self::create_in(Store::in_memory(Runtime::seeded(seed))).await
    }

    pub(crate) async fn create_in(store: Store) -> Self {
        let harness = Self::open(store).await;
        let nullable =
            |name, column_type| json!({"name": name, "type": column_type, "nullable": true});
        let tables = json!([
            {"op": "create_table", "table": "File", "kind": "node", "primary_key": "path", "columns": [
                {"name": "path", "type": "string"}, nullable("size", "int64"), nullable("owner", "string")]},
            {"op": "create_table", "table": "Imports", "kind": "edge", "from": "File", "to": "File",
             "columns": [nullable("size", "int64")]},
        ]);
        harness.commit("main", tables).await;
        harness
    }

    async fn open(store: Store) -> Self {
        // Frequent checkpoints put rows in fragments as well as in memory.
        let options = NodeOptions { checkpoint_intent_count: 5, ..NodeOptions::default() };
        let database = Database::from_node(Node::new(store, Arc::new(IndexingEvaluator), options));
        database.create_main().await.unwrap();
        Self { database }
    }

    /// Opens the same store as another process would, with empty caches.
    pub(crate) async fn open_peer(&self) -> Self {
        Self::open(self.database.store().clone()).await
    }

    pub(crate) async fn try_commit(&self, branch: &str, mutations: Json) -> Result<u64> {
        let request = parse(json!({"branch": branch, "mutations": mutations}));
        Ok(self.database.commit(request).await?.version)
    }

    pub(crate) async fn commit(&self, branch: &str, mutations: Json) -> u64 {
        self.try_commit(branch, mutations).await.unwrap()
    }

    pub(crate) async fn create_index(
        &self,
        branch: &str,
        table: &str,
        column: &str,
    ) -> Result<u64> {
        let payload = [CREATE_INDEX_PREFIX, format!("{table} {column}").as_bytes()].concat().into();
        let write =
            Write { write_id: self.database.generate_write_id(), payload, ..Write::default() };
        Ok(self.database.node().get_branch(branch)?.write(write).await?.version)
    }

    pub(crate) async fn fork(&self, branch: &str, source: &str) -> u64 {
        let request = parse(json!({"branch": branch, "source": source}));
        self.database.create_branch(request).await.unwrap().version
    }

    pub(crate) async fn delete_branch(&self, branch: &str) -> u64 {
        self.database.delete_branch(parse(json!({"branch": branch}))).await.unwrap().version
    }

    pub(crate) async fn merge(&self, source: &str, target: &str, on_conflict: &str) -> Result<u64> {
        let request =
            parse(json!({"branch": target, "source": source, "on_conflict": on_conflict}));
        Ok(self.database.merge_branch(request).await?.write.version)
    }

    /// Also checks that both forms of the response are equal, byte for byte.
    pub(crate) async fn read(&self, mut request: Json) -> Result<Json> {
        let response = self.database.read(parse(request.clone())).await?;
        if request["tag"].is_null() && request["time"].is_null() {
            request["version"] = response.version.into();
        }
        let json = self.database.read_json(parse(request)).await?;
        assert_eq!(json, serde_json::to_string(&response).unwrap());
        Ok(to_json(response))
    }

    /// Returns the row of `path`, or null.
    pub(crate) async fn get_file(&self, branch: &str, path: &str) -> Json {
        let get = json!({"op": "get", "table": "File", "key": {"path": path}});
        let response = self.read(json!({"branch": branch, "requests": [get]})).await.unwrap();
        response["results"][0]["rows"][0].clone()
    }

    /// Returns every row, after checking that both edge directions and all indexes agree with
    /// them and that no edge dangles.
    pub(crate) async fn dump(&self, branch: &str, version: Option<u64>) -> Rows {
        let snapshot = self.database.node().get_branch(branch).unwrap().get_snapshot(version).await;
        let mut transaction = Transaction::read_only(snapshot.unwrap());
        let mut graph = Graph::open(&mut transaction).await.unwrap();
        let mut dump = Rows::new();
        for table in Arc::clone(graph.schema()).list_tables() {
            let scan = |direction| graph.scan_rows(table, direction, KeyRange::all(), usize::MAX);
            let rows = scan(Direction::Outgoing).await.unwrap();
            if table.is_edge() {
                let reverse = |(key, row): (Bytes, _)| {
                    (table.reverse_edge_key(Direction::Incoming, &key).unwrap(), row)
                };
                let mut incoming: Vec<_> =
                    scan(Direction::Incoming).await.unwrap().into_iter().map(reverse).collect();
                incoming.sort_by(|left, right| left.0.cmp(&right.0));
                assert!(incoming == rows, "the directions of {} differ on {branch}", table.name);
            }
            for index in &table.indexes {
                let encode =
                    |(key, row): &(Bytes, Vec<_>)| table.encode_index_key(index, row, key).unwrap();
                let mut expected: Vec<_> = rows.iter().filter_map(encode).collect();
                expected.sort();
                let entries = graph
                    .transaction()
                    .scan(index.tree, KeyRange::all(), usize::MAX)
                    .await
                    .unwrap();
                assert!(
                    entries.iter().map(|entry| &entry.0).eq(&expected),
                    "index {} is inexact on {branch}",
                    index.name
                );
            }
            for (key, row) in rows {
                let key_json = table.describe_key(&key).unwrap().to_json().to_string();
                dump.insert((table.name.clone(), key_json), table.to_record(row).to_json());
                graph.recheck_row(table, key);
            }
        }
        graph.check_constraints().await.unwrap();
        dump
    }

    /// Returns the `changes` of all pages of a diff.
    pub(crate) async fn diff(&self, mut request: Json) -> Vec<Json> {
        let mut changes = Vec::new();
        loop {
            let page = self.database.get_diff(parse(request.clone())).await.unwrap();
            changes.extend(page.changes.iter().map(to_json));
            let Some(cursor) = page.next_cursor else { return changes };
            request["cursor"] = cursor.into();
        }
    }
}
