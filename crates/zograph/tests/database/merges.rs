//! Merges with schema changes, with jobs, and into a branch that is being written.

use std::{
    sync::atomic::{AtomicBool, Ordering},
    time::Duration,
};

use futures::{StreamExt, stream};
use serde_json::{Value as Json, json};
use zograph::{Error, ErrorCode::*};

use crate::{delayed_store::create_delayed_store, harness::*};

/// Creates `main` with the files `a` and `b`, forks `work`, and commits to each.
async fn diverge(on_main: Json, on_work: Json) -> Harness {
    let harness = Harness::create(1).await;
    harness.commit("main", json!([upsert_file("a", 1), upsert_file("b", 1)])).await;
    harness.fork("work", "main").await;
    harness.commit("main", on_main).await;
    harness.commit("work", on_work).await;
    harness
}

fn get_conflicts(error: &Error) -> Json {
    error.get_details()["conflicts"].take()
}

fn add_column(name: &str, column_type: &str) -> Json {
    json!({"op": "add_column", "table": "File", "column": {"name": name, "type": column_type, "nullable": true}})
}

fn rename_size(new_name: &str) -> Json {
    json!({"op": "rename_column", "table": "File", "column": "size", "new_name": new_name})
}

fn drop_size() -> Json {
    json!({"op": "drop_column", "table": "File", "column": "size"})
}

fn create_notes(key_type: &str) -> Json {
    json!({"op": "create_table", "table": "Note", "kind": "node", "primary_key": "id", "columns": [{"name": "id", "type": key_type}]})
}

#[tokio::test(start_paused = true)]
async fn conflict_names_the_property_and_its_three_values() {
    let harness = diverge(
        json!([upsert_file("a", 2)]),
        json!([update_file("a", json!({"size": 3, "owner": "x"}))]),
    )
    .await;
    let conflicts = get_conflicts(&assert_error(
        harness.merge("work", "main", "fail").await,
        Conflict,
        "\"size\"",
    ));
    let expected = json!([{"kind": "property", "table": "File", "key": {"path": "a"}, "property": "size",
        "base": 1, "source": 3, "target": 2, "message": conflicts[0]["message"]}]);
    assert_eq!(conflicts, expected);

    let request =
        json!({"source": "work", "on_conflict": "target", "dry_run": true, "write_id": "w"});
    let response = to_json(harness.database.merge_branch(parse(request)).await.unwrap());
    let expected = json!({"version": 4, "write_id": "w", "replayed": false, "dry_run": true, "tables": ["File"], "resolved_conflict_count": 1});
    assert_eq!(response, expected);
    assert_eq!(harness.merge("work", "main", "target").await.unwrap(), 5);
    assert_eq!(harness.get_file("main", "a").await, json!({"path": "a", "size": 2, "owner": "x"}));
}

#[tokio::test(start_paused = true)]
async fn edge_added_on_both_sides_is_one_edge() {
    let harness = diverge(json!([upsert_import("a", "b")]), json!([upsert_import("a", "b")])).await;
    harness.merge("work", "main", "fail").await.unwrap();
    assert_eq!(
        harness.dump("main", None).await.keys().filter(|(table, _)| table == "Imports").count(),
        1
    );
}

/// The padding makes the merge a job, or makes it adopt the source's files.
#[tokio::test(start_paused = true)]
async fn link_to_a_deleted_node_is_refused_on_every_path() {
    for (main_padding, work_padding) in [(0, 0), (0, 5_100), (1_100, 0), (17_000, 5_100)] {
        let harness = diverge(json!([delete_file("b")]), json!([upsert_import("a", "b")])).await;
        harness.commit("main", upsert_files("m", main_padding, 1)).await;
        harness.commit("work", upsert_files("w", work_padding, 1)).await;
        for (source, target, dry_run) in
            [("work", "main", false), ("main", "work", false), ("main", "work", true)]
        {
            let request = json!({"branch": target, "source": source, "dry_run": dry_run});
            let error = assert_error(
                harness.database.merge_branch(parse(request)).await,
                ConstraintViolation,
                "\"b\"",
            );
            assert_eq!(get_conflicts(&error)[0]["kind"], "constraint");
        }
        assert_eq!(harness.commit("main", json!([upsert_file("b", 1)])).await, 6);
        harness.merge("main", "work", "fail").await.unwrap();
        assert_eq!(harness.dump("work", None).await.len(), 3 + main_padding + work_padding);
    }
}

#[tokio::test(start_paused = true)]
async fn compatible_schema_changes_merge() {
    let on_main = json!([
        rename_size("bytes"),
        add_column("both", "bool"),
        create_notes("int64"),
        upsert("Note", json!({"id": 1}))
    ]);
    let on_work = json!([add_column("both", "bool"), add_column("mine", "int64"), create_notes("int64"),
        upsert("Note", json!({"id": 2})), update_file("a", json!({"size": 5, "both": true, "mine": 6})),
        {"op": "drop_table", "table": "Imports"}]);
    let harness = diverge(on_main, on_work).await;
    harness.create_index("main", "File", "bytes").await.unwrap();
    harness.create_index("work", "File", "mine").await.unwrap();
    harness.merge("work", "main", "fail").await.unwrap();
    harness.merge("main", "work", "fail").await.unwrap();
    assert_eq!(
        harness.get_file("main", "a").await,
        json!({"path": "a", "bytes": 5, "owner": null, "both": true, "mine": 6})
    );
    assert_eq!(harness.dump("main", None).await, harness.dump("work", None).await);
    let tables = harness.database.list_tables(Default::default()).await.unwrap().tables;
    assert_eq!(
        tables.iter().map(|table| (&*table.name, table.indexes.len())).collect::<Vec<_>>(),
        [("File", 2), ("Note", 0)]
    );
    assert_eq!(harness.dump("main", None).await.len(), 4);
}

#[tokio::test(start_paused = true)]
async fn incompatible_schema_changes_are_conflicts() {
    let drop_imports = json!({"op": "drop_table", "table": "Imports"});
    let create_uses = json!({"op": "create_table", "table": "Uses", "kind": "edge", "from": "File", "to": "File"});
    let require_flag =
        json!({"op": "add_column", "table": "Imports", "column": {"name": "flag", "type": "bool"}});
    for (on_main, on_work, code, part) in [
        (
            json!([add_column("x", "bool")]),
            json!([add_column("x", "int64")]),
            Conflict,
            "column \"x\"",
        ),
        (json!([rename_size("x")]), json!([rename_size("y")]), Conflict, "different definitions"),
        (json!([drop_size()]), json!([upsert_file("a", 2)]), Conflict, "dropped on one side"),
        (json!([drop_size()]), json!([upsert_file("c", 2)]), Conflict, "dropped on one side"),
        (
            json!([drop_size(), add_column("size", "string")]),
            json!([upsert_file("c", 2)]),
            Conflict,
            "dropped on one side",
        ),
        (json!([drop_size()]), json!([rename_size("x")]), Conflict, "dropped on one side"),
        (
            json!([drop_imports]),
            json!([upsert_import("a", "b")]),
            Conflict,
            "table \"Imports\" was dropped",
        ),
        (
            json!([create_notes("int64")]),
            json!([create_notes("string")]),
            Conflict,
            "table \"Note\"",
        ),
        (
            json!([drop_imports, {"op": "drop_table", "table": "File"}]),
            json!([create_uses]),
            Conflict,
            "\"Uses\"",
        ),
        (
            json!([require_flag]),
            json!([upsert_import("a", "b")]),
            ConstraintViolation,
            "required column",
        ),
    ] {
        let harness = diverge(on_main, on_work).await;
        assert_error(harness.merge("work", "main", "fail").await, code, part);
        assert_error(harness.merge("main", "work", "fail").await, code, part);
    }
}

#[tokio::test(start_paused = true)]
async fn overruled_and_reverted_drops_bring_the_values_back() {
    let harness = diverge(
        json!([drop_size(), update_file("b", json!({"owner": "x"}))]),
        json!([upsert_file("a", 2)]),
    )
    .await;
    harness.fork("reverted", "main").await;
    harness.merge("work", "main", "source").await.unwrap();
    assert_eq!(harness.get_file("main", "a").await["size"], 2);
    assert_eq!(harness.get_file("main", "b").await, json!({"path": "b", "size": 1, "owner": "x"}));

    let before = harness.dump("work", None).await;
    let version = harness
        .commit("work", json!([drop_size(), {"op": "drop_table", "table": "Imports"}]))
        .await;
    harness.commit("work", json!([update_file("a", json!({}))])).await;
    harness
        .database
        .revert_commit(parse(json!({"branch": "work", "version": version})))
        .await
        .unwrap();
    assert_eq!(harness.dump("work", None).await, before);
    harness.commit("work", json!([upsert_import("a", "b")])).await;
    let creation = parse(json!({"branch": "work", "version": 1}));
    assert_error(harness.database.revert_commit(creation).await, InvalidRequest, "creation");
}

#[tokio::test(start_paused = true)]
async fn inserted_row_keeps_a_column_only_if_it_has_a_value() {
    let insert_without_size = upsert("File", json!({"path": "c", "owner": "x"}));
    let harness = diverge(json!([drop_size()]), json!([insert_without_size])).await;
    harness.merge("work", "main", "fail").await.unwrap();
    assert_eq!(harness.get_file("main", "c").await, json!({"path": "c", "owner": "x"}));

    let harness = diverge(json!([upsert_file("c", 2)]), json!([drop_size()])).await;
    harness.merge("work", "main", "target").await.unwrap();
    assert_eq!(harness.get_file("main", "c").await["size"], 2);

    let version = harness.commit("main", json!([add_column("x", "int64")])).await;
    harness.commit("main", json!([upsert("File", json!({"path": "d", "x": 1}))])).await;
    let revert = harness.database.revert_commit(parse(json!({"version": version}))).await;
    assert_error(revert, Conflict, "dropped on one side");
}

#[tokio::test(start_paused = true)]
async fn updating_a_branch_writes_only_its_own_changes() {
    let harness = diverge(upsert_files("m", 30_000, 1), json!([upsert_file("a", 2)])).await;
    harness.database.node().get_branch("main").unwrap().checkpoint().await.unwrap();
    let count_written_bytes = || harness.database.store().get_statistics().put.byte_count;
    let initial = count_written_bytes();
    harness.merge("main", "work", "fail").await.unwrap();
    assert!(count_written_bytes() - initial < 8_000, "{} bytes", count_written_bytes() - initial);
    assert_eq!(harness.dump("work", None).await.len(), 30_002);
    assert_eq!(harness.diff(json!({"from_branch": "main", "to_branch": "work"})).await.len(), 1);
}

/// Runs a merge of `work` while `main` takes 100 commits of `write` a second. Returns the
/// merge's outcome and the version of each commit.
async fn merge_while_writing(
    harness: &Harness,
    write: impl Fn(usize) -> Json,
) -> (zograph::Result<u64>, Vec<zograph::Result<u64>>) {
    let is_merged = AtomicBool::new(false);
    let merge = async {
        tokio::time::sleep(Duration::from_millis(50)).await;
        let result = harness.open_peer().await.merge("work", "main", "fail").await;
        is_merged.store(true, Ordering::Relaxed);
        result
    };
    let arrivals = stream::iter(0..).then(async |index| {
        tokio::time::sleep(Duration::from_millis(10)).await;
        index
    });
    let arrivals = arrivals.take_while(|_| std::future::ready(!is_merged.load(Ordering::Relaxed)));
    let commit =
        arrivals.map(|index| harness.try_commit("main", write(index))).buffered(1_000).collect();
    tokio::join!(biased; merge, commit)
}

#[tokio::test(start_paused = true)]
async fn merge_lands_among_commits_to_its_own_rows() {
    for (row_count, has_new_index) in
        [(1_000, false), (1_000, true), (100_000, false), (6_000, true)]
    {
        let harness = Harness::create_in(create_delayed_store(2)).await;
        harness.create_index("main", "File", "size").await.unwrap();
        harness.commit("main", upsert_files("f", row_count, 1)).await;
        harness.fork("work", "main").await;
        harness.commit("work", upsert_files("f", row_count, 2)).await;
        let indexed_branch = if has_new_index { "work" } else { "main" };
        harness.create_index(indexed_branch, "File", "owner").await.unwrap();
        let write = |index: usize| {
            let set = json!({"owner": format!("o{index}")});
            json!([
                update_file(&format!("f{:06}", index % row_count), set),
                upsert("File", json!({"path": format!("n{index}"), "owner": "n"}))
            ])
        };
        let (merged, versions) = merge_while_writing(&harness, write).await;
        let (merged, versions) =
            (merged.unwrap(), versions.into_iter().map(Result::unwrap).collect::<Vec<_>>());
        assert!(
            versions.iter().filter(|version| **version < merged).count() > 5,
            "no concurrent commits"
        );
        let rows = harness.dump("main", None).await;
        assert_eq!(rows.len(), row_count + versions.len());
        assert_eq!(rows.values().filter(|row| row["size"] == 2).count(), row_count);
        assert_eq!(
            rows.values().filter(|row| row["owner"].is_string()).count(),
            versions.len().min(row_count) + versions.len()
        );
    }
}

/// Every other commit writes the column `owner` of a row that has a size, which is no conflict.
#[tokio::test(start_paused = true)]
async fn write_to_what_a_running_merge_drops_is_refused_or_a_conflict() {
    let drop_imports = json!({"op": "drop_table", "table": "Imports"});
    for (on_work, on_main, padding) in [
        (drop_size(), update_file("b", json!({"size": 2})), 0),
        (drop_size(), update_file("b", json!({"size": null})), 0),
        (drop_size(), upsert_file("c", 2), 0),
        (drop_size(), upsert_file("c", 2), 5_100),
        (drop_imports, upsert_import("a", "b"), 0),
    ] {
        // The write comes later each time, until the merge precedes it.
        for write_index in (0..).step_by(if padding == 0 { 7 } else { 23 }) {
            let harness = Harness::create_in(create_delayed_store(4)).await;
            harness.commit("main", json!([upsert_file("a", 1), upsert_file("b", 1)])).await;
            harness.fork("work", "main").await;
            harness.commit("work", upsert_files("w", padding, 1)).await;
            harness.commit("work", json!([on_work])).await;
            let write = |index: usize| match index == write_index {
                true => json!([on_main]),
                false => json!([update_file("a", json!({"owner": format!("o{index}")}))]),
            };
            let (merged, versions) = merge_while_writing(&harness, write).await;
            if versions.get(write_index).is_none_or(Result::is_err) {
                assert!(merged.unwrap() > 10, "no commit landed during the merge");
                break;
            }
            assert_error(merged, Conflict, "dropped on one side");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn job_revalidates_the_commits_that_arrive_meanwhile() {
    let delete_b = json!({"op": "delete", "table": "File", "key": {"path": "b"}});
    for (on_work, on_main, code) in [
        (upsert_import("a", "b"), delete_b.clone(), ConstraintViolation),
        (delete_b, upsert_import("a", "b"), ConstraintViolation),
        (upsert_file("a", 2), upsert_file("a", 3), Conflict),
    ] {
        // With padding, the job rather than the committer revalidates the commit.
        for padding in [0, 2_500] {
            let harness = diverge(json!([]), json!([on_work])).await;
            harness.commit("work", upsert_files("w", 5_100, 1)).await;
            let main = harness.database.node().get_branch("main").unwrap();
            let interfere = async {
                while main.read_head().await.unwrap().unwrap().head.state.control.jobs.is_empty() {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
                let mut mutations = upsert_files("m", padding, 1);
                mutations.as_array_mut().unwrap().push(on_main.clone());
                harness.commit("main", mutations).await
            };
            let peer = harness.open_peer().await;
            let (merged, version) =
                tokio::join!(biased; peer.merge("work", "main", "fail"), interfere);
            assert_error(merged, code, "merge conflict");
            assert_eq!(harness.commit("main", json!([])).await, version + 1);
            assert!(main.read_state().await.unwrap().1.get_control().jobs.is_empty());
        }
    }
}

#[tokio::test(start_paused = true)]
async fn job_does_not_count_the_rows_that_a_concurrent_commit_has_made_identical() {
    // The committer revalidates the smaller commits, and the job the larger ones.
    for (row_count, size) in [(10, 2), (10, 3), (2_500, 2), (2_500, 3)] {
        let harness = Harness::create(1).await;
        harness.commit("main", upsert_files("w", 5_100, 1)).await;
        harness.fork("work", "main").await;
        harness.commit("work", upsert_files("w", 5_100, 2)).await;
        let main = harness.database.node().get_branch("main").unwrap();
        let interfere = async {
            while main.read_head().await.unwrap().unwrap().head.state.control.jobs.is_empty() {
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            harness.commit("main", upsert_files("w", row_count, size)).await
        };
        let peer = harness.open_peer().await;
        let request = parse(json!({"source": "work", "on_conflict": "target"}));
        let (merged, version) =
            tokio::join!(biased; peer.database.merge_branch(request), interfere);
        let merged = to_json(merged.unwrap());
        let counts = json!({"inserted": 0, "updated": 5_100 - row_count, "deleted": 0});
        assert_eq!((&merged["version"], &merged["counts"]), (&json!(version + 1), &counts));
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_merges_of_different_branches_all_land() {
    let harness = Harness::create(3).await;
    let names: Vec<_> = (0..20).map(|index| format!("b{index}")).collect();
    for name in &names {
        harness.fork(name, "main").await;
        harness.commit(name, json!([upsert_file(name, 1)])).await;
    }
    let merges = names.iter().chain(&names[..5]).map(|name| harness.merge(name, "main", "fail"));
    futures::future::try_join_all(merges).await.unwrap();
    assert_eq!(harness.dump("main", None).await.len(), 20);
}
