//! Merges of branches of format 1, in which the ID of a table or column is a hash of its first name.

use serde_json::{Value as Json, from_value, json};
use zograph::{Database, ErrorCode, NodeOptions, Result, query::QueryRequest};

use crate::fixtures::{create_store, read_objects};
use crate::workload::Objects;

/// Opens the fixture that `write.sh` in its directory describes.
async fn open_fixture() -> Database {
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/format-1-name-hashes/store");
    let mut objects = Objects::new();
    read_objects(path.as_ref(), "", &mut objects);
    let store = create_store(&objects).await;
    Database::upgrade_store(store.clone()).await.unwrap();
    Database::from_store(store, NodeOptions::default()).await.unwrap()
}

async fn merge(database: &Database, source: &str, target: &str, on_conflict: &str) -> Result<()> {
    let request = json!({"source": source, "branch": target, "on_conflict": on_conflict});
    database.merge_branch(from_value(request).unwrap()).await.map(drop)
}

async fn get_rows(database: &Database, branch: &str, text: &str) -> Json {
    let request = QueryRequest { branch: branch.to_owned(), ..QueryRequest::new(text) };
    json!(database.query(request).await.unwrap().rows)
}

#[tokio::test(start_paused = true)]
async fn merge_is_refused_if_one_id_may_stand_for_two_objects() {
    let database = open_fixture().await;
    for (left, right, conflict_count) in [("customer", "invoice", 2), ("rebuilt", "inserted", 1)] {
        for (source, target) in [(left, right), (right, left)] {
            for on_conflict in ["fail", "source", "target"] {
                let error = merge(&database, source, target, on_conflict).await.unwrap_err();
                assert!(error.code == ErrorCode::Conflict && error.message.contains("format 1"));
                assert_eq!(
                    error.get_details()["conflicts"].as_array().unwrap().len(),
                    conflict_count
                );
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn unambiguous_histories_merge_in_both_directions() {
    for (left, right, query, expected) in [
        ("rebuilt", "main", "MATCH (a:Author), (b:Book) RETURN a.id, b.id", json!([[1, 2]])),
        ("renamed", "inserted", "MATCH (w:Writer) RETURN w.id", json!([[1], [7]])),
        ("customer", "other-customer", "MATCH (c:Customer) RETURN c.id", json!([[1], [3]])),
        ("customer", "other-customer", "MATCH (p:Part) RETURN p.cost", json!([[5], [8]])),
        (
            "count",
            "label",
            "MATCH (p:Part) RETURN p.count, p.label",
            json!([[4, null], [null, "b"]]),
        ),
    ] {
        for [first, second] in [[left, right], [right, left]] {
            let database = open_fixture().await;
            for (source, target) in [(first, second), (second, first)] {
                merge(&database, source, target, "fail").await.unwrap();
                assert_eq!(get_rows(&database, target, query).await, expected, "into {target}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn columns_with_colliding_ids_stay_separate_in_later_merges() {
    let database = open_fixture().await;
    for round in 5..8 {
        merge(&database, "count", "label", "fail").await.unwrap();
        get_rows(&database, "label", &format!("MATCH (p:Part {{id: 1}}) SET p.count = {round}"))
            .await;
        merge(&database, "label", "count", "fail").await.unwrap();
        get_rows(&database, "count", &format!("MATCH (p:Part {{id: 1}}) SET p.label = '{round}'"))
            .await;
        let rows = get_rows(&database, "count", "MATCH (p:Part) RETURN p.count, p.label").await;
        assert_eq!(rows, json!([[round, round.to_string()], [null, "b"]]));
    }
}

#[tokio::test(start_paused = true)]
async fn unchanged_since_fails_across_a_table_swap() {
    let database = open_fixture().await;
    // Version 3 wrote the row into `Staging`, and version 5 renamed that table to `Author`.
    for (version, expected) in [(3, Some(ErrorCode::Conflict)), (5, None)] {
        let guard = json!({"table": "Author", "key": {"id": 1}, "unchanged_since": version});
        let request = json!({"branch": "rebuilt", "preconditions": [guard], "mutations": []});
        let result = database.commit(from_value(request).unwrap()).await;
        assert_eq!(result.err().map(|error| error.code), expected);
    }
}

/// Format 1 listed a dropped table and the new one of its name one after the other, by ID.
#[tokio::test(start_paused = true)]
async fn feed_cursor_inside_a_replacement_of_a_table_continues_exactly() {
    use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
    use zograph_commit::format::encode_row;

    let database = open_fixture().await;
    let read_table = async || {
        let snapshot = database.node().get_branch("main").unwrap().get_snapshot(None).await;
        let schema = zograph_graph::Schema::read_snapshot(&snapshot.unwrap()).await.unwrap();
        schema.get_table("Part").unwrap().clone()
    };
    let old_table = read_table().await;
    let mutations = json!([{"op": "drop_table", "table": "Part"},
        {"op": "create_table", "table": "Part", "kind": "node", "primary_key": "id", "columns": [{"name": "id", "type": "int64"}]},
        {"op": "upsert", "table": "Part", "row": {"id": 10}}, {"op": "upsert", "table": "Part", "row": {"id": 11}}]);
    let request = from_value(json!({"mutations": mutations})).unwrap();
    let version = database.commit(request).await.unwrap().version;
    let mut tables = [(old_table, [1, 2]), (read_table().await, [10, 11])];
    tables.sort_by_key(|(table, _)| table.id);
    let rows = Vec::from_iter(tables.iter().flat_map(|(table, ids)| ids.map(|id| (table, id))));
    for (index, (table, id)) in rows.iter().enumerate() {
        let key = table.convert_key(from_value(json!({"id": id})).unwrap()).unwrap();
        let position = &encode_row(&(version - 1, Some((table.id, key)), false))[..];
        let checksum = blake3::hash(&encode_row(&(("changes", "main"), position)));
        let mut cursor =
            BASE64_URL_SAFE_NO_PAD.encode([position, &checksum.as_bytes()[..8]].concat());
        let (mut ids, mut commit_count) = (Vec::new(), 0);
        for _ in 0..5 {
            let request = from_value(json!({"cursor": cursor, "limit": 1})).unwrap();
            let page = database.get_changes(request).await.unwrap();
            ids.extend(page.changes.iter().map(|change| change.key.to_json()["id"].clone()));
            commit_count += page.commits.len();
            cursor = page.next_cursor;
        }
        assert_eq!(ids, Vec::from_iter(rows[index + 1..].iter().map(|row| json!(row.1))));
        assert_eq!(commit_count, 1);
    }
}
