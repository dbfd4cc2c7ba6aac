//! Uses of a backup that leave it ready for the next one.

use std::time::Duration;

use serde_json::json;
use tokio::time::{sleep, timeout};
use zograph::ErrorCode;

use super::backup::*;
use super::fixture::Cluster;
use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn status_calls_replays_and_listings_of_jobs_do_not_write_to_a_backup() {
    let (source, writer) = Cluster::create(1).await;
    let commit = |size| parse(json!({"write_id": "w", "mutations": [upsert_file("a", size)]}));
    let fork = || parse(json!({"branch": "fork", "write_id": "f"}));
    let version = writer.database.commit(commit(1)).await.unwrap().version;
    writer.database.create_branch(fork()).await.unwrap();
    writer.get_branch("main").resolve_write("fenced", false).await.unwrap();
    let destination = source.create_empty_store();
    try_backup(&source, &destination).await.unwrap();
    destination.advance_time(Duration::ZERO).await;

    let copy = destination.start_process();
    // The first request of every process that opens a database.
    assert!(copy.database.has_main().await.unwrap());
    assert_eq!(copy.get_branch("main").resolve_write("w", false).await.unwrap(), Some(version));
    assert_eq!(copy.get_branch("main").resolve_write("fenced", false).await.unwrap(), None);
    let replay = copy.database.commit(commit(1)).await.unwrap();
    assert_eq!((replay.version, replay.replayed), (version, true));
    assert!(copy.database.create_branch(fork()).await.unwrap().replayed);
    assert_error(copy.database.commit(commit(2)).await, ErrorCode::WriteIdReused, "write_id");
    assert!(copy.database.list_jobs(Default::default()).await.unwrap().jobs.is_empty());
    try_backup(&source, &destination).await.unwrap();

    // The answer would be a fence, which only the copy has.
    for branch in ["main", "unused"] {
        let status = destination.start_process().get_branch(branch).resolve_write("x", false).await;
        assert_error(status, ErrorCode::InvalidRequest, "is a backup");
    }
    try_backup(&source, &destination).await.unwrap();
    assert_eq!(copy.get_branch("main").resolve_write("unused", true).await.unwrap(), None);
    assert_error(try_backup(&source, &destination).await, ErrorCode::Conflict, "written to");
}

#[tokio::test(start_paused = true)]
async fn status_call_of_a_change_does_not_write_to_a_backup() {
    let (source, writer) = Cluster::create(1).await;
    let request = parse(json!({"tag": "v1", "write_id": "tag"}));
    let version = writer.database.create_tag(request).await.unwrap().version;
    let destination = source.create_empty_store();
    try_backup(&source, &destination).await.unwrap();
    destination.advance_time(Duration::ZERO).await;

    let copy = destination.start_process();
    assert!(copy.database.has_main().await.unwrap());
    assert_eq!(copy.get_branch("main").resolve_write("tag", false).await.unwrap(), Some(version));
    try_backup(&source, &destination).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn paused_backup_of_a_backup_deletes_nothing_of_a_later_one() {
    for request_count in (1..).step_by(2) {
        let (source, writer) = Cluster::create(request_count).await;
        writer.set_retention("main", 0).await;
        writer.collect_all().await;
        let (onsite, offsite) = (source.create_empty_store(), source.create_empty_store());
        try_backup(&source, &onsite).await.unwrap();
        let (process, connection) = (onsite.start_process(), offsite.start_process());
        let mut backup = Box::pin(run_backup(&process, &connection, Default::default()));
        let back_up_twice = async {
            if !connection.pause_during(request_count, &mut backup).await {
                return false;
            }
            try_backup(&source, &onsite).await.unwrap();
            try_backup(&onsite, &offsite).await.unwrap();
            true
        };
        // Keeps `main` in one epoch.
        let write = async {
            for size in 0.. {
                writer.commit("main", json!([upsert_file("a", size)])).await;
                sleep(Duration::from_millis(500)).await;
            }
        };
        let is_paused = tokio::select! {
            biased;
            is_paused = back_up_twice => is_paused,
            () = write => unreachable!(),
        };
        if !is_paused {
            break;
        }
        connection.resume();
        timeout(Duration::from_secs(600), backup).await.unwrap().unwrap();
        offsite.assert_undamaged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn refused_writes_and_dry_runs_of_collections_do_not_write_to_a_backup() {
    let (source, _writer) = Cluster::create(1).await;
    let destination = source.create_empty_store();
    try_backup(&source, &destination).await.unwrap();
    let copy = destination.start_process();
    assert!(copy.database.has_main().await.unwrap());
    let request = json!({"expected_version": 1, "mutations": [upsert_file("a", 1)]});
    assert_error(copy.database.commit(parse(request)).await, ErrorCode::Conflict, "version");
    assert!(copy.try_commit("main", json!([upsert("Missing", json!({"id": 1}))])).await.is_err());
    let dry_run = copy.database.collect_garbage(parse(json!({"dry_run": true}))).await;
    assert_error(dry_run, ErrorCode::InvalidRequest, "is a backup");
    try_backup(&source, &destination).await.unwrap();

    copy.commit("main", json!([upsert_file("a", 1)])).await;
    assert_eq!(copy.get_branch("main").resolve_write("unused", false).await, Ok(None));
    assert_error(try_backup(&source, &destination).await, ErrorCode::Conflict, "written to");
}

#[tokio::test(start_paused = true)]
async fn a_restore_from_a_backup_that_has_lost_its_state_does_not_write_to_it() {
    let (source, _writer) = create_source(1).await;
    let [copy, restored] = [(); 2].map(|()| source.create_empty_store());
    try_backup(&source, &copy).await.unwrap();
    copy.objects.delete(&["backup/state".to_owned()]).await.unwrap();
    try_backup(&copy, &restored).await.unwrap();
    assert_eq!(dump_database(&restored).await, dump_database(&source).await);
    run_backup(&source.start_process(), &copy.start_process(), RESCAN).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_slow_dry_run_of_a_merge_does_not_write_to_a_backup() {
    let (source, writer) = Cluster::create(1).await;
    writer.fork("review", "main").await;
    writer.commit_fragment("review", upsert_files("f", 3000, 1)).await;
    writer.compact(json!({"branch": "review"})).await;
    let destination = source.create_empty_store();
    try_backup(&source, &destination).await.unwrap();
    let copy = destination.start_process();
    let request = |tables| parse(json!({"source": "review", "dry_run": true, "tables": tables}));
    // This caches everything but the rows of `File`.
    copy.database.merge_branch(request(json!(["Imports"]))).await.unwrap();
    copy.fail_reads(Some(".parquet"));
    let recover = async {
        sleep(Duration::from_secs(6)).await;
        copy.fail_reads(None);
    };
    futures::join!(copy.database.merge_branch(request(json!(null))), recover).0.unwrap();
    try_backup(&source, &destination).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_promoted_copy_that_has_lost_its_state_answers_status_calls() {
    let (source, _writer) = Cluster::create(1).await;
    let copy = source.create_empty_store();
    try_backup(&source, &copy).await.unwrap();
    copy.commit_in_new_epoch("main", json!([upsert_file("a", 1)])).await;
    copy.objects.delete(&["backup/state".to_owned()]).await.unwrap();
    assert_eq!(copy.start_process().get_branch("main").resolve_write("x", false).await, Ok(None));
}
