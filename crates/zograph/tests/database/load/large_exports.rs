//! Exports of rows near the size limits.

use serde_json::json;
use zograph::limits::MAX_ROW_BYTES;
use zograph::load::{ExportRequest, Format, Input, LoadContent, LoadRequest, Source, WriteOptions};

use super::fixture::*;

/// Creates the table `Item` with one row of `value`, applies `mutations`, and loads its export.
async fn load_export(column_type: &str, value: serde_json::Value, mutations: serde_json::Value) {
    let database = Cluster::new(1).open_database().await;
    let columns = json!([{"name": "id", "type": "int64"}, {"name": "value", "type": column_type}]);
    let creation = json!([
        {"op": "create_table", "table": "Item", "kind": "node", "primary_key": "id", "columns": columns},
        {"op": "insert", "table": "Item", "row": {"id": 1, "value": value}},
    ]);
    commit_json(&database, creation).await.unwrap();
    let version = commit_json(&database, mutations).await.unwrap();
    for format in [Format::Jsonl, Format::Csv, Format::Parquet] {
        let export_table = async |version| {
            let options = WriteOptions { format, escape_formulas: false, exact_text: false };
            let (branch, table) = ("main".into(), "Item".into());
            let file = tempfile::NamedTempFile::new().unwrap();
            let request = ExportRequest { branch, version, table, options };
            database.export_table(request, Box::new(file.reopen().unwrap())).await.unwrap();
            file
        };
        let file = export_table(version).await;
        let deletion = json!([{"op": "delete", "table": "Item", "key": {"id": 1}}]);
        commit_json(&database, deletion).await.unwrap();
        let input = Input::new("export", Source::Path(file.path().into()));
        let content = LoadContent::Tables(vec![("Item".into(), input)], Default::default());
        let result = database.load(LoadRequest { content, ..Default::default() }).await;
        assert!(result.is_ok(), "expected that the export as {format:?} loads: {result:?}");
        let second = export_table(commit_json(&database, json!([])).await.unwrap()).await;
        let [expected, actual] = [file, second].map(|it| std::fs::read(it.path()).unwrap());
        assert!(matches!(format, Format::Parquet) || actual == expected, "{format:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_row_that_a_later_default_takes_past_the_limit_loads_from_its_export() {
    let column = json!({"name": "note", "type": "string", "default": "x".repeat(200)});
    let mutations = json!([{"op": "add_column", "table": "Item", "column": column}]);
    load_export("string", "x".repeat(MAX_ROW_BYTES - 100).into(), mutations).await;
}

#[tokio::test(start_paused = true)]
async fn a_long_list_of_dates_loads_from_its_export_as_text() {
    load_export("list<date>", json!(vec!["1970-01-02"; 700_000]), json!([])).await;
}

#[tokio::test(start_paused = true)]
async fn a_long_list_of_timestamps_loads_from_its_export_as_text() {
    let timestamps = vec!["1970-01-01T00:00:00.000001Z"; 500_000];
    load_export("list<timestamp>", json!(timestamps), json!([])).await;
}
