//! Followers that are stale, paused, cut off or replaced, and takeovers by the standby. The frame
//! of each scenario checks that no read is stale or older than an earlier one.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout};
use zograph::MAIN_BRANCH;
use zograph_commit::Counter;
use zograph_sim::environment::{ClusterOptions, Partition, ProcessId, StoreFault, StoreOperation};
use zograph_sim::workload::{Response, Session};

use crate::scenario::*;

const SERVER_COUNT: usize = 8;
const WRITE_INTERVAL: Duration = Duration::from_millis(10);
const READ_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Fault {
    Exit,
    Kill,
    Pause,
    /// From all other servers.
    Partition,
    /// It can still read the store.
    LostWrites,
    StoreCutoff,
}

/// The committer, and its two successors, which also answer reads.
type Roles = [usize; 3];

/// Reads through each of `servers` in turn, and returns the highest latency.
async fn offer_reads(session: &Arc<Session>, servers: &[usize], read_count: u32) -> Duration {
    let reads = (0..read_count).zip(servers.iter().cycle()).map(|(index, &server)| {
        let (simulator, session) = (&session.cluster.simulator, session.clone());
        simulator.spawn(ProcessId::ENVIRONMENT, async move {
            sleep(READ_INTERVAL * index).await;
            let (server, start) = (session.cluster.get_server(server), Instant::now());
            let outcome = session.read(&server, MAIN_BRANCH, None, None).await;
            assert!(matches!(outcome, Some(Ok(Response::Rows { .. }))), "{outcome:?}");
            start.elapsed()
        })
    });
    join_all(reads).await.into_iter().map(Result::unwrap).max().unwrap()
}

/// Writes and reads through `servers` for `duration_s`. Returns the highest latency of each.
async fn offer_traffic(
    session: &Arc<Session>,
    servers: &[usize],
    duration_s: u32,
) -> [Duration; 2] {
    let (writes, read_latency) = futures::join!(
        offer_load(session, servers, WRITE_INTERVAL, duration_s * 100),
        offer_reads(session, servers, duration_s * 50),
    );
    [get_max_latency(&writes), read_latency]
}

async fn read_roles(session: &Session, server: usize) -> Roles {
    let roles = (session.cluster.get_server(server)).call(|database| async move {
        database.node().get_branch(MAIN_BRANCH)?.read_roles().await
    });
    let roles = roles.await.unwrap().unwrap();
    let followers = roles.followers.into_iter().flatten().map(|follower| follower.address);
    let addresses = roles.committer_address.into_iter().chain(followers);
    Vec::from_iter(addresses.map(|address| address.parse().unwrap())).try_into().unwrap()
}

/// Runs traffic until the roles have settled, and the timeouts of a new epoch have decayed.
async fn start_followers(session: &Arc<Session>) -> Roles {
    offer_traffic(session, &Vec::from_iter(0..SERVER_COUNT), 6).await;
    assert!(session.cluster.sum_counter(Counter::ForwardedReads) > 0);
    read_roles(session, 0).await
}

async fn inject_fault(session: &Session, index: usize, fault: Fault) {
    let (cluster, server) = (&session.cluster, session.cluster.get_server(index));
    let process = server.process;
    match fault {
        Fault::Exit => {
            server.call(|database| async move { database.close().await }).await.unwrap();
        }
        Fault::Kill => cluster.simulator.crash_process(process),
        Fault::Pause => cluster.simulator.set_paused(process, true),
        Fault::Partition => (0..SERVER_COUNT).for_each(|other| {
            cluster.network.set_partition(index, other, Some(Partition::Silent));
            cluster.network.set_partition(other, index, Some(Partition::Silent));
        }),
        Fault::LostWrites | Fault::StoreCutoff => cluster.store.set_interceptor(move |request| {
            let is_lost = fault == Fault::StoreCutoff || request.operation != StoreOperation::Get;
            (request.process == process && is_lost).then_some(StoreFault::Drop)
        }),
    }
}

/// Ends the faults of `failed`. A paused or partitioned server returns with its old state.
fn heal_servers(session: &Session, failed: &[usize], fault: Fault) {
    let cluster = &session.cluster;
    cluster.network.heal();
    cluster.store.clear_interceptor();
    for &index in failed {
        match fault {
            Fault::Exit | Fault::Kill => cluster.restart_server(index),
            _ => cluster.simulator.set_paused(cluster.get_server(index).process, false),
        }
    }
}

/// Gives `fault` to the servers in `failed` under traffic through all other servers, and returns the
/// highest latencies of its writes and reads.
async fn measure_fault(session: &Arc<Session>, failed: &[usize], fault: Fault) -> [Duration; 2] {
    let healthy = Vec::from_iter((0..SERVER_COUNT).filter(|index| !failed.contains(index)));
    let faults = async {
        sleep(session.random().sample_duration(500..=700)).await;
        join_all(failed.iter().map(|&index| inject_fault(session, index, fault))).await;
    };
    let latencies = futures::join!(offer_traffic(session, &healthy, 4), faults).0;
    heal_servers(session, failed, fault);
    offer_traffic(session, &Vec::from_iter(0..SERVER_COUNT), 1).await;
    latencies
}

#[test]
fn the_standby_alone_replaces_a_failed_committer_in_time() {
    for (fault, limits_ms) in [
        (Fault::Exit, [450, 550]),
        (Fault::Kill, [600, 550]),
        (Fault::Pause, [900, 750]),
        (Fault::Partition, [900, 750]),
        (Fault::LostWrites, [1500, 1500]),
        (Fault::StoreCutoff, [1500, 1500]),
    ] {
        run_scenario(3, create_options(SERVER_COUNT), move |session| async move {
            let [committer, standby, _] = start_followers(&session).await;
            let failed_count = session.cluster.sum_counter(Counter::FailedSwaps);
            let latencies = measure_fault(&session, &[committer], fault).await;
            println!("{fault:?}: {latencies:?}");
            let [write_limit, read_limit] = limits_ms.map(Duration::from_millis);
            assert!(
                latencies[0] < write_limit && latencies[1] < read_limit,
                "{fault:?}: {latencies:?}"
            );
            assert_eq!(session.cluster.find_committer(MAIN_BRANCH), Some(standby), "{fault:?}");
            assert_eq!(session.cluster.sum_counter(Counter::FailedSwaps), failed_count);
        });
    }
}

/// The committer's own clients keep its head advancing, against which the standby's swap would lose.
#[test]
fn the_standby_replaces_a_committer_that_only_its_own_clients_reach() {
    run_scenario(6, create_options(SERVER_COUNT), move |session| async move {
        let [committer, standby, _] = start_followers(&session).await;
        let healthy = Vec::from_iter((0..SERVER_COUNT).filter(|index| *index != committer));
        let fault = async {
            sleep(session.random().sample_duration(2200..=2400)).await;
            inject_fault(&session, committer, Fault::Partition).await;
        };
        let own_clients = [committer];
        let (samples, own_samples, ()) = futures::join!(
            offer_load(&session, &healthy, Duration::from_millis(2), 2600),
            offer_load(&session, &own_clients, Duration::from_millis(20), 160),
            fault
        );
        let latencies = [samples, own_samples].map(|samples| get_max_latency(&samples));
        println!("Partition with own clients: {latencies:?}");
        assert!(latencies[0] < Duration::from_millis(750), "{latencies:?}");
        assert_eq!(session.cluster.find_committer(MAIN_BRANCH), Some(standby));
        session.cluster.network.heal();
    });
}

#[test]
fn a_server_without_a_write_during_a_takeover_learns_of_it_from_the_standby() {
    run_scenario(3, create_options(SERVER_COUNT), move |session| async move {
        let roles = start_followers(&session).await;
        let others = Vec::from_iter((0..SERVER_COUNT).filter(|index| !roles.contains(index)));
        inject_fault(&session, roles[0], Fault::Pause).await;
        offer_load(&session, &others[..1], WRITE_INTERVAL, 100).await;
        let latency = get_max_latency(&offer_load(&session, &others[1..], Duration::ZERO, 4).await);
        assert!(latency < Duration::from_millis(250), "{latency:?}");
        heal_servers(&session, &roles[..1], Fault::Pause);
    });
}

#[test]
fn any_waiter_takes_over_if_both_standbys_fail_too() {
    for fault in [Fault::Kill, Fault::Pause] {
        run_scenario(3, create_options(SERVER_COUNT), move |session| async move {
            let roles = start_followers(&session).await;
            let healthy = Vec::from_iter((0..SERVER_COUNT).filter(|it| !roles.contains(it)));
            let faults = async {
                sleep(session.random().sample_duration(500..=700)).await;
                join_all(roles.map(|index| inject_fault(&session, index, fault))).await;
            };
            let load = offer_load(&session, &healthy, WRITE_INTERVAL, 400);
            let latency = get_max_latency(&futures::join!(load, faults).0);
            println!("{fault:?} of all three: {latency:?}");
            assert!(latency < Duration::from_millis(2500), "{latency:?}");
            heal_servers(&session, &roles, fault);
        });
    }
}

#[test]
fn the_late_swap_of_a_killed_committer_does_not_delay_the_takeover() {
    run_scenario(3, create_options(SERVER_COUNT), move |session| async move {
        let (cluster, roles) = (&session.cluster, start_followers(&session).await);
        let healthy = Vec::from_iter((0..SERVER_COUNT).filter(|it| !roles.contains(it)));
        let process = cluster.get_server(roles[0]).process;
        let faults = async {
            sleep(Duration::from_millis(500)).await;
            cluster.store.set_interceptor(move |request| {
                let is_swap = request.operation == StoreOperation::Swap;
                (request.process == process && is_swap).then_some(StoreFault::Hold)
            });
            sleep(Duration::from_millis(100)).await;
            join_all(roles.map(|index| inject_fault(&session, index, Fault::Kill))).await;
            sleep(Duration::from_millis(200)).await;
            cluster.store.release_requests();
        };
        let load = offer_load(&session, &healthy, WRITE_INTERVAL, 300);
        let latency = get_max_latency(&futures::join!(load, faults).0);
        println!("Kill of all three with a late swap: {latency:?}");
        assert!(latency < Duration::from_millis(1500), "{latency:?}");
        heal_servers(&session, &roles, Fault::Kill);
    });
}

#[test]
fn the_second_standby_takes_over_if_the_first_fails_too() {
    for (fault, limit_ms) in [(Fault::Exit, 750), (Fault::Kill, 750), (Fault::Pause, 1250)] {
        run_scenario(3, create_options(SERVER_COUNT), move |session| async move {
            let [committer, standby, second] = start_followers(&session).await;
            let latencies = measure_fault(&session, &[committer, standby], fault).await;
            println!("{fault:?} of both: {latencies:?}");
            let limit = Duration::from_millis(limit_ms);
            assert!(latencies.iter().all(|it| *it < limit), "{fault:?}: {latencies:?}");
            assert_eq!(session.cluster.find_committer(MAIN_BRANCH), Some(second), "{fault:?}");
        });
    }
}

#[test]
fn a_failed_follower_delays_no_write_and_gives_no_stale_read() {
    for fault in [Fault::Exit, Fault::Kill, Fault::Pause, Fault::Partition] {
        for role_index in [1, 2] {
            run_scenario(2, create_options(SERVER_COUNT), move |session| async move {
                let roles = start_followers(&session).await;
                let latencies = measure_fault(&session, &[roles[role_index]], fault).await;
                println!("{fault:?} of follower {role_index}: {latencies:?}");
                assert!(latencies[0] < Duration::from_millis(350), "{fault:?}: {latencies:?}");
                assert!(latencies[1] < Duration::from_millis(550), "{fault:?}: {latencies:?}");
                assert_eq!(session.cluster.find_committer(MAIN_BRANCH), Some(roles[0]));
            });
        }
    }
}

/// The reader reaches only the replaced committer and its follower, which have not heard of the
/// takeover and agree with each other.
#[test]
fn a_follower_of_a_replaced_committer_never_answers_with_a_stale_version() {
    let faults = [Fault::Pause, Fault::LostWrites, Fault::StoreCutoff];
    for (fault, is_member) in faults.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        run_scenario(4, create_options(SERVER_COUNT), move |session| async move {
            let roles @ [committer, _, follower] = start_followers(&session).await;
            let cluster = &session.cluster;
            let mut others = Vec::from_iter((0..SERVER_COUNT).filter(|it| !roles.contains(it)));
            let reader = others.pop().unwrap();
            // A member may replace the replicas that it cannot reach, and then forwards nothing.
            if !is_member {
                let leave =
                    |it: zograph::Database| async move { it.node().cluster().leave().await };
                cluster.get_server(reader).call(leave).await.unwrap();
            }
            others.push(roles[1]);
            for (&other, old) in
                others.iter().flat_map(|it| [committer, follower, reader].map(|old| (it, old)))
            {
                cluster.network.set_partition(other, old, Some(Partition::Refusing));
                cluster.network.set_partition(old, other, Some(Partition::Refusing));
            }
            inject_fault(&session, follower, Fault::Pause).await;
            inject_fault(&session, committer, fault).await;
            get_max_latency(&offer_load(&session, &others[..1], Duration::ZERO, 1).await);
            assert_ne!(cluster.find_committer(MAIN_BRANCH), Some(committer));

            let forwarded_count = cluster.sum_counter(Counter::ForwardedReads);
            let resume = async {
                sleep(session.random().sample_duration(1..=200)).await;
                for index in [committer, follower] {
                    cluster.simulator.set_paused(cluster.get_server(index).process, false);
                }
            };
            let server = cluster.get_server(reader);
            // A session lets only some reads be forwarded.
            let reads = join_all((0..16).map(|_| session.read(&server, MAIN_BRANCH, None, None)));
            for outcome in futures::join!(reads, resume).0 {
                let expected = cluster.store.get_version(MAIN_BRANCH);
                let is_fresh = matches!(outcome, Some(Ok(Response::Rows { version, .. })) if version == expected);
                assert!(is_fresh, "{fault:?}: {outcome:?}, expected version {expected}");
            }
            assert!(is_member || cluster.sum_counter(Counter::ForwardedReads) > forwarded_count);
            cluster.network.heal();
        });
    }
}

#[test]
fn a_read_is_answered_within_seconds_although_nobody_replaces_the_committer_and_its_followers() {
    for fault in [Fault::Kill, Fault::Pause] {
        run_scenario(4, create_options(SERVER_COUNT), move |session| async move {
            let roles = start_followers(&session).await;
            sleep(Duration::from_millis(500)).await;
            join_all(roles.map(|index| inject_fault(&session, index, fault))).await;
            let reader = (0..SERVER_COUNT).find(|index| !roles.contains(index)).unwrap();
            let appointment_count = session.cluster.sum_counter(Counter::Appointments);
            timeout(Duration::from_secs(5), offer_reads(&session, &[reader], 8)).await.unwrap();
            // A process without a role has replaced the failed replicas.
            assert!(session.cluster.sum_counter(Counter::Appointments) > appointment_count);
            heal_servers(&session, &roles, fault);
        });
    }
}

#[test]
fn the_standby_does_not_take_over_while_the_store_is_slow_for_everyone() {
    for slows_gets in [false, true] {
        run_scenario(3, create_options(SERVER_COUNT), move |session| async move {
            let [committer, ..] = start_followers(&session).await;
            let (store, servers) = (&session.cluster.store, Vec::from_iter(0..SERVER_COUNT));
            let brownout = async {
                sleep(Duration::from_millis(500)).await;
                store.set_interceptor(move |request| {
                    (slows_gets || is_write(request)).then_some(StoreFault::Drop)
                });
                sleep(Duration::from_millis(1200)).await;
                store.clear_interceptor();
            };
            futures::join!(offer_load(&session, &servers, WRITE_INTERVAL, 300), brownout);
            assert_eq!(session.cluster.find_committer(MAIN_BRANCH), Some(committer));
        });
    }
}

#[test]
fn nobody_takes_over_during_a_brownout_of_the_store_or_after_it() {
    use StoreFault::{Drop, Fail, Stall, Throttle};
    // With a standby, with too few commits for one, and without peer connections.
    for (interval_ms, store_only_count) in [(20, 0), (200, 0), (50, SERVER_COUNT)] {
        for (fault, hits_gets) in
            [(Drop, false), (Drop, true), (Fail, false), (Throttle, true), (Stall, false)]
        {
            let options = ClusterOptions { store_only_count, ..create_options(SERVER_COUNT) };
            run_scenario(2, options, move |session| async move {
                let (cluster, servers) = (&session.cluster, Vec::from_iter(0..SERVER_COUNT));
                let brownout = async {
                    sleep(Duration::from_secs(4)).await;
                    let takeover_count = cluster.sum_counter(Counter::Takeovers);
                    cluster.store.set_interceptor(move |request| {
                        (hits_gets || is_write(request)).then_some(fault)
                    });
                    sleep(session.random().sample_duration(1500..=4500)).await;
                    cluster.store.clear_interceptor();
                    takeover_count
                };
                let interval = Duration::from_millis(interval_ms.into());
                let load = offer_load(&session, &servers, interval, 10_000 / interval_ms);
                let (samples, takeover_count) = futures::join!(load, brownout);
                get_max_latency(&samples);
                let case = format!("{fault:?}, {hits_gets}, {interval_ms} ms");
                assert_eq!(cluster.sum_counter(Counter::Takeovers), takeover_count, "{case}");
            });
        }
    }
}
