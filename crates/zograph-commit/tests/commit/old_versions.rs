//! More reads and forks of earlier versions than a process can reconstruct.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{Instant, sleep};
use zograph_commit::{Branch, ErrorCode, NodeOptions, PinHolder, Result};
use zograph_emulator::Profile;

use crate::cluster::{Cluster, create_write};

const VERSION_COUNT: u32 = 1500;
const REQUESTS_PER_S: u32 = 50;

/// Returns a branch of a process that has none of its many segments in memory.
async fn create_history() -> Result<(Cluster, Branch)> {
    let cluster = Cluster::start(9, Profile::S3, 2, false, NodeOptions::default()).await?;
    let writer = cluster.get_main(0)?;
    for index in 0..VERSION_COUNT {
        writer.write(create_write(&format!("w{index}"), "add k")).await?;
        writer.checkpoint().await?;
    }
    sleep(Duration::from_secs(20)).await;
    let branch = cluster.get_main(1)?;
    branch.get_snapshot(None).await?;
    Ok((cluster, branch))
}

/// Sends one request for each version at `rate_per_s`. Each must succeed, or be throttled in time.
async fn check_overload(rate_per_s: u32, send_request: impl AsyncFn(u64) -> Result<()>) {
    let send_request = &send_request;
    let requests = (0..VERSION_COUNT).map(|index| async move {
        sleep(Duration::from_secs(1) * index / rate_per_s).await;
        let start = Instant::now();
        let result = send_request(u64::from(index * 7 % VERSION_COUNT) + 1).await;
        if let Err(error) = &result {
            assert_eq!(error.code, ErrorCode::Throttled, "{error}");
        }
        assert!(start.elapsed() < Duration::from_secs(15), "{:?}", start.elapsed());
        result.is_ok()
    });
    let outcomes = join_all(requests).await;
    let success_count = outcomes[outcomes.len() / 2..].iter().filter(|is_ok| **is_ok).count();
    assert!(success_count >= 50, "{success_count} requests of the second half succeeded");
}

#[tokio::test(start_paused = true)]
async fn an_overload_of_reads_of_old_versions_is_throttled() -> Result<()> {
    let (_cluster, branch) = create_history().await?;
    check_overload(REQUESTS_PER_S * 4, async |version| {
        assert_eq!(branch.get_snapshot(Some(version)).await?.version(), version);
        Ok(())
    })
    .await;
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn an_overload_of_forks_of_named_versions_is_throttled() -> Result<()> {
    let (_cluster, branch) = create_history().await?;
    check_overload(REQUESTS_PER_S, async |version| {
        let id = format!("fork-{version}");
        let holder = PinHolder::Branch { name: id.clone(), write_id: id.clone() };
        let (pin, ..) = branch.pin_fork_point(&id, Some(version), holder, &[], || async {}).await?;
        assert_eq!(pin.version, version);
        Ok(())
    })
    .await;
    Ok(())
}
