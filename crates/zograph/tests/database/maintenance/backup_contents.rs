//! What a successful backup holds beside deletions of branches, and after damage to the copy.

use std::time::Duration;

use serde_json::json;
use tokio::time::sleep;
use zograph::ErrorCode;

use super::backup::*;
use super::fixture::{Cluster, Process};
use crate::harness::*;

async fn delete_merged_branch(writer: &Process, branch: &str) {
    writer.database.delete_branch(parse(json!({"branch": branch}))).await.unwrap();
}

/// Returns the existing branches that have the file `path`.
async fn list_branches_with_file(cluster: &Cluster, path: &str) -> Vec<String> {
    let (process, mut names) = (cluster.start_process(), Vec::new());
    for branch in process.database.node().list_branches(None, 1000).await.unwrap() {
        if !process.get_file(&branch.name, path).await.is_null() {
            names.push(branch.name);
        }
    }
    names
}

#[tokio::test(start_paused = true)]
async fn deletion_between_the_reads_of_two_heads_is_copied_with_its_merge_or_fork() {
    for scenario in ["merge", "re-creation", "rename", "chain", "expiry"] {
        let (source, writer) = Cluster::create(1).await;
        let request = json!({"branch": "feature", "idle_timeout_s": 1});
        writer.database.create_branch(parse(request)).await.unwrap();
        writer.fork("stage", "main").await;
        writer.commit("feature", json!([upsert_file("a", 1)])).await;
        let (destination, process) = (source.create_empty_store(), source.start_process());
        let connection = destination.start_process();
        process.fail_reads(Some("branch-heads/a/feature"));
        let delete_feature = async {
            sleep(Duration::from_secs(3)).await;
            match scenario {
                "rename" => drop(writer.fork("renamed", "feature").await),
                "chain" => {
                    merge(&writer, "stage", "feature").await;
                    merge(&writer, "main", "stage").await;
                    delete_merged_branch(&writer, "stage").await;
                }
                _ => merge(&writer, "main", "feature").await,
            }
            match scenario {
                "rename" => drop(writer.delete_branch("feature").await),
                "expiry" => assert_eq!(writer.collect_all().await.deleted_branches, ["feature"]),
                _ => delete_merged_branch(&writer, "feature").await,
            }
            if scenario == "re-creation" {
                writer.fork("feature", "stage").await;
            }
            process.fail_reads(None);
        };
        let backup = run_backup(&process, &connection, Default::default());
        futures::join!(backup, delete_feature).0.unwrap();
        assert_ne!(list_branches_with_file(&destination, "a").await, [""; 0], "{scenario}");
        destination.assert_undamaged().await;
    }
}

#[tokio::test(start_paused = true)]
async fn rescan_copies_every_truncated_object_again() {
    let (source, _writer) = create_source(1).await;
    source.advance_time(Duration::ZERO).await;
    let destination = source.create_empty_store();
    try_backup(&source, &destination).await.unwrap();
    let keys = &destination.list_keys("data/") | &destination.list_keys("intents/");
    for key in &keys {
        let bytes = destination.objects.get(key).await.unwrap().bytes;
        destination.objects.put(key, bytes.slice(..bytes.len() / 2)).await.unwrap();
    }
    run_backup(&source.start_process(), &destination.start_process(), RESCAN).await.unwrap();
    destination.assert_undamaged().await;
}

#[tokio::test(start_paused = true)]
async fn damaged_or_lost_head_of_the_copy_is_replaced_only_by_a_rescan() {
    for is_lost in [false, true] {
        let (source, _writer) = create_source(1).await;
        let (destination, key) = (source.create_empty_store(), "branch-heads/6/fork");
        try_backup(&source, &destination).await.unwrap();
        match is_lost {
            true => destination.objects.delete(&[key.to_owned()]).await.unwrap(),
            false => destination.objects.put(key, "damaged".into()).await.unwrap(),
        }
        assert_error(try_backup(&source, &destination).await, ErrorCode::Damaged, "--rescan");
        run_backup(&source.start_process(), &destination.start_process(), RESCAN).await.unwrap();
        assert_eq!(dump_database(&destination).await, dump_database(&source).await);
    }
}

#[tokio::test(start_paused = true)]
async fn first_backup_to_a_copy_of_an_earlier_release_supplies_missing_intents() {
    let (source, _writer) = create_source(1).await;
    let destination = source.create_empty_store();
    try_backup(&source, &destination).await.unwrap();
    let mut keys = &destination.list_keys("intents/") | &destination.list_keys("backup");
    keys.remove("backup/state");
    destination.objects.delete(&Vec::from_iter(keys)).await.unwrap();
    try_backup(&source, &destination).await.unwrap();
    destination.assert_undamaged().await;
}
