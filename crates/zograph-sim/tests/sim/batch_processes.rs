//! Processes that each commit once and exit, on a branch that no server writes.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use zograph_commit::Counter;
use zograph_commit::format::Head;
use zograph_emulator::Profile;
use zograph_sim::environment::ClusterOptions;
use zograph_sim::workload::Session;

use crate::scenario::*;

/// Starts a process that commits and exits, and returns its duration.
async fn run_batch_process(session: &Session) -> Duration {
    let (start, process) = (Instant::now(), session.cluster.start_batch_process());
    let write_id = session.generate_number().to_string();
    commit_increment(session, &process, &write_id).await.unwrap().unwrap();
    process.call(|database| async move { database.close().await }).await.unwrap();
    session.cluster.simulator.crash_process(process.process);
    start.elapsed()
}

#[test]
fn no_batch_process_starves_and_the_log_stays_short() {
    for (profile, writer_count) in [(Profile::S3Express, 8), (Profile::S3, 8), (Profile::S3, 40)] {
        let options = ClusterOptions { profile, ..create_options(1) };
        run_scenario(1, options, move |session| async move {
            // The server releases the role.
            sleep(Duration::from_secs(10)).await;
            let end_time = Instant::now() + Duration::from_secs(30);
            let run_writer = async |_| {
                let mut max_duration = Duration::ZERO;
                while Instant::now() < end_time {
                    max_duration = max_duration.max(run_batch_process(&session).await);
                    sleep(Duration::from_millis(100)).await;
                }
                max_duration
            };
            let durations = join_all((0..writer_count).map(run_writer)).await;
            let max_duration = durations.into_iter().max().unwrap();
            println!("{writer_count} writers on {profile:?}: at most {max_duration:?}");
            assert!(max_duration < Duration::from_secs(5), "a process took {max_duration:?}");
            assert_eq!(session.cluster.sum_counter(Counter::Takeovers), 0);
            let count_intents = |head: &Head| head.intents.list_references().count();
            let intent_count = session.cluster.store.inspect_head("main", count_intents).unwrap();
            assert!(intent_count < 200, "the head names {intent_count} intents");
        });
    }
}
