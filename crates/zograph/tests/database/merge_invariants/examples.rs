//! Written-out merges: corrupted results that the checks must reject, and reduced failures.

use serde_json::{Value as Json, json};
use zograph::branches::OnConflict;

use super::History;
use super::bases::Base;
use super::checks::ResolvedMerge;
use super::graph::get_row_id;
use super::requests::{Operation, Request};
use crate::harness::*;

/// Returns `rows`, each with null in the columns that it omits.
fn create_rows(rows: &[(&str, Json)]) -> Rows {
    let complete_row = |(table, row): &(&str, Json)| {
        let mut row = row.clone();
        let has_file = matches!(*table, "Symbol" | "Refers");
        for column in ["size", "rank"].into_iter().chain(has_file.then_some("file")) {
            row[column] = row[column].take();
        }
        (get_row_id(table, &row), row)
    };
    rows.iter().map(complete_row).collect()
}

fn create_file(id: &str, size: i64) -> (&'static str, Json) {
    ("File", json!({"id": id, "size": size}))
}

fn create_symbol(id: &str, file: &str) -> (&'static str, Json) {
    ("Symbol", json!({"id": id, "file": file}))
}

/// Merges new branches with these states, and resolves every conflict for the source.
async fn merge_states([base, source, target]: [Rows; 3]) -> ResolvedMerge {
    let mut history = History::create(0, &[]).await;
    let commits = history.rebuild_states([&base, &source, &target]).await;
    let operation =
        Operation::Merge { source: commits[0].branch.clone(), source_version: commits[0].version };
    let mut request = Request::new(&commits[1].branch, operation);
    let conflicts =
        request.resolve_conflicts(&history.harness, || OnConflict::Source).await.unwrap();
    let result = history.run_request(&request).await.rows.unwrap();
    let (base, resolutions) = (Base::from_rows(&base), request.resolutions);
    ResolvedMerge { base, source, target, conflicts, resolutions, result }
}

#[tokio::test(start_paused = true)]
async fn each_check_rejects_a_corrupted_merge() {
    let base = [create_file("file0", 0), create_file("file1", 0)];
    let source = [
        base[0].clone(),
        create_file("file1", 1),
        create_symbol("symbol0", "file0"),
        create_symbol("symbol2", "file1"),
    ];
    let target = [base[0].clone(), base[1].clone(), create_symbol("symbol1", "file0")];
    let merge = merge_states([&base[..], &source, &target].map(create_rows)).await;
    assert_eq!(merge.list_violations(), [], "{merge}");

    let assert_rejected = |expected: &str, corrupt: &dyn Fn(&mut ResolvedMerge)| {
        let mut merge = merge.clone();
        corrupt(&mut merge);
        assert!(
            merge.list_violations().iter().any(|it| it.0 == expected),
            "no {expected}:\n{merge}"
        );
    };
    let remove_row = |merge: &mut ResolvedMerge, table, id| {
        merge.result.remove(&get_row_id(table, &json!({"id": id}))).unwrap();
    };
    let write_row = |merge: &mut ResolvedMerge, row| merge.result.extend(create_rows(&[row]));
    assert_rejected("lost row", &|merge| remove_row(merge, "Symbol", "symbol2"));
    assert_rejected("lost row", &|merge| merge.conflicts.clear());
    assert_rejected("silent decision", &|merge| write_row(merge, create_file("file1", 0)));
    assert_rejected("invented value", &|merge| write_row(merge, create_file("file0", 7)));
    assert_rejected("dangling row", &|merge| remove_row(merge, "File", "file0"));
    assert_rejected("ignored resolution", &|merge| remove_row(merge, "Symbol", "symbol0"));
    assert_rejected("ignored resolution", &|merge| write_row(merge, target[2].clone()));
    assert_rejected("conflict without a difference", &|merge| merge.target = merge.source.clone());
    assert_rejected("unlisted owner conflict", &|merge| {
        (merge.conflicts, merge.resolutions) = Default::default();
        write_row(merge, target[2].clone());
    });
}

#[tokio::test(start_paused = true)]
async fn resolution_of_an_edge_keeps_rows_that_no_conflict_names() {
    let (file, symbol) = (create_file("file0", 0), create_symbol("symbol0", "file0"));
    let edge = |size| ("Refers", json!({"from": "symbol0", "to": "symbol0", "size": size}));
    let [base, source] =
        [0, 1].map(|size| create_rows(&[file.clone(), symbol.clone(), edge(size)]));
    let target = create_rows(&[file, create_symbol("symbol1", "file0")]);
    let merge = merge_states([base, source, target]).await;
    let is_named = |key| merge.conflicts.iter().any(|conflict| conflict.message.contains(key));
    let is_kept = merge.result.contains_key(&get_row_id("Symbol", &json!({"id": "symbol1"})));
    assert!(
        is_kept || is_named("symbol1") || is_named("file0"),
        "no conflict names symbol1 or its owner:\n{merge}"
    );
}
