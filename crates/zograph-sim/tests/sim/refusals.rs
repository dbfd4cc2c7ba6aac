//! The checker rejects refusals that have no documented cause. These histories are forged.

use std::time::Duration;

use tokio::time::sleep;
use zograph::branches::OnConflict;
use zograph::load::LoadMode;
use zograph::{Error, ErrorCode};
use zograph_sim::check::check_session;
use zograph_sim::environment::{Cluster, StoreFault, simulate};
use zograph_sim::workload::{BRANCHES, Change, Guard, Request, Session, Statement, Step};
use zograph_sim::workload::{Update, WorkloadOptions};

use crate::scenario::*;

const MAIN: &str = BRANCHES[0];
const FORK: &str = BRANCHES[1];

/// Records a call that `code` refuses after `commit_count` increments of the account 2, and returns
/// whether the checker accepts it. The store has denied requests before the call.
fn is_accepted(branch: &'static str, change: Change, code: ErrorCode, commit_count: usize) -> bool {
    let increment = create_commit([Step::IncrementBalance { id: 2, amount: 1 }]);
    is_accepted_after(branch, change, code, vec![increment; commit_count])
}

/// Like [`is_accepted`], with `commits` as the concurrent commits to `main`.
fn is_accepted_after(
    branch: &'static str,
    change: Change,
    code: ErrorCode,
    commits: Vec<Change>,
) -> bool {
    let report = simulate(0, move |simulator| async move {
        let workload = WorkloadOptions { retention_s: Some(3600), ..WorkloadOptions::default() };
        let session = Session::start(Cluster::start(simulator, create_options(1)), workload).await;
        let increment = |id| create_commit([Step::IncrementBalance { id, amount: 1 }]);
        commit_change(&session, MAIN, increment(1)).await;
        commit_change(&session, FORK, Change::Fork { source: MAIN, version: 3 }).await;
        session.cluster.store.set_interceptor(|_| Some(StoreFault::Deny));
        session.read(&session.cluster.start_batch_process(), MAIN, None, None).await;
        session.cluster.store.clear_interceptor();
        sleep(Duration::from_secs(30)).await;

        let index = session.begin_call(branch, Request::Write { write_id: "id".into(), change });
        for commit in commits {
            commit_change(&session, MAIN, commit).await;
        }
        session.end_call(index, Some(Err(Error::new(code, "AccessDenied"))), None);
        check_session(&session, 1).await;
    });
    report.violations.is_empty()
}

#[test]
fn a_conflict_needs_a_documented_cause() {
    let merge = Change::Merge { source: FORK, version: 1, on_conflict: OnConflict::Fail };
    let deletion = Change::Statement(Statement::Job(Update::DeleteByBalance { min: 0 }));
    let increment = Change::Statement(Statement::Job(Update::IncrementByBalance { min: 0 }));
    let load = |mode| Change::Load { mode, ids: [2, 3], link: (2, 3), label: 0 };
    let guard = |id| Change::Commit {
        guard: Some(Guard::UnchangedSince { id, version: 3 }),
        steps: vec![],
    };
    for (branch, change, commit_count, expected) in [
        (MAIN, merge.clone(), 5, false),
        (MAIN, merge, 6, true),
        (MAIN, deletion.clone(), 2, false),
        (MAIN, deletion, 3, true),
        (MAIN, increment, 6, false),
        (MAIN, load(LoadMode::Upsert), 6, false),
        (MAIN, load(LoadMode::Insert), 0, false),
        (MAIN, load(LoadMode::Insert), 1, true),
        (MAIN, guard(1), 1, false),
        (MAIN, guard(2), 1, true),
        (MAIN, Change::Restore { version: 2 }, 6, false),
        (BRANCHES[2], Change::Fork { source: MAIN, version: 3 }, 6, false),
    ] {
        let actual = is_accepted(branch, change.clone(), ErrorCode::Conflict, commit_count);
        assert_eq!(actual, expected, "{change:?} beside {commit_count} commits");
    }
}

#[test]
fn recreated_table_invalidates_one_attempt_of_an_update() {
    for (recreation_count, expected) in [(1, false), (2, true)] {
        let job = Change::Statement(Statement::Job(Update::IncrementByBalance { min: 0 }));
        let mut commits = vec![create_commit([Step::CreateNotes])];
        commits.resize(1 + recreation_count, create_commit([Step::DropNotes, Step::CreateNotes]));
        assert_eq!(is_accepted_after(MAIN, job, ErrorCode::Conflict, commits), expected);
    }
}

#[test]
fn store_denied_needs_a_denial_during_the_call() {
    assert!(is_accepted(MAIN, create_commit([]), ErrorCode::Unavailable, 1));
    assert!(!is_accepted(MAIN, create_commit([]), ErrorCode::StoreDenied, 1));
}
