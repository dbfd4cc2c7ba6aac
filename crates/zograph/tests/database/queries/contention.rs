//! Write queries that compete for one row.

use std::time::Duration;

use futures::future::join_all;
use serde_json::json;
use tokio::time::{Instant, sleep};
use zograph::query::QueryRequest;

use super::get_rows;
use crate::delayed_store::create_delayed_store;
use crate::harness::{Harness, upsert_file, upsert_files};

const CLIENT_COUNT: u64 = 32;
/// The wins before the committer can tell the row from a job, and starts the turns.
const UNORDERED_WIN_COUNT: i64 = 3;

#[tokio::test(start_paused = true)]
async fn every_client_of_a_compare_and_set_wins_in_turn() {
    let statements = [
        "MATCH (f:File {path: 'a'}) WHERE f.size = $old SET f.size = $old + 1 RETURN f.size",
        "MATCH (f:File {path: 'a', size: $old}) SET f += {size: $old + 1} RETURN f.size",
        "MATCH (f:File) WHERE $old = f.size AND f.path = 'a' SET f.size = f.size + 1 RETURN 1",
    ];
    for text in statements {
        let harness = Harness::create_in(create_delayed_store(1)).await;
        harness.commit("main", json!([upsert_file("a", 0)])).await;
        let deadline = Instant::now() + Duration::from_secs(8);
        let run_client = async |index: u64| {
            let mut win_count = 0;
            while Instant::now() < deadline {
                let size = harness.get_file("main", "a").await["size"].as_i64().unwrap();
                // Some clients are always faster than the others.
                sleep(Duration::from_millis(index)).await;
                let request = QueryRequest::new(text).with_parameter("old", size);
                let rows = harness.database.query(request).await.unwrap().rows;
                win_count += u64::from(!rows.is_empty() && size >= UNORDERED_WIN_COUNT);
            }
            win_count
        };
        let win_counts = join_all((0..CLIENT_COUNT).map(run_client)).await;
        let total_count: u64 = win_counts.iter().sum();
        let allowed_counts = 1..=total_count * 3 / CLIENT_COUNT;
        assert!(win_counts.iter().all(|it| allowed_counts.contains(it)), "{text}: {win_counts:?}");
        assert_eq!(
            harness.get_file("main", "a").await["size"],
            total_count + UNORDERED_WIN_COUNT as u64
        );
    }
}

#[tokio::test(start_paused = true)]
async fn consumers_that_lose_a_job_wait_for_no_turn() {
    let harness = Harness::create_in(create_delayed_store(1)).await;
    harness.commit("main", upsert_files("job", 20, 0)).await;
    let change_state = async |job_index: u64, old_state: i64| {
        let text =
            "MATCH (f:File {path: $path}) WHERE f.size = $old SET f.size = $old + 1 RETURN 1";
        let request = QueryRequest::new(text)
            .with_parameter("path", format!("job{job_index:06}"))
            .with_parameter("old", old_state);
        let start = Instant::now();
        let row_count = harness.database.query(request).await.unwrap().rows.len();
        assert!(start.elapsed() < Duration::from_millis(200), "{:?}", start.elapsed());
        row_count == 1
    };
    let run_consumer = async |index: u64| {
        sleep(Duration::from_millis(10 * index)).await;
        for job_index in 0..20 {
            if change_state(job_index, 0).await {
                assert!(change_state(job_index, 1).await);
            }
        }
    };
    join_all((0..CLIENT_COUNT).map(run_consumer)).await;
    let sizes = get_rows(&harness.database, "MATCH (f:File) RETURN DISTINCT f.size").await;
    assert_eq!(sizes, json!([[2]]));
}
