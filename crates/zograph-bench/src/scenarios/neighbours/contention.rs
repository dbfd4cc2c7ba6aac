//! Neighbours whose writes conflict with each other, or with the small commits.

use std::cell::{Cell, RefCell};
use std::collections::HashSet;

use anyhow::{Context, Result, ensure};
use hyper::Method;
use serde_json::{Value, json};

use super::phase::{Phase, add_to_cell, build_upsert};
use crate::api::RetryPolicy;
use crate::http::encode_body;

const CONSUMER_COUNT: usize = 32;
const JOB_COUNT: u64 = 50_000;

pub(super) async fn run_queue(phase: &Phase) -> Result<()> {
    let table = phase.create_table(&[]).await?;
    let first_id = phase.scale_size(3_000_000);
    let build_job = |id| build_upsert(&table, json!({"id": id}));
    phase.commit_in_parts(0..first_id + JOB_COUNT, build_job).await?;
    let build_deletion = |id| json!({"op": "delete", "table": table, "key": {"id": id}});
    phase.commit_in_parts(0..first_id, build_deletion).await?;
    let query = format!(
        "MATCH (j:{table}) WITH j ORDER BY j.id LIMIT 1 WITH j, j.id AS id DELETE j RETURN id"
    );
    let taken_count = take_jobs(phase, &query, first_id).await?;
    let query = format!("MATCH (j:{table}) RETURN count(*)");
    phase.verify_query(&query, json!([[JOB_COUNT - taken_count]])).await
}

pub(super) async fn run_job_claims(phase: &Phase) -> Result<()> {
    const FIRST_ID: u64 = 1000;
    let table = phase.create_table(&[("taken", "bool")]).await?;
    let build_job = |id| build_upsert(&table, json!({"id": id, "taken": id < FIRST_ID}));
    phase.commit_in_parts(0..FIRST_ID + JOB_COUNT, build_job).await?;
    let query = format!(
        "MATCH (j:{table}) WHERE NOT j.taken WITH j ORDER BY j.id LIMIT 1 SET j.taken = true RETURN j.id"
    );
    let taken_count = take_jobs(phase, &query, FIRST_ID).await?;
    let query = format!("MATCH (j:{table}) WHERE j.taken RETURN count(*)");
    phase.verify_query(&query, json!([[FIRST_ID + taken_count]])).await
}

/// Runs consumers of `query`, checks that they took each ID from `first_id` on once, and counts them.
async fn take_jobs(phase: &Phase, query: &str, first_id: u64) -> Result<u64> {
    let taken_ids = RefCell::new(HashSet::new());
    let take_job = async |_| {
        let rows = phase.send_query(query).await?;
        if let Some(id) = rows.and_then(|rows| rows[0][0].as_u64()) {
            ensure!(taken_ids.borrow_mut().insert(id), "job {id} was taken twice");
        }
        Ok(())
    };
    phase.run_clients(CONSUMER_COUNT, take_job).await?;
    let taken_ids = taken_ids.take();
    let taken_count = taken_ids.len() as u64;
    let skipped_id = (first_id..first_id + taken_count).find(|id| !taken_ids.contains(id));
    ensure!(skipped_id.is_none(), "job {skipped_id:?} was skipped");
    Ok(taken_count)
}

/// Each client stays on one server, so an advantage of the committer's own clients shows.
pub(super) async fn run_guarded_row(phase: &Phase) -> Result<()> {
    const CLIENT_COUNT: usize = 64;
    let table = phase.create_table(&[("total", "int64")]).await?;
    let build_row = |total: u64| build_upsert(&table, json!({"id": 0, "total": total}));
    phase.require_commit(vec![build_row(0)]).await?;
    let read = encode_body(&json!({"requests": [{"op": "get", "table": table, "key": {"id": 0}}]}));
    let win_counts = vec![Cell::new(0); CLIENT_COUNT];
    let increment_row = async |client_index: usize| {
        let first_server = Some(client_index % phase.session.cluster().get_server_count());
        let policy = RetryPolicy { first_server, ..RetryPolicy::default() };
        let exchange = phase.session.api.send(Method::POST, "/v1/read", read.clone(), policy).await;
        let response: Value = exchange.parse()?;
        let total = response["results"][0]["rows"][0]["total"].as_u64();
        let total = total.with_context(|| format!("the guarded row is missing in {response}"))?;
        let body = json!({
            "preconditions": [{"table": table, "key": {"id": 0}, "equals": {"total": total}}],
            "mutations": [build_row(total + 1)],
        });
        let receipt = phase.send_request("/v1/commit", body, first_server).await?;
        add_to_cell(&win_counts[client_index], receipt.is_some());
        Ok(())
    };
    phase.run_clients(CLIENT_COUNT, increment_row).await?;
    let mut win_counts: Vec<u64> = win_counts.iter().map(Cell::get).collect();
    win_counts.sort_unstable();
    phase.add_figure("min_wins", win_counts[0]);
    phase.add_figure("median_wins", win_counts[CLIENT_COUNT / 2]);
    phase.add_figure("max_wins", win_counts[CLIENT_COUNT - 1]);
    phase.add_figure("clients_without_wins", win_counts.partition_point(|&wins| wins == 0) as u64);
    let query = format!("MATCH (n:{table}) RETURN n.total");
    phase.verify_query(&query, json!([[win_counts.iter().sum::<u64>()]])).await
}

pub(super) async fn run_schema_changes(phase: &Phase) -> Result<()> {
    let query = "CALL table_info('Symbol')";
    let original_columns = phase.require_query(query).await?;
    let change_schema = async |_| {
        let column = json!({"name": "added", "type": "int64", "nullable": true});
        for mutation in [
            json!({"op": "add_column", "table": "Symbol", "column": column}),
            json!({"op": "rename_column", "table": "Symbol", "column": "added", "new_name": "renamed"}),
            json!({"op": "drop_column", "table": "Symbol", "column": "renamed"}),
        ] {
            ensure!(phase.send_commit(vec![mutation.clone()]).await?, "{mutation} was refused");
        }
        Ok(())
    };
    phase.run_clients(1, change_schema).await?;
    phase.verify_query(query, original_columns).await
}
