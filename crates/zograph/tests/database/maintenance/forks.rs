//! The pins that forks and merges hold on their sources.

use std::collections::BTreeMap;

use serde_json::json;
use zograph::ErrorCode;

use super::fixture::{Cluster, DAY, EIGHT_DAYS, Process};
use crate::harness::*;

async fn overwrite_and_compact(process: &Process, branch: &str, size: i64) {
    process.commit(branch, upsert_files("f", 50, size)).await;
    process.compact(json!({"branch": branch, "include_inherited": true})).await;
}

#[tokio::test(start_paused = true)]
async fn grandchild_survives_the_collection_of_its_ancestors_and_frees_them_when_deleted() {
    let (cluster, writer) = Cluster::create(1).await;
    writer.commit_fragment("main", upsert_files("f", 50, 1)).await;
    let main_files = cluster.list_keys(".parquet");
    writer.fork("child", "main").await;
    writer.commit_fragment("child", upsert_files("g", 50, 2)).await;
    writer.fork("grandchild", "child").await;
    let expected = writer.dump("grandchild", None).await;
    overwrite_and_compact(&writer, "main", 3).await;
    overwrite_and_compact(&writer, "child", 4).await;
    writer.delete_branch("child").await;
    for _ in 0..2 {
        cluster.advance_time(EIGHT_DAYS).await;
        assert_eq!(writer.collect_all().await.released_pin_count, 0);
        assert_eq!(cluster.start_process().dump("grandchild", None).await, expected);
    }
    cluster.assert_stored_equals_reachable().await;

    let version = writer.delete_branch("grandchild").await;
    assert_eq!(writer.collect_all().await.released_pin_count, 0);
    assert_eq!(cluster.start_process().dump("grandchild", Some(version - 1)).await, expected);
    for _ in 0..4 {
        // Merges the system trees too, which share the first file.
        writer.commit_fragment("main", json!([])).await;
    }
    writer.compact(json!({"drop_tombstones": true})).await;
    cluster.advance_time(EIGHT_DAYS).await;
    assert_eq!(writer.collect_all().await.released_pin_count, 2);
    assert!(cluster.list_keys(".parquet").is_disjoint(&main_files));
    cluster.assert_stored_equals_reachable().await;
}

#[tokio::test(start_paused = true)]
async fn merge_base_is_kept_although_no_file_of_it_is_shared() {
    let (cluster, writer) = Cluster::create(1).await;
    writer.commit("main", upsert_files("f", 50, 1)).await;
    writer.fork("fork", "main").await;
    writer.commit("fork", json!([update_file("f000000", json!({"owner": "a"}))])).await;
    writer.compact(json!({"branch": "fork", "include_inherited": true})).await;
    overwrite_and_compact(&writer, "main", 2).await;
    cluster.advance_time(EIGHT_DAYS).await;
    assert_eq!(writer.collect_all().await.released_pin_count, 0);
    let merger = cluster.start_process();
    merger.merge("fork", "main", "fail").await.unwrap();
    assert_eq!(
        merger.get_file("main", "f000000").await,
        json!({"path": "f000000", "size": 2, "owner": "a"})
    );
}

#[tokio::test(start_paused = true)]
async fn pins_of_two_deleted_branches_do_not_keep_each_other() {
    let (cluster, writer) = Cluster::create(1).await;
    writer.commit_fragment("main", upsert_files("f", 50, 1)).await;
    writer.fork("left", "main").await;
    writer.fork("right", "left").await;
    for (prefix, source, target) in
        [("a", "right", "left"), ("b", "left", "right"), ("c", "right", "left")]
    {
        // Enough rows for the target to adopt the files of the source.
        writer.commit(source, upsert_files(prefix, 1100, 1)).await;
        writer.merge(source, target, "fail").await.unwrap();
    }
    writer.delete_branch("left").await;
    writer.delete_branch("right").await;
    cluster.advance_time(EIGHT_DAYS).await;
    writer.collect_all().await;
    for branch in ["main", "left", "right"] {
        assert_eq!(writer.count_pins(branch).await, 0, "{branch}");
    }
    cluster.assert_stored_equals_reachable().await;
}

#[tokio::test(start_paused = true)]
async fn fork_paused_at_any_request_is_whole_or_refused() {
    let mut outcome_counts = [0; 2];
    for (request_count, pause) in
        (1..).flat_map(|count| [None, Some(DAY / 2), Some(DAY * 2)].map(|pause| (count, pause)))
    {
        let (cluster, writer) = Cluster::create(request_count).await;
        writer.set_retention("main", 0).await;
        writer.commit_fragment("main", upsert_files("f", 50, 1)).await;
        let version = writer.commit("main", json!([upsert_file("in memory", 1)])).await;
        if pause.is_none() {
            // The fork then writes no file, so only its pin protects it.
            writer.get_branch("main").checkpoint().await.unwrap();
        }
        let (forker, expected) = (cluster.start_process(), writer.dump("main", None).await);
        let request =
            json!({"branch": "fork", "source_version": version, "source": "main", "write_id": "w"});
        let mut fork = Box::pin(forker.database.create_branch(parse(request)));
        if !forker.pause_during(request_count, &mut fork).await {
            break;
        }
        overwrite_and_compact(&writer, "main", 2).await;
        if let Some(pause) = pause {
            cluster.advance_time(pause).await;
        }
        writer.collect_all().await;
        forker.resume();
        fork.await.ok();
        cluster.advance_time(DAY * 2).await;
        writer.collect_all().await;
        let reader = cluster.start_process();
        let is_created = reader.get_branch("fork").get_snapshot(None).await.is_ok();
        assert_eq!(writer.count_pins("main").await, usize::from(is_created), "{request_count}");
        if is_created {
            assert_eq!(reader.dump("fork", None).await, expected, "{request_count}");
        }
        outcome_counts[usize::from(is_created)] += 1;
        cluster.assert_undamaged().await;
    }
    assert!(outcome_counts.iter().all(|count| *count > 0), "{outcome_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn random_histories_keep_every_latest_and_tagged_state_under_zero_retention() {
    const NAMES: [&str; 4] = ["main", "a", "b", "c"];
    for seed in 0..8 {
        let (cluster, writer) = Cluster::create(seed).await;
        writer.set_retention("main", 0).await;
        let (database, mut tags) = (&writer.database, BTreeMap::new());
        for step in 0..50 {
            let [branch, other] = [(); 2].map(|()| NAMES[cluster.draw_below(4) as usize]);
            let tag = format!("t{}", cluster.draw_below(2));
            let result = match cluster.draw_below(12) {
                0..3 => {
                    let rows =
                        upsert_files(branch, [3, 1100][cluster.draw_below(2) as usize], step);
                    writer.try_commit(branch, rows).await.map(drop)
                }
                3..5 => database
                    .create_branch(parse(json!({"branch": branch, "source": other})))
                    .await
                    .map(drop),
                5..7 => writer.merge(other, branch, "source").await.map(drop),
                7 => database.delete_branch(parse(json!({"branch": branch}))).await.map(drop),
                8 => database.compact_tables(parse(json!({"branch": branch}))).await.map(drop),
                9 => database
                    .restore_version(parse(json!({"branch": branch, "tag": tag})))
                    .await
                    .map(drop),
                10 => {
                    tags.remove(&(branch, tag.clone()));
                    database
                        .delete_tag(parse(json!({"branch": branch, "tag": tag})))
                        .await
                        .map(drop)
                }
                _ => {
                    match database.create_tag(parse(json!({"branch": branch, "tag": tag}))).await {
                        Ok(info) => {
                            tags.insert(
                                (branch, tag),
                                (info.version, writer.dump(branch, None).await),
                            );
                            Ok(())
                        }
                        Err(error) => Err(error),
                    }
                }
            };
            assert!(
                !matches!(&result, Err(error) if error.code == ErrorCode::Damaged),
                "seed {seed}: {result:?}"
            );
            if step % 3 == 0 {
                writer.collect_all().await;
            }
        }
        for ((branch, _), (version, rows)) in tags {
            assert!(
                cluster.start_process().dump(branch, Some(version)).await == rows,
                "seed {seed}"
            );
        }
        cluster.assert_undamaged().await;
    }
}
