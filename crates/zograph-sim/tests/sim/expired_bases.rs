//! Merges with two merge bases whose own base is past the retention or the depth limit. The checks
//! at the end of each scenario require that a merge which commits has the result that the whole
//! history gives.

use std::sync::Arc;
use std::time::Duration;

use tokio::time::sleep;
use zograph::ErrorCode::{self, Conflict, VersionExpired};
use zograph::branches::OnConflict;
use zograph::maintenance::{CollectRequest, CompactRequest};
use zograph_sim::workload::{BRANCHES, Change, Session, Statement, Step, Table, WorkloadOptions};

use crate::scenario::*;

const MAIN: &str = BRANCHES[0];
const FORK: &str = BRANCHES[1];
const COLUMN: &str = "score";
const ADD_COLUMN: Change =
    Change::Statement(Statement::AddColumn { table: Table::Account, column: COLUMN });
const DROP_COLUMN: Change =
    Change::Statement(Statement::DropColumn { table: Table::Account, column: COLUMN });
const CREATE_INDEX: Change =
    Change::Statement(Statement::CreateIndex { table: Table::Account, column: "label" });
const DROP_INDEX: Change =
    Change::Statement(Statement::DropIndex { table: Table::Account, column: "label" });

/// Runs `scenario` once for each value of `on_conflict`, with a retention of 0 and a base that
/// [`expire_fork_point`] releases.
fn run_with_each_policy<F>(scenario: fn(Arc<Session>, OnConflict) -> F)
where
    F: Future<Output = ()> + Send + 'static,
{
    for on_conflict in [OnConflict::Source, OnConflict::Target, OnConflict::Fail] {
        let workload = WorkloadOptions {
            retention_s: Some(0),
            has_released_bases: true,
            ..WorkloadOptions::default()
        };
        run_workload_scenario(1, create_options(1), workload, move |session| {
            scenario(session, on_conflict)
        });
    }
}

fn create_upsert(id: i64, label: i64) -> Change {
    create_commit([Step::UpsertAccount { id, label }])
}

/// Returns a merge of the latest version of `source`.
fn create_merge(session: &Session, source: &'static str, on_conflict: OnConflict) -> Change {
    Change::Merge { source, version: session.cluster.store.get_version(source), on_conflict }
}

/// Forks version 4 of `main`. No collector releases the pin of a fork that still shares a file.
async fn fork_with_own_files(session: &Session) {
    commit_change(session, FORK, Change::Fork { source: MAIN, version: 4 }).await;
    let request = CompactRequest {
        branch: FORK.to_owned(),
        include_inherited: true,
        ..CompactRequest::default()
    };
    let server = session.cluster.get_server(0);
    let copy_files = server.call(|database| async move {
        database.compact_tables(request).await?;
        database.node().get_branch(FORK)?.checkpoint().await
    });
    copy_files.await.unwrap().unwrap();
}

/// Creates the fork at version 4 of `main`, which has the column and account 1.
async fn create_fork(session: &Session) {
    create_fork_with_files(session, true).await;
}

async fn create_fork_with_files(session: &Session, has_own_files: bool) {
    commit_change(session, MAIN, ADD_COLUMN).await;
    commit_change(session, MAIN, create_upsert(1, 1)).await;
    match has_own_files {
        true => fork_with_own_files(session).await,
        false => commit_change(session, FORK, Change::Fork { source: MAIN, version: 4 }).await,
    }
    // No snapshot is rewound past a dropped index, so a later merge base cannot supply version 4.
    commit_change(session, MAIN, CREATE_INDEX).await;
    commit_change(session, MAIN, DROP_INDEX).await;
}

/// Commits one change to `main` and one to the fork, and merges each into the other branch.
async fn cross_merge(session: &Session, [main_change, fork_change]: [Change; 2]) {
    commit_change(session, MAIN, main_change).await;
    commit_change(session, FORK, fork_change).await;
    let merges = [FORK, MAIN].map(|source| create_merge(session, source, OnConflict::Source));
    for (branch, merge) in [MAIN, FORK].into_iter().zip(merges) {
        commit_change(session, branch, merge).await;
    }
}

/// Collects garbage until every version that nothing needs has expired.
async fn collect_garbage(session: &Session) {
    let server = session.cluster.get_server(0);
    for _ in 0..3 {
        sleep(Duration::from_secs(600)).await;
        let request = CollectRequest { all_branches: true, ..CollectRequest::default() };
        let call = server.call(|database| async move { database.collect_garbage(request).await });
        call.await.unwrap().unwrap();
    }
    sleep(Duration::from_secs(600)).await;
}

/// Releases the version from which the fork started, as the collector of release 0.1.0 did.
async fn expire_fork_point(session: &Session) {
    // A collection would create the pin of a version within the retention again.
    collect_garbage(session).await;
    let server = session.cluster.get_server(0);
    let release = server.call(|database| async move {
        let main = database.node().get_branch(MAIN)?;
        let pins = main.read_state().await?.1.list_pins("", None, 10).await?;
        main.release_pin(pins.iter().find(|pin| pin.version == 4).unwrap()).await
    });
    assert!(release.await.unwrap().unwrap());
    collect_garbage(session).await;
    let outcome = session.read(&session.cluster.start_batch_process(), MAIN, Some(4), None).await;
    assert_eq!(outcome.unwrap().err().map(|error| error.code), Some(VersionExpired));
}

/// Merges the fork into `main` in a new process, which has cached no base, and returns the error.
async fn merge_fork(session: &Session, on_conflict: OnConflict) -> Option<ErrorCode> {
    let (server, write_id) =
        (session.cluster.start_batch_process(), session.generate_number().to_string());
    let merge = create_merge(session, FORK, on_conflict);
    get_error_code(session.write(&server, MAIN, &write_id, &merge, None).await)
}

#[test]
fn a_collection_keeps_the_bases_of_merge_bases_up_to_the_depth_limit() {
    for (level_count, has_own_files) in [(1, false), (1, true), (8, false), (8, true)] {
        let workload = WorkloadOptions { retention_s: Some(0), ..WorkloadOptions::default() };
        run_workload_scenario(1, create_options(1), workload, move |session| async move {
            create_fork_with_files(&session, has_own_files).await;
            for level in 1..=level_count {
                let changes = [create_upsert(1, 10 + level), create_upsert(1, 20 + level)];
                cross_merge(&session, changes).await;
                collect_garbage(&session).await;
            }
            commit_change(&session, MAIN, DROP_COLUMN).await;
            assert_eq!(merge_fork(&session, OnConflict::Source).await, None);
        });
    }
}

#[test]
fn on_conflict_does_not_overwrite_a_change_whose_base_has_expired() {
    run_with_each_policy(|session, on_conflict| async move {
        create_fork(&session).await;
        cross_merge(&session, [create_upsert(1, 2), create_upsert(2, 2)]).await;
        // One side changes account 1, and `on_conflict` selects the other.
        let [changing, selected] =
            if on_conflict == OnConflict::Source { [MAIN, FORK] } else { [FORK, MAIN] };
        commit_change(&session, changing, create_upsert(1, 3)).await;
        expire_fork_point(&session).await;
        assert_eq!(merge_fork(&session, on_conflict).await, Some(Conflict));

        // Equal rows need no base, and a row that is equal in both merge bases has one.
        commit_change(&session, selected, create_upsert(1, 3)).await;
        commit_change(&session, FORK, create_upsert(3, 4)).await;
        if on_conflict != OnConflict::Fail {
            commit_change(&session, MAIN, create_upsert(3, 5)).await;
        }
        assert_eq!(merge_fork(&session, on_conflict).await, None);
    });
}

#[test]
fn on_conflict_does_not_undo_a_deletion_whose_base_has_expired() {
    run_with_each_policy(|session, on_conflict| async move {
        create_fork(&session).await;
        cross_merge(&session, [create_upsert(1, 2), create_upsert(2, 2)]).await;
        let deletion = create_commit([Step::DeleteAccount { id: 1, detach: false }]);
        commit_change(&session, MAIN, deletion).await;
        expire_fork_point(&session).await;
        assert_eq!(merge_fork(&session, on_conflict).await, Some(Conflict));
    });
}

#[test]
fn on_conflict_does_not_undo_a_drop_whose_base_has_expired() {
    run_with_each_policy(|session, on_conflict| async move {
        create_fork(&session).await;
        cross_merge(&session, [create_upsert(1, 2), create_upsert(2, 2)]).await;
        commit_change(&session, MAIN, DROP_COLUMN).await;
        expire_fork_point(&session).await;
        assert_eq!(merge_fork(&session, on_conflict).await, Some(VersionExpired));

        commit_change(&session, FORK, DROP_COLUMN).await;
        assert_eq!(merge_fork(&session, on_conflict).await, None);
    });
}

#[test]
fn merge_bases_with_different_schemas_need_their_own_base() {
    run_with_each_policy(|session, on_conflict| async move {
        commit_change(&session, MAIN, create_upsert(1, 1)).await;
        commit_change(&session, MAIN, CREATE_INDEX).await;
        fork_with_own_files(&session).await;
        cross_merge(&session, [DROP_INDEX, create_upsert(2, 2)]).await;
        // A base with the definitions of both merge bases would drop this index.
        commit_change(&session, MAIN, CREATE_INDEX).await;
        expire_fork_point(&session).await;
        assert_eq!(merge_fork(&session, on_conflict).await, Some(VersionExpired));
    });
}

#[test]
fn on_conflict_does_not_apply_to_a_row_whose_base_is_past_the_depth_limit() {
    run_scenario(1, create_options(1), |session| async move {
        create_fork_with_files(&session, false).await;
        for level in 1..=9 {
            cross_merge(&session, [create_upsert(1, 10 + level), create_upsert(1, 20 + level)])
                .await;
        }
        assert_eq!(merge_fork(&session, OnConflict::Source).await, Some(Conflict));
    });
}
