//! Loads on a branch that nobody else writes.

use std::collections::BTreeMap;

use serde_json::json;
use zograph::load::{
    DuplicatePolicy, ExportRequest, Format, Input, LoadContent, LoadMode, LoadOptions, LoadRequest,
    Source, WriteOptions,
};
use zograph::{Database, ErrorCode, Value};

use super::fixture::*;

async fn open_small_graph() -> Database {
    let database = Cluster::with_tables(1, true).await.open_database().await;
    let files = [("Imports", "from,to,size\na,b,1\n"), ("File", "path,size\nb,2\na,1\n")];
    database.load(create_request(&files, LoadOptions::default())).await.unwrap();
    database
}

fn select_mode(mode: LoadMode) -> LoadOptions {
    LoadOptions { mode, ..LoadOptions::default() }
}

#[tokio::test(start_paused = true)]
async fn unsorted_input_larger_than_memory_is_one_commit() {
    let cluster = Cluster::with_tables(2, true).await;
    let database = cluster.open_database().await;
    for on_duplicate in [DuplicatePolicy::First, DuplicatePolicy::Last] {
        let mut texts = [String::from("from,to,size\n"), String::from("from,to,size\n")];
        let mut expected = BTreeMap::new();
        for size in 0..70_000 {
            let key = format!("{:03},{:03}", cluster.draw_below(400), cluster.draw_below(400));
            let row = format!("{key},{size}");
            texts[size / 35_000] += &format!("{row}\n");
            if on_duplicate == DuplicatePolicy::Last || !expected.contains_key(&key) {
                expected.insert(key, row);
            }
        }
        let options = LoadOptions {
            mode: LoadMode::Replace,
            on_duplicate,
            create_missing_endpoints: true,
            ..LoadOptions::default()
        };
        let previous_version = get_snapshot(&database, None).await.version();

        let request = create_request(&[("Imports", &texts[0]), ("Imports", &texts[1])], options);
        let response = database.load(request).await.unwrap();

        assert_eq!(response.version, previous_version + 1);
        assert_eq!(response.tables.last().unwrap().row_count, expected.len() as u64);
        assert!(list_rows(&database, "Imports").await == Vec::from_iter(expected.into_values()));
        assert_eq!(list_rows(&database, "File").await.len(), 400);
    }
}

#[tokio::test(start_paused = true)]
async fn insert_finds_one_existing_key_among_dense_and_sparse_keys() {
    let database = Cluster::with_tables(3, false).await.open_database().await;
    let create_request = |numbers: Vec<i64>, mode| {
        let rows = numbers
            .into_iter()
            .map(|number| vec![format!("{number:06}").into(), Value::Int(number)]);
        let input = Input::new("rows", Source::Rows(Box::new(rows)));
        LoadRequest {
            content: LoadContent::Tables(vec![("File".into(), input)], select_mode(mode)),
            ..Default::default()
        }
    };
    database
        .load(create_request((0..60_000).map(|index| index * 2).collect(), LoadMode::Upsert))
        .await
        .unwrap();
    let absent =
        || (0..1_000).chain(30_000..30_700).chain(59_000..60_000).map(|index| index * 2 + 1);

    for existing in [0, 1_000, 40_000, 60_002, 61_200, 119_998] {
        let error = database
            .load(create_request(absent().chain([existing]).collect(), LoadMode::Insert))
            .await
            .unwrap_err();
        assert_error(&error, ErrorCode::Conflict, &["row 2701", &format!("{existing:06}")]);
    }
    database.load(create_request(absent().collect(), LoadMode::Insert)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn upsert_keeps_and_replace_removes_the_other_rows() {
    let database = open_small_graph().await;
    database
        .load(create_request(&[("File", "path,size\nb,5\nc,6\n")], LoadOptions::default()))
        .await
        .unwrap();
    assert_eq!(list_rows(&database, "File").await, ["a,1", "b,5", "c,6"]);

    let replace = select_mode(LoadMode::Replace);
    database.load(create_request(&[("File", "path\na\nb\n")], replace)).await.unwrap();
    assert_eq!(list_rows(&database, "File").await, ["a,0", "b,0"]);
    assert_eq!(list_rows(&database, "Imports").await, ["a,b,1"]);

    database
        .load(create_request(&[("File", "path\nz\n"), ("Imports", "from,to\n")], replace))
        .await
        .unwrap();
    assert_eq!(list_rows(&database, "File").await, ["z,0"]);
    assert!(list_rows(&database, "Imports").await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn a_refusal_names_the_file_line_and_key_and_commits_nothing() {
    use ErrorCode::{Conflict, ConstraintViolation, InvalidRequest, NotFound};
    use LoadMode::{Insert, Replace, Upsert};
    let database = open_small_graph().await;
    let version = get_snapshot(&database, None).await.version();
    let valid = ("File", "path\nx\n");
    let cases: [(_, _, _, &[&str]); 7] = [
        (
            ("File", "path\ny\nx\n"),
            Upsert,
            InvalidRequest,
            &["1.csv, line 3", "\"x\"", "0.csv, line 2"],
        ),
        (
            ("Imports", "from,to\na,x\nx,y\n"),
            Upsert,
            ConstraintViolation,
            &["1.csv, line 3", "\"y\""],
        ),
        (("Imports", "from,to\ny,x\n"), Upsert, ConstraintViolation, &["1.csv, line 2", "\"y\""]),
        (
            ("Imports", "from,to\nb,a\na,b\n"),
            Insert,
            Conflict,
            &["1.csv, line 3", "already exists"],
        ),
        (("File", "path\na\n"), Replace, ConstraintViolation, &["\"b\"", "\"Imports\""]),
        (("File", "path,size\ny,big\n"), Upsert, InvalidRequest, &["1.csv, line 2", "\"size\""]),
        (("Missing", "path\ny\n"), Upsert, NotFound, &["\"Missing\""]),
    ];
    for (file, mode, expected_code, expected_parts) in cases {
        let request = LoadRequest {
            write_id: Some("w".into()),
            ..create_request(&[valid, file], select_mode(mode))
        };
        assert_error(&database.load(request).await.unwrap_err(), expected_code, expected_parts);
        assert_eq!(get_snapshot(&database, None).await.version(), version);
    }
}

#[tokio::test(start_paused = true)]
async fn a_load_and_a_commit_reject_a_bad_value_with_the_same_words() {
    let database = open_small_graph().await;
    let upsert = json!([{"op": "upsert", "table": "File", "row": {"path": "a", "size": "1 KB"}}]);
    let commit_error = commit_json(&database, upsert).await.unwrap_err();
    let reason = &commit_error.message[commit_error.message.find("column").unwrap()..];
    for text in ["path,size\na,1 KB\n", "\n{\"path\": \"a\", \"size\": \"1 KB\"}"] {
        let error = database
            .load(create_request(&[("File", text)], LoadOptions::default()))
            .await
            .unwrap_err();
        assert_error(&error, commit_error.code, &["line 2", reason]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_id_replays_the_same_load_and_refuses_another() {
    let database = open_small_graph().await;
    let load = |text, mode| {
        database.load(LoadRequest {
            write_id: Some("w".into()),
            ..create_request(&[("File", text)], select_mode(mode))
        })
    };
    let first = load("path\nc\n", LoadMode::Insert).await.unwrap();
    let second = load("path\nc\n", LoadMode::Insert).await.unwrap();
    assert_eq!((first.replayed, second.replayed), (false, true));
    assert_eq!((first.version, first.tables), (second.version, second.tables));
    assert_eq!(
        load("path\nd\n", LoadMode::Insert).await.unwrap_err().code,
        ErrorCode::WriteIdReused
    );
    assert_eq!(
        load("path\nc\n", LoadMode::Upsert).await.unwrap_err().code,
        ErrorCode::WriteIdReused
    );
}

#[tokio::test(start_paused = true)]
async fn an_export_of_an_earlier_version_restores_it() {
    let database = open_small_graph().await;
    let snapshot = get_snapshot(&database, None).await;
    let directory = tempfile::tempdir().unwrap();
    for format in [Format::Csv, Format::Jsonl, Format::Parquet] {
        let mutations = json!([
            {"op": "delete", "table": "File", "key": {"path": "a"}, "detach": true},
            {"op": "upsert", "table": "File", "row": {"path": "c"}},
        ]);
        commit_json(&database, mutations).await.unwrap();
        let mut inputs = Vec::new();
        for table in ["File", "Imports"].map(str::to_owned) {
            let (path, options) = (directory.path().join(&table), WriteOptions::from(format));
            let request = ExportRequest {
                branch: "main".into(),
                version: snapshot.version(),
                table: table.clone(),
                options,
            };
            database.export_table(request, std::fs::File::create(&path).unwrap()).await.unwrap();
            inputs.push((table, Input::from_path(path)));
        }
        let content = LoadContent::Tables(inputs, select_mode(LoadMode::Replace));
        database.load(LoadRequest { content, ..LoadRequest::default() }).await.unwrap();
        let restored = read_checked_tables(&get_snapshot(&database, None).await).await;
        assert_eq!(restored, read_checked_tables(&snapshot).await);
    }
}
