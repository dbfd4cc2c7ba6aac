//! Backups that are cancelled, killed or raced at each of their requests to the destination.

use std::time::Duration;

use serde_json::json;
use zograph::ErrorCode;
use zograph_commit::TOKENS_KEY;
use zograph_store::encode_object;

use super::backup::*;
use super::fixture::{Cluster, Process};
use crate::harness::*;

/// Returns a source, its writer, and a backup that lacks the last commit, which adds the file `new`.
async fn create_outdated_backup(seed: u64) -> (Cluster, Process, Cluster) {
    let (source, writer) = Cluster::create(seed).await;
    source.objects.put(TOKENS_KEY, encode_object("first")).await.unwrap();
    let destination = source.create_empty_store();
    try_backup(&source, &destination).await.unwrap();
    writer.commit("main", json!([upsert_file("new", 1)])).await;
    (source, writer, destination)
}

async fn has_new_file(process: &Process, branch: &str) -> bool {
    !process.get_file(branch, "new").await.is_null()
}

#[tokio::test(start_paused = true)]
async fn backup_either_is_cancelled_or_publishes() {
    let mut outcome_counts = [0; 2];
    for request_count in 1.. {
        let (source, writer, destination) = create_outdated_backup(request_count).await;
        let (process, connection) = (source.start_process(), destination.start_process());
        let mut backup = Box::pin(run_backup(&process, &connection, Default::default()));
        if !connection.pause_during(request_count, &mut backup).await {
            break;
        }
        let jobs = writer.database.list_jobs(Default::default()).await.unwrap().jobs;
        let Some(job) = jobs.first() else { continue };
        let cancellation = writer.database.cancel_job(&job.job_id).await;
        let is_cancelled = cancellation.is_ok_and(|job| to_json(job)["state"] == "failed");
        connection.resume();
        assert_eq!(backup.await.is_err(), is_cancelled, "request {request_count}");
        assert_eq!(has_new_file(&destination.start_process(), "main").await, !is_cancelled);
        outcome_counts[usize::from(is_cancelled)] += 1;
    }
    assert!(outcome_counts.iter().all(|count| *count > 0), "{outcome_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn backup_that_has_missed_its_heartbeats_either_is_cancelled_or_publishes() {
    let mut outcome_counts = [0; 2];
    for request_count in 1.. {
        let (source, writer, destination) = create_outdated_backup(request_count).await;
        let (process, connection) = (source.start_process(), destination.start_process());
        let mut backup = Box::pin(run_backup(&process, &connection, Default::default()));
        if !connection.pause_during(request_count, &mut backup).await {
            break;
        }
        let jobs = writer.database.list_jobs(Default::default()).await.unwrap().jobs;
        let Some(job) = jobs.first() else { continue };
        process.pause();
        tokio::time::sleep(std::time::Duration::from_secs(15)).await;
        let cancellation = writer.database.cancel_job(&job.job_id).await;
        let is_cancelled = cancellation.is_ok_and(|job| to_json(job)["state"] == "failed");
        process.resume();
        connection.resume();
        assert_eq!(backup.await.is_err(), is_cancelled, "request {request_count}");
        assert_eq!(has_new_file(&destination.start_process(), "main").await, !is_cancelled);
        outcome_counts[usize::from(is_cancelled)] += 1;
    }
    assert!(outcome_counts.iter().all(|count| *count > 0), "{outcome_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn cancelled_backup_makes_no_further_attempt_after_another_has_overtaken_it() {
    let mut cancellation_count = 0;
    for request_count in 1.. {
        let (source, writer, destination) = create_outdated_backup(request_count).await;
        let (process, connection) = (source.start_process(), destination.start_process());
        let mut backup = Box::pin(run_backup(&process, &connection, Default::default()));
        if !connection.pause_during(request_count, &mut backup).await {
            break;
        }
        let jobs = writer.database.list_jobs(Default::default()).await.unwrap().jobs;
        let Some(job) = jobs.first() else { continue };
        try_backup(&source, &destination).await.unwrap();
        let cancellation = writer.database.cancel_job(&job.job_id).await;
        if cancellation.is_ok_and(|job| to_json(job)["error"]["code"] == "conflict") {
            connection.resume();
            assert_error(backup.await, ErrorCode::Conflict, "cancelled");
            cancellation_count += 1;
        }
    }
    assert!(cancellation_count > 0);
}

#[tokio::test(start_paused = true)]
async fn backup_fails_if_a_change_of_the_tokens_of_the_copy_keeps_it_from_replacing_them() {
    for request_count in 1.. {
        let (source, _writer, destination) = create_outdated_backup(request_count).await;
        source.objects.put(TOKENS_KEY, encode_object("revoked")).await.unwrap();
        let (process, connection) = (source.start_process(), destination.start_process());
        let mut backup = Box::pin(run_backup(&process, &connection, Default::default()));
        connection.pause_during(request_count, &mut backup).await;
        if destination.objects.get(TOKENS_KEY).await.unwrap().bytes != encode_object("first") {
            break;
        }
        destination.objects.put(TOKENS_KEY, encode_object("first, and another")).await.unwrap();
        connection.resume();
        assert_error(backup.await, ErrorCode::Conflict, "written to");
    }
}

#[tokio::test(start_paused = true)]
async fn running_reader_of_the_copy_sees_all_of_a_killed_backup_or_none() {
    for request_count in 1.. {
        let (source, writer, destination) = create_outdated_backup(request_count).await;
        writer.fork("feature", "main").await;
        let reader = destination.start_process();
        assert!(!has_new_file(&reader, "main").await);
        let (process, connection) = (source.start_process(), destination.start_process());
        let backup = run_backup(&process, &connection, Default::default());
        if !connection.pause_during(request_count, backup).await {
            break;
        }
        process.pause();
        let has_feature = reader.read(json!({"branch": "feature", "requests": []})).await.is_ok();
        assert_eq!(has_new_file(&reader, "main").await, has_feature, "request {request_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn next_backup_deletes_the_expired_objects_that_a_killed_one_has_left() {
    for request_count in (1..).step_by(2) {
        let (source, writer) = Cluster::create(request_count).await;
        writer.fork("scratch", "main").await;
        writer.commit_fragment("scratch", upsert_files("f", 20, 1)).await;
        let destination = source.create_empty_store();
        try_backup(&source, &destination).await.unwrap();
        writer.delete_branch("scratch").await;
        writer.set_retention("scratch", 0).await;
        writer.collect_all().await;
        source.advance_time(Duration::ZERO).await;
        let (process, connection) = (source.start_process(), destination.start_process());
        let backup = run_backup(&process, &connection, Default::default());
        if !connection.pause_during(request_count, backup).await {
            break;
        }
        process.pause();
        try_backup(&source, &destination).await.unwrap();
        let left_keys = &destination.list_keys("data/") - &source.list_keys("data/");
        assert!(left_keys.is_empty(), "request {request_count}: {left_keys:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn first_backup_fails_if_a_delayed_put_creates_another_database_in_its_destination() {
    let (other, _) = Cluster::create(2).await;
    let other_head = other.objects.get("heads/main").await.unwrap().bytes;
    for request_count in 1.. {
        let (source, _writer) = Cluster::create(1).await;
        let destination = source.create_empty_store();
        let (process, connection) = (source.start_process(), destination.start_process());
        let mut backup = Box::pin(run_backup(&process, &connection, Default::default()));
        assert!(connection.pause_during(request_count, &mut backup).await);
        if destination.objects.get("heads/main").await.is_ok() {
            return assert!(request_count > 10);
        }
        destination.objects.put("heads/main", other_head.clone()).await.unwrap();
        connection.resume();
        assert!(backup.await.is_err(), "request {request_count}");
    }
}

async fn read_backup_state(cluster: &Cluster) -> bytes::Bytes {
    cluster.objects.get("backup/state").await.unwrap().bytes
}

async fn delete_all_objects(cluster: &Cluster) {
    cluster.objects.delete(&Vec::from_iter(cluster.list_keys(""))).await.unwrap();
}

/// Returns a source, and a backup with objects that have since expired in the source.
async fn create_backup_with_expired_objects() -> (Cluster, Cluster) {
    let (source, writer) = Cluster::create(1).await;
    writer.commit_fragment("main", upsert_files("f", 20, 1)).await;
    let destination = source.create_empty_store();
    try_backup(&source, &destination).await.unwrap();
    writer.commit_fragment("main", upsert_files("f", 20, 2)).await;
    writer.compact(json!({})).await;
    writer.set_retention("main", 0).await;
    writer.collect_all().await;
    source.advance_time(Duration::ZERO).await;
    (source, destination)
}

#[tokio::test(start_paused = true)]
async fn paused_backup_deletes_no_object_of_a_database_that_replaced_its_destination() {
    let (other_source, writer) = Cluster::create(2).await;
    writer.commit_fragment("main", upsert_files("other", 20, 1)).await;
    // Its second backup is killed after its commit, so it needs the objects under `backup/`.
    let other = other_source.create_empty_store();
    try_backup(&other_source, &other).await.unwrap();
    let (connection, first_state) = (other.start_process(), read_backup_state(&other).await);
    let mut other_backup = Box::pin(run_backup(&writer, &connection, Default::default()));
    while read_backup_state(&other).await == first_state {
        assert!(connection.pause_during(1, &mut other_backup).await);
    }
    drop(other_backup);
    for request_count in 1.. {
        let (source, destination) = create_backup_with_expired_objects().await;
        let (process, connection) = (source.start_process(), destination.start_process());
        let old_state = read_backup_state(&destination).await;
        let mut backup = Box::pin(run_backup(&process, &connection, Default::default()));
        if !connection.pause_during(request_count, &mut backup).await {
            return assert!(request_count > 10);
        }
        if read_backup_state(&destination).await == old_state {
            continue;
        }
        delete_all_objects(&destination).await;
        other.copy_objects_to(&destination).await;
        connection.resume();
        drop(backup.await);
        destination.assert_undamaged().await;
    }
}

/// A deletion has no condition, and the restored database has the same file IDs.
#[tokio::test(start_paused = true)]
async fn delayed_deletion_of_a_backup_spares_a_restored_earlier_backup() {
    restore_beside_paused_backup(Restore::Backup).await;
}

/// A snapshot has the keys of its original, so the delayed requests reach it.
#[tokio::test(start_paused = true)]
async fn delayed_requests_of_a_backup_leave_a_restored_snapshot_undamaged() {
    restore_beside_paused_backup(Restore::Snapshot).await;
}

/// A known issue: no backup may replace that database, and the source no longer has its files.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "has damaged the restored database")]
async fn delayed_requests_of_a_backup_spare_a_restored_snapshot_that_is_promoted() {
    restore_beside_paused_backup(Restore::PromotedSnapshot).await;
}

#[derive(Clone, Copy, PartialEq)]
enum Restore {
    Backup,
    Snapshot,
    PromotedSnapshot,
}

/// Pauses a backup at each request, and meanwhile restores the destination from a snapshot or a backup of it.
async fn restore_beside_paused_backup(restore: Restore) {
    for request_count in 1.. {
        let (source, destination) = create_backup_with_expired_objects().await;
        let restored = source.create_empty_store();
        if restore == Restore::Backup {
            try_backup(&destination, &restored).await.unwrap();
        } else {
            destination.copy_objects_to(&restored).await;
        }
        if restore == Restore::PromotedSnapshot {
            restored.start_process().get_branch("main").resolve_write("w", true).await.unwrap();
        }
        let (process, connection) = (source.start_process(), destination.start_process());
        let mut backup = Box::pin(run_backup(&process, &connection, Default::default()));
        if !connection.pause_during(request_count, &mut backup).await {
            return assert!(request_count > 30);
        }
        delete_all_objects(&destination).await;
        restored.copy_objects_to(&destination).await;
        connection.resume();
        let result = backup.await;
        let request = parse(json!({"all_branches": true}));
        let report = destination.start_process().database.verify(request).await;
        assert!(
            report.as_ref().is_ok_and(|report| report.problems.is_empty()),
            "request {request_count} has damaged the restored database: {result:?}, {report:?}"
        );
        if !restored.list_keys("data/").is_subset(&destination.list_keys("data/")) {
            assert!(restore == Restore::Snapshot, "request {request_count} has deleted files");
            assert_eq!(dump_database(&destination).await, dump_database(&source).await);
        }
    }
}

/// A first backup creates heads, markers and tokens, whose keys are free in the new database too.
#[tokio::test(start_paused = true)]
async fn delayed_put_of_a_backup_changes_nothing_in_a_new_database() {
    let (other, writer) = Cluster::create(2).await;
    writer.fork("shared", "main").await;
    other.advance_time(Duration::ZERO).await;
    for request_count in 3.. {
        let (source, writer) = Cluster::create(1).await;
        source.objects.put(TOKENS_KEY, encode_object("first")).await.unwrap();
        for name in ["shared", "unused"] {
            writer.fork(name, "main").await;
        }
        let destination = source.create_empty_store();
        let (process, connection) = (source.start_process(), destination.start_process());
        let mut backup = Box::pin(run_backup(&process, &connection, Default::default()));
        if !connection.pause_during(request_count, &mut backup).await {
            return assert!(request_count > 30);
        }
        delete_all_objects(&destination).await;
        other.copy_objects_to(&destination).await;
        connection.resume();
        drop(backup.await);
        let process = destination.start_process();
        assert!(process.database.node().read_tokens_object().await.unwrap().0.is_none());
        process.fork("unused", "main").await;
        destination.assert_undamaged().await;
    }
}

/// The snapshot is taken at any request, and put back a few requests later.
#[tokio::test(start_paused = true)]
async fn backup_that_succeeds_despite_a_rollback_of_its_destination_is_complete() {
    let (original, writer, backup_copy) = create_outdated_backup(1).await;
    writer.fork("feature", "main").await;
    original.advance_time(Duration::ZERO).await;
    let expected = dump_database(&original).await;
    for lost_request_count in [1, 3, 9] {
        for request_count in 1.. {
            let (source, destination) =
                (original.clone_store().await, backup_copy.clone_store().await);
            let (process, connection) = (source.start_process(), destination.start_process());
            let mut backup = Box::pin(run_backup(&process, &connection, Default::default()));
            assert!(connection.pause_during(request_count, &mut backup).await);
            let snapshot = destination.clone_store().await;
            if !connection.pause_during(lost_request_count, &mut backup).await {
                break;
            }
            delete_all_objects(&destination).await;
            snapshot.copy_objects_to(&destination).await;
            connection.resume();
            if backup.await.is_err() {
                run_backup(&process, &connection, RESCAN).await.unwrap();
            }
            assert_eq!(dump_database(&destination).await, expected, "request {request_count}");
            destination.assert_undamaged().await;
        }
    }
}

/// The snapshot has the first marker of the attempt, but not its later objects.
#[tokio::test(start_paused = true)]
async fn backup_fails_if_its_destination_is_rolled_back_within_one_attempt() {
    for request_count in 1.. {
        let (source, _writer, destination) = create_outdated_backup(1).await;
        let (process, connection) = (source.start_process(), destination.start_process());
        let mut backup = Box::pin(run_backup(&process, &connection, Default::default()));
        while destination.list_keys("backup-attempts/").is_empty() {
            assert!(connection.pause_during(1, &mut backup).await);
        }
        let snapshot = destination.clone_store().await;
        if !connection.pause_during(request_count, &mut backup).await {
            break;
        }
        delete_all_objects(&destination).await;
        snapshot.copy_objects_to(&destination).await;
        connection.resume();
        if backup.await.is_ok() {
            let problems = destination.start_process().verify_all().await.problems;
            assert!(problems.is_empty(), "a successful backup is damaged: {problems:?}");
        }
    }
}

/// The snapshot has the ID and the state that the backup expects.
#[tokio::test(start_paused = true)]
async fn backup_fails_if_its_destination_is_replaced_by_its_own_snapshot() {
    let mut unnoticed_counts = Vec::new();
    for request_count in 1.. {
        let (source, _writer, destination) = create_outdated_backup(1).await;
        let snapshot = destination.clone_store().await;
        let (process, connection) = (source.start_process(), destination.start_process());
        let mut backup = Box::pin(run_backup(&process, &connection, Default::default()));
        if !connection.pause_during(request_count, &mut backup).await {
            // The backup is over after its last request.
            assert_eq!(unnoticed_counts, [request_count - 1]);
            break;
        }
        delete_all_objects(&destination).await;
        snapshot.copy_objects_to(&destination).await;
        let read_state = async || destination.objects.get("backup/state").await.unwrap().bytes;
        let old_state = read_state().await;
        connection.resume();
        if backup.await.is_err() {
            // The next backup repairs the copy. Lost parts of a publication need a rescan.
            if let Err(error) = run_backup(&process, &connection, Default::default()).await {
                assert!(error.message.starts_with("object backup/"), "{error}");
                run_backup(&process, &connection, RESCAN).await.unwrap();
            }
        } else if read_state().await == old_state {
            unnoticed_counts.push(request_count);
        }
        let problems = destination.start_process().verify_all().await.problems;
        assert!(problems.is_empty(), "a successful backup is damaged: {problems:?}");
        assert!(destination.list_keys("backup-attempts/").is_empty());
    }
}

#[tokio::test(start_paused = true)]
async fn first_backup_and_restore_fail_if_their_destination_is_emptied() {
    for is_restore in [false, true] {
        let mut unnoticed_counts = Vec::new();
        for request_count in 1.. {
            let (database, _writer, copy) = create_outdated_backup(1).await;
            let source = if is_restore { copy } else { database };
            let destination = source.create_empty_store();
            let (process, connection) = (source.start_process(), destination.start_process());
            let mut backup = Box::pin(run_backup(&process, &connection, Default::default()));
            if !connection.pause_during(request_count, &mut backup).await {
                // The backup is over after its last request.
                assert_eq!(unnoticed_counts, [request_count - 1]);
                break;
            }
            let has_started = !destination.list_keys("branch-names/main").is_empty();
            delete_all_objects(&destination).await;
            connection.resume();
            if backup.await.is_ok() && has_started {
                unnoticed_counts.push(request_count);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn running_reader_of_the_copy_has_the_tokens_of_a_killed_backup() {
    for has_repaired_state in [false, true] {
        let (source, _writer, destination) = create_outdated_backup(1).await;
        let reader = destination.start_process();
        if has_repaired_state {
            destination.objects.delete(&["backup/state".to_owned()]).await.unwrap();
        }
        assert!(!has_new_file(&reader, "main").await);
        let (process, connection) = (source.start_process(), destination.start_process());
        if has_repaired_state {
            run_backup(&process, &connection, RESCAN).await.unwrap();
        }
        source.objects.put(TOKENS_KEY, encode_object("second")).await.unwrap();
        let old_state = read_backup_state(&destination).await;
        let mut backup = Box::pin(run_backup(&process, &connection, Default::default()));
        while read_backup_state(&destination).await == old_state {
            assert!(connection.pause_during(1, &mut backup).await);
        }
        let (tokens, _) = reader.database.node().read_tokens_object().await.unwrap();
        assert_eq!(tokens.unwrap().bytes, encode_object("second"));
    }
}

#[tokio::test(start_paused = true)]
async fn status_call_does_not_detach_a_copy_whose_lost_state_was_repaired() {
    let (source, _writer, destination) = create_outdated_backup(1).await;
    destination.objects.delete(&["backup/state".to_owned()]).await.unwrap();
    let reader = destination.start_process();
    let log = to_json(reader.database.get_log(parse(json!({}))).await.unwrap());
    run_backup(&source.start_process(), &destination.start_process(), RESCAN).await.unwrap();
    let write_id = log["commits"][0]["write_id"].as_str().unwrap();
    assert!(reader.get_branch("main").resolve_write(write_id, false).await.unwrap().is_some());
    try_backup(&source, &destination).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn rescan_repairs_a_killed_backup_that_has_lost_its_parts() {
    let (source, _writer, destination) = create_outdated_backup(1).await;
    let (process, connection) = (source.start_process(), destination.start_process());
    let old_state = read_backup_state(&destination).await;
    let mut backup = Box::pin(run_backup(&process, &connection, Default::default()));
    while read_backup_state(&destination).await == old_state {
        assert!(connection.pause_during(1, &mut backup).await);
    }
    destination.objects.delete(&Vec::from_iter(destination.list_keys("backup/0"))).await.unwrap();
    let result = run_backup(&source.start_process(), &destination.start_process(), RESCAN).await;
    result.expect("the rescan has failed");
    assert_eq!(dump_database(&destination).await, dump_database(&source).await);
    destination.assert_undamaged().await;
}

#[tokio::test(start_paused = true)]
async fn copy_that_has_lost_the_head_and_the_marker_of_main_is_not_an_empty_store() {
    for has_fork in [false, true] {
        let (source, writer, copy) = create_outdated_backup(1).await;
        if has_fork {
            writer.fork("feature", "main").await;
            try_backup(&source, &copy).await.unwrap();
        }
        copy.objects.delete(&["heads/main", "branch-names/main"].map(str::to_owned)).await.unwrap();
        let (keys, database) = (copy.list_keys(""), copy.start_process().database.clone());
        assert_error(database.has_main().await, ErrorCode::Damaged, "/copy-");
        assert_error(database.create_main().await, ErrorCode::Damaged, "/copy-");
        if has_fork {
            assert_error(try_backup(&source, &copy).await, ErrorCode::InvalidRequest, "database");
        }
        assert_eq!(copy.list_keys(""), keys);
    }
}
