//! Merges of owned rows that move, have no owner, or are referenced from other owners.

use std::{collections::BTreeSet, time::Duration};

use serde_json::{Value as Json, json};
use zograph::{Result, query::QueryRequest};

use super::identity::{EVERY_WINNER, diverge};
use crate::{harness::*, load::fixture::Cluster};

const UNOWNED_TABLES: &str = "CREATE NODE TABLE Symbol(id STRING PRIMARY KEY, file STRING, size INT64);
    CREATE REL TABLE Links(FROM Symbol TO Symbol); CREATE (:File {path: 'a'}), (:File {path: 'b'});";
const DECLARE_OWNER: &str = "ALTER TABLE Symbol OWNED BY File VIA file;
    CREATE REL TABLE Calls(FROM Symbol TO Symbol, file STRING, OWNED BY File VIA file);";

/// Returns a script that creates the tables, and the `symbols` of [`create_symbols`].
pub(super) fn create_base(symbols: &str) -> String {
    format!("{UNOWNED_TABLES}{DECLARE_OWNER}{}", create_symbols(symbols))
}

/// `symbols` has a word `id@file` for each symbol.
pub(super) fn create_symbols(symbols: &str) -> String {
    let pairs = symbols.split_whitespace().map(|word| word.split_once('@').unwrap());
    pairs.map(|(id, file)| format!("CREATE (:Symbol {{id: '{id}', file: '{file}'}});")).collect()
}

pub(super) fn delete_symbol(id: &str) -> String {
    format!("MATCH (s:Symbol {{id: '{id}'}}) DETACH DELETE s;")
}

pub(super) fn move_symbol(id: &str, file: &str) -> String {
    format!("MATCH (s:Symbol {{id: '{id}'}}) SET s.file = '{file}';")
}

pub(super) fn create_link(id: &str) -> String {
    format!("MATCH (s:Symbol {{id: '{id}'}}) CREATE (s)-[:Links]->(s);")
}

pub(super) fn create_call(from: &str, to: &str, file: &str) -> String {
    format!(
        "MATCH (a:Symbol {{id: '{from}'}}), (b:Symbol {{id: '{to}'}})
         CREATE (a)-[:Calls {{file: '{file}'}}]->(b);"
    )
}

fn resolve_file(path: &str, winner: &str) -> Json {
    json!({"table": "File", "key": {"path": path}, "take": winner})
}

fn resolve_edge(table: &str, [from, to]: [&str; 2], winner: &str) -> Json {
    json!({"table": table, "key": {"from": from, "to": to}, "take": winner})
}

impl Harness {
    /// Returns the edges as `from>to`, and the symbols as `id@file`.
    pub(super) async fn describe_symbols(&self, branch: &str) -> String {
        let describe = |((table, _), row): ((String, String), Json)| {
            let get = |column: &str| row[column].as_str().unwrap_or_default().to_owned();
            match table.as_str() {
                "Symbol" => Some(format!("{}@{}", get("id"), get("file"))),
                "Calls" | "Links" => Some(format!("{}>{}", get("from"), get("to"))),
                _ => None,
            }
        };
        Vec::from_iter(self.dump(branch, None).await.into_iter().filter_map(describe)).join(" ")
    }

    /// Merges `left` and `right` in each direction, on forks. `on_conflict` and each `take` of
    /// `resolutions` are a branch name or `fail`.
    async fn merge_with(&self, on_conflict: &str, resolutions: &[Json]) -> [Result<String>; 2] {
        let merge = async |source: &str, target: &str| {
            let fork = self.database.generate_write_id();
            self.fork(&fork, target).await;
            let request = json!({"branch": fork, "source": "$", "on_conflict": on_conflict, "resolutions": resolutions});
            let request = request.to_string().replace(source, "source").replace(target, "target");
            let request = serde_json::from_str(&request.replace('$', source)).unwrap();
            self.database.merge_branch(request).await?;
            Ok(self.describe_symbols(&fork).await)
        };
        [merge("left", "right").await, merge("right", "left").await]
    }

    pub(super) async fn assert_symbols(&self, on_conflict: &str, rules: &[Json], expected: &str) {
        for result in self.merge_with(on_conflict, rules).await {
            assert_eq!(result.unwrap(), expected, "{on_conflict} {rules:?}");
        }
    }

    pub(super) async fn assert_conflict(&self, on_conflict: &str, rules: &[Json], part: &str) {
        for result in self.merge_with(on_conflict, rules).await {
            let details = result.unwrap_err().get_details();
            let message = details["conflicts"][0]["message"].as_str().unwrap();
            assert!(message.contains(part), "{message}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rows_of_an_owner_deleted_without_the_declaration_conflict() {
    let base = UNOWNED_TABLES.to_owned() + &create_symbols("old@a");
    let deletion = "MATCH (f:File {path: 'a'}) DELETE f;";
    let harness = diverge(&base, DECLARE_OWNER, deletion).await;
    harness.assert_conflict("fail", &[], "has no `file` node").await;
    harness.assert_symbols("left", &[], "old@a").await;
    harness.assert_symbols("right", &[], "").await;
    harness.run_script("right", &create_symbols("new@a")).await;
    harness.assert_conflict("right", &[], "cannot be applied").await;
}

#[tokio::test(start_paused = true)]
async fn moved_row_conflicts_with_its_deletion_although_its_old_owner_conflicts() {
    let right = delete_symbol("s") + &create_symbols("other@a");
    let harness = diverge(&create_base("s@a"), &move_symbol("s", "b"), &right).await;
    harness.assert_conflict("fail", &[resolve_file("a", "right")], "deleted in the").await;
    harness.assert_symbols("right", &[], "other@a").await;
    harness.assert_symbols("left", &[], "s@b").await;
}

#[tokio::test(start_paused = true)]
async fn row_that_returns_to_a_deleted_owner_restores_it() {
    let right = move_symbol("s", "b") + "MATCH (f:File {path: 'a'}) DETACH DELETE f";
    let harness = diverge(&create_base("s@a t@a u@b"), &create_call("u", "s", "b"), &right).await;
    harness.assert_symbols("left", &[], "u>s s@a t@a u@b").await;
}

#[tokio::test(start_paused = true)]
async fn dangling_edge_does_not_override_the_resolution_of_an_owner() {
    let base = create_base("s@a") + &create_link("s");
    let harness = diverge(&base, &create_symbols("t@a u@b"), &move_symbol("s", "b")).await;
    harness.assert_symbols("right", &[resolve_file("b", "left")], "s>s s@a u@b").await;
}

#[tokio::test(start_paused = true)]
async fn resolution_of_one_owner_deletes_no_rows_of_another() {
    let right = format!(
        "CREATE (:File {{path: 'd'}}); {}{}",
        create_symbols("new@a in@d"),
        create_call("in", "old", "d")
    );
    let harness = diverge(&create_base("old@a"), &delete_symbol("old"), &right).await;
    let file = resolve_file("a", "left");
    for rule in [file.clone(), json!({"table": "File", "take": "left"})] {
        harness.assert_conflict("fail", &[rule], r#"{"path":"d"}"#).await;
    }
    harness.assert_symbols("right", std::slice::from_ref(&file), "in@d").await;
    let [drop, keep] = ["left", "right"].map(|side| resolve_edge("Calls", ["in", "old"], side));
    harness.assert_symbols("fail", &[file.clone(), drop.clone()], "").await;
    harness.assert_symbols("fail", &[file.clone(), drop, resolve_file("d", "right")], "in@d").await;
    harness.assert_conflict("fail", &[file, keep], "cannot be applied").await;
}

#[tokio::test(start_paused = true)]
async fn edges_whose_resolutions_need_one_owner_from_both_sides_are_kept() {
    let right = delete_symbol("old") + &create_symbols("new@a") + &create_link("new");
    let harness = diverge(&create_base("old@a"), &create_link("old"), &right).await;
    let rules =
        [resolve_edge("Links", ["old"; 2], "left"), resolve_edge("Links", ["new"; 2], "right")];
    harness.assert_symbols("fail", &rules, "new>new old>old new@a old@a").await;
}

#[tokio::test(start_paused = true)]
async fn resolution_of_a_row_against_its_owner_is_refused() {
    let [left, right] = [1, 2].map(|size| format!("MATCH (s:Symbol) SET s.size = {size}"));
    let harness = diverge(&create_base("s@a"), &left, &right).await;
    let rule = json!({"table": "Symbol", "key": {"id": "s"}, "take": "right"});
    harness.assert_conflict("left", std::slice::from_ref(&rule), "cannot be applied").await;
    harness.assert_symbols("right", &[rule], "s@a").await;
}

#[tokio::test(start_paused = true)]
async fn resolution_applies_under_either_name_of_a_renamed_table() {
    let left = move_symbol("s", "a") + "ALTER TABLE Symbol RENAME TO Renamed";
    let base = UNOWNED_TABLES.to_owned() + &create_symbols("s@c");
    let harness = diverge(&base, &left, &move_symbol("s", "b")).await;
    for table in ["Symbol", "Renamed"] {
        harness.fork(table, "right").await;
        let request = json!({"branch": table, "source": "left", "on_conflict": "source",
            "resolutions": [{"table": table, "take": "target"}]});
        harness.database.merge_branch(parse(request)).await.unwrap();
        assert_eq!(harness.dump_tables(table).await["Renamed"][0]["file"], "b");
    }
}

#[tokio::test(start_paused = true)]
async fn restored_column_changes_the_rows_of_their_owner() {
    let harness = Harness::create(1).await;
    let script =
        create_base("s@a") + "MATCH (s:Symbol) SET s.size = 1; ALTER TABLE Symbol DROP size";
    let version = harness.run_script("main", &script).await;
    harness.fork("right", "main").await;
    harness.run_script("right", &create_symbols("t@a")).await;
    harness.revert(version, "fail").await.unwrap();
    harness.fork("left", "main").await;
    harness.assert_conflict("fail", &[], "owns rows").await;
}

#[tokio::test(start_paused = true)]
async fn new_owner_conflicts_with_the_drop_of_its_index() {
    let base = format!("{UNOWNED_TABLES} CREATE INDEX by_file ON Symbol(file)");
    let harness = diverge(&base, DECLARE_OWNER, "DROP INDEX by_file").await;
    harness.assert_refused(&EVERY_WINNER, "index of its owners").await;
}

/// Runs `script` on `right` at many times during a merge of `left`. If it lands first, the result
/// must be that of a merge that starts after it.
async fn check_concurrent_commit([base, left, right, script]: [&str; 4], mut request: Json) {
    let mut outcomes = BTreeSet::new();
    request["source"] = "left".into();
    for delay_ms in (0..600).step_by(15) {
        let harness = &Harness::create_in(Cluster::new(delay_ms).connect().0).await;
        harness.run_script("main", base).await;
        let serial = format!("{right};{script}");
        for (branch, script) in [("left", left), ("right", right), ("serial", &serial)] {
            harness.fork(branch, "main").await;
            harness.run_script(branch, script).await;
        }
        let merge = async |branch: &str| {
            let mut request = request.clone();
            request["branch"] = branch.into();
            let response = harness.database.merge_branch(parse(request)).await;
            let outcome = response.as_ref().map(|it| it.resolved_conflict_count);
            (outcome.map_err(|error| error.code), response.map_or(u64::MAX, |it| it.write.version))
        };
        let commit = async {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
            let request = QueryRequest::new(script.trim_end_matches(';'));
            let response =
                harness.database.query(QueryRequest { branch: "right".into(), ..request });
            // The merge may have dropped its column.
            response.await.map_or(u64::MAX, |response| response.version)
        };
        let ((outcome, merge_version), version) = futures::join!(merge("right"), commit);
        outcomes.insert(merge_version > version);
        if merge_version > version {
            assert_eq!(outcome, merge("serial").await.0, "delay {delay_ms}");
            assert_eq!(harness.dump("right", None).await, harness.dump("serial", None).await);
        }
    }
    assert_eq!(outcomes.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn concurrent_insert_survives_the_loss_of_its_key_under_another_owner() {
    let [left, right] = ["s@a", "other@a"].map(create_symbols);
    let scripts: [&str; 4] = [&create_base(""), &left, &right, &create_symbols("s@b")];
    check_concurrent_commit(scripts, json!({"on_conflict": "target"})).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_write_of_a_restored_node_without_owner_is_kept() {
    let base = create_base("") + "CREATE (:Symbol {id: 's', size: 1})";
    let insert = "MERGE (s:Symbol {id: 's'}) SET s.size = 2";
    let scripts = [&base, &create_link("s"), &delete_symbol("s"), insert];
    check_concurrent_commit(scripts, json!({"on_conflict": "source"})).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_edge_to_a_restored_node_counts_as_a_conflict() {
    let left = delete_symbol("s") + &delete_symbol("t");
    let scripts: [&str; 4] = [&create_base("s@a t@a"), &left, &create_link("s"), &create_link("t")];
    let request = json!({"on_conflict": "target"});
    check_concurrent_commit(scripts, request).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_write_to_a_dropped_column_counts_as_a_conflict() {
    let update = "MATCH (f:File) SET f.size = 1";
    let scripts = [UNOWNED_TABLES, "ALTER TABLE File DROP size", "", update];
    check_concurrent_commit(scripts, json!({"on_conflict": "source"})).await;
}

#[tokio::test(start_paused = true)]
async fn concurrent_commit_that_undoes_a_change_ends_its_conflict_with_a_drop() {
    let deletion = "MATCH ()-[link:Links]->() DELETE link";
    let scripts = [&create_base("s@a"), "DROP TABLE Links", &create_link("s"), deletion];
    check_concurrent_commit(scripts, json!({"on_conflict": "target"})).await;
}

#[tokio::test(start_paused = true)]
async fn opposite_resolutions_under_both_names_of_a_table_are_refused() {
    let update = |size| format!("MATCH (f:File) SET f.size = {size};");
    let left = update(1) + "ALTER TABLE File RENAME TO Path";
    let harness = diverge("CREATE (:File {path: 'a'})", &left, &update(2)).await;
    let rules =
        [json!({"table": "File", "take": "right"}), json!({"table": "Path", "take": "left"})];
    let results = harness.merge_with("fail", &rules).await;
    assert!(results.iter().all(Result::is_err), "the merge accepts opposite resolutions");
}

#[tokio::test(start_paused = true)]
async fn concurrent_commit_that_undoes_a_value_ends_its_conflict_with_a_dropped_column() {
    let base = format!("{UNOWNED_TABLES} CREATE (:File {{path: 'new', size: 1}})");
    let update = |size| format!("MATCH (f:File {{path: 'new'}}) SET f.size = {size}");
    for undo in [update(1), update(3), "MATCH (f:File {path: 'new'}) DELETE f".to_owned()] {
        for side in ["source", "target"] {
            let scripts: [&str; 4] = [&base, "ALTER TABLE File DROP size", &update(2), &undo];
            check_concurrent_commit(scripts, json!({"on_conflict": side})).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_write_of_an_owner_is_merged_as_if_it_came_first() {
    let set_column =
        |column, value| format!("MATCH (f:File {{path: 'a'}}) SET f.{column} = {value};");
    let (base, symbols) = (create_base("s@a"), create_symbols("t@a"));
    let left = set_column("size", "1") + &symbols;
    for right in [String::new(), create_symbols("u@a"), set_column("size", "2")] {
        for script in [set_column("size", "3"), set_column("size", "1"), set_column("owner", "'x'")]
        {
            let scripts: [&str; 4] = [&base, &left, &right, &script];
            check_concurrent_commit(scripts, json!({"on_conflict": "source"})).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn resolution_of_the_own_conflict_of_an_edge_replaces_no_unnamed_unit() {
    let base = create_base("s@a") + "ALTER TABLE Links ADD size INT64;" + &create_link("s");
    let right = delete_symbol("s") + &create_symbols("new@a");
    let harness = diverge(&base, "MATCH ()-[link:Links]->() SET link.size = 1", &right).await;
    let owner_rule = json!({"table": "File", "key": {"path": "a"}, "take": "left"});
    for key in [json!({"from": "s", "to": "s"}), Json::Null] {
        let rule = json!({"table": "Links", "key": key, "take": "left"});
        let expected = r#"can replace all rows that row {"path":"a"} of table "File" owns"#;
        harness.assert_conflict("fail", std::slice::from_ref(&rule), expected).await;
        harness.assert_symbols("fail", &[rule, owner_rule.clone()], "s>s s@a").await;
    }
}

#[tokio::test(start_paused = true)]
async fn resolution_of_the_own_conflict_of_an_edge_of_an_owner_replaces_no_unnamed_unit() {
    let base = create_base("s@a")
        + "CREATE REL TABLE Includes(FROM File TO File, size INT64);
           MATCH (a:File {path: 'a'}), (b:File {path: 'b'}) CREATE (b)-[:Includes]->(a);";
    let right = move_symbol("s", "b") + "MATCH (f:File {path: 'a'}) DETACH DELETE f;";
    let harness = diverge(&base, "MATCH ()-[edge:Includes]->() SET edge.size = 1", &right).await;
    let rules = [resolve_edge("Includes", ["b", "a"], "left"), resolve_file("a", "left")];
    let expected = r#"can replace all rows that row {"path":"a"} of table "File" owns"#;
    harness.assert_conflict("fail", &rules[..1], expected).await;
    harness.assert_symbols("fail", &rules, "s@a").await;
}

#[tokio::test(start_paused = true)]
async fn resolution_of_a_moved_dangling_edge_drops_it_from_the_unit_that_wins() {
    let base = create_base("s@a") + &create_call("s", "s", "a");
    let left = create_symbols("other@b") + "MATCH (f:File {path: 'a'}) DETACH DELETE f;";
    let right = create_symbols("kept@b") + "MATCH ()-[call:Calls]->() SET call.file = 'b';";
    let rules = [
        resolve_file("a", "left"),
        resolve_file("b", "right"),
        resolve_edge("Calls", ["s", "s"], "left"),
    ];
    diverge(&base, &left, &right).await.assert_symbols("fail", &rules, "kept@b").await;
}

#[tokio::test(start_paused = true)]
async fn refusal_of_a_moved_dangling_edge_asks_for_no_resolution_that_it_has() {
    let base = create_base("s@a") + &create_call("s", "s", "a");
    let left = create_symbols("other@b") + "MATCH (f:File {path: 'a'}) DETACH DELETE f;";
    let right = "MATCH ()-[call:Calls]->() SET call.file = 'b';";
    let rules = [
        resolve_file("a", "left"),
        resolve_file("b", "right"),
        resolve_edge("Calls", ["s", "s"], "right"),
    ];
    diverge(&base, &left, right).await.assert_conflict("fail", &rules, "cannot be applied").await;
}
