//! One swap reduces a deleted branch to its head, its marker and one checkpoint.

use std::time::Duration;

use serde_json::{Value as Json, json};

use super::backup::try_backup;
use super::fixture::{Cluster, DAY, EIGHT_DAYS, Process};
use crate::harness::*;

async fn commit_work(process: &Process, name: &str) -> Json {
    let commit = json!({"branch": name, "write_id": "work", "mutations": [upsert_file(name, 1)]});
    to_json(process.database.commit(parse(commit)).await.unwrap())
}

async fn run_agent(process: &Process, name: &str) {
    process.fork(name, "main").await;
    commit_work(process, name).await;
    process.merge(name, "main", "fail").await.unwrap();
    process.delete_branch(name).await;
}

fn count_owned_objects(cluster: &Cluster, name: &str) -> usize {
    cluster.list_keys(&cluster.start_process().get_branch(name).name().owner().to_string()).len()
}

async fn is_readable(cluster: &Cluster, name: &str, version: u64) -> bool {
    let request =
        json!({"branch": name, "version": version, "requests": [{"op": "scan", "table": "File"}]});
    cluster.start_process().read(request).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn a_merged_branch_takes_few_requests_and_leaves_one_object() {
    let count_requests = async |name_count| {
        let (cluster, writer) = Cluster::create(1).await;
        for index in 0..name_count {
            run_agent(&writer, &format!("agent-{index}")).await;
        }
        cluster.advance_time(EIGHT_DAYS).await;
        let collector = cluster.start_process();
        assert_eq!(collector.collect_all().await.released_pin_count, 2 * name_count);
        let request_count = collector.count_requests();
        assert_eq!(count_owned_objects(&cluster, "agent-0"), 1);
        cluster.assert_stored_equals_reachable().await;
        assert_eq!(collector.collect_all().await.branch_count, 1);
        request_count
    };
    let (few, many) = (count_requests(1).await, count_requests(201).await);
    assert!(many - few <= 200 * 14, "{few} and {many} requests");
}

#[tokio::test(start_paused = true)]
async fn a_name_keeps_its_versions_write_ids_and_retention_through_several_finalizations() {
    let (cluster, writer) = Cluster::create(1).await;
    let copy = cluster.create_empty_store();
    run_agent(&writer, "agent").await;
    writer.set_retention("agent", 3600).await;
    assert_eq!(writer.get_branch("agent").resolve_write("fenced", false).await, Ok(None));
    for expected_version in [4, 7, 10] {
        cluster.advance_time(EIGHT_DAYS).await;
        cluster.start_process().collect_all().await;
        try_backup(&cluster, &copy).await.unwrap();
        assert_eq!([&cluster, &copy].map(|store| count_owned_objects(store, "agent")), [1, 1]);
        // `writer` has the state from before the swap in memory.
        assert_eq!(writer.fork("agent", "main").await, expected_version);
        writer.commit_fragment("agent", upsert_files("f", 1, 1)).await;
        let process = cluster.start_process();
        let replay = commit_work(&process, "agent").await;
        assert_eq!((&replay["version"], &replay["replayed"]), (&json!(2), &json!(true)));
        let fenced = json!({"branch": "agent", "write_id": "fenced", "mutations": []});
        let error = process.database.commit(parse(fenced)).await.unwrap_err();
        assert_eq!(error.code, zograph::ErrorCode::WriteIdFenced);
        writer.delete_branch("agent").await;
        cluster.assert_undamaged().await;
        copy.assert_undamaged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_version_that_two_branches_have_merged_stays_their_base() {
    // With a later commit, the pin of `other` is released, and only that of `main` keeps the base.
    for has_later_commit in [false, true] {
        let (cluster, writer) = Cluster::create(1).await;
        writer.fork("other", "main").await;
        writer.fork("agent", "main").await;
        writer.commit("agent", json!([upsert_file("shared", 1)])).await;
        writer.merge("agent", "main", "fail").await.unwrap();
        if has_later_commit {
            writer.commit("agent", json!([upsert_file("later", 1)])).await;
        }
        writer.merge("agent", "other", "fail").await.unwrap();
        writer.delete_branch("agent").await;
        writer.commit("other", json!([upsert_file("shared", 2)])).await;
        for _ in 0..2 {
            cluster.advance_time(EIGHT_DAYS).await;
            writer.collect_all().await;
        }
        cluster.start_process().merge("other", "main", "fail").await.unwrap();
        assert_eq!(writer.get_file("main", "shared").await["size"], 2);
        writer.delete_branch("other").await;
        for _ in 0..2 {
            cluster.advance_time(EIGHT_DAYS).await;
            writer.collect_all().await;
        }
        assert_eq!(count_owned_objects(&cluster, "agent"), 1);
    }
}

#[tokio::test(start_paused = true)]
async fn a_paused_finalization_expires_no_version_that_was_protected_meanwhile() {
    let mut outcome_counts = [0; 2];
    for (request_count, protection) in
        (1..).flat_map(|count| ["retention", "tag", "fork"].map(|it| (count, it)))
    {
        let (cluster, writer) = Cluster::create(1).await;
        run_agent(&writer, "agent").await;
        cluster.advance_time(EIGHT_DAYS).await;
        // Keeps the role of `main`, so that the pause need not outlast the collector's job.
        writer.get_branch("main").checkpoint().await.unwrap();
        cluster.advance_time(EIGHT_DAYS).await;
        writer.commit("main", json!([])).await;
        let collector = cluster.start_process();
        let mut collection = Box::pin(collector.try_collect_all());
        if !collector.pause_during(request_count, &mut collection).await || outcome_counts[0] > 12 {
            break;
        }
        let database = &writer.database;
        match protection {
            "retention" => writer.set_retention("main", 30 * DAY.as_secs()).await,
            "tag" => drop(
                database
                    .create_tag(parse(json!({"branch": "agent", "tag": "t", "version": 2})))
                    .await,
            ),
            _ => {
                let request = json!({"branch": "copy", "source": "agent", "source_version": 2});
                drop(database.create_branch(parse(request)).await);
            }
        }
        let was_readable = is_readable(&cluster, "agent", 2).await;
        collector.resume();
        collection.await.ok();
        cluster.advance_time(Duration::ZERO).await;
        assert_eq!(
            is_readable(&cluster, "agent", 2).await,
            was_readable,
            "{protection} at {request_count}"
        );
        cluster.assert_undamaged().await;
        outcome_counts[usize::from(was_readable)] += 1;
    }
    assert!(outcome_counts.iter().all(|count| *count > 0), "{outcome_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn later_collections_finish_a_finalization_that_was_killed_at_any_request() {
    for request_count in 1.. {
        let (cluster, writer) = Cluster::create(request_count).await;
        run_agent(&writer, "agent").await;
        cluster.advance_time(EIGHT_DAYS).await;
        let collector = cluster.start_process();
        if !collector.pause_during(request_count, collector.try_collect_all()).await {
            break;
        }
        for _ in 0..2 {
            cluster.advance_time(EIGHT_DAYS).await;
            writer.collect_all().await;
        }
        assert_eq!(count_owned_objects(&cluster, "agent"), 1, "{request_count}");
        assert_eq!(writer.count_pins("main").await, 0, "{request_count}");
        cluster.assert_undamaged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_merged_version_stays_readable_while_main_retains_the_merge() {
    let (cluster, writer) = Cluster::create(1).await;
    run_agent(&writer, "agent").await;
    writer.set_retention("agent", 0).await;
    for (duration, is_retained) in [(DAY, true), (EIGHT_DAYS, false)] {
        cluster.advance_time(duration).await;
        writer.collect_all().await;
        assert_eq!(is_readable(&cluster, "agent", 2).await, is_retained);
    }
}
