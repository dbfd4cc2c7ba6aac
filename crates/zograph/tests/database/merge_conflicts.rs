//! Totals, pages and resolutions of merge conflicts.

use std::collections::BTreeSet;

use serde_json::{Value as Json, json};
use zograph::branches::MergeResponse;
use zograph::{ErrorCode, Result};

use crate::harness::*;

async fn merge(harness: &Harness, mut request: Json) -> Result<MergeResponse> {
    request["source"] = "pr".into();
    harness.database.merge_branch(parse(request)).await
}

/// Both sides give `file_count` files different sizes: 1 in `pr`, and 2 in `main`.
async fn create_conflicts(file_count: usize) -> Harness {
    let harness = Harness::create(1).await;
    harness.fork("pr", "main").await;
    for (branch, size) in [("pr", 1), ("main", 2)] {
        harness.commit(branch, upsert_files("f", file_count, size)).await;
        harness
            .commit(
                branch,
                json!([upsert(
                    "Imports",
                    json!({"from": "f000000", "to": "f000000", "size": size})
                )]),
            )
            .await;
    }
    harness
}

#[tokio::test(start_paused = true)]
async fn pages_list_every_conflict_once_while_both_branches_change() {
    let harness = create_conflicts(6_000).await;
    let error =
        assert_error(merge(&harness, json!({})).await, ErrorCode::Conflict, "6001 merge conflicts");
    let (mut details, mut keys) = (error.get_details(), Vec::new());
    loop {
        assert_eq!(details["total_count"], 6_001);
        assert_eq!(details["table_counts"], json!({"File": 6_000, "Imports": 1}));
        keys.extend(
            details["conflicts"].as_array().unwrap().iter().map(|it| it["key"].to_string()),
        );
        let cursor = details["next_cursor"].take();
        assert_eq!(details["is_truncated"], !cursor.is_null());
        if cursor.is_null() {
            break;
        }
        for branch in ["main", "pr"] {
            harness.commit(branch, upsert_files("f", keys.len(), 3)).await;
        }
        let mut request = json!({"conflict_cursor": cursor, "conflict_limit": 2_500});
        assert_error(
            merge(&harness, request.clone()).await,
            ErrorCode::InvalidRequest,
            "needs `dry_run`",
        );
        request["dry_run"] = true.into();
        details = merge(&harness, request.clone()).await.unwrap_err().get_details();
        request["on_conflict"] = "source".into();
        assert_error(merge(&harness, request).await, ErrorCode::InvalidRequest, "another");
    }
    assert_eq!((keys.len(), BTreeSet::from_iter(&keys).len()), (6_001, 6_001));
}

#[tokio::test(start_paused = true)]
async fn a_row_takes_precedence_over_its_table_and_a_table_over_the_default() {
    for file_count in [3, 6_000] {
        let harness = create_conflicts(file_count).await;
        let row = |take| json!({"table": "File", "key": {"path": "f000001"}, "take": take});
        let table = json!({"table": "File", "take": "source"});
        let refusal =
            merge(&harness, json!({"resolutions": [table, row("fail")]})).await.unwrap_err();
        assert_eq!(refusal.get_details()["table_counts"], json!({"File": 1, "Imports": 1}));
        for (resolution, code) in [
            (json!({"table": "Other", "take": "source"}), ErrorCode::NotFound),
            (
                json!({"table": "File", "key": {"size": 1}, "take": "source"}),
                ErrorCode::InvalidRequest,
            ),
            (row("source"), ErrorCode::InvalidRequest),
        ] {
            assert_error(
                merge(&harness, json!({"resolutions": [row("target"), resolution]})).await,
                code,
                "resolutions[1]",
            );
        }

        let mut request = json!({"write_id": "w", "on_conflict": "target", "resolutions": [table, row("target")]});
        assert_eq!(
            merge(&harness, request.clone()).await.unwrap().resolved_conflict_count,
            file_count as u64 + 1
        );
        let rows = harness.dump("main", None).await;
        let sizes = Vec::from_iter(rows.values().map(|row| row["size"].as_i64().unwrap()));
        assert_eq!((&sizes[..3], sizes.last()), (&[1, 2, 1][..], Some(&2)));
        assert!(merge(&harness, request.clone()).await.unwrap().write.replayed);
        request["resolutions"] = json!([table]);
        assert_error(merge(&harness, request).await, ErrorCode::WriteIdReused, "");
    }
}

#[tokio::test(start_paused = true)]
async fn a_dangling_edge_is_dropped_or_gets_its_node_back() {
    let edge = json!({"from": "a", "to": "b"});
    for (deleting, adding, deleting_side, adding_side) in
        [("main", "pr", "target", "source"), ("pr", "main", "source", "target")]
    {
        for (request, has_edge) in [
            (json!({"on_conflict": adding_side}), true),
            (json!({"on_conflict": deleting_side}), false),
            (json!({"resolutions": [{"table": "File", "take": adding_side}]}), true),
            (
                json!({"on_conflict": adding_side, "resolutions": [{"table": "Imports", "key": edge, "take": deleting_side}]}),
                false,
            ),
        ] {
            let harness = Harness::create(2).await;
            harness.commit("main", json!([upsert_file("a", 1), upsert_file("b", 2)])).await;
            harness.fork("pr", "main").await;
            harness.commit(deleting, json!([delete_file("b")])).await;
            harness.commit(adding, json!([upsert_import("a", "b")])).await;
            let expected = harness.dump(if has_edge { adding } else { deleting }, None).await;
            let error = assert_error(
                merge(&harness, json!({})).await,
                ErrorCode::ConstraintViolation,
                "`to` node",
            );
            assert_eq!(error.get_details()["conflicts"][0]["key"], edge);
            assert_eq!(merge(&harness, request).await.unwrap().resolved_conflict_count, 1);
            assert_eq!(harness.dump("main", None).await, expected);
        }
    }
}
