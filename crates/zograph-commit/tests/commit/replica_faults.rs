//! Faults and delays of replicas that must not make a healthy server refuse requests.

use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep};
use zograph_commit::{Counter, ErrorCode, NodeOptions, ReadClass, ReadRoute, Result};
use zograph_emulator::Profile;
use zograph_store::{Phase, StoreError, wait_in_phase};

use crate::cluster::{Cluster, create_write, run_increments};
use crate::forwarding::answer_read;

/// Returns a cluster without read handlers whose last node is no member.
async fn start_cluster_without_handlers(member_count: usize) -> Result<Cluster> {
    let options = NodeOptions::default();
    let cluster = Cluster::start(3, Profile::S3, member_count + 1, true, options.clone()).await?;
    cluster.restart_without_address(member_count, options);
    cluster.join_members().await;
    Ok(cluster)
}

/// Returns an idle cluster whose last node is no member, and so forwards every read.
async fn start_cluster(member_count: usize) -> Result<Cluster> {
    let cluster = start_cluster_without_handlers(member_count).await?;
    (0..member_count).for_each(|index| cluster.get_node(index).set_read_handler(answer_read));
    sleep(Duration::from_secs(20)).await;
    Ok(cluster)
}

/// Reads one row through the node `sender`, as a server does.
async fn read_row(cluster: &Cluster, sender: usize, class: ReadClass) -> Result<Bytes> {
    let route = ReadRoute { class, ..ReadRoute::default() };
    match cluster.get_main(sender)?.forward_read(route, || Some("k0".into())).await {
        Some(result) => result,
        None => answer_read(cluster.get_node(sender), "k0".into()).await,
    }
}

/// Starts `read_count` reads at `rate_per_s`, and returns the codes of those that fail.
async fn list_read_errors(
    cluster: &Cluster,
    sender: usize,
    class: ReadClass,
    (read_count, rate_per_s): (u32, u32),
) -> Vec<ErrorCode> {
    let reads = (0..read_count).map(|index| async move {
        sleep(Duration::from_secs(1) * index / rate_per_s).await;
        read_row(cluster, sender, class).await.err().map(|error| error.code)
    });
    join_all(reads).await.into_iter().flatten().collect()
}

/// Returns the node that answers the next read of `sender`.
async fn find_first_replica(cluster: &Cluster, sender: usize) -> Result<usize> {
    read_row(cluster, sender, ReadClass::Normal).await?;
    let count_reads =
        |index: &usize| cluster.get_node(*index).get_statistics().get_count(Counter::FollowerReads);
    Ok((0..sender).max_by_key(count_reads).unwrap_or_default())
}

#[tokio::test(start_paused = true)]
async fn a_healthy_server_answers_reads_while_the_store_denies_the_replicas() -> Result<()> {
    for (server_count, key_prefix) in [(2, ""), (2, "heads/"), (4, "")] {
        let cluster =
            Cluster::start(3, Profile::S3, server_count, true, NodeOptions::default()).await?;
        (0..server_count).for_each(|index| cluster.get_node(index).set_read_handler(answer_read));
        cluster.join_members().await;
        let read = async {
            sleep(Duration::from_secs(4)).await;
            let committer = (0..server_count).find(|&index| {
                cluster.get_node(index).get_statistics().get_count(Counter::Commits) > 100
            });
            let committer = committer.expect("no node is the committer");
            for index in (0..server_count).filter(|&index| index != committer) {
                cluster.fail_gets(index, key_prefix, StoreError::denied("expired token"));
            }
            let errors = list_read_errors(&cluster, committer, ReadClass::Normal, (100, 20)).await;
            assert_eq!(errors, []);

            cluster.fail_gets(committer, "", StoreError::denied("expired token"));
            let start = Instant::now();
            let errors = list_read_errors(&cluster, committer, ReadClass::Normal, (1, 1)).await;
            assert_eq!(errors, [ErrorCode::StoreDenied]);
            assert!(start.elapsed() < Duration::from_secs(4), "{:?}", start.elapsed());
        };
        tokio::select! {
            biased;
            () = read => {}
            _ = run_increments(&cluster, 0..server_count, 100.0, 6000, 100) => unreachable!(),
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_server_that_cannot_get_the_member_list_reads_locally() -> Result<()> {
    for error in [StoreError::denied("policy"), StoreError::unavailable("injected 503")] {
        let cluster = start_cluster(2).await?;
        cluster.restart_without_address(2, NodeOptions::default());
        cluster.fail_gets(2, "cluster/members", error);
        for max_latency_ms in [2500, 200, 200] {
            let start = Instant::now();
            read_row(&cluster, 2, ReadClass::Normal).await?;
            assert!(start.elapsed().as_millis() < max_latency_ms, "{:?}", start.elapsed());
            sleep(Duration::from_secs(30)).await;
        }

        cluster.fail_gets(2, "unused/", StoreError::denied("policy"));
        assert_eq!(list_read_errors(&cluster, 2, ReadClass::Normal, (30, 1)).await, []);
        assert!(cluster.sum_counter(Counter::ForwardedReads) > 0);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_failover_to_a_farther_replica_throttles_no_read() -> Result<()> {
    const SENDER: usize = 2;
    let cluster = start_cluster(SENDER).await?;
    let near_replica = find_first_replica(&cluster, SENDER).await?;
    cluster.delay_calls(1 - near_replica, Duration::from_millis(25));
    assert_eq!(list_read_errors(&cluster, SENDER, ReadClass::Normal, (300, 100)).await, []);
    cluster.get_node(near_replica).shut_down().await;
    assert_eq!(list_read_errors(&cluster, SENDER, ReadClass::Normal, (1000, 100)).await, []);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn reads_recover_after_the_route_to_their_replica_has_become_longer() -> Result<()> {
    const SENDER: usize = 1;
    let cluster = start_cluster(SENDER).await?;
    assert_eq!(list_read_errors(&cluster, SENDER, ReadClass::Normal, (300, 100)).await, []);
    cluster.delay_calls(0, Duration::from_millis(25));
    list_read_errors(&cluster, SENDER, ReadClass::Normal, (500, 100)).await;
    assert_eq!(list_read_errors(&cluster, SENDER, ReadClass::Normal, (1000, 100)).await, []);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn reads_with_high_limits_and_small_answers_are_not_throttled() -> Result<()> {
    const SENDER: usize = 2;
    let cluster = start_cluster(SENDER).await?;
    assert_eq!(list_read_errors(&cluster, SENDER, ReadClass::Large, (2000, 400)).await.len(), 0);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_replica_without_a_route_to_the_store_delays_only_one_claim() -> Result<()> {
    const SENDER: usize = 3;
    let cluster = start_cluster(SENDER).await?;
    let replica = find_first_replica(&cluster, SENDER).await?;
    cluster.disconnect(replica, true, false);
    let (branch, mut latencies) = (cluster.get_main((replica + 1) % SENDER)?, Vec::new());
    for index in 0..6 {
        sleep(Duration::from_secs(20)).await;
        let start = Instant::now();
        branch.write(create_write(&format!("w{index}"), "add k0")).await?;
        latencies.push(start.elapsed());
    }
    assert!(latencies[1..].iter().all(|it| it.as_millis() < 700), "{latencies:?}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_replica_builds_one_large_answer_for_each_thread_and_throttles_the_excess() -> Result<()>
{
    const SENDER: usize = 1;
    let options = NodeOptions::default();
    let cluster = Cluster::start(3, Profile::S3, SENDER + 1, true, options.clone()).await?;
    cluster.restart_without_address(SENDER, options);
    cluster.get_node(0).set_read_handler(|node, _| {
        Box::pin(async move {
            node.get_branch(zograph_commit::MAIN_BRANCH)?.admit_large_answer().await?;
            sleep(Duration::from_millis(100)).await;
            Ok(Bytes::new())
        })
    });
    cluster.join_members().await;
    let errors = list_read_errors(&cluster, SENDER, ReadClass::Large, (400, 40)).await;
    assert!((250..=310).contains(&errors.len()), "{} reads failed", errors.len());
    assert!(errors.iter().all(|code| *code == ErrorCode::Throttled), "{errors:?}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_replica_whose_threads_delay_its_messages_is_not_taken_for_a_congested_network()
-> Result<()> {
    const SENDER: usize = 1;
    let cluster = start_cluster_without_handlers(SENDER).await?;
    cluster.get_node(0).set_read_handler(|node, payload| {
        Box::pin(async move {
            wait_in_phase(Phase::Queue, Box::pin(sleep(Duration::from_millis(5)))).await;
            answer_read(node, payload).await
        })
    });
    assert_eq!(list_read_errors(&cluster, SENDER, ReadClass::Normal, (600, 200)).await, []);
    cluster.delay_calls(0, Duration::from_millis(40));
    assert_eq!(list_read_errors(&cluster, SENDER, ReadClass::Normal, (1000, 200)).await, []);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn late_answers_of_long_polls_throttle_no_read() -> Result<()> {
    const SENDER: usize = 1;
    let cluster = start_cluster(SENDER).await?;
    assert_eq!(list_read_errors(&cluster, SENDER, ReadClass::Normal, (600, 200)).await, []);
    cluster.delay_calls(0, Duration::from_millis(40));
    assert_eq!(list_read_errors(&cluster, SENDER, ReadClass::LongPoll, (300, 200)).await, []);
    cluster.delay_calls(0, Duration::ZERO);
    assert_eq!(list_read_errors(&cluster, SENDER, ReadClass::Normal, (200, 200)).await, []);
    Ok(())
}

thread_local! {
    /// The address of the replica whose reads never end.
    static STALLED_ADDRESS: std::cell::RefCell<Option<String>> = const { std::cell::RefCell::new(None) };
}

/// Returns a cluster whose replicas answer with their address, unless that is `STALLED_ADDRESS`.
async fn start_address_cluster(member_count: usize) -> Result<Cluster> {
    let cluster = start_cluster_without_handlers(member_count).await?;
    for index in 0..member_count {
        cluster.get_node(index).set_read_handler(|node, payload| {
            Box::pin(async move {
                let address = node.options().address.clone();
                if STALLED_ADDRESS.with_borrow(|stalled| *stalled == address) {
                    std::future::pending::<()>().await;
                }
                answer_read(node, payload).await?;
                Ok(address.unwrap_or_default().into())
            })
        });
    }
    sleep(Duration::from_secs(20)).await;
    Ok(cluster)
}

/// Returns the address of the replica that answers a cheap read of `sender`, and the latency.
async fn read_address(
    cluster: &Cluster,
    sender: usize,
    affinity: u64,
) -> Result<(String, Duration)> {
    let route = ReadRoute { affinity, is_hedged: true, ..ReadRoute::default() };
    let (branch, start) = (cluster.get_main(sender)?, Instant::now());
    let answer = branch
        .forward_read(route, || Some("k0".into()))
        .await
        .unwrap_or_else(|| panic!("node {sender} has read locally"))?;
    Ok((String::from_utf8_lossy(&answer).into_owned(), start.elapsed()))
}

#[tokio::test(start_paused = true)]
async fn a_lookup_that_hangs_on_the_replica_of_a_quiet_branch_goes_to_the_spare() -> Result<()> {
    const SENDER: usize = 3;
    let cluster = start_address_cluster(SENDER).await?;
    let (first_address, _) = read_address(&cluster, SENDER, 0).await?;
    STALLED_ADDRESS.set(Some(first_address.clone()));
    for max_latency_ms in [2500, 1000, 500] {
        let (address, latency) = read_address(&cluster, SENDER, 0).await?;
        assert!(address != first_address && latency.as_millis() < max_latency_ms, "{latency:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn lookups_are_answered_while_other_reads_hold_all_permits_of_the_replicas() -> Result<()> {
    const SENDER: usize = 3;
    let cluster = start_cluster(SENDER).await?;
    let branch = cluster.get_main(SENDER)?;
    let read_key = async |key: &'static str, delay_ms, is_hedged| {
        sleep(Duration::from_millis(delay_ms)).await;
        let route = ReadRoute { is_hedged, ..ReadRoute::default() };
        let answer = branch.forward_read(route, || Some(key.into())).await;
        answer.map(|answer| answer.map(drop).map_err(|error| error.code))
    };
    let (stalled_outcomes, lookup_outcomes) = tokio::join!(
        join_all((0..5000).map(|index| read_key("stalled", index, false))),
        join_all((0..100).map(|index| read_key("k0", index * 50, true))),
    );
    assert!(stalled_outcomes.contains(&Some(Err(ErrorCode::Throttled))));
    assert_eq!(lookup_outcomes, [Some(Ok(())); 100]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_keys_of_a_busy_branch_keep_their_replicas_until_a_lookup_hangs() -> Result<()> {
    const SENDER: usize = 6;
    let cluster = start_address_cluster(SENDER).await?;
    let read_keys = async || {
        let reads = (0..200).map(async |affinity| {
            sleep(Duration::from_millis(affinity * 10)).await;
            read_address(&cluster, SENDER, affinity).await
        });
        try_join_all(reads).await.map(|it| it.into_iter().unzip::<_, _, Vec<_>, Vec<_>>())
    };
    let test = async {
        for _ in 0..2 {
            read_keys().await?;
        }
        let (addresses, _) = read_keys().await?;
        let first_count = addresses.iter().filter(|it| **it == addresses[0]).count();
        assert!((75..=125).contains(&first_count), "{addresses:?}");
        assert_eq!(read_keys().await?.0, addresses);

        STALLED_ADDRESS.set(Some(addresses[0].clone()));
        let (new_addresses, latencies) = read_keys().await?;
        let other_address = addresses.iter().find(|it| **it != addresses[0]);
        assert!(new_addresses.iter().all(|it| Some(it) == other_address), "{new_addresses:?}");
        assert!(latencies.iter().all(|it| it.as_millis() < 550), "{latencies:?}");
        Ok(())
    };
    tokio::select! {
        biased;
        result = test => result,
        _ = run_increments(&cluster, 0..SENDER, 100.0, 6000, 100) => unreachable!(),
    }
}

#[tokio::test(start_paused = true)]
async fn one_farther_replica_of_a_busy_branch_throttles_no_read() -> Result<()> {
    const SENDER: usize = 6;
    let cluster = start_address_cluster(SENDER).await?;
    let read_keys = async |key_count| {
        let reads = (0..key_count).map(async |affinity| {
            sleep(Duration::from_millis(affinity * 10)).await;
            read_address(&cluster, SENDER, affinity).await
        });
        try_join_all(reads).await
    };
    let test = async {
        let (address, _) = read_keys(400).await?.swap_remove(399);
        cluster.delay_calls(address.parse().unwrap(), Duration::from_millis(25));
        read_keys(2000).await.map(drop)
    };
    tokio::select! {
        biased;
        result = test => result,
        _ = run_increments(&cluster, 0..SENDER, 100.0, 6000, 100) => unreachable!(),
    }
}
