//! The outcome that the owner and the observers of a job receive.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use tokio::time::sleep;
use zograph_commit::{ErrorCode, JobRequest, JobState, NodeOptions, Result};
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

#[tokio::test(start_paused = true)]
async fn job_that_promotes_a_backup_during_a_slow_head_read_is_reported_as_running() {
    let source = start_cluster(1).await.unwrap();
    let copy = Cluster::start_on_empty_store(2, Profile::S3, 3, true, NodeOptions::default());
    let destination = copy.get_node(2).store().clone();
    zograph_maintenance::back_up_database(&source.get_node(0), destination, Default::default())
        .await
        .unwrap();
    let (owner, observer) = (copy.get_main(0).unwrap(), copy.get_main(1).unwrap());
    observer.read_head().await.unwrap();
    assert!(observer.is_in_backup());

    copy.delay_head_gets(1, Duration::from_secs(2));
    let (job, head) =
        tokio::join!(owner.open_maintenance_job(JobRequest::new("test")), observer.read_head());
    let job = job.unwrap();
    assert!(head.unwrap().unwrap().head.state.control.find_job(job.id()).is_some());
    copy.delay_head_gets(1, Duration::ZERO);
    assert_eq!(observer.get_job(job.id()).await.unwrap().state, JobState::Running);
}

#[tokio::test(start_paused = true)]
async fn first_version_is_a_conflict_after_a_job_of_an_earlier_release() -> Result<()> {
    use zograph_commit::{Error, ErrorCode, JobRequest, NodeOptions};
    let cluster =
        Cluster::start(1, zograph_emulator::Profile::S3, 1, true, NodeOptions::default()).await?;
    let branch = cluster.get_main(0)?;
    let request = JobRequest { write_id: Some("import".into()), ..JobRequest::new("load") };
    let open_job = || branch.open_maintenance_job(request.clone());
    open_job().await?.fail(Error::new(ErrorCode::Unavailable, "stopped")).await?;
    // 0.2.0 did not write this row.
    branch.write(crate::cluster::create_write("downgrade", "delete-settings first-job/")).await?;
    for code in [ErrorCode::Unavailable, ErrorCode::Conflict, ErrorCode::Conflict] {
        let job = open_job().await?;
        assert_eq!(job.read_first_version().await.map_err(|it| it.code), Err(ErrorCode::Conflict));
        job.fail(Error::new(code, "failed")).await?;
    }
    let job = branch.open_maintenance_job(JobRequest { write_id: Some("new".into()), ..request });
    let job = job.await?;
    assert_eq!(job.read_first_version().await?, job.base().version());
    Ok(())
}
