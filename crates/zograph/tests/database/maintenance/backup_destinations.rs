//! A backup that succeeds leaves a whole copy, whatever the destination has lost since the last one.

use std::time::Duration;

use bytes::Bytes;
use serde_json::json;
use zograph_commit::TOKENS_KEY;
use zograph_commit::format::Head;
use zograph_store::encode_object;

use super::backup::*;
use super::fixture::Cluster;
use super::name_catalog::run_agent;
use crate::harness::*;

#[tokio::test(start_paused = true)]
async fn a_repeated_backup_repairs_or_reports_each_lost_or_truncated_object() {
    let (source, writer) = create_source(1).await;
    run_agent(&writer, "deleted").await;
    source.advance_time(Duration::ZERO).await;
    let copy = source.create_empty_store();
    try_backup(&source, &copy).await.unwrap();
    source.advance_time(Duration::ZERO).await;
    let keys =
        ["data/", "intents/", "branch-heads/", "branch-markers/"].map(|it| copy.list_keys(it));
    for key in keys.into_iter().flatten() {
        for is_truncated in [false, true] {
            let (source, damaged) = (source.clone_store().await, copy.clone_store().await);
            match is_truncated {
                true => damaged.objects.put(&key, Bytes::from_static(b"ZOGR")).await.unwrap(),
                false => damaged.objects.delete(std::slice::from_ref(&key)).await.unwrap(),
            }
            if let Err(error) = try_backup(&source, &damaged).await {
                assert!(key.starts_with("branch-heads/"), "{key}: {error}");
                continue;
            }
            let problems = damaged.start_process().verify_all().await.problems;
            assert_eq!(problems, [""; 0], "{key}, truncated: {is_truncated}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_has_every_record_of_token_changes() {
    let (source, _writer) = Cluster::create(1).await;
    source.objects.put(TOKENS_KEY, encode_object(&1)).await.unwrap();
    let copy = source.create_empty_store();
    // More than one page of a listing, and then a write ID whose request has changed no token.
    for indexes in [0..1100, 1100..1101] {
        for index in indexes {
            for prefix in ["access/audit/", "access/writes/"] {
                let key = format!("{prefix}{index:064x}");
                source.objects.put(&key, encode_object(&index)).await.unwrap();
            }
        }
        try_backup(&source, &copy).await.unwrap();
        assert_eq!(copy.list_keys("access/"), source.list_keys("access/"));
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_chooses_its_heads_beside_short_lived_branches() {
    let (source, writer) = Cluster::create(1).await;
    let run_agents = async |prefix: &str, count: usize| {
        for index in 0..count {
            run_agent(&writer, &format!("{prefix}-{index}")).await;
        }
    };
    // The reads of this many heads take longer than an agent.
    let prefixes = Vec::from_iter((0..40).map(|index| format!("live-{index}")));
    futures::future::join_all(prefixes.iter().map(|prefix| writer.fork(prefix, "main"))).await;
    writer.commit("main", json!([upsert_file("a", 1)])).await;
    let (copy, process) = (source.create_empty_store(), source.start_process());
    process.limit_transfer_rate(20_000.0);
    let destination = copy.start_process();
    let backup = run_backup(&process, &destination, Default::default());
    let agents = futures::future::join_all(prefixes[..2].iter().map(|it| run_agents(it, 300)));
    tokio::select! {
        biased;
        report = backup => drop(report.unwrap()),
        _ = agents => panic!("the backup has not ended beside 600 agents"),
    }
    copy.assert_undamaged().await;
}

#[tokio::test(start_paused = true)]
async fn truncated_tokens_of_a_copy_are_damage_that_a_rescan_repairs() {
    let (source, _writer) = Cluster::create(1).await;
    let (tokens, copy) = (encode_object(&1), source.create_empty_store());
    source.objects.put(TOKENS_KEY, tokens.clone()).await.unwrap();
    try_backup(&source, &copy).await.unwrap();
    copy.objects.put(TOKENS_KEY, tokens.slice(..8)).await.unwrap();
    assert_error(try_backup(&source, &copy).await, zograph::ErrorCode::Damaged, TOKENS_KEY);
    run_backup(&source.start_process(), &copy.start_process(), RESCAN).await.unwrap();
    assert_eq!(copy.objects.get(TOKENS_KEY).await.unwrap().bytes, tokens);
}

#[tokio::test(start_paused = true)]
async fn a_full_scan_accepts_the_empty_head_of_a_killed_fork() {
    let (source, _writer) = Cluster::create(1).await;
    let killed = source.start_process();
    assert!(killed.database.has_main().await.unwrap());
    let branch = killed.get_branch("agent");
    let mut claim = Box::pin(branch.claim_role());
    while source.list_keys(branch.name().head_key()).is_empty() {
        assert!(killed.pause_during(1, &mut claim).await);
        tokio::time::sleep(Duration::from_millis(1)).await;
    }
    let copy = source.create_empty_store();
    try_backup(&source, &copy).await.unwrap();
    assert!(!copy.list_keys(branch.name().head_key()).is_empty());
    run_backup(&source.start_process(), &copy.start_process(), RESCAN).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_backup_continues_one_whose_heads_lack_the_hints_of_this_release() {
    let (source, writer) = Cluster::create(1).await;
    writer.fork("idle", "main").await;
    source.advance_time(Duration::ZERO).await;
    let copy = source.create_empty_store();
    try_backup(&source, &copy).await.unwrap();
    let key = writer.get_branch("idle").name().head_key().to_owned();
    let mut head = Head::decode(&key, &copy.objects.get(&key).await.unwrap().bytes).unwrap();
    assert_ne!(std::mem::take(&mut head.publication), (0, 0));
    copy.objects.put(&key, head.encode()).await.unwrap();
    try_backup(&source, &copy).await.unwrap();
}
