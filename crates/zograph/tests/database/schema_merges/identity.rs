//! Merges, reverts, restores and guards identify tables and columns by identity, not by name.

use serde_json::{Value as Json, json};
use zograph::{ErrorCode, Result, query::QueryRequest};

use crate::harness::*;

impl Harness {
    /// Runs the statements of `script`, each as one commit, and returns the last version.
    pub(super) async fn run_script(&self, branch: &str, script: &str) -> u64 {
        let mut version = 0;
        for text in script.split(';').filter(|text| !text.trim().is_empty()) {
            let request = QueryRequest { branch: branch.to_owned(), ..QueryRequest::new(text) };
            let response = self.database.query(request).await;
            version = response.unwrap_or_else(|error| panic!("{text}: {error}")).version;
        }
        version
    }

    /// Returns the rows of every table that has any, by table name.
    pub(super) async fn dump_tables(&self, branch: &str) -> Json {
        let mut tables = json!({});
        for ((table, _), row) in self.dump(branch, None).await {
            let rows = tables[&table].as_array().cloned().unwrap_or_default();
            tables[&table] = [rows, vec![row]].concat().into();
        }
        tables
    }

    pub(super) async fn revert(&self, version: u64, on_conflict: &str) -> Result<u64> {
        let request = parse(json!({"version": version, "on_conflict": on_conflict}));
        Ok(self.database.revert_commit(request).await?.write.version)
    }

    /// Merges `right` and `left` in each direction, on forks, with `winner` winning every conflict.
    async fn merge_both_ways(&self, winner: Option<&str>) -> [Result<Json>; 2] {
        let merge = async |source: &str, target: &str| {
            let fork = self.database.generate_write_id();
            self.fork(&fork, target).await;
            let policy = winner.map_or("fail", |it| if it == source { "source" } else { "target" });
            self.merge(source, &fork, policy).await?;
            Ok(self.dump_tables(&fork).await)
        };
        [merge("left", "right").await, merge("right", "left").await]
    }

    pub(super) async fn assert_merged(&self, winner: Option<&str>, expected: Json) {
        for result in self.merge_both_ways(winner).await {
            assert_eq!(result.unwrap(), expected, "winner {winner:?}");
        }
    }

    pub(super) async fn assert_refused(&self, winners: &[Option<&str>], message_part: &str) {
        for winner in winners {
            for result in self.merge_both_ways(*winner).await {
                let error = assert_error(result, ErrorCode::Conflict, message_part);
                assert_eq!(error.get_details()["conflicts"][0]["kind"], "schema");
            }
        }
    }
}

pub(super) const EVERY_WINNER: [Option<&str>; 3] = [None, Some("left"), Some("right")];
const PART: &str =
    "CREATE NODE TABLE Part(id INT64 PRIMARY KEY); CREATE (:Part {id: 1}), (:Part {id: 2})";
const ADD_STOCK: &str = "ALTER TABLE Part ADD stock INT64";

/// Runs `base` on `main`, and the other scripts on its forks `left` and `right`.
pub(super) async fn diverge(base: &str, left: &str, right: &str) -> Harness {
    let harness = Harness::create(1).await;
    harness.run_script("main", base).await;
    for (branch, script) in [("left", left), ("right", right)] {
        harness.fork(branch, "main").await;
        harness.run_script(branch, script).await;
    }
    harness
}

/// Returns a script that replaces the table `name` by one built under a temporary name.
fn stage_table(name: &str, key: i64) -> String {
    format!(
        "CREATE NODE TABLE Staging(id INT64 PRIMARY KEY); CREATE (:Staging {{id: {key}}});
         DROP TABLE IF EXISTS {name}; ALTER TABLE Staging RENAME TO {name};"
    )
}

/// Returns a script that replaces the column `name` of `Part` by one built under a temporary name.
fn stage_column(name: &str, key: i64, value: i64) -> String {
    format!(
        "ALTER TABLE Part ADD staging INT64; MATCH (p:Part {{id: {key}}}) SET p.staging = {value};
         ALTER TABLE Part DROP IF EXISTS {name}; ALTER TABLE Part RENAME staging TO {name};"
    )
}

fn set_stock(key: i64, value: i64) -> String {
    format!("MATCH (p:Part {{id: {key}}}) SET p.stock = {value};")
}

fn list_stocks(stocks: Json) -> Json {
    let rows = stocks.as_array().unwrap().iter().zip(1..);
    json!({"Part": rows.map(|(stock, id)| json!({"id": id, "stock": stock})).collect::<Json>()})
}

#[tokio::test(start_paused = true)]
async fn objects_built_under_one_temporary_name_stay_separate() {
    let [left, right] = [("Customer", "cost", 1), ("Invoice", "mass", 2)]
        .map(|(table, column, key)| stage_table(table, key) + &stage_column(column, key, 7));
    let harness = diverge(PART, &left, &right).await;
    let expected = json!({"Customer": [{"id": 1}], "Invoice": [{"id": 2}], "Part": [
        {"id": 1, "cost": 7, "mass": null}, {"id": 2, "cost": null, "mass": 7}]});
    for winner in EVERY_WINNER {
        harness.assert_merged(winner, expected.clone()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn rows_never_move_into_a_rebuilt_table() {
    let rebuild = stage_table("Author", 1) + &stage_table("Book", 2);
    let harness = diverge(&rebuild, &rebuild, "CREATE (:Author {id: 7})").await;
    harness.assert_refused(&[None], "dropped on one side").await;
    harness.assert_refused(&[Some("right")], "names different definitions").await;
    harness.assert_merged(Some("left"), json!({"Author": [{"id": 1}], "Book": [{"id": 2}]})).await;
}

#[tokio::test(start_paused = true)]
async fn rename_conflicts_with_drop_and_create() {
    let create = "CREATE NODE TABLE Log(id INT64 PRIMARY KEY);";
    let (base, right) = (
        format!("{create} CREATE (:Log {{id: 1}})"),
        format!("DROP TABLE Log; {create} CREATE (:Log {{id: 2}})"),
    );
    let harness = diverge(&base, "ALTER TABLE Log RENAME TO Archive", &right).await;
    harness.assert_refused(&[None], "dropped on one side").await;
    harness.assert_merged(Some("left"), json!({"Archive": [{"id": 1}], "Log": [{"id": 2}]})).await;
    harness.assert_merged(Some("right"), json!({"Log": [{"id": 2}]})).await;
}

#[tokio::test(start_paused = true)]
async fn revert_and_restore_keep_rebuilt_objects_apart() {
    let harness = Harness::create(1).await;
    let script = format!("{PART}; {}{}", stage_table("Author", 1), stage_column("stock", 1, 5));
    let first_version = harness.run_script("main", &script).await;
    let first_tables = harness.dump_tables("main").await;
    let insert_version = harness.run_script("main", "CREATE (:Author {id: 7})").await;
    let update_version = harness.run_script("main", &set_stock(2, 6)).await;
    let table_drop_version = harness.run_script("main", "DROP TABLE Author").await;
    let column_drop_version = harness.run_script("main", "ALTER TABLE Part DROP stock").await;
    let script = stage_table("Author", 7) + &stage_table("Book", 7) + &stage_column("stock", 2, 6);
    harness.run_script("main", &script).await;
    let tables = harness.dump_tables("main").await;
    for version in [insert_version, update_version] {
        assert_error(harness.revert(version, "fail").await, ErrorCode::Conflict, "dropped on one");
        harness.revert(version, "target").await.unwrap();
    }
    for version in [table_drop_version, column_drop_version] {
        assert_error(
            harness.revert(version, "source").await,
            ErrorCode::Conflict,
            "names different",
        );
    }
    assert_eq!(harness.dump_tables("main").await, tables);

    harness.fork("side", "main").await;
    harness.run_script("side", "CREATE (:Book {id: 8})").await;
    harness.database.restore_version(parse(json!({"version": first_version}))).await.unwrap();
    assert_error(harness.merge("side", "main", "fail").await, ErrorCode::Conflict, "\"Book\"");
    assert_eq!(harness.dump_tables("main").await, first_tables);
}

#[tokio::test(start_paused = true)]
async fn column_added_on_both_sides_is_one_however_it_got_its_name() {
    for left in [
        ADD_STOCK.to_owned(),
        "ALTER TABLE Part ADD stok INT64; ALTER TABLE Part RENAME stok TO stock".to_owned(),
        format!("{ADD_STOCK}; {} ALTER TABLE Part DROP stock; {ADD_STOCK}", set_stock(2, 9)),
    ] {
        let right = format!("{ADD_STOCK}; {} CREATE INDEX ON Part(stock)", set_stock(2, 5));
        let harness = diverge(PART, &format!("{left}; {}", set_stock(1, 4)), &right).await;
        harness.assert_merged(None, list_stocks(json!([4, 5]))).await;
    }
}

#[tokio::test(start_paused = true)]
async fn unified_objects_stay_one_in_repeated_and_criss_cross_merges() {
    let create = |key| {
        format!(
            "CREATE NODE TABLE Part(id INT64 PRIMARY KEY, stock INT64); CREATE INDEX ON Part(stock);
             CREATE REL TABLE Fits(FROM Part TO Part, gap INT64);
             CREATE (p:Part {{id: {key}, stock: {key}}})-[:Fits {{gap: {key}}}]->(p)"
        )
    };
    for is_criss_cross in [false, true] {
        let harness = diverge("", &create(1), &create(2)).await;
        for round in 1..=3 {
            harness.fork(&format!("old left {round}"), "left").await;
            harness.merge("right", "left", "fail").await.unwrap();
            let source = if is_criss_cross { &format!("old left {round}") } else { "left" };
            harness.merge(source, "right", "fail").await.unwrap();
            assert_eq!(harness.dump_tables("left").await, harness.dump_tables("right").await);
            // Each side changes the row that the other inserted.
            harness.run_script("left", &set_stock(2, 20 + round)).await;
            harness.run_script("right", &set_stock(1, 10 + round)).await;
        }
        harness.run_script("left", "ALTER TABLE Part RENAME stock TO count").await;
        let script = "MATCH ()-[f:Fits {gap: 1}]->() DELETE f; ALTER TABLE Part RENAME TO Piece";
        harness.run_script("right", script).await;
        let changes = harness
            .diff(json!({"from_branch": "left", "to_branch": "right", "merge_base": true}))
            .await;
        let changes: Vec<_> = changes.iter().map(|it| json!([it["table"], it["after"]])).collect();
        assert_eq!(changes, [json!(["Fits", null]), json!(["Piece", {"id": 1, "stock": 13}])]);
        let expected = json!({"Fits": [{"from": 2, "to": 2, "gap": 2}],
            "Piece": [{"id": 1, "count": 13}, {"id": 2, "count": 23}]});
        harness.assert_merged(None, expected).await;
    }
}

#[tokio::test(start_paused = true)]
async fn large_merge_translates_the_rows_of_a_unified_table() {
    let create = "CREATE NODE TABLE Part(id INT64 PRIMARY KEY, stock INT64);";
    let left = format!("{create} UNWIND range(2, 5200) AS i CREATE (:Part {{id: i, stock: i}})");
    let right = format!("{create} CREATE (:Part {{id: 1, stock: 1}}); CREATE INDEX ON Part(stock)");
    let harness = diverge("", &left, &right).await;
    let rows = harness.merge_both_ways(None).await.map(|tables| tables.unwrap()["Part"].take());
    for rows in rows.iter().map(|rows| rows.as_array().unwrap()) {
        assert_eq!(rows.len(), 5_200);
        assert!(rows.iter().all(|row| row["id"] == row["stock"]));
    }
}

#[tokio::test(start_paused = true)]
async fn incompatible_definitions_of_one_name_are_always_refused() {
    let create = |key| format!("CREATE NODE TABLE T({key} PRIMARY KEY)");
    for (left, right) in [
        (create("id INT64"), create("id STRING")),
        (create("id INT64"), create("key INT64")),
        (ADD_STOCK.to_owned(), "ALTER TABLE Part ADD stock STRING".to_owned()),
        ("ALTER TABLE Part RENAME TO T".to_owned(), create("id INT64")),
    ] {
        diverge(PART, &left, &right).await.assert_refused(&EVERY_WINNER, "names different").await;
    }
}

#[tokio::test(start_paused = true)]
async fn objects_unified_on_one_side_and_separate_on_the_other_are_refused() {
    let harness = diverge(PART, ADD_STOCK, ADD_STOCK).await;
    harness.fork("old left", "left").await;
    harness.merge("right", "left", "fail").await.unwrap();
    harness.run_script("right", "ALTER TABLE Part RENAME stock TO count").await;
    harness.merge("old left", "right", "fail").await.unwrap();
    harness.assert_refused(&EVERY_WINNER, "drop one").await;
    harness.run_script("right", &format!("ALTER TABLE Part DROP count; {}", set_stock(1, 3))).await;
    harness.assert_merged(None, list_stocks(json!([3, null]))).await;
}

#[tokio::test(start_paused = true)]
async fn old_rows_take_the_default_of_the_winning_side() {
    let base = format!("{PART}; CREATE (:Part {{id: 3}}), (:Part {{id: 5}})");
    let left =
        format!("{ADD_STOCK} DEFAULT 1; {} MATCH (p:Part {{id: 5}}) DELETE p", set_stock(2, 7));
    for (default, value) in [("DEFAULT 2", json!(2)), ("", Json::Null)] {
        let right = format!("{ADD_STOCK} {default}; {} CREATE (:Part {{id: 4}})", set_stock(3, 1));
        let harness = diverge(&base, &left, &right).await;
        harness.assert_refused(&[None], "different definitions").await;
        harness.assert_merged(Some("left"), list_stocks(json!([1, 7, 1, value]))).await;
        harness.assert_merged(Some("right"), list_stocks(json!([value, 7, 1, value]))).await;
    }
}

const LINK: &str = "CREATE NODE TABLE A(id INT64 PRIMARY KEY); CREATE NODE TABLE B(id INT64 PRIMARY KEY);
    CREATE REL TABLE Link(FROM A TO A, cost INT64); CREATE (a:A {id: 1})-[:Link]->(a), (:B {id: 1})";
const ADD_PAIR: &str =
    "ALTER TABLE Link ADD FROM A TO B; MATCH (a:A), (b:B) CREATE (a)-[:Link]->(b)";

#[tokio::test(start_paused = true)]
async fn new_endpoint_pair_conflicts_with_a_change_of_its_type() {
    for change in ["RENAME TO Tie", "RENAME cost TO price", "ADD level INT64", "DROP cost"] {
        let statement = format!("ALTER TABLE Link {change}");
        let harness = diverge(LINK, ADD_PAIR, &statement).await;
        harness.assert_refused(&EVERY_WINNER, "new endpoint pair").await;
        harness.run_script("left", &statement).await;
        harness.assert_merged(None, harness.dump_tables("left").await).await;
    }
    let harness = diverge(LINK, ADD_PAIR, "DROP TABLE Link").await;
    harness.assert_refused(&[None], "dropped on one side").await;
    for winner in ["left", "right"] {
        harness.assert_merged(Some(winner), harness.dump_tables(winner).await).await;
    }
    let right = "ALTER TABLE B RENAME TO C; ALTER TABLE Link ADD FROM A TO C";
    diverge(LINK, ADD_PAIR, right).await.assert_refused(&EVERY_WINNER, "another name").await;
    let harness = diverge(LINK, ADD_PAIR, ADD_PAIR).await;
    harness.assert_merged(None, harness.dump_tables("left").await).await;
}

#[tokio::test(start_paused = true)]
async fn unchanged_since_fails_once_a_name_denotes_another_object() {
    let setup = format!(
        "{PART}; {ADD_STOCK}; ALTER TABLE Part ADD spare INT64;
         CREATE NODE TABLE Staging(id INT64 PRIMARY KEY); CREATE (:Staging {{id: 1}})"
    );
    let swap = "ALTER TABLE Part RENAME TO Old; ALTER TABLE Staging RENAME TO Part";
    let readd = format!("ALTER TABLE Part DROP stock; {ADD_STOCK}");
    for (script, table, holds) in [
        ("DROP TABLE Part; ALTER TABLE Staging RENAME TO Part", "Part", false),
        (swap, "Part", false),
        (&readd, "Part", false),
        (
            "ALTER TABLE Part RENAME stock TO old; ALTER TABLE Part RENAME spare TO stock",
            "Part",
            false,
        ),
        (swap, "Old", true),
        ("ALTER TABLE Part DROP stock; ALTER TABLE Part RENAME spare TO count", "Part", true),
        ("ALTER TABLE Part ADD mass INT64; DROP TABLE Staging", "Part", true),
    ] {
        let harness = Harness::create(1).await;
        let check_guard = async |table: &str, version: u64| {
            let guard = json!({"table": table, "key": {"id": 1}, "unchanged_since": version});
            let request = parse(json!({"preconditions": [guard], "mutations": []}));
            let result = harness.database.commit(request).await;
            result.map_err(|error| assert_eq!(error.code, ErrorCode::Conflict, "{error}")).is_ok()
        };
        let old_version = harness.run_script("main", &setup).await;
        let new_version = harness.run_script("main", script).await;
        assert_eq!(check_guard(table, old_version).await, holds, "{script}");
        assert!(check_guard(table, new_version).await, "{script}");
        // The restore changes the meaning of the same names again.
        harness.database.restore_version(parse(json!({"version": old_version}))).await.unwrap();
        if table == "Part" {
            assert_eq!(check_guard(table, new_version).await, holds, "restore after {script}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn cursor_keeps_its_table_across_a_swap() {
    let harness = Harness::create(1).await;
    harness.run_script("main", PART).await;
    let read_page = async |cursor: &Json| {
        let scan = json!({"op": "scan", "table": "Part", "limit": 1, "cursor": cursor});
        harness.read(json!({"requests": [scan]})).await.unwrap()["results"][0].take()
    };
    let cursor = read_page(&Json::Null).await["next_cursor"].take();
    harness.run_script("main", &stage_table("Part", 9)).await;
    assert_eq!(read_page(&cursor).await["rows"], json!([{"id": 2}]));
}

#[tokio::test(start_paused = true)]
async fn a_column_whose_drop_was_overruled_brings_its_values_into_a_new_column_of_its_name() {
    let harness = Harness::create(1).await;
    harness.commit("main", json!([upsert_file("a", 1), upsert_file("b", 2)])).await;
    for branch in ["keeper", "pr"] {
        harness.fork(branch, "main").await;
    }
    harness.commit("main", json!([{"op": "drop_column", "table": "File", "column": "size"}])).await;
    harness.commit("keeper", json!([upsert_file("b", 3)])).await;
    harness.merge("main", "keeper", "target").await.unwrap();
    harness.merge("keeper", "pr", "fail").await.unwrap();
    let column = json!({"name": "size", "type": "int64", "nullable": true});
    harness.commit("main", json!([{"op": "add_column", "table": "File", "column": column}])).await;
    harness.merge("pr", "main", "fail").await.unwrap();
    assert_eq!(harness.dump("main", None).await, harness.dump("pr", None).await);
}
