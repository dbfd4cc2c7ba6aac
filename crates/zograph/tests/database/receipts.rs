//! The counts, the metadata and the stored receipts of writes.

use std::collections::BTreeMap;

use serde_json::{Value as Json, json};
use zograph::{Database, ErrorCode, Result, RowCounts, WriteResponse};

use crate::harness::*;

async fn get_receipt(database: &Database, write_id: &str) -> Result<WriteResponse> {
    database.get_write_receipt(parse(json!({"write_id": write_id}))).await
}

fn create_counts(inserted: u64, updated: u64, deleted: u64) -> Option<RowCounts> {
    Some(RowCounts { inserted, updated, deleted })
}

#[tokio::test(start_paused = true)]
async fn a_replay_and_a_lookup_return_the_first_receipt() {
    let harness = Harness::create(1).await;
    let (database, peer) = (&harness.database, harness.open_peer().await.database);
    let mutations = json!([
        upsert_file("a", 1),
        upsert_file("a", 2),
        upsert_file("b", 1),
        upsert_import("a", "b"),
        upsert_file("c", 1),
        delete_file("c"),
        delete_file("missing"),
    ]);
    let create_request = |metadata: Json| {
        parse(json!({"write_id": "w", "metadata": metadata, "mutations": mutations}))
    };
    assert_error(get_receipt(&peer, "w").await, ErrorCode::NotFound, "\"w\"");
    let oversized = json!({"key": "x".repeat(8_192)});
    assert_error(
        peer.commit(create_request(oversized)).await,
        ErrorCode::LimitExceeded,
        "metadata",
    );

    // The peer submits through the store.
    let receipt = peer.commit(create_request(json!({"git_commit": "9fceb02"}))).await.unwrap();

    assert_eq!(receipt.counts, create_counts(3, 0, 0));
    let expected = WriteResponse { replayed: true, ..receipt };
    assert_eq!(database.commit(create_request(json!({"other": ""}))).await.unwrap(), expected);
    assert_eq!(database.commit(create_request(Json::Null)).await.unwrap(), expected);
    assert_eq!(get_receipt(&peer, "w").await.unwrap(), expected);
    let log = to_json(peer.get_log(Default::default()).await.unwrap());
    assert_eq!(log["commits"][0]["metadata"], json!({"git_commit": "9fceb02"}));
    assert_eq!(log["commits"][1]["metadata"], json!({}));

    peer.get_write_status(parse(json!({"write_id": "fenced"}))).await.unwrap();
    assert_error(get_receipt(&peer, "fenced").await, ErrorCode::NotFound, "fenced");
}

#[tokio::test(start_paused = true)]
async fn replacements_count_by_the_state_before_the_commit() {
    let harness = Harness::create(1).await;
    let commit = async |mutations: Vec<Json>| {
        harness.database.commit(parse(json!({"mutations": mutations}))).await.unwrap().counts
    };
    let replace_imports = |targets: &[&str]| {
        let rows: Vec<_> = targets.iter().map(|target| json!({"to": target})).collect();
        json!({"op": "replace_edges", "table": "Imports", "from": "a", "rows": rows})
    };
    commit(["a", "b", "c", "d", "e"].map(|path| upsert_file(path, 1)).into()).await;
    assert_eq!(commit(vec![replace_imports(&["b", "c"])]).await, create_counts(2, 0, 0));
    assert_eq!(commit(vec![replace_imports(&["c", "d"])]).await, create_counts(1, 0, 1));
    // The edge to b exists only within the commit, and that to c is deleted and written again.
    let mutations = vec![upsert_import("a", "b"), replace_imports(&["e"]), replace_imports(&["c"])];
    assert_eq!(commit(mutations).await, create_counts(0, 1, 1));
}

/// Returns the rows of `File` on `main` by path.
async fn read_files(harness: &Harness, version: u64) -> BTreeMap<String, Json> {
    let request = json!({"version": version, "requests": [{"op": "scan", "table": "File"}]});
    let rows: Vec<Json> = parse(harness.read(request).await.unwrap()["results"][0]["rows"].take());
    rows.into_iter().map(|row| (row["path"].to_string(), row)).collect()
}

/// Every written value is new, so the counts equal the difference between two versions.
#[tokio::test(start_paused = true)]
async fn counts_of_concurrent_and_bulk_writes_equal_their_changes() {
    for seed in 0..6 {
        let harness = Harness::create(seed).await;
        let (database, runtime) = (&harness.database, zograph::Runtime::seeded(seed));
        let draw_below = |bound: u64| runtime.generate_u64() % bound;
        let commit = async |branch: &str| {
            let paths = [draw_below(4), 4 + draw_below(4)].map(|index| index.to_string());
            let mutations = paths.map(|path| match draw_below(3) {
                0 => delete_file(&path),
                _ => upsert_file(&path, draw_below(1 << 60) as i64),
            });
            database.commit(parse(json!({"branch": branch, "mutations": mutations}))).await.unwrap()
        };
        let mut receipts = Vec::new();
        for round in 0..8 {
            receipts.extend(futures::future::join_all((0..5).map(|_| commit("main"))).await);
            let fork = format!("fork-{round}");
            harness.fork(&fork, "main").await;
            // The fork's versions are then higher than those of main.
            for _ in 0..draw_below(2) * 60 + 1 {
                commit(&fork).await;
            }
            if draw_below(2) == 0 {
                receipts.push(commit("main").await);
            }
            let merge = json!({"source": fork, "on_conflict": "source"});
            receipts.push(database.merge_branch(parse(merge)).await.unwrap().write);
            let version = receipts[draw_below(receipts.len() as u64) as usize].version;
            receipts
                .push(database.restore_version(parse(json!({"version": version}))).await.unwrap());
        }
        for WriteResponse { version, counts, .. } in receipts {
            let (old, new) =
                (read_files(&harness, version - 1).await, read_files(&harness, version).await);
            let count_missing = |from: &BTreeMap<_, _>, to: &BTreeMap<_, _>| {
                from.keys().filter(|&path| !to.contains_key(path)).count() as u64
            };
            let updated =
                new.iter().filter(|(path, row)| old.get(*path).is_some_and(|it| it != *row));
            let expected = create_counts(
                count_missing(&new, &old),
                updated.count() as u64,
                count_missing(&old, &new),
            );
            assert_eq!(counts, expected, "seed {seed}, version {version}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_write_that_discards_large_files_has_no_counts() {
    for (row_count, expected) in [(10_000, create_counts(0, 0, 10_000)), (10_001, None)] {
        let harness = Harness::create(1).await;
        let commit = async |mutations: Json| {
            harness.database.commit(parse(json!({"mutations": mutations}))).await.unwrap().counts
        };
        let counts = commit(upsert_files("file", row_count, 1)).await;
        assert_eq!(counts, create_counts(row_count as u64, 0, 0));
        let drops = ["Imports", "File"].map(|table| json!({"op": "drop_table", "table": table}));
        assert_eq!(commit(json!(drops)).await, expected);
    }
}
