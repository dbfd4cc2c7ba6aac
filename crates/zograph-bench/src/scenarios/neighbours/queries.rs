//! Neighbours whose queries read or compute much.

use std::cell::Cell;
use std::time::Instant;

use anyhow::{Result, ensure};
use serde_json::json;

use super::phase::{Phase, add_to_cell, build_upsert};

const ROWS_PER_GROUP: u64 = 10;

/// Creates a table of `row_count` rows whose `size` is 0, in groups of `ROWS_PER_GROUP`.
async fn create_grouped_table(phase: &Phase, row_count: u64) -> Result<String> {
    let table = phase.create_table(&[("size", "int64"), ("group_id", "int64")]).await?;
    let group_count = row_count / ROWS_PER_GROUP;
    let build_row =
        |id: u64| build_upsert(&table, json!({"id": id, "size": 0, "group_id": id % group_count}));
    phase.commit_in_parts(0..row_count, build_row).await?;
    Ok(table)
}

pub(super) async fn run_scanning_write(phase: &Phase) -> Result<()> {
    let row_count = phase.scale_size(2_000_000);
    let table = create_grouped_table(phase, row_count).await?;
    let query = format!("MATCH (n:{table}) WHERE n.group_id = 7 SET n.size = n.size + 1");
    let (scan_count, increment_count) = (Cell::new(0), Cell::new(0));
    let scan_or_increment = async |client_index| {
        if client_index == 0 {
            add_to_cell(&scan_count, phase.send_query(&query).await?.is_some());
        } else {
            let key = json!({"id": rand::random_range(0..row_count)});
            let update =
                json!({"op": "update", "table": table, "key": key, "increment": {"size": 1}});
            add_to_cell(&increment_count, phase.send_commit(vec![update]).await?);
        }
        Ok(())
    };
    phase.run_clients(2, scan_or_increment).await?;
    phase.add_figure("committed_scans", scan_count.get());
    let expected_sum = scan_count.get() * ROWS_PER_GROUP + increment_count.get();
    let query = format!("MATCH (n:{table}) RETURN sum(n.size)");
    phase.verify_query(&query, json!([[expected_sum]])).await
}

/// Each of `client_count` clients adds to its own row, after computing for about `duration_s`.
pub(super) async fn run_slow_writes(
    phase: &Phase,
    client_count: usize,
    duration_s: f64,
) -> Result<()> {
    const INNER_COUNT: u64 = 10_000;
    const CALIBRATION_COUNT: u64 = 1000;
    let build_computation = |outer_count| {
        format!(
            "UNWIND range(1, {outer_count}) AS a UNWIND range(1, {INNER_COUNT}) AS b WITH count(*) AS total"
        )
    };
    let table = phase.create_table(&[("total", "int64")]).await?;
    let build_row = |id| build_upsert(&table, json!({"id": id, "total": 0}));
    phase.commit_in_parts(0..client_count as u64, build_row).await?;
    let (calibration_count, start) = (phase.scale_size(CALIBRATION_COUNT), Instant::now());
    let query = format!("{} RETURN total", build_computation(calibration_count));
    phase.verify_query(&query, json!([[calibration_count * INNER_COUNT]])).await?;
    let count_per_s = calibration_count as f64 / start.elapsed().as_secs_f64();
    let outer_count = phase.scale_size((count_per_s * duration_s).ceil() as u64);
    let (computation, commit_count) = (build_computation(outer_count), Cell::new(0));
    let add_total = async |id| {
        let query =
            format!("{computation} MATCH (n:{table} {{id: {id}}}) SET n.total = n.total + total");
        add_to_cell(&commit_count, phase.send_query(&query).await?.is_some());
        Ok(())
    };
    phase.run_clients(client_count, add_total).await?;
    let query = format!("MATCH (n:{table}) RETURN sum(n.total)");
    phase.verify_query(&query, json!([[commit_count.get() * outer_count * INNER_COUNT]])).await
}

pub(super) async fn run_read_queries(phase: &Phase) -> Result<()> {
    let row_count = phase.scale_size(500_000);
    let table = create_grouped_table(phase, row_count).await?;
    let aggregate_rows = async |_| {
        // The bound differs between requests, so that no cache of responses answers them.
        let group_count = rand::random_range(1..=row_count / ROWS_PER_GROUP);
        let query = format!(
            "MATCH (n:{table}) WHERE n.group_id < {group_count} RETURN count(DISTINCT n.group_id), count(*)"
        );
        if let Some(rows) = phase.send_query(&query).await? {
            let expected_rows = json!([[group_count, group_count * ROWS_PER_GROUP]]);
            ensure!(rows == expected_rows, "{query} returned {rows}, expected {expected_rows}");
        }
        Ok(())
    };
    phase.run_clients(32, aggregate_rows).await
}
