//! Verifications beside writers and collectors.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use zograph::maintenance::{CollectRequest, VerifyRequest};
use zograph_sim::environment::{StoreFault, StoreOperation};

use crate::scenario::*;

#[test]
fn a_verification_does_not_miss_the_duplicate_intents_that_a_collector_deletes() {
    let mut options = create_options(9);
    options.node.checkpoint_intent_count = 10_000;
    run_scenario(6, options, |session| async move {
        let cluster = &session.cluster;
        let committer = find_committer(&session).await;
        let servers = (0..9).filter(|index| *index != committer).map(|it| cluster.get_server(it));
        let verify = async |(index, server): (u32, zograph_sim::environment::Server)| {
            sleep(Duration::from_millis(500) + Duration::from_millis(270) * index).await;
            server
                .call(|database| async move { database.verify(VerifyRequest::default()).await })
                .await
        };
        let verifications = join_all((0..).zip(servers).map(verify));
        let collector = cluster.get_server(committer);
        let process = collector.process;
        cluster.store.set_interceptor(move |request| {
            let is_read = request.operation == StoreOperation::Get;
            (is_read && request.process != process && request.key.starts_with("intents/"))
                .then_some(StoreFault::Delay)
        });
        let collect = async {
            offer_load(&session, &[committer], Duration::from_millis(8), 400).await;
            let request = CollectRequest::default();
            let call =
                collector.call(|database| async move { database.collect_garbage(request).await });
            assert!(call.await.unwrap().unwrap().deleted_intent_count > 0);
            cluster.store.clear_interceptor();
            cluster.store.release_requests();
        };
        for response in futures::join!(verifications, collect).0 {
            assert_eq!(response.unwrap().unwrap().problems, [""; 0]);
        }
    });
}
