//! Every class of store error: none refuses a committed write, and its cause reaches the client.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use zograph::ErrorCode;
use zograph_sim::environment::{StoreFault, StoreOperation};
use zograph_sim::workload::Response;

use crate::scenario::*;

#[test]
fn no_error_of_a_successor_refuses_a_write_that_its_predecessor_published() {
    use StoreFault::{Corrupt, Deny, Fail, Misconfigure};
    for (fault, duration_s) in
        [Fail, Deny, Misconfigure, Corrupt].into_iter().flat_map(|it| [(it, 3), (it, 40)])
    {
        run_scenario(4, create_options(2), move |session| async move {
            let committer_index = find_committer(&session).await;
            let committer = session.cluster.get_server(committer_index).process;
            let sender = session.cluster.get_server(1 - committer_index);
            sleep(Duration::from_secs(1)).await;
            let simulator = session.cluster.simulator.clone();
            let (end, mut has_put_intent) =
                (Instant::now() + Duration::from_secs(duration_s), false);
            session.cluster.store.set_interceptor(move |request| {
                has_put_intent |= request.operation == StoreOperation::Put;
                if request.process == committer
                    && request.operation == StoreOperation::Swap
                    && has_put_intent
                {
                    simulator.crash_process(committer);
                }
                let is_intent_read =
                    request.operation == StoreOperation::Get && request.key.starts_with("intents/");
                (is_intent_read && Instant::now() < end).then_some(fault)
            });
            match commit_increment(&session, &sender, "published").await {
                Some(Ok(_)) => {}
                outcome => assert_eq!(
                    get_error_code(outcome),
                    Some(ErrorCode::OutcomeUnknown),
                    "{fault:?}"
                ),
            }
            session.cluster.store.clear_interceptor();
            let outcome = commit_increment(&session, &sender, "published").await;
            assert_eq!(
                outcome,
                Some(Ok(Response::Written { version: 4, replayed: true })),
                "{fault:?}"
            );
        });
    }
}

#[test]
fn a_denial_that_a_server_gets_reaches_the_message_of_its_write() {
    for operation in [StoreOperation::Put, StoreOperation::Swap] {
        for is_role_held in [false, true] {
            run_scenario(4, create_options(2), move |session| async move {
                let server = session.cluster.get_server(find_committer(&session).await);
                sleep(Duration::from_secs(if is_role_held { 1 } else { 60 })).await;
                session.cluster.store.set_interceptor(move |request| {
                    (request.operation == operation).then_some(StoreFault::Deny)
                });
                let error =
                    commit_increment(&session, &server, "denied").await.unwrap().unwrap_err();
                assert!(
                    error.message.contains("AccessDenied"),
                    "{operation:?} {is_role_held}: {error}"
                );
                session.cluster.store.clear_interceptor();
            });
        }
    }
}

/// The frame of the scenario checks that no write with a definite error has committed.
#[test]
fn a_denied_committer_refuses_no_write_that_its_successor_finishes() {
    run_scenario(4, create_options(2), |session| async move {
        let cluster = &session.cluster;
        let deny_committer = async {
            sleep(Duration::from_secs(3)).await;
            let index = cluster.find_committer(zograph::MAIN_BRANCH).unwrap();
            let process = cluster.get_server(index).process;
            cluster.store.set_interceptor(move |request| {
                let is_denied = request.process == process && request.key.starts_with("heads/");
                is_denied.then_some(StoreFault::Deny)
            });
            sleep(Duration::from_millis(3500)).await;
            cluster.store.clear_interceptor();
            assert_ne!(cluster.find_committer(zograph::MAIN_BRANCH), Some(index));
        };
        futures::join!(
            offer_load(&session, &[0, 1], Duration::from_millis(10), 800),
            deny_committer
        );
    });
}
