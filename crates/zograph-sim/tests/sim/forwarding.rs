//! Reads that a server forwards to a committer which fails, or has lost its role without knowing.

use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use zograph::MAIN_BRANCH;
use zograph_commit::Counter;
use zograph_sim::environment::{Partition, StoreFault, StoreOperation};
use zograph_sim::workload::{Response, Session};

use crate::scenario::*;

const COMMITTER: usize = 0;
const WRITER: usize = 1;
const READER: usize = 2;

/// How the committer fails. The writer cannot reach it in any case, and the reader always can.
#[derive(Clone, Copy, Debug)]
enum Failure {
    Pause,
    /// It can still read the store.
    LostWrites,
    StoreCutoff,
}

/// Sends several reads through the reader at once, since a session lets only some be forwarded.
/// Returns the lowest version.
async fn read_latest_version(session: &Session) -> u64 {
    let server = session.cluster.get_server(READER);
    let outcomes = join_all((0..8).map(|_| session.read(&server, MAIN_BRANCH, None, None))).await;
    let get_version = |outcome| match outcome {
        Some(Ok(Response::Rows { version, .. })) => version,
        outcome => panic!("the read gives {outcome:?}"),
    };
    outcomes.into_iter().map(get_version).min().unwrap()
}

/// Makes server 0 the committer, and the reader a server that forwards to it.
async fn start_forwarding(session: &Arc<Session>) {
    sleep(Duration::from_secs(10)).await;
    let forwarded_count = session.cluster.sum_counter(Counter::ForwardedReads);
    for _ in 0..3 {
        offer_load(session, &[COMMITTER], Duration::from_millis(1), 100).await;
        read_latest_version(session).await;
    }
    assert!(session.cluster.sum_counter(Counter::ForwardedReads) > forwarded_count);
}

#[test]
fn a_replaced_committer_never_answers_a_forwarded_read_with_a_stale_version() {
    for failure in [Failure::Pause, Failure::LostWrites, Failure::StoreCutoff] {
        run_scenario(8, create_options(3), move |session| async move {
            start_forwarding(&session).await;
            let cluster = &session.cluster;
            let process = cluster.get_server(COMMITTER).process;
            // The announcement of the takeover is lost too.
            cluster.network.set_partition(WRITER, COMMITTER, Some(Partition::Refusing));
            cluster.simulator.set_paused(process, matches!(failure, Failure::Pause));
            cluster.store.set_interceptor(move |request| {
                let is_lost = match failure {
                    Failure::Pause => false,
                    Failure::LostWrites => request.operation != StoreOperation::Get,
                    Failure::StoreCutoff => true,
                };
                (request.process == process && is_lost).then_some(StoreFault::Drop)
            });
            get_max_latency(&offer_load(&session, &[WRITER], Duration::ZERO, 1).await);
            assert_eq!(cluster.find_committer(MAIN_BRANCH), Some(WRITER));

            let resume = async {
                sleep(session.random().sample_duration(1..=200)).await;
                cluster.simulator.set_paused(process, false);
            };
            let (version, ()) = futures::join!(read_latest_version(&session), resume);
            assert_eq!(version, cluster.store.get_version(MAIN_BRANCH), "{failure:?}");
        });
    }
}

#[test]
fn a_read_is_answered_within_seconds_although_no_writer_replaces_the_committer() {
    for is_crash in [false, true] {
        run_scenario(4, create_options(3), move |session| async move {
            start_forwarding(&session).await;
            let cluster = &session.cluster;
            let process = cluster.get_server(COMMITTER).process;
            match is_crash {
                true => cluster.simulator.crash_process(process),
                false => cluster.simulator.set_paused(process, true),
            }
            let version = timeout(Duration::from_secs(5), read_latest_version(&session));
            assert_eq!(version.await, Ok(cluster.store.get_version(MAIN_BRANCH)));
            assert!(cluster.sum_counter(Counter::FailedForwards) > 0);
        });
    }
}
