//! Owned rows, `replace_rows` and `less_than`.

use std::collections::{BTreeMap, BTreeSet};

use proptest::{collection::vec, option, prelude::*, test_runner::RngSeed};
use serde_json::{Value as Json, from_value, json};
use zograph_commit::{ErrorCode, Result, Snapshot, Transaction};
use zograph_graph::{Direction, Graph, MutationBatch, Schema, Value, evaluate_batch};
use zograph_store::{Runtime, Store};
use zograph_table::{KeyRange, TableStore};

struct Database(Snapshot);

fn encode_batch(preconditions: Json, mutations: Json) -> Vec<u8> {
    let (preconditions, mutations) = (from_value(preconditions), from_value(mutations));
    let (preconditions, mutations) = (preconditions.unwrap(), mutations.unwrap());
    let mut encoded = Vec::new();
    MutationBatch { expected_version: None, preconditions, mutations }
        .encode(&mut encoded)
        .unwrap();
    encoded
}

impl Database {
    /// A `File` owns `Symbol` nodes through a value column, and `Calls` through a key column.
    async fn create() -> Self {
        let store = TableStore::new(Store::in_memory(Runtime::seeded(1)), 1 << 20);
        let mut database = Self(Snapshot::empty(store));
        let column = |name, nullable| json!({"name": name, "type": "int64", "nullable": nullable});
        let owner = json!({"table": "File", "column": "file"});
        let tables = json!([
            {"op": "create_table", "table": "File", "kind": "node", "primary_key": "id",
             "columns": [column("id", false), column("generation", true)]},
            {"op": "create_table", "table": "Symbol", "kind": "node", "primary_key": "id",
             "columns": [column("id", false), column("file", true)], "owner": owner},
            {"op": "create_table", "table": "Calls", "kind": "edge", "from": "Symbol", "to": "Symbol",
             "key_columns": ["file"], "columns": [column("file", false)], "owner": owner},
        ]);
        database.commit(tables).await.unwrap();
        database
    }

    async fn commit_guarded(
        &mut self,
        preconditions: Json,
        mutations: Json,
    ) -> Result<Vec<String>> {
        let mut transaction = Transaction::new(self.0.clone());
        let outcome =
            evaluate_batch(&encode_batch(preconditions, mutations), &mut transaction).await?;
        self.0 = transaction.into_test_snapshot();
        Ok(outcome.tables)
    }

    async fn commit(&mut self, mutations: Json) -> Result<Vec<String>> {
        self.commit_guarded(json!([]), mutations).await
    }

    async fn assert_refusal(&mut self, mutations: Json, code: ErrorCode, part: &str) {
        let error = self.commit(mutations).await.unwrap_err();
        assert!(error.code == code && error.message.contains(part), "{part}: {error:?}");
    }

    /// Also checks that the table's index has one entry for each row with an owner.
    async fn list_rows(&self, name: &str) -> Vec<Vec<Option<i64>>> {
        let mut transaction = Transaction::read_only(self.0.clone());
        let graph = Graph::open(&mut transaction).await.unwrap();
        let table = graph.schema().get_table(name).unwrap();
        let rows = graph.scan_rows(table, Direction::Outgoing, KeyRange::all(), 999).await.unwrap();
        for index in &table.indexes {
            let encode = |(key, row): &(bytes::Bytes, Vec<_>)| {
                table.encode_index_key(index, row, key).unwrap()
            };
            let expected: BTreeSet<_> = rows.iter().filter_map(encode).collect();
            let entries = graph.transaction().scan(index.tree, KeyRange::all(), 999).await.unwrap();
            assert!(entries.iter().map(|entry| &entry.0).eq(&expected));
        }
        rows.iter().map(|(_, row)| row.iter().map(Value::as_i64).collect()).collect()
    }
}

fn upsert(table: &str, row: Json) -> Json {
    json!({"op": "upsert", "table": table, "row": row})
}

fn replace_rows(table: &str, filter: Json, rows: Json) -> Json {
    json!({"op": "replace_rows", "table": table, "where": filter, "rows": rows})
}

#[derive(Clone, Debug)]
enum Step {
    WriteFile(i64),
    DeleteFile {
        id: i64,
        detach: bool,
    },
    /// Deletes the file through `replace_rows`.
    ReplaceFile(i64),
    WriteSymbol(i64, Option<i64>),
    ReplaceSymbols(i64, BTreeSet<i64>),
    ReplaceCalls(i64, BTreeSet<(i64, i64)>),
}

#[derive(Clone, Default)]
struct Model {
    files: BTreeSet<i64>,
    symbols: BTreeMap<i64, Option<i64>>,
    calls: BTreeSet<[i64; 3]>,
}

impl Model {
    fn apply_step(&mut self, step: &Step) -> Json {
        match *step {
            Step::WriteFile(id) => {
                self.files.insert(id);
                upsert("File", json!({"id": id}))
            }
            Step::DeleteFile { id, detach } => {
                self.delete_file(id, detach);
                json!({"op": "delete", "table": "File", "key": {"id": id}, "detach": detach})
            }
            Step::ReplaceFile(id) => {
                self.delete_file(id, false);
                replace_rows("File", json!({"id": id}), json!([]))
            }
            Step::WriteSymbol(id, file) => {
                self.symbols.insert(id, file);
                upsert("Symbol", json!({"id": id, "file": file}))
            }
            Step::ReplaceSymbols(file, ref ids) => {
                self.symbols.retain(|_, owner| *owner != Some(file));
                self.symbols.extend(ids.iter().map(|id| (*id, Some(file))));
                replace_rows(
                    "Symbol",
                    json!({"file": file}),
                    ids.iter().map(|id| json!({"id": id})).collect(),
                )
            }
            Step::ReplaceCalls(file, ref calls) => {
                self.calls.retain(|call| call[2] != file);
                self.calls.extend(calls.iter().map(|&(from, to)| [from, to, file]));
                let rows = calls.iter().map(|(from, to)| json!({"from": from, "to": to}));
                replace_rows("Calls", json!({"file": file}), rows.collect())
            }
        }
    }

    fn delete_file(&mut self, id: i64, detach: bool) {
        if self.files.remove(&id) {
            let is_owned = |symbol: &i64| self.symbols.get(symbol) == Some(&Some(id));
            self.calls.retain(|call| call[2] != id && !(detach && call[..2].iter().any(is_owned)));
            self.symbols.retain(|_, file| *file != Some(id));
        }
    }

    fn is_consistent(&self) -> bool {
        let mut owners =
            self.symbols.values().flatten().chain(self.calls.iter().map(|call| &call[2]));
        owners.all(|file| self.files.contains(file))
            && self.calls.iter().flat_map(|call| &call[..2]).all(|id| self.symbols.contains_key(id))
    }
}

fn generate_step() -> impl Strategy<Value = Step> {
    use prop::collection::btree_set;
    let (file, symbol) = (|| 0..3i64, || 0..4i64);
    prop_oneof![
        4 => file().prop_map(Step::WriteFile),
        2 => (file(), any::<bool>()).prop_map(|(id, detach)| Step::DeleteFile { id, detach }),
        1 => file().prop_map(Step::ReplaceFile),
        4 => (symbol(), option::of(file())).prop_map(|(id, file)| Step::WriteSymbol(id, file)),
        2 => (file(), btree_set(symbol(), 0..3)).prop_map(|(file, ids)| Step::ReplaceSymbols(file, ids)),
        4 => (file(), btree_set((symbol(), symbol()), 0..3)).prop_map(|(file, calls)| Step::ReplaceCalls(file, calls)),
    ]
}

async fn run_commits(commits: Vec<Vec<Step>>) {
    let (mut database, mut model) = (Database::create().await, Model::default());
    for steps in commits {
        let mut next = model.clone();
        let result =
            database.commit(steps.iter().map(|step| next.apply_step(step)).collect()).await;
        let expected = (!next.is_consistent()).then_some(ErrorCode::ConstraintViolation);
        assert_eq!(result.err().map(|error| error.code), expected);
        if expected.is_none() {
            model = next;
        }
        let files = model.files.iter().map(|id| vec![Some(*id), None]);
        let symbols = model.symbols.iter().map(|(id, file)| vec![Some(*id), *file]);
        let calls = model.calls.iter().map(|call| call.map(Some).to_vec());
        assert_eq!(database.list_rows("File").await, Vec::from_iter(files));
        assert_eq!(database.list_rows("Symbol").await, Vec::from_iter(symbols));
        assert_eq!(database.list_rows("Calls").await, Vec::from_iter(calls));
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::with_cases(200) })]

    #[test]
    fn owned_rows_match_the_model(commits in vec(vec(generate_step(), 0..4), 40)) {
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(run_commits(commits));
    }
}

#[tokio::test]
async fn replace_rows_writes_only_differences_and_names_a_missing_index() {
    let mut database = Database::create().await;
    let symbols =
        replace_rows("Symbol", json!({"file": 1}), json!([{"id": 1}, {"id": 2, "file": 1}]));
    database.commit(json!([upsert("File", json!({"id": 1})), symbols])).await.unwrap();
    let column = json!({"name": "size", "type": "int64", "default": 0});
    database
        .commit(json!([{"op": "add_column", "table": "Symbol", "column": column}]))
        .await
        .unwrap();
    assert_eq!(database.commit(json!([symbols])).await.unwrap(), Vec::<String>::new());

    let edge = replace_rows("Calls", json!({"to": 2, "from": 1}), json!([{"file": 1}]));
    database.commit(json!([edge])).await.unwrap();
    assert_eq!(database.list_rows("Calls").await, [[1, 2, 1].map(Some)]);
    database.commit(json!([replace_rows("Calls", json!({"to": 2}), json!([]))])).await.unwrap();
    assert!(database.list_rows("Calls").await.is_empty());

    for (table, filter, rows, part) in [
        ("Symbol", json!({"size": 0}), json!([]), "CREATE INDEX ON Symbol(size)"),
        ("Calls", json!({"file": 1, "from": 1}), json!([]), "CREATE INDEX ON Calls(file, from)"),
        ("Symbol", json!({}), json!([]), "at least one column"),
        ("Symbol", json!({"file": null}), json!([]), "null cannot select rows"),
        ("Symbol", json!({"file": 1}), json!([{"id": 1, "file": 2}]), "rows[0]"),
        ("Symbol", json!({"file": 1}), json!([{"id": 1}, {"id": 1}]), "is given twice"),
    ] {
        let mutations = json!([replace_rows(table, filter, rows)]);
        database.assert_refusal(mutations, ErrorCode::InvalidRequest, part).await;
    }
}

#[tokio::test]
async fn less_than_holds_for_an_absent_row_a_null_and_a_lower_value() {
    let mut database = Database::create().await;
    let files = json!([
        upsert("File", json!({"id": 1})),
        upsert("File", json!({"id": 2, "generation": -7}))
    ]);
    database.commit(files).await.unwrap();
    for (id, bounds, expected) in [
        (0, json!({"generation": -9}), None),
        (1, json!({"generation": -9}), None),
        (2, json!({"generation": 3}), None),
        (2, json!({"generation": -7}), Some(ErrorCode::Conflict)),
        (2, json!({"generation": -8}), Some(ErrorCode::Conflict)),
        (2, json!({"generation": 3, "id": 2}), Some(ErrorCode::Conflict)),
        (0, json!({"generation": null}), Some(ErrorCode::InvalidRequest)),
        (0, json!({"generation": "3"}), Some(ErrorCode::InvalidRequest)),
        (0, json!({}), Some(ErrorCode::InvalidRequest)),
    ] {
        let guard = json!([{"table": "File", "key": {"id": id}, "less_than": bounds}]);
        let result = database.commit_guarded(guard, json!([])).await;
        assert_eq!(result.err().map(|error| error.code), expected, "{id} {bounds}");
    }
}

#[tokio::test]
async fn a_declaration_is_checked_and_protects_what_it_needs() {
    let mut database = Database::create().await;
    let set_owner = |table, owner: Json| json!({"op": "set_owner", "table": table, "owner": owner});
    let by_file = |column| json!({"table": "File", "column": column});
    let add_column =
        |column: Json| json!({"op": "add_column", "table": "Symbol", "column": column});
    let (invalid, violation) = (ErrorCode::InvalidRequest, ErrorCode::ConstraintViolation);
    for (mutations, code, part) in [
        (
            json!([set_owner("File", by_file("generation"))]),
            invalid,
            "both own rows and have an owner",
        ),
        (
            json!([set_owner("Symbol", json!({"table": "Calls", "column": "file"}))]),
            invalid,
            "not a node table",
        ),
        (
            json!([
                add_column(json!({"name": "x", "type": "string"})),
                set_owner("Symbol", by_file("x"))
            ]),
            invalid,
            "needs int64",
        ),
        (
            json!([
                add_column(json!({"name": "x", "type": "int64", "default": 1})),
                set_owner("Symbol", by_file("x"))
            ]),
            invalid,
            "default",
        ),
        (json!([{"op": "drop_table", "table": "File"}]), violation, "cannot be dropped"),
        (json!([{"op": "drop_column", "table": "Symbol", "column": "file"}]), violation, "index"),
    ] {
        database.assert_refusal(mutations, code, part).await;
    }

    // The check of existing rows skips within a page and between pages.
    let mut mutations = vec![set_owner("Symbol", Json::Null), upsert("File", json!({"id": 0}))];
    mutations.extend((0..1_500).map(|id| upsert("Symbol", json!({"id": id, "file": id / 1_499}))));
    database.commit(mutations.into()).await.unwrap();
    let declaration = set_owner("Symbol", by_file("file"));
    database.assert_refusal(json!([declaration]), violation, r#"{"id":1499}"#).await;
    database.commit(json!([upsert("File", json!({"id": 1})), declaration])).await.unwrap();
    let schema = Schema::read_snapshot(&database.0).await.unwrap();
    let definition = schema.describe_table(schema.get_table("Symbol").unwrap()).unwrap();
    assert_eq!(json!(definition.owner), by_file("file"));
}

/// Stored digests hash these bytes.
#[test]
fn a_request_that_format_1_could_express_keeps_its_encoding() {
    let guards = json!([{"table": "T", "key": {}, "exists": true}]);
    let table = json!([{"op": "create_table", "table": "T", "kind": "node", "primary_key": "k"}]);
    let expected = b"\0\x01\x01T\0\0\0\x01\x01\x01\x06\x01T\0\x01\x01k\0\0\0\0";
    assert_eq!(encode_batch(guards, table), expected);
}

#[tokio::test]
async fn set_owner_checks_every_row_of_a_missing_owner() {
    let set_owner = |owner| json!({"op": "set_owner", "table": "Symbol", "owner": owner});
    let declaration = set_owner(json!({"table": "File", "column": "file"}));
    let delete_symbol = |id| json!({"op": "delete", "table": "Symbol", "key": {"id": id}});
    let mut database = Database::create().await;
    let orphans = [1, 2].map(|id| upsert("Symbol", json!({"id": id, "file": 9})));
    database.commit(json!([set_owner(Json::Null), orphans[0], orphans[1]])).await.unwrap();
    for repair in [upsert("Symbol", json!({"id": 1})), delete_symbol(1)] {
        let mutations = json!([declaration, repair]);
        database.assert_refusal(mutations, ErrorCode::ConstraintViolation, "has no owner").await;
    }
    database.commit(json!([declaration, delete_symbol(1), delete_symbol(2)])).await.unwrap();
}

#[tokio::test]
async fn a_replacement_counts_only_the_rows_that_it_changes() {
    let mut database = Database::create().await;
    let list_symbols = |ids: std::ops::Range<usize>| ids.map(|id| json!({"id": id})).collect();
    let replace_symbols = |ids| replace_rows("Symbol", json!({"file": 1}), list_symbols(ids));
    let limit = zograph_graph::limits::MAX_CHANGED_ROW_COUNT;
    database.commit(json!([upsert("File", json!({"id": 1}))])).await.unwrap();
    database.commit(json!([replace_symbols(0..limit)])).await.unwrap();
    database.commit(json!([upsert("Symbol", json!({"id": limit, "file": 1}))])).await.unwrap();
    database.assert_refusal(json!([replace_symbols(0..0)]), ErrorCode::LimitExceeded, "rows").await;
    database.commit(json!([replace_symbols(1..limit + 1)])).await.unwrap();
    assert_eq!(database.list_rows("Symbol").await[0], [Some(1), Some(1)]);
}
