//! The results of merges depend on no name of a branch. The two runs of a history are compared with each
//! other, so this holds whatever rule the model has for several bases.

use std::sync::Arc;

use parking_lot::Mutex;
use zograph::branches::OnConflict;
use zograph::{ErrorCode, MAIN_BRANCH, Runtime};
use zograph_sim::workload::{
    Action, CHAIN_BRANCHES, Change, Response, Rows, Session, Statement, Step, Table, TableGroup,
    WorkloadOptions,
};

use crate::scenario::*;

const FORK_COUNT: usize = 5;
const STEP_COUNT: usize = 40;

/// The error of each write, and the rows of its branch afterwards.
type Results = Vec<(Option<ErrorCode>, Rows)>;

/// With so few values, branches often make the same change and undo it.
fn generate_change(draw_index: impl Fn(usize) -> usize) -> Change {
    let (id, label) = (1 + draw_index(2) as i64, draw_index(2) as i64);
    let (table, column) = (Table::Account, "label");
    match draw_index(8) {
        0 => Change::Statement(Statement::CreateIndex { table, column }),
        1 => Change::Statement(Statement::DropIndex { table, column }),
        2 => create_commit([Step::DeleteAccount { id, detach: true }]),
        3 => create_commit([Step::UpsertLink { from: id, to: 1, label }]),
        4 => create_commit([Step::Fill { row_count: 1, label }]),
        _ => create_commit([Step::UpsertAccount { id, label }]),
    }
}

async fn run_history(session: &Session, seed: u64, names: [&'static str; FORK_COUNT]) -> Results {
    let (random, server) = (Runtime::seeded(seed), session.cluster.get_server(0));
    let draw_index = |count: usize| (random.generate_u64() % count as u64) as usize;
    for name in names {
        commit_change(session, name, Change::Fork { source: MAIN_BRANCH, version: 2 }).await;
    }
    let mut results = Results::new();
    for _ in 0..STEP_COUNT {
        let index = draw_index(FORK_COUNT);
        let (source, mut writes) = (names[index], Vec::new());
        writes.extend((draw_index(3) > 0).then(|| (source, Some(generate_change(draw_index)))));
        // The first two forks merge the same versions, so they have several bases.
        let targets = [0, 1, draw_index(8 * FORK_COUNT)].into_iter().filter(|it| *it != index);
        writes.extend(targets.filter_map(|target| Some((*names.get(target)?, None))));
        for (branch, change) in writes {
            let version = session.cluster.store.get_version(source);
            let on_conflict =
                [OnConflict::Fail, OnConflict::Source, OnConflict::Target][draw_index(3)];
            let change = change.unwrap_or(match TableGroup::SELECTABLE.get(draw_index(6)) {
                Some(&group) => Change::PartialMerge { source, version, on_conflict, group },
                None => Change::Merge { source, version, on_conflict },
            });
            let write_id = session.generate_number().to_string();
            let code =
                get_error_code(session.write(&server, branch, &write_id, &change, None).await);
            let response = session.read(&server, branch, None, None).await.unwrap().unwrap();
            let Response::Rows { rows, .. } = response else { panic!("{response:?}") };
            results.push((code, rows));
        }
    }
    results
}

#[test]
fn renaming_the_branches_changes_no_result() {
    let mut conflict_count = 0;
    for seed in 0..10 {
        let [first, second] = [[1, 2, 3, 4, 5], [5, 4, 3, 2, 1]].map(|indexes| {
            let workload = WorkloadOptions {
                actions: vec![(Action::PartialMerge, 1)],
                branches: &CHAIN_BRANCHES,
                filler_count: 1,
                ..WorkloadOptions::default()
            };
            let results = Arc::new(Mutex::new(Results::new()));
            let (shared, names) = (Arc::clone(&results), indexes.map(|it| CHAIN_BRANCHES[it]));
            run_workload_scenario(1, create_options(1), workload, move |session| {
                let shared = Arc::clone(&shared);
                async move { *shared.lock() = run_history(&session, seed, names).await }
            });
            std::mem::take(&mut *results.lock())
        });
        conflict_count += first.iter().filter(|it| it.0 == Some(ErrorCode::Conflict)).count();
        assert_eq!(first, second, "seed {seed}");
    }
    assert!(conflict_count >= 10, "{conflict_count} conflicts");
}
