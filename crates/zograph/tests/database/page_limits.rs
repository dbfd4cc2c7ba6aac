//! Stored values and keys that are as large as the limits allow.

use base64::{Engine, prelude::BASE64_STANDARD};
use serde_json::{Value as Json, json};
use zograph::limits::{MAX_KEY_COLUMN_COUNT, MAX_KEY_VALUE_BYTES};

use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn the_cursor_of_the_longest_key_fits_a_request_line() {
    let harness = Harness::create(1).await;
    let encode_key = |number: u8| {
        let mut bytes = Vec::from_iter((0..MAX_KEY_VALUE_BYTES).map(|it| (it % 5 / 2) as u8));
        bytes[MAX_KEY_VALUE_BYTES - 1] = number;
        BASE64_STANDARD.encode(bytes)
    };
    let names = Vec::from_iter((0..MAX_KEY_COLUMN_COUNT).map(|index| format!("k{index}")));
    let columns = Json::from_iter(names.iter().map(|name| json!({"name": name, "type": "bytes"})));
    let tables = json!([
        {"op": "create_table", "table": "Node", "kind": "node", "primary_key": "id",
         "columns": [{"name": "id", "type": "bytes"}]},
        {"op": "create_table", "table": "Edge", "kind": "edge", "from": "Node", "to": "Node",
         "key_columns": names, "columns": columns},
        upsert("Node", json!({"id": encode_key(0)})),
    ]);
    let version = harness.commit("main", tables).await;
    let create_edge = |number| {
        let mut row = json!({"from": encode_key(0), "to": encode_key(0)});
        names.iter().for_each(|name| row[name] = encode_key(number).into());
        upsert("Edge", row)
    };
    harness.commit("main", (0..4).map(create_edge).collect()).await;
    let mut cursor = None;
    for number in 0..4 {
        let request = json!({"from_version": version, "limit": 1, "cursor": cursor});
        let page = harness.database.get_diff(parse(request)).await.unwrap();
        assert_eq!(to_json(&page.changes[0])["after"], create_edge(number)["row"]);
        cursor = page.next_cursor;
        assert!(cursor.as_ref().map_or(0, String::len) < 56 << 10);
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_entry_does_not_keep_thousands_of_dropped_names() {
    let harness = Harness::create(1).await;
    let mut mutations = vec![upsert_file("a", 1), json!({"op": "drop_table", "table": "Imports"})];
    for table in (0..1_001).map(|index| format!("Table{index}")) {
        mutations.push(json!({"op": "create_table", "table": table, "kind": "node",
            "primary_key": "id", "columns": [{"name": "id", "type": "int64"}]}));
        mutations.push(json!({"op": "drop_table", "table": table}));
    }
    harness.commit("main", mutations.into()).await;
    let log = harness.database.get_log(parse(json!({"limit": 1}))).await.unwrap();
    assert_eq!(log.commits[0].tables, ["File", "Imports"]);
}
