//! The merge bases that a collection retains, and those that it releases.

use serde_json::json;
use tokio::time::Instant;
use zograph::ErrorCode;

use super::fixture::{Cluster, DAY, EIGHT_DAYS, Process};
use crate::harness::*;

/// Creates a database in which every superseded version expires at once.
async fn create_cluster(seed: u64) -> (Cluster, Process) {
    let (cluster, writer) = Cluster::create(seed).await;
    writer.set_retention("main", 0).await;
    (cluster, writer)
}

/// Writes the row `path` twice with checkpoints, so that no later version can supply an earlier one.
async fn overwrite_row(writer: &Process, branch: &str, path: &str, size: i64) -> u64 {
    writer.commit_fragment(branch, json!([upsert_file(path, -size)])).await;
    let version = writer.commit_fragment(branch, json!([upsert_file(path, size)])).await;
    writer.compact(json!({"branch": branch, "include_inherited": true})).await;
    version
}

/// `b` gets a version of `a` through `main`, which then merges a later one. Returns the first.
async fn merge_through_main(writer: &Process) -> u64 {
    writer.fork("a", "main").await;
    writer.fork("b", "main").await;
    let base_version = overwrite_row(writer, "a", "a", 1).await;
    writer.merge("a", "main", "fail").await.unwrap();
    writer.merge("main", "b", "fail").await.unwrap();
    overwrite_row(writer, "a", "a", 2).await;
    writer.merge("a", "main", "fail").await.unwrap();
    base_version
}

/// Without the true base, the row that only `a` has changed is a conflict.
async fn assert_merges_from_a(cluster: &Cluster, target: &str) {
    let merger = cluster.start_process();
    merger.merge("a", target, "fail").await.unwrap();
    assert_eq!(merger.get_file(target, "a").await["size"], 2);
}

#[tokio::test(start_paused = true)]
async fn base_from_a_third_branch_is_kept_until_a_merge_replaces_it() {
    for request in [json!({"all_branches": true}), json!({"branch": "a"})] {
        let (cluster, writer) = create_cluster(1).await;
        let base_version = merge_through_main(&writer).await;
        writer.collect_all().await;
        writer.database.collect_garbage(parse(request)).await.unwrap();
        assert_merges_from_a(&cluster, "b").await;
        // Until then, it is the base of the two bases of `main` and `b`.
        writer.merge("main", "b", "fail").await.unwrap();
        writer.collect_all().await;
        cluster.assert_expired("a", base_version).await;
        cluster.assert_stored_equals_reachable().await;
    }
}

#[tokio::test(start_paused = true)]
async fn base_on_a_deleted_branch_is_kept_until_a_merge_replaces_it() {
    let (cluster, writer) = create_cluster(1).await;
    writer.fork("parent", "main").await;
    let base_version = overwrite_row(&writer, "parent", "a", 1).await;
    for branch in ["a", "b"] {
        writer.fork(branch, "parent").await;
    }
    overwrite_row(&writer, "a", "a", 2).await;
    overwrite_row(&writer, "b", "b", 1).await;
    writer.delete_branch("parent").await;
    // The new incarnation of the name has nothing to do with the base.
    writer.fork("parent", "main").await;
    writer.collect_all().await;
    assert_merges_from_a(&cluster, "b").await;
    writer.collect_all().await;
    cluster.assert_expired("parent", base_version).await;
}

#[tokio::test(start_paused = true)]
async fn base_of_a_branch_that_was_forked_from_its_own_name_is_kept() {
    let (cluster, writer) = create_cluster(1).await;
    writer.fork("b", "main").await;
    let base_version = overwrite_row(&writer, "b", "a", 1).await;
    overwrite_row(&writer, "b", "a", 3).await;
    writer.fork("a", "b").await;
    overwrite_row(&writer, "a", "a", 2).await;
    writer.delete_branch("b").await;
    let request = json!({"branch": "b", "source": "b", "source_version": base_version});
    writer.database.create_branch(parse(request)).await.unwrap();
    overwrite_row(&writer, "b", "b", 1).await;
    for _ in 0..2 {
        writer.collect_all().await;
    }
    assert_merges_from_a(&cluster, "b").await;
}

#[tokio::test(start_paused = true)]
async fn base_of_a_retained_or_tagged_version_is_kept_for_a_later_fork() {
    for is_tagged in [false, true] {
        let (cluster, writer) = create_cluster(1).await;
        let base_version = merge_through_main(&writer).await;
        writer.collect_all().await;
        let (tag, version) =
            (json!({"branch": "b", "tag": "t"}), overwrite_row(&writer, "b", "b", 1).await);
        if is_tagged {
            writer.database.create_tag(parse(tag.clone())).await.unwrap();
        } else {
            writer.set_retention("b", DAY.as_secs()).await;
        }
        writer.merge("main", "b", "fail").await.unwrap();
        writer.delete_branch("b").await;
        writer.collect_all().await;
        let request = json!({"branch": "restored", "source": "b", "source_version": version});
        writer.database.create_branch(parse(request)).await.unwrap();
        if is_tagged {
            writer.database.delete_tag(parse(tag)).await.unwrap();
        }
        cluster.advance_time(DAY * 2).await;
        writer.collect_all().await;
        assert_merges_from_a(&cluster, "restored").await;
        writer.merge("main", "restored", "fail").await.unwrap();
        // A version that is pinned for its files can be forked, so it keeps its bases too.
        overwrite_row(&writer, "restored", "b", 2).await;
        writer.collect_all().await;
        cluster.assert_expired("a", base_version).await;
    }
}

#[tokio::test(start_paused = true)]
async fn base_is_kept_while_the_merge_that_brought_it_is_within_a_longer_retention() {
    let (cluster, writer) = create_cluster(1).await;
    for branch in ["a", "b"] {
        writer.fork(branch, "main").await;
    }
    writer.set_retention("b", DAY.as_secs()).await;
    overwrite_row(&writer, "a", "a", 1).await;
    writer.merge("a", "b", "fail").await.unwrap();
    overwrite_row(&writer, "a", "a", 2).await;
    writer.collect_all().await;
    assert_merges_from_a(&cluster, "b").await;
}

/// A diff between the two branches finds the changed rows through that version.
#[tokio::test(start_paused = true)]
async fn fork_point_is_kept_after_a_merge_until_the_fork_is_deleted() {
    let (cluster, writer) = create_cluster(1).await;
    let fork_version = overwrite_row(&writer, "main", "main", 1).await;
    writer.fork("a", "main").await;
    // After the second compaction, not even the merged version's checkpoint has a file of `main`.
    for size in [1, 2] {
        overwrite_row(&writer, "a", "a", size).await;
    }
    writer.merge("a", "main", "fail").await.unwrap();
    overwrite_row(&writer, "main", "main", 2).await;
    writer.collect_all().await;
    assert_eq!(cluster.start_process().dump("main", Some(fork_version)).await.len(), 1);
    writer.delete_branch("a").await;
    writer.collect_all().await;
    cluster.assert_expired("main", fork_version).await;
}

#[tokio::test(start_paused = true)]
async fn unreadable_branch_fails_the_collection_and_keeps_its_base() {
    let (cluster, writer) = create_cluster(1).await;
    merge_through_main(&writer).await;
    let collector = cluster.start_process();
    collector.fail_reads(Some(writer.get_branch("b").name().head_key()));
    assert_eq!(collector.try_collect_all().await.unwrap_err().code, ErrorCode::Unavailable);
    assert_merges_from_a(&cluster, "b").await;
}

#[tokio::test(start_paused = true)]
async fn collector_paused_at_any_request_keeps_the_base_of_a_concurrent_fork() {
    for request_count in 1.. {
        let (cluster, writer) = create_cluster(request_count).await;
        for branch in ["a", "b"] {
            writer.fork(branch, "main").await;
        }
        overwrite_row(&writer, "a", "a", 1).await;
        writer.merge("a", "b", "fail").await.unwrap();
        overwrite_row(&writer, "a", "a", 2).await;
        let collector = cluster.start_process();
        let mut collection = Box::pin(collector.try_collect_all());
        if !collector.pause_during(request_count, &mut collection).await {
            return assert!(request_count > 100, "{request_count}");
        }
        // The only branch that needs the base changes twice, to names on both sides of its own.
        for (branch, source) in [("z", "b"), ("0", "z")] {
            writer.fork(branch, source).await;
            overwrite_row(&writer, branch, "b", 1).await;
            writer.delete_branch(source).await;
            writer.collect_all().await;
        }
        collector.resume();
        collection.await.ok();
        assert_merges_from_a(&cluster, "0").await;
    }
}

#[tokio::test(start_paused = true)]
async fn merge_paused_at_any_request_is_planned_again_if_its_base_is_replaced_and_collected() {
    for request_count in 1.. {
        let (cluster, writer) = create_cluster(request_count).await;
        merge_through_main(&writer).await;
        writer.commit("a", json!([upsert_file("later", 1)])).await;
        let merger = cluster.start_process();
        let mut merge = Box::pin(merger.merge("a", "b", "fail"));
        if !merger.pause_during(request_count, &mut merge).await {
            return assert!(request_count > 10, "{request_count}");
        }
        writer.merge("main", "b", "fail").await.unwrap();
        writer.collect_all().await;
        merger.resume();
        merge.await.unwrap();
        assert_eq!(writer.get_file("b", "later").await["size"], 1);
    }
}

/// Merges the latest version of each of two branches into the other.
async fn cross_merge(writer: &Process, [first, second]: [&str; 2]) -> zograph::Result<()> {
    let version = writer.get_branch(second).get_snapshot(None).await?.version();
    writer.merge(first, second, "source").await?;
    let request = json!({"branch": first, "source": second, "source_version": version, "on_conflict": "source"});
    writer.database.merge_branch(parse(request)).await.map(drop)
}

#[tokio::test(start_paused = true)]
async fn endless_criss_cross_merges_keep_a_bounded_number_of_pins() {
    let (_cluster, writer) = create_cluster(1).await;
    writer.fork("a", "main").await;
    for round in 1..=25 {
        for branch in ["main", "a"] {
            writer.commit(branch, json!([upsert_file(&format!("{branch}{round}"), 1)])).await;
        }
        cross_merge(&writer, ["main", "a"]).await.unwrap();
        writer.collect_all().await;
        // The merge base and 8 levels of its bases.
        assert_eq!(writer.count_pins("a").await, round.min(9), "round {round}");
    }
}

#[tokio::test(start_paused = true)]
async fn random_histories_keep_the_base_of_every_pair_and_finally_release_every_pin() {
    const NAMES: [&str; 6] = ["main", "a", "b", "c", "d", "e"];
    for seed in 0..std::env::var("SEED_COUNT").map_or(6, |count| count.parse().unwrap()) {
        let (cluster, writer) = create_cluster(seed).await;
        let mut branches = vec!["main"];
        for step in 1..=60 {
            let choose =
                |names: &[&'static str]| names[cluster.draw_below(names.len() as u64) as usize];
            let (branch, source) = (choose(&NAMES), choose(&branches));
            if !branches.contains(&branch) {
                writer.fork(branch, source).await;
                branches.push(branch);
            }
            // Every two versions differ in this row, so a merge needs all levels of its bases.
            writer.commit(branch, json!([upsert_file("shared", step)])).await;
            match cluster.draw_below(8) {
                0..4 if branch != source => {
                    writer.merge(source, branch, "target").await.unwrap();
                }
                4 if branch != source => cross_merge(&writer, [branch, source]).await.unwrap(),
                5 if branch != "main" => {
                    writer.delete_branch(branch).await;
                    branches.retain(|other| *other != branch);
                }
                6 if branch != "main" => {
                    let version =
                        writer.commit(branch, json!([upsert_file("shared", -step)])).await;
                    writer.commit(branch, json!([upsert_file("shared", 0)])).await;
                    writer.merge(branch, "main", "source").await.unwrap();
                    writer.delete_branch(branch).await;
                    let request =
                        json!({"branch": branch, "source": branch, "source_version": version});
                    writer.database.create_branch(parse(request)).await.unwrap();
                }
                _ => {}
            }
            if step % 4 > 0 {
                continue;
            }
            writer.collect_all().await;
            let merger = cluster.start_process();
            for (index, branch) in branches.iter().enumerate() {
                for source in &branches[..index] {
                    let request = json!({"branch": branch, "source": source, "on_conflict": "source", "dry_run": true});
                    let result = merger.database.merge_branch(parse(request)).await;
                    assert!(result.is_ok(), "seed {seed}, step {step}: {result:?}");
                }
            }
        }
        for branch in &branches[1..] {
            writer.delete_branch(branch).await;
        }
        writer.collect_all().await;
        for name in writer.database.node().list_branch_names(None, usize::MAX).await.unwrap() {
            assert_eq!(writer.count_pins(name.as_str()).await, 0, "seed {seed}: {name}");
        }
    }
}

/// Runs a collection in a new process. Returns its store requests and the pins that it released.
async fn measure_collection(cluster: &Cluster, request: serde_json::Value) -> (u64, u64) {
    let (database, start) = (cluster.start_process().database.clone(), Instant::now());
    let report = database.collect_garbage(parse(request.clone())).await.unwrap();
    let operations = database.node().store().get_statistics().list_operations();
    let counts = operations.map(|(name, statistics)| (name, statistics.request_count));
    println!("{request}: {:?} of simulated time, {counts:?}, {report:?}", start.elapsed());
    (counts.iter().map(|(_, count)| count).sum(), report.released_pin_count)
}

/// A third of the branches stay open, a third are merged, and a third are merged and deleted.
async fn create_pull_requests(writer: &Process, branch_count: u64) {
    const OPEN_COUNT: u64 = 6;
    for index in 0..branch_count + OPEN_COUNT {
        writer.commit("main", json!([upsert_file("main", index as i64)])).await;
        if index < branch_count {
            let branch = format!("pr/{index}");
            writer.fork(&branch, "main").await;
            writer.commit(&branch, json!([upsert_file(&branch, 1)])).await;
        }
        let Some(index) = index.checked_sub(OPEN_COUNT) else { continue };
        let branch = format!("pr/{index}");
        if index % 4 == 0 {
            writer.merge("main", &branch, "fail").await.unwrap();
        }
        if index % 3 > 0 {
            writer.merge(&branch, "main", "fail").await.unwrap();
        }
        if index % 3 == 2 {
            writer.delete_branch(&branch).await;
        }
    }
}

/// `BRANCH_COUNT=1500` and `--nocapture` print the figures of `journal/merge-base-retention.md`.
#[tokio::test(start_paused = true)]
async fn store_requests_of_a_collection_are_linear_in_the_branch_count() {
    let branch_count = std::env::var("BRANCH_COUNT").map_or(90, |count| count.parse().unwrap());
    let (cluster, writer) = Cluster::create(1).await;
    create_pull_requests(&writer, branch_count).await;
    cluster.advance_time(EIGHT_DAYS).await;
    let (request_count, released_count) =
        measure_collection(&cluster, json!({"all_branches": true})).await;
    assert!(request_count < 130 * branch_count, "{request_count}");
    // Each deleted branch has held a pin on `main`, and `main` one on it.
    assert!(released_count >= branch_count / 3 * 2, "{released_count}");
    for (request, max_request_count) in
        [(json!({"all_branches": true}), 40 * branch_count), (json!({"branch": "pr/1"}), 120)]
    {
        cluster.advance_time(DAY).await;
        let (request_count, released_count) = measure_collection(&cluster, request).await;
        assert!(request_count < max_request_count, "{request_count}");
        assert_eq!(released_count, 0);
    }
}

/// `review` and `other` descend from a later incarnation of `work` than the head that is put back.
#[tokio::test(start_paused = true)]
async fn a_merge_or_diff_that_needs_a_lost_incarnation_reports_the_restore() {
    let (cluster, writer) = Cluster::create(1).await;
    writer.fork("work", "main").await;
    cluster.advance_time(std::time::Duration::ZERO).await;
    let key = writer.get_branch("work").name().head_key().to_owned();
    let head = cluster.objects.get(&key).await.unwrap().bytes;
    writer.delete_branch("work").await;
    writer.fork("work", "main").await;
    writer.commit("work", json!([upsert_file("lost", 1)])).await;
    for branch in ["review", "other"] {
        writer.fork(branch, "work").await;
    }
    cluster.advance_time(std::time::Duration::ZERO).await;
    cluster.objects.put(&key, head).await.unwrap();
    let process = cluster.start_process();
    for target in ["work", "other"] {
        assert_error(process.merge("review", target, "fail").await, ErrorCode::Damaged, "restore");
    }
    let request = parse(json!({"from_branch": "work", "to_branch": "review"}));
    assert_error(process.database.get_diff(request).await, ErrorCode::Damaged, "restore");
}
