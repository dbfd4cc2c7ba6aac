//! Jobs and collectors that fail, or that run while another process is paused.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use zograph::branches::OnConflict;
use zograph::maintenance::{CollectRequest, CompactRequest};
use zograph::{Database, ErrorCode, MAIN_BRANCH, Result};
use zograph_commit::Counter;
use zograph_sim::environment::{Server, StoreFault, StoreOperation};
use zograph_sim::workload::{BRANCHES, Change, Response, Session, Step, WorkloadOptions};

use crate::scenario::*;

async fn compact_main(database: Database) -> Result<()> {
    let request = CompactRequest { parallelism: Some(2), ..CompactRequest::default() };
    database.compact_tables(request).await.map(drop)
}

/// Replaces the files of `main`, and deletes the old ones.
async fn replace_files(session: &Session, server: &Server) {
    commit_increment(session, server, &session.generate_number().to_string())
        .await
        .unwrap()
        .unwrap();
    let work = server.call(|database| async move {
        compact_main(database.clone()).await?;
        database.collect_garbage(CollectRequest::default()).await
    });
    work.await.unwrap().unwrap();
}

/// Crashes `server` when it sends its write number `write_index` to the store.
fn crash_at_write(session: &Session, server: &Server, mut write_index: u32) {
    let (simulator, process) = (session.cluster.simulator.clone(), server.process);
    session.cluster.store.set_interceptor(move |request| {
        if request.process == process
            && matches!(request.operation, StoreOperation::Put | StoreOperation::Swap)
        {
            if write_index == 0 {
                simulator.crash_process(process);
            }
            write_index = write_index.saturating_sub(1);
        }
        None
    });
}

#[test]
fn a_compactor_that_crashes_at_any_step_blocks_no_write() {
    run_scenario(1, create_options(1), |session| async move {
        let server = session.cluster.get_server(0);
        for write_index in 0.. {
            // The compactor becomes the committer, and the server's view stays as it is.
            sleep(Duration::from_secs(20)).await;
            let compactor = session.cluster.start_batch_process();
            crash_at_write(&session, &compactor, write_index);
            if let Ok(outcome) = compactor.call(compact_main).await {
                assert!(write_index > 10);
                return outcome.unwrap();
            }
            let start = Instant::now();
            commit_increment(&session, &server, &format!("after-{write_index}"))
                .await
                .unwrap()
                .unwrap();
            assert!(
                start.elapsed() < Duration::from_secs(3),
                "write {write_index}: {:?}",
                start.elapsed()
            );
        }
    });
}

#[test]
fn a_failed_merge_blocks_no_write() {
    run_scenario(1, create_options(2), |session| async move {
        let ([main, fork, _], server) = (BRANCHES, session.cluster.get_server(0));
        for change in [
            Change::Fork { source: main, version: 2 },
            create_commit([Step::Fill { row_count: 5100, label: 1 }]),
        ] {
            session.write(&server, fork, change.get_name(), &change, None).await.unwrap().unwrap();
        }
        let merge = Change::Merge { source: fork, version: 2, on_conflict: OnConflict::Fail };
        let merger = session.cluster.get_server(1);
        let process = merger.process;
        session.cluster.store.set_interceptor(move |request| {
            let is_upload =
                request.operation == StoreOperation::Put && request.key.starts_with("data/");
            (request.process == process && is_upload).then_some(StoreFault::Fail)
        });
        for (cancel_after, expected_code) in
            [(None, Some(ErrorCode::Unavailable)), (Some(Duration::from_secs(3)), None)]
        {
            let outcome = session.write(&merger, main, "merge", &merge, cancel_after).await;
            assert_eq!(outcome.map(|outcome| outcome.unwrap_err().code), expected_code);
            commit_increment(&session, &merger, &format!("{cancel_after:?}"))
                .await
                .unwrap()
                .unwrap();
        }
        sleep(Duration::from_secs(10)).await;
        session.write(&server, main, "merge", &merge, None).await.unwrap().unwrap();
    });
}

#[test]
fn a_reader_that_is_paused_across_a_collection_resolves_its_version_again() {
    let workload = WorkloadOptions { retention_s: Some(0), ..WorkloadOptions::default() };
    run_workload_scenario(4, create_options(1), workload, |session| async move {
        let (server, reader) =
            (session.cluster.get_server(0), session.cluster.start_batch_process());
        replace_files(&session, &server).await;
        let (simulator, process, mut has_paused) =
            (session.cluster.simulator.clone(), reader.process, false);
        session.cluster.store.set_interceptor(move |request| {
            if request.process == process
                && request.key.starts_with("data/")
                && !std::mem::replace(&mut has_paused, true)
            {
                simulator.set_paused(process, true);
            }
            None
        });
        let (outcome, ()) = futures::join!(session.read(&reader, MAIN_BRANCH, None, None), async {
            sleep(Duration::from_secs(1)).await;
            replace_files(&session, &server).await;
            session.cluster.simulator.set_paused(process, false);
        });
        assert!(matches!(outcome, Some(Ok(Response::Rows { .. }))), "{outcome:?}");
        assert!(session.cluster.sum_counter(Counter::MissingFileRetries) > 0);
    });
}
