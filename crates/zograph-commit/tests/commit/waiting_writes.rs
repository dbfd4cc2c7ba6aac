//! Writes that wait for a lease, beside writes of other rows.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::{sleep, timeout};
use zograph_commit::{Branch, NodeOptions, Result};
use zograph_emulator::Profile;

use crate::cluster::{Cluster, create_write, run_increments};

const SERVER_COUNT: usize = 4;

/// Sends a write of the leased row through each server in turn, once a second, until one succeeds.
async fn resend_write(branches: &[Branch], index: usize) {
    sleep(Duration::from_millis(10) * index as u32).await;
    for branch in branches.iter().cycle().skip(index) {
        let write = branch.write(create_write(&format!("w{index}"), "add s"));
        match timeout(Duration::from_secs(1), write).await {
            Ok(Ok(_)) => return,
            Ok(Err(_)) => sleep(Duration::from_secs(1)).await,
            Err(_) => {}
        }
    }
}

#[tokio::test(start_paused = true)]
async fn resent_writes_that_wait_for_a_lease_do_not_throttle_other_writes() -> Result<()> {
    let cluster =
        Cluster::start(5, Profile::S3, SERVER_COUNT, true, NodeOptions::default()).await?;
    let branches = (0..SERVER_COUNT).map(|it| cluster.get_main(it)).collect::<Result<Vec<_>>>()?;
    let hold_lease = async {
        for _ in 0..5 {
            branches[0].write(create_write("job", "stale s")).await.unwrap_err();
            sleep(Duration::from_secs(1)).await;
        }
    };
    let ((), _, commits) = tokio::join!(
        biased;
        hold_lease,
        join_all((0..500).map(|index| resend_write(&branches, index))),
        run_increments(&cluster, 0..SERVER_COUNT, 40.0, 320, 100),
    );
    assert_eq!(commits?.len(), 320);
    Ok(())
}
