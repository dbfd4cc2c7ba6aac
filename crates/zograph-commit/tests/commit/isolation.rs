//! A request delays only the requests that it conflicts with, and none starves.

use std::time::Duration;

use futures::FutureExt;
use futures::future::{join_all, try_join_all};
use tokio::time::{Instant, sleep};
use zograph_commit::{Branch, Counter, ErrorCode, JobRequest, NodeOptions, Result};
use zograph_emulator::Profile;

use crate::cluster::{COUNTER_TREE, Cluster, create_write, decode_count, run_increments};

/// Well above the slowest commit of an undisturbed branch, and below every neighbour's duration.
const MAX_UNRELATED_LATENCY: Duration = Duration::from_millis(450);

async fn start_cluster(options: NodeOptions) -> Result<Cluster> {
    Cluster::start(11, Profile::S3, 4, true, options).await
}

pub(crate) async fn read_count(branch: &Branch, key: &str) -> Result<u64> {
    let snapshot = branch.get_snapshot(None).await?;
    Ok(decode_count(snapshot.get(COUNTER_TREE, key.as_bytes()).await?.and_then(|cell| cell.value)))
}

/// Runs `neighbour` beside 100 increments a second of keys that start with `k`.
pub(crate) async fn check_isolation<T>(
    cluster: &Cluster,
    duration_s: usize,
    neighbour: impl Future<Output = Result<T>>,
) -> Result<T> {
    let (samples, output) =
        tokio::try_join!(run_increments(cluster, 0..4, 100.0, duration_s * 100, 50), neighbour)?;
    let max_latency = samples.iter().map(|sample| sample.1).max().unwrap_or_default();
    assert!(max_latency < MAX_UNRELATED_LATENCY, "{max_latency:?}");
    assert_eq!(
        cluster.sum_counter(Counter::Takeovers) + cluster.sum_counter(Counter::Throttled),
        0
    );
    Ok(output)
}

#[tokio::test(start_paused = true)]
async fn a_slow_scan_of_a_busy_range_commits_and_delays_only_that_range() -> Result<()> {
    let cluster = start_cluster(NodeOptions::default()).await?;
    let branch = cluster.get_main(1)?;
    let increments = (0..100).map(|index| {
        let write = create_write(&format!("busy-{index}"), &format!("add s{}", index % 7));
        let branch = &branch;
        async move {
            sleep(Duration::from_millis(100) * index).await;
            branch.write(write).await
        }
    });
    let scan = branch.write(create_write("scan", "sum s"));
    let (receipts, scan) =
        check_isolation(&cluster, 10, async { tokio::try_join!(try_join_all(increments), scan) })
            .await?;
    let earlier_count = receipts.iter().filter(|receipt| receipt.version < scan.version).count();
    assert_eq!(read_count(&branch, "sum").await?, earlier_count as u64);
    assert_eq!(cluster.sum_counter(Counter::Reservations), 1);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_slow_write_that_needs_a_new_plan_delays_no_write_to_what_it_has_read() -> Result<()> {
    let cluster = start_cluster(NodeOptions::default()).await?;
    let branch = cluster.get_main(1)?;
    branch.write(create_write("first", "add k")).await?;
    let scan = branch.write(create_write("scan", "sum k 0")).map(Ok);
    assert!(check_isolation(&cluster, 8, scan).await?.is_err_and(|it| it.needs_new_plan()));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_write_that_waits_for_a_lease_gets_the_time_at_which_it_is_sequenced() -> Result<()> {
    let cluster = start_cluster(NodeOptions::default()).await?;
    let branch = cluster.get_main(1)?;
    branch.write(create_write("abandoned", "stale s")).await.unwrap_err();
    branch.write(create_write("waiter", "add s")).await?;
    let reply_time_ms = cluster.runtime().read_wall_clock_ms();
    let lag_ms = reply_time_ms.abs_diff(branch.read_log(None, 1).await?[0].time_ms);
    assert!(lag_ms < 1000, "the commit's time is {lag_ms} ms before its reply");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn reservation_of_a_stale_plan_ends_with_its_resend_or_its_timeout() -> Result<()> {
    let cluster = start_cluster(NodeOptions::default()).await?;
    let branch = cluster.get_main(1)?;
    branch.write(create_write("resent", "stale s")).await.unwrap_err();
    let start = Instant::now();
    let resend = async {
        branch.write(create_write("unrelated", "add k")).await?;
        branch.write(create_write("resent", "add s")).await
    };
    let (waiter, resent) = tokio::try_join!(branch.write(create_write("waiter", "add s")), resend)?;
    assert_eq!(waiter.version, resent.version + 1);
    assert!(start.elapsed() < Duration::from_secs(1), "{:?}", start.elapsed());

    let start = Instant::now();
    branch.write(create_write("abandoned", "stale s")).await.unwrap_err();
    branch.write(create_write("last", "add s")).await?;
    assert_eq!(start.elapsed().as_secs(), 2);
    assert_eq!(cluster.sum_counter(Counter::Takeovers), 0);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn lease_ends_with_its_job() -> Result<()> {
    let cluster = start_cluster(NodeOptions::default()).await?;
    let branch = cluster.get_main(1)?;
    let request = JobRequest { write_id: Some("job".into()), ..JobRequest::new("update") };
    let job = branch.open_maintenance_job(request).await?;
    let write = zograph_commit::Write { job: Some(job.id()), ..create_write("job", "stale s") };
    branch.write(write).await.unwrap_err();
    let start = Instant::now();
    let fail_job =
        job.fail(zograph_commit::Error::new(zograph_commit::ErrorCode::Conflict, "test"));
    tokio::try_join!(biased; branch.write(create_write("waiter", "add s")), fail_job)?;
    assert!(start.elapsed() < Duration::from_secs(1), "{:?}", start.elapsed());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn lease_outlasts_further_stale_plans_up_to_its_maximum_duration() -> Result<()> {
    let cluster = start_cluster(NodeOptions::default()).await?;
    let branch = cluster.get_main(1)?;
    branch.write(create_write("job", "stale s")).await.unwrap_err();
    let start = Instant::now();
    let extend_lease = async {
        loop {
            sleep(Duration::from_secs(1)).await;
            branch.write(create_write("job", "stale s")).await.unwrap_err();
        }
    };
    tokio::select! {
        biased;
        receipt = branch.write(create_write("waiter", "add s")) => receipt?,
        never = extend_lease => never,
    };
    let difference = start.elapsed().abs_diff(zograph_commit::MAX_LEASE_DURATION);
    assert!(difference < Duration::from_millis(500), "{:?}", start.elapsed());
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn writes_that_wait_for_a_lease_do_not_fill_the_queue() -> Result<()> {
    let cluster = start_cluster(NodeOptions::default()).await?;
    let branch = &cluster.get_main(0)?;
    branch.write(create_write("job", "stale s")).await.unwrap_err();
    let writes =
        (0..1_500).map(|it| branch.write(create_write(&format!("w{it}"), &format!("add s{it}"))));
    let results = futures::future::join_all(writes).await;
    let codes = Vec::from_iter(results.into_iter().filter_map(|it| Some(it.err()?.code)));
    assert_eq!(codes, [zograph_commit::ErrorCode::Throttled; 1_500 - 1_024]);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn batches_that_are_too_large_to_repeat_hardly_delay_small_writes() -> Result<()> {
    let cluster = start_cluster(NodeOptions::default()).await?;
    let branch = &cluster.get_main(0)?;
    let measure_p95 = async || {
        let samples = run_increments(&cluster, 0..4, 100.0, 600, 50).await?;
        let mut latencies = Vec::from_iter(samples.iter().map(|sample| sample.1));
        latencies.sort();
        Result::Ok(latencies[latencies.len() * 95 / 100])
    };
    let large_writes = (0..200).map(|index| async move {
        sleep(Duration::from_millis(30) * index).await;
        branch.write(create_write(&format!("large-{index}"), "fill f 11 100000")).await
    });
    let (beside, _) = tokio::try_join!(measure_p95(), try_join_all(large_writes))?;
    let alone = measure_p95().await?;
    assert!(beside < alone.mul_f64(1.15), "{beside:?} beside large writes, {alone:?} alone");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_small_write_waits_for_one_of_a_queue_of_conflicting_scans() -> Result<()> {
    let cluster = start_cluster(NodeOptions::default()).await?;
    let branch = &cluster.get_main(1)?;
    let write_after = |delay, write| async move {
        sleep(delay).await;
        let start = Instant::now();
        branch.write(write).await.map(|_| start.elapsed())
    };
    // Each scan reads the key that the others write, so they commit one after another.
    let scans = (0..4).map(|index| {
        let write = create_write(&format!("scan-{index}"), "sum s");
        write_after(Duration::from_millis(10) * (4 - index), write)
    });
    let increments = (0..120).map(|index| {
        let write = create_write(&format!("busy-{index}"), &format!("add s{}", index % 7));
        write_after(Duration::from_millis(100) * index, write)
    });
    let writes = async { tokio::try_join!(try_join_all(scans), try_join_all(increments)) };
    let (_, latencies) = check_isolation(&cluster, 16, writes).await?;
    let max_latency = latencies.into_iter().max().unwrap_or_default();
    assert!(max_latency < Duration::from_secs(3) + MAX_UNRELATED_LATENCY, "{max_latency:?}");
    assert_eq!(cluster.sum_counter(Counter::Reservations), 4);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn of_too_many_slow_writes_the_first_commit_and_the_others_are_refused_early() -> Result<()> {
    let cluster = start_cluster(NodeOptions::default()).await?;
    let (branch, start) = (&cluster.get_main(1)?, Instant::now());
    let compute = |key: String, duration_ms: u32| async move {
        let outcome =
            branch.write(create_write(&key, &format!("compute {key} {duration_ms}"))).await;
        (outcome.err().map(|error| error.code), start.elapsed())
    };
    let slow_writes = join_all((0..32).map(|index| compute(format!("slow{index}"), 1000)));
    let short_write = sleep(Duration::from_secs(5)).then(|()| compute("short".to_owned(), 20));
    let (outcomes, (short_error, short_end)) = tokio::join!(slow_writes, short_write);
    let (commits, refusals): (Vec<_>, Vec<_>) = outcomes.into_iter().partition(|it| it.0.is_none());
    assert!(commits.len() >= 12, "{commits:?} {refusals:?}");
    let is_early =
        |&(code, time): &(_, Duration)| code == Some(ErrorCode::Throttled) && time.as_secs() < 4;
    assert!(refusals.iter().all(is_early), "{refusals:?}");
    assert_eq!(short_error, None);
    assert!(short_end < Duration::from_secs(5) + MAX_UNRELATED_LATENCY, "{short_end:?}");
    assert_eq!(branch.get_snapshot(None).await?.version(), 2 + commits.len() as u64);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn writes_that_wait_for_the_store_hold_no_thread() -> Result<()> {
    let cluster = start_cluster(NodeOptions::default()).await?;
    let (branch, start) = (cluster.get_main(1)?, Instant::now());
    let scans = (0..32).map(|index| branch.write(create_write(&index.to_string(), "sum x")));
    try_join_all(scans).await?;
    assert!(
        start.elapsed() < Duration::from_secs(3) + MAX_UNRELATED_LATENCY,
        "{:?}",
        start.elapsed()
    );
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn checkpoints_do_not_invalidate_a_slow_evaluation() -> Result<()> {
    let options = NodeOptions { checkpoint_intent_count: 8, ..NodeOptions::default() };
    let cluster = start_cluster(options).await?;
    let branch = cluster.get_main(2)?;
    branch.write(create_write("quiet", "add s")).await?;
    check_isolation(&cluster, 4, branch.write(create_write("scan", "sum s"))).await?;
    assert!(cluster.sum_counter(Counter::Checkpoints) > 3);
    assert_eq!(cluster.sum_counter(Counter::HeavyEvaluations), 1);
    assert_eq!(read_count(&branch, "sum").await?, 1);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_flushed_change_invalidates_a_slow_evaluation() -> Result<()> {
    let options = NodeOptions { checkpoint_intent_count: 8, ..NodeOptions::default() };
    let cluster = start_cluster(options).await?;
    let branch = cluster.get_main(2)?;
    let change = async {
        sleep(Duration::from_millis(200)).await;
        branch.write(create_write("change", "add s")).await
    };
    check_isolation(&cluster, 4, async {
        tokio::try_join!(branch.write(create_write("scan", "sum s")), change)
    })
    .await?;
    assert_eq!(read_count(&branch, "sum").await?, 1);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn large_commits_are_stored_as_runs_and_survive_a_takeover() -> Result<()> {
    let options = NodeOptions { max_logged_commit_bytes: 1 << 16, ..NodeOptions::default() };
    let cluster = start_cluster(options).await?;
    let branch = cluster.get_main(3)?;
    let fills = (0..4).map(|index| {
        branch.write(create_write(&index.to_string(), &format!("fill {index}/ 5000 8")))
    });
    check_isolation(&cluster, 2, try_join_all(fills)).await?;
    assert_eq!(cluster.sum_counter(Counter::SpilledCommits), 4);
    cluster.disconnect(0, true, true);
    branch.write(create_write("after", "add 3/4999")).await?;
    assert_eq!(
        [read_count(&branch, "0/0").await?, read_count(&branch, "3/4999").await?],
        [0x0101_0101_0101_0101, 0x0101_0101_0101_0102]
    );
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn unpublished_rows_are_bounded_while_the_store_is_down() -> Result<()> {
    let cluster = Cluster::start(11, Profile::S3, 1, true, NodeOptions::default()).await?;
    let branch = cluster.get_main(0)?;
    let oversized = branch.write(create_write("oversized", "fill row 300 1000000")).await;
    assert_eq!(oversized.map_err(|error| error.code), Err(ErrorCode::LimitExceeded));
    cluster.disconnect(0, true, false);
    let fills =
        (0..700).map(|index| branch.write(create_write(&index.to_string(), "fill row 1 1000000")));
    let codes =
        Vec::from_iter(join_all(fills).await.into_iter().filter_map(|it| Some(it.err()?.code)));
    let count_code = |expected| codes.iter().filter(|&&code| code == expected).count();
    assert!(
        count_code(ErrorCode::OutcomeUnknown) < 470,
        "{}",
        count_code(ErrorCode::OutcomeUnknown)
    );
    assert_eq!(count_code(ErrorCode::OutcomeUnknown) + count_code(ErrorCode::Throttled), 700);
    Ok(())
}
