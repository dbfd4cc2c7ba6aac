//! Many writers on one branch.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use zograph::branches::OnConflict;
use zograph::{ErrorCode, MAIN_BRANCH, NodeOptions};
use zograph_commit::Counter;
use zograph_emulator::Profile;
use zograph_sim::environment::ClusterOptions;
use zograph_sim::workload::{BRANCHES, Change, Response, Step};

use crate::scenario::*;

#[test]
fn the_slowest_of_many_writers_makes_progress() {
    for store_only_count in [0, 40] {
        run_scenario(
            2,
            ClusterOptions { store_only_count, ..create_options(40) },
            |session| async move {
                let samples =
                    offer_load(&session, &Vec::from_iter(0..40), Duration::from_millis(10), 400)
                        .await;
                assert!(get_max_latency(&samples) < Duration::from_secs(2));
            },
        );
    }
}

#[test]
fn throughput_stays_level_under_overload_and_the_excess_is_throttled() {
    let node = NodeOptions { max_pending_requests: 8, ..NodeOptions::default() };
    run_scenario(2, ClusterOptions { node, ..create_options(4) }, |session| async move {
        let mut commit_counts = Vec::new();
        // Eight pending requests at about 120 ms each allow one commit per 15 ms.
        for (interval_us, write_count) in [(15_000, 200), (7500, 400), (1500, 2000)] {
            let samples = offer_load(
                &session,
                &[0, 1, 2, 3],
                Duration::from_micros(interval_us),
                write_count,
            )
            .await;
            let refusals =
                Vec::from_iter(samples.iter().filter(|sample| sample.error_code.is_some()));
            assert!(refusals.iter().all(|sample| sample.error_code == Some(ErrorCode::Throttled)));
            assert!(refusals.iter().all(|sample| sample.latency < Duration::from_secs(1)));
            commit_counts.push(samples.len() - refusals.len());
        }
        assert!(commit_counts[0] > 100 && commit_counts[2] < 1000, "{commit_counts:?}");
        assert!(
            commit_counts.iter().all(|count| count * 10 >= commit_counts[0] * 9),
            "{commit_counts:?}"
        );
    });
}

#[test]
fn a_tiny_queue_commits_several_writes_per_throttled_swap_and_starves_no_server() {
    let node = NodeOptions { max_pending_requests: 1, ..NodeOptions::default() };
    let profile = Profile::OneWritePerSecond;
    let options = ClusterOptions { store_only_count: 1, profile, node, ..create_options(2) };
    run_scenario(4, options, |session| async move {
        sleep(Duration::from_secs(10)).await;
        // Server 0 becomes the committer, whose own writes reach a free slot first.
        let load = offer_load(&session, &[0], Duration::from_millis(100), 200);
        let remote_write = async {
            sleep(Duration::from_secs(2)).await;
            let server = session.cluster.get_server(1);
            while commit_increment(&session, &server, "remote").await.unwrap().is_err() {
                sleep(Duration::from_millis(200)).await;
            }
        };
        let (samples, outcome) =
            futures::join!(load, timeout(Duration::from_secs(2 + 15), remote_write));
        outcome.unwrap();
        // One queue per swap would be 20 commits.
        let commit_count = samples.iter().filter(|sample| sample.error_code.is_none()).count();
        assert!(commit_count > 40, "{commit_count} of 200 writes committed");
    });
}

#[test]
fn one_write_id_sent_to_every_server_at_once_commits_once() {
    run_scenario(
        8,
        ClusterOptions { store_only_count: 1, ..create_options(3) },
        |session| async move {
            let [main, fork, _] = BRANCHES;
            let increment = create_commit([Step::IncrementBalance { id: 1, amount: 1 }]);
            let writes = [
                (fork, Change::Fork { source: main, version: 2 }),
                (fork, increment),
                (main, Change::Merge { source: fork, version: 2, on_conflict: OnConflict::Fail }),
                (main, Change::Restore { version: 2 }),
                (fork, Change::Delete),
            ];
            let servers = [0, 1, 2].map(|index| session.cluster.get_server(index));
            for (branch, change) in writes {
                let version = session.cluster.store.get_version(branch) + 1;
                let copies = servers
                    .iter()
                    .map(|server| session.write(server, branch, change.get_name(), &change, None));
                let outcomes = join_all(copies).await;
                let count_receipts = |replayed| {
                    let receipt = Some(Ok(Response::Written { version, replayed }));
                    outcomes.iter().filter(|outcome| **outcome == receipt).count()
                };
                assert_eq!(
                    (count_receipts(false), count_receipts(true)),
                    (1, 2),
                    "{change:?}: {outcomes:?}"
                );
            }
        },
    );
}

#[test]
fn a_large_merge_lands_on_a_busy_branch() {
    run_scenario(1, create_options(3), |session| async move {
        let [main, fork, _] = BRANCHES;
        let server = session.cluster.get_server(0);
        let fill = create_commit([Step::Fill { row_count: 6000, label: 1 }]);
        for change in [Change::Fork { source: main, version: 2 }, fill] {
            session.write(&server, fork, change.get_name(), &change, None).await.unwrap().unwrap();
        }
        let merge = Change::Merge { source: fork, version: 2, on_conflict: OnConflict::Fail };
        let (samples, outcome) = futures::join!(
            offer_load(&session, &[0, 1, 2], Duration::from_millis(20), 250),
            session.write(&server, MAIN_BRANCH, "merge", &merge, None),
        );
        assert!(
            matches!(outcome, Some(Ok(Response::Written { version: ..250, .. }))),
            "{outcome:?}"
        );
        assert!(get_max_latency(&samples) < Duration::from_secs(1));
        assert_eq!(session.cluster.sum_counter(Counter::Takeovers), 0);
    });
}

#[test]
fn a_large_commit_lands_although_others_keep_changing_what_it_reads() {
    run_scenario(2, create_options(2), |session| async move {
        // Too large to be evaluated again inline, and slow enough to be invalidated each time.
        session.cluster.simulator.set_stall_probability(0.3);
        let change = create_commit([
            Step::IncrementBalance { id: 1, amount: 1 },
            // The second increment reads the result of the first, and so depends on the balance.
            Step::IncrementBalance { id: 1, amount: 1 },
            Step::Fill { row_count: 2000, label: 1 },
        ]);
        for index in 0.. {
            assert!(index < 100, "no write waited for a reservation");
            let (server, write_id) = (session.cluster.choose_server(), format!("large-{index}"));
            let load = offer_load(&session, &[0, 1], Duration::from_millis(5), 200);
            let large_commit = async {
                sleep(Duration::from_millis(300)).await;
                session.write(&server, MAIN_BRANCH, &write_id, &change, None).await
            };
            futures::join!(load, large_commit).1.unwrap().unwrap();
            if session.cluster.sum_counter(Counter::ReservationWaits) > 0 {
                break;
            }
        }
        session.cluster.simulator.set_stall_probability(0.0);
    });
}
