//! A committer fails, and the next writer takes over.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::try_join_all;
use tokio::time::{Instant, sleep};
use zograph::{MAIN_BRANCH, WriteStatus};
use zograph_commit::Counter;
use zograph_sim::environment::{ClusterOptions, Partition, Server, StoreFault, StoreOperation};
use zograph_sim::workload::{Response, Session};

use crate::scenario::*;

const MAX_DELAY: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug)]
enum Failure {
    Crash,
    Pause,
    StoreCutoff,
    /// From the store and from every peer.
    Isolation,
}

const FAILURES: [Failure; 4] =
    [Failure::Crash, Failure::Pause, Failure::StoreCutoff, Failure::Isolation];

fn fail_committer(session: &Session, committer: usize, failure: Failure) {
    let cluster = &session.cluster;
    let process = cluster.get_server(committer).process;
    match failure {
        Failure::Crash => cluster.simulator.crash_process(process),
        Failure::Pause => cluster.simulator.set_paused(process, true),
        Failure::StoreCutoff | Failure::Isolation => {
            cluster.store.set_interceptor(move |request| {
                (request.process == process).then_some(StoreFault::Drop)
            });
        }
    }
    for other in (0..cluster.count_servers()).filter(|_| matches!(failure, Failure::Isolation)) {
        cluster.network.set_partition(other, committer, Some(Partition::Silent));
        cluster.network.set_partition(committer, other, Some(Partition::Silent));
    }
}

/// Offers a load through every other server, and fails the committer after one second.
async fn check_takeover(
    session: Arc<Session>,
    failure: Failure,
    interval: Duration,
    write_count: u32,
) {
    let committer = find_committer(&session).await;
    let servers =
        Vec::from_iter((0..session.cluster.count_servers()).filter(|&index| index != committer));
    let failed_swap_count = session.cluster.sum_counter(Counter::FailedSwaps);
    let (samples, ()) =
        futures::join!(offer_load(&session, &servers, interval, write_count), async {
            sleep(Duration::from_secs(1)).await;
            fail_committer(&session, committer, failure);
        });
    let max_latency = get_max_latency(&samples);
    let failed_swap_count = session.cluster.sum_counter(Counter::FailedSwaps) - failed_swap_count;
    println!(
        "{failure:?}: the slowest write took {max_latency:?}; {failed_swap_count} swaps failed"
    );
    assert!(max_latency <= MAX_DELAY && failed_swap_count <= 20);
    assert_eq!(session.cluster.sum_counter(Counter::Takeovers), 1);
}

#[test]
fn four_hundred_servers_with_stale_heads_recover_within_seconds() {
    for failure in FAILURES {
        run_scenario(1, create_options(400), move |session| {
            check_takeover(session, failure, Duration::from_millis(2), 1000)
        });
    }
}

#[test]
fn servers_without_peer_connections_recover_within_seconds() {
    run_scenario(
        4,
        ClusterOptions { store_only_count: 9, ..create_options(10) },
        |session| async move {
            // Only server 0 has an address, so the head names it if it claims the vacant role.
            sleep(Duration::from_secs(10)).await;
            // It keeps the role only after a second request.
            for write_id in ["claim", "keep"] {
                commit_increment(&session, &session.cluster.get_server(0), write_id)
                    .await
                    .unwrap()
                    .unwrap();
            }
            check_takeover(session, Failure::Crash, Duration::from_millis(20), 150).await;
        },
    );
}

#[test]
fn a_single_write_recovers_a_branch_without_other_traffic() {
    for failure in FAILURES {
        run_scenario(8, create_options(2), move |session| {
            check_takeover(session, failure, Duration::from_millis(1500), 2)
        });
    }
}

#[test]
fn a_committer_that_loses_its_peers_hands_the_role_over_within_seconds() {
    for partition in [Partition::Silent, Partition::Refusing] {
        run_scenario(4, create_options(8), move |session| async move {
            let (cluster, committer) = (&session.cluster, find_committer(&session).await);
            let cut_routes = async {
                sleep(Duration::from_secs(1)).await;
                for other in 0..8 {
                    cluster.network.set_partition(other, committer, Some(partition));
                }
            };
            let servers = Vec::from_iter(0..8);
            let load = offer_load(&session, &servers, Duration::from_millis(5), 1000);
            assert!(get_max_latency(&futures::join!(load, cut_routes).0) <= MAX_DELAY);
            assert_ne!(cluster.find_committer(MAIN_BRANCH), Some(committer));
            let counts = [Counter::Resignations, Counter::Takeovers]
                .map(|counter| cluster.sum_counter(counter));
            // The role moves exactly once: the standby may act before the committer resigns.
            assert!(matches!(counts, [1, 0] | [0, 1]), "{partition:?}: {counts:?}");
        });
    }
}

/// Lets the role become vacant, and writes through `server`. Returns the committer and the latency.
async fn write_after_vacancy(session: &Arc<Session>, server: usize) -> (usize, Duration) {
    sleep(Duration::from_secs(10)).await;
    let latency = get_max_latency(&offer_load(session, &[server], Duration::ZERO, 1).await);
    (session.cluster.find_committer(MAIN_BRANCH).unwrap(), latency)
}

#[test]
fn the_first_running_replica_claims_a_vacant_role() {
    for failure in [Failure::Crash, Failure::Pause] {
        run_scenario(3, create_options(5), move |session| async move {
            offer_load(&session, &[0, 1, 2, 3, 4], Duration::from_secs(5), 10).await;
            let (first, _) = write_after_vacancy(&session, 0).await;
            for server in 1..5 {
                assert_eq!(write_after_vacancy(&session, server).await.0, first);
            }
            sleep(Duration::from_secs(10)).await;
            fail_committer(&session, first, failure);
            let (second, latency) = write_after_vacancy(&session, (first + 1) % 5).await;
            assert!(second != first && latency < Duration::from_secs(1), "{latency:?}");
            assert_eq!(write_after_vacancy(&session, (first + 2) % 5).await.0, second);
            assert_eq!(session.cluster.sum_counter(Counter::Takeovers), 0);
        });
    }
}

#[test]
fn a_rolling_deployment_of_another_peer_protocol_needs_no_takeover() {
    const SERVER_COUNT: usize = 6;
    run_scenario(4, create_options(SERVER_COUNT), |session| async move {
        let cluster = &session.cluster;
        for index in 0..SERVER_COUNT {
            let replace_server = async {
                sleep(Duration::from_secs(1)).await;
                let server = cluster.get_server(index);
                server.call(|database| async move { database.close().await }).await.unwrap();
                for other in 0..SERVER_COUNT {
                    let partition = (other > index).then_some(Partition::Incompatible);
                    cluster.network.set_partition(index, other, partition);
                    cluster.network.set_partition(other, index, partition);
                }
                cluster.restart_server(index);
            };
            let servers = Vec::from_iter((0..SERVER_COUNT).filter(|&other| other != index));
            let load = offer_load(&session, &servers, Duration::from_millis(20), 120);
            let latency = get_max_latency(&futures::join!(load, replace_server).0);
            println!("the slowest write took {latency:?}");
            assert!(latency <= MAX_DELAY);
        }
        assert_eq!(cluster.sum_counter(Counter::Takeovers), 0);
        assert!(cluster.sum_counter(Counter::SubmittedRequests) > 0);
    });
}

/// Crashes the committer after it has put one intent that no head names. Returns the other's index.
async fn crash_before_swap(session: &Session) -> usize {
    let committer = find_committer(session).await;
    let (server, simulator) =
        (session.cluster.get_server(committer), session.cluster.simulator.clone());
    sleep(Duration::from_secs(1)).await;
    let (process, mut has_put_intent) = (server.process, false);
    session.cluster.store.set_interceptor(move |request| {
        has_put_intent |= request.operation == StoreOperation::Put;
        (request.process == process && request.operation == StoreOperation::Swap).then(|| {
            if has_put_intent {
                simulator.crash_process(process);
            }
            StoreFault::Drop
        })
    });
    assert_eq!(commit_increment(session, &server, "interrupted").await, None);
    (committer + 1) % 2
}

async fn check_interrupted_write(session: &Session, other_index: usize, expected: WriteStatus) {
    let (server, start) = (session.cluster.get_server(other_index), Instant::now());
    let status = session.get_status(&server, MAIN_BRANCH, "interrupted", false).await;
    assert_eq!(status, Some(Ok(Response::Status(expected))));
    assert!(start.elapsed() <= MAX_DELAY);
}

#[test]
fn a_takeover_finishes_a_recent_intent() {
    run_scenario(4, create_options(2), |session| async move {
        let other_index = crash_before_swap(&session).await;
        check_interrupted_write(&session, other_index, WriteStatus::Committed { version: 4 }).await;
        assert!(session.cluster.sum_counter(Counter::IntentsFinished) > 0);
    });
}

#[test]
fn a_takeover_undoes_an_intent_past_its_deadline() {
    run_scenario(4, create_options(2), |session| async move {
        let other_index = crash_before_swap(&session).await;
        sleep(Duration::from_secs(30)).await;
        check_interrupted_write(&session, other_index, WriteStatus::NotCommitted).await;
        assert!(session.cluster.sum_counter(Counter::IntentsUndone) > 0);
    });
}

#[test]
fn an_intent_that_vanishes_during_recovery_is_no_error() {
    run_scenario(4, create_options(2), |session| async move {
        let other_index = crash_before_swap(&session).await;
        // A hedged put that was in flight at the crash would restore the intent after its deletion.
        sleep(Duration::from_secs(2)).await;
        let server = session.cluster.get_server(other_index);
        let next_number = session
            .cluster
            .store
            .inspect_head(MAIN_BRANCH, |head| (head.epoch, head.next_intent_number));
        let (epoch, next_number) = next_number.unwrap();
        let name = zograph_commit::BranchName::new(MAIN_BRANCH).unwrap();
        let keys = Vec::from_iter(
            (next_number..next_number + 10).map(|number| name.format_intent_key(epoch, number)),
        );
        assert!(keys.iter().any(|key| session.cluster.store.list_keys().contains(key)));
        server
            .call(|database| async move { database.store().delete(keys).await })
            .await
            .unwrap()
            .unwrap();
        check_interrupted_write(&session, other_index, WriteStatus::NotCommitted).await;
    });
}

/// Leaves `server` with 200 samples of put latency between 1 and 5 s.
async fn stall_puts(session: &Session, server: &Server) {
    let (store, process) = (&session.cluster.store, server.process);
    store.set_interceptor(move |request| (request.process == process).then_some(StoreFault::Stall));
    let slow_puts = server.call(|database| async move {
        let keys = Vec::from_iter((0..200).map(|index| format!("slow/{index}")));
        try_join_all(keys.iter().map(|key| database.store().put_once(key, Bytes::new()))).await
    });
    slow_puts.await.unwrap().unwrap();
    store.clear_interceptor();
}

#[test]
fn a_past_stall_of_the_store_does_not_delay_later_writes() {
    run_scenario(
        4,
        ClusterOptions { store_only_count: 1, ..create_options(2) },
        |session| async move {
            sleep(Duration::from_secs(10)).await;
            stall_puts(&session, &session.cluster.get_server(1)).await;
            // Server 0 becomes the committer and stays so. Server 1 waits for its reply in the head.
            let (_, samples) =
                futures::join!(offer_load(&session, &[0], Duration::from_secs(1), 15), async {
                    sleep(Duration::from_secs(1)).await;
                    offer_load(&session, &[1], Duration::ZERO, 1).await
                });
            assert!(get_max_latency(&samples) <= MAX_DELAY);
        },
    );
}

#[test]
fn a_past_stall_of_the_store_does_not_delay_a_takeover() {
    for (failure, store_only_count) in FAILURES.into_iter().flat_map(|f| [(f, 0), (f, 1)]) {
        let options = ClusterOptions { store_only_count, ..create_options(2) };
        run_scenario(16, options, move |session| async move {
            // The role becomes vacant, and the first replica claims it.
            let claim_role = async || {
                sleep(Duration::from_secs(10)).await;
                offer_load(&session, &[0], Duration::ZERO, 1).await;
                session.cluster.find_committer(MAIN_BRANCH).unwrap()
            };
            claim_role().await;
            let committer = claim_role().await;
            let sender = [1 - committer];
            stall_puts(&session, &session.cluster.get_server(sender[0])).await;
            assert_eq!(claim_role().await, committer);
            fail_committer(&session, committer, failure);
            let latency = get_max_latency(&offer_load(&session, &sender, Duration::ZERO, 1).await);
            assert!(latency <= MAX_DELAY, "{failure:?}: the write took {latency:?}");
            assert_eq!(session.cluster.sum_counter(Counter::Takeovers), 1);
        });
    }
}
