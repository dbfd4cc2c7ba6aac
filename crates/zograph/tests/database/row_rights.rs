//! Every kind of write under row rights, as allowed and as refused.

mod side_effects;

use serde_json::{Value as Json, json};
use zograph::load::{LoadMode, LoadOptions};
use zograph::{Database, ErrorCode, Result, RowRights};

use crate::harness::{
    Harness, assert_error, delete_file, parse, upsert, upsert_file, upsert_files,
};
use crate::load::fixture::create_request;
use crate::load::scip::{create_definition, create_document, enlarge_index, import_documents};

pub(crate) fn restrict_database(harness: &Harness, patterns: &[&str]) -> Database {
    let rights = RowRights { table_patterns: patterns.iter().map(|&it| it.to_owned()).collect() };
    harness.database.with_author("bot").with_row_rights(move |_| Some(rights.clone()))
}

/// The file `a` imports `b`, and `c` owns the note `n`.
async fn create_harness() -> Harness {
    let harness = Harness::create(1).await;
    let mutations = json!([
        {"op": "create_table", "table": "Note", "kind": "node", "primary_key": "id",
         "columns": [{"name": "id", "type": "string"}, {"name": "file", "type": "string"}],
         "owner": {"table": "File", "column": "file"}},
        upsert_file("a", 1), upsert_file("b", 1), upsert_file("c", 1),
        upsert("Imports", json!({"from": "a", "to": "b"})),
        upsert("Note", json!({"id": "n", "file": "c"})),
    ]);
    harness.commit("main", mutations).await;
    harness.create_index("main", "File", "size").await.unwrap();
    harness
}

async fn get_version(harness: &Harness, branch: &str) -> u64 {
    harness.database.read(parse(json!({"branch": branch, "requests": []}))).await.unwrap().version
}

/// Asserts that `write` is refused without any one of `tables`, and commits with exactly those.
async fn assert_needs_tables<T: std::fmt::Debug>(
    harness: &Harness,
    branch: &str,
    tables: &[&str],
    write: impl AsyncFn(Database) -> Result<T>,
) {
    let (version, rows) = (get_version(harness, branch).await, harness.dump(branch, None).await);
    for table in tables {
        let others = Vec::from_iter(tables.iter().copied().filter(|other| other != table));
        let result = write(restrict_database(harness, &others)).await;
        let error = assert_error(result, ErrorCode::Forbidden, &format!("rows of table {table:?}"));
        assert_eq!(error.get_details()["table"], *table);
        assert_eq!(get_version(harness, branch).await, version);
        assert!(harness.dump(branch, None).await == rows);
    }
    write(restrict_database(harness, tables)).await.unwrap();
    assert!(harness.dump(branch, None).await != rows);
}

#[tokio::test(start_paused = true)]
async fn commit_needs_the_tables_of_its_cascades() {
    let harness = create_harness().await;
    for (mutation, tables) in [
        (upsert_file("d", 1), &["File"][..]),
        (
            json!({"op": "update", "table": "File", "key": {"path": "a"}, "set": {"owner": "x"}}),
            &["File"],
        ),
        (upsert("Imports", json!({"from": "b", "to": "a"})), &["Imports"]),
        (upsert("Note", json!({"id": "m", "file": "c"})), &["Note"]),
        (delete_file("a"), &["File", "Imports"]),
        (delete_file("c"), &["File", "Note"]),
    ] {
        let request = json!({"mutations": [mutation], "metadata": {"key": "value"}});
        let write = async |database: Database| database.commit(parse(request.clone())).await;
        assert_needs_tables(&harness, "main", tables, write).await;
    }
}

#[tokio::test(start_paused = true)]
async fn query_transaction_and_update_job_need_the_tables_of_their_cascades() {
    for kind in ["query", "job", "transaction"] {
        let harness = create_harness().await;
        for (query, tables) in [
            ("MATCH (f:File) SET f.size = 2", &["File"][..]),
            ("MATCH (f:File) DETACH DELETE f", &["File", "Imports", "Note"]),
        ] {
            let write = async |database: Database| match kind {
                "transaction" => {
                    let request = json!({"statements": [{"query": query}, {"query": "RETURN 1"}]});
                    database.run_transaction(parse(request)).await.map(drop)
                }
                _ => database
                    .query(parse(json!({"query": query, "as_job": kind == "job"})))
                    .await
                    .map(drop),
            };
            assert_needs_tables(&harness, "main", tables, write).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn refused_update_job_stops_before_its_last_row() {
    let harness = create_harness().await;
    harness.commit("main", upsert_files("new", 20_000, 1)).await;
    harness.commit("main", json!([upsert_file("z", 0)])).await;
    let request = json!({"query": "MATCH (f:File) SET f.size = 2 / f.size", "as_job": true});
    let error = harness.database.query(parse(request.clone())).await.unwrap_err();
    assert!(error.message.contains("zero"), "{error}");
    let result = restrict_database(&harness, &["Note"]).query(parse(request)).await;
    assert_error(result, ErrorCode::Forbidden, "File");
}

#[tokio::test(start_paused = true)]
async fn load_needs_the_tables_of_created_endpoints_and_owned_rows() {
    let (harness, defaults) = (create_harness().await, LoadOptions::default());
    for (file, options, tables) in [
        (("File", "path,size\nd,1\na,1\n"), defaults, &["File"][..]),
        (
            ("Imports", "from,to\nb,a\n"),
            LoadOptions { create_missing_endpoints: true, ..defaults },
            &["Imports"],
        ),
        (
            ("Imports", "from,to\na,e\n"),
            LoadOptions { create_missing_endpoints: true, ..defaults },
            &["File", "Imports"],
        ),
        (
            ("File", "path\na\nb\nc\ne\n"),
            LoadOptions { mode: LoadMode::Replace, ..defaults },
            &["File"],
        ),
        (
            ("File", "path\na\nb\ne\n"),
            LoadOptions { mode: LoadMode::Replace, ..defaults },
            &["File", "Note"],
        ),
    ] {
        let write =
            async |database: Database| database.load(create_request(&[file], options)).await;
        assert_needs_tables(&harness, "main", tables, write).await;
    }
}

#[tokio::test(start_paused = true)]
async fn import_needs_existing_tables_and_those_that_it_prunes() {
    for is_job in [false, true] {
        let harness =
            Harness { database: crate::load::fixture::Cluster::new(1).open_database().await };
        let import = async |database: Database, has_definition: bool, prune| {
            let mut documents = vec![create_document("b.py", Vec::new())];
            documents.extend(
                has_definition
                    .then(|| create_document("a.py", vec![create_definition("f().", 1, 2)])),
            );
            let documents = if is_job { enlarge_index(documents) } else { documents };
            import_documents(&database, documents, prune).await
        };
        let result = import(restrict_database(&harness, &["*"]), false, false).await;
        assert_error(result, ErrorCode::Forbidden, "schema of table");
        import(harness.database.clone(), false, false).await.unwrap();
        let write = async |database| import(database, true, false).await;
        assert_needs_tables(&harness, "main", &["File", "Symbol", "Defines"], write).await;
        let result = import(restrict_database(&harness, &["File", "Symbol"]), false, true).await;
        assert_error(result, ErrorCode::Forbidden, "rows of table \"Defines\"");
        import(restrict_database(&harness, &["File", "Symbol", "Def*"]), false, true)
            .await
            .unwrap();
        assert_eq!(harness.get_file("main", "repo/a.py").await, Json::Null);
    }
}

/// An unrestricted merge of 2,000 rows into a fork adopts its source, and one of 6,000 is a job.
#[tokio::test(start_paused = true)]
async fn merge_and_revert_need_only_the_tables_that_they_change() {
    for (target, row_count) in [("main", 1), ("target", 2_000), ("main", 6_000), ("target", 6_000)]
    {
        let harness = create_harness().await;
        harness.fork("target", "main").await;
        harness.fork("source", target).await;
        for branch in ["source", target] {
            harness
                .commit(branch, json!([upsert("Imports", json!({"from": "b", "to": "a"}))]))
                .await;
        }
        harness.commit("source", upsert_files("new", row_count, 1)).await;
        harness.commit("source", json!([upsert("Note", json!({"id": "m", "file": "a"}))])).await;
        let request = json!({"branch": target, "source": "source"});
        let merge = async |database: Database| database.merge_branch(parse(request.clone())).await;
        assert_needs_tables(&harness, target, &["File", "Note"], merge).await;
        let request = json!({"branch": target, "version": get_version(&harness, target).await});
        let revert =
            async |database: Database| database.revert_commit(parse(request.clone())).await;
        assert_needs_tables(&harness, target, &["File", "Note"], revert).await;
    }
}

#[tokio::test(start_paused = true)]
async fn fork_that_has_adopted_its_source_merges_back() {
    let harness = create_harness().await;
    harness.fork("agent", "main").await;
    harness.commit("agent", json!([upsert("Note", json!({"id": "m", "file": "a"}))])).await;
    harness.commit("main", upsert_files("new", 2_000, 1)).await;
    harness.create_index("main", "File", "owner").await.unwrap();
    harness.merge("main", "agent", "fail").await.unwrap();
    harness.commit("main", upsert_files("new", 10, 2)).await;
    let merge =
        async |database: Database| database.merge_branch(parse(json!({"source": "agent"}))).await;
    assert_needs_tables(&harness, "main", &["Note"], merge).await;
}

#[tokio::test(start_paused = true)]
async fn no_kind_of_write_changes_the_schema() {
    for query in [
        "CREATE NODE TABLE Other(id STRING PRIMARY KEY)",
        "DROP TABLE Imports",
        "ALTER TABLE File ADD extra INT64",
        "ALTER TABLE File DROP owner",
        "ALTER TABLE Imports RENAME TO Uses",
        "CREATE INDEX by_owner ON File(owner)",
        "DROP INDEX size",
    ] {
        let harness = create_harness().await;
        let database = restrict_database(&harness, &["*"]);
        let main_version = get_version(&harness, "main").await;
        harness.fork("source", "main").await;
        let request = json!({"branch": "source", "query": query});
        let version = harness.database.query(parse(request)).await.unwrap().version;
        for result in [
            database.query(parse(json!({"query": query}))).await.map(drop),
            database.merge_branch(parse(json!({"source": "source"}))).await.map(drop),
            database
                .revert_commit(parse(json!({"branch": "source", "version": version})))
                .await
                .map(drop),
        ] {
            assert_error(result, ErrorCode::Forbidden, "schema of table");
        }
        assert_eq!(get_version(&harness, "main").await, main_version);
    }
}

#[tokio::test(start_paused = true)]
async fn committer_refuses_restores_forks_and_deletions() {
    let harness = create_harness().await;
    let (database, version) =
        (restrict_database(&harness, &["*"]), harness.fork("fork", "main").await);
    harness.commit("fork", json!([upsert_file("d", 1)])).await;
    for result in [
        database.restore_version(parse(json!({"branch": "fork", "version": version}))).await,
        database.create_branch(parse(json!({"branch": "other"}))).await,
        database.delete_branch(parse(json!({"branch": "fork"}))).await,
    ] {
        assert_error(result, ErrorCode::Forbidden, "the branch");
    }
    assert_eq!(get_version(&harness, "fork").await, version + 1);
}

/// The second process has no network, so its requests reach the committer through the store.
#[tokio::test(start_paused = true)]
async fn rights_reach_another_process_and_are_no_part_of_the_digest() {
    let harness = create_harness().await;
    let database = restrict_database(&harness.open_peer().await, &["Note"]);
    let request = json!({"write_id": "commit", "mutations": [upsert_file("d", 1)]});
    assert_error(database.commit(parse(request.clone())).await, ErrorCode::Forbidden, "File");
    assert!(!harness.database.commit(parse(request.clone())).await.unwrap().replayed);
    assert!(database.commit(parse(request)).await.unwrap().replayed);

    let create_load = || zograph::load::LoadRequest {
        write_id: Some("load".to_owned()),
        ..create_request(&[("File", "path\ne\n")], LoadOptions::default())
    };
    assert_error(database.load(create_load()).await, ErrorCode::Forbidden, "File");
    assert!(!restrict_database(&harness, &["F*"]).load(create_load()).await.unwrap().replayed);
    assert!(database.load(create_load()).await.unwrap().replayed);
}
