//! A client that sends little is not refused for the overload of others, whatever their timing.

use std::ops::Range;
use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep, sleep_until};
use zograph_commit::{Error, NodeOptions, Result, Write};
use zograph_emulator::Profile;

use crate::cluster::{Cluster, create_write};

const SEED_COUNT: u64 = 12;

/// Sends `rate` writes a second for 2 s, each at a random time, from one of `author_count` clients
/// and through one of `nodes`. Returns the errors.
async fn offer_writes(
    cluster: &Cluster,
    (prefix, author_count): (&str, u64),
    nodes: Range<u64>,
    rate: u32,
) -> Vec<(Duration, Error)> {
    let (start, generate_number) = (Instant::now(), || cluster.runtime().generate_u64());
    let send_write = async |_| {
        let delay = Duration::from_micros(generate_number() % 2_000_000);
        sleep_until(start + delay).await;
        let (key, author) = (generate_number(), generate_number() % author_count);
        let write = create_write(&key.to_string(), &format!("add {key}"));
        let write = Write { author: Some(format!("{prefix}-{author}")), ..write };
        let node_index = nodes.start + generate_number() % (nodes.end - nodes.start);
        let outcome = async { cluster.get_main(node_index as usize)?.write(write).await }.await;
        outcome.err().map(|error| (delay, error))
    };
    let errors = tokio::task::unconstrained(join_all((0..rate * 2).map(send_write))).await;
    errors.into_iter().flatten().collect()
}

async fn check_light_client(
    heavy_count: u64,
    light_nodes: Range<u64>,
    fails_committer: bool,
) -> Result<()> {
    check_seeds(0..SEED_COUNT, heavy_count, light_nodes, fails_committer).await
}

/// The heavy clients offer four times the capacity through the nodes 1 to 4.
async fn check_seeds(
    seeds: Range<u64>,
    heavy_count: u64,
    light_nodes: Range<u64>,
    fails_committer: bool,
) -> Result<()> {
    for seed in seeds {
        let options = NodeOptions { max_pending_requests: 256, ..NodeOptions::default() };
        let cluster = Cluster::start(seed, Profile::S3, 6, true, options).await?;
        let fail_committer = async {
            sleep(Duration::from_millis(seed * 200 % 1000)).await;
            cluster.disconnect(0, fails_committer, fails_committer);
        };
        let (heavy_errors, light_errors, ()) = tokio::join!(
            offer_writes(&cluster, ("heavy", heavy_count), 1..5, 10_000),
            offer_writes(&cluster, ("light", 1), light_nodes.clone(), 20),
            fail_committer
        );
        assert!(heavy_errors.len() > 1000, "{}", heavy_errors.len());
        // Until each heavy client has sent a few writes to each node, none looks lighter than another.
        let start = Duration::from_millis(heavy_count * 2);
        let light_errors = Vec::from_iter(light_errors.iter().filter(|error| error.0 >= start));
        assert!(light_errors.is_empty(), "seed {seed}, {heavy_count} heavy: {light_errors:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_light_client_is_not_refused_beside_few_heavy_ones() -> Result<()> {
    check_light_client(1, 1..5, false).await?;
    check_light_client(12, 1..5, false).await
}

#[tokio::test(start_paused = true)]
async fn a_light_client_is_not_refused_beside_many_heavy_ones() -> Result<()> {
    check_light_client(60, 1..5, false).await
}

#[tokio::test(start_paused = true)]
async fn a_light_client_is_not_refused_on_a_server_of_its_own() -> Result<()> {
    check_light_client(1, 5..6, false).await?;
    check_light_client(1, 5..6, true).await
}

#[tokio::test(start_paused = true)]
async fn a_light_client_is_not_refused_during_a_takeover() -> Result<()> {
    check_light_client(12, 1..5, true).await
}

/// In about one seed of 20, writes that passed for light fill the reserve when the epoch ends.
#[tokio::test(start_paused = true)]
async fn a_new_epoch_keeps_the_backlog_of_light_clients() -> Result<()> {
    check_seeds(SEED_COUNT..60, 12, 1..5, true).await
}
