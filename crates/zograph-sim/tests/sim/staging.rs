//! With `stages_intents`, a swap names an intent before it is durable, and a reply precedes
//! the head that confirms it.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::{Instant, sleep};
use zograph::maintenance::{BackupOptions, CollectRequest};
use zograph::{MAIN_BRANCH, WriteStatus};
use zograph_commit::format::encode_void_marker;
use zograph_commit::{BranchName, Counter};
use zograph_emulator::Profile;
use zograph_sim::environment::{ClusterOptions, StoreFault, StoreOperation};
use zograph_sim::workload::{Response, Session};

use crate::scenario::*;

/// The versions before a scenario's own commit: two of the setup, and two that keep the role.
const BASE_VERSION: u64 = 4;

/// Server 0 has an address, server 1 a route to it, and server 2 neither.
fn create_mixed_options() -> ClusterOptions {
    ClusterOptions { store_only_count: 1, ..create_staging_options() }
}

fn create_staging_options() -> ClusterOptions {
    let mut options = create_options(3);
    options.node.publishing.stages_intents = true;
    options
}

/// Makes server 0 the committer, with nothing staged.
async fn claim_role(session: &Session) {
    sleep(Duration::from_secs(10)).await;
    for write_id in ["claim", "keep"] {
        commit_increment(session, &session.cluster.get_server(0), write_id).await.unwrap().unwrap();
    }
    sleep(Duration::from_secs(1)).await;
}

fn get_confirmed_version(session: &Session) -> u64 {
    session.cluster.store.inspect_head(MAIN_BRANCH, |head| head.state.version).unwrap()
}

/// Has server 0 acknowledge a commit that no head confirms, because only its first swap arrives.
async fn commit_without_confirmation(session: &Session) {
    claim_role(session).await;
    let (server, mut swap_count) = (session.cluster.get_server(0), 0);
    let process = server.process;
    session.cluster.store.set_interceptor(move |request| {
        let is_swap = request.process == process && request.operation == StoreOperation::Swap;
        swap_count += u32::from(is_swap);
        (is_swap && swap_count > 1).then_some(StoreFault::Drop)
    });
    let expected = Response::Written { version: BASE_VERSION + 1, replayed: false };
    assert_eq!(commit_increment(session, &server, "staged").await, Some(Ok(expected)));
    assert_eq!(get_confirmed_version(session), BASE_VERSION);
}

async fn read_latest_version(session: &Session, server_index: usize) -> u64 {
    let server = session.cluster.get_server(server_index);
    let response = session.read(&server, MAIN_BRANCH, None, None).await.unwrap().unwrap();
    response.get_version().unwrap()
}

#[test]
fn a_reader_with_a_route_sees_an_unconfirmed_commit_without_waiting() {
    run_scenario(8, create_mixed_options(), |session| async move {
        commit_without_confirmation(&session).await;
        for server_index in [0, 1] {
            assert_eq!(read_latest_version(&session, server_index).await, BASE_VERSION + 1);
        }
        assert_eq!(get_confirmed_version(&session), BASE_VERSION);
    });
}

#[test]
fn a_reader_finishes_the_acknowledged_commit_of_a_failed_committer() {
    for (reader_index, delay_s) in [(1, 0), (2, 0), (1, 3600)] {
        run_scenario(4, create_mixed_options(), move |session| async move {
            commit_without_confirmation(&session).await;
            session.cluster.simulator.crash_process(session.cluster.get_server(0).process);
            sleep(Duration::from_secs(delay_s)).await;
            let start = Instant::now();
            assert_eq!(read_latest_version(&session, reader_index).await, BASE_VERSION + 1);
            assert!(start.elapsed() < Duration::from_secs(3), "{:?}", start.elapsed());
            assert_eq!(get_confirmed_version(&session), BASE_VERSION + 1);
        });
    }
}

#[test]
fn a_listing_has_an_unconfirmed_commit() {
    for server_index in 0..3 {
        run_scenario(2, create_mixed_options(), move |session| async move {
            commit_without_confirmation(&session).await;
            let server = session.cluster.get_server(server_index);
            let listing =
                server.call(|database| async move { database.node().list_branches(None, 1).await });
            assert_eq!(listing.await.unwrap().unwrap()[0].version, BASE_VERSION + 1);
        });
    }
}

#[test]
fn a_backup_has_an_unconfirmed_commit() {
    run_scenario(4, create_mixed_options(), |session| async move {
        commit_without_confirmation(&session).await;
        let (cluster, server) = (&session.cluster, session.cluster.get_server(1));
        let destination = cluster.connect_backup_store(&server);
        let backup = server.call(|database| async move {
            database.node().back_up(destination, BackupOptions::default()).await
        });
        backup.await.unwrap().unwrap();
        assert_eq!(cluster.backup_store.get_version(MAIN_BRANCH), BASE_VERSION + 1);
    });
}

#[test]
fn a_takeover_that_cannot_read_a_staged_intent_does_not_undo_it() {
    for fault in [StoreFault::Fail, StoreFault::Drop, StoreFault::Deny, StoreFault::Corrupt] {
        run_scenario(2, create_mixed_options(), move |session| async move {
            commit_without_confirmation(&session).await;
            let cluster = &session.cluster;
            cluster.simulator.crash_process(cluster.get_server(0).process);
            cluster.store.set_interceptor(move |request| {
                let is_intent_read =
                    request.operation == StoreOperation::Get && request.key.starts_with("intents/");
                is_intent_read.then_some(fault)
            });
            let server = cluster.get_server(1);
            assert!(commit_increment(&session, &server, "next").await.unwrap().is_err());
            assert_eq!(cluster.sum_counter(Counter::Takeovers), 0);
            cluster.store.clear_interceptor();
            sleep(Duration::from_secs(15)).await;
            assert_eq!(read_latest_version(&session, 1).await, BASE_VERSION + 1);
        });
    }
}

#[test]
fn a_put_that_arrives_after_its_undoing_and_a_collection_is_not_acknowledged() {
    run_scenario(8, create_mixed_options(), |session| async move {
        claim_role(&session).await;
        let (cluster, server) = (&session.cluster, session.cluster.get_server(0));
        let process = server.process;
        cluster.store.set_interceptor(move |request| {
            (request.process == process && request.operation == StoreOperation::Put)
                .then_some(StoreFault::Delay)
        });
        let interfere = async {
            sleep(Duration::from_secs(1)).await;
            cluster.simulator.set_paused(process, true);
            let successor = cluster.get_server(1);
            let status = session.get_status(&successor, MAIN_BRANCH, "undone", false).await;
            assert_eq!(status, Some(Ok(Response::Status(WriteStatus::NotCommitted))));
            let collection = successor.call(|database| async move {
                let request = CollectRequest { all_branches: true, ..CollectRequest::default() };
                database.start_collection(request).await?.run_to_end().await
            });
            collection.await.unwrap().unwrap();
            let void_marker_keys = cluster.store.list_void_marker_keys();
            assert!(!void_marker_keys.is_empty());
            assert!(void_marker_keys.is_subset(&cluster.store.list_keys()));
            cluster.store.clear_interceptor();
            cluster.store.release_requests();
            sleep(Duration::from_secs(1)).await;
            cluster.simulator.set_paused(process, false);
        };
        let (outcome, ()) =
            futures::join!(commit_increment(&session, &server, "undone"), interfere);
        assert!(outcome.unwrap().is_err());
        assert_eq!(read_latest_version(&session, 0).await, BASE_VERSION);
    });
}

#[test]
fn a_committer_repeats_a_batch_whose_name_a_failed_takeover_has_made_void() {
    run_scenario(8, create_mixed_options(), |session| async move {
        claim_role(&session).await;
        let (store, name) = (&session.cluster.store, BranchName::new(MAIN_BRANCH).unwrap());
        let head = store.inspect_head(MAIN_BRANCH, Clone::clone).unwrap();
        let key = name.format_intent_key(head.epoch, head.next_intent_number);
        let server = session.cluster.get_server(0);
        let put = server.call(|database| async move {
            database.store().create_once(&key, encode_void_marker()).await
        });
        assert_eq!(put.await.unwrap(), Ok(true));
        let expected = Response::Written { version: BASE_VERSION + 1, replayed: false };
        assert_eq!(commit_increment(&session, &server, "repeated").await, Some(Ok(expected)));
        assert_eq!(read_latest_version(&session, 2).await, BASE_VERSION + 1);
        assert_eq!(session.cluster.sum_counter(Counter::Takeovers), 0);
    });
}

#[test]
fn a_claim_without_a_write_delays_a_direct_reader_only_briefly() {
    run_scenario(8, create_mixed_options(), |session| async move {
        sleep(Duration::from_secs(10)).await;
        let server = session.cluster.get_server(0);
        read_latest_version(&session, 0).await;
        let claim = server.call(|database| async move {
            database.node().get_branch(MAIN_BRANCH)?.claim_role().await
        });
        claim.await.unwrap().unwrap();
        let store = &session.cluster.store;
        assert_eq!(store.inspect_head(MAIN_BRANCH, |head| head.staged.is_empty()), Some(false));
        let start = Instant::now();
        read_latest_version(&session, 2).await;
        assert!(start.elapsed() < Duration::from_secs(1), "{:?}", start.elapsed());
        assert_eq!(session.cluster.sum_counter(Counter::Takeovers), 0);
    });
}

#[test]
fn a_lone_commit_costs_at_most_six_puts_and_listings() {
    check_lone_commit_cost(create_staging_options(), 6);
}

#[test]
fn a_lone_commit_without_staging_costs_at_most_eight_puts_and_listings() {
    check_lone_commit_cost(create_options(3), 8);
}

fn check_lone_commit_cost(options: ClusterOptions, max_request_count: u32) {
    const COMMIT_COUNT: u32 = 100;
    run_scenario(1, options, move |session| async move {
        sleep(Duration::from_secs(10)).await;
        let request_count = Arc::new(AtomicU32::new(0));
        let counter = request_count.clone();
        session.cluster.store.set_interceptor(move |request| {
            let is_counted = is_write(request) || request.operation == StoreOperation::List;
            counter.fetch_add(is_counted.into(), Relaxed);
            None
        });
        get_max_latency(
            &offer_load(&session, &[0, 1, 2], Duration::from_secs(10), COMMIT_COUNT).await,
        );
        sleep(Duration::from_secs(10)).await;
        assert!(
            request_count.load(Relaxed) <= max_request_count * COMMIT_COUNT,
            "{request_count:?} requests"
        );
    });
}

#[test]
fn only_a_staged_commit_takes_less_than_two_puts_in_sequence() {
    for (profile, stages_intents) in
        [Profile::S3, Profile::S3Measured].into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let mut options = ClusterOptions { profile, ..create_options(3) };
        options.node.publishing.stages_intents = stages_intents;
        run_scenario(1, options, move |session| async move {
            let mut samples =
                offer_load(&session, &[0, 1, 2], Duration::from_millis(10), 600).await;
            get_max_latency(&samples);
            samples.sort_by_key(|sample| sample.latency);
            let median = samples[samples.len() / 2].latency;
            assert_eq!(
                median < Duration::from_millis(100),
                stages_intents,
                "{profile:?}: {median:?}"
            );
        });
    }
}
