//! Lost responses, late requests and slow stores.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use zograph::{ErrorCode, MAIN_BRANCH, WriteStatus};
use zograph_commit::Counter;
use zograph_sim::environment::{ClusterOptions, NetworkFaults, StoreFault, StoreOperation};
use zograph_sim::workload::{Response, Session, Step};

use crate::scenario::*;

async fn get_status(session: &Session, server: usize, write_id: &str) -> WriteStatus {
    match session
        .get_status(&session.cluster.get_server(server), MAIN_BRANCH, write_id, false)
        .await
    {
        Some(Ok(Response::Status(status))) => status,
        outcome => panic!("the status of {write_id} is {outcome:?}"),
    }
}

#[test]
fn a_status_is_final_wherever_the_call_was_cut() {
    run_scenario(
        4,
        ClusterOptions { store_only_count: 1, ..create_options(3) },
        |session| async move {
            let change = create_commit([Step::IncrementBalance { id: 1, amount: 1 }]);
            let mut committed_count = 0;
            for step in 0..30 {
                let (server, write_id) =
                    (session.cluster.get_server(step % 3), format!("cut-{step}"));
                let cancel_after = Duration::from_millis(step as u64 * 10);
                session.write(&server, MAIN_BRANCH, &write_id, &change, Some(cancel_after)).await;
                let status = get_status(&session, (step + 1) % 3, &write_id).await;
                let resent = session.write(&server, MAIN_BRANCH, &write_id, &change, None).await;
                match status {
                    WriteStatus::Committed { version } => {
                        committed_count += 1;
                        assert_eq!(resent, Some(Ok(Response::Written { version, replayed: true })));
                    }
                    WriteStatus::NotCommitted => {
                        assert_eq!(get_error_code(resent), Some(ErrorCode::WriteIdFenced))
                    }
                }
            }
            assert!((1..30).contains(&committed_count), "{committed_count} of 30 committed");
        },
    );
}

/// Holds the committer's requests of one kind until its client has timed out.
async fn hold_write(session: &Arc<Session>, operation: StoreOperation) -> usize {
    let committer = find_committer(session).await;
    let server = session.cluster.get_server(committer);
    let process = server.process;
    session.cluster.store.set_interceptor(move |request| {
        (request.process == process && request.operation == operation).then_some(StoreFault::Hold)
    });
    assert_eq!(
        get_error_code(commit_increment(session, &server, "held").await),
        Some(ErrorCode::OutcomeUnknown)
    );
    session.cluster.simulator.crash_process(process);
    (committer + 1) % 2
}

#[test]
fn not_committed_stays_true_after_the_delayed_requests_land() {
    for operation in [StoreOperation::Put, StoreOperation::Swap] {
        run_scenario(4, create_options(2), move |session| async move {
            let other_index = hold_write(&session, operation).await;
            assert_eq!(get_status(&session, other_index, "held").await, WriteStatus::NotCommitted);
            session.cluster.store.release_requests();
            sleep(Duration::from_secs(5)).await;
            assert_eq!(get_status(&session, other_index, "held").await, WriteStatus::NotCommitted);
        });
    }
}

#[test]
fn a_swap_that_lands_minutes_after_its_timeout_is_a_commit() {
    run_scenario(4, create_options(2), |session| async move {
        let other_index = hold_write(&session, StoreOperation::Swap).await;
        let version = session.cluster.store.get_version(MAIN_BRANCH) + 1;
        sleep(Duration::from_secs(300)).await;
        session.cluster.store.release_requests();
        sleep(Duration::from_secs(1)).await;
        // Of the racing swaps, one that only advanced the sequence may land first.
        let is_published = session.cluster.store.get_version(MAIN_BRANCH) == version;
        let outcome =
            commit_increment(&session, &session.cluster.get_server(other_index), "held").await;
        assert_eq!(outcome, Some(Ok(Response::Written { version, replayed: is_published })));
    });
}

#[test]
fn a_writer_recognizes_its_own_swap_without_any_true_response() {
    for fault in [StoreFault::FailAfterApplying, StoreFault::DropResponse, StoreFault::Resend] {
        run_scenario(4, create_options(2), move |session| async move {
            // Long enough for the role to become vacant, so that claiming it is covered too.
            sleep(Duration::from_secs(10)).await;
            let store = &session.cluster.store;
            store.set_interceptor(move |request| {
                (request.operation == StoreOperation::Swap).then_some(fault)
            });
            let outcome = commit_increment(&session, &session.cluster.get_server(0), "write").await;
            assert_eq!(outcome, Some(Ok(Response::Written { version: 3, replayed: false })));
            assert_eq!(session.cluster.sum_counter(Counter::Takeovers), 0);
        });
    }
}

/// The session checks the 25 s limit of every call.
#[test]
fn every_write_is_answered_in_time_by_a_slow_or_dead_store() {
    for fault in [StoreFault::Stall, StoreFault::Drop, StoreFault::Fail, StoreFault::Throttle] {
        run_scenario(
            1,
            ClusterOptions { store_only_count: 1, ..create_options(3) },
            move |session| async move {
                session.cluster.store.set_interceptor(move |_| Some(fault));
                let samples =
                    offer_load(&session, &[0, 1, 2], Duration::from_millis(500), 100).await;
                assert!(samples.iter().all(|sample| sample.latency <= Duration::from_secs(25)));
                assert!(
                    fault == StoreFault::Stall
                        || samples.iter().all(|sample| sample.error_code.is_some())
                );
            },
        );
    }
}

#[test]
fn a_late_copy_of_a_refused_write_never_commits() {
    // With the longer delay, the copies reach a later epoch of the same process.
    for delay in [Duration::ZERO, Duration::from_secs(5)] {
        run_scenario(2, create_options(2), move |session| async move {
            let committer = find_committer(&session).await;
            session
                .cluster
                .network
                .set_faults(NetworkFaults { duplication: 1.0, ..NetworkFaults::default() });
            let sender = session.cluster.get_server(1 - committer);
            let change = create_commit([Step::SetValue { id: 2, column: "label", value: 1 }]);
            for index in 0..30 {
                let outcome = session
                    .write(&sender, MAIN_BRANCH, &format!("refused-{index}"), &change, None)
                    .await;
                assert_eq!(get_error_code(outcome), Some(ErrorCode::Conflict));
            }
            sleep(delay).await;
            let insert = create_commit([Step::InsertAccount { id: 2, label: 0 }]);
            let server = session.cluster.get_server(committer);
            session.write(&server, MAIN_BRANCH, "insert", &insert, None).await.unwrap().unwrap();
            // Keeps the epoch open until every copy has arrived.
            offer_load(&session, &[committer], Duration::from_secs(1), 30).await;
        });
    }
}
