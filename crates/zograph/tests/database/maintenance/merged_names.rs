//! The cost of the branches that have been merged into `main`.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::join_all;
use serde_json::json;
use tokio::time::Instant;
use zograph::{Database, NodeOptions, PayloadEvaluator, Result, Runtime, Store};
use zograph_commit::format::encode_row;
use zograph_commit::{Evaluator, Node, Transaction, Write};
use zograph_table::TreeId;

use super::fixture::{Cluster, EIGHT_DAYS, Process};
use crate::harness::*;

const NAME_BYTES: usize = 192;

/// Makes `chain_count` chains of 20 forks with random names ancestors of `main`.
async fn merge_fork_chains(cluster: &Cluster, writer: &Process, chain_count: usize) {
    let create_chain = async |_| {
        let mut source = "main".to_owned();
        for _ in 0..20 {
            let draw_letter = |_| char::from(b'a' + cluster.draw_below(26) as u8);
            let name = String::from_iter((0..NAME_BYTES).map(draw_letter));
            writer.fork(&name, &source).await;
            source = name;
        }
        source
    };
    for name in join_all((0..chain_count).map(create_chain)).await {
        writer.merge(&name, "main", "fail").await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn diffs_merges_and_deletions_do_not_read_the_names_merged_before_their_base() {
    let (cluster, writer) = Cluster::create(1).await;
    merge_fork_chains(&cluster, &writer, 150).await;
    writer.compact(json!({})).await;
    writer.fork("parent", "main").await;
    writer.fork("agent", "parent").await;
    writer.commit("agent", upsert_files("a", 1, 1)).await;
    merge_fork_chains(&cluster, &writer, 1).await;
    writer.database.node().shut_down().await;

    let process = cluster.start_process();
    let request = json!({"branch": "agent", "from_branch": "main", "merge_base": true});
    assert_eq!(process.diff(request).await.len(), 1);
    process.merge("main", "agent", "fail").await.unwrap();
    process.merge("agent", "main", "fail").await.unwrap();
    let request = parse(json!({"branch": "agent", "force": false}));
    process.database.delete_branch(request).await.unwrap();
    let read_bytes = process.database.store().get_statistics().get.byte_count as usize;
    assert!(read_bytes < 3000 * NAME_BYTES / 2, "{read_bytes} bytes were read");
}

#[tokio::test(start_paused = true)]
async fn a_collection_releases_the_pins_of_merged_branches_concurrently() {
    let mut durations = Vec::<Duration>::new();
    for branch_count in [2, 100] {
        let (cluster, writer) = Cluster::create(1).await;
        for index in 0..branch_count {
            let name = format!("agent-{index}");
            writer.fork(&name, "main").await;
            writer.commit(&name, upsert_files(&name, 1, 1)).await;
            writer.merge(&name, "main", "fail").await.unwrap();
            writer.delete_branch(&name).await;
        }
        cluster.advance_time(EIGHT_DAYS).await;
        let start = Instant::now();
        let report = cluster.start_process().collect_all().await;
        durations.push(start.elapsed());
        assert_eq!(report.released_pin_count, 2 * branch_count);
        cluster.assert_undamaged().await;
    }
    // Virtual time counts the store requests that run in sequence.
    assert!(durations[1] < 2 * durations[0], "{durations:?}");
}

/// Gives an empty payload the effect of merging many forks of version 2 of `main`, each without a commit.
struct AncestorWriter(u64);

#[async_trait]
impl Evaluator for AncestorWriter {
    async fn evaluate(&self, payload: &Bytes, transaction: &mut Transaction) -> Result<Bytes> {
        const LINEAGE_TREE: TreeId = TreeId(17);
        if !payload.is_empty() {
            return PayloadEvaluator.evaluate(payload, transaction).await;
        }
        for index in 0..self.0 {
            let incarnation = encode_row(&(format!("{index:0NAME_BYTES$}"), 1_u64));
            let key = [b"ancestor/", &incarnation[..]].concat().into();
            transaction.put(LINEAGE_TREE, key, encode_row(&(1_u64, 3_u64)));
        }
        transaction.put(LINEAGE_TREE, "lineage".into(), encode_row(&(1_u64, self.0, None::<u8>)));
        Ok(Bytes::new())
    }
}

#[tokio::test(start_paused = true)]
async fn an_old_fork_merges_more_new_ancestors_than_an_inline_payload_holds() {
    let store = Store::in_memory(Runtime::seeded(1));
    Harness::create_in(store.clone()).await.database.close().await;
    let name_count = (zograph::limits::MAX_PAYLOAD_BYTES / NAME_BYTES) as u64;
    let node = Node::new(store, Arc::new(AncestorWriter(name_count)), NodeOptions::default());
    let harness = Harness { database: Database::from_node(node) };
    harness.fork("old", "main").await;
    let write = Write { write_id: "ancestors".to_owned(), ..Write::default() };
    harness.database.node().get_branch("main").unwrap().write(write).await.unwrap();
    harness.commit("main", json!([upsert_file("a", 1)])).await;
    harness.merge("main", "old", "fail").await.unwrap();
    harness.commit("old", json!([upsert_file("a", 2)])).await;
    harness.merge("old", "main", "fail").await.unwrap();
    assert_eq!(harness.get_file("main", "a").await["size"], 2);
}
