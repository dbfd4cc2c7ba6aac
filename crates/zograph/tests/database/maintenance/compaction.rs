//! Compaction against writers, other compactors, crashes and cancellation.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use serde_json::json;
use tokio::time::{Instant, sleep, timeout};
use zograph::ErrorCode;
use zograph::load::{Input, LoadContent, LoadRequest, Source};
use zograph::maintenance::JobState;
use zograph_commit::{CompactionOptions, CompactionReport, Result};

use super::fixture::{Cluster, Process};
use crate::harness::*;

const ROW_COUNT: usize = 3000;

/// Publishes a unit for about every 2,000 input rows.
async fn compact_in_units(process: &Process) -> Result<CompactionReport> {
    let options = CompactionOptions {
        part_rows: 2000,
        unit_part_count: 1,
        parallelism: 1,
        ..Default::default()
    };
    let compaction = process.get_branch("main").start_compaction(options).await?;
    compaction.job().run_to_end(compaction.rewrite_trees(), |_| Bytes::new()).await
}

async fn create_three_fragments(seed: u64) -> (Cluster, Process) {
    let (cluster, writer) = Cluster::create(seed).await;
    writer.commit_fragment("main", upsert_files("f", ROW_COUNT, 1)).await;
    writer.commit_fragment("main", upsert_files("f", ROW_COUNT - 1, 2)).await;
    let deletions = (0..ROW_COUNT).step_by(7).map(|index| delete_file(&format!("f{index:06}")));
    writer.commit_fragment("main", deletions.collect()).await;
    (cluster, writer)
}

#[tokio::test(start_paused = true)]
async fn compaction_in_another_process_lands_under_updates_and_deletes() {
    for seed in 0..3 {
        let (cluster, writer) = create_three_fragments(seed).await;
        let mut expected = writer.dump("main", None).await;
        let write_row = async |index: u64| {
            let path = format!("f{:06}", cluster.draw_below(300) * 10);
            let is_deletion = cluster.draw_below(2) == 0;
            sleep(Duration::from_millis(20 * index)).await;
            let mutation =
                if is_deletion { delete_file(&path) } else { upsert_file(&path, index as i64) };
            let row = (!is_deletion).then(|| json!({"path": path, "size": index, "owner": null}));
            (writer.commit("main", json!([mutation])).await, (path, row))
        };
        let compactor = cluster.start_process();
        let (writes, report) =
            tokio::join!(join_all((0..250).map(write_row)), compact_in_units(&compactor));
        let report = report.unwrap();
        assert!(report.unit_count >= 3 && report.replaced_tree_count == 0, "{report:?}");
        assert!(report.output.row_count <= ROW_COUNT as u64 + 10, "work was redone: {report:?}");
        for (path, row) in BTreeMap::from_iter(writes).into_values() {
            let key = ("File".to_owned(), json!({"path": path}).to_string());
            match row {
                Some(row) => expected.insert(key, row),
                None => expected.remove(&key),
            };
        }
        assert!(cluster.start_process().dump("main", None).await == expected, "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn tombstones_stay_while_a_retained_or_pinned_version_precedes_them() {
    let (cluster, writer) = create_three_fragments(1).await;
    let (expected, compact_file) = (writer.dump("main", None).await, json!({"table": "File"}));
    let pin = writer.database.create_pin(parse(json!({"version": 4}))).await.unwrap();
    let response = writer.compact(compact_file.clone()).await;
    assert_eq!((response.input_fragment_count, response.output_fragment_count), (3, 1));
    assert_eq!((response.output_row_count, writer.count_fragments("main").await), (3000, 1));
    assert_eq!(writer.compact(compact_file.clone()).await.tree_count, 0);

    writer.set_retention("main", 0).await;
    writer.collect_all().await;
    assert_eq!(writer.compact(compact_file.clone()).await.output_row_count, 3000);
    let changes = writer.diff(json!({"from_version": 4, "to_version": 5})).await;
    assert_eq!(changes.len(), ROW_COUNT - expected.len());

    writer.database.release_pin(parse(json!({"pin_id": pin.pin_id}))).await.unwrap();
    assert_eq!(writer.compact(compact_file).await.output_row_count, expected.len() as u64);
    writer.commit("main", json!([delete_file("f000001")])).await;
    let response = writer.compact(json!({"table": "File", "drop_tombstones": true})).await;
    assert_eq!(response.output_row_count, expected.len() as u64 - 1);
    assert_eq!(cluster.start_process().dump("main", None).await.len(), expected.len() - 1);
}

#[tokio::test(start_paused = true)]
async fn compactor_killed_at_any_request_blocks_nobody_and_its_units_are_kept() {
    let mut resumed_count = 0;
    for request_count in (1..).step_by(7) {
        let (cluster, writer) = create_three_fragments(request_count).await;
        let expected = writer.dump("main", None).await;
        cluster.advance_time(Duration::ZERO).await;
        let compactor = cluster.start_process();
        if !compactor.pause_during(request_count, compact_in_units(&compactor)).await {
            break;
        }
        // The writer's head is stale, and the dead compactor may hold the committer role.
        let start = Instant::now();
        writer.commit("main", json!([upsert_import("f000001", "f000002")])).await;
        assert!(start.elapsed() < Duration::from_secs(3), "after {request_count} requests");
        while !writer.database.list_jobs(Default::default()).await.unwrap().jobs.is_empty() {
            assert!(start.elapsed() < Duration::from_secs(10), "after {request_count} requests");
        }
        let response = writer.compact(json!({"table": "File"})).await;
        resumed_count += u64::from((1..3000).contains(&response.output_row_count));
        let mut rows = cluster.start_process().dump("main", None).await;
        rows.retain(|(table, _), _| table == "File");
        assert!(rows == expected, "after {request_count} requests");
    }
    assert!(resumed_count > 0, "no compaction continued an interrupted one");
}

#[tokio::test(start_paused = true)]
async fn second_compactor_waits_and_the_rows_are_rewritten_once() {
    let (cluster, writer) = create_three_fragments(1).await;
    let (first, second) = (cluster.start_process(), cluster.start_process());
    let request = json!({"table": "File"});
    let responses = tokio::join!(first.compact(request.clone()), second.compact(request));
    assert_eq!(responses.0.output_row_count + responses.1.output_row_count, ROW_COUNT as u64);
    assert_eq!(writer.count_fragments("main").await, 1);
}

#[tokio::test(start_paused = true)]
async fn cancelled_compaction_publishes_nothing() {
    let (cluster, writer) = create_three_fragments(1).await;
    let job = cluster.start_process().database.start_compaction(Default::default()).await.unwrap();
    let job_id = job.job_id().to_owned();
    assert_eq!(writer.database.get_job(&job_id).await.unwrap().state, JobState::Running);
    assert_eq!(writer.database.cancel_job(&job_id).await.unwrap().state, JobState::Failed);
    assert_error(job.run_to_end().await, ErrorCode::Conflict, "job");
    assert_eq!(writer.count_fragments("main").await, 3);
    let error = writer.database.get_job(&job_id).await.unwrap().error.unwrap();
    assert!(error.message.contains("cancelled"), "{error:?}");
}

#[tokio::test(start_paused = true)]
async fn table_dropped_during_a_compaction_stays_dropped() {
    let (cluster, writer) = create_three_fragments(1).await;
    let drop_tables = async {
        let branch = writer.get_branch("main");
        let is_partial = |layer: &_| matches!(layer, zograph_table::Layer::Run(run) if !run.lower_bound().is_empty());
        loop {
            let snapshot = branch.get_exact_snapshot(None).await.unwrap();
            if snapshot
                .list_trees()
                .iter()
                .any(|tree| snapshot.get_layers(*tree).iter().any(is_partial))
            {
                break;
            }
        }
        let tables = ["Imports", "File"].map(|table| json!({"op": "drop_table", "table": table}));
        writer.commit("main", json!(tables)).await;
    };
    let compactor = cluster.start_process();
    let (report, ()) = tokio::join!(compact_in_units(&compactor), drop_tables);
    assert_eq!(report.unwrap().replaced_tree_count, 1);
    assert!(cluster.start_process().dump("main", None).await.is_empty());
}

#[tokio::test(start_paused = true)]
async fn fork_compacts_only_its_own_runs_unless_asked() {
    let (cluster, writer) = create_three_fragments(1).await;
    writer.fork("fork", "main").await;
    writer.commit_fragment("fork", json!([upsert_file("a", 1), delete_file("f000001")])).await;
    writer.commit_fragment("fork", json!([upsert_file("a", 2)])).await;
    let expected = writer.dump("fork", None).await;
    let request = json!({"branch": "fork", "table": "File", "drop_tombstones": true});
    assert_eq!(writer.compact(request).await.output_row_count, 2);
    assert!(cluster.start_process().dump("fork", None).await == expected);
    writer.compact(json!({"branch": "fork", "include_inherited": true})).await;
    assert_eq!(writer.count_fragments("fork").await, 1);
    assert!(cluster.start_process().dump("fork", None).await == expected);
}

#[tokio::test(start_paused = true)]
async fn background_merges_bound_the_fragments_without_an_operator() {
    let (cluster, writer) = Cluster::create(1).await;
    for index in 0..40 {
        writer.commit_fragment("main", upsert_files(&format!("{index}/"), 10, index)).await;
    }
    assert!(writer.count_fragments("main").await <= 5);
    assert_eq!(cluster.start_process().dump("main", None).await.len(), 400);
}

#[tokio::test(start_paused = true)]
async fn background_merges_rewrite_wide_rows_a_logarithmic_number_of_times() {
    let (cluster, writer) = Cluster::create(1).await;
    let count_bytes = || -> usize {
        let objects = cluster.objects.copy_objects().into_iter();
        objects.filter(|(key, _)| key.ends_with(".parquet")).map(|it| it.1.bytes.len()).sum()
    };
    for index in 0..90 {
        let owner: String =
            (0..12_000).map(|_| format!("{:x}", cluster.draw_below(u64::MAX))).collect();
        let row = json!({"path": index.to_string(), "owner": owner});
        writer.commit_fragment("main", json!([upsert("File", row)])).await;
    }
    let written_bytes = count_bytes();
    let table_bytes =
        writer.compact(json!({"table": "File", "drop_tombstones": true})).await.output_bytes;
    assert!(written_bytes as u64 <= 7 * table_bytes, "{written_bytes} bytes for {table_bytes}");
}

#[tokio::test(start_paused = true)]
async fn compactor_keeps_most_of_its_work_in_whatever_order_its_tasks_start() {
    const ROWS_PER_COMMIT: usize = 9000;
    let (cluster, writer) = Cluster::create(1).await;
    for size in 0..3 {
        for prefix in ["a", "b", "c", "d"] {
            writer.commit("main", upsert_files(prefix, ROWS_PER_COMMIT, size)).await;
        }
        writer.get_branch("main").checkpoint().await.unwrap();
    }
    cluster.advance_time(Duration::ZERO).await;
    let count_files = |cluster: &Cluster| cluster.list_keys(".parquet").len();
    let (reference, start_count) = (cluster.clone_store().await, count_files(&cluster));
    compact_in_units(&reference.start_process()).await.unwrap();
    let output_count = count_files(&reference) - start_count;
    assert!(output_count > 20, "{output_count} files");

    let compactor = cluster.start_process();
    compactor.reorder_tasks();
    let mut compaction = Box::pin(compact_in_units(&compactor));
    while count_files(&cluster) < start_count + output_count * 3 / 4 {
        assert!(compactor.pause_during(1, &mut compaction).await);
    }
    cluster.advance_time(Duration::ZERO).await;
    let report = compact_in_units(&cluster.start_process()).await.unwrap();
    assert!(report.output.row_count < 3 * ROWS_PER_COMMIT as u64, "{report:?}");
}

#[tokio::test(start_paused = true)]
async fn exiting_process_finishes_the_large_merge_that_its_load_has_made_due() {
    let (cluster, writer) = Cluster::create(1).await;
    writer.database.close().await;
    for load_index in 0..4 {
        let paths = (0..510_000).map(|index| format!("{index:06}-{load_index}\n"));
        let text: String = ["path\n".to_owned()].into_iter().chain(paths).collect();
        let input = Input::new("rows.csv", Source::Reader(Box::new(std::io::Cursor::new(text))));
        let content = LoadContent::Tables(vec![("File".to_owned(), input)], Default::default());
        let process = cluster.start_process();
        process.database.load(LoadRequest { content, ..Default::default() }).await.unwrap();
        process.database.close().await;
    }
    let (_, snapshot) = cluster.start_process().get_branch("main").read_state().await.unwrap();
    let schema = zograph_graph::Schema::read_snapshot(&snapshot).await.unwrap();
    assert_eq!(snapshot.get_layers(schema.get_table("File").unwrap().get_primary_tree()).len(), 1);
}

/// Returns a process whose last load has just made a merge due.
async fn load_until_merge_is_due() -> Process {
    let (_, process) = Cluster::create(1).await;
    for load_index in 0..4 {
        let paths = (0..20_000).map(|index| format!("{index:06}-{load_index}\n"));
        let text: String = ["path\n".to_owned()].into_iter().chain(paths).collect();
        let input = Input::new("rows.csv", Source::Reader(Box::new(std::io::Cursor::new(text))));
        let content = LoadContent::Tables(vec![("File".to_owned(), input)], Default::default());
        process.database.load(LoadRequest { content, ..Default::default() }).await.unwrap();
    }
    process
}

#[tokio::test(start_paused = true)]
async fn process_exits_although_the_store_refuses_the_files_of_its_merge_and_checkpoint() {
    let process = load_until_merge_is_due().await;
    process.fail_file_puts();
    for size in 0..20 {
        process.commit("main", json!([upsert_file("a", size)])).await;
    }
    timeout(Duration::from_secs(60), process.database.close()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn process_exits_whenever_the_store_stops_answering_during_its_merge() {
    for request_count in 1.. {
        let process = load_until_merge_is_due().await;
        let mut close = Box::pin(process.database.close());
        if !process.pause_during(request_count, &mut close).await {
            assert!(request_count > 4, "no merge was due");
            break;
        }
        let result = timeout(Duration::from_secs(300), close).await;
        assert!(result.is_ok(), "no exit after {request_count} requests");
    }
}

#[tokio::test(start_paused = true)]
async fn shutdown_of_a_server_has_a_time_limit_although_its_merge_is_unfinished() {
    let process = load_until_merge_is_due().await;
    process.pause();
    timeout(Duration::from_secs(11), process.database.node().shut_down()).await.unwrap();
}
