//! Imports of SCIP indexes.

use protobuf::Message;
use scip::types::{Document, Index, Metadata, Occurrence, Relationship, SymbolInformation};
use serde_json::json;
use zograph::load::{LoadContent, LoadRequest, LoadResponse, ScipOptions, UploadedInput};
use zograph::{Database, ErrorCode, Result};

use super::fixture::*;
use crate::harness::parse;

pub(crate) fn format_symbol(descriptors: &str) -> String {
    format!("s m p 1.0 {descriptors}")
}

pub(crate) fn create_reference(descriptors: &str, line: i32) -> Occurrence {
    Occurrence { symbol: format_symbol(descriptors), range: vec![line, 4, 8], ..Default::default() }
}

pub(crate) fn create_definition(descriptors: &str, line: i32, end_line: i32) -> Occurrence {
    Occurrence {
        symbol_roles: 1,
        enclosing_range: vec![line, 0, end_line, 99],
        ..create_reference(descriptors, line)
    }
}

pub(crate) fn create_document(path: &str, occurrences: Vec<Occurrence>) -> Document {
    Document { relative_path: path.into(), occurrences, ..Default::default() }
}

pub(super) fn encode_index(documents: Vec<Document>) -> Vec<u8> {
    let metadata = Metadata { project_root: "file:///src/repo/".into(), ..Default::default() };
    let index = Index { metadata: Some(metadata).into(), documents, ..Default::default() };
    index.write_to_bytes().unwrap()
}

pub(crate) fn create_import(documents: Vec<Document>, options: ScipOptions) -> LoadRequest {
    let content = LoadContent::Scip(create_input("index.scip", encode_index(documents)), options);
    LoadRequest { content, resources: limit_resources(), ..Default::default() }
}

pub(crate) async fn import_documents(
    database: &Database,
    documents: Vec<Document>,
    prune: bool,
) -> Result<LoadResponse> {
    database.load(create_import(documents, ScipOptions { prune, ..Default::default() })).await
}

/// Adds so many empty files that the import is a job.
pub(crate) fn enlarge_index(mut documents: Vec<Document>) -> Vec<Document> {
    documents.extend((0..65).map(|index| create_document(&format!("empty/{index}.py"), vec![])));
    documents
}

fn list_changes(response: &LoadResponse) -> Vec<(&str, u64, u64)> {
    response
        .tables
        .iter()
        .map(|table| (&*table.table, table.row_count, table.deleted_row_count))
        .collect()
}

#[tokio::test(start_paused = true)]
async fn an_index_maps_to_the_documented_rows() {
    let database = Cluster::new(1).open_database().await;
    let local = Occurrence { symbol: "local 1".into(), ..create_reference("", 3) };
    let occurrences = vec![
        create_reference("g().", 6),
        create_definition("A#", 1, 7),
        create_definition("A#f().", 2, 4),
        create_reference("g().", 3),
        create_reference("g().", 4),
        create_reference("g().", 9),
        local,
    ];
    let base =
        Relationship { symbol: format_symbol("B#"), is_implementation: true, ..Default::default() };
    let (symbol, documentation) = (format_symbol("A#"), vec!["Text".into()]);
    let symbols = vec![SymbolInformation {
        symbol,
        documentation,
        relationships: vec![base],
        ..Default::default()
    }];
    let document = Document { symbols, ..create_document("a.py", occurrences) };

    import_documents(&database, vec![document], false).await.unwrap();

    let expected: [(&str, &[&str]); 6] = [
        (
            "Symbol",
            &[
                "s m p A#,A,type,p",
                "s m p A#f().,f,method,p",
                "s m p B#,B,type,p",
                "s m p g().,g,method,p",
                "zograph . ./repo `a.py`/,a.py,namespace,./repo",
            ],
        ),
        (
            "Defines",
            &[
                "repo/a.py,s m p A#,0,1,4,1,8,1,1,7,null,null,Text",
                "repo/a.py,s m p A#f().,0,2,4,2,8,1,2,4,null,null,null",
            ],
        ),
        (
            "References",
            &[
                "repo/a.py,s m p g().,0,3,4,3,8,0",
                "repo/a.py,s m p g().,1,4,4,4,8,0",
                "repo/a.py,s m p g().,2,6,4,6,8,0",
                "repo/a.py,s m p g().,3,9,4,9,8,0",
            ],
        ),
        (
            "Calls",
            &[
                "s m p A#,s m p g().,repo/a.py,1",
                "s m p A#f().,s m p g().,repo/a.py,2",
                "zograph . ./repo `a.py`/,s m p g().,repo/a.py,1",
            ],
        ),
        ("Contains", &["s m p A#,s m p A#f().,repo/a.py"]),
        ("Implements", &["s m p A#,s m p B#,repo/a.py"]),
    ];
    for (table, expected_rows) in expected {
        assert_eq!(list_rows(&database, table).await, expected_rows);
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_import_writes_only_the_difference() {
    let database = Cluster::new(2).open_database().await;
    let library = |name| {
        create_document(
            "a.py",
            vec![create_definition("f().", 0, 1), create_definition(name, 2, 3)],
        )
    };
    let user = create_document("b.py", vec![create_reference("old().", 0)]);
    import_documents(&database, vec![library("old()."), user.clone()], false).await.unwrap();

    let unchanged = import_documents(&database, vec![library("old()."), user], true).await.unwrap();
    let partial = import_documents(&database, vec![library("new().")], false).await.unwrap();

    assert_eq!(list_changes(&unchanged), []);
    assert_eq!(list_changes(&partial), [("Defines", 1, 1), ("File", 1, 0), ("Symbol", 1, 0)]);
    assert_eq!(list_rows(&database, "References").await, ["repo/b.py,s m p old().,0,0,4,0,8,0"]);
}

#[tokio::test(start_paused = true)]
async fn prune_leaves_no_dangling_edge_of_another_table() {
    let database = Cluster::new(5).open_database().await;
    import_documents(&database, vec![create_document("a.py", vec![])], false).await.unwrap();
    let mutations = json!([
        {"op": "create_table", "table": "Owns", "kind": "edge", "from": "File", "to": "File"},
        {"op": "insert", "table": "Owns", "row": {"from": "repo/a.py", "to": "repo/a.py"}},
    ]);
    commit_json(&database, mutations).await.unwrap();
    for documents in [vec![create_document("b.py", vec![])], enlarge_index(vec![])] {
        let error = import_documents(&database, documents, true).await.unwrap_err();
        assert_error(&error, ErrorCode::ConstraintViolation, &["repo/a.py", "\"Owns\""]);
    }
}

#[tokio::test(start_paused = true)]
async fn other_files_and_other_tables_are_refused() {
    let database = Cluster::with_tables(6, false).await.open_database().await;
    let error = import_documents(&database, vec![], false).await.unwrap_err();
    assert_error(&error, ErrorCode::Conflict, &["\"File\"", "--table-prefix"]);
    let content = LoadContent::Scip(create_input("a.csv", "path\na\n"), ScipOptions::default());
    let error = database.load(LoadRequest { content, ..Default::default() }).await.unwrap_err();
    assert_error(&error, ErrorCode::InvalidRequest, &["a.csv", "not a SCIP index"]);
}

#[tokio::test(start_paused = true)]
async fn a_repeated_first_import_does_not_conflict_with_its_own_tables() {
    for is_job in [false, true] {
        let database = Cluster::new(7).open_database().await;
        let import = |write_id: &str, exists: bool| {
            let documents = vec![create_document("a.py", vec![create_reference("f().", 0)])];
            let documents = if is_job { enlarge_index(documents) } else { documents };
            let guard = json!({"table": "File", "key": {"path": "repo/a.py"}, "exists": exists});
            database.load(LoadRequest {
                write_id: Some(write_id.to_owned()),
                expected_version: Some(1),
                preconditions: vec![parse(guard)],
                ..create_import(documents, Default::default())
            })
        };
        // Like a killed import, this one ends after its commit of the tables.
        assert_error(&import("first", true).await.unwrap_err(), ErrorCode::Conflict, &["a.py"]);
        let error = import("other", false).await.unwrap_err();
        assert_error(&error, ErrorCode::Conflict, &["expected_version"]);
        assert_eq!(import("first", false).await.unwrap().version, 3);
        assert!(import("first", false).await.unwrap().replayed);
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_import_fails_its_guard_with_and_without_a_job() {
    for is_job in [false, true] {
        let database = Cluster::new(7).open_database().await;
        let first =
            LoadRequest { expected_version: Some(1), ..create_import(vec![], Default::default()) };
        assert_eq!(database.load(first).await.unwrap().version, 3);
        let column = json!({"name": "generation", "type": "int64", "nullable": true});
        commit_json(&database, json!([{"op": "add_column", "table": "File", "column": column}]))
            .await
            .unwrap();
        let progress = std::sync::Arc::<zograph::load::LoadProgress>::default();
        let import = |generation: i64, write_id: &str| {
            let documents =
                vec![create_document("a.py", vec![create_reference("f().", generation as i32)])];
            let options = parse(json!({"file_values": {"generation": generation}}));
            let guard = json!({"table": "File", "key": {"path": "repo/a.py"}, "less_than": {"generation": generation}});
            database.load(LoadRequest {
                write_id: Some(write_id.to_owned()),
                preconditions: vec![parse(guard)],
                progress: progress.clone(),
                ..create_import(if is_job { enlarge_index(documents) } else { documents }, options)
            })
        };
        let receipt = import(7, "7").await.unwrap();
        assert_error(&import(6, "6").await.unwrap_err(), ErrorCode::Conflict, &["not less than"]);
        assert_eq!(import(7, "7").await.unwrap(), LoadResponse { replayed: true, ..receipt });
        assert_error(&import(8, "7").await.unwrap_err(), ErrorCode::WriteIdReused, &[]);
        assert_eq!(list_rows(&database, "References").await, ["repo/a.py,s m p f().,0,7,4,7,8,0"]);
        assert_eq!(progress.get_state().phase == "publishing", is_job);
    }
}

#[tokio::test(start_paused = true)]
async fn a_server_commits_a_small_index_from_its_request_or_its_part() {
    let database = Cluster::new(8).open_database().await;
    let index = encode_index(vec![create_document("a.py", vec![create_reference("f().", 0)])]);
    let part = database.upload_part(&parse(json!({"write_id": "w"})), index.clone().into()).await;
    let inputs = [
        json!({"name": "i", "part_ids": [part.unwrap().part_id]}),
        json!(UploadedInput::from_content("i".into(), &index)),
    ];
    for (input, is_replay) in inputs.iter().zip([false, true]) {
        let request = parse(json!({"write_id": "w", "scip": {}, "inputs": [input]}));
        let import = database.open_small_import(&request).await.unwrap().unwrap();
        assert_eq!(import.commit_import().await.unwrap().unwrap().replayed, is_replay);
    }
    assert_eq!(list_rows(&database, "References").await.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn every_description_of_an_overloaded_symbol_is_imported() {
    let database = Cluster::new(9).open_database().await;
    let describe_symbol = |texts: [&str; 2], base: &str| SymbolInformation {
        symbol: format_symbol("f()."),
        documentation: texts.map(Into::into).into(),
        relationships: vec![Relationship {
            symbol: format_symbol(base),
            is_implementation: true,
            ..Default::default()
        }],
        ..Default::default()
    };
    let symbols = vec![
        describe_symbol(["f(int)", "Shared"], "g()."),
        describe_symbol(["Shared", "Text"], "h()."),
    ];
    let definitions = vec![create_definition("f().", 0, 0), create_definition("f().", 1, 2)];
    let document = Document { symbols, ..create_document("a.py", definitions) };

    import_documents(&database, vec![document], false).await.unwrap();

    let rows = list_rows(&database, "Defines").await;
    assert!(rows[0].ends_with(",f(int)\n\nShared\n\nText"), "{rows:?}");
    assert_eq!(list_rows(&database, "Implements").await.len(), 2);
}

#[tokio::test(start_paused = true)]
async fn a_job_that_reads_stored_edges_in_pages_writes_the_same_rows_as_a_commit() {
    let commit_database = Cluster::new(1).open_database().await;
    let job_database = Cluster::new(2).open_database().await;
    import_documents(&job_database, enlarge_index(Vec::new()), false).await.unwrap();
    // Repeats, shifts, updates and shrinks the edges. A page of `limit_resources` has about 15 rows.
    for (callees, line) in [(0..90, 1), (0..90, 1), (30..120, 1), (30..120, 2), (50..51, 2)] {
        let references = callees.map(|callee| create_reference(&format!("g{callee}()."), line));
        let occurrences = references.chain([create_definition("f().", 0, 9)]).collect();
        let documents = vec![create_document("a.py", occurrences)];

        let expected = import_documents(&commit_database, documents.clone(), false).await.unwrap();
        let actual =
            import_documents(&job_database, enlarge_index(documents), false).await.unwrap();

        assert_eq!(list_changes(&actual), list_changes(&expected));
        for table in ["Symbol", "Defines", "References", "Calls"] {
            assert_eq!(
                list_rows(&job_database, table).await,
                list_rows(&commit_database, table).await
            );
        }
    }
}
