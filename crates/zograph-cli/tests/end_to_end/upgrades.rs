//! Databases of format 1.

use std::path::Path;

use tokio::process::Command;

use crate::support::{Outcome, create_command, run_command};

const FIXTURE: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../zograph/tests/fixtures/format-1/store");

async fn copy_fixture(store: &Path) {
    assert!(Command::new("cp").args(["-R", FIXTURE]).arg(store).status().await.unwrap().success());
}

async fn run_on_store(store: &Path, arguments: &[&str]) -> Outcome {
    run_command(create_command(arguments).arg("--store").arg(store), "").await
}

#[tokio::test]
async fn upgrade_reports_its_branches_and_can_be_repeated() {
    let directory = tempfile::tempdir().unwrap();
    let store = directory.path().join("store");
    run_on_store(&store, &["upgrade"]).await.assert_failure(4, "there is no database");
    assert!(!store.exists());
    copy_fixture(&store).await;
    let text = run_on_store(&store, &["upgrade"]).await.into_text();
    assert_eq!(text, "the database has format version 3; upgraded 3 of 3 branches\n");
    let report = run_on_store(&store, &["upgrade", "--json"]).await.into_json();
    assert_eq!((&report["branch_count"], &report["upgraded_branch_count"]), (&3.into(), &0.into()));
}

#[tokio::test]
async fn commands_that_open_a_directory_at_once_upgrade_it() {
    let directory = tempfile::tempdir().unwrap();
    let store = directory.path().join("store");
    copy_fixture(&store).await;
    let commands = (0..4).map(|_| run_on_store(&store, &["tables"]));
    for outcome in futures::future::join_all(commands).await {
        assert!(outcome.into_text().contains("File"));
    }
    let report = run_on_store(&store, &["upgrade", "--json"]).await.into_json();
    assert_eq!(report["upgraded_branch_count"], 0);

    std::fs::remove_file(store.join("heads/main")).unwrap();
    for command in ["tables", "gc", "upgrade"] {
        run_on_store(&store, &[command]).await.assert_failure(1, "heads/main is damaged");
    }
}
