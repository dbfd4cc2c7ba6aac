//! Merges that are jobs, with several pages of rows and several runs of each tree.

use serde_json::{Value as Json, json};
use zograph::{ErrorCode, Runtime};

use crate::harness::*;

async fn commit_in_parts(harness: &Harness, branch: &str, mutations: impl Iterator<Item = Json>) {
    for mutations in Vec::from_iter(mutations).chunks(5_000) {
        harness.commit(branch, mutations.into()).await;
    }
}

#[tokio::test(start_paused = true)]
async fn rows_directions_and_indexes_are_exact_beyond_the_buffers_of_a_job() {
    const FILE_COUNT: usize = 40_000;
    let (harness, random) = (Harness::create(1).await, Runtime::seeded(1));
    // The edges then have more bytes than a job sorts at once.
    let format_path = |index: usize| format!("{}{index:06}", "directory/".repeat(60));
    harness.create_index("main", "File", "size").await.unwrap();
    let files = (0..FILE_COUNT).map(|index| upsert_file(&format_path(index), 0));
    commit_in_parts(&harness, "main", files).await;
    harness.fork("work", "main").await;
    // The last digit of a file selects its change: 0 is deleted, and 1 is also changed on `main`.
    let changes = (0..FILE_COUNT + 1_000).flat_map(|index| match index % 10 {
        0 => Vec::from_iter((index < FILE_COUNT).then(|| delete_file(&format_path(index)))),
        _ => {
            let (path, target) =
                (format_path(index), (random.generate_u64() as usize % FILE_COUNT) | 1);
            let size = 1 + (random.generate_u64() % 1_000) as i64;
            vec![upsert_file(&path, size), upsert_import(&path, &format_path(target))]
        }
    });
    commit_in_parts(&harness, "work", changes).await;
    harness.fork("expected", "work").await;
    for branch in ["main", "expected"] {
        let paths = (1..FILE_COUNT).step_by(10).map(format_path);
        let updates = paths.map(|path| update_file(&path, json!({"owner": "x"})));
        commit_in_parts(&harness, branch, updates).await;
    }
    harness.merge("work", "main", "fail").await.unwrap();
    assert!(harness.dump("main", None).await == harness.dump("expected", None).await);
}

#[tokio::test(start_paused = true)]
async fn one_dangling_edge_among_many_is_refused() {
    const FILE_COUNT: usize = 20_000;
    let format_path = |index: usize| format!("f{index:06}");
    let (lone_path, linked_path) = (format_path(FILE_COUNT - 1), format_path(7));
    let edges = [upsert_import(&lone_path, &linked_path), upsert_import(&linked_path, &lone_path)];
    for edge in edges {
        let deletion = delete_file(&lone_path);
        for [on_main, on_work] in [[&edge, &deletion], [&deletion, &edge]] {
            let harness = Harness::create(2).await;
            harness.commit("main", upsert_files("f", FILE_COUNT, 0)).await;
            harness.fork("work", "main").await;
            let chain =
                (1..FILE_COUNT - 1).map(|it| upsert_import(&format_path(it), &format_path(it - 1)));
            commit_in_parts(&harness, "work", chain.chain([on_work.clone()])).await;
            harness.commit("main", json!([on_main])).await;
            let result = harness.merge("work", "main", "fail").await;
            assert_error(result, ErrorCode::ConstraintViolation, &lone_path);
        }
    }
}
