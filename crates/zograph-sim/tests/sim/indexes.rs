//! The jobs of statements: index builds while the table changes, and jobs that crash.

use std::time::Duration;

use futures::future::join_all;
use tokio::time::sleep;
use zograph::load::LoadMode;
use zograph::{ErrorCode, MAIN_BRANCH};
use zograph_sim::environment::Simulator;
use zograph_sim::workload::{
    Change, Query, Response, Session, Statement, Step, Table, Update, WorkloadOptions,
};

use crate::scenario::*;

/// Above 10,000 rows, a job builds the index.
const ROW_COUNT: i64 = 10_100;

const CREATE_INDEX: Change =
    Change::Statement(Statement::CreateIndex { table: Table::Filler, column: "label" });

async fn fill_table(session: &Session, label: i64) {
    commit_change(
        session,
        MAIN_BRANCH,
        create_commit([Step::Fill { row_count: ROW_COUNT, label }]),
    )
    .await;
}

/// The checks at the end of the scenario compare the answers with the model.
async fn query_index(session: &Session) {
    let (table, column, server) = (Table::Filler, "label", session.cluster.choose_server());
    for query in [Query::Explain { table, column }, Query::Select { table, column, min: 0 }] {
        session.run_query(&server, MAIN_BRANCH, None, query).await.unwrap().unwrap();
    }
}

#[test]
fn an_index_that_is_built_during_writes_is_exact() {
    run_scenario(3, create_options(2), |session| async move {
        let session = &session;
        fill_table(session, 1).await;
        let write_row = |index: i64| async move {
            sleep(Duration::from_millis(20) * index as u32).await;
            // Few rows are written after the build, which would repair their entries.
            let (id, label) = (-1 - index % 8 - index / 32 * 8, (index % 5 > 0).then_some(index));
            let step = Step::WriteRow { table: Table::Filler, id, label };
            commit_change(session, MAIN_BRANCH, create_commit([step])).await;
        };
        // More changes than the publishing commit handles, so the job needs another round.
        let refill = async {
            sleep(session.random().sample_duration(300..=600)).await;
            fill_table(session, 2).await;
        };
        let builder = session.cluster.get_server(1);
        let build = session.write(&builder, MAIN_BRANCH, "index", &CREATE_INDEX, None);
        let (outcome, ..) = futures::join!(build, join_all((0..150).map(write_row)), refill);
        assert!(
            matches!(outcome, Some(Ok(Response::Executed { version: 10..150, .. }))),
            "{outcome:?}"
        );
        query_index(session).await;
    });
}

#[test]
fn an_index_build_that_crashes_at_any_step_leaves_all_or_nothing_and_can_be_resent() {
    run_scenario(1, create_options(1), |session| async move {
        fill_table(&session, 1).await;
        for write_index in 0.. {
            // The builder becomes the committer.
            sleep(Duration::from_secs(20)).await;
            let (builder, write_id) =
                (session.cluster.start_batch_process(), format!("index-{write_index}"));
            act_at_request(&session, &builder, is_write, write_index, Simulator::crash_process);
            let outcome =
                session.write(&builder, MAIN_BRANCH, &write_id, &CREATE_INDEX, None).await;
            query_index(&session).await;
            if let Some(outcome) = outcome {
                assert!(write_index > 8 && outcome.is_ok(), "{write_index}: {outcome:?}");
                return;
            }
            let server = session.cluster.get_server(0);
            let resend = || session.write(&server, MAIN_BRANCH, &write_id, &CREATE_INDEX, None);
            for resend_count in 0.. {
                match get_error_code(resend().await) {
                    None => break,
                    Some(ErrorCode::WriteInProgress) if resend_count < 30 => {
                        sleep(Duration::from_secs(1)).await;
                    }
                    Some(code) => panic!("write {write_index}: the resend gives {code:?}"),
                }
            }
            query_index(&session).await;
            let drop_index = Statement::DropIndex { table: Table::Filler, column: "label" };
            commit_change(&session, MAIN_BRANCH, Change::Statement(drop_index)).await;
        }
    });
}

#[test]
fn a_load_that_races_commits_to_its_rows_keeps_the_index_exact() {
    run_scenario(4, create_options(2), |session| async move {
        let (session, table, column) = (&session, Table::Account, "label");
        let creation = Change::Statement(Statement::CreateIndex { table, column });
        commit_change(session, MAIN_BRANCH, creation).await;
        let write_row = |label: i64| async move {
            sleep(Duration::from_millis(30) * label as u32).await;
            let change = create_commit([Step::UpsertAccount { id: 1 + label % 2, label }]);
            commit_change(session, MAIN_BRANCH, change).await;
        };
        let load = Change::Load { mode: LoadMode::Upsert, ids: [1, 2], link: (1, 2), label: 1000 };
        futures::join!(commit_change(session, MAIN_BRANCH, load), join_all((0..50).map(write_row)));
        let (server, query) =
            (session.cluster.get_server(1), Query::Select { table, column, min: 0 });
        session.run_query(&server, MAIN_BRANCH, None, query).await.unwrap().unwrap();
    });
}

/// Starts an index job on server 1, pauses that server at its first write of a file, and
/// returns the job's error code after `interfere` has run.
async fn build_index_during(
    session: &Session,
    interfere: impl Future<Output = ()>,
) -> Option<ErrorCode> {
    write_during(session, "index", &CREATE_INDEX, is_file_write, interfere).await
}

fn create_filler_workload() -> WorkloadOptions {
    WorkloadOptions { filler_count: ROW_COUNT, ..WorkloadOptions::default() }
}

#[test]
fn a_restore_that_replaces_the_table_does_not_abort_the_index_job() {
    run_workload_scenario(1, create_options(2), create_filler_workload(), |session| async move {
        fill_table(&session, 1).await;
        let version = session.cluster.store.get_version(MAIN_BRANCH);
        fill_table(&session, 2).await;
        commit_change(&session, MAIN_BRANCH, create_row_write(-1, Some(1))).await;
        let restore = commit_change(&session, MAIN_BRANCH, Change::Restore { version });
        assert_eq!(build_index_during(&session, restore).await, None);
        query_index(&session).await;
    });
}

#[test]
fn a_commit_that_replaces_the_column_aborts_the_index_job() {
    run_workload_scenario(1, create_options(2), create_filler_workload(), |session| async move {
        fill_table(&session, 1).await;
        let (table, column) = (Table::Filler, "label");
        let replace_column = async {
            for statement in
                [Statement::DropColumn { table, column }, Statement::AddColumn { table, column }]
            {
                commit_change(&session, MAIN_BRANCH, Change::Statement(statement)).await;
            }
        };
        assert_eq!(build_index_during(&session, replace_column).await, Some(ErrorCode::Conflict));
    });
}

#[test]
fn a_compaction_that_drops_tombstones_does_not_abort_the_index_job() {
    run_workload_scenario(1, create_options(2), create_filler_workload(), |session| async move {
        fill_table(&session, 1).await;
        commit_change(&session, MAIN_BRANCH, create_row_write(-2, Some(1))).await;
        let compact = async {
            commit_change(&session, MAIN_BRANCH, create_row_write(-1, Some(1))).await;
            commit_change(&session, MAIN_BRANCH, create_row_write(-2, None)).await;
            drop_tombstones(&session).await;
        };
        assert_eq!(build_index_during(&session, compact).await, None);
        query_index(&session).await;
    });
}

#[test]
fn a_commit_that_only_writes_rows_does_not_abort_the_index_job() {
    run_workload_scenario(1, create_options(2), create_filler_workload(), |session| async move {
        fill_table(&session, 1).await;
        assert_eq!(build_index_during(&session, fill_table(&session, 2)).await, None);
        query_index(&session).await;
    });
}

/// The checks at the end of the scenario compare every version with the model, in which a second
/// run of the increment would show.
#[test]
fn an_update_that_crashes_at_any_step_takes_effect_once_when_it_is_resent() {
    run_scenario(1, create_options(1), |session| async move {
        let steps = [0, 1, 2].map(|id| Step::InsertAccount { id, label: 0 });
        commit_change(&session, MAIN_BRANCH, create_commit(steps)).await;
        let update = Change::Statement(Statement::Job(Update::IncrementByBalance { min: 0 }));
        for write_index in 0.. {
            // The job's process becomes the committer.
            sleep(Duration::from_secs(20)).await;
            let (process, write_id) =
                (session.cluster.start_batch_process(), format!("update-{write_index}"));
            act_at_request(&session, &process, is_write, write_index, Simulator::crash_process);
            if let Some(outcome) =
                session.write(&process, MAIN_BRANCH, &write_id, &update, None).await
            {
                assert!(write_index > 5 && outcome.is_ok(), "{write_index}: {outcome:?}");
                return;
            }
            let server = session.cluster.get_server(0);
            for resend_count in 0.. {
                match get_error_code(
                    session.write(&server, MAIN_BRANCH, &write_id, &update, None).await,
                ) {
                    None => break,
                    Some(ErrorCode::WriteInProgress) if resend_count < 30 => {
                        sleep(Duration::from_secs(1)).await
                    }
                    Some(code) => panic!("write {write_index}: the resend gives {code:?}"),
                }
            }
        }
    });
}
