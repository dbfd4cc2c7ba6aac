//! Reads that exceed what the network or the store can carry.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep};
use zograph_commit::{Counter, ErrorCode, Node, NodeOptions, ReadRoute, Result};
use zograph_emulator::Profile;

use crate::cluster::{Cluster, create_write, run_increments};
use crate::forwarding::answer_read;

const TICK: Duration = Duration::from_millis(10);

async fn start_cluster(server_count: usize) -> Result<Cluster> {
    start_cluster_with(server_count, NodeOptions::default()).await
}

async fn start_cluster_with(server_count: usize, options: NodeOptions) -> Result<Cluster> {
    let cluster = Cluster::start(7, Profile::S3, server_count, true, options).await?;
    (0..server_count).for_each(|index| cluster.get_node(index).set_read_handler(answer_read));
    cluster.join_members().await;
    cluster.get_main(0)?.write(create_write("first", "fill large 1 120000")).await?;
    sleep(Duration::from_secs(10)).await;
    Ok(cluster)
}

/// Reads for one second through the first `server_count` nodes in turn, as a server does. Returns the
/// number of answers; every other read was refused.
async fn offer_reads(cluster: &Cluster, server_count: usize, rate_per_s: usize) -> usize {
    let mut reads = Vec::new();
    for index in 0..rate_per_s {
        if index % (rate_per_s / 100) == 0 {
            sleep(TICK).await;
        }
        let node = cluster.get_node(index % server_count);
        reads.push(cluster.runtime().spawn(async move {
            let route = ReadRoute { affinity: index as u64, ..ReadRoute::default() };
            let payload = Bytes::from("large0");
            let branch = node.get_branch(zograph_commit::MAIN_BRANCH)?;
            match branch.forward_read(route, || Some(payload.clone())).await {
                Some(result) => result,
                None => answer_read(node, payload).await,
            }
        }));
    }
    let errors = join_all(reads).await.into_iter().filter_map(Result::err);
    rate_per_s - errors.inspect(|it| assert_eq!(it.code, ErrorCode::Throttled, "{it}")).count()
}

/// Returns the answers of each of `duration_s` seconds.
async fn offer_steady_reads(
    cluster: &Cluster,
    server_count: usize,
    rate_per_s: usize,
    duration_s: u64,
) -> Vec<usize> {
    join_all((0..duration_s).map(|second| async move {
        sleep(Duration::from_secs(second)).await;
        offer_reads(cluster, server_count, rate_per_s).await
    }))
    .await
}

fn compute_p99(commits: &[(u64, Duration)]) -> Duration {
    let mut latencies = Vec::from_iter(commits.iter().map(|(_, latency)| *latency));
    latencies.sort_unstable();
    latencies[latencies.len() * 99 / 100]
}

#[tokio::test(start_paused = true)]
async fn a_step_to_more_reads_than_the_network_carries_is_refused_and_commits_go_on() -> Result<()>
{
    const SERVER_COUNT: usize = 100;
    let cluster = start_cluster_with(SERVER_COUNT, NodeOptions::default()).await?;
    cluster.limit_call_rate(8000);
    let alone = run_increments(&cluster, 0..SERVER_COUNT, 200.0, 1000, 100).await?;
    let (beside, answer_counts) = tokio::join!(
        run_increments(&cluster, 0..SERVER_COUNT, 200.0, 2000, 100),
        offer_steady_reads(&cluster, SERVER_COUNT, 12_000, 10),
    );
    let beside = beside?;
    let p99s = [&alone[..], &beside[..600], &beside[600..]].map(compute_p99);
    assert!(p99s[1] < Duration::from_secs(1) && p99s[2] < p99s[0] * 3 / 2, "{p99s:?}");
    assert!(answer_counts[3..].iter().all(|&count| count > 2000), "{answer_counts:?}");
    let failures = [Counter::Takeovers, Counter::FailedForwards, Counter::SubmittedRequests];
    assert_eq!(failures.map(|counter| cluster.sum_counter(counter)), [0; 3]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_burst_through_one_of_many_senders_is_not_refused() -> Result<()> {
    const SERVER_COUNT: usize = 200;
    let cluster = start_cluster(SERVER_COUNT).await?;
    let burst = async {
        sleep(Duration::from_secs(4)).await;
        let branch = cluster.get_main(SERVER_COUNT - 1)?;
        let read = |_| branch.forward_read(ReadRoute::default(), || Some("k0".into()));
        join_all((0..500).map(read)).await.into_iter().flatten().collect::<Result<Vec<_>>>()
    };
    let (commits, answer_counts, burst) = tokio::join!(
        run_increments(&cluster, 0..SERVER_COUNT, 100.0, 600, 100),
        offer_steady_reads(&cluster, SERVER_COUNT, 1000, 6),
        burst,
    );
    assert_eq!((commits?.len(), burst?.len(), answer_counts), (600, 500, vec![1000; 6]));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn many_readers_of_an_idle_branch_share_their_gets_and_start_no_committer() -> Result<()> {
    const SERVER_COUNT: usize = 40;
    let cluster = start_cluster(SERVER_COUNT).await?;
    cluster.take_request_counts();
    offer_steady_reads(&cluster, SERVER_COUNT, 2000, 3).await;
    assert_eq!(Vec::from_iter(cluster.take_request_counts().into_keys()), ["get"]);

    cluster.limit_get_rate(1000);
    offer_steady_reads(&cluster, SERVER_COUNT, 2000, 5).await;
    cluster.take_request_counts();
    assert_eq!(offer_steady_reads(&cluster, SERVER_COUNT, 2000, 2).await, [2000; 2]);
    let get_count = cluster.take_request_counts()["get"];
    assert!(get_count < 800, "{get_count} gets for 4,000 reads");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_reader_whose_head_is_idle_and_old_does_not_load_a_busy_branch() -> Result<()> {
    let cluster = start_cluster(9).await?;
    let (node, reader) = (cluster.get_node(8), cluster.get_main(8)?);
    reader.get_snapshot(None).await?;
    let load_count = node.get_statistics().get_count(Counter::StateLoads);
    let read = async {
        sleep(Duration::from_secs(3)).await;
        reader.forward_read(ReadRoute::default(), || Some("k0".into())).await.transpose()
    };
    let (commits, answer) = tokio::join!(run_increments(&cluster, 0..8, 200.0, 800, 1), read);
    commits?;
    assert!(answer?.is_some());
    let counters = [Counter::StateLoads, Counter::Appointments];
    assert_eq!(counters.map(|it| node.get_statistics().get_count(it)), [load_count, 0]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn processes_that_all_load_a_busy_branch_are_paced_and_the_excess_is_refused() -> Result<()> {
    for has_takeover in [false, true] {
        check_pacing_of_loads(has_takeover).await?;
    }
    Ok(())
}

/// A committer sends the log from its memory, unless the log precedes its takeover.
async fn check_pacing_of_loads(has_takeover: bool) -> Result<()> {
    const SERVER_COUNT: usize = 300;
    let options = NodeOptions { checkpoint_intent_count: 1000, ..NodeOptions::default() };
    let cluster = Cluster::start(7, Profile::S3, SERVER_COUNT, true, options).await?;
    if !has_takeover {
        cluster.get_main(0)?.write(create_write("first", "fill large 20 100000")).await?;
    }
    let loads = async {
        sleep(Duration::from_secs(3)).await;
        cluster.disconnect(0, has_takeover, has_takeover);
        sleep(Duration::from_secs(2)).await;
        cluster.take_request_counts();
        let load = async |index| cluster.get_main(index)?.get_snapshot(None).await.map(drop);
        join_all((4..SERVER_COUNT).map(load)).await
    };
    let count_gets = async {
        sleep(Duration::from_secs(7)).await;
        cluster.take_request_counts()["get"]
    };
    let (commits, loads, get_count) = tokio::join!(
        run_increments(&cluster, usize::from(has_takeover)..4, 50.0, 650, 10),
        loads,
        count_gets
    );
    commits?;
    assert!(get_count < 6500, "{get_count} gets in 2 s");
    let errors = Vec::from_iter(loads.into_iter().filter_map(Result::err));
    if !has_takeover {
        assert!(errors.is_empty() && get_count < 1500, "{get_count} gets, {errors:?}");
        return Ok(());
    }
    assert!((1..SERVER_COUNT - 50).contains(&errors.len()), "{}", errors.len());
    assert!(errors.iter().all(|error| error.code == ErrorCode::Throttled), "{errors:?}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_replica_sends_an_answer_that_is_unexpectedly_large() -> Result<()> {
    let cluster = start_cluster(9).await?;
    // The committer of a busy branch forwards every read.
    cluster.get_main(0)?.write(create_write("huge", "fill huge 1 9000000")).await?;
    let read = async {
        sleep(Duration::from_secs(3)).await;
        cluster
            .get_main(0)?
            .forward_read(ReadRoute::default(), || Some("huge0".into()))
            .await
            .transpose()
    };
    let (commits, answer) = tokio::join!(run_increments(&cluster, 0..9, 100.0, 500, 1), read);
    assert_eq!((commits?.len(), answer?.map(|value| value.len())), (500, Some(9_000_000)));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn reads_recover_from_a_congested_network_although_each_sender_has_few_reads() -> Result<()> {
    const SERVER_COUNT: usize = 400;
    let cluster = start_cluster_with(SERVER_COUNT, NodeOptions::default()).await?;
    let congest_network = async {
        sleep(Duration::from_secs(3)).await;
        cluster.limit_call_rate(2000);
        let start_count = cluster.sum_counter(Counter::ForwardedReads);
        sleep(Duration::from_secs(4)).await;
        cluster.limit_call_rate(1_000_000);
        (cluster.sum_counter(Counter::ForwardedReads) - start_count) / 4
    };
    let (commits, answer_counts, congested_answers_per_s) = tokio::join!(
        run_increments(&cluster, 0..SERVER_COUNT, 50.0, 1100, 100),
        offer_steady_reads(&cluster, SERVER_COUNT, 4000, 22),
        congest_network,
    );
    commits?;
    assert!(congested_answers_per_s < 2600, "{congested_answers_per_s}");
    assert_eq!(answer_counts.last(), Some(&4000), "{answer_counts:?}");
    Ok(())
}

/// The old servers are cut off, and the new ones have only seen the head of the old committer.
#[tokio::test(start_paused = true)]
async fn new_servers_under_reads_use_the_replicas_instead_of_loading_the_branch() -> Result<()> {
    const OLD_COUNT: usize = 4;
    const SERVER_COUNT: usize = 100;
    let cluster = start_cluster(SERVER_COUNT).await?;
    run_increments(&cluster, 0..OLD_COUNT, 100.0, 300, 100).await?;
    (0..OLD_COUNT).for_each(|index| cluster.disconnect(index, true, true));
    for index in OLD_COUNT..SERVER_COUNT {
        cluster.get_main(index)?.read_head().await?;
    }
    let old_load_count = cluster.sum_counter(Counter::StateLoads);
    let read = async |node: Node, delay_ms| {
        sleep(Duration::from_millis(delay_ms)).await;
        let (branch, payload) = (node.get_branch(zograph_commit::MAIN_BRANCH)?, Bytes::from("k0"));
        match branch.forward_read(ReadRoute::default(), || Some(payload.clone())).await {
            Some(result) => result,
            None => answer_read(node, payload).await,
        }
    };
    let nodes = (OLD_COUNT..SERVER_COUNT).cycle().map(|index| cluster.get_node(index));
    let reads = nodes.zip(0..4000).map(|(node, delay_ms)| read(node, delay_ms));
    let (commits, reads) = tokio::join!(
        run_increments(&cluster, OLD_COUNT..SERVER_COUNT, 100.0, 400, 100),
        try_join_all(reads.map(|read| cluster.runtime().spawn(read)))
    );
    assert_eq!((commits?.len(), reads?.len()), (400, 4000));
    let load_count = cluster.sum_counter(Counter::StateLoads) - old_load_count;
    assert!(load_count <= 12, "{load_count} of {SERVER_COUNT} servers have loaded the branch");
    Ok(())
}

/// S3 allows 5,500 reads a second of one prefix. The sides have the load of 400 servers at 1,000
/// commits and 1,000 reads a second, scaled to a tenth.
#[tokio::test(start_paused = true)]
async fn the_sides_of_a_partition_do_not_exceed_the_limit_of_the_store_for_the_head() -> Result<()>
{
    const SERVER_COUNT: usize = 40;
    let cluster = start_cluster_with(SERVER_COUNT, NodeOptions::default()).await?;
    let measure_rate = async {
        sleep(Duration::from_secs(4)).await;
        cluster.partition_peers_into((0..4).map(|side| side * 10..side * 10 + 10));
        sleep(Duration::from_secs(8)).await;
        let start_count = cluster.count_head_gets();
        sleep(Duration::from_secs(20)).await;
        (cluster.count_head_gets() - start_count) / 20
    };
    let (commits, _, gets_per_s) = tokio::join!(
        run_increments(&cluster, 0..SERVER_COUNT, 100.0, 3300, 100),
        offer_steady_reads(&cluster, SERVER_COUNT, 100, 33),
        measure_rate
    );
    commits?;
    assert!(gets_per_s * 10 <= 5500, "{gets_per_s} gets a second");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_new_server_of_a_busy_branch_that_is_cut_off_reads_locally() -> Result<()> {
    const SERVER_COUNT: usize = 40;
    let cluster = start_cluster(SERVER_COUNT + 1).await?;
    let read_without_peers = async {
        sleep(Duration::from_secs(3)).await;
        let branch = cluster.get_main(SERVER_COUNT)?;
        branch.read_head().await?;
        let forward_read = || branch.forward_read(ReadRoute::default(), || Some("k0".into()));
        assert!(forward_read().await.transpose()?.is_some());
        cluster.disconnect(SERVER_COUNT, false, true);
        let start = Instant::now();
        assert!(forward_read().await.transpose()?.is_none());
        assert!(start.elapsed() < Duration::from_secs(4), "{:?}", start.elapsed());
        Ok(())
    };
    let (commits, _, read) = tokio::join!(
        run_increments(&cluster, 0..SERVER_COUNT, 100.0, 800, 100),
        offer_steady_reads(&cluster, SERVER_COUNT, 500, 8),
        read_without_peers
    );
    commits.and(read)
}
