//! The clients of one guarded row win in turn, and each reply arrives in time.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep};
use zograph_commit::{Counter, ErrorCode, NodeOptions, Result};
use zograph_emulator::Profile;

use crate::cluster::{Cluster, create_write};
use crate::isolation::{check_isolation, read_count};

const SEED_COUNT: u64 = 40;

/// A client that reads the row, writes it under a guard, and retries a conflict at once.
#[derive(Clone, Copy, Default)]
struct Client {
    node_index: usize,
    /// The time between its read and its write.
    write_delay: Duration,
    /// The time after each win; `None` if it leaves after its first.
    pause: Option<Duration>,
}

async fn start_cluster(seed: u64, node_count: usize) -> Result<Cluster> {
    Cluster::start(seed, Profile::S3, node_count, true, NodeOptions::default()).await
}

/// Some of the clients are always faster than the others.
fn list_clients(client_count: usize, get_pause_ms: impl Fn(usize) -> Option<u64>) -> Vec<Client> {
    let create_client = |index: usize| Client {
        node_index: index % 4,
        write_delay: Duration::from_millis(index as u64),
        pause: get_pause_ms(index).map(Duration::from_millis),
    };
    (0..client_count).map(create_client).collect()
}

/// Returns whether the write has committed. Any error but a conflict fails the test.
async fn send_guarded_write(cluster: &Cluster, node_index: usize, count: u64) -> Result<bool> {
    let write_id = cluster.runtime().generate_u64().to_string();
    let write = create_write(&write_id, &format!("guard row {count}"));
    match cluster.get_main(node_index)?.write(write).await {
        Err(error) if error.code == ErrorCode::Conflict => Ok(false),
        outcome => outcome.map(|_| true),
    }
}

/// Returns the wins of each client.
async fn run_clients(cluster: &Cluster, clients: &[Client], duration_s: u64) -> Result<Vec<u64>> {
    let deadline = Instant::now() + Duration::from_secs(duration_s);
    let run_client = async |client: &Client| {
        let (branch, mut win_count) = (cluster.get_main(client.node_index)?, 0);
        while Instant::now() < deadline {
            let count = read_count(&branch, "row").await?;
            sleep(client.write_delay).await;
            if send_guarded_write(cluster, client.node_index, count).await? {
                win_count += 1;
                let Some(pause) = client.pause else { break };
                sleep(pause).await;
            }
        }
        Result::<u64>::Ok(win_count)
    };
    let win_counts = try_join_all(clients.iter().map(run_client)).await?;
    let branch = cluster.get_main(clients[0].node_index)?;
    assert_eq!(read_count(&branch, "row").await?, win_counts.iter().sum::<u64>());
    Ok(win_counts)
}

/// Runs 64 clients for 15 s, which is time for fewer than two wins of each.
async fn check_turns(seed: u64, get_pause_ms: impl Fn(usize) -> Option<u64>) -> Result<()> {
    let (cluster, clients) = (start_cluster(seed, 4).await?, list_clients(64, get_pause_ms));
    let win_counts = check_isolation(&cluster, 15, run_clients(&cluster, &clients, 15)).await?;
    assert!(win_counts.iter().all(|count| (1..=4).contains(count)), "seed {seed}: {win_counts:?}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn every_client_of_a_guarded_row_wins_in_turn() -> Result<()> {
    for seed in 0..SEED_COUNT {
        check_turns(seed, |_| Some(0)).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_turns_continue_after_clients_leave() -> Result<()> {
    for seed in 0..SEED_COUNT / 4 {
        check_turns(seed, |index| (index >= 8).then_some(0)).await?;
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn clients_that_pause_after_a_win_take_no_turns_of_others() -> Result<()> {
    for seed in 0..SEED_COUNT / 4 {
        for pause_ms in [100, 500] {
            check_turns(seed, |index| Some(pause_ms * (index as u64 / 4 % 2))).await?;
        }
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_client_that_submits_through_the_store_wins_in_turn() -> Result<()> {
    for seed in 0..SEED_COUNT / 4 {
        let (cluster, mut clients) = (start_cluster(seed, 5).await?, list_clients(5, |_| Some(0)));
        cluster.disconnect(4, false, true);
        clients[4].node_index = 4;
        let win_counts = run_clients(&cluster, &clients, 30).await?;
        let mean_count = win_counts.iter().sum::<u64>() / 5;
        assert!(win_counts[4] >= mean_count.max(10) / 2, "seed {seed}: {win_counts:?}");
        assert!(cluster.sum_counter(Counter::SubmittedRequests) >= win_counts[4]);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn no_reply_waits_for_its_turn_until_the_request_timeout() -> Result<()> {
    let profile = Profile::OneWritePerSecond;
    let cluster = Cluster::start(1, profile, 4, true, NodeOptions::default()).await?;
    let win_counts = run_clients(&cluster, &list_clients(40, |_| Some(0)), 60).await?;
    assert!(win_counts.iter().sum::<u64>() >= 40, "{win_counts:?}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_write_that_is_repeated_after_a_takeover_waits_only_for_its_remaining_time() -> Result<()>
{
    let cluster = start_cluster(1, 5).await?;
    let mut clients = list_clients(96, |_| Some(0));
    clients.iter_mut().for_each(|client| client.node_index += 1);
    let fail_committer = async {
        sleep(Duration::from_secs(12)).await;
        cluster.disconnect(0, true, true);
    };
    tokio::join!(run_clients(&cluster, &clients, 30), fail_committer).0?;
    assert_eq!(cluster.sum_counter(Counter::Takeovers), 1);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn losers_that_never_retry_all_hear_of_their_conflict_soon() -> Result<()> {
    let (cluster, start) = (start_cluster(11, 4).await?, Instant::now());
    let outcomes = try_join_all((0..500).map(|_| send_guarded_write(&cluster, 1, 0))).await?;
    assert_eq!(outcomes.into_iter().filter(|&has_won| has_won).count(), 1);
    assert!(start.elapsed() < Duration::from_secs(2), "{:?}", start.elapsed());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_committer_that_holds_replies_is_not_replaced() -> Result<()> {
    let cluster = start_cluster(1, 95).await?;
    for count in 0..10 {
        // The role is released meanwhile, so each round starts without a standby.
        sleep(Duration::from_secs(4)).await;
        try_join_all((0..95).map(|index| send_guarded_write(&cluster, index, count))).await?;
    }
    assert_eq!(cluster.sum_counter(Counter::Takeovers), 0);
    Ok(())
}

/// The losers stand for the clients of a lock that is taken, or for those with a stale fencing token.
#[tokio::test(start_paused = true)]
async fn losers_that_cannot_win_hardly_delay_a_winner() -> Result<()> {
    let cluster = &start_cluster(1, 4).await?;
    let deadline = Instant::now() + Duration::from_secs(20);
    let losers = (0..30).map(async |index| {
        while Instant::now() < deadline {
            assert_eq!(send_guarded_write(cluster, index % 4, 1000).await, Ok(false));
        }
    });
    let winner = async {
        for count in 0..15 {
            let start = Instant::now();
            assert_eq!(send_guarded_write(cluster, 1, count).await, Ok(true));
            assert!(start.elapsed() < Duration::from_secs(1), "{:?}", start.elapsed());
        }
    };
    tokio::join!(join_all(losers), winner);
    Ok(())
}

/// The two winners stand for the heartbeat and the worker of a lease's holder.
#[tokio::test(start_paused = true)]
async fn losers_that_cannot_win_hardly_delay_the_older_of_two_winners() -> Result<()> {
    for (loser_count, retry_interval_ms) in [(3, 0), (30, 500), (90, 20_000)] {
        let cluster = &start_cluster(1, 4).await?;
        assert!(send_guarded_write(cluster, 1, 0).await?);
        let deadline = Instant::now() + Duration::from_secs(20);
        let losers = (0..loser_count).map(async |index| {
            while Instant::now() < deadline {
                assert_eq!(send_guarded_write(cluster, index % 4, 1000).await, Ok(false));
                sleep(Duration::from_millis(retry_interval_ms)).await;
            }
        });
        let heartbeat = async {
            sleep(Duration::from_millis(100)).await;
            let start = Instant::now();
            assert_eq!(send_guarded_write(cluster, 1, 1).await, Ok(true));
            start.elapsed()
        };
        let worker = async {
            sleep(Duration::from_millis(200)).await;
            for count in 2..40 {
                assert_eq!(send_guarded_write(cluster, 1, count).await, Ok(true));
            }
        };
        let (_, latency, ()) = tokio::join!(join_all(losers), heartbeat, worker);
        assert!(latency < Duration::from_secs(2), "{latency:?} beside {loser_count} losers");
    }
    Ok(())
}
