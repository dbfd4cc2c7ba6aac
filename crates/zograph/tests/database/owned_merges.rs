//! Merges of owners with their rows.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde_json::{Value as Json, json};
use zograph::branches::MergeResponse;
use zograph::{ErrorCode, Result, Runtime};

use crate::branch_model::list_seeds;
use crate::harness::{Harness, Rows, assert_error, delete_file, parse, update_file, upsert};
use crate::load::fixture::Cluster;

const PATHS: [&str; 4] = ["a", "b", "c", "d"];

fn replace_rows(table: &str, column: &str, path: &str, rows: impl Iterator<Item = Json>) -> Json {
    json!({"op": "replace_rows", "table": table, "where": {column: path}, "rows": Vec::from_iter(rows)})
}

/// A file owns `Imports` through `from`, `Symbol` through a value, and `Calls` through a key column.
async fn declare_owners(harness: &Harness) {
    let owner = |column| json!({"table": "File", "column": column});
    let (id, file) =
        (json!({"name": "id", "type": "string"}), json!({"name": "file", "type": "string"}));
    let tables = json!([
        {"op": "set_owner", "table": "Imports", "owner": owner("from")},
        {"op": "create_table", "table": "Symbol", "kind": "node", "primary_key": "id", "owner": owner("file"),
         "columns": [id, file, {"name": "line", "type": "int64", "default": 0}]},
        {"op": "create_table", "table": "Calls", "kind": "edge", "from": "Symbol", "to": "Symbol",
         "key_columns": ["file"], "columns": [file], "owner": owner("file")},
    ]);
    harness.commit("main", tables).await;
}

/// Writes the file `path` with a symbol, and a call of it by itself, for each of `names`.
fn write_file(path: &str, names: impl Iterator<Item = String> + Clone, line: u64) -> Vec<Json> {
    let calls = names.clone().map(|id| json!({"from": id, "to": id}));
    vec![
        json!({"op": "insert_if_absent", "table": "File", "row": {"path": path}}),
        replace_rows("Symbol", "file", path, names.map(|id| json!({"id": id, "line": line}))),
        replace_rows("Calls", "file", path, calls),
    ]
}

fn write_symbols(path: &str, names: &[&str]) -> Json {
    write_file(path, names.iter().map(|name| (*name).to_owned()), 0).into()
}

async fn merge(harness: &Harness, request: Json) -> Result<MergeResponse> {
    harness.database.merge_branch(parse(request)).await
}

/// The `File` row, if any, and the rows that it owns.
type Unit = (Option<Json>, BTreeSet<String>);

fn get_unit(rows: &Rows, path: &str) -> Unit {
    let mut unit = Unit::default();
    for ((table, _), row) in rows {
        match table.as_str() {
            "File" if row["path"] == path => unit.0 = Some(row.clone()),
            "Imports" if row["from"] == path => drop(unit.1.insert(row.to_string())),
            "Symbol" | "Calls" if row["file"] == path => drop(unit.1.insert(row.to_string())),
            _ => {}
        }
    }
    unit
}

/// Returns the merged unit by the rules of the manual, or `None` if it conflicts.
fn merge_unit([base, source, target]: &[Unit; 3]) -> Option<Unit> {
    fn merge_part<T: PartialEq + Clone>(base: &T, source: &T, target: &T) -> Option<T> {
        match source == base || source == target {
            true => Some(target.clone()),
            false => (target == base).then(|| source.clone()),
        }
    }
    let (file, rows) =
        (merge_part(&base.0, &source.0, &target.0)?, merge_part(&base.1, &source.1, &target.1)?);
    (file.is_some() || rows.is_empty()).then_some((file, rows))
}

struct Editor<'a> {
    harness: &'a Harness,
    runtime: Runtime,
    /// Whether symbols move between files, and edges refer to the nodes of other files.
    has_references: bool,
}

impl Editor<'_> {
    fn draw_below(&self, bound: u64) -> u64 {
        self.runtime.generate_u64() % bound
    }

    fn draw_path(&self) -> &'static str {
        PATHS[self.draw_below(4) as usize]
    }

    async fn edit_branch(&self, branch: &str, edit_count: u64) {
        for _ in 0..edit_count {
            let (path, other, mask) = (self.draw_path(), self.draw_path(), self.draw_below(8));
            let names = (0..3).filter(|bit| mask >> bit & 1 == 1).map(|bit| format!("{path}{bit}"));
            let symbol = format!("{other}{}", self.draw_below(3));
            let mutations = match self.draw_below(if self.has_references { 12 } else { 6 }) {
                0 => vec![delete_file(path)],
                1 => vec![update_file(path, json!({"size": self.draw_below(2)}))],
                2 => vec![upsert("Imports", json!({"from": path, "to": path, "size": mask % 2}))],
                3..6 => write_file(path, names, self.draw_below(2)),
                6 => vec![upsert("Imports", json!({"from": path, "to": other}))],
                7 => vec![upsert("Symbol", json!({"id": symbol, "file": path}))],
                _ => vec![upsert("Calls", json!({"from": symbol, "to": symbol, "file": path}))],
            };
            // An edit of a row that does not exist is refused.
            _ = self.harness.try_commit(branch, mutations.into()).await;
        }
    }

    /// Creates the branches `source` and `target`, and returns the rows of their base and their own.
    async fn diverge(&self, filler_counts: [usize; 2]) -> [Rows; 3] {
        declare_owners(self.harness).await;
        self.edit_branch("main", 20).await;
        for (branch, filler_count) in ["source", "target"].into_iter().zip(filler_counts) {
            self.harness.fork(branch, "main").await;
            self.edit_branch(branch, 5).await;
            let names = (0..filler_count).map(|index| format!("{branch}{index}"));
            self.harness.commit(branch, write_file(branch, names, 0).into()).await;
        }
        let dump = |branch| self.harness.dump(branch, None);
        [dump("main").await, dump("source").await, dump("target").await]
    }
}

/// The fillers make a merge a job, make it adopt the source, or make it list units by their index.
fn select_fillers(seed: u64) -> [usize; 2] {
    match seed % 20 {
        0 => [2_600, 2_600],
        1 => [2_100, 0],
        2..6 => [0, 400],
        _ => [0, 0],
    }
}

#[tokio::test(start_paused = true)]
async fn each_file_is_merged_as_a_unit() {
    let mut conflict_count = 0;
    for seed in list_seeds(100) {
        let harness = &Harness::create(seed).await;
        let editor = Editor { harness, runtime: Runtime::seeded(seed), has_references: false };
        let sides = editor.diverge(select_fillers(seed)).await;
        let (mut expected, mut resolutions) = (BTreeMap::new(), Vec::new());
        for path in PATHS.into_iter().chain(["source", "target"]) {
            let units = sides.each_ref().map(|rows| get_unit(rows, path));
            let unit = merge_unit(&units).unwrap_or_else(|| {
                let side = 1 + editor.draw_below(2) as usize;
                let take = ["", "source", "target"][side];
                resolutions.push(json!({"table": "File", "key": {"path": path}, "take": take}));
                units[side].clone()
            });
            expected.insert(path, unit);
        }
        let mut request = json!({"branch": "target", "source": "source"});
        if !resolutions.is_empty() {
            let details = merge(harness, request.clone()).await.unwrap_err().get_details();
            let keys = details["conflicts"]
                .as_array()
                .unwrap()
                .iter()
                .map(|conflict| conflict["key"].to_string());
            let expected_keys = resolutions.iter().map(|resolution| resolution["key"].to_string());
            assert_eq!(keys.collect::<BTreeSet<_>>(), expected_keys.collect(), "seed {seed}");
            assert_eq!(details["table_counts"], json!({"File": resolutions.len()}));
        }
        conflict_count += resolutions.len();
        request["resolutions"] = json!(resolutions);
        let response = merge(harness, request).await.unwrap();
        assert_eq!(response.resolved_conflict_count, resolutions.len() as u64, "seed {seed}");
        let rows = harness.dump("target", None).await;
        for (path, unit) in expected {
            assert_eq!(get_unit(&rows, path), unit, "seed {seed}, file {path}");
        }
    }
    assert!(conflict_count > 50, "{conflict_count}");
}

#[tokio::test(start_paused = true)]
async fn either_side_resolves_every_conflict_between_files() {
    let mut constraint_count = 0;
    for seed in list_seeds(160) {
        let harness = &Harness::create(seed).await;
        let editor = Editor { harness, runtime: Runtime::seeded(seed), has_references: true };
        editor.diverge(select_fillers(seed)).await;
        let mut request = json!({"branch": "target", "source": "source", "dry_run": true});
        let refusal = merge(harness, request.clone()).await.err().map(|error| error.get_details());
        let unit_count =
            refusal.as_ref().map_or(0, |details| details["total_count"].as_u64().unwrap());
        let draw_side = || ["source", "target"][editor.draw_below(2) as usize];
        request["on_conflict"] = draw_side().into();
        request["resolutions"] =
            json!([{"table": "File", "key": {"path": editor.draw_path()}, "take": draw_side()}]);
        let dry_run = merge(harness, request.clone()).await.unwrap();
        request["dry_run"] = false.into();
        let response = merge(harness, request).await.unwrap();
        assert_eq!(
            (dry_run.tables, dry_run.resolved_conflict_count),
            (response.tables, response.resolved_conflict_count),
            "seed {seed}"
        );
        assert_eq!(refusal.is_some(), response.resolved_conflict_count > 0, "seed {seed}");
        constraint_count += usize::from(response.resolved_conflict_count > unit_count);
        // It checks the endpoints and the owners.
        harness.dump("target", None).await;
    }
    assert!(constraint_count > 5, "{constraint_count}");
}

#[tokio::test(start_paused = true)]
async fn criss_cross_merges_never_mix_a_file() {
    for seed in list_seeds(40) {
        let harness = &Harness::create(seed).await;
        let editor =
            Editor { harness, runtime: Runtime::seeded(seed), has_references: seed % 2 == 1 };
        editor.diverge([0, 0]).await;
        let branches = ["source", "target"];
        for round in 0..5 {
            let (mut versions, mut sides) = (Vec::new(), Vec::new());
            for branch in branches {
                editor.edit_branch(branch, 3).await;
                // The stored rows then differ from their encoding in a merged base.
                let column = json!({"name": format!("c{round}"), "type": "int64", "default": 0});
                let addition = json!([{"op": "add_column", "table": "Symbol", "column": column}]);
                versions.push(harness.commit(branch, addition).await);
                sides.push(harness.dump(branch, None).await);
            }
            for (source, target) in [(0, 1), (1, 0)] {
                let side = branches[editor.draw_below(2) as usize];
                let request = json!({"branch": branches[target], "source": branches[source],
                    "source_version": versions[source], "on_conflict": side});
                merge(harness, request).await.unwrap();
                let rows = harness.dump(branches[target], None).await;
                for path in PATHS.into_iter().filter(|_| !editor.has_references) {
                    let is_whole =
                        sides.iter().any(|side| get_unit(side, path).1 == get_unit(&rows, path).1);
                    assert!(is_whole, "seed {seed}, round {round}, file {path}");
                }
            }
        }
    }
}

async fn fork_files(harness: &Harness) {
    declare_owners(harness).await;
    harness.commit("main", write_symbols("a", &["f"])).await;
    harness.commit("main", write_symbols("b", &["g"])).await;
    harness.fork("pr", "main").await;
}

async fn list_symbols(harness: &Harness) -> String {
    let rows =
        harness.dump("main", None).await.into_iter().filter(|((table, _), _)| table == "Symbol");
    rows.map(|(_, row)| row["id"].as_str().unwrap().to_owned()).collect()
}

#[tokio::test(start_paused = true)]
async fn a_dangling_call_takes_one_of_its_two_files_whole() {
    for (side, expected) in [("source", "fgk"), ("target", "gh")] {
        let harness = &Harness::create(1).await;
        fork_files(harness).await;
        harness.commit("main", write_symbols("a", &["h"])).await;
        harness.commit("pr", write_symbols("b", &["g", "k"])).await;
        harness
            .commit("pr", json!([upsert("Calls", json!({"from": "k", "to": "f", "file": "b"}))]))
            .await;
        assert_error(
            harness.merge("pr", "main", "fail").await,
            ErrorCode::ConstraintViolation,
            "`to` node",
        );
        harness.merge("pr", "main", side).await.unwrap();
        assert_eq!(list_symbols(harness).await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_merge_deletes_the_rows_of_an_owner_that_a_side_deleted_without_the_declaration() {
    for (source, target) in [("main", "pr"), ("pr", "main")] {
        let harness = &Harness::create(2).await;
        let note = json!({"op": "create_table", "table": "Note", "kind": "node", "primary_key": "path",
            "columns": [{"name": "path", "type": "string"}]});
        let rows = ["File", "Note"].map(|table| upsert(table, json!({"path": "a"})));
        harness.commit("main", json!([note, rows[0], rows[1]])).await;
        harness.fork("pr", "main").await;
        let owner = json!({"table": "File", "column": "path"});
        harness.commit("pr", json!([{"op": "set_owner", "table": "Note", "owner": owner}])).await;
        harness.commit("main", json!([delete_file("a")])).await;
        let refusal = harness.merge(source, target, "fail").await;
        assert_error(refusal, ErrorCode::ConstraintViolation, "has no `path` node");
        let deleting_side = if source == "main" { "source" } else { "target" };
        harness.merge(source, target, deleting_side).await.unwrap();
        assert_eq!(harness.dump(target, None).await, Rows::new());
    }
}

#[tokio::test(start_paused = true)]
async fn a_revert_takes_a_file_whole() {
    let harness = &Harness::create(3).await;
    fork_files(harness).await;
    let version = harness.commit("main", write_symbols("a", &["f", "h"])).await;
    harness.commit("main", write_symbols("a", &["f", "h", "k"])).await;
    let revert = |side| {
        harness.database.revert_commit(parse(json!({"version": version, "on_conflict": side})))
    };
    assert_error(revert("fail").await, ErrorCode::Conflict, "owns rows");
    revert("source").await.unwrap();
    assert_eq!(list_symbols(harness).await, "fg");
}

#[tokio::test(start_paused = true)]
async fn a_commit_during_a_merge_never_mixes_a_file() {
    let mut outcomes = BTreeSet::new();
    for delay_ms in (0..300).step_by(10) {
        let harness = &Harness::create_in(Cluster::new(delay_ms).connect().0).await;
        fork_files(harness).await;
        harness.commit("pr", write_symbols("a", &["f", "h"])).await;
        let commit = async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            harness.commit("main", json!([upsert("Symbol", json!({"id": "k", "file": "a"}))])).await
        };
        let (merged, committed) = futures::join!(harness.merge("pr", "main", "source"), commit);
        let is_merge_last = merged.unwrap() > committed;
        assert_eq!(list_symbols(harness).await, if is_merge_last { "fgh" } else { "fghk" });
        outcomes.insert(is_merge_last);
    }
    assert_eq!(outcomes.len(), 2);
}

/// The merge of two bases encodes its rows anew, so their bytes differ from those of both sides.
#[tokio::test(start_paused = true)]
async fn a_file_is_taken_whole_after_a_criss_cross_merge() {
    let harness = &Harness::create(4).await;
    fork_files(harness).await;
    let column = json!({"name": "column", "type": "int64", "default": 0});
    harness
        .commit("main", json!([{"op": "add_column", "table": "Symbol", "column": column}]))
        .await;
    let version = harness.commit("pr", write_symbols("c", &["m"])).await;
    harness.merge("main", "pr", "fail").await.unwrap();
    merge(harness, json!({"source": "pr", "source_version": version})).await.unwrap();
    harness.commit("main", write_symbols("a", &["h"])).await;
    harness.commit("pr", write_symbols("a", &["f", "k"])).await;
    harness.merge("pr", "main", "source").await.unwrap();
    assert_eq!(list_symbols(harness).await, "fgkm");
}

/// `declared` creates the table of the owners too, so the other side has no version of an owner.
#[tokio::test(start_paused = true)]
async fn rows_conflict_as_a_unit_if_only_one_side_has_the_table_of_their_owner() {
    let harness = Harness::create(1).await;
    let run_script = async |branch: &str, script: &str| {
        for query in script.split(';') {
            harness.database.query(parse(json!({"branch": branch, "query": query}))).await.unwrap();
        }
    };
    let setup = "CREATE NODE TABLE Note(id INT64 PRIMARY KEY, topic INT64, size INT64);
        CREATE (:Note {id: 1, topic: 1, size: 0}), (:Note {id: 2, topic: 1, size: 0})";
    run_script("main", setup).await;
    for branch in ["declared", "plain"] {
        harness.fork(branch, "main").await;
    }
    let declaration = "CREATE NODE TABLE Topic(id INT64 PRIMARY KEY); CREATE (:Topic {id: 1});
        ALTER TABLE Note OWNED BY Topic VIA topic; MATCH (n:Note {id: 1}) SET n.size = 1";
    run_script("declared", declaration).await;
    run_script("plain", "MATCH (n:Note {id: 2}) SET n.size = 2").await;
    for [source, target] in [["declared", "plain"], ["plain", "declared"]] {
        let request = json!({"source": source, "branch": target});
        assert_error(merge(&harness, request).await, ErrorCode::Conflict, "changed differently");
        for (on_conflict, winner) in [("source", source), ("target", target)] {
            let branch = format!("{target}-{on_conflict}");
            harness.fork(&branch, target).await;
            let request = json!({"source": source, "branch": branch, "on_conflict": on_conflict});
            merge(&harness, request).await.unwrap();
            let rows = harness.dump(&branch, None).await;
            let list_values = |table: &str, column: &str| {
                Json::from_iter(
                    rows.iter().filter(|it| it.0.0 == table).map(|it| it.1[column].clone()),
                )
            };
            let expected = if winner == "declared" { json!([1, 0]) } else { json!([0, 2]) };
            assert_eq!(list_values("Note", "size"), expected, "{branch}");
            assert_eq!(list_values("Topic", "id"), json!([1]), "{branch}");
        }
    }
}
