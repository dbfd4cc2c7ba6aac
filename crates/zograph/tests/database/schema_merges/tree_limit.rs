//! The trees that a commit drops do not count against the limit on the trees of a branch.

use serde_json::{Value as Json, json};
use zograph_commit::format::MAX_HEAD_BYTES;

use crate::harness::*;

/// With `File` and `Imports`, the most tables that a branch may have.
const TABLE_COUNT: usize = 498;

/// Replaces the edge tables `{old_prefix}N` by `{new_prefix}N` in one commit. Each has a row and an
/// index, so the two versions together have 3,000 trees.
async fn replace_tables(
    harness: &Harness,
    branch: &str,
    old_prefix: &str,
    new_prefix: &str,
) -> u64 {
    let drop_table = |index| json!({"op": "drop_table", "table": format!("{old_prefix}{index}")});
    let drop_count = if old_prefix.is_empty() { 0 } else { TABLE_COUNT };
    let mut mutations: Vec<Json> = (0..drop_count).map(drop_table).collect();
    for table in (0..TABLE_COUNT).map(|index| format!("{new_prefix}{index}")) {
        mutations.extend([
            json!({"op": "create_table", "table": table, "kind": "edge", "from": "File", "to": "File",
                   "columns": [{"name": "file", "type": "string"}],
                   "owner": {"table": "File", "column": "file"}}),
            upsert(&table, json!({"from": "a", "to": "a", "file": "a"})),
        ]);
    }
    harness.commit(branch, mutations.into()).await
}

#[tokio::test(start_paused = true)]
async fn restore_revert_and_merge_replace_every_table() {
    let harness = Harness::create(1).await;
    let database = &harness.database;
    harness.commit("main", json!([upsert_file("a", 1)])).await;
    let old_version = replace_tables(&harness, "main", "", "Old").await;
    let old_rows = harness.dump("main", None).await;
    harness.fork("side", "main").await;
    let new_version = replace_tables(&harness, "main", "Old", "New").await;
    let new_rows = harness.dump("main", None).await;

    harness.merge("main", "side", "fail").await.unwrap();
    assert_eq!(harness.dump("side", None).await, new_rows);
    database.revert_commit(parse(json!({"version": new_version}))).await.unwrap();
    assert_eq!(harness.dump("main", None).await, old_rows);
    for (version, rows) in [(new_version, new_rows), (old_version, old_rows)] {
        database.restore_version(parse(json!({"version": version}))).await.unwrap();
        assert_eq!(harness.dump("main", None).await, rows);
    }
    let stored = database.node().get_branch("main").unwrap().read_head().await.unwrap().unwrap();
    assert!((1_494..=1_503).contains(&stored.head.tree_versions.len()));
    assert!(stored.head.encode().len() < MAX_HEAD_BYTES);
}
