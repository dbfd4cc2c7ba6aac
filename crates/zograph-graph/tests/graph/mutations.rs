//! Compares random commits with a model that keeps nodes and edges in two maps.

use std::collections::BTreeMap;

use proptest::{collection::vec, option, prelude::*, test_runner::RngSeed};
use serde_json::{Value as Json, from_value, json};
use zograph_commit::{ErrorCode, Snapshot, Transaction};
use zograph_graph::{Direction, Graph, MutationBatch, Value, evaluate_batch};
use zograph_store::{Runtime, Store};
use zograph_table::{KeyRange, TableStore};

/// A node's ID, or an edge's `from` and `to`.
type Key = Vec<i64>;

#[derive(Clone, Debug)]
enum Step {
    Write { operation: &'static str, key: Key, weight: Option<i64> },
    Increment(Key),
    Delete { key: Key, detach: bool },
    ReplaceEdges { position: usize, node: i64, neighbors: BTreeMap<i64, Option<i64>> },
    RecreateEdgeTable,
}

fn generate_step() -> impl Strategy<Value = Step> {
    let (key, weight) = (|| vec(0..4i64, 1..=2), || option::of(0..3i64));
    let operation = prop::sample::select(&["upsert", "upsert", "insert", "insert_if_absent"][..]);
    prop_oneof![
        12 => (operation, key(), weight()).prop_map(|(operation, key, weight)| Step::Write { operation, key, weight }),
        2 => key().prop_map(Step::Increment),
        4 => (key(), any::<bool>()).prop_map(|(key, detach)| Step::Delete { key, detach }),
        3 => (0..2usize, 0..4i64, prop::collection::btree_map(0..4i64, weight(), 0..3))
            .prop_map(|(position, node, neighbors)| Step::ReplaceEdges { position, node, neighbors }),
        1 => Just(Step::RecreateEdgeTable),
    ]
}

fn create_edge_table() -> Json {
    json!({"op": "create_table", "table": "E", "kind": "edge", "from": "N", "to": "N",
        "columns": [{"name": "weight", "type": "int64", "nullable": true}]})
}

fn describe_key(key: &Key) -> (&'static str, Json) {
    match key[..] {
        [from, to] => ("E", json!({"from": from, "to": to})),
        _ => ("N", json!({"id": key[0]})),
    }
}

impl Step {
    fn to_mutations(&self) -> Vec<Json> {
        vec![match self {
            Self::Write { operation, key, weight } => {
                let (table, mut row) = describe_key(key);
                row["weight"] = json!(weight);
                json!({"op": operation, "table": table, "row": row})
            }
            Self::Increment(key) => {
                let (table, key) = describe_key(key);
                json!({"op": "update", "table": table, "key": key, "increment": {"weight": 1}})
            }
            Self::Delete { key, detach } => {
                let (table, key) = describe_key(key);
                json!({"op": "delete", "table": table, "key": key, "detach": detach})
            }
            Self::ReplaceEdges { position, node, neighbors } => {
                let [given, other] =
                    [*position, 1 - position].map(|position| ["from", "to"][position]);
                let rows: Json = neighbors
                    .iter()
                    .map(|(neighbor, weight)| json!({other: neighbor, "weight": weight}))
                    .collect();
                json!({"op": "replace_edges", "table": "E", given: node, "rows": rows})
            }
            Self::RecreateEdgeTable => {
                return vec![json!({"op": "drop_table", "table": "E"}), create_edge_table()];
            }
        }]
    }

    fn apply(&self, rows: &mut BTreeMap<Key, Option<i64>>) -> Result<(), ErrorCode> {
        match self {
            Self::Write { operation: "insert", key, .. } if rows.contains_key(key) => {
                return Err(ErrorCode::Conflict);
            }
            Self::Write { operation: "insert_if_absent", key, .. } if rows.contains_key(key) => {}
            Self::Write { key, weight, .. } => _ = rows.insert(key.clone(), *weight),
            Self::Increment(key) => {
                *rows.get_mut(key).ok_or(ErrorCode::Conflict)?.get_or_insert(0) += 1
            }
            Self::Delete { key, detach } => {
                if rows.remove(key).is_some() && *detach && key.len() == 1 {
                    rows.retain(|other, _| !other.contains(&key[0]));
                }
            }
            Self::ReplaceEdges { position, node, neighbors } => {
                rows.retain(|key, _| key.len() == 1 || key[*position] != *node);
                for (neighbor, weight) in neighbors {
                    let mut key = vec![*neighbor];
                    key.insert(*position, *node);
                    rows.insert(key, *weight);
                }
            }
            Self::RecreateEdgeTable => rows.retain(|key, _| key.len() == 1),
        }
        Ok(())
    }
}

async fn commit(snapshot: &mut Snapshot, mutations: Json) -> Result<(), ErrorCode> {
    let mut payload = Vec::new();
    MutationBatch { mutations: from_value(mutations).unwrap(), ..Default::default() }
        .encode(&mut payload)
        .unwrap();
    let mut transaction = Transaction::new(snapshot.clone());
    evaluate_batch(&payload, &mut transaction).await.map_err(|error| error.code)?;
    // A table that was just created gets its index.
    let mut graph = Graph::open(&mut transaction).await.unwrap();
    for table in ["N", "E"] {
        if graph.schema().get_table(table).unwrap().indexes.is_empty() {
            graph.add_index(table, "by_weight", &["weight".to_owned()]).unwrap();
            assert!(graph.backfill_index(table, "by_weight", 100).await.unwrap());
        }
    }
    graph.finish().await.unwrap();
    *snapshot = transaction.into_test_snapshot();
    Ok(())
}

/// Checks both edge directions and the indexes against `model`.
async fn check_rows(snapshot: &Snapshot, model: &BTreeMap<Key, Option<i64>>) {
    let mut transaction = Transaction::read_only(snapshot.clone());
    let graph = Graph::open(&mut transaction).await.unwrap();
    let to_key =
        |values: &[Value]| values.iter().map(|value| value.as_i64().unwrap()).collect::<Key>();
    for (name, direction) in
        [("N", Direction::Outgoing), ("E", Direction::Outgoing), ("E", Direction::Incoming)]
    {
        let table = graph.schema().get_table(name).unwrap();
        let mut expected = model.clone();
        expected.retain(|key, _| key.len() == table.key_column_count);
        let rows = graph.scan_rows(table, direction, KeyRange::all(), 100).await.unwrap();
        let rows = rows
            .iter()
            .filter_map(|(_, row)| row.split_last())
            .map(|(weight, key)| (to_key(key), weight.as_i64()));
        assert_eq!(rows.collect::<BTreeMap<_, _>>(), expected);

        let mut indexed: Vec<_> =
            expected.into_iter().filter_map(|(key, weight)| Some((weight?, key))).collect();
        indexed.sort();
        let index = &table.indexes[0];
        let entries = graph.transaction().scan(index.tree, KeyRange::all(), 100).await.unwrap();
        let keys = entries.iter().map(|(key, _)| table.extract_primary_key(index, key).unwrap());
        let keys = keys.map(|key| to_key(&table.decode_key(&key).unwrap()));
        assert_eq!(
            keys.collect::<Vec<_>>(),
            indexed.into_iter().map(|(_, key)| key).collect::<Vec<_>>()
        );
    }
}

async fn run_commits(commits: Vec<Vec<Step>>) {
    let mut snapshot =
        Snapshot::empty(TableStore::new(Store::in_memory(Runtime::seeded(1)), 1 << 20));
    let node_table = json!({"op": "create_table", "table": "N", "kind": "node", "primary_key": "id",
        "columns": [{"name": "id", "type": "int64"}, {"name": "weight", "type": "int64", "nullable": true}]});
    commit(&mut snapshot, json!([node_table, create_edge_table()])).await.unwrap();
    let mut model = BTreeMap::new();
    for steps in commits {
        let mut rows = model.clone();
        let mut expected = steps.iter().try_for_each(|step| step.apply(&mut rows));
        if rows.keys().flatten().any(|node| !rows.contains_key(&vec![*node])) {
            expected = expected.and(Err(ErrorCode::ConstraintViolation));
        }
        assert_eq!(
            commit(&mut snapshot, steps.iter().flat_map(Step::to_mutations).collect()).await,
            expected
        );
        if expected.is_ok() {
            model = rows;
        }
        check_rows(&snapshot, &model).await;
    }
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), failure_persistence: None, ..ProptestConfig::with_cases(300) })]

    #[test]
    fn commits_match_the_model(commits in vec(vec(generate_step(), 0..5), 40)) {
        tokio::runtime::Builder::new_current_thread().build().unwrap().block_on(run_commits(commits));
    }
}
