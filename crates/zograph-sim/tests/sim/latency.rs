//! The round trips of forks and of submitted requests, and the policies that bound their tails.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::sleep;
use zograph::branches::CreateBranchRequest;
use zograph::{ErrorCode, MAIN_BRANCH};
use zograph_commit::Counter;
use zograph_emulator::Profile;
use zograph_sim::environment::{ClusterOptions, StoreFault, StoreOperation};
use zograph_sim::workload::{BRANCHES, Change, Session};

use crate::scenario::*;

fn get_percentile_ms(mut latencies: Vec<Duration>, percent: usize) -> u128 {
    latencies.sort_unstable();
    latencies[(latencies.len() * percent).div_ceil(100) - 1].as_millis()
}

fn count_listings(session: &Session) -> Arc<AtomicU32> {
    let listing_count = Arc::new(AtomicU32::new(0));
    let counter = listing_count.clone();
    session.cluster.store.set_interceptor(move |request| {
        counter.fetch_add((request.operation == StoreOperation::List).into(), Relaxed);
        None
    });
    listing_count
}

#[test]
fn new_servers_without_peers_commit_within_350_ms() {
    const SERVER_COUNT: usize = 100;
    let options = ClusterOptions { store_only_count: SERVER_COUNT, ..create_options(SERVER_COUNT) };
    run_scenario(1, options, |session| async move {
        let (servers, interval) = (Vec::from_iter(0..SERVER_COUNT), Duration::from_millis(10));
        offer_load(&session, &servers, interval, 200).await;
        let samples = offer_load(&session, &servers, interval, 1000).await;
        get_max_latency(&samples);
        let p99_ms = get_percentile_ms(samples.iter().map(|it| it.latency).collect(), 99);
        assert!(p99_ms <= 350, "{p99_ms} ms");
    });
}

#[test]
fn a_fork_creates_its_head_while_its_source_loads_and_has_no_record_before_its_pin() {
    run_scenario(8, create_options(2), |session| async move {
        let (cluster, server) = (&session.cluster, session.cluster.start_batch_process());
        sleep(Duration::from_secs(10)).await;
        assert_eq!(server.call(|it| async move { it.has_main().await }).await.unwrap(), Ok(true));
        cluster.store.set_interceptor(|request| {
            // The fork lists the intents of its own name, to tell whether that has had a head.
            (request.key.starts_with("intents/") && request.operation != StoreOperation::List)
                .then_some(StoreFault::Delay)
        });
        let version = cluster.store.get_published_version(MAIN_BRANCH);
        let change = Change::Fork { source: MAIN_BRANCH, version };
        let check_order = async {
            sleep(Duration::from_secs(1)).await;
            assert_eq!(cluster.store.inspect_head(BRANCHES[1], |it| it.state.position), Some(0));
            cluster.store.clear_interceptor();
            cluster.store.release_requests();
        };
        let fork = session.write(&server, BRANCHES[1], "fork", &change, None);
        futures::join!(fork, check_order).0.unwrap().unwrap();
    });
}

#[test]
fn a_fork_of_a_missing_source_creates_no_head() {
    run_scenario(1, create_options(1), |session| async move {
        let server = session.cluster.get_server(0);
        for (source, source_version, source_tag) in [
            ("missing", None, None),
            (MAIN_BRANCH, Some(1000), None),
            (MAIN_BRANCH, None, Some("missing".to_owned())),
        ] {
            let (branch, source) = (BRANCHES[1].to_owned(), source.to_owned());
            let request = CreateBranchRequest {
                branch,
                source,
                source_version,
                source_tag,
                ..Default::default()
            };
            let fork = server.call(|database| async move { database.create_branch(request).await });
            assert_eq!(fork.await.unwrap().unwrap_err().code, ErrorCode::NotFound);
            assert_eq!(session.cluster.store.inspect_head(BRANCHES[1], |_| ()), None);
        }
    });
}

#[test]
fn the_409s_of_losing_hedges_do_not_suspend_hedging() {
    let options = ClusterOptions { profile: Profile::S3Measured, ..create_options(3) };
    run_scenario(2, options, |session| async move {
        for _ in 0..6 {
            let hedge_count = session.cluster.sum_counter(Counter::HedgedSwaps);
            get_max_latency(
                &offer_load(&session, &[0, 1, 2], Duration::from_millis(10), 500).await,
            );
            // About 100 rounds of swaps.
            assert!(session.cluster.sum_counter(Counter::HedgedSwaps) > hedge_count + 40);
        }
    });
}

#[test]
fn an_epoch_with_only_maintenance_ends_without_waiting_for_requests() {
    run_scenario(4, create_options(2), |session| async move {
        sleep(Duration::from_secs(10)).await;
        let listing_count = count_listings(&session);
        let checkpoint = session.cluster.get_server(0).call(|database| async move {
            database.node().get_branch(MAIN_BRANCH)?.checkpoint().await
        });
        checkpoint.await.unwrap().unwrap();
        sleep(Duration::from_secs(1)).await;
        assert_eq!(session.cluster.find_committer(MAIN_BRANCH), None);
        assert!(listing_count.load(Relaxed) <= 2, "{listing_count:?} listings");
    });
}
