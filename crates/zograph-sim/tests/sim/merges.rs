//! Merges that change the schema while other writes arrive. The checks at the end
//! of each scenario compare the outcome and the rows with the model.

use std::time::Duration;

use tokio::time::sleep;
use zograph::ErrorCode;
use zograph::branches::OnConflict;
use zograph_sim::workload::{BRANCHES, Change, Query, Response, Session, Statement, Step, Table};

use crate::scenario::*;

const MAIN: &str = BRANCHES[0];
const FORK: &str = BRANCHES[1];
const COLUMN: &str = "score";

fn create_assignment(id: i64, value: i64) -> Change {
    create_commit([Step::SetValue { id, column: COLUMN, value }])
}

/// Forks two accounts that have values in the column, and then drops it on `branch`.
async fn fork_and_drop_column(session: &Session, branch: &'static str) {
    let (table, column) = (Table::Account, COLUMN);
    let increments = [1, 2].map(|id| Step::IncrementBalance { id, amount: 1 });
    for (branch, change) in [
        (MAIN, Change::Statement(Statement::AddColumn { table, column })),
        (MAIN, create_commit(increments.clone())),
        (MAIN, create_assignment(1, 10)),
        (MAIN, create_assignment(2, 20)),
        (FORK, Change::Fork { source: MAIN, version: 6 }),
        (branch, Change::Statement(Statement::DropColumn { table, column })),
        // The stored rows of this side no longer have the values.
        (branch, create_commit(increments)),
    ] {
        commit_change(session, branch, change).await;
    }
}

/// Merges the fork into `main` through server 1, and returns the error.
async fn merge_fork(session: &Session, on_conflict: OnConflict) -> Option<ErrorCode> {
    let (server, version) =
        (session.cluster.get_server(1), session.cluster.store.get_version(FORK));
    let merge = Change::Merge { source: FORK, version, on_conflict };
    get_error_code(session.write(&server, MAIN, "merge", &merge, None).await)
}

#[test]
fn a_dropped_column_conflicts_with_its_changed_values_and_returns_if_they_win() {
    for [dropping, writing] in [[MAIN, FORK], [FORK, MAIN]] {
        for on_conflict in [OnConflict::Fail, OnConflict::Source, OnConflict::Target] {
            run_scenario(1, create_options(2), move |session| async move {
                fork_and_drop_column(&session, dropping).await;
                commit_change(&session, writing, create_assignment(1, 11)).await;
                let expected = (on_conflict == OnConflict::Fail).then_some(ErrorCode::Conflict);
                assert_eq!(merge_fork(&session, on_conflict).await, expected);
            });
        }
    }
}

#[test]
fn a_merge_that_drops_a_column_and_a_concurrent_write_to_it_never_both_commit() {
    for delay_ms in (0..600).step_by(50) {
        run_scenario(1, create_options(2), move |session| async move {
            fork_and_drop_column(&session, FORK).await;
            let write = async {
                sleep(Duration::from_millis(delay_ms)).await;
                let (server, change) = (session.cluster.get_server(0), create_assignment(1, 11));
                get_error_code(session.write(&server, MAIN, "write", &change, None).await)
            };
            let errors = futures::join!(merge_fork(&session, OnConflict::Fail), write);
            let expected =
                [(Some(ErrorCode::Conflict), None), (None, Some(ErrorCode::InvalidRequest))];
            assert!(expected.contains(&errors), "after {delay_ms} ms: {errors:?}");
        });
    }
}

#[test]
fn a_merge_that_drops_a_column_compares_a_concurrent_insert_with_the_base() {
    // `None` deletes the row before the merge. The insert resets the column to its default.
    for deletion_delay_ms in [None, Some(0), Some(50), Some(100), Some(150)] {
        for (delay_ms, is_job) in (0..600).step_by(50).flat_map(|ms| [(ms, false), (ms, true)]) {
            run_scenario(1, create_options(2), move |session| async move {
                let (table, column) = (Table::Account, COLUMN);
                let insertion = create_commit([Step::InsertAccount { id: 1, label: 1 }]);
                let deletion = create_commit([Step::DeleteAccount { id: 1, detach: false }]);
                for (branch, change) in [
                    (MAIN, Change::Statement(Statement::AddColumn { table, column })),
                    (MAIN, insertion.clone()),
                    (MAIN, create_assignment(1, 10)),
                    (FORK, Change::Fork { source: MAIN, version: 5 }),
                    (FORK, Change::Statement(Statement::DropColumn { table, column })),
                ] {
                    commit_change(&session, branch, change).await;
                }
                if is_job {
                    let rows = create_commit([Step::Fill { row_count: 5_001, label: 1 }]);
                    commit_change(&session, FORK, rows).await;
                }
                if deletion_delay_ms.is_none() {
                    commit_change(&session, MAIN, deletion.clone()).await;
                }
                let writes = async {
                    if let Some(deletion_delay_ms) = deletion_delay_ms {
                        sleep(Duration::from_millis(deletion_delay_ms)).await;
                        commit_change(&session, MAIN, deletion).await;
                    }
                    sleep(Duration::from_millis(delay_ms)).await;
                    commit_change(&session, MAIN, insertion).await;
                };
                futures::join!(merge_fork(&session, OnConflict::Fail), writes);
            });
        }
    }
}

#[test]
fn a_merge_whose_base_another_merge_advances_is_planned_again() {
    for delay_ms in (0..400).step_by(25) {
        run_scenario(1, create_options(2), move |session| async move {
            let session = &session;
            fork_and_drop_column(session, MAIN).await;
            // From the first base, the link looks like a change of the fork that lacks its node.
            let link = Step::UpsertLink { from: 1, to: 2, label: 1 };
            commit_change(session, MAIN, Change::Restore { version: 6 }).await;
            commit_change(session, MAIN, create_commit([link])).await;
            commit_change(session, MAIN, Change::Restore { version: 8 }).await;
            commit_change(
                session,
                MAIN,
                create_commit([Step::DeleteAccount { id: 1, detach: false }]),
            )
            .await;
            let merge_version = |version, delay_ms| async move {
                sleep(Duration::from_millis(delay_ms)).await;
                let merge = Change::Merge { source: MAIN, version, on_conflict: OnConflict::Fail };
                commit_change(session, FORK, merge).await;
            };
            futures::join!(merge_version(10, 0), merge_version(12, delay_ms));
        });
    }
}

#[test]
fn a_merge_that_brings_an_index_conflicts_with_a_concurrent_insert_of_a_deleted_row() {
    for delay_ms in (0..400).step_by(50) {
        run_scenario(1, create_options(2), move |session| async move {
            let (table, column) = (Table::Account, "label");
            let deletion = create_commit([Step::DeleteAccount { id: 1, detach: false }]);
            for (branch, change) in [
                (MAIN, create_commit([Step::InsertAccount { id: 1, label: 1 }])),
                (FORK, Change::Fork { source: MAIN, version: 3 }),
                (FORK, Change::Statement(Statement::CreateIndex { table, column })),
                (FORK, deletion.clone()),
                (MAIN, deletion),
            ] {
                commit_change(&session, branch, change).await;
            }
            let insertion = async {
                sleep(Duration::from_millis(delay_ms)).await;
                let change = create_commit([Step::InsertAccount { id: 1, label: 2 }]);
                commit_change(&session, MAIN, change).await;
            };
            futures::join!(merge_fork(&session, OnConflict::Fail), insertion);
        });
    }
}

#[test]
fn tables_that_two_merge_bases_have_added_under_one_name_stay_distinct() {
    for on_conflict in [OnConflict::Fail, OnConflict::Source, OnConflict::Target] {
        run_scenario(1, create_options(2), move |session| async move {
            let create_notes = |id| {
                [Step::CreateNotes, Step::WriteRow { table: Table::Note, id, label: Some(id) }]
            };
            let merge =
                |source, version, on_conflict| Change::Merge { source, version, on_conflict };
            let third = BRANCHES[2];
            for (branch, change) in [
                (FORK, Change::Fork { source: MAIN, version: 2 }),
                (FORK, create_commit(create_notes(-1))),
                (MAIN, create_commit(create_notes(-2))),
                (third, Change::Fork { source: FORK, version: 2 }),
                (FORK, create_commit([Step::DropNotes])),
                (FORK, merge(MAIN, 3, OnConflict::Fail)),
                (third, merge(MAIN, 3, OnConflict::Fail)),
                (third, create_commit([Step::DropNotes])),
                (third, create_commit(create_notes(-3))),
                // The fork has not changed the table of `main`, which the third branch has dropped.
                (third, merge(FORK, 4, on_conflict)),
            ] {
                commit_change(&session, branch, change).await;
            }
        });
    }
}

#[test]
fn a_drop_of_two_unified_columns_applies_to_a_side_that_has_restored_one() {
    for on_conflict in [OnConflict::Fail, OnConflict::Source, OnConflict::Target] {
        run_scenario(1, create_options(2), move |session| async move {
            let (table, column) = (Table::Account, COLUMN);
            let increment = |id| create_commit([Step::IncrementBalance { id, amount: 1 }]);
            let merge = |source, version| Change::Merge { source, version, on_conflict };
            for (branch, change) in [
                (MAIN, increment(1)),
                (FORK, Change::Fork { source: MAIN, version: 3 }),
                (FORK, Change::Statement(Statement::AddColumn { table, column })),
                (FORK, increment(2)),
                (MAIN, Change::Statement(Statement::AddColumn { table, column })),
                (MAIN, merge(FORK, 2)),
                (MAIN, Change::Statement(Statement::DropColumn { table, column })),
                (MAIN, merge(FORK, 3)),
                (FORK, merge(MAIN, 5)),
                (FORK, Change::Restore { version: 2 }),
                // Both merge bases have the fork's column, so it is not an addition of the fork.
                (FORK, merge(MAIN, 7)),
            ] {
                commit_change(&session, branch, change).await;
            }
            let outcome = session.read(&session.cluster.get_server(0), FORK, None, None).await;
            let Some(Ok(Response::Rows { rows, .. })) = outcome else { panic!("{outcome:?}") };
            assert_eq!(Vec::from_iter(rows.accounts[&1].keys()), ["balance", "label"]);
        });
    }
}

#[test]
fn table_that_one_merge_base_replaced_and_another_changed_conflicts_with_its_drop() {
    for (on_conflict, expected_error, has_table) in [
        (OnConflict::Source, None, false),
        (OnConflict::Target, None, true),
        (OnConflict::Fail, Some(ErrorCode::Conflict), true),
    ] {
        run_scenario(1, create_options(2), move |session| async move {
            let write_note = |id| Step::WriteRow { table: Table::Note, id, label: Some(id) };
            let merge =
                |source, version, on_conflict| Change::Merge { source, version, on_conflict };
            let third = BRANCHES[2];
            for (branch, change) in [
                (MAIN, create_commit([Step::CreateNotes, write_note(-1)])),
                (FORK, Change::Fork { source: MAIN, version: 3 }),
                (MAIN, create_commit([Step::DropNotes, Step::CreateNotes, write_note(-2)])),
                (FORK, create_commit([write_note(-3)])),
                (third, Change::Fork { source: MAIN, version: 4 }),
                (MAIN, create_commit([Step::DropNotes])),
                // `main` has dropped the new table, and gets the old one back.
                (MAIN, merge(FORK, 2, OnConflict::Source)),
                // The fork accepts the drop of the old table, and gets the new one.
                (FORK, merge(third, 1, OnConflict::Source)),
            ] {
                commit_change(&session, branch, change).await;
            }
            assert_eq!(merge_fork(&session, on_conflict).await, expected_error);
            let query = Query::Select { table: Table::Note, column: "label", min: -1000 };
            let outcome =
                session.run_query(&session.cluster.get_server(0), MAIN, None, query).await;
            assert_eq!(outcome.unwrap().is_ok(), has_table);
        });
    }
}

#[test]
fn tables_that_two_merge_bases_added_under_one_name_are_dropped_separately() {
    run_scenario(1, create_options(2), |session| async move {
        let write_note = |label| Step::WriteRow { table: Table::Note, id: -1, label: Some(label) };
        let replace_notes =
            |label| create_commit([Step::DropNotes, Step::CreateNotes, write_note(label)]);
        let merge = |source, version, on_conflict| Change::Merge { source, version, on_conflict };
        for (branch, change) in [
            (FORK, Change::Fork { source: MAIN, version: 2 }),
            (MAIN, create_commit([Step::CreateNotes, write_note(1)])),
            (FORK, create_commit([Step::CreateNotes, write_note(2)])),
            (MAIN, replace_notes(3)),
            (FORK, replace_notes(4)),
            // Each side gets the table that the other has dropped, and only `main` changes it.
            (MAIN, merge(FORK, 2, OnConflict::Target)),
            (FORK, merge(MAIN, 3, OnConflict::Source)),
        ] {
            commit_change(&session, branch, change).await;
        }
        assert_eq!(merge_fork(&session, OnConflict::Fail).await, Some(ErrorCode::Conflict));
        assert_eq!(merge_fork(&session, OnConflict::Source).await, None);
        let query = Query::Select { table: Table::Note, column: "label", min: -1000 };
        let outcome = session.run_query(&session.cluster.get_server(0), MAIN, None, query).await;
        assert_eq!(get_error_code(outcome), Some(ErrorCode::InvalidRequest));
    });
}

/// `third` merges two insertions of an account and then the deletion of one, which drops the link of the other.
#[test]
fn a_dropped_link_is_no_resolution_of_its_account() {
    run_scenario(1, create_options(2), |session| async move {
        let third = BRANCHES[2];
        let insertion = create_commit([1, 2].map(|id| Step::InsertAccount { id, label: 1 }));
        let merge =
            |source, version| Change::Merge { source, version, on_conflict: OnConflict::Source };
        for (branch, change) in [
            (FORK, Change::Fork { source: MAIN, version: 2 }),
            (MAIN, insertion.clone()),
            (third, Change::Fork { source: MAIN, version: 3 }),
            (FORK, insertion),
            (FORK, create_commit([Step::UpsertLink { from: 1, to: 2, label: 1 }])),
            (third, merge(FORK, 3)),
            (MAIN, create_commit([Step::DeleteAccount { id: 2, detach: false }])),
            (FORK, merge(MAIN, 4)),
            (third, merge(MAIN, 4)),
            (MAIN, merge(third, 3)),
        ] {
            commit_change(&session, branch, change).await;
        }
        assert_eq!(merge_fork(&session, OnConflict::Fail).await, Some(ErrorCode::Conflict));
        assert_eq!(merge_fork(&session, OnConflict::Source).await, None);
    });
}
