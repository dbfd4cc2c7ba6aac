//! More writes than a queue of 256 can take, which is about 2,000 a second.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep, sleep_until};
use zograph_commit::{Counter, ErrorCode, NodeOptions, Result, Write};
use zograph_emulator::Profile;

use crate::cluster::{Cluster, create_write};

const SERVER_COUNT: usize = 5;

async fn start_cluster() -> Result<Cluster> {
    let options = NodeOptions { max_pending_requests: 256, ..NodeOptions::default() };
    Cluster::start(7, Profile::S3, SERVER_COUNT, true, options).await
}

/// Sends `rate` writes a second for `duration_s` through every node but the first, the committer.
/// Returns the latency of each write that commits, and the message of each refusal.
async fn offer_writes(
    cluster: &Cluster,
    authors: &[Option<String>],
    rate: u32,
    duration_s: u32,
) -> Vec<Result<Duration, String>> {
    let start = Instant::now();
    let send_write = async |index: u32| {
        let scheduled = start + Duration::from_secs(1) * index / rate;
        sleep_until(scheduled).await;
        let random = cluster.runtime().generate_u64();
        let author = authors[index as usize % authors.len()].clone();
        let write = Write { author, ..create_write(&random.to_string(), &format!("add {random}")) };
        let server_index = 1 + random as usize % (SERVER_COUNT - 1);
        let outcome = async { cluster.get_main(server_index)?.write(write).await }.await;
        outcome.map(|_| scheduled.elapsed()).map_err(|error| {
            assert_eq!(error.code, ErrorCode::Throttled, "{error}");
            error.message
        })
    };
    tokio::task::unconstrained(join_all((0..rate * duration_s).map(send_write))).await
}

/// The throttled replies of the committer, as opposed to the refusals that cost it nothing.
fn count_committer_refusals(cluster: &Cluster, outcomes: &[Result<Duration, String>]) -> usize {
    let is_local = |message: &&String| message.contains("is not moving");
    let local_count = outcomes.iter().filter_map(|it| it.as_ref().err()).filter(is_local).count();
    cluster.sum_counter(Counter::Throttled) as usize - local_count
}

#[tokio::test(start_paused = true)]
async fn clients_that_overload_a_branch_do_not_starve_another() -> Result<()> {
    let list_authors = |count| (0..count).map(|index| Some(format!("heavy-{index}"))).collect();
    for heavy_authors in [vec![None], list_authors(1), list_authors(3), list_authors(12)] {
        let (cluster, light_authors) = (start_cluster().await?, [Some("light".to_owned())]);
        let (heavy, light) = tokio::join!(
            offer_writes(&cluster, &heavy_authors, 10_000, 3),
            offer_writes(&cluster, &light_authors, 10, 3),
        );
        let commit_count = heavy.iter().flatten().count();
        assert!((3000..10_000).contains(&commit_count), "{commit_count} of {heavy_authors:?}");
        assert!(light.iter().all(Result::is_ok), "{light:?} beside {heavy_authors:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn senders_refuse_most_of_an_overload_of_many_clients() -> Result<()> {
    let cluster = start_cluster().await?;
    let authors: Vec<_> = (0..3000).map(|index| Some(format!("agent-{index}"))).collect();
    let outcomes = offer_writes(&cluster, &authors, 20_000, 2).await;
    let commit_count = outcomes.iter().flatten().count();
    let refusal_count = count_committer_refusals(&cluster, &outcomes);
    assert!(commit_count > 2000 && refusal_count < commit_count, "{commit_count}, {refusal_count}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_takeover_under_overload_does_not_flood_the_successor() -> Result<()> {
    // The committer fails during the overload, or before it has refused any write.
    for (failure_delay_ms, max_latency_s) in [(1000, 3), (0, 4)] {
        let cluster = start_cluster().await?;
        let fail_committer = async {
            sleep(Duration::from_millis(failure_delay_ms)).await;
            cluster.disconnect(0, true, true);
        };
        let ((), outcomes) =
            tokio::join!(fail_committer, offer_writes(&cluster, &[None], 10_000, 4));
        assert_eq!(cluster.sum_counter(Counter::Takeovers), 1);
        let commit_count = outcomes.iter().flatten().count();
        let refusal_count = count_committer_refusals(&cluster, &outcomes);
        assert!(
            refusal_count < commit_count * 2,
            "{commit_count} commits, {refusal_count} refusals"
        );
        let max_latency = outcomes.iter().flatten().max().unwrap();
        assert!(*max_latency < Duration::from_secs(max_latency_s), "{max_latency:?}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn the_resends_of_a_backlog_do_not_multiply_the_refusals() -> Result<()> {
    const WRITE_COUNT: u32 = 20_000;
    let cluster = start_cluster().await?;
    cluster.get_main(0)?.write(create_write("first", "add k")).await?;
    let start = Instant::now();
    // Resends after each `Retry-After`, and returns the number of refusals.
    let send_write = async |index: u32| {
        sleep(Duration::from_secs(1) * index / WRITE_COUNT).await;
        let branch = cluster.get_main(1 + index as usize % (SERVER_COUNT - 1)).unwrap();
        let (write_id, mut refusal_count) = (index.to_string(), 0);
        while let Err(error) = branch.write(create_write(&write_id, &format!("add {index}"))).await
        {
            assert_eq!(error.code, ErrorCode::Throttled, "{error}");
            let delay_s = error.get_details()["retry_after_s"].as_u64().unwrap_or(1);
            assert!((1..=12).contains(&delay_s), "Retry-After is {delay_s} s");
            sleep(Duration::from_secs(delay_s)).await;
            refusal_count += 1;
        }
        refusal_count
    };
    let writes = join_all((0..WRITE_COUNT).map(send_write));
    let refusal_count: u32 = tokio::task::unconstrained(writes).await.into_iter().sum();
    let duration = start.elapsed();
    println!("{refusal_count} refusals in {duration:?}");
    assert!(
        (WRITE_COUNT / 2..WRITE_COUNT * 5 / 2).contains(&refusal_count),
        "{refusal_count} refusals"
    );
    assert!(duration < Duration::from_secs(45), "{duration:?}");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn status_calls_pass_the_queued_writes_of_many_clients() -> Result<()> {
    let cluster = Cluster::start(7, Profile::S3, 1, true, NodeOptions::default()).await?;
    let branch = cluster.get_main(0)?;
    let writes = (0..3000).map(|index| {
        let author = Some(format!("agent-{}", index % 1000));
        branch.write(Write { author, ..create_write(&index.to_string(), "add k") })
    });
    // Each call fences its write only if it is evaluated first, although it is queued later.
    let write_ids: Vec<_> = (2900..3000).map(|index| index.to_string()).collect();
    let statuses = write_ids.iter().map(|write_id| branch.resolve_write(write_id, false));
    let calls = futures::future::join(join_all(writes), join_all(statuses));
    let (outcomes, _) = tokio::task::unconstrained(calls).await;
    let codes = outcomes.into_iter().map(|outcome| outcome.err().map(|error| error.code));
    let expected_codes = (0..3000).map(|index| (index >= 2900).then_some(ErrorCode::WriteIdFenced));
    assert!(codes.eq(expected_codes));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_light_client_passes_a_burst_that_is_within_its_credit() -> Result<()> {
    let cluster = Cluster::start(7, Profile::S3, 1, true, NodeOptions::default()).await?;
    let branch = cluster.get_main(0)?;
    let writes = (0..=3000).map(|index| {
        let author = Some(if index < 3000 { "heavy" } else { "light" }.to_owned());
        branch.write(Write { author, ..create_write(&index.to_string(), "add k") })
    });
    let receipts = tokio::task::unconstrained(try_join_all(writes)).await?;
    assert!(receipts[3000].version < 500, "version {}", receipts[3000].version);
    Ok(())
}
