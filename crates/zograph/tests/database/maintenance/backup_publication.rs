//! Copies whose publication is incomplete, or whose own bookkeeping is lost.

use serde_json::json;
use zograph::ErrorCode;
use zograph_commit::TOKENS_KEY;
use zograph_store::encode_object;

use super::backup::*;
use super::fixture::Cluster;
use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn killed_backup_is_verified_and_restored_without_a_put() {
    let mut publishing_count = 0;
    for request_count in 1.. {
        let (source, writer) = Cluster::create(1).await;
        let backup = source.create_empty_store();
        try_backup(&source, &backup).await.unwrap();
        let previous = dump_database(&source).await;
        source.objects.put(TOKENS_KEY, encode_object("first")).await.unwrap();
        writer.commit("main", json!([upsert_file("new", 1)])).await;
        writer.fork("feature", "main").await;
        let (process, connection) = (source.start_process(), backup.start_process());
        let attempt = run_backup(&process, &connection, Default::default());
        if !connection.pause_during(request_count, attempt).await {
            break;
        }
        process.pause();

        let (reader, restored) = (backup.start_process(), source.create_empty_store());
        reader.fail_all_puts();
        assert!(reader.database.has_main().await.unwrap());
        assert_eq!(reader.verify_all().await.problems, [""; 0], "request {request_count}");
        run_backup(&reader, &restored.start_process(), Default::default()).await.unwrap();
        let is_published = !restored.list_keys(TOKENS_KEY).is_empty();
        let expected = if is_published { dump_database(&source).await } else { previous };
        assert_eq!(dump_database(&restored).await, expected, "request {request_count}");

        if is_published && backup.list_keys("backup/").len() > 1 {
            publishing_count += 1;
            let copy = backup.start_process();
            copy.get_file("feature", "new").await;
            copy.commit("feature", json!([upsert_file("own", 1)])).await;
            assert_eq!(backup.list_keys(TOKENS_KEY).len(), 1);
            backup.assert_undamaged().await;
        }
    }
    assert!(publishing_count > 5, "{publishing_count}");
}

#[tokio::test(start_paused = true)]
async fn changes_of_pins_replay_in_a_copy_without_a_put() {
    let create_and_renew_pin = async |database: &zograph::Database| {
        let request = json!({"retention_s": 3600, "write_id": "create"});
        let pin = database.create_pin(serde_json::from_value(request).unwrap()).await.unwrap();
        let request = json!({"pin_id": pin.pin_id, "retention_s": 7200, "write_id": "renew"});
        to_json(database.renew_pin(serde_json::from_value(request).unwrap()).await.unwrap())
    };
    let (source, writer) = Cluster::create(1).await;
    let expected = create_and_renew_pin(&writer.database).await;
    let backup = source.create_empty_store();
    try_backup(&source, &backup).await.unwrap();
    let reader = backup.start_process();
    reader.fail_all_puts();
    assert_eq!(create_and_renew_pin(&reader.database).await, expected);
}

#[tokio::test(start_paused = true)]
async fn cancellation_of_an_ended_job_in_a_copy_does_not_end_its_backups() {
    let (source, writer) = Cluster::create(1).await;
    let job = writer.database.start_verification(Default::default()).await.unwrap();
    let job_id = job.job_id().to_owned();
    job.run_to_end().await.unwrap();
    let backup = source.create_empty_store();
    try_backup(&source, &backup).await.unwrap();
    let status = backup.start_process().database.cancel_job(&job_id).await.unwrap();
    assert_eq!(to_json(status)["state"], "succeeded");
    try_backup(&source, &backup).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn rescan_repairs_the_state_and_the_marker_of_a_copy() {
    for key in ["backup/state", "branch-names/main"] {
        for (is_lost, is_written) in [(false, false), (true, false), (false, true), (true, true)] {
            let (source, writer) = create_source(1).await;
            source.objects.put(TOKENS_KEY, encode_object("first")).await.unwrap();
            let backup = source.create_empty_store();
            try_backup(&source, &backup).await.unwrap();
            writer.commit("main", json!([upsert_file("new", 1)])).await;
            if is_written {
                backup.start_process().commit("fork", json!([upsert_file("own", 1)])).await;
            }
            match is_lost {
                true => backup.objects.delete(&[key.to_owned()]).await.unwrap(),
                false => backup.objects.put(key, "damaged".into()).await.unwrap(),
            }
            let result = run_backup(&writer, &backup.start_process(), RESCAN).await;
            if is_written {
                assert_error(result, ErrorCode::Conflict, "choose an empty one");
                continue;
            }
            result.unwrap_or_else(|error| panic!("{key}, is_lost {is_lost}: {error}"));
            backup.assert_undamaged().await;
            assert_eq!(dump_database(&backup).await, dump_database(&source).await);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn rescan_refuses_a_copy_that_has_lost_its_state_and_a_written_head() {
    let (source, writer) = create_source(1).await;
    let backup = source.create_empty_store();
    try_backup(&source, &backup).await.unwrap();
    backup.start_process().commit("fork", json!([upsert_file("own", 1)])).await;
    backup
        .objects
        .delete(&["backup/state".to_owned(), "branch-heads/6/fork".to_owned()])
        .await
        .unwrap();
    let result = run_backup(&writer, &backup.start_process(), RESCAN).await;
    assert_error(result, ErrorCode::Conflict, "choose an empty one");
}

#[tokio::test(start_paused = true)]
async fn commit_in_a_copy_without_a_state_excludes_a_concurrent_rescan() {
    for request_count in 1.. {
        let (source, writer) = Cluster::create(1).await;
        let backup = source.create_empty_store();
        try_backup(&source, &backup).await.unwrap();
        writer.commit("main", json!([upsert_file("new", 1)])).await;
        backup.objects.delete(&["backup/state".to_owned()]).await.unwrap();
        let copy = backup.start_process();
        let mut commit = Box::pin(copy.commit("main", json!([upsert_file("own", 1)])));
        if !copy.pause_during(request_count, &mut commit).await {
            break;
        }
        let _ = run_backup(&writer, &backup.start_process(), RESCAN).await;
        copy.resume();
        commit.await;
        assert_error(
            try_backup(&source, &backup).await,
            ErrorCode::Conflict,
            "has been written to",
        );
    }
}
