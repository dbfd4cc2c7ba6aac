//! Reads through replicas.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{BoxFuture, try_join_all};
use tokio::time::{Instant, sleep};
use zograph_commit::{
    Branch, Counter, ErrorCode, FollowerInfo, MAIN_BRANCH, Node, NodeOptions, ReadRoute, Result,
};
use zograph_emulator::Profile;

use crate::cluster::{COUNTER_TREE, Cluster, create_write, decode_count, run_increments};

/// It starts to read when the others have the roles, and never writes again.
const READER: usize = 11;

thread_local! {
    /// The reads of `stalled` and `throttled` that replicas have begun.
    static FAILED_READ_COUNT: std::cell::Cell<u32> = const { std::cell::Cell::new(0) };
    /// Whether a replica has begun a read of `stalled-once`.
    static HAS_STALLED: std::cell::Cell<bool> = const { std::cell::Cell::new(false) };
}

/// Payloads are a key, with an optional `@VERSION`. A read of `stalled` never ends, nor does the first
/// of `stalled-once`, and one of `throttled` finds the follower's memory in use.
pub(crate) fn answer_read(node: Node, payload: Bytes) -> BoxFuture<'static, Result<Bytes>> {
    async move {
        let text = String::from_utf8_lossy(&payload);
        let (key, version) = text.split_once('@').unwrap_or((&text, ""));
        FAILED_READ_COUNT
            .set(FAILED_READ_COUNT.get() + u32::from(matches!(key, "stalled" | "throttled")));
        match key {
            "stalled" => return std::future::pending().await,
            "stalled-once" if !HAS_STALLED.replace(true) => return std::future::pending().await,
            "throttled" => return Err(zograph_commit::Error::new(ErrorCode::Throttled, "full")),
            _ => {}
        }
        let snapshot = node.get_branch(MAIN_BRANCH)?.get_snapshot(version.parse().ok()).await?;
        let cell = snapshot.get(COUNTER_TREE, key.as_bytes()).await?;
        Ok(cell.and_then(|cell| cell.value).unwrap_or_default())
    }
    .boxed()
}

/// Node 0 is the committer, and the reader has seen its head.
async fn start_cluster(seed: u64) -> Result<Cluster> {
    let cluster =
        Cluster::start(seed, Profile::S3, READER + 1, true, NodeOptions::default()).await?;
    (0..=READER).for_each(|index| cluster.get_node(index).set_read_handler(answer_read));
    cluster.join_members().await;
    cluster.get_main(READER)?.write(create_write("first", "add k0")).await?;
    Ok(cluster)
}

/// Like [`start_cluster`], with a reader that cannot be appointed, and so must forward every read.
async fn start_cluster_with_pure_reader(seed: u64) -> Result<Cluster> {
    let options = NodeOptions::default();
    let cluster = Cluster::start(seed, Profile::S3, READER + 1, true, options.clone()).await?;
    cluster.restart_without_address(READER, options);
    (0..READER).for_each(|index| cluster.get_node(index).set_read_handler(answer_read));
    cluster.join_members().await;
    cluster.get_main(READER)?.write(create_write("first", "add k0")).await?;
    Ok(cluster)
}

async fn forward_read(branch: &Branch, payload: &str, affinity: u64) -> Result<Option<u64>> {
    let route = ReadRoute { affinity, ..ReadRoute::default() };
    let answer = branch.forward_read(route, || Some(payload.to_owned().into())).await;
    Ok(answer.transpose()?.map(|value| decode_count(Some(value))))
}

async fn list_followers(cluster: &Cluster) -> Result<Vec<FollowerInfo>> {
    Ok(cluster.get_main(READER)?.read_roles().await?.followers.unwrap_or_default())
}

fn get_index(follower: &FollowerInfo) -> usize {
    follower.address.parse().unwrap_or(usize::MAX)
}

fn get_count(cluster: &Cluster, index: usize, counter: Counter) -> u64 {
    cluster.get_node(index).get_statistics().get_count(counter)
}

/// Runs `scenario` once the branch has its successors, while `writers` commit
/// 200 times a second.
async fn run_under_load<T>(
    cluster: &Cluster,
    writers: Range<usize>,
    scenario: impl Future<Output = Result<T>>,
) -> Result<T> {
    let prepared_scenario = async {
        for _ in 0..30 {
            sleep(Duration::from_millis(100)).await;
            let route = ReadRoute::default();
            cluster.get_main(1)?.forward_read(route, || Some("k0".into())).await;
        }
        assert_eq!(list_followers(cluster).await?.len(), 2);
        scenario.await
    };
    tokio::select! {
        biased;
        result = prepared_scenario => result,
        result = run_increments(cluster, writers, 200.0, 20_000, 1) => {
            panic!("the writes ended first: {:?}", result.err())
        }
    }
}

/// Reads 20 times a second for `duration_s`. Returns the share of reads that a follower answered,
/// and the longest latency. Each read must be as new as those that ended before it.
async fn measure_reads(reader: &Branch, duration_s: u64) -> Result<(f64, Duration)> {
    let max_count = &std::cell::Cell::new(0);
    let reads = (0..duration_s * 20).map(|index| async move {
        sleep(Duration::from_millis(index * 50)).await;
        let (start, min_count) = (Instant::now(), max_count.get());
        let count = forward_read(reader, "k0", index).await?;
        assert!(count.is_none_or(|count| count >= min_count), "{count:?} < {min_count}");
        max_count.update(|old| old.max(count.unwrap_or(0)));
        Ok::<_, zograph_commit::Error>((count.is_some(), start.elapsed()))
    });
    let outcomes = try_join_all(reads).await?;
    let share = outcomes.iter().filter(|outcome| outcome.0).count() as f64 / outcomes.len() as f64;
    Ok((share, outcomes.iter().map(|outcome| outcome.1).max().unwrap_or_default()))
}

/// Alternates a write and a read, which must include that write. Only a reader that is itself a
/// follower may run it locally.
async fn check_reads_after_writes(cluster: &Cluster, read_count: u64) -> Result<()> {
    let reader = cluster.get_main(READER)?;
    for index in 0..read_count {
        let version = reader.write(create_write(&format!("w{index}"), "add k0")).await?.version;
        let count = match forward_read(&reader, "k0", index).await? {
            Some(count) => count,
            None => {
                assert!(get_count(cluster, READER, Counter::Appointments) > 0, "read {index}");
                decode_count(Some(answer_read(cluster.get_node(READER), "k0".into()).await?))
            }
        };
        assert!(count >= version - 1, "read {index}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_quiet_branch_has_one_replica_and_a_busy_one_loses_its_followers_when_it_is_idle()
-> Result<()> {
    let cluster = start_cluster(7).await?;
    for index in 0..=READER {
        forward_read(&cluster.get_main(index)?, "k0", index as u64).await?;
    }
    let counts = (0..=READER).map(|index| get_count(&cluster, index, Counter::FollowerReads));
    assert_eq!(Vec::from_iter(counts.filter(|&count| count > 0)), [READER as u64]);
    run_increments(&cluster, 0..READER, 2.0, 20, 1).await?;
    assert_eq!(cluster.sum_counter(Counter::Appointments), 0);

    run_increments(&cluster, 0..READER, 100.0, 300, 1).await?;
    let followers = list_followers(&cluster).await?;
    let [first, second] = &followers[..] else { panic!("{followers:?}") };
    assert!(matches!(first, FollowerInfo { is_standby: true, lag: Some(..20), .. }));
    assert!(matches!(second, FollowerInfo { is_standby: false, lag: Some(..20), .. }));
    measure_reads(&cluster.get_main(READER)?, 1).await?;
    assert_eq!(list_followers(&cluster).await?.iter().filter(|it| it.serves_reads).count(), 2);
    sleep(Duration::from_secs(9)).await;
    cluster.take_request_counts();
    sleep(Duration::from_secs(60)).await;
    assert!(cluster.take_request_counts().is_empty());
    assert!(
        cluster.get_node(get_index(&followers[0])).get_statistics().followed_branches.is_empty()
    );
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_reader_never_loads_the_branch_even_across_a_takeover() -> Result<()> {
    let unappointed_count = &std::cell::Cell::new(0);
    for seed in 0..6 {
        let cluster = start_cluster(seed).await?;
        let reader = cluster.get_main(READER)?;
        let fault = async {
            sleep(Duration::from_secs(5)).await;
            cluster.disconnect(0, true, true);
            Ok(())
        };
        let scenario = async {
            let standby = get_index(&list_followers(&cluster).await?[0]);
            let ((share, max_latency), (), ()) = tokio::try_join!(
                measure_reads(&reader, 7),
                check_reads_after_writes(&cluster, 70),
                fault
            )?;
            assert_eq!(
                (
                    get_count(&cluster, standby, Counter::Takeovers),
                    cluster.sum_counter(Counter::Takeovers)
                ),
                (1, 1)
            );
            assert!(max_latency < Duration::from_millis(750), "seed {seed}: {max_latency:?}");
            if get_count(&cluster, READER, Counter::Appointments) == 0 {
                unappointed_count.update(|count| count + 1);
                assert_eq!((share, get_count(&cluster, READER, Counter::StateLoads)), (1.0, 0));
            }
            assert_eq!(get_count(&cluster, 0, Counter::FollowerReads), 0);
            Ok(())
        };
        run_under_load(&cluster, 1..READER, scenario).await?;
    }
    assert!(unappointed_count.get() > 0);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_reader_waits_through_several_failed_successors() -> Result<()> {
    let mut takeover_counts = Vec::new();
    for seed in 7..11 {
        takeover_counts.push(read_through_failed_successors(seed).await?);
    }
    assert!(takeover_counts.iter().any(|&count| count >= 4), "{takeover_counts:?}");
    Ok(())
}

/// Returns the number of takeovers. The failures end early if the reader itself takes over.
async fn read_through_failed_successors(seed: u64) -> Result<u64> {
    let cluster = start_cluster(seed).await?;
    let reader = cluster.get_main(READER)?;
    let faults = async {
        sleep(Duration::from_secs(1)).await;
        while cluster.sum_counter(Counter::Takeovers) < 4
            && get_count(&cluster, READER, Counter::Takeovers) == 0
        {
            for index in 0..READER {
                if !cluster.get_node(index).get_statistics().committer_branches.is_empty() {
                    cluster.disconnect(index, true, true);
                }
            }
            sleep(Duration::from_millis(1)).await;
        }
        Ok(())
    };
    let scenario = async { tokio::try_join!(measure_reads(&reader, 4), faults) };
    let ((share, _), ()) = run_under_load(&cluster, 1..READER, scenario).await?;
    assert_eq!(get_count(&cluster, READER, Counter::FailedForwards), 0);
    assert!(share == 1.0 || get_count(&cluster, READER, Counter::Appointments) > 0, "{share}");
    Ok(cluster.sum_counter(Counter::Takeovers))
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_is_no_follower_forwards_every_read_through_failed_committers() -> Result<()>
{
    for seed in 7..11 {
        for takeover_count in [1, 4] {
            let cluster = start_cluster_with_pure_reader(seed).await?;
            let reader = cluster.get_main(READER)?;
            let faults = async {
                sleep(Duration::from_secs(2)).await;
                while cluster.sum_counter(Counter::Takeovers) < takeover_count {
                    for index in 0..READER {
                        if !cluster.get_node(index).get_statistics().committer_branches.is_empty() {
                            cluster.disconnect(index, true, true);
                        }
                    }
                    sleep(Duration::from_millis(1)).await;
                }
                Ok(())
            };
            let scenario = async { tokio::try_join!(measure_reads(&reader, 4), faults) };
            let ((share, _), ()) = run_under_load(&cluster, 1..READER, scenario).await?;
            let counts = [Counter::StateLoads, Counter::FailedForwards, Counter::Takeovers]
                .map(|counter| get_count(&cluster, READER, counter));
            let case = format!("seed {seed}, {takeover_count} takeovers");
            assert_eq!((share, counts), (1.0, [0; 3]), "{case}");
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_read_moves_on_from_a_replica_that_is_cut_off() -> Result<()> {
    for (from_store, from_peers) in [(true, true), (false, true), (true, false)] {
        let cluster = start_cluster(7).await?;
        let reader = cluster.get_main(READER)?;
        let scenario = async {
            measure_reads(&reader, 1).await?;
            let follower = list_followers(&cluster).await?.swap_remove(1);
            cluster.disconnect(get_index(&follower), from_store, from_peers);
            let ((_, max_latency), ()) = tokio::try_join!(
                measure_reads(&reader, 5),
                check_reads_after_writes(&cluster, 30)
            )?;
            assert!(max_latency < Duration::from_millis(550), "{max_latency:?}");
            let (_, later_latency) = measure_reads(&reader, 2).await?;
            assert!(later_latency < Duration::from_millis(200), "{later_latency:?}");
            assert_eq!(cluster.sum_counter(Counter::FailedForwards), 0);
            assert_eq!(get_count(&cluster, 0, Counter::LostEpochs), 0);
            Ok(())
        };
        run_under_load(&cluster, 0..READER, scenario).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_standby_that_is_cut_off_does_not_take_over() -> Result<()> {
    for seed in 0..10 {
        let cluster = start_cluster(seed).await?;
        let scenario = async {
            sleep(Duration::from_secs(3)).await;
            let standby = get_index(&list_followers(&cluster).await?[0]);
            cluster.partition_peers(standby..standby + 1);
            sleep(Duration::from_secs(6)).await;
            assert_eq!(cluster.sum_counter(Counter::Takeovers), 0, "seed {seed}");
            assert_ne!(get_index(&list_followers(&cluster).await?[0]), standby);
            Ok(())
        };
        run_under_load(&cluster, 0..READER, scenario).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_is_cut_off_reads_locally_until_its_route_returns() -> Result<()> {
    let cluster = start_cluster(7).await?;
    let reader = cluster.get_main(READER)?;
    let scenario = async {
        assert_eq!(measure_reads(&reader, 2).await?.0, 1.0);
        cluster.partition_peers(READER..READER + 1);
        let start = Instant::now();
        assert_eq!(measure_reads(&reader, 8).await?.0, 0.0);
        let moves = [Counter::Takeovers, Counter::Resignations].map(|it| cluster.sum_counter(it));
        assert_eq!(moves, [0, 0], "a reader that is cut off moves no role");
        assert!(
            start.elapsed() < Duration::from_millis(8100),
            "the last reads did not wait: {:?}",
            start.elapsed()
        );
        cluster.partition_peers(0..0);
        measure_reads(&reader, 5).await?;
        assert_eq!(measure_reads(&reader, 1).await?.0, 1.0);
        Ok(())
    };
    run_under_load(&cluster, 1..READER, scenario).await
}

#[tokio::test(start_paused = true)]
async fn a_slow_read_is_not_repeated_and_an_excess_is_refused_after_two_replicas() -> Result<()> {
    let cluster = start_cluster(7).await?;
    let reader = cluster.get_main(READER)?;
    let scenario = async {
        let timeout = forward_read(&reader, "stalled", 0).await.map_err(|error| error.code);
        assert_eq!(timeout, Err(ErrorCode::Unavailable));
        assert_eq!(FAILED_READ_COUNT.take(), 1);
        let refusal = forward_read(&reader, "throttled", 0).await.map_err(|error| error.code);
        assert_eq!(refusal, Err(ErrorCode::Throttled));
        assert_eq!(FAILED_READ_COUNT.take(), 2);
        assert_eq!(get_count(&cluster, READER, Counter::StateLoads), 0);
        assert_eq!(get_count(&cluster, 0, Counter::FollowerReads), 0);
        Ok(())
    };
    run_under_load(&cluster, 1..READER, scenario).await
}

#[tokio::test(start_paused = true)]
#[should_panic(expected = "the read is unavailable")]
async fn a_read_that_hangs_on_one_replica_is_not_unavailable() {
    let cluster = start_cluster(7).await.unwrap();
    let reader = cluster.get_main(READER).unwrap();
    let scenario = async {
        let outcome = forward_read(&reader, "stalled-once", 0).await.map_err(|error| error.code);
        assert_ne!(outcome, Err(ErrorCode::Unavailable), "the read is unavailable");
        assert_eq!(outcome, Ok(Some(0)));
        Ok(())
    };
    run_under_load(&cluster, 1..READER, scenario).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_committer_without_the_store_causes_no_stale_read() -> Result<()> {
    let cluster = start_cluster(7).await?;
    let scenario = async {
        cluster.disconnect(0, true, false);
        check_reads_after_writes(&cluster, 10).await?;
        assert!(get_count(&cluster, READER, Counter::ForwardedReads) > 0);
        Ok(())
    };
    run_under_load(&cluster, 1..READER, scenario).await?;
    assert_eq!(cluster.sum_counter(Counter::Takeovers), 1);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn followers_answer_for_any_version() -> Result<()> {
    let cluster = start_cluster(7).await?;
    let reader = cluster.get_main(READER)?;
    let scenario = async {
        reader.checkpoint().await?;
        for version in [2, 5, 300] {
            assert_eq!(
                forward_read(&reader, &format!("k0@{version}"), 0).await?,
                Some(version - 1)
            );
        }
        let missing = forward_read(&reader, "k0@99999", 0).await.map_err(|error| error.code);
        assert_eq!(missing, Err(ErrorCode::NotFound));
        Ok(())
    };
    run_under_load(&cluster, 1..READER, scenario).await
}

#[tokio::test(start_paused = true)]
async fn one_hot_key_is_spread_over_a_growing_set_of_replicas() -> Result<()> {
    let cluster = start_cluster(7).await?;
    let reader = cluster.get_main(READER)?;
    // On the paused clock a read costs only its overhead, so it takes many to load a follower.
    let scenario = async {
        let mut reads = Vec::new();
        for _ in 0..400 {
            let reader = reader.clone();
            reads.push(cluster.runtime().spawn(async move {
                try_join_all((0..200).map(|_| forward_read(&reader, "k0", 7))).await
            }));
            sleep(Duration::from_millis(10)).await;
        }
        try_join_all(reads).await?;
        let followers = list_followers(&cluster).await?;
        let is_used = |index: &usize| get_count(&cluster, *index, Counter::FollowerReads) > 1000;
        let used = BTreeSet::from_iter(followers.iter().map(get_index).filter(is_used));
        assert!(followers.len() >= 4 && used.len() >= 2, "{used:?} of {followers:?}");
        Ok(())
    };
    run_under_load(&cluster, 1..READER, scenario).await
}

#[tokio::test(start_paused = true)]
async fn a_graceful_exit_hands_the_role_to_the_standby() -> Result<()> {
    let cluster = start_cluster(7).await?;
    let scenario = async {
        let standby = get_index(&list_followers(&cluster).await?[0]);
        cluster.get_node(0).shut_down().await;
        sleep(Duration::from_millis(150)).await;
        assert_eq!(cluster.get_node(standby).get_statistics().committer_branches, [MAIN_BRANCH]);
        assert_eq!(cluster.sum_counter(Counter::FailedSwaps), 0);
        Ok(())
    };
    run_under_load(&cluster, 1..READER, scenario).await
}

#[tokio::test(start_paused = true)]
async fn a_reader_stops_waiting_if_the_committer_and_all_followers_fail() -> Result<()> {
    let cluster = start_cluster(7).await?;
    let reader = cluster.get_main(READER)?;
    run_under_load(&cluster, 1..READER, measure_reads(&reader, 1)).await?;
    (0..READER).for_each(|index| cluster.disconnect(index, true, true));
    let start = Instant::now();
    for _ in 0..3 {
        assert_eq!(forward_read(&reader, "k0", 0).await?, None);
    }
    assert!(start.elapsed() < Duration::from_secs(5), "{:?}", start.elapsed());
    let counts = [Counter::FailedForwards, Counter::Takeovers].map(|it| cluster.sum_counter(it));
    assert_eq!(counts, [3, 0], "each read has run locally, and none has moved the role");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_replica_without_the_store_gets_no_reads_of_an_unwritten_branch_until_its_route_returns()
-> Result<()> {
    let cluster = start_cluster_with_pure_reader(7).await?;
    let reader = cluster.get_main(READER)?;
    measure_reads(&reader, 5).await?;
    let count_answers = |index| get_count(&cluster, index, Counter::FollowerReads);
    let replica = (0..READER).max_by_key(|&index| count_answers(index)).unwrap();
    cluster.disconnect(replica, true, false);
    for (duration_s, limit_ms) in [(3, 550), (30, 200)] {
        let (share, max_latency) = measure_reads(&reader, duration_s).await?;
        assert!(share == 1.0 && max_latency.as_millis() < limit_ms, "{share}, {max_latency:?}");
    }
    cluster.reconnect(replica);
    let answer_count = count_answers(replica);
    measure_reads(&reader, 30).await?;
    assert!(count_answers(replica) > answer_count);

    (0..READER).for_each(|index| cluster.disconnect(index, true, false));
    let (share, max_latency) = measure_reads(&reader, 5).await?;
    assert!(share == 0.0 && max_latency < Duration::from_secs(3), "{share}, {max_latency:?}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_outage_of_the_store_moves_no_read_to_a_colder_process() -> Result<()> {
    let cluster = start_cluster_with_pure_reader(7).await?;
    let reader = cluster.get_main(READER)?;
    let delay_gets = |delay| (0..=READER).for_each(|index| cluster.delay_head_gets(index, delay));
    let outage = async {
        delay_gets(Duration::from_secs(3));
        sleep(Duration::from_secs(6)).await;
        delay_gets(Duration::ZERO);
        Ok(())
    };
    measure_reads(&reader, 2).await?;
    let ((share, _), ()) = tokio::try_join!(measure_reads(&reader, 10), outage)?;
    let is_used = |index: &usize| get_count(&cluster, *index, Counter::FollowerReads) > 0;
    assert!(share == 1.0 && (0..READER).filter(is_used).count() <= 2, "{share}");
    Ok(())
}
