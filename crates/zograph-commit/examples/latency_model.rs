//! Commit latency of the real protocol in simulated time, where CPU and network cost nothing.
//!
//! It compares the settings of `PublishOptions` one at a time, and then the cost of a takeover.
//! Run it with `cargo run --release -p zograph-commit --example latency_model`.

#[path = "../tests/commit/cluster.rs"]
#[allow(dead_code, reason = "only the tests inject some of its faults")]
mod cluster;

use std::time::Duration;

use cluster::{Cluster, run_increments};
use zograph_commit::{Counter, NodeOptions, PublishOptions, Result};
use zograph_emulator::Profile;

const PROCESS_COUNT: usize = 400;
const COMMIT_COUNT: usize = 20_000;

fn compute_percentile_ms(outcomes: &mut [(u64, Duration)], percent: f64) -> u128 {
    outcomes.sort_by_key(|outcome| outcome.1);
    outcomes[((outcomes.len() - 1) as f64 * percent / 100.0) as usize].1.as_millis()
}

async fn start_cluster(
    profile: Profile,
    has_peers: bool,
    publishing: PublishOptions,
) -> Result<Cluster> {
    let options = NodeOptions { publishing, ..NodeOptions::default() };
    Cluster::start(1, profile, PROCESS_COUNT, has_peers, options).await
}

async fn report_latency(label: &str, cluster: Cluster) -> Result<()> {
    run_increments(&cluster, 0..PROCESS_COUNT, 100.0, 2000, 1000).await?;
    cluster.take_request_counts();
    let mut outcomes =
        run_increments(&cluster, 0..PROCESS_COUNT, 100.0, COMMIT_COUNT, 1000).await?;
    let latencies = [50.0, 99.0, 99.9].map(|percent| compute_percentile_ms(&mut outcomes, percent));
    let counts = cluster.take_request_counts();
    let requests = ["put", "get", "list"]
        .map(|name| format!("{name} {:.2}", counts[name] as f64 / COMMIT_COUNT as f64));
    println!("{label:28} p50/p99/p99.9 {latencies:?} ms; per commit: {}", requests.join(", "));
    Ok(())
}

async fn report_takeover(label: &str, from_store: bool, from_peers: bool) -> Result<()> {
    let (mut worst_delay_ms, mut worst_failed_swaps) = (0, 0);
    for seed in 0..20 {
        let cluster =
            Cluster::start(seed, Profile::S3, PROCESS_COUNT, true, NodeOptions::default()).await?;
        let fault = async {
            tokio::time::sleep(Duration::from_secs(2)).await;
            cluster.disconnect(0, from_store, from_peers);
            cluster.get_node(0).get_statistics().committer_branches.len()
        };
        let load = run_increments(&cluster, 1..PROCESS_COUNT, 1000.0, 6000, 1000);
        let (outcomes, role_count) = tokio::join!(load, fault);
        assert_eq!(role_count, 1, "node 0 must be the committer");
        worst_delay_ms = worst_delay_ms.max(compute_percentile_ms(&mut outcomes?, 100.0));
        worst_failed_swaps = worst_failed_swaps.max(cluster.sum_counter(Counter::FailedSwaps));
    }
    println!("{label:28} worst of 20: {worst_delay_ms} ms, {worst_failed_swaps} failed swaps");
    Ok(())
}

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<()> {
    let default = PublishOptions::default();
    let unhedged = PublishOptions { swap_hedge_delay: 100.0, ..default };
    let plain = PublishOptions { repeats_batches: false, probes_head: false, ..unhedged };
    let settings = [
        ("defaults", default),
        ("no repeated batches", PublishOptions { repeats_batches: false, ..default }),
        ("no probes", PublishOptions { probes_head: false, ..default }),
        ("no hedged swaps", unhedged),
        ("none of the three", plain),
        ("only repeated batches", PublishOptions { repeats_batches: true, ..plain }),
        ("only probes", PublishOptions { probes_head: true, ..plain }),
        (
            "only hedged swaps",
            PublishOptions { swap_hedge_delay: default.swap_hedge_delay, ..plain },
        ),
        ("swap hedge delay 0.3", PublishOptions { swap_hedge_delay: 0.3, ..default }),
        ("swap hedge delay 1", PublishOptions { swap_hedge_delay: 1.0, ..default }),
        ("swap hedge delay 1.5", PublishOptions { swap_hedge_delay: 1.5, ..default }),
        ("intent spacing 0.2", PublishOptions { intent_spacing: 0.2, ..default }),
        ("intent spacing 0.8", PublishOptions { intent_spacing: 0.8, ..default }),
        ("intent spacing 1.6", PublishOptions { intent_spacing: 1.6, ..default }),
    ];
    for profile in [Profile::S3, Profile::S3Express, Profile::OneWritePerSecond] {
        println!("{profile:?}, 100 commits/s through {PROCESS_COUNT} nodes");
        for (label, publishing) in settings {
            report_latency(label, start_cluster(profile, true, publishing).await?).await?;
        }
        report_latency("defaults, store only", start_cluster(profile, false, default).await?)
            .await?;
        println!("{profile:?}, the same with a 409 for all overlapping swaps");
        for swap_hedge_delay in [default.swap_hedge_delay, 100.0] {
            let publishing = PublishOptions { swap_hedge_delay, ..default };
            let cluster = start_cluster(profile, true, publishing).await?;
            cluster.fail_overlapping_swaps();
            report_latency(&format!("swap hedge delay {swap_hedge_delay}"), cluster).await?;
        }
    }
    println!("S3, 1,000 commits/s, committer cut off");
    report_takeover("from everything", true, true).await?;
    report_takeover("from the store", true, false).await?;
    report_takeover("from its peers", false, true).await
}
