//! The upgrade from format 1: refused, interrupted, concurrent, and beside earlier releases.

use std::time::Duration;

use serde_json::json;
use tokio::time::timeout;
use zograph::{Database, ErrorCode, NodeOptions};
use zograph_commit::BranchName;
use zograph_commit::format::{Epoch, Head, Role};
use zograph_store::{decode_object, encode_object_in_format, read_format_version};

use crate::calls::{Call, RecordedCall};
use crate::fixtures::{assert_recorded_answers, read_fixture};
use crate::process::SharedStore;
use crate::workload::Objects;

/// Longer than any upgrade of the fixture that is not killed.
const KILL_DELAY: Duration = Duration::from_secs(8);

/// Encodes the fields that format 1 has, in its order.
fn encode_format_1_head(head: &Head) -> bytes::Bytes {
    let Head { sequence, epoch, role, state, tree_versions, intents, next_intent_number, .. } =
        head;
    let reply_count = 0u8;
    let fields = (sequence, epoch, role, state, tree_versions, intents, next_intent_number);
    encode_object_in_format(1, &(fields, reply_count))
}

/// Requires that only the heads of `original` have changed, and that every answer is as recorded.
async fn assert_upgraded(store: &SharedStore, original: &Objects, calls: &[RecordedCall]) {
    let objects = store.copy_objects();
    for (key, content) in original {
        match BranchName::parse_head_key(key) {
            Some(name) => {
                assert_eq!(read_format_version(key, &objects[key]), Ok(2));
                assert!(objects.contains_key(&name.format_marker_key()), "{key}");
            }
            None => assert_eq!(&objects[key], content, "{key}"),
        }
    }
    let database = Database::from_store(store.connect(), NodeOptions::default()).await.unwrap();
    assert_recorded_answers(&database, calls).await;
    let report = Call::new("verify", json!({"all_branches": true})).send(&database).await.unwrap();
    assert_eq!(report["problems"], json!([]));
}

#[tokio::test(start_paused = true)]
async fn a_bucket_of_format_1_is_refused_and_left_unchanged() {
    let (objects, _) = read_fixture(1);
    let store = SharedStore::create(1, &objects).await;
    let mut errors = vec![store.start_process().create_main().await.unwrap_err()];
    for branch in ["main", "agent/Fix 1", "unused"] {
        let status = Call::new("get_write_status", json!({"branch": branch, "write_id": "a"}));
        errors.push(status.send(&store.start_process()).await.unwrap_err());
    }
    assert!(errors.iter().all(|error| error.message.contains("`zograph upgrade`")), "{errors:?}");
    assert!(store.copy_objects() == objects);
}

#[tokio::test(start_paused = true)]
async fn an_upgrade_that_is_killed_at_any_write_is_finished_by_the_next() {
    let (objects, calls) = read_fixture(1);
    for is_directory in [false, true] {
        let upgrade = async |store| match is_directory {
            true => Database::from_store(store, NodeOptions::default()).await.map(drop),
            false => Database::upgrade_store(store).await.map(drop),
        };
        for write_index in 0.. {
            let mut store = SharedStore::create(write_index as u64, &objects).await;
            store.is_directory = is_directory;
            let result = timeout(KILL_DELAY, upgrade(store.connect_until_write(write_index))).await;
            if result.is_ok() {
                assert!(result == Ok(Ok(())) && write_index > 6);
                break;
            }
            if !is_directory {
                let error = store.start_process().create_main().await.unwrap_err();
                assert!(error.message.contains("`zograph upgrade`"), "{error}");
            }
            upgrade(store.connect()).await.unwrap();
            assert_upgraded(&store, &objects, &calls).await;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_upgrades_agree_on_the_database_id() {
    let (objects, calls) = read_fixture(1);
    for seed in 0..10 {
        let store = SharedStore::create(seed, &objects).await;
        let upgrades = (0..3).map(|_| Database::upgrade_store(store.connect()));
        let reports = futures::future::try_join_all(upgrades).await.unwrap();
        assert!(reports.iter().all(|report| report.database_id == reports[0].database_id));
        let upgraded = store.copy_objects();
        let repeated = Database::upgrade_store(store.connect()).await.unwrap();
        assert_eq!((repeated.branch_count, repeated.upgraded_branch_count), (3, 0));
        assert!(store.copy_objects() == upgraded);
        assert_upgraded(&store, &objects, &calls).await;
    }
}

#[tokio::test(start_paused = true)]
async fn an_upgrade_finishes_the_intents_of_a_killed_committer() {
    let store = SharedStore::create(1, &read_fixture(1).0).await;
    Database::upgrade_store(store.connect()).await.unwrap();
    // The claim and the intent are written, and the swap that would publish it is not.
    let killed = Database::new(store.connect_until_write(2), NodeOptions::default());
    let row = json!({"op": "upsert", "table": "File", "row": {"path": "new.py"}});
    let commit = Call::new("commit", json!({"write_id": "unpublished", "mutations": [row]}));
    assert!(timeout(KILL_DELAY, commit.send(&killed)).await.is_err());
    let mut objects = store.copy_objects();
    objects.retain(|key, _| !key.starts_with("branch-names/"));
    for (key, content) in objects.iter_mut().filter(|(key, _)| key.starts_with("heads/")) {
        let head: Head = decode_object(key, content).unwrap();
        assert_eq!(matches!(head.role, Role::Held { .. }), key == "heads/main");
        *content = encode_format_1_head(&head);
    }

    for write_index in 0..12 {
        let store = SharedStore::create(2, &objects).await;
        let killed_upgrade = Database::upgrade_store(store.connect_until_write(write_index));
        let _ = timeout(KILL_DELAY, killed_upgrade).await;
        Database::upgrade_store(store.connect()).await.unwrap();
        assert_eq!(commit.send(&store.start_process()).await.unwrap()["replayed"], true);
    }
}

#[tokio::test(start_paused = true)]
async fn a_head_that_an_earlier_release_creates_later_is_upgraded_when_it_is_read() {
    let store = SharedStore::create(1, &read_fixture(1).0).await;
    Database::upgrade_store(store.connect()).await.unwrap();
    let mut head = Head::default();
    (head.sequence, head.epoch) = (1, Epoch { sequence: 1, nonce: 7 });
    head.role = Role::Held { address: None, generation: 0 };
    store.connect().put_once("heads/late", encode_format_1_head(&head)).await.unwrap();
    let database = store.start_process();
    Call::new("create_branch", json!({"branch": "late"})).send(&database).await.unwrap();
    assert_eq!(read_format_version("", &store.copy_objects()["heads/late"]), Ok(2));
}

#[tokio::test(start_paused = true)]
async fn a_restored_head_of_format_1_stops_a_running_process() {
    let (objects, _) = read_fixture(1);
    let mut store = SharedStore::create(1, &objects).await;
    store.is_directory = true;
    let database = store.start_process();
    database.create_main().await.unwrap();
    store.replace_objects(&objects).await;
    assert_eq!(database.create_main().await.unwrap_err().code, ErrorCode::Damaged);
    assert!(store.copy_objects() == objects);
}

#[tokio::test(start_paused = true)]
async fn a_database_of_format_1_without_main_is_neither_upgraded_nor_replaced() {
    for lost_prefix in ["heads/main", "heads/"] {
        let (mut objects, _) = read_fixture(1);
        objects.retain(|key, _| !key.starts_with(lost_prefix));
        let store = SharedStore::create(1, &objects).await;
        let upgrade_error = Database::upgrade_store(store.connect()).await.unwrap_err();
        for error in [upgrade_error, store.start_process().create_main().await.unwrap_err()] {
            assert!(error.code == ErrorCode::Damaged && error.message.contains("heads/main"));
        }
        assert!(store.copy_objects() == objects);
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_head_does_not_stop_the_upgrade_of_the_others() {
    let (mut objects, _) = read_fixture(1);
    objects.insert("heads/deleted".to_owned(), "truncated".into());
    let store = SharedStore::create(1, &objects).await;
    let report = Database::upgrade_store(store.connect()).await.unwrap();
    assert_eq!(Vec::from_iter(report.damaged_branches), ["deleted"]);
    assert_eq!(report.upgraded_branch_count, 2);
    store.start_process().create_main().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_cursor_from_before_the_upgrade_stays_valid() {
    let store = SharedStore::create(1, &read_fixture(1).0).await;
    Database::upgrade_store(store.connect()).await.unwrap();
    // The release of format 1 returned this after the first change of version 3.
    let page = Call::new(
        "get_changes",
        json!({"cursor": "AgHi36yU67-7wOYBAzAwAACghVdk-uVQLw", "limit": 1}),
    );
    assert_eq!(page.send(&store.start_process()).await.unwrap()["changes"][0]["key"]["path"], "01");
}

#[tokio::test(start_paused = true)]
async fn a_head_that_was_lost_in_format_1_is_damage_until_it_is_given_up() {
    let (mut objects, _) = read_fixture(1);
    objects.remove("heads/deleted").unwrap();
    let store = SharedStore::create(1, &objects).await;
    let report = Database::upgrade_store(store.connect()).await.unwrap();
    let list_error_codes = async || {
        let database = Database::from_store(store.connect(), NodeOptions::default()).await.unwrap();
        let destination = SharedStore::create(2, &Objects::new()).await.connect();
        let log_request = serde_json::from_value(json!({"branch": "deleted"})).unwrap();
        let collection_request = serde_json::from_value(json!({"all_branches": true})).unwrap();
        let errors = [
            database.get_log(log_request).await.err(),
            database.back_up(destination, Default::default()).await.err(),
            database.node().list_branches(None, 100).await.err(),
            database.collect_garbage(collection_request).await.err(),
        ];
        errors.map(|error| error.map(|error| error.code))
    };
    assert_eq!(list_error_codes().await, [Some(ErrorCode::Damaged); 4]);
    store.connect().delete(Vec::from_iter(report.damaged_branches)).await.unwrap();
    assert_eq!(list_error_codes().await, [Some(ErrorCode::NotFound), None, None, None]);
}
