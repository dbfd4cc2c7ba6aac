use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;
use zograph_commit::{Branch, Counter, NodeOptions, Result};
use zograph_emulator::Profile;

use crate::cluster::{Cluster, create_write, decode_count, run_increments};

const READER: usize = 9;

/// Node 0 is the committer, and the reader has seen its head.
async fn start_cluster() -> Result<Cluster> {
    let cluster = Cluster::start(7, Profile::S3, READER + 1, true, NodeOptions::default()).await?;
    cluster.get_main(READER)?.write(create_write("first", "add k0")).await?;
    Ok(cluster)
}

async fn forward_read(branch: &Branch, version: Option<u64>) -> Result<Option<u64>> {
    let answer = branch.forward_read(version, || Some(Bytes::from_static(b"k0"))).await;
    Ok(answer.transpose()?.map(|value| decode_count(Some(value))))
}

/// Alternates a write and a forwarded read, which must include that write.
async fn check_reads_after_writes(cluster: &Cluster, read_count: usize) -> Result<()> {
    let (writer, reader) = (cluster.get_main(1)?, cluster.get_main(READER)?);
    for index in 0..read_count {
        let version = writer.write(create_write(&format!("w{index}"), "add k0")).await?.version;
        assert!(forward_read(&reader, None).await? >= Some(version - 1), "read {index}");
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_rare_reader_never_loads_the_branch_even_across_a_takeover() -> Result<()> {
    let cluster = start_cluster().await?;
    let reader = cluster.get_main(READER)?;
    let read_steadily = async {
        for _ in 0..40 {
            assert!(forward_read(&reader, None).await?.is_some());
            sleep(Duration::from_millis(100)).await;
        }
        Ok(())
    };
    let fault = async {
        sleep(Duration::from_secs(2)).await;
        cluster.disconnect(0, true, true);
        Ok(())
    };
    let writes = run_increments(&cluster, 1..READER, 200.0, 2000, 1);
    tokio::try_join!(writes, check_reads_after_writes(&cluster, 30), read_steadily, fault)?;
    assert_eq!(cluster.sum_counter(Counter::Takeovers), 1);
    assert_eq!(cluster.get_node(READER).get_statistics().get_count(Counter::StateLoads), 0);
    Ok(())
}

/// Reads ten times a second for `duration`, and returns the share of reads that were forwarded.
async fn measure_forwarded_share(reader: &Branch, duration: Duration) -> Result<f64> {
    let reads = (0..duration.as_millis() as u64 / 100).map(|index| async move {
        sleep(Duration::from_millis(index * 100)).await;
        forward_read(reader, None).await
    });
    let answers = futures::future::try_join_all(reads).await?;
    Ok(answers.iter().flatten().count() as f64 / answers.len() as f64)
}

#[tokio::test(start_paused = true)]
async fn a_rare_reader_waits_through_several_failed_successors() -> Result<()> {
    let cluster = start_cluster().await?;
    let reader = cluster.get_main(READER)?;
    let faults = async {
        sleep(Duration::from_secs(2)).await;
        while cluster.sum_counter(Counter::Takeovers) < 4 {
            for index in 0..READER {
                if !cluster.get_node(index).get_statistics().committer_branches.is_empty() {
                    cluster.disconnect(index, true, true);
                }
            }
            sleep(Duration::from_millis(1)).await;
        }
    };
    let reads =
        async { tokio::join!(measure_forwarded_share(&reader, Duration::from_secs(4)), faults) };
    tokio::select! {
        biased;
        (share, ()) = reads => assert_eq!(share?, 1.0),
        _ = run_increments(&cluster, 1..READER, 200.0, 8000, 1) => panic!("the writes ended first"),
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_reader_that_is_cut_off_reads_locally_until_its_route_returns() -> Result<()> {
    let cluster = start_cluster().await?;
    let reader = cluster.get_main(READER)?;
    let reads = async {
        assert_eq!(measure_forwarded_share(&reader, Duration::from_secs(2)).await?, 1.0);
        cluster.partition_peers(READER..READER + 1);
        let start = tokio::time::Instant::now();
        assert_eq!(measure_forwarded_share(&reader, Duration::from_secs(8)).await?, 0.0);
        assert!(start.elapsed() < Duration::from_millis(8100), "the last reads did not wait");
        cluster.partition_peers(0..0);
        measure_forwarded_share(&reader, Duration::from_secs(5)).await?;
        assert_eq!(measure_forwarded_share(&reader, Duration::from_secs(1)).await?, 1.0);
        Ok(())
    };
    tokio::try_join!(run_increments(&cluster, 1..READER, 200.0, 4000, 1), reads).map(drop)
}

#[tokio::test(start_paused = true)]
async fn a_read_that_a_running_committer_does_not_answer_runs_locally() -> Result<()> {
    let cluster = start_cluster().await?;
    let reader = cluster.get_main(READER)?;
    let read = async {
        measure_forwarded_share(&reader, Duration::from_secs(2)).await?;
        let answer = reader.forward_read(None, || Some(Bytes::from_static(b"stalled"))).await;
        assert!(answer.is_none(), "{answer:?}");
        assert_eq!(cluster.sum_counter(Counter::FailedForwards), 1);
        Ok(())
    };
    tokio::try_join!(run_increments(&cluster, 1..READER, 200.0, 6000, 1), read).map(drop)
}

#[tokio::test(start_paused = true)]
async fn a_committer_without_the_store_answers_no_read_of_the_latest_version() -> Result<()> {
    let cluster = start_cluster().await?;
    assert_eq!(forward_read(&cluster.get_main(READER)?, None).await?, Some(1));
    cluster.disconnect(0, true, false);
    check_reads_after_writes(&cluster, 3).await
}

#[tokio::test(start_paused = true)]
async fn a_stated_version_is_forwarded_only_while_the_committer_has_it_in_memory() -> Result<()> {
    let cluster = start_cluster().await?;
    let reader = cluster.get_main(READER)?;
    run_increments(&cluster, 0..2, 100.0, 10, 1).await?;
    assert_eq!(forward_read(&reader, Some(5)).await?, Some(4));
    assert_eq!(forward_read(&reader, Some(500)).await?, None);
    reader.checkpoint().await?;
    assert_eq!(forward_read(&reader, Some(5)).await?, Some(4));

    cluster.get_node(0).shut_down().await;
    cluster.get_main(1)?.write(create_write("next", "add k0")).await?;
    reader.write(create_write("last", "add k0")).await?;
    assert_eq!(forward_read(&reader, None).await?, Some(13));
    assert_eq!(forward_read(&reader, Some(5)).await?, None);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_frequent_reader_follows_the_log_until_the_writes_outnumber_its_reads() -> Result<()> {
    let cluster = start_cluster().await?;
    let reader = cluster.get_main(READER)?;
    let reads =
        futures::future::try_join_all((0..600).map(|_| forward_read(&reader, None))).await?;
    assert_eq!((reads[0], reads[599]), (Some(1), None));

    run_increments(&cluster, 0..2, 2000.0, 5000, 1).await?;
    reader.get_snapshot(None).await?;
    reader.write(create_write("last", "add k0")).await?;
    assert_eq!(forward_read(&reader, None).await?, Some(5002));
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn a_reader_stops_waiting_for_a_committer_that_nobody_replaces() -> Result<()> {
    let cluster = start_cluster().await?;
    let reader = cluster.get_main(READER)?;
    assert_eq!(forward_read(&reader, None).await?, Some(1));
    cluster.disconnect(0, true, true);
    for _ in 0..3 {
        assert_eq!(forward_read(&reader, None).await?, None);
    }
    assert_eq!(cluster.sum_counter(Counter::FailedForwards), 1);
    assert_eq!(cluster.sum_counter(Counter::Takeovers), 0);
    Ok(())
}
