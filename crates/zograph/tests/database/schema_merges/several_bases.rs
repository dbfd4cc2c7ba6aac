//! Merges whose bases conflict on an owner, a reference or a replaced object.

use serde_json::json;

use super::{
    identity::diverge,
    owners::{create_base, create_call, create_link, create_symbols, delete_symbol},
};
use crate::harness::*;

/// Merges the latest commit of each of `left` and `right` into the other, which wins all conflicts.
async fn merge_crosswise(harness: &Harness) {
    let version = harness.commit("left", json!([])).await;
    harness.merge("right", "left", "target").await.unwrap();
    let request = json!({"branch": "right", "source": "left", "source_version": version, "on_conflict": "target"});
    harness.database.merge_branch(parse(request)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn opposite_resolutions_of_an_owner_or_a_dangling_edge_conflict() {
    let cases = [
        (create_symbols("u@a"), create_symbols("u@a v@a")),
        (delete_symbol("s"), create_link("s")),
        (
            delete_symbol("s") + &create_symbols("u@a"),
            create_symbols("v@b") + &create_call("v", "s", "b"),
        ),
    ];
    for (left, right) in cases {
        let harness = diverge(&create_base("s@a t@b"), &left, &right).await;
        merge_crosswise(&harness).await;
        harness.assert_conflict("fail", &[], "").await;
        for winner in ["left", "right"] {
            harness.assert_symbols(winner, &[], &harness.describe_symbols(winner).await).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn opposite_resolutions_of_an_owner_declaration_conflict() {
    let base = "CREATE NODE TABLE Symbol(id STRING PRIMARY KEY, head STRING, body STRING);
        CREATE INDEX by_head ON Symbol(head); CREATE INDEX by_body ON Symbol(body)";
    let [left, right] =
        ["head", "body"].map(|it| format!("ALTER TABLE Symbol OWNED BY File VIA {it}"));
    let harness = diverge(base, &left, &right).await;
    merge_crosswise(&harness).await;
    harness.assert_refused(&[None], "different owners").await;
    let diff = harness
        .database
        .get_diff(parse(json!({"from_branch": "left", "to_branch": "right", "merge_base": true})));
    let changes = to_json(diff.await.unwrap().schema_changes);
    assert_eq!(changes[0]["before"]["owner"]["column"], "head");
}

#[tokio::test(start_paused = true)]
async fn owner_whose_base_is_unavailable_needs_its_own_resolution() {
    let harness = diverge(&create_base("s@a t@b"), "", "").await;
    for round in 0..9 {
        for (branch, id) in [("left", "s"), ("right", "t")] {
            let update = format!("MATCH (s:Symbol {{id: '{id}'}}) SET s.size = {round}");
            harness.run_script(branch, &update).await;
        }
        merge_crosswise(&harness).await;
    }
    harness.run_script("left", &create_symbols("u@a")).await;
    harness.assert_conflict("right", &[], "merge base is unavailable").await;
    let rule = json!({"table": "File", "key": {"path": "a"}, "take": "left"});
    harness.assert_symbols("fail", &[rule], "s@a t@b u@a").await;
}

/// `right` changes an object that `main` replaces. `left` unifies the old object with the new one,
/// and `right` accepts the drop.
#[tokio::test(start_paused = true)]
async fn unified_object_conflicts_with_the_accepted_drop_of_the_old_one() {
    let create_table = "CREATE NODE TABLE Note(id INT64 PRIMARY KEY);";
    let add_column = "ALTER TABLE Note ADD rank INT64;";
    let cases = [
        ("CREATE (:Note {id: 2})", "DROP TABLE Note", create_table),
        ("MATCH (n:Note) SET n.rank = 1", "ALTER TABLE Note DROP rank", add_column),
    ];
    for (change, drop, addition) in cases {
        let harness = Harness::create(1).await;
        let base = format!("{create_table}{add_column} CREATE (:Note {{id: 1}})");
        harness.run_script("main", &base).await;
        harness.fork("right", "main").await;
        harness.run_script("right", change).await;
        harness.run_script("main", drop).await;
        harness.fork("left", "main").await;
        harness.run_script("main", addition).await;
        for [source, target] in [["right", "left"], ["main", "left"], ["main", "right"]] {
            harness.merge(source, target, "source").await.unwrap();
        }
        harness.assert_conflict("fail", &[], "Note").await;
        for winner in ["left", "right"] {
            harness.assert_merged(Some(winner), harness.dump_tables(winner).await).await;
        }
    }
}
