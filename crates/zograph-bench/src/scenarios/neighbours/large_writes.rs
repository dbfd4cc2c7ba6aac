//! Neighbours whose commits are large.

use std::cell::{Cell, RefCell};
use std::time::Instant;

use anyhow::Result;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use serde_json::{Value, json};

use super::phase::{Phase, add_to_cell, build_upsert, generate_text};
use crate::api::RetryPolicy;
use crate::open_loop::{measure, run_open_loop};
use crate::workload::{Write, WriteKind};

pub(super) async fn run_large_commits(phase: &Phase) -> Result<()> {
    let table = phase.create_table(&[("size", "int64"), ("text", "string")]).await?;
    let build_index =
        |column| json!({"op": "create_index", "table": table, "name": column, "columns": [column]});
    phase.require_commit(vec![build_index("size"), build_index("text")]).await?;
    let row_count = phase.scale_size(100_000);
    let (next_id, committed_count, size_sum) = (Cell::new(0), Cell::new(0), Cell::new(0));
    let commit_rows = async |_| {
        let first_id = next_id.replace(next_id.get() + row_count);
        let sizes: Vec<u64> = (0..row_count).map(|_| rand::random_range(0..1 << 30)).collect();
        let build_row = |(id, size): (u64, &u64)| {
            build_upsert(&table, json!({"id": id, "size": size, "text": generate_text(32)}))
        };
        if phase.send_commit((first_id..).zip(&sizes).map(build_row).collect()).await? {
            add_to_cell(&committed_count, row_count);
            add_to_cell(&size_sum, sizes.iter().sum::<u64>());
        }
        Ok(())
    };
    phase.run_clients(4, commit_rows).await?;
    let query = format!("MATCH (n:{table}) RETURN count(*), sum(n.size)");
    phase.verify_query(&query, json!([[committed_count.get(), size_sum.get()]])).await
}

pub(super) async fn run_wide_rows(phase: &Phase) -> Result<()> {
    const CLIENT_COUNT: usize = 8;
    const ROWS_PER_COMMIT: usize = 15;
    let table = phase.create_table(&[("text", "string")]).await?;
    let expected_texts = RefCell::new(vec![None; CLIENT_COUNT * ROWS_PER_COMMIT]);
    let commit_rows = async |client_index| {
        let ids = client_index * ROWS_PER_COMMIT..(client_index + 1) * ROWS_PER_COMMIT;
        let rows: Vec<_> = ids.map(|id| (id, generate_text(phase.scale_size(1_000_000)))).collect();
        let build_row =
            |(id, text): &(usize, String)| build_upsert(&table, json!({"id": id, "text": text}));
        if phase.send_commit(rows.iter().map(build_row).collect()).await? {
            rows.into_iter().for_each(|(id, text)| expected_texts.borrow_mut()[id] = Some(text));
        }
        Ok(())
    };
    phase.run_clients(CLIENT_COUNT, commit_rows).await?;
    let build_row = |(id, text): (usize, Option<String>)| {
        text.map(|text| json!([id, text.len(), text[..16], text[text.len() - 16..]]))
    };
    let expected_rows = expected_texts.take().into_iter().enumerate().filter_map(build_row);
    let query = format!(
        "MATCH (n:{table}) RETURN n.id, size(n.text), left(n.text, 16), right(n.text, 16) ORDER BY n.id"
    );
    phase.verify_query(&query, expected_rows.collect()).await
}

/// The mean size is about 90 rows, and one commit in 1,000 has more than 10,000.
pub(super) async fn run_heavy_tail(phase: &Phase) -> Result<()> {
    let (session, max_row_count) = (phase.session.clone(), phase.scale_size(40_000) as f64);
    let schedule = session.create_schedule(50.0, phase.duration);
    let commit_rows = move |seed: u64| {
        let quantile: f64 = SmallRng::seed_from_u64(!seed).random();
        let row_count = (10.0 / quantile).min(max_row_count) as u32;
        let (session, write) = (session.clone(), Write::new(WriteKind::Load { row_count }, seed));
        async move { session.send_write(write, RetryPolicy::default()).await }
    };
    phase.add_writes(phase.measure(run_open_loop(schedule, commit_rows)).await);
    Ok(())
}

pub(super) async fn run_same_tables(phase: &Phase) -> Result<()> {
    let kind = WriteKind::Load { row_count: phase.scale_size(15_000) as u32 };
    let commit_rows = async |_| {
        let write = phase.session.generate_write(kind);
        let request = phase.session.send_write(write, RetryPolicy::default());
        phase.add_writes([measure(Instant::now(), request).await]);
        Ok(())
    };
    phase.run_clients(2, commit_rows).await
}

pub(super) async fn run_files(phase: &Phase, rate: f64) -> Result<()> {
    let schedule = phase.session.create_schedule(rate, phase.duration);
    let writes = phase.session.run_writes(WriteKind::ReplaceFile, schedule, RetryPolicy::default());
    phase.add_writes(phase.measure(writes).await);
    Ok(())
}

pub(super) async fn run_hub_deletes(phase: &Phase) -> Result<()> {
    let nodes = phase.create_table(&[]).await?;
    let edges = format!("{nodes}Edge");
    let definition =
        json!({"op": "create_table", "table": edges, "kind": "edge", "from": nodes, "to": nodes});
    phase.require_commit(vec![definition]).await?;
    let degree = phase.scale_size(50_000);
    phase.commit_in_parts(0..degree, |id| build_upsert(&nodes, json!({"id": id}))).await?;
    let (next_id, hub_count) = (Cell::new(degree), Cell::new(0));
    let create_and_delete_hub = async |_| {
        let hub = next_id.replace(next_id.get() + 1);
        let mut mutations: Vec<Value> =
            (0..degree).map(|id| build_upsert(&edges, json!({"from": id, "to": hub}))).collect();
        mutations.push(build_upsert(&nodes, json!({"id": hub})));
        let deletion = json!({"op": "delete", "table": nodes, "key": {"id": hub}, "detach": true});
        if phase.send_commit(mutations).await? && !phase.send_commit(vec![deletion]).await? {
            add_to_cell(&hub_count, 1u64);
        }
        Ok(())
    };
    phase.run_clients(2, create_and_delete_hub).await?;
    let query = format!("MATCH (n:{nodes}) RETURN count(*)");
    phase.verify_query(&query, json!([[degree + hub_count.get()]])).await?;
    let query = format!("MATCH ()-[e:{edges}]->() RETURN count(*)");
    phase.verify_query(&query, json!([[degree * hub_count.get()]])).await
}
