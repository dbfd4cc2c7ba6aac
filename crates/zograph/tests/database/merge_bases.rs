//! Merges and diffs whose base depends on the order of several bases, or on partial merges.

use serde_json::{Value as Json, json};
use zograph::{ErrorCode, Result, RowRights};

use crate::harness::*;

const ORDERS: [[usize; 3]; 6] = [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]];
const CREATE_NOTES: &str = "CREATE NODE TABLE Note(id INT64 PRIMARY KEY)";

async fn run_statements(harness: &Harness, branch: &str, statements: &[&str]) {
    for query in statements {
        harness.database.query(parse(json!({"branch": branch, "query": query}))).await.unwrap();
    }
}

async fn send_merge(harness: &Harness, request: Json) -> Result<u64> {
    Ok(harness.database.merge_branch(parse(request)).await?.write.version)
}

async fn list_note_ids(harness: &Harness, branch: &str) -> Json {
    let rows = harness.dump(branch, None).await.into_iter().filter(|it| it.0.0 == "Note");
    rows.map(|(_, row)| row["id"].clone()).collect()
}

/// Returns the schema changes of the diff of `branch`, as pairs of names, and its number of rows.
async fn summarize_diff(harness: &Harness, branch: &str) -> (Json, usize) {
    let diff = harness.database.get_diff(parse(json!({"branch": branch}))).await.unwrap();
    let changes = diff.schema_changes.iter().map(to_json);
    let names = changes.map(|it| json!([it["before"]["table"], it["after"]["table"]]));
    (names.collect(), diff.changes.len())
}

/// A change of the files `a` and `b`, and its inverse.
fn list_inverse_changes() -> [Json; 2] {
    [
        json!([delete_file("a"), upsert_file("b", 1)]),
        json!([upsert_file("a", 0), upsert_file("b", 0)]),
    ]
}

/// `draft` makes a change and undoes it, `review` is forked in between, and `cleanup` makes the same
/// change. `left` and `right` merge them in `order`, and `left` then inverts the result.
async fn merge_three_bases(names: [&str; 3], order: [usize; 3]) -> Option<ErrorCode> {
    let (harness, [change, inverse]) = (Harness::create(1).await, list_inverse_changes());
    let [draft, review, cleanup] = names;
    harness.commit("main", inverse.clone()).await;
    for branch in [draft, cleanup] {
        harness.fork(branch, "main").await;
        harness.commit(branch, change.clone()).await;
    }
    harness.fork(review, draft).await;
    harness.commit(draft, inverse.clone()).await;
    harness.commit(cleanup, json!([])).await;
    for branch in ["left", "right"] {
        harness.fork(branch, "main").await;
        for index in order {
            harness.merge(names[index], branch, "fail").await.unwrap();
        }
    }
    let has_change = harness.get_file("left", "a").await.is_null();
    harness.commit("left", if has_change { inverse } else { change }).await;
    let expected = harness.dump("left", None).await;
    let error = harness.merge("right", "left", "fail").await.err();
    assert_eq!(harness.dump("left", None).await, expected, "{names:?} in the order {order:?}");
    error.map(|error| error.code)
}

#[tokio::test(start_paused = true)]
async fn merge_of_three_bases_undoes_no_commit_whatever_their_names() {
    for (names, order) in ORDERS.iter().flat_map(|names| ORDERS.map(|order| (names, order))) {
        let names = names.map(|index| ["a", "b", "c"][index]);
        assert_eq!(merge_three_bases(names, order).await, Some(ErrorCode::Conflict));
    }
}

/// The two sides have merged `draft` before and after it undid the change that `cleanup` also made. So
/// they lack that change, and the merge of their two bases has it.
#[tokio::test(start_paused = true)]
async fn merge_of_two_bases_undoes_no_commit_if_the_sides_have_merged_an_earlier_version() {
    let [change, inverse] = list_inverse_changes();
    let other_change = json!([upsert_file("a", 2), upsert_file("b", 2)]);
    let cases = [(Json::Null, None), (json!(["File"]), None), (Json::Null, Some(other_change))];
    for (tables, right_change) in cases {
        let harness = Harness::create(1).await;
        harness.commit("main", inverse.clone()).await;
        for branch in ["left", "right", "draft", "cleanup"] {
            harness.fork(branch, "main").await;
        }
        for (source, mutations) in [("draft", &change), ("cleanup", &change), ("draft", &inverse)] {
            harness.commit(source, mutations.clone()).await;
            for branch in ["left", "right"] {
                let request = json!({"branch": branch, "source": source, "tables": tables});
                send_merge(&harness, request).await.unwrap();
            }
        }
        harness.commit("left", change.clone()).await;
        if let Some(mutations) = right_change {
            harness.commit("right", mutations).await;
        }
        for [source, target] in [["left", "right"], ["right", "left"]] {
            let result = harness.merge(source, target, "fail").await;
            assert_error(result, ErrorCode::Conflict, "2 merge conflicts");
        }
    }
}

/// Both sides have the changes of both bases, so undoing one of those is an ordinary change.
#[tokio::test(start_paused = true)]
async fn change_of_a_base_can_be_undone_after_repeated_merges() {
    let harness = Harness::create(1).await;
    for branch in ["left", "right", "first", "second"] {
        harness.fork(branch, "main").await;
    }
    for (source, path) in [("first", "a"), ("second", "b"), ("first", "c")] {
        harness.commit(source, json!([upsert_file(path, 1)])).await;
        for branch in ["left", "right"] {
            harness.merge(source, branch, "fail").await.unwrap();
        }
    }
    harness.commit("left", json!([delete_file("a")])).await;
    harness.commit("right", json!([delete_file("b"), upsert_file("c", 2)])).await;
    harness.merge("right", "left", "fail").await.unwrap();
    let rows = Vec::from_iter(harness.dump("left", None).await.into_values());
    assert_eq!(rows, [json!({"path": "c", "size": 2, "owner": null})]);
}

/// `left` has kept a row that one base deleted, so it differs from the bases by its own decision.
#[tokio::test(start_paused = true)]
async fn row_that_a_resolution_has_kept_merges_without_another_conflict() {
    let harness = Harness::create(1).await;
    let creation = "CREATE NODE TABLE Note(id INT64 PRIMARY KEY, size INT64)";
    run_statements(&harness, "main", &[creation, "CREATE (:Note {id: 1})"]).await;
    for branch in ["left", "right", "first", "second"] {
        harness.fork(branch, "main").await;
    }
    run_statements(&harness, "left", &["MATCH (n:Note) SET n.size = 1"]).await;
    run_statements(&harness, "first", &["MATCH (n:Note) DELETE n"]).await;
    for source in ["first", "second"] {
        for branch in ["left", "right"] {
            harness.merge(source, branch, "target").await.unwrap();
        }
    }
    harness.merge("left", "right", "fail").await.unwrap();
    assert_eq!(list_note_ids(&harness, "right").await, json!([1]));
}

/// Runs `statements` on two forks with the names `bases`, and merges both into `main` and `pr`. The
/// second wins their conflicts.
async fn merge_conflicting_bases(
    setup: &[&str],
    bases: [&str; 2],
    statements: [&str; 2],
) -> Harness {
    let harness = Harness::create(1).await;
    run_statements(&harness, "main", setup).await;
    for branch in ["pr", bases[0], bases[1]] {
        harness.fork(branch, "main").await;
    }
    for (base, statement) in bases.into_iter().zip(statements) {
        run_statements(&harness, base, &[statement]).await;
        for branch in ["main", "pr"] {
            harness.merge(base, branch, "source").await.unwrap();
        }
    }
    harness
}

#[tokio::test(start_paused = true)]
async fn row_whose_bases_differ_in_its_owner_has_changed_in_both_units() {
    let setup = [
        "CREATE NODE TABLE Symbol(id STRING PRIMARY KEY, file STRING, OWNED BY File VIA file)",
        "CREATE (:File {path: 'a'}), (:File {path: 'b'})",
    ];
    let insertions =
        ["CREATE (:Symbol {id: 's', file: 'a'})", "CREATE (:Symbol {id: 's', file: 'b'})"];
    for bases in [["x", "y"], ["y", "x"]] {
        let harness = merge_conflicting_bases(&setup, bases, insertions).await;
        run_statements(&harness, "main", &["CREATE (:Symbol {id: 'own', file: 'a'})"]).await;
        for [source, target] in [["pr", "main"], ["main", "pr"]] {
            assert_error(
                harness.merge(source, target, "fail").await,
                ErrorCode::Conflict,
                "owns rows",
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn diff_lists_a_deleted_row_on_which_the_bases_conflict() {
    let updates = ["MATCH (f:File) SET f.size = 1", "MATCH (f:File) SET f.size = 2"];
    for bases in [["x", "y"], ["y", "x"]] {
        let harness =
            merge_conflicting_bases(&["CREATE (:File {path: 'a'})"], bases, updates).await;
        harness.commit("main", json!([delete_file("a")])).await;
        let changes = harness.diff(json!({"branch": "pr"})).await;
        let rows = changes.iter().map(|change| json!([change["before"], change["after"]["size"]]));
        assert_eq!(Json::from_iter(rows), json!([[null, 2]]));
        let error = harness.merge("pr", "main", "fail").await.unwrap_err();
        assert_eq!(error.get_details()["conflicts"][0]["base"]["size"], Json::Null);
    }
}

#[tokio::test(start_paused = true)]
async fn index_that_the_bases_name_differently_conflicts_with_its_drop() {
    let creations = ["CREATE INDEX first ON File(size)", "CREATE INDEX second ON File(size)"];
    for bases in [["x", "y"], ["y", "x"]] {
        let harness = merge_conflicting_bases(&[], bases, creations).await;
        run_statements(&harness, "pr", &["DROP INDEX first"]).await;
        assert_error(
            harness.merge("pr", "main", "fail").await,
            ErrorCode::Conflict,
            "dropped on one",
        );
    }
}

/// A partial merge takes `Note`, and another merge then makes `Note` and `Draft` one table.
#[tokio::test(start_paused = true)]
async fn partial_merge_is_no_base_of_a_table_that_is_unified_with_a_selected_one_later() {
    // The merge of `other` records `source` for the identity of a table that `source` never had.
    for partial_source in ["source", "other"] {
        let harness = Harness::create(1).await;
        harness.fork("source", "main").await;
        let statements =
            ["CREATE NODE TABLE Draft(id INT64 PRIMARY KEY)", "CREATE (:Draft {id: 1})"];
        run_statements(&harness, "source", &statements).await;
        harness.fork("renaming", "source").await;
        run_statements(&harness, "renaming", &["ALTER TABLE Draft RENAME TO Note"]).await;
        run_statements(&harness, "source", &["CREATE (:Draft {id: 2})"]).await;
        harness.fork("other", "source").await;
        for branch in ["main", "other"] {
            run_statements(&harness, branch, &[CREATE_NOTES]).await;
        }
        send_merge(&harness, json!({"source": partial_source, "tables": ["Note"]})).await.unwrap();
        harness.merge("renaming", "main", "fail").await.unwrap();
        harness.merge("source", "main", "fail").await.unwrap();
        assert_eq!(list_note_ids(&harness, "main").await, json!([1, 2]), "{partial_source}");
    }
}

#[tokio::test(start_paused = true)]
async fn drop_of_an_omitted_edge_table_remains_after_a_partial_merge_of_its_node_table() {
    let harness = Harness::create(1).await;
    harness.commit("main", json!([upsert_file("a", 1), upsert_import("a", "a")])).await;
    harness.fork("pr", "main").await;
    run_statements(&harness, "pr", &["DROP TABLE Imports", "DROP TABLE File"]).await;
    harness.commit("main", json!([upsert_file("b", 1)])).await;
    let request = json!({"source": "pr", "tables": ["File"], "on_conflict": "target"});
    send_merge(&harness, request).await.unwrap();
    assert_eq!(summarize_diff(&harness, "pr").await, (json!([["Imports", null]]), 1));
    for [source, target] in [["main", "pr"], ["pr", "main"]] {
        harness.merge(source, target, "fail").await.unwrap();
        let tables = harness.dump(target, None).await.into_keys().map(|key| key.0);
        assert_eq!(Vec::from_iter(tables), ["File"; 2]);
    }
}

#[tokio::test(start_paused = true)]
async fn diff_after_a_partial_merge_of_a_recreated_table_drops_only_the_old_one() {
    let cases = [
        ("DROP TABLE Note", (json!([]), 0)),
        ("ALTER TABLE Note RENAME TO Memo", (json!([["Memo", null]]), 1)),
    ];
    for (statement, expected) in cases {
        let (harness, insertion) = (Harness::create(1).await, "CREATE (:Note {id: 1})");
        run_statements(&harness, "main", &[CREATE_NOTES, insertion]).await;
        harness.fork("pr", "main").await;
        run_statements(&harness, "pr", &["DROP TABLE Note", CREATE_NOTES, insertion]).await;
        run_statements(&harness, "main", &[statement]).await;
        send_merge(&harness, json!({"source": "pr", "tables": ["Note"]})).await.unwrap();
        assert_eq!(summarize_diff(&harness, "pr").await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn merge_with_row_rights_discards_no_change_of_a_forbidden_table() {
    for (fork_source, tables, kind) in [
        ("main", Json::Null, "merge"),
        ("release", Json::Null, "partial_merge"),
        ("release", json!(["File", "Note"]), "partial_merge"),
    ] {
        let harness = Harness::create(1).await;
        run_statements(&harness, "main", &[CREATE_NOTES]).await;
        harness.fork("release", "main").await;
        run_statements(&harness, "release", &["CREATE (:Note {id: 1})"]).await;
        harness.fork("agent", fork_source).await;
        if fork_source == "release" {
            run_statements(&harness, "agent", &["MATCH (n:Note) DELETE n"]).await;
        }
        harness.commit("agent", json!([upsert_file("a", 1)])).await;
        let rights = RowRights { table_patterns: vec!["File".to_owned()] };
        let restricted = harness.database.clone().with_row_rights(move |_| Some(rights.clone()));
        restricted.merge_branch(parse(json!({"source": "agent", "tables": tables}))).await.unwrap();
        assert_eq!(harness.get_file("main", "a").await["size"], 1);
        for [source, target] in [["release", "main"], ["main", "release"]] {
            harness.merge(source, target, "fail").await.unwrap();
            assert_eq!(list_note_ids(&harness, target).await, json!([1]));
        }
        let log = to_json(harness.database.get_log(parse(json!({}))).await.unwrap());
        assert_eq!(log["commits"][1]["kind"], kind);
    }
}
