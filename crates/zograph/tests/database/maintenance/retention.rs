//! Retention, pins and versions by time.

use std::time::Duration;

use serde_json::json;
use tokio::time::sleep;
use zograph::ErrorCode;
use zograph::load::{ExportRequest, Format, WriteOptions};

use super::fixture::{Cluster, DAY, EIGHT_DAYS};
use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn version_is_kept_for_seven_days_of_the_store_even_if_the_collector_is_ahead() {
    let (cluster, writer) = Cluster::create(1).await;
    let version = writer.commit("main", json!([upsert_file("a", 1)])).await;
    let expected = writer.dump("main", None).await;
    // A version's age does not count while it is the latest.
    cluster.advance_time(EIGHT_DAYS).await;
    let request = json!({"write_id": "w", "mutations": [upsert_file("a", 2)]});
    writer.database.commit(parse(request.clone())).await.unwrap();
    writer.collect_all().await;
    cluster.advance_time(DAY * 7 - Duration::from_secs(120)).await;
    cluster.start_process_with_clock_offset(DAY).collect_all().await;
    assert_eq!(cluster.start_process().dump("main", Some(version)).await, expected);

    cluster.advance_time(Duration::from_secs(120)).await;
    assert!(writer.collect_all().await.deleted_intent_count > 0);
    cluster.assert_expired("main", version).await;
    // The log and the write IDs outlive the data.
    let reader = cluster.start_process();
    assert!(reader.database.commit(parse(request)).await.unwrap().replayed);
    assert_eq!(reader.database.get_log(Default::default()).await.unwrap().commits.len(), 4);
}

#[tokio::test(start_paused = true)]
async fn truncated_timestamps_never_shorten_the_retention() {
    for offset_ms in (0..1000).step_by(125) {
        let (cluster, writer) = Cluster::create(1).await;
        writer.set_retention("main", 2).await;
        sleep(Duration::from_millis(offset_ms)).await;
        let version = writer.commit("main", json!([])).await;
        let expiry = tokio::time::Instant::now() + Duration::from_secs(2);
        writer.get_branch("main").checkpoint().await.unwrap();
        tokio::time::sleep_until(expiry - Duration::from_millis(100)).await;
        cluster.start_process().collect_all().await;
        let retention = writer.database.get_retention(Default::default()).await.unwrap();
        assert!(retention.min_retained_version < version, "offset {offset_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn stored_retention_binds_every_collector_and_main_sets_the_default() {
    let (cluster, writer) = Cluster::create(1).await;
    writer.set_retention("main", 30 * DAY.as_secs()).await;
    for branch in ["inheriting", "short"] {
        writer.fork(branch, "main").await;
        writer.commit(branch, json!([upsert_file("a", 1)])).await;
    }
    writer.set_retention("short", 60).await;
    cluster.advance_time(EIGHT_DAYS).await;
    cluster.start_process().collect_all().await;
    cluster.assert_expired("short", 1).await;
    for branch in ["main", "inheriting"] {
        assert!(cluster.start_process().dump(branch, Some(1)).await.is_empty());
    }
    let request = parse(json!({"branch": "short", "retention_s": null}));
    let expected =
        json!({"retention_s": 30 * 86_400, "inherited": true, "min_retained_version": 2});
    assert_eq!(to_json(writer.database.set_retention(request).await.unwrap()), expected);
    let request = parse(json!({"retention_s": u64::MAX}));
    assert_error(
        writer.database.set_retention(request).await,
        ErrorCode::LimitExceeded,
        "retention_s",
    );
}

#[tokio::test(start_paused = true)]
async fn collector_paused_at_any_request_expires_nothing_after_the_retention_is_raised() {
    // The branch that is collected, and the branch whose setting applies to it.
    for (branch, setting_branch) in [("main", "main"), ("fork", "fork"), ("fork", "main")] {
        for request_count in 1.. {
            let (cluster, writer) = Cluster::create(request_count).await;
            writer.fork("fork", "main").await;
            writer.set_retention(setting_branch, 0).await;
            writer.commit_fragment(branch, json!([upsert_file("a", 1)])).await;
            cluster.advance_time(Duration::ZERO).await;
            let collector = cluster.start_process();
            let request = parse(json!({"branch": branch}));
            let mut collection = Box::pin(collector.database.collect_garbage(request));
            let is_paused = collector.pause_during(request_count, &mut collection).await;
            let get_min_version = async || {
                let retention = writer.database.get_retention(parse(json!({"branch": branch})));
                retention.await.unwrap().min_retained_version
            };
            if !is_paused {
                assert!(get_min_version().await > 1);
                break;
            }
            writer.set_retention(setting_branch, 30 * DAY.as_secs()).await;
            let expected = get_min_version().await;
            // A write to the branch would replace a paused committer, and so refuse its swap.
            if request_count % 2 == 0 {
                writer.commit_fragment(branch, json!([upsert_file("a", 2)])).await;
            }
            collector.resume();
            if let Err(error) = collection.await {
                assert_ne!(error.code, ErrorCode::Damaged, "{error}");
            }
            let context = format!("{branch} under {setting_branch}, request {request_count}");
            assert_eq!(get_min_version().await, expected, "{context}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn paused_scan_of_a_pinned_version_is_identical_until_the_pin_expires() {
    let (cluster, writer) = Cluster::create(1).await;
    writer.set_retention("main", 0).await;
    writer.commit_fragment("main", upsert_files("f", 100, 1)).await;
    let version = writer.commit("main", upsert_files("g", 100, 1)).await;
    let pin = writer.database.create_pin(parse(json!({"retention_s": 3600}))).await.unwrap();
    assert_eq!(pin.version, version);
    let scan = |cursor| json!({"requests": [{"op": "scan", "table": "File", "limit": 50, "cursor": cursor}]});
    let reader = cluster.start_process();
    let cursor = reader.read(scan(json!(null))).await.unwrap()["results"][0]["next_cursor"].take();
    let expected = writer.read(scan(cursor.clone())).await.unwrap();
    let renew = async |retention_s: u64| {
        writer
            .database
            .renew_pin(parse(json!({"pin_id": pin.pin_id, "retention_s": retention_s})))
            .await
    };
    assert_eq!(renew(1).await.unwrap(), pin);
    for size in 2..5 {
        assert!(renew(3601).await.unwrap().expires_at > pin.expires_at);
        writer.commit("main", upsert_files("f", 100, size)).await;
        writer.compact(json!({})).await;
        cluster.advance_time(Duration::from_secs(3000)).await;
        assert!(
            cluster.start_process_with_clock_offset(DAY).collect_all().await.deleted_file_count > 0
        );
        assert_eq!(cluster.start_process().read(scan(cursor.clone())).await.unwrap(), expected);
    }
    assert_eq!(reader.read(scan(cursor.clone())).await.unwrap(), expected);
    cluster.assert_expired("main", version + 1).await;
    let request = parse(json!({"version": version + 1}));
    assert_error(writer.database.create_pin(request).await, ErrorCode::VersionExpired, "expired");
    assert_eq!(writer.database.list_pins(Default::default()).await.unwrap().pins.len(), 1);

    cluster.advance_time(Duration::from_secs(600)).await;
    assert_eq!(writer.collect_all().await.released_pin_count, 1);
    assert_error(
        cluster.start_process().read(scan(cursor)).await,
        ErrorCode::VersionExpired,
        "expired",
    );
    assert_error(renew(60).await, ErrorCode::NotFound, &pin.pin_id);
    cluster.assert_stored_equals_reachable().await;
}

#[tokio::test(start_paused = true)]
async fn time_resolves_to_the_last_version_committed_by_then() {
    let (_cluster, writer) = Cluster::create(1).await;
    for size in 0..9 {
        writer.commit("main", json!([upsert_file("a", size)])).await;
    }
    let resolve = async |time: &str| writer.database.resolve_time("main", time).await;
    for commit in writer.database.get_log(Default::default()).await.unwrap().commits {
        assert_eq!(resolve(&commit.time).await.unwrap(), commit.version);
        let response = writer.read(json!({"time": commit.time, "requests": []})).await.unwrap();
        assert_eq!(response["version"], commit.version);
        let before = commit.time.parse::<jiff::Timestamp>().unwrap() - Duration::from_millis(1);
        assert_eq!(resolve(&before.to_string()).await.unwrap_or(0), commit.version - 1);
    }
    assert_error(resolve("1960-01-01T00:00:00Z").await, ErrorCode::NotFound, "no version");
    assert_error(resolve("2116-12-31T23:59:60Z").await, ErrorCode::InvalidRequest, "leap second");
    assert_error(resolve("yesterday").await, ErrorCode::InvalidRequest, "`time`");
}

#[tokio::test(start_paused = true)]
async fn job_listing_omits_an_expiry_that_ends_meanwhile() {
    for request_count in 1.. {
        let (cluster, writer) = Cluster::create(request_count).await;
        writer.set_retention("main", 0).await;
        writer.commit_fragment("main", json!([upsert_file("a", 1)])).await;
        cluster.advance_time(Duration::ZERO).await;
        let (collector, lister) = (cluster.start_process(), cluster.start_process());
        lister.database.list_jobs(Default::default()).await.unwrap();
        let mut collection = Box::pin(collector.try_collect_all());
        if !collector.pause_during(request_count, &mut collection).await {
            break;
        }
        let mut listing = Box::pin(lister.database.list_jobs(Default::default()));
        // The first request reads the head.
        let is_paused = lister.pause_during(1, &mut listing).await;
        let listing = async {
            if is_paused {
                listing.await.unwrap();
            }
        };
        let end_collection = async {
            sleep(Duration::from_millis(500)).await;
            collector.resume();
            collection.await.unwrap();
            lister.resume();
        };
        tokio::join!(listing, end_collection);
    }
}

#[tokio::test(start_paused = true)]
async fn pin_paused_at_any_request_is_readable_or_refused() {
    let mut outcome_counts = [0; 2];
    for request_count in 1.. {
        let (cluster, writer) = Cluster::create(request_count).await;
        writer.set_retention("main", 0).await;
        let version = writer.commit_fragment("main", upsert_files("f", 20, 1)).await;
        let (pinner, expected) = (cluster.start_process(), writer.dump("main", None).await);
        let mut pin = Box::pin(pinner.database.create_pin(parse(json!({"version": version}))));
        if !pinner.pause_during(request_count, &mut pin).await {
            break;
        }
        writer.commit("main", upsert_files("f", 20, 2)).await;
        writer.compact(json!({})).await;
        writer.collect_all().await;
        pinner.resume();
        let outcome = pin.await;
        outcome_counts[usize::from(outcome.is_ok())] += 1;
        match outcome {
            Ok(_) => {
                assert_eq!(cluster.start_process().dump("main", Some(version)).await, expected)
            }
            Err(error) => assert_eq!(error.code, ErrorCode::VersionExpired, "{error}"),
        }
    }
    assert!(outcome_counts.iter().all(|count| *count > 0), "{outcome_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn paused_export_continues_in_the_compacted_files() {
    const LARGE_ROW_COUNT: u64 = 600;
    let (cluster, writer) = Cluster::create(1).await;
    writer.set_retention("main", 0).await;
    // Random text, so that the table is larger than a scan's read-ahead even when compressed.
    let draw_word = |_| format!("{:x}", cluster.draw_below(u64::MAX));
    for batch in 0..LARGE_ROW_COUNT / 100 {
        let create_row = |index| {
            let owner: String = (0..4000).map(draw_word).collect();
            upsert("File", json!({"path": format!("{batch}/{index}"), "owner": owner}))
        };
        writer.commit("main", (0..100).map(create_row).collect()).await;
    }
    writer.compact(json!({})).await;
    for request_count in (1..).step_by(3) {
        let version = writer.commit_fragment("main", json!([upsert_file("small", 1)])).await;
        let options = WriteOptions::from(Format::Csv);
        let request =
            ExportRequest { branch: "main".to_owned(), version, table: "File".to_owned(), options };
        let exporter = cluster.start_process();
        let mut export = Box::pin(exporter.database.export_table(request, std::io::sink()));
        if !exporter.pause_during(request_count, &mut export).await {
            break;
        }
        writer.compact(json!({})).await;
        assert!(writer.collect_all().await.deleted_file_count > 0);
        exporter.resume();
        assert_eq!(export.await.unwrap().row_count, LARGE_ROW_COUNT + 1, "{request_count}");
    }
}

#[tokio::test(start_paused = true)]
async fn replayed_retention_change_returns_its_original_answer() {
    let (cluster, writer) = Cluster::create(1).await;
    writer.fork("feature", "main").await;
    let reset_retention = async || {
        let request = json!({"branch": "feature", "retention_s": null, "write_id": "reset"});
        writer.database.set_retention(parse(request)).await.unwrap()
    };
    let original = reset_retention().await;
    writer.commit("feature", json!([upsert_file("a", 1)])).await;
    writer.set_retention("main", 60).await;
    cluster.advance_time(EIGHT_DAYS).await;
    writer.collect_all().await;
    cluster.assert_expired("feature", 1).await;
    assert_eq!(reset_retention().await, original);
}
