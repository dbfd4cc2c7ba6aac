//! Reads after a takeover, which moves some of them to a replica with an empty cache.

use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, join_all, try_join_all};
use tokio::time::{Instant, sleep};
use zograph_commit::{MAIN_BRANCH, Node, NodeOptions, ReadRoute, Result};
use zograph_emulator::Profile;

use crate::cluster::{COUNTER_TREE, Cluster, create_write, run_increments};

const SERVER_COUNT: usize = 24;
const GROUP_COUNT: u64 = 5;
const GROUP_ROW_COUNT: u64 = 500;
const MAX_READ_DELAY: Duration = Duration::from_secs(1);

fn read_random_rows(node: Node, _: Bytes) -> BoxFuture<'static, Result<Bytes>> {
    async move {
        let snapshot = node.get_branch(MAIN_BRANCH)?.get_snapshot(None).await?;
        let draw_below = |bound| node.store().runtime().generate_u64() % bound;
        let generate_key =
            |_| format!("{}/{}", draw_below(GROUP_COUNT), draw_below(GROUP_ROW_COUNT));
        let keys: [String; 4] = std::array::from_fn(generate_key);
        try_join_all(keys.iter().map(|key| snapshot.get(COUNTER_TREE, key.as_bytes()))).await?;
        Ok(Bytes::new())
    }
    .boxed()
}

/// Sends 1,000 commits and 1,000 reads a second through every node but the first, the committer.
/// Returns the latency of each read.
async fn offer_load(cluster: &Cluster, duration_s: usize) -> Result<Vec<Result<Duration>>> {
    let request_count = duration_s * 1000;
    let offer_reads = async {
        let mut reads = Vec::new();
        for index in 0..request_count {
            sleep(Duration::from_millis(1)).await;
            let (node, start) = (cluster.get_node(1 + index % (SERVER_COUNT - 1)), Instant::now());
            reads.push(cluster.runtime().spawn(async move {
                let route = ReadRoute { affinity: index as u64, ..ReadRoute::default() };
                let branch = node.get_branch(MAIN_BRANCH)?;
                match branch.forward_read(route, || Some(Bytes::new())).await {
                    Some(result) => result?,
                    None => read_random_rows(node, Bytes::new()).await?,
                };
                Ok(start.elapsed())
            }));
        }
        join_all(reads).await
    };
    let offer_commits = run_increments(cluster, 1..SERVER_COUNT, 1000.0, request_count, 1000);
    let (reads, commits) = tokio::join!(offer_reads, offer_commits);
    commits.map(|_| reads)
}

async fn check_read_latency(has_failover: bool) -> Result<()> {
    let options = NodeOptions::default();
    let cluster = Cluster::start(7, Profile::S3, SERVER_COUNT, true, options).await?;
    (0..SERVER_COUNT).for_each(|index| cluster.get_node(index).set_read_handler(read_random_rows));
    cluster.join_members().await;
    for group in 0..GROUP_COUNT {
        // Each row takes a block.
        let payload = format!("fill {group}/ {GROUP_ROW_COUNT} 65536");
        cluster.get_main(0)?.write(create_write(&payload, &payload)).await?;
    }
    // A cache miss takes about 1 ms of a processor.
    cluster.limit_range_get_rate(1000);
    offer_load(&cluster, 20).await?;
    cluster.disconnect(0, has_failover, has_failover);
    let reads = offer_load(&cluster, 5).await?;
    let max_latency = reads.iter().flatten().max();
    let failure_count = reads.iter().filter(|read| read.is_err()).count();
    assert!(
        failure_count == 0 && max_latency < Some(&MAX_READ_DELAY),
        "reads are late or refused: {failure_count} failed, and the slowest took {max_latency:?}"
    );
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn reads_through_warm_replicas_are_fast() {
    check_read_latency(false).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn loss_of_the_committer_does_not_delay_reads() {
    check_read_latency(true).await.unwrap();
}
