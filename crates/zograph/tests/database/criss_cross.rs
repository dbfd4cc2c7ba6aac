//! Merges and diffs whose merge bases conflict.

use serde_json::{Value as Json, json};
use zograph::ErrorCode;

use crate::harness::*;

/// Commits `left` to `main` and `right` to the fork `pr`, then merges each commit into the other
/// branch. Both merges resolve their conflicts in favor of `right`.
async fn create_criss_cross(left: Json, right: Json) -> Harness {
    let harness = Harness::create(1).await;
    let files =
        ["a", "b"].map(|path| upsert("File", json!({"path": path, "size": 1, "owner": "x"})));
    harness
        .commit("main", json!([files[0], files[1], {"op": "drop_table", "table": "Imports"}]))
        .await;
    harness.fork("pr", "main").await;
    let version = harness.commit("main", left).await;
    harness.commit("pr", right).await;
    harness.merge("pr", "main", "source").await.unwrap();
    let request = json!({"branch": "pr", "source": "main", "source_version": version, "on_conflict": "target"});
    harness.database.merge_branch(parse(request)).await.unwrap();
    assert_eq!(harness.dump("main", None).await, harness.dump("pr", None).await);
    let diff = harness.database.get_diff(parse(json!({"branch": "pr"}))).await.unwrap();
    assert_eq!((diff.changes, diff.schema_changes), (vec![], vec![]));
    assert_eq!(diff.other_merge_bases.len(), 1);
    harness
}

fn set_owner(path: &str, owner: Json) -> Json {
    json!([update_file(path, json!({"owner": owner}))])
}

fn drop_owner() -> Json {
    json!([{"op": "drop_column", "table": "File", "column": "owner"}])
}

fn drop_files() -> Json {
    json!([{"op": "drop_table", "table": "File"}])
}

fn rename_files(new_name: &str) -> Json {
    json!([{"op": "rename_table", "table": "File", "new_name": new_name}])
}

#[tokio::test(start_paused = true)]
async fn later_change_of_one_side_merges_whatever_the_bases_conflict_on() {
    let lefts = [set_owner("a", "y".into()), json!([delete_file("a")]), drop_owner(), drop_files()];
    let changes = [
        json!([update_file("a", json!({"size": 2}))]),
        json!([delete_file("b")]),
        set_owner("b", Json::Null),
    ];
    for (left, change) in lefts.iter().flat_map(|left| changes.iter().map(move |it| (left, it))) {
        for [source, target] in [["main", "pr"], ["pr", "main"]] {
            let harness = create_criss_cross(left.clone(), set_owner("a", "z".into())).await;
            harness.commit("pr", change.clone()).await;
            let expected = harness.dump("pr", None).await;
            assert_eq!(harness.diff(json!({"branch": "pr"})).await.len(), 1, "{left} {change}");
            harness.merge(source, target, "fail").await.unwrap();
            assert_eq!(harness.dump(target, None).await, expected, "{left} {change}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn later_difference_in_what_the_bases_conflict_on_is_a_conflict() {
    let rename_back = json!([{"op": "rename_table", "table": "Right", "new_name": "Left"}]);
    let cases = [set_owner("a", "y".into()), json!([delete_file("a")]), drop_owner(), drop_files()]
        .map(|left| (left.clone(), set_owner("a", "z".into()), left));
    let renames = (rename_files("Left"), rename_files("Right"), rename_back);
    for (left, right, change) in cases.into_iter().chain([renames]) {
        for [source, target] in [["main", "pr"], ["pr", "main"]] {
            let harness = create_criss_cross(left.clone(), right.clone()).await;
            harness.commit(source, change.clone()).await;
            assert_error(
                harness.merge(source, target, "fail").await,
                ErrorCode::Conflict,
                "conflict",
            );
            harness.merge(source, target, "source").await.unwrap();
            assert_eq!(harness.dump(target, None).await, harness.dump(source, None).await);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn conflict_of_the_bases_on_one_name_leaves_other_schema_changes_mergeable() {
    let harness = create_criss_cross(rename_files("Left"), rename_files("Right")).await;
    harness.commit("pr", json!([{"op": "drop_column", "table": "Right", "column": "size"}])).await;
    harness.merge("pr", "main", "fail").await.unwrap();
    assert_eq!(harness.dump("main", None).await, harness.dump("pr", None).await);
}

#[tokio::test(start_paused = true)]
async fn diff_omits_the_changes_of_every_merge_base() {
    let harness =
        create_criss_cross(json!([upsert_file("c", 1)]), json!([upsert_file("d", 1)])).await;
    harness.commit("pr", json!([upsert_file("c", 2)])).await;
    let changes = harness.diff(json!({"branch": "pr"})).await;
    let sizes =
        changes.iter().map(|change| json!([change["before"]["size"], change["after"]["size"]]));
    assert_eq!(Json::from_iter(sizes), json!([[1, 2]]));
}

/// One merge base has changed the table `Note`, and the other has replaced it. The branch `unified`
/// has merged the two tables into one, and the branch `changed` has only the new one.
#[tokio::test(start_paused = true)]
async fn table_that_one_base_replaced_keeps_its_rows_and_index_once_unified() {
    let columns = json!([{"name": "id", "type": "int64"}, {"name": "label", "type": "int64"}]);
    let create = json!({"op": "create_table", "table": "Note", "kind": "node", "primary_key": "id", "columns": columns});
    let drop = json!([{"op": "drop_table", "table": "Note"}]);
    let upsert_note = |id: i64| upsert("Note", json!({"id": id, "label": id}));
    for [source, target] in [["unified", "changed"], ["changed", "unified"]] {
        let harness = Harness::create(1).await;
        harness.commit("main", json!([create, upsert_note(1)])).await;
        harness.fork("changed", "main").await;
        harness.commit("changed", json!([upsert_note(2)])).await;
        harness.create_index("changed", "Note", "label").await.unwrap();
        harness.commit("main", drop.clone()).await;
        harness.fork("unified", "main").await;
        harness.commit("main", json!([create, upsert_note(3)])).await;
        for [source, target] in [["changed", "unified"], ["main", "unified"], ["main", "changed"]] {
            harness.merge(source, target, "source").await.unwrap();
        }
        let expected = harness.dump("unified", None).await;
        assert_eq!(
            harness.diff(json!({"from_branch": "changed", "to_branch": "unified"})).await.len(),
            2
        );
        assert_error(harness.merge(source, target, "fail").await, ErrorCode::Conflict, "2 merge");
        let unified_side = if source == "unified" { "source" } else { "target" };
        harness.merge(source, target, unified_side).await.unwrap();
        assert_eq!(harness.dump(target, None).await, expected);
        let request = json!({"from_branch": "main", "to_branch": target});
        let diff = harness.database.get_diff(parse(request)).await.unwrap();
        assert_eq!(diff.index_changes.len(), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn column_that_one_base_replaced_keeps_its_values_once_unified() {
    let add = json!([{"op": "add_column", "table": "File", "column": {"name": "rank", "type": "int64", "nullable": true}}]);
    let drop = json!([{"op": "drop_column", "table": "File", "column": "rank"}]);
    let set_rank = |path: &str, rank: i64| json!([update_file(path, json!({"rank": rank}))]);
    for [source, target] in [["unified", "changed"], ["changed", "unified"]] {
        let harness = Harness::create(1).await;
        for mutations in [
            json!([upsert_file("a", 1), upsert_file("b", 1), upsert_file("c", 1)]),
            add.clone(),
            set_rank("a", 1),
        ] {
            harness.commit("main", mutations).await;
        }
        harness.fork("changed", "main").await;
        harness.commit("changed", set_rank("b", 2)).await;
        harness.commit("main", drop.clone()).await;
        harness.fork("unified", "main").await;
        harness.commit("main", add.clone()).await;
        harness.commit("main", set_rank("c", 3)).await;
        harness.merge("changed", "unified", "source").await.unwrap();
        harness.merge("main", "unified", "source").await.unwrap();
        harness.merge("main", "changed", "source").await.unwrap();
        assert_error(harness.merge(source, target, "fail").await, ErrorCode::Conflict, "2 merge");
        let unified_side = if source == "unified" { "source" } else { "target" };
        harness.merge(source, target, unified_side).await.unwrap();
        let rows = harness.dump(target, None).await;
        assert_eq!(Json::from_iter(rows.values().map(|row| row["rank"].clone())), json!([1, 2, 3]));
    }
}
