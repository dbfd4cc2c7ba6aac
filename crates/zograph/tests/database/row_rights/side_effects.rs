//! The effects of restricted writes that are not rows: schema history, import records and leases.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use serde_json::{Value as Json, json};
use tokio::time::{Instant, sleep};
use zograph::{Database, ErrorCode, NodeOptions, PayloadEvaluator, Result};
use zograph_commit::{Evaluator, JobRequest, JobStart, Node, Transaction};

use super::{create_harness, get_version, restrict_database};
use crate::harness::{Harness, assert_error, delete_file, parse, update_file, upsert};
use crate::load::fixture::Cluster;
use crate::load::scip::{create_definition, create_document, import_documents};

/// Returns mutations that add a column to `table` and drop it again, `pair_count` times.
fn create_column_pairs(table: &str, pair_count: usize) -> Json {
    let column = json!({"name": "temporary", "type": "int64", "nullable": true});
    let addition = json!({"op": "add_column", "table": table, "column": column});
    let removal = json!({"op": "drop_column", "table": table, "column": "temporary"});
    [addition, removal].into_iter().cycle().take(2 * pair_count).collect()
}

async fn read_schema_bytes(harness: &Harness) -> usize {
    let snapshot = harness.database.node().get_branch("main").unwrap().get_snapshot(None).await;
    let (tree, key) = zograph_graph::Schema::ROW_KEY;
    snapshot.unwrap().get(tree, &key).await.unwrap().unwrap().value.unwrap().len()
}

#[tokio::test(start_paused = true)]
async fn schema_changes_that_undo_each_other_are_forbidden() {
    let harness = create_harness().await;
    let (database, version) =
        (restrict_database(&harness, &["Note"]), get_version(&harness, "main").await);
    for table in ["File", "Note"] {
        let request = json!({"mutations": create_column_pairs(table, 1)});
        let error = assert_error(database.commit(parse(request)).await, ErrorCode::Forbidden, "");
        assert_eq!(error.get_details()["table"], table);
    }
    for texts in [
        &["ALTER TABLE File ADD extra INT64", "ALTER TABLE File DROP extra"][..],
        &["ALTER TABLE File RENAME TO Other", "ALTER TABLE Other RENAME TO File"],
        &["ALTER TABLE File RENAME owner TO other", "ALTER TABLE File RENAME other TO owner"],
        &["CREATE NODE TABLE Other(id INT64 PRIMARY KEY)", "DROP TABLE Other"],
    ] {
        let statements = Json::from_iter(texts.iter().map(|text| json!({ "query": text })));
        let result = database.run_transaction(parse(json!({ "statements": statements }))).await;
        assert_error(result, ErrorCode::Forbidden, "schema of table");
    }
    assert_eq!(get_version(&harness, "main").await, version);
}

#[tokio::test(start_paused = true)]
async fn merges_cannot_fill_the_schema_with_dropped_columns() {
    for table in ["File", "Note"] {
        let harness = create_harness().await;
        let (database, initial_bytes) =
            (restrict_database(&harness, &["Note"]), read_schema_bytes(&harness).await);
        for round in 0..8 {
            let source = format!("agent/{round}");
            harness.fork(&source, "main").await;
            harness.commit(&source, create_column_pairs(table, 3_000)).await;
            if let Err(error) = database.merge_branch(parse(json!({ "source": source }))).await {
                assert_eq!(error.code, ErrorCode::Forbidden, "{error}");
                assert!(table == "File" || round > 0, "{error}");
            }
        }
        let added_bytes = read_schema_bytes(&harness).await - initial_bytes;
        assert!(added_bytes <= if table == "File" { 0 } else { 50_000 }, "{table}: {added_bytes}");
    }
}

#[tokio::test(start_paused = true)]
async fn files_are_kept_out_of_an_import_only_with_rights_on_its_tables() {
    let harness = Harness { database: Cluster::new(1).open_database().await };
    let import = async |database: &Database| {
        let documents = vec![create_document("a.py", vec![create_definition("f().", 1, 2)])];
        import_documents(database, documents, false).await
    };
    let delete = async |database: &Database| {
        database.commit(parse(json!({"mutations": [delete_file("repo/absent.py")]}))).await
    };
    import(&harness.database).await.unwrap();
    let [notes, files, all] = ["Note", "File", "*"].map(|it| restrict_database(&harness, &[it]));
    assert_error(import(&notes).await, ErrorCode::Forbidden, "\"File\"");
    import(&files).await.unwrap();

    let request = JobRequest { write_id: Some("large".to_owned()), ..JobRequest::new("load") };
    let main = harness.database.node().get_branch("main").unwrap();
    let job = main.open_job(request).await.unwrap();
    let version = get_version(&harness, "main").await;
    for database in [&notes, &files] {
        assert_error(import(database).await, ErrorCode::Forbidden, "rows of table");
        assert_error(delete(database).await, ErrorCode::Forbidden, "rows of table");
    }
    assert_eq!(get_version(&harness, "main").await, version);
    import(&all).await.unwrap();
    delete(&all).await.unwrap();

    // A job that has missed its heartbeats counts only until its write ID is decided.
    drop(job);
    sleep(Duration::from_secs(10)).await;
    assert!(main.list_running_jobs().await.unwrap().is_empty());
    assert_error(delete(&files).await, ErrorCode::Forbidden, "rows of table");
    assert_eq!(main.resolve_write("large", false).await, Ok(None));
    delete(&files).await.unwrap();

    // The job of a backup never counts, whether it is open or has failed.
    let request = JobRequest { write_id: Some("copy".to_owned()), ..JobRequest::new("backup") };
    drop(main.open_job(request).await.unwrap());
    delete(&files).await.unwrap();
    sleep(Duration::from_secs(10)).await;
    assert!(main.list_running_jobs().await.unwrap().is_empty());
    delete(&files).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn write_takes_over_the_write_id_of_a_dead_job() {
    let harness = create_harness().await;
    let request = JobRequest { write_id: Some("w".to_owned()), ..JobRequest::new("update") };
    let timeout = request.timeout;
    let start = harness.database.node().get_branch("main").unwrap().open_job(request).await;
    assert!(matches!(start, Ok(JobStart::Opened(_))));
    drop(start);
    sleep(timeout + Duration::from_secs(1)).await;
    let request = json!({"write_id": "w", "query": "MATCH (f:File) SET f.size = 2"});
    restrict_database(&harness, &["File"]).query(parse(request)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn dry_run_has_the_outcome_of_its_merge() {
    for (query, fragment) in [
        ("CREATE (:File {path: 'd'})", Some("rows of table \"File\"")),
        ("ALTER TABLE Note ADD extra INT64", Some("schema of table \"Note\"")),
        ("CREATE (:Note {id: 'm', file: 'a'})", None),
    ] {
        let harness = create_harness().await;
        harness.fork("source", "main").await;
        let request = json!({"branch": "source", "query": query});
        let version = harness.database.query(parse(request)).await.unwrap().version;
        let database = restrict_database(&harness, &["Note"]);
        for dry_run in [true, false] {
            let merge = json!({"source": "source", "dry_run": dry_run});
            let revert = json!({"branch": "source", "version": version, "dry_run": dry_run});
            for result in [
                database.merge_branch(parse(merge)).await,
                database.revert_commit(parse(revert)).await,
            ] {
                match fragment {
                    Some(fragment) => drop(assert_error(result, ErrorCode::Forbidden, fragment)),
                    None => drop(result.unwrap()),
                }
            }
        }
        // A handle without any table has only the read right on the branch.
        let request = json!({"source": "source", "dry_run": true});
        restrict_database(&harness, &[]).merge_branch(parse(request)).await.unwrap();
    }
}

const PLAN_EVALUATION_DELAY: Duration = Duration::from_millis(400);

/// Delays each evaluation that publishes runs, after its reads.
struct SlowPlanEvaluator;

#[async_trait]
impl Evaluator for SlowPlanEvaluator {
    async fn evaluate(&self, payload: &Bytes, transaction: &mut Transaction) -> Result<Bytes> {
        let result = PayloadEvaluator.evaluate(payload, transaction).await;
        if !transaction.snapshot().get_control().jobs.is_empty() && payload.len() > 200 {
            sleep(PLAN_EVALUATION_DELAY).await;
        }
        result
    }
}

#[tokio::test(start_paused = true)]
async fn lease_of_a_job_delays_no_write_of_a_forbidden_table() {
    let database = create_harness().await.database;
    database.close().await;
    let node =
        Node::new(database.store().clone(), Arc::new(SlowPlanEvaluator), NodeOptions::default());
    let harness = Harness { database: Database::from_node(node) };
    harness.commit("main", json!([upsert("Note", json!({"id": "m", "file": "b"}))])).await;
    let query = "MATCH (f:File {path: 'a'}), (n:Note) WHERE f.size >= 0 SET n.file = f.path";
    let database = restrict_database(&harness, &["Note"]);
    let job = database.query(parse(json!({"query": query, "as_job": true})));
    let write_files = async {
        let mut max_latency = Duration::ZERO;
        for size in 0..100 {
            let start = Instant::now();
            harness.commit("main", json!([update_file("a", json!({ "size": size }))])).await;
            max_latency = max_latency.max(start.elapsed());
            sleep(Duration::from_millis(100)).await;
        }
        max_latency
    };
    let (_, max_latency) = tokio::join!(job, write_files);
    assert!(max_latency < 2 * PLAN_EVALUATION_DELAY, "a write of File took {max_latency:?}");
}
