//! The error that the owner of an aborted job receives.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;
use zograph_commit::{ErrorCode, JobRequest, NodeOptions, Result};
use zograph_emulator::Profile;

use crate::cluster::Cluster;

async fn start_cluster(seed: u64) -> Result<Cluster> {
    Cluster::start(seed, Profile::S3, 2, true, NodeOptions::default()).await
}

#[tokio::test(start_paused = true)]
async fn cancelled_job_fails_with_conflict() {
    let cluster = start_cluster(1).await.unwrap();
    let main = cluster.get_main(0).unwrap();
    let job = main.open_maintenance_job(JobRequest::new("test")).await.unwrap();
    cluster.get_main(1).unwrap().abort_job(job.id()).await.unwrap();
    let work = std::future::pending::<Result<()>>();
    let error = job.run_to_end(work, |()| Bytes::new()).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Conflict);
    assert!(error.message.contains("cancelled"), "{error}");
}

#[tokio::test(start_paused = true)]
async fn job_that_misses_its_heartbeats_fails_with_unavailable() {
    let mut opened_states = BTreeSet::new();
    for delay_ms in (0..300).step_by(20) {
        let cluster = start_cluster(delay_ms).await.unwrap();
        let (owner, observer) = (cluster.get_main(1).unwrap(), cluster.get_main(0).unwrap());
        let mut is_opened = false;
        let run_job = async {
            let job = owner.open_maintenance_job(JobRequest::new("test")).await?;
            is_opened = true;
            let work = async {
                sleep(Duration::from_secs(60)).await;
                Ok(())
            };
            job.run_to_end(work, |()| Bytes::new()).await
        };
        let disconnect_owner = async {
            sleep(Duration::from_millis(delay_ms)).await;
            cluster.disconnect(1, true, true);
            sleep(Duration::from_secs(7)).await;
            assert_eq!(observer.list_running_jobs().await.unwrap(), []);
            cluster.reconnect(1);
        };
        // The job succeeds if its request to open leaves the owner only after the reconnection.
        if let (Err(error), ()) = tokio::join!(run_job, disconnect_owner) {
            assert_eq!(error.code, ErrorCode::Unavailable, "delay_ms {delay_ms}: {error}");
            assert!(error.message.contains("missed its heartbeats"), "{delay_ms} ms: {error}");
            opened_states.insert(is_opened);
        }
    }
    assert_eq!(opened_states, BTreeSet::from([false, true]), "aborts before and after the opening");
}
