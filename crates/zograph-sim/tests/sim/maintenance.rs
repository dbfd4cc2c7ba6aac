//! Jobs and collectors that fail, or that run while another process is paused.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use zograph::branches::{CreateBranchRequest, DeleteBranchRequest, OnConflict};
use zograph::load::LoadMode;
use zograph::maintenance::{CollectRequest, CompactRequest};
use zograph::{Database, ErrorCode, MAIN_BRANCH, Result};
use zograph_commit::Counter;
use zograph_sim::environment::{Server, Simulator, StoreFault, StoreOperation, StoreRequest};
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
        database
            .collect_garbage(CollectRequest { all_branches: true, ..CollectRequest::default() })
            .await
    });
    work.await.unwrap().unwrap();
}

fn is_file_read(request: &StoreRequest<'_>) -> bool {
    request.operation == StoreOperation::Get && request.key.starts_with("data/")
}

/// Replaces the files after `delay_s`, and then resumes the paused `server`.
async fn collect_and_resume(session: &Session, server: &Server, delay_s: u64) {
    sleep(Duration::from_secs(delay_s)).await;
    replace_files(session, &session.cluster.get_server(0)).await;
    session.cluster.store.clear_interceptor();
    session.cluster.simulator.set_paused(server.process, false);
}

fn create_expiring_workload() -> WorkloadOptions {
    WorkloadOptions { retention_s: Some(0), ..WorkloadOptions::default() }
}

#[test]
fn a_compactor_that_crashes_at_any_step_blocks_no_write() {
    run_scenario(1, create_options(1), |session| async move {
        let server = session.cluster.get_server(0);
        for write_index in 0.. {
            // The compactor becomes the committer, and the server's view stays as it is.
            sleep(Duration::from_secs(20)).await;
            let compactor = session.cluster.start_batch_process();
            act_at_request(&session, &compactor, is_write, write_index, Simulator::crash_process);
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
    run_workload_scenario(4, create_options(1), create_expiring_workload(), |session| async move {
        let reader = session.cluster.start_batch_process();
        replace_files(&session, &session.cluster.get_server(0)).await;
        act_at_request(&session, &reader, is_file_read, 0, pause_process);
        let read = session.read(&reader, MAIN_BRANCH, None, None);
        let (outcome, ()) = futures::join!(read, collect_and_resume(&session, &reader, 1));
        assert!(matches!(outcome, Some(Ok(Response::Rows { .. }))), "{outcome:?}");
        assert!(session.cluster.sum_counter(Counter::MissingFileRetries) > 0);
    });
}

#[test]
fn a_committer_that_is_replaced_while_it_loads_reports_no_damage() {
    run_workload_scenario(
        16,
        create_options(1),
        create_expiring_workload(),
        |session| async move {
            let cluster = &session.cluster;
            replace_files(&session, &cluster.get_server(0)).await;
            // The role becomes vacant. The writer claims it, and cannot read the checkpoint yet.
            sleep(Duration::from_secs(10)).await;
            let writer = cluster.start_batch_process();
            let process = writer.process;
            cluster.store.set_interceptor(move |request| {
                (request.process == process && is_file_read(request)).then_some(StoreFault::Fail)
            });
            let replace_writer = async {
                sleep(session.random().sample_duration(150..=400)).await;
                pause_process(&cluster.simulator, process);
                collect_and_resume(&session, &writer, 1).await;
            };
            let (outcome, ()) =
                futures::join!(commit_increment(&session, &writer, "paused"), replace_writer);
            outcome.unwrap().unwrap();
        },
    );
}

/// Pauses `change` at each of its first requests that `filter` accepts. The checks at the end of
/// the scenario judge the outcome, and verify every object that a commit refers to.
fn pause_writer(filter: fn(&StoreRequest<'_>) -> bool, request_count: usize, delay_s: u64) {
    let [main, fork, second_fork] = BRANCHES;
    let writes = [
        (main, Change::Load { mode: LoadMode::Upsert, ids: [5, 6], link: (5, 6), label: 1 }),
        (main, Change::Restore { version: 4 }),
        (second_fork, Change::Fork { source: main, version: 4 }),
        (fork, Change::Merge { source: main, version: 4, on_conflict: OnConflict::Fail }),
    ];
    for (write, index) in
        writes.iter().flat_map(|write| (0..request_count).map(move |index| (write, index)))
    {
        let write = write.clone();
        run_workload_scenario(1, create_options(1), create_expiring_workload(), move |session| {
            let (branch, change) = write.clone();
            async move {
                let (server, creation) =
                    (session.cluster.get_server(0), Change::Fork { source: main, version: 2 });
                session.write(&server, fork, "fork", &creation, None).await.unwrap().unwrap();
                replace_files(&session, &server).await;
                commit_increment(&session, &server, "unflushed").await.unwrap().unwrap();
                let writer = session.cluster.start_batch_process();
                act_at_request(&session, &writer, filter, index, pause_process);
                let write = session.write(&writer, branch, "paused", &change, None);
                assert!(
                    futures::join!(write, collect_and_resume(&session, &writer, delay_s))
                        .0
                        .is_some()
                );
            }
        });
    }
}

#[test]
fn a_writer_whose_job_times_out_during_a_collection_commits_whole_or_is_refused() {
    pause_writer(is_write, 12, 15);
}

#[test]
fn a_writer_whose_inputs_are_collected_commits_whole_or_is_refused() {
    pause_writer(is_file_read, 6, 1);
}

/// The audit of the store refuses an unconditional put that changes an object.
#[test]
fn collections_replace_their_hints_of_deleted_names_by_swaps() {
    run_scenario(1, create_options(1), |session| async move {
        let server = session.cluster.get_server(0);
        for indexes in [0..8, 8..10] {
            let delete_forks = server.call(|database| async move {
                for branch in indexes.map(|index| format!("agent-{index}")) {
                    let request = CreateBranchRequest { branch: branch.clone(), ..<_>::default() };
                    database.create_branch(request).await?;
                    database
                        .delete_branch(DeleteBranchRequest { branch, ..<_>::default() })
                        .await?;
                }
                Ok::<_, zograph::Error>(())
            });
            delete_forks.await.unwrap().unwrap();
            sleep(Duration::from_secs(60)).await;
            replace_files(&session, &server).await;
            assert!(session.cluster.store.list_keys().contains("name-witnesses/checked-heads"));
        }
    });
}
