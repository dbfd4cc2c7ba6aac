//! Collection against crashes, paused processes, failed reads and other collectors.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use serde_json::json;
use zograph::ErrorCode;
use zograph::load::{Input, LoadContent, LoadOptions, LoadRequest, Source};
use zograph::maintenance::CollectResponse;
use zograph_commit::format::{Epoch, Segment};
use zograph_table::{FileKind, FileNamer, KeyRange};

use super::fixture::{Cluster, DAY, EIGHT_DAYS, Process};
use crate::harness::*;

async fn create_history(seed: u64) -> (Cluster, Process) {
    let (cluster, writer) = Cluster::create(seed).await;
    for size in 0..5 {
        writer.commit_fragment("main", upsert_files("f", 20, size)).await;
    }
    writer.compact(json!({})).await;
    (cluster, writer)
}

async fn load_rows(process: &Process) -> zograph::Result<u64> {
    let source = Source::Reader(Box::new(&b"path,size\nloaded/a,1\nloaded/b,2\n"[..]));
    let inputs = vec![("File".to_owned(), Input::new("rows.csv", source))];
    let content = LoadContent::Tables(inputs, LoadOptions::default());
    let mut request = LoadRequest { content, ..LoadRequest::default() };
    request.resources.thread_count = 1;
    Ok(process.database.load(request).await?.version)
}

#[tokio::test(start_paused = true)]
async fn stored_objects_equal_reachable_ones_after_crashes_expiry_and_one_collection() {
    let (cluster, writer) = create_history(1).await;
    for index in 0..24 {
        let (process, name) = (cluster.start_process(), format!("fork{index}"));
        let work = async {
            match index % 4 {
                0 => drop(process.commit_fragment("main", upsert_files("g", 20, index)).await),
                1 => drop(load_rows(&process).await),
                2 => _ = process.compact(json!({})).await,
                _ => drop(process.fork(&name, "main").await),
            }
        };
        process.pause_during(8 + cluster.draw_below(40), work).await;
        process.pause();
    }
    let expected = writer.dump("main", None).await;
    cluster.advance_time(EIGHT_DAYS).await;
    let response = cluster.start_process().collect_all().await;
    assert!(response.deleted_file_count > 10 && response.deleted_intent_count > 10, "{response:?}");
    cluster.assert_stored_equals_reachable().await;
    assert_eq!(cluster.start_process().dump("main", None).await, expected);
}

#[tokio::test(start_paused = true)]
async fn load_paused_across_compactions_and_collections_commits_whole_or_is_refused() {
    let mut outcome_counts = [0; 2];
    for (request_count, pause_s) in (1..).step_by(2).flat_map(|count| [(count, 0), (count, 30)]) {
        let (cluster, writer) = Cluster::create(request_count).await;
        writer.set_retention("main", 0).await;
        let loader = cluster.start_process();
        let mut load = Box::pin(load_rows(&loader));
        if !loader.pause_during(request_count, &mut load).await {
            break;
        }
        writer.commit("main", upsert_files("f", 10, 1)).await;
        cluster.start_process().collect_all().await;
        if pause_s > 0 {
            tokio::time::sleep(Duration::from_secs(pause_s)).await;
            writer.compact(json!({})).await;
            cluster.start_process_with_clock_offset(DAY).collect_all().await;
        }
        loader.resume();
        let outcome = load.await;
        writer.collect_all().await;
        let row_count = cluster.start_process().dump("main", None).await.len();
        match &outcome {
            Ok(_) => assert_eq!(row_count, 12),
            Err(error) if error.code == ErrorCode::OutcomeUnknown => {
                assert!([10, 12].contains(&row_count))
            }
            Err(error) => assert_eq!(row_count, 10, "{error}"),
        }
        outcome_counts[usize::from(outcome.is_ok())] += 1;
        cluster.assert_undamaged().await;
    }
    assert!(outcome_counts.iter().all(|count| *count > 0), "{outcome_counts:?}");
}

/// A restore has no job, so only the bounds keep it from publishing collected files.
#[tokio::test(start_paused = true)]
async fn restore_paused_at_any_request_is_whole_or_refused() {
    let mut outcome_counts = [0; 2];
    for request_count in 1.. {
        let (cluster, writer) = Cluster::create(request_count).await;
        writer.set_retention("main", 0).await;
        writer.commit_fragment("main", upsert_files("f", 20, 1)).await;
        let version = writer.commit("main", upsert_files("g", 20, 1)).await;
        writer.commit("main", upsert_files("f", 20, 2)).await;
        cluster.advance_time(Duration::ZERO).await;
        let restorer = cluster.start_process();
        let mut restore =
            Box::pin(restorer.database.restore_version(parse(json!({"version": version}))));
        if !restorer.pause_during(request_count, &mut restore).await {
            break;
        }
        writer.compact(json!({})).await;
        writer.collect_all().await;
        restorer.resume();
        let is_restored = restore.await.is_ok();
        cluster.assert_undamaged().await;
        let size = &cluster.start_process().get_file("main", "f000000").await["size"];
        assert_eq!(size, if is_restored { 1 } else { 2 }, "{request_count}");
        outcome_counts[usize::from(is_restored)] += 1;
    }
    assert!(outcome_counts.iter().all(|count| *count > 0), "{outcome_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn restore_beside_a_collection_fails_only_if_its_version_expires() {
    for is_tagged in [true, false] {
        for request_count in 1.. {
            let (cluster, writer) = create_history(request_count).await;
            if is_tagged {
                let request = parse(json!({"tag": "stable", "version": 4}));
                writer.database.create_tag(request).await.unwrap();
            }
            cluster.advance_time(EIGHT_DAYS).await;
            let restorer = cluster.start_process();
            let request = parse(json!({"version": 4}));
            let mut restore = Box::pin(restorer.database.restore_version(request));
            if !restorer.pause_during(request_count, &mut restore).await {
                break;
            }
            writer.collect_all().await;
            restorer.resume();
            if let Err(error) = restore.await {
                let is_expired = !is_tagged && error.code == ErrorCode::VersionExpired;
                assert!(is_expired, "request_count {request_count}: {error:?}");
            }
            cluster.assert_undamaged().await;
        }
    }
}

/// Covers the intents, the checkpoint and the background merge of a stalled committer.
#[tokio::test(start_paused = true)]
async fn committer_paused_at_any_request_publishes_no_collected_object() {
    for request_count in 1.. {
        let (cluster, writer) = Cluster::create(request_count).await;
        writer.set_retention("main", 0).await;
        cluster.advance_time(Duration::ZERO).await;
        let stalled = cluster.start_process();
        let mut commit = Box::pin(async {
            let outcome = stalled.try_commit("main", json!([upsert_file("stalled", 1)])).await;
            stalled.get_branch("main").checkpoint().await.ok();
            outcome
        });
        if !stalled.pause_during(request_count, &mut commit).await {
            break;
        }
        writer.commit("main", json!([upsert_file("other", 1)])).await;
        writer.collect_all().await;
        stalled.resume();
        let outcome = commit.await;
        writer.collect_all().await;
        let row_count = cluster.start_process().dump("main", None).await.len();
        assert_eq!(row_count, 1 + usize::from(outcome.is_ok()), "{request_count}: {outcome:?}");
        cluster.assert_undamaged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn collector_paused_at_any_request_deletes_nothing_that_was_referenced_meanwhile() {
    for request_count in (1..).step_by(3) {
        let (cluster, writer) = create_history(request_count).await;
        cluster.advance_time(EIGHT_DAYS).await;
        let collector = cluster.start_process();
        let mut collection = Box::pin(collector.try_collect_all());
        if !collector.pause_during(request_count, &mut collection).await {
            break;
        }
        let pin = writer.database.create_pin(parse(json!({"version": 3}))).await;
        let restore = writer.database.restore_version(parse(json!({"version": 4}))).await;
        collector.resume();
        collection.await.ok();
        let reader = cluster.start_process();
        match pin {
            Ok(_) => assert_eq!(reader.dump("main", Some(3)).await.len(), 20),
            Err(error) => assert_eq!(error.code, ErrorCode::VersionExpired),
        }
        assert_eq!(
            reader.get_file("main", "f000000").await["size"],
            if restore.is_ok() { 1 } else { 4 }
        );
        cluster.assert_undamaged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_collectors_succeed_while_commits_and_compactions_continue() {
    let (cluster, writer) = create_history(1).await;
    writer.set_retention("main", 0).await;
    let collect = async |_| {
        let collector = cluster.start_process();
        for _ in 0..4 {
            collector.collect_all().await;
        }
    };
    let write = async {
        for index in 0..30 {
            writer.commit_fragment("main", upsert_files(&format!("{index}/"), 5, 1)).await;
            if index % 10 == 0 {
                writer.compact(json!({})).await;
            }
        }
    };
    tokio::join!(join_all((0..4).map(collect)), write);
    assert_eq!(cluster.start_process().dump("main", None).await.len(), 170);
    cluster.assert_undamaged().await;
}

#[tokio::test(start_paused = true)]
async fn failed_read_of_a_root_ends_the_sweep() {
    let (cluster, writer) = create_history(1).await;
    writer.database.create_pin(parse(json!({"version": 4, "retention_s": 1 << 30}))).await.unwrap();
    let (_, snapshot) = writer.get_branch("main").read_state().await.unwrap();
    let keys = KeyRange { start: Segment::encode_key(5, 0), end: None };
    let segment = snapshot.find_segment(keys).await.unwrap().unwrap();
    let pinned_key = segment.base.unwrap().file.to_key();
    cluster.advance_time(EIGHT_DAYS).await;
    let (collector, files) = (cluster.start_process(), cluster.list_keys("data/"));
    collector.fail_reads(Some(&pinned_key));
    assert_error(collector.try_collect_all().await, ErrorCode::Unavailable, &pinned_key);
    collector.fail_reads(None);
    cluster.objects.delete(std::slice::from_ref(&pinned_key)).await.unwrap();
    assert_error(collector.try_collect_all().await, ErrorCode::Damaged, &pinned_key);
    assert_eq!(&files - &cluster.list_keys("data/"), [pinned_key].into());
}

#[tokio::test(start_paused = true)]
async fn dry_run_deletes_nothing_and_predicts_the_collection() {
    let (cluster, writer) = create_history(1).await;
    writer.database.create_pin(parse(json!({"version": 3, "retention_s": 60}))).await.unwrap();
    writer.collect_all().await;
    cluster.advance_time(EIGHT_DAYS).await;
    let keys = cluster.list_keys("");
    let request = parse(json!({"all_branches": true, "dry_run": true}));
    let predicted = writer.database.collect_garbage(request).await.unwrap();
    assert!(cluster.list_keys("").is_superset(&keys));
    assert_eq!(cluster.start_process().dump("main", Some(3)).await.len(), 20);
    cluster.advance_time(EIGHT_DAYS).await;
    let actual = writer.collect_all().await;
    let summarize = |it: &CollectResponse| (it.expired_version_count, it.released_pin_count);
    assert_eq!((summarize(&predicted), summarize(&actual)), ((6, 1), (6, 1)));
    assert!(
        (5..=actual.deleted_file_count).contains(&predicted.deleted_file_count),
        "{predicted:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn orphans_beyond_one_listing_page_go_and_foreign_objects_stay() {
    let (cluster, writer) = create_history(1).await;
    let (branch, runtime) = (writer.get_branch("main"), writer.database.store().runtime());
    let (name, ended_epoch) = (branch.name(), Epoch { sequence: 0, nonce: 7 });
    let namer = FileNamer { owner: name.owner(), sequence: 1 };
    let mut orphans = vec![format!("{}{:016x}", name.format_inbox_prefix(ended_epoch), 1)];
    orphans.extend((0..20_000).map(|number| name.format_intent_key(ended_epoch, number)));
    orphans.extend((0..20_000).map(|_| namer.generate(runtime, FileKind::Fragment).to_key()));
    let kept = [
        "access/tokens".to_owned(),
        format!("data/{}/0/notes.txt", name.owner()),
        format!("intents/{}/0/1-7-0", name.owner()),
        format!("{}notes.txt", name.format_inbox_prefix(ended_epoch)),
        format!("{}0-7/{:016x}", name.format_submission_prefix(), 1),
        format!("{}copy/{ended_epoch}/{:016x}", name.format_submission_prefix(), 1),
        name.format_intent_key(Epoch { sequence: 1 << 40, nonce: 7 }, 0),
    ];
    for key in orphans.iter().chain(&kept) {
        cluster.objects.put(key, Bytes::new()).await.unwrap();
    }
    cluster.advance_time(EIGHT_DAYS).await;
    writer.collect_all().await;
    let keys = cluster.list_keys("");
    assert!(kept.iter().all(|key| keys.contains(key)));
    assert_eq!(orphans.iter().find(|key| keys.contains(*key)), None);
}

#[tokio::test(start_paused = true)]
async fn requests_of_a_collection_do_not_grow_with_the_retained_checkpoints() {
    let count_gets = async |checkpoint_count: i64| {
        let (cluster, writer) = Cluster::create(1).await;
        for size in 0..checkpoint_count {
            writer.commit_fragment("main", json!([upsert_file("a", size)])).await;
        }
        cluster.advance_time(DAY).await;
        let collector = cluster.start_process();
        collector.collect_all().await;
        collector.database.store().get_statistics().get.request_count
    };
    let (few, many) = (count_gets(10).await, count_gets(400).await);
    assert!(many < few + 100, "{few} gets for 10 checkpoints, {many} for 400");
}

#[tokio::test(start_paused = true)]
async fn statuses_of_ended_jobs_expire_except_the_latest() {
    let (cluster, process) = Cluster::create(21).await;
    let mut job_ids = Vec::new();
    for _ in 0..130 {
        let request = zograph_commit::JobRequest::new("test");
        let job = process.get_branch("main").open_maintenance_job(request).await.unwrap();
        job.succeed(Default::default()).await.unwrap();
        job_ids.push(job.format_id());
    }
    let list_known_indexes = async || {
        let (process, mut indexes) = (cluster.start_process(), Vec::new());
        for (index, job_id) in job_ids.iter().enumerate() {
            match process.database.get_job(job_id).await {
                Ok(_) => indexes.push(index),
                Err(error) => assert_eq!(error.code, zograph::ErrorCode::NotFound),
            }
        }
        indexes
    };
    process.get_branch("main").checkpoint().await.unwrap();
    cluster.advance_time(DAY).await;
    process.collect_all().await;
    assert_eq!(list_known_indexes().await.len(), 130);

    cluster.advance_time(EIGHT_DAYS).await;
    process.collect_all().await;
    // The first collection is one of the latest 100 jobs.
    assert_eq!(list_known_indexes().await, Vec::from_iter(31..130));
    cluster.assert_undamaged().await;
}
