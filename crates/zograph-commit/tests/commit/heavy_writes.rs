//! An overload of heavy evaluations is `throttled` early, and does not delay other clients.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use zograph_commit::{Counter, ErrorCode, NodeOptions, Result, Write};
use zograph_emulator::Profile;

use crate::cluster::{Cluster, create_write};

/// The error of a write, if any, and its latency.
type Sample = (Option<ErrorCode>, Duration);

/// A second node would be the standby, whose evaluations of sample writes would advance the clock too.
async fn start_cluster() -> Result<Cluster> {
    Cluster::start(3, Profile::S3, 1, true, NodeOptions::default()).await
}

/// Sends `rate` writes a second for 30 s. Each computes for `duration_ms`, and has a time limit of
/// twice that.
async fn offer_writes(
    cluster: &Cluster,
    author: &str,
    rate: u32,
    duration_ms: u32,
) -> Result<Vec<Sample>> {
    let (branch, start) = (cluster.get_main(0)?, Instant::now());
    let send_write = async |index: u32| {
        let scheduled = start + Duration::from_secs(1) * index / rate;
        sleep_until(scheduled).await;
        let key = format!("{author}{index}");
        let write = create_write(&key, &format!("compute {key} {duration_ms} {}", duration_ms * 2));
        let outcome = branch.write(Write { author: Some(author.to_owned()), ..write }).await;
        (outcome.err().map(|error| error.code), scheduled.elapsed())
    };
    Ok(tokio::task::unconstrained(join_all((0..rate * 30).map(send_write))).await)
}

#[tokio::test(start_paused = true)]
async fn the_wait_for_a_thread_does_not_count_towards_a_time_limit() -> Result<()> {
    let samples = offer_writes(&start_cluster().await?, "heavy", 50, 100).await?;
    let errors = samples.iter().filter_map(|sample| sample.0);
    assert_eq!(Vec::from_iter(errors.filter(|&code| code != ErrorCode::Throttled).take(3)), []);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_sustained_overload_is_refused_early_and_keeps_half_of_the_commit_rate() -> Result<()> {
    for (rate, duration_ms) in [(6, 500), (20, 500), (50, 100), (150, 20), (3, 2000)] {
        let samples = offer_writes(&start_cluster().await?, "heavy", rate, duration_ms).await?;
        let (commits, refusals): (Vec<&Sample>, Vec<_>) =
            samples.iter().partition(|sample| sample.0.is_none());
        let late_count = refusals.iter().filter(|sample| sample.1.as_secs() >= 3).count();
        let summary = format!(
            "{rate}/s of {duration_ms} ms: {} commits, {} refusals, {late_count} of them late",
            commits.len(),
            refusals.len()
        );
        assert!(late_count * 10 <= refusals.len(), "{summary}");
        assert!(commits.len() as u32 * duration_ms >= 15_000, "{summary}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn heavy_writes_of_one_client_do_not_delay_those_of_another() -> Result<()> {
    // The second client sends fewer requests than the first, or more.
    for (heavy_rate, light_rate) in [(50, 5), (25, 40)] {
        let cluster = start_cluster().await?;
        let (_, samples) = tokio::try_join!(
            offer_writes(&cluster, "heavy", heavy_rate, 100),
            offer_writes(&cluster, "light", light_rate, 4),
        )?;
        let is_late = |sample: &&Sample| sample.0.is_some() || sample.1.as_secs() >= 1;
        assert_eq!(samples.iter().find(is_late), None, "{light_rate}/s beside {heavy_rate}/s");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_abandoned_evaluation_stops_unless_its_write_is_resent() -> Result<()> {
    for is_resent in [false, true] {
        let cluster = start_cluster().await?;
        let (branch, write) = (cluster.get_main(0)?, create_write("slow", "compute k 8000 16000"));
        assert!(timeout(Duration::from_secs(1), branch.write(write.clone())).await.is_err());
        sleep(Duration::from_secs(1)).await;
        if is_resent {
            assert!(branch.write(write).await?.replayed);
        } else {
            sleep(Duration::from_secs(2)).await;
            assert_eq!(cluster.sum_counter(Counter::AbandonedWrites), 1);
            sleep(Duration::from_secs(10)).await;
            assert!(!branch.write(write).await?.replayed);
        }
    }
    Ok(())
}
