//! The store has no space for the intents of some or all nodes.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use zograph_commit::{Counter, ErrorCode, NodeOptions, Result};
use zograph_emulator::Profile;

use crate::cluster::{Cluster, create_write, run_increments};

const NODE_COUNT: usize = 3;

/// Returns a cluster whose first replica is the committer, and the index of that node.
async fn start_cluster() -> Result<(Cluster, usize)> {
    let cluster = Cluster::start(7, Profile::S3, NODE_COUNT, true, NodeOptions::default()).await?;
    cluster.join_members().await;
    sleep(Duration::from_secs(5)).await;
    run_increments(&cluster, 0..NODE_COUNT, 20.0, 40, 1).await?;
    let has_role =
        |&index: &usize| !cluster.get_node(index).get_statistics().committer_branches.is_empty();
    let committer = (0..NODE_COUNT).find(has_role).unwrap_or_default();
    Ok((cluster, committer))
}

fn assert_no_long_wait(outcomes: &[(u64, Duration)]) {
    let max_latency = outcomes.iter().map(|(_, latency)| *latency).max();
    assert!(max_latency < Some(Duration::from_secs(3)), "{max_latency:?}");
}

#[tokio::test(start_paused = true)]
async fn a_resent_commit_without_space_is_refused_and_small_ones_beside_it_commit() -> Result<()> {
    let (cluster, _) = start_cluster().await?;
    (0..NODE_COUNT).for_each(|index| cluster.limit_intent_bytes(index, 5000));
    let resend_large_write = async {
        for index in 0..15 {
            let outcome = cluster
                .get_main(index % NODE_COUNT)?
                .write(create_write("large", "fill row 30000 1"))
                .await;
            assert_eq!(outcome.map_err(|error| error.code), Err(ErrorCode::Unavailable));
            sleep(Duration::from_secs(1)).await;
        }
        Ok(())
    };
    let small_writes = run_increments(&cluster, 0..NODE_COUNT, 50.0, 1250, 1);
    assert_no_long_wait(&tokio::try_join!(small_writes, resend_large_write)?.0);
    assert!(cluster.sum_counter(Counter::LostEpochs) <= 30);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_first_replica_that_alone_has_no_space_leaves_the_role_to_another() -> Result<()> {
    let (cluster, committer) = start_cluster().await?;
    cluster.limit_intent_bytes(committer, 0);
    assert_no_long_wait(&run_increments(&cluster, 0..NODE_COUNT, 20.0, 400, 1).await?);
    assert_eq!(cluster.sum_counter(Counter::LostEpochs), 1);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_small_commit_is_refused_if_no_node_has_space() -> Result<()> {
    let (cluster, committer) = start_cluster().await?;
    (0..NODE_COUNT).for_each(|index| cluster.limit_intent_bytes(index, 0));
    let (branch, start) = (cluster.get_main((committer + 1) % NODE_COUNT)?, Instant::now());
    let outcome = branch.write(create_write("small", "add k")).await;
    assert_eq!(outcome.map_err(|error| error.code), Err(ErrorCode::Unavailable));
    assert!(start.elapsed() < Duration::from_secs(10), "{:?}", start.elapsed());
    (0..NODE_COUNT).for_each(|index| cluster.limit_intent_bytes(index, usize::MAX));
    assert!(!branch.write(create_write("small", "add k")).await?.replayed);
    Ok(())
}

/// A known issue: if every process tried such a write, each would end an epoch in a full store.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the large write is refused")]
async fn a_large_commit_for_which_only_the_committer_has_no_space_commits_elsewhere() {
    let (cluster, committer) = start_cluster().await.unwrap();
    cluster.limit_intent_bytes(committer, 0);
    let branch = cluster.get_main((committer + 1) % NODE_COUNT).unwrap();
    let outcome = branch.write(create_write("large", "fill row 30000 1")).await;
    assert!(outcome.is_ok(), "the large write is refused: {outcome:?}");
}
