//! Loads and merges during which a row is deleted and a compaction drops its tombstone. The checks
//! at the end of each scenario compare the outcome and the rows with the model.

use zograph::ErrorCode;
use zograph::branches::OnConflict;
use zograph::load::LoadMode;
use zograph_sim::workload::{BRANCHES, Change, Query, Session, Statement, Step, Table};

use crate::scenario::*;

const MAIN: &str = BRANCHES[0];
const FORK: &str = BRANCHES[1];

/// Above 5,000 changed rows, a merge is a job.
const ROW_COUNT: i64 = 5_100;

/// Sends `change`, and returns its error code after a purged `deletion` during its job.
async fn write_during_purge(
    session: &Session,
    change: Change,
    deletion: Change,
) -> Option<ErrorCode> {
    let purge = async {
        commit_change(session, MAIN, deletion).await;
        drop_tombstones(session).await;
    };
    write_during(session, "job", &change, is_file_write, purge).await
}

#[test]
fn a_merge_job_sees_a_deletion_whose_tombstone_is_dropped() {
    // The fork changes row -1, and leaves row -2 alone.
    for (deleted_id, expected) in [(-1, Some(ErrorCode::Conflict)), (-2, None)] {
        run_scenario(1, create_options(2), move |session| async move {
            for (branch, change) in [
                (MAIN, create_row_write(-1, Some(1))),
                (MAIN, create_row_write(-2, Some(1))),
                (FORK, Change::Fork { source: MAIN, version: 4 }),
                (FORK, create_row_write(-1, Some(2))),
                (FORK, create_commit([Step::Fill { row_count: ROW_COUNT, label: 1 }])),
            ] {
                commit_change(&session, branch, change).await;
            }
            let merge = Change::Merge { source: FORK, version: 3, on_conflict: OnConflict::Fail };
            let deletion = create_row_write(deleted_id, None);
            assert_eq!(write_during_purge(&session, merge, deletion).await, expected);
        });
    }
}

#[test]
fn a_load_sees_a_deletion_whose_tombstone_is_dropped() {
    // The load writes account 1, and only refers to account 3.
    for (deleted_id, expected) in [(1, None), (3, Some(ErrorCode::ConstraintViolation))] {
        run_scenario(1, create_options(2), move |session| async move {
            let (table, column) = (Table::Account, "label");
            let accounts = [1, 3].map(|id| Step::UpsertAccount { id, label: 1000 });
            let index = Change::Statement(Statement::CreateIndex { table, column });
            for change in [create_commit(accounts), index] {
                commit_change(&session, MAIN, change).await;
            }
            let load =
                Change::Load { mode: LoadMode::Upsert, ids: [1, 2], link: (1, 3), label: 1000 };
            let deletion = create_commit([Step::DeleteAccount { id: deleted_id, detach: false }]);
            assert_eq!(write_during_purge(&session, load, deletion).await, expected);
            let query = Query::Select { table, column, min: 0 };
            session
                .run_query(&session.cluster.get_server(0), MAIN, None, query)
                .await
                .unwrap()
                .unwrap();
        });
    }
}
