//! Indexes that a job builds while other writers change their table.

use std::cell::Cell;

use serde_json::json;
use zograph::ErrorCode;
use zograph::query::QueryRequest;

use super::get_rows;
use crate::harness::{Harness, assert_error};
use crate::load::fixture::Cluster;

const FILL_TABLE: &str =
    "UNWIND range(1, 12000) AS number CREATE (:File {path: toString(number), size: number % 100})";

#[tokio::test(start_paused = true)]
async fn an_index_built_under_writes_is_exact_from_its_first_version() {
    // The second size makes the build fall behind, so that it has to catch up.
    for (seed, changed_row_count) in [(1, 20), (2, 6_000)] {
        let cluster = Cluster::with_tables(seed, false).await;
        let (writer, builder) = (cluster.open_database().await, cluster.open_database().await);
        get_rows(&writer, FILL_TABLE).await;
        let request = QueryRequest {
            write_id: Some("index".into()),
            ..QueryRequest::new("CREATE INDEX ON File(size)")
        };
        let (is_built, write_count) = (Cell::new(false), Cell::new(0));
        let build = async {
            let response = builder.query(request.clone()).await.unwrap();
            is_built.set(true);
            response
        };
        let write = async {
            while !is_built.get() {
                let step = write_count.replace(write_count.get() + 1);
                let count = if step < 8 { changed_row_count } else { 20 };
                let text = format!(
                    "MATCH (old:File {{path: '{}'}}) DELETE old CREATE (:File {{path: 'new{step}', size: {step}}})
                     WITH 1 AS one MATCH (f:File) WITH f LIMIT {count} SET f.size = f.size + 1",
                    9_000 + step
                );
                get_rows(&writer, &text).await;
            }
        };

        let (response, ()) = tokio::join!(build, write);

        assert!(write_count.get() > 2);
        let harness = Harness { database: cluster.open_database().await };
        for version in [Some(response.version), None] {
            assert_eq!(harness.dump("main", version).await.len(), 12_000);
        }
        assert_eq!(
            get_rows(&writer, "EXPLAIN MATCH (f:File {size: 5}) RETURN f").await[0][0],
            "IndexScan"
        );
        let replay = writer.query(request).await.unwrap();
        assert_eq!(
            (replay.version, replay.replayed, json!(replay.rows)),
            (response.version, Some(true), json!([["created index File_size"]]))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_failed_build_leaves_no_index_and_frees_its_write_id() {
    let database = Harness::create(3).await.database;
    get_rows(&database, FILL_TABLE).await;
    let oversize = QueryRequest::new("MATCH (f:File {path: '9999'}) SET f.owner = $owner");
    database.query(oversize.clone().with_parameter("owner", "x".repeat(5_000))).await.unwrap();
    let request = QueryRequest {
        write_id: Some("index".into()),
        ..QueryRequest::new("CREATE INDEX ON File(owner)")
    };

    assert_error(database.query(request.clone()).await, ErrorCode::LimitExceeded, "indexed value");

    assert_eq!(get_rows(&database, "CALL show_indexes()").await, json!([]));
    database.query(oversize.with_parameter("owner", "x")).await.unwrap();
    database.query(request).await.unwrap();
    assert_eq!(
        get_rows(&database, "MATCH (f:File {owner: 'x'}) RETURN f.path").await,
        json!([["9999"]])
    );
}
