//! What diffs, the change feed and row histories list when a schema change alters visible values.

use serde_json::{Value as Json, json};

use crate::harness::*;

fn drop_size() -> Json {
    json!({"op": "drop_column", "table": "File", "column": "size"})
}

fn add_column(name: &str, column_type: &str) -> Json {
    json!({"op": "add_column", "table": "File", "column": {"name": name, "type": column_type, "nullable": true}})
}

fn rename_column(name: &str, new_name: &str) -> Json {
    json!({"op": "rename_column", "table": "File", "column": name, "new_name": new_name})
}

fn create_files(name: &str) -> Json {
    json!({"op": "create_table", "table": name, "kind": "node", "primary_key": "path", "columns": [
        {"name": "path", "type": "string"}, {"name": "size", "type": "int64", "nullable": true}]})
}

/// Creates a database whose file `a` has the size 1, and whose file `b` has none.
async fn create_harness() -> (Harness, u64) {
    let harness = Harness::create(1).await;
    let drop_imports = json!({"op": "drop_table", "table": "Imports"});
    let mutations =
        json!([drop_imports, upsert_file("a", 1), upsert("File", json!({"path": "b"}))]);
    let version = harness.commit("main", mutations).await;
    (harness, version)
}

fn list_sizes(changes: &Json) -> Json {
    let changes = changes.as_array().unwrap().iter();
    changes.map(|change| json!([change["before"]["size"], change["after"]["size"]])).collect()
}

/// Checks that the diff, the feed and the history of `a` all show the latest commit as `expected`.
async fn assert_latest_size_change(harness: &Harness, expected: Json) {
    let database = &harness.database;
    let request = parse(json!({"table": "File", "key": {"path": "a"}, "limit": 1}));
    let history = to_json(database.get_row_history(request).await.unwrap());
    let version = database.list_tables(parse(json!({}))).await.unwrap().version;
    assert_eq!(history["changes"][0]["version"], version);
    let diff = harness.diff(json!({"from_version": version - 1, "table": "File"})).await.into();
    let mut feed =
        database.get_changes(parse(json!({"after_version": version - 1}))).await.unwrap();
    feed.changes.retain(|change| change.table == "File");
    for changes in [&history["changes"], &diff, &to_json(feed.changes)] {
        assert_eq!(list_sizes(changes), json!([expected]));
    }
}

#[tokio::test(start_paused = true)]
async fn values_that_a_new_column_of_the_same_name_erases_are_listed() {
    let swap =
        [("size", "old"), ("new", "size"), ("old", "new")].map(|it| rename_column(it.0, it.1));
    for mutations in [
        json!([drop_size(), add_column("size", "int64")]),
        json!([drop_size(), add_column("size", "string")]),
        json!([add_column("new", "int64"), drop_size(), rename_column("new", "size")]),
        json!([add_column("new", "int64"), swap[0], swap[1], swap[2]]),
    ] {
        let (harness, _) = create_harness().await;
        harness.commit("main", mutations).await;
        assert_latest_size_change(&harness, json!([1, null])).await;
    }
}

#[tokio::test(start_paused = true)]
async fn values_that_a_revert_or_restore_brings_back_are_listed() {
    for is_revert in [false, true] {
        let (harness, version) = create_harness().await;
        harness.commit("main", json!([drop_size()])).await;
        if is_revert {
            harness.database.revert_commit(parse(json!({"version": version + 1}))).await.unwrap();
        } else {
            harness.database.restore_version(parse(json!({"version": version}))).await.unwrap();
        }
        assert_latest_size_change(&harness, json!([null, 1])).await;
    }
}

#[tokio::test(start_paused = true)]
async fn table_that_takes_the_name_of_a_dropped_one_is_compared_with_it() {
    let (harness, _) = create_harness().await;
    let rows =
        [json!({"path": "a", "size": 2}), json!({"path": "b"})].map(|row| upsert("New", row));
    harness.commit("main", json!([create_files("New"), rows[0], rows[1]])).await;
    let rename = json!({"op": "rename_table", "table": "New", "new_name": "File"});
    harness.commit("main", json!([{"op": "drop_table", "table": "File"}, rename])).await;
    assert_latest_size_change(&harness, json!([1, 2])).await;
}

#[tokio::test(start_paused = true)]
async fn history_continues_in_a_dropped_table_of_the_same_name() {
    let (harness, _) = create_harness().await;
    for mutation in
        [json!({"op": "drop_table", "table": "File"}), create_files("File"), upsert_file("a", 2)]
    {
        harness.commit("main", json!([mutation])).await;
    }
    let request = parse(json!({"table": "File", "key": {"path": "a"}}));
    let history = to_json(harness.database.get_row_history(request).await.unwrap());
    assert_eq!(list_sizes(&history["changes"]), json!([[null, 2], [1, null], [null, 1]]));
}

#[tokio::test(start_paused = true)]
async fn renamed_column_and_new_index_are_reported_without_rows() {
    let (harness, version) = create_harness().await;
    harness.commit("main", json!([rename_column("size", "bytes")])).await;
    harness.create_index("main", "File", "owner").await.unwrap();
    let diff =
        to_json(harness.database.get_diff(parse(json!({"from_version": version}))).await.unwrap());
    assert_eq!(diff["changes"], json!([]));
    assert_eq!(diff["schema_changes"][0]["renamed_columns"], json!({"size": "bytes"}));
    let index = json!({"name": "owner", "columns": ["owner"], "state": "ready"});
    assert_eq!(diff["index_changes"], json!([{"table": "File", "before": null, "after": index}]));
}

#[tokio::test(start_paused = true)]
async fn computed_and_parsed_nan_are_one_value() {
    let (harness, _) = create_harness().await;
    harness
        .commit("main", json!([add_column("x", "float64"), add_column("xs", "list<float64>")]))
        .await;
    let parsed = json!({"x": "NaN", "xs": ["NaN"]});
    // One of the two has the sign bit on any processor.
    for (branch, nan) in [("a", "(0.0 / 0.0)"), ("b", "-(0.0 / 0.0)")] {
        harness.fork(branch, "main").await;
        let query = format!("MATCH (f:File {{path: 'a'}}) SET f.x = {nan}, f.xs = [{nan}]");
        harness.database.query(parse(json!({"branch": branch, "query": query}))).await.unwrap();
    }
    harness.commit("main", json!([update_file("a", parsed.clone())])).await;
    for branch in ["a", "b"] {
        assert_eq!(
            harness.diff(json!({"from_branch": "main", "to_branch": branch})).await,
            [Json::Null; 0]
        );
        let guard = json!({"table": "File", "key": {"path": "a"}, "equals": parsed});
        let request = json!({"branch": branch, "preconditions": [guard], "mutations": [upsert_file(branch, 5)]});
        harness.merge(branch, "main", "fail").await.unwrap();
        harness.database.commit(parse(request)).await.unwrap();
    }
}

/// Returns the row changes and the commits of `main`'s whole feed.
async fn read_feed(
    harness: &Harness,
    table: Option<&str>,
    limit: usize,
) -> [Vec<serde_json::Value>; 2] {
    let (mut changes, mut commits, mut cursor) = (Vec::new(), Vec::new(), None);
    loop {
        let request = parse(json!({"table": table, "limit": limit, "cursor": cursor}));
        let page = harness.database.get_changes(request).await.unwrap();
        changes.extend(page.changes.iter().map(to_json));
        commits.extend(page.commits.iter().map(to_json));
        if cursor.replace(page.next_cursor.clone()) == Some(page.next_cursor) {
            return [changes, commits];
        }
    }
}

#[tokio::test(start_paused = true)]
async fn feed_of_one_table_equals_the_filtered_feed() {
    let harness = Harness::create(1).await;
    harness.commit("main", upsert_files("a", 5, 1)).await;
    let mutations =
        json!([upsert_file("b", 1), upsert_import("b", "a000000"), upsert_import("b", "b")]);
    harness.commit("main", mutations).await;
    harness.commit("main", json!([delete_file("a000000")])).await;
    harness.database.restore_version(parse(json!({"version": 4}))).await.unwrap();
    let all = read_feed(&harness, None, 1000).await;
    for (table, limit) in [("File", 1), ("File", 1000), ("Imports", 1), ("Imports", 3)] {
        let [mut changes, mut commits] = all.clone();
        changes.retain(|change| change["table"] == table);
        for commit in &mut commits {
            commit["schema_changes"].as_array_mut().unwrap().retain(|it| it["table"] == table);
        }
        assert!(changes.len() > 3);
        assert_eq!(read_feed(&harness, Some(table), limit).await, [changes, commits]);
    }

    let get_changes = async |request| harness.database.get_changes(parse(request)).await;
    harness.commit("main", json!([{"op": "drop_table", "table": "Imports"}])).await;
    let page = get_changes(json!({"table": "Imports", "after_version": 6})).await.unwrap();
    assert_eq!((page.changes.len(), page.commits[0].schema_changes.len()), (2, 1));
    assert_error(get_changes(json!({"table": "Flie"})).await, zograph::ErrorCode::NotFound, "Flie");
    let unfiltered = get_changes(json!({"cursor": page.next_cursor})).await;
    assert_error(unfiltered, zograph::ErrorCode::InvalidRequest, "cursor");
}

#[tokio::test(start_paused = true)]
async fn history_of_a_new_table_omits_a_table_that_was_renamed_from_its_name() {
    let (harness, _) = create_harness().await;
    let drop = json!({"op": "drop_table", "table": "File"});
    for mutations in [
        json!([drop, create_files("File"), upsert_file("a", 2), upsert_file("new", 3)]),
        json!([{"op": "rename_table", "table": "File", "new_name": "Archive"}]),
        json!([create_files("File")]),
    ] {
        harness.commit("main", mutations).await;
    }
    for (path, expected) in [("a", json!([[1, null], [null, 1]])), ("new", json!([]))] {
        let request = parse(json!({"table": "File", "key": {"path": path}}));
        let history = to_json(harness.database.get_row_history(request).await.unwrap());
        assert_eq!(list_sizes(&history["changes"]), expected);
    }
}

#[tokio::test(start_paused = true)]
async fn history_continues_under_the_name_with_which_its_table_was_created() {
    for (first_name, last_name, expected) in
        [("File", "Other", json!([[1, null], [null, 1]])), ("Other", "File", json!([]))]
    {
        let (harness, _) = create_harness().await;
        for mutation in [
            json!({"op": "drop_table", "table": "File"}),
            create_files(first_name),
            json!({"op": "rename_table", "table": first_name, "new_name": last_name}),
        ] {
            harness.commit("main", json!([mutation])).await;
        }
        let request = parse(json!({"table": last_name, "key": {"path": "a"}}));
        let history = to_json(harness.database.get_row_history(request).await.unwrap());
        assert_eq!(list_sizes(&history["changes"]), expected, "{first_name}");
    }
}
