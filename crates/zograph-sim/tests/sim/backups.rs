//! Backups beside forks, merges and deletions that never stop.

use std::time::Duration;

use tokio::time::sleep;
use zograph::MAIN_BRANCH;
use zograph::branches::OnConflict;
use zograph_sim::environment::{StoreFault, StoreOperation};
use zograph_sim::workload::{BRANCHES, Change, Session, Step};

use crate::scenario::*;

async fn merge_and_delete_forks(session: &Session) {
    let (fork, store) = (BRANCHES[1], &session.cluster.store);
    for amount in 1..40 {
        let version = store.get_published_version(MAIN_BRANCH);
        commit_change(session, fork, Change::Fork { source: MAIN_BRANCH, version }).await;
        commit_change(session, fork, create_commit([Step::IncrementBalance { id: 1, amount }]))
            .await;
        sleep(Duration::from_secs(1)).await;
        let (version, on_conflict) = (store.get_published_version(fork), OnConflict::Source);
        commit_change(session, MAIN_BRANCH, Change::Merge { source: fork, version, on_conflict })
            .await;
        commit_change(session, fork, Change::Delete).await;
        sleep(Duration::from_millis(500)).await;
        store.release_requests();
        sleep(Duration::from_millis(300)).await;
    }
}

#[test]
fn a_backup_with_slow_head_reads_has_the_merge_of_each_deleted_branch() {
    run_scenario(4, create_options(1), |session| async move {
        let process = session.cluster.get_server(0).process;
        session.cluster.store.set_interceptor(move |request| {
            let is_head_read =
                request.operation == StoreOperation::Get && request.key == "branch-heads/6/fork";
            (is_head_read && request.process != process).then_some(StoreFault::Delay)
        });
        let back_up = async {
            for _ in 0..8 {
                session.run_backup().await;
                sleep(Duration::from_millis(300)).await;
            }
        };
        let change_branches = async {
            merge_and_delete_forks(&session).await;
            session.cluster.store.clear_interceptor();
            session.cluster.store.release_requests();
        };
        futures::join!(back_up, change_branches);
    });
}
