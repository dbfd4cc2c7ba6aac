//! The fork points of a busy branch.

use std::time::Duration;

use futures::future::try_join_all;
use tokio::time::{Instant, sleep};
use zograph_commit::{Counter, ForkPoint, MAIN_BRANCH, Node, NodeOptions, PinHolder, Result};
use zograph_emulator::Profile;
use zograph_table::{KeyRange, Layer, ScanOptions};

use crate::cluster::{COUNTER_TREE, Cluster, decode_count, run_increments};

const SERVER_COUNT: usize = 50;

/// Returns the latency of pinning a fork point, after checking its version and its rows.
async fn fork_and_check(node: &Node, index: usize, version: Option<u64>) -> Result<Duration> {
    let branch = node.get_branch(MAIN_BRANCH)?;
    let min_version = branch.read_head().await?.map_or(0, |stored| stored.head.state.version);
    let (id, start) = (format!("fork-{index}"), Instant::now());
    let holder = PinHolder::Branch { name: id.clone(), write_id: id.clone() };
    let (pin, point, ()) = branch.pin_fork_point(&id, version, holder, &[], || async {}).await?;
    let latency = start.elapsed();
    assert_eq!(pin.version, point.version);
    assert!(version.map_or(point.version >= min_version, |version| point.version == version));
    // Every commit after the creation increments one counter.
    assert_eq!(sum_counters(node, &point).await?, point.version - 1);
    Ok(latency)
}

async fn sum_counters(node: &Node, point: &ForkPoint) -> Result<u64> {
    let runs = point.trees.get(&COUNTER_TREE).into_iter().flatten();
    let layers = Vec::from_iter(runs.cloned().map(Layer::Run));
    assert!(layers.len() <= 10, "{} layers", layers.len());
    let mut scanner =
        node.tables().scan(&layers, KeyRange::all(), u64::MAX, ScanOptions::default());
    let entries = scanner.collect_entries(usize::MAX, usize::MAX).await?;
    Ok(entries.into_iter().map(|entry| decode_count(entry.value)).sum())
}

#[tokio::test(start_paused = true)]
async fn forks_of_a_busy_branch_share_their_files_and_do_not_load_it() -> Result<()> {
    let cluster =
        &Cluster::start(1, Profile::S3, SERVER_COUNT, true, NodeOptions::default()).await?;
    let run_commits = async || {
        let (load_count, _) =
            (cluster.sum_counter(Counter::StateLoads), cluster.take_request_counts());
        let commits = run_increments(cluster, 0..SERVER_COUNT, 1000.0, 5000, 100).await?;
        let load_count = cluster.sum_counter(Counter::StateLoads) - load_count;
        let p99 = compute_p99(commits.into_iter().map(|(_, latency)| latency).collect());
        Result::Ok((p99, load_count, cluster.take_request_counts()["put"]))
    };
    run_commits().await?;
    let (p99_alone, _, put_count_alone) = run_commits().await?;
    let forks = try_join_all((0..2000).map(|index| {
        let node = cluster.get_node(index % SERVER_COUNT);
        cluster.runtime().spawn(async move {
            sleep(Duration::from_millis(2 * index as u64)).await;
            fork_and_check(&node, index, None).await
        })
    }));
    let ((p99, load_count, put_count), latencies) = tokio::try_join!(run_commits(), forks)?;
    let fork_p99 = compute_p99(latencies);
    assert_eq!(load_count, 0);
    assert!(put_count < put_count_alone + 200, "{put_count} puts, {put_count_alone} without forks");
    assert!(p99 < p99_alone * 3 / 2, "commits take {p99:?}, {p99_alone:?} without forks");
    assert!(fork_p99 < Duration::from_millis(500), "forks take {fork_p99:?}");
    Ok(())
}

fn compute_p99(mut latencies: Vec<Duration>) -> Duration {
    latencies.sort_unstable();
    latencies[latencies.len() * 99 / 100]
}

#[tokio::test(start_paused = true)]
async fn fork_points_of_named_versions_have_their_rows_in_any_order() -> Result<()> {
    let cluster = Cluster::start(2, Profile::S3, 2, true, NodeOptions::default()).await?;
    for round in 1..=20 {
        run_increments(&cluster, 0..2, 100.0, 10, 7).await?;
        let latest_version = 1 + 10 * round;
        let earlier_version = 1 + cluster.runtime().generate_u64() % latest_version;
        let versions = [Some(latest_version), None, Some(earlier_version)];
        for (index, &version) in versions[..2 + usize::from(round % 4 == 0)].iter().enumerate() {
            fork_and_check(&cluster.get_node(0), 3 * round as usize + index, version).await?;
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_fork_does_not_depend_on_a_committer_that_is_cut_off() -> Result<()> {
    for (from_store, from_peers) in [(true, false), (false, true), (true, true)] {
        let cluster = Cluster::start(3, Profile::S3, 3, true, NodeOptions::default()).await?;
        run_increments(&cluster, 0..3, 100.0, 50, 7).await?;
        cluster.disconnect(0, from_store, from_peers);
        let latency = fork_and_check(&cluster.get_node(1), 0, None).await?;
        assert!(latency < Duration::from_secs(6), "{latency:?}");
    }
    Ok(())
}
