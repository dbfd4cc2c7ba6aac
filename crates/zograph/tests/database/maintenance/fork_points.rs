//! The files that forks share in place of their source's memtables.

use serde_json::json;

use super::fixture::{Cluster, EIGHT_DAYS, Process};
use crate::harness::*;

/// Returns a process that takes no checkpoint after a few commits, unlike that of [`Cluster::create`].
async fn create_cluster() -> (Cluster, Process) {
    let (cluster, creator) = Cluster::create(1).await;
    creator.database.node().shut_down().await;
    let writer = cluster.start_process();
    (cluster, writer)
}

#[tokio::test(start_paused = true)]
async fn a_fork_writes_only_the_rows_since_the_previous_fork() {
    let (cluster, writer) = create_cluster().await;
    let create_row = |_| upsert_file(&format!("{:x}", cluster.draw_below(u64::MAX)), 1);
    writer.commit("main", (0..3000).map(create_row).collect()).await;
    let measure_files = || {
        let objects = cluster.objects.copy_objects().into_iter();
        objects
            .filter(|(key, _)| key.starts_with("data/"))
            .map(|it| it.1.bytes.len())
            .sum::<usize>()
    };
    let mut sizes = Vec::new();
    for index in 0..10 {
        let mut mutations = vec![upsert_file(&format!("f{index}"), 1)];
        mutations.extend((index > 0).then(|| delete_file(&format!("f{}", index - 1))));
        writer.commit("main", json!(mutations)).await;
        for name in [format!("first-{index}"), format!("second-{index}")] {
            writer.fork(&name, "main").await;
            assert_eq!(writer.dump(&name, None).await, writer.dump("main", None).await);
            sizes.push(measure_files());
        }
    }
    assert!(sizes.chunks(2).all(|pair| pair[0] == pair[1]), "{sizes:?}");
    assert!(sizes[19] < 2 * sizes[0], "{sizes:?}");
}

#[tokio::test(start_paused = true)]
async fn shared_files_stay_until_no_fork_reaches_them() {
    let (cluster, writer) = create_cluster().await;
    writer.commit("main", upsert_files("f", 50, 1)).await;
    let earlier_keys = cluster.list_keys(".parquet");
    writer.fork("first", "main").await;
    writer.fork("second", "main").await;
    let shared_keys = &cluster.list_keys(".parquet") - &earlier_keys;
    assert_eq!(shared_keys.len(), 1);
    // After this merge, only the shared file makes the fork's first pin necessary.
    writer.commit("main", upsert_files("g", 1, 1)).await;
    writer.merge("main", "second", "fail").await.unwrap();
    let expected = writer.dump("second", None).await;
    writer.delete_branch("first").await;
    for _ in 0..2 {
        cluster.advance_time(EIGHT_DAYS).await;
        writer.collect_all().await;
        assert_eq!(cluster.start_process().dump("second", None).await, expected);
    }
    writer.delete_branch("second").await;
    for _ in 0..2 {
        cluster.advance_time(EIGHT_DAYS).await;
        writer.collect_all().await;
    }
    assert!(cluster.list_keys(".parquet").is_disjoint(&shared_keys));
    cluster.assert_stored_equals_reachable().await;
}

#[tokio::test(start_paused = true)]
async fn a_fork_of_a_tag_that_pauses_during_a_collection_has_its_rows() {
    for request_count in 1.. {
        let (cluster, writer) = Cluster::create(request_count).await;
        let version = writer.commit("main", upsert_files("f", 50, 1)).await;
        writer.database.create_tag(parse(json!({"tag": "release"}))).await.unwrap();
        writer.commit("main", upsert_files("f", 50, 2)).await;
        let expected = writer.dump("main", Some(version)).await;
        cluster.advance_time(EIGHT_DAYS).await;
        writer.collect_all().await;
        cluster.advance_time(EIGHT_DAYS).await;

        // The tag keeps the position, so only the fence on files can refuse the pin.
        let forker = cluster.start_process();
        let request = parse(json!({"branch": "fork", "source_tag": "release"}));
        let mut fork = Box::pin(forker.database.create_branch(request));
        if !forker.pause_during(request_count, &mut fork).await {
            break;
        }
        writer.set_retention("main", 1).await;
        tokio::time::sleep(std::time::Duration::from_secs(3)).await;
        writer.collect_all().await;
        forker.resume();
        fork.await.unwrap();
        assert_eq!(cluster.start_process().dump("fork", None).await, expected);
    }
}
