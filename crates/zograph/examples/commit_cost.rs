//! Measures the CPU time of each stage of a small commit, on one core and with cached rows.
//!
//! Run it with `cargo run --release -p zograph --example commit_cost`.
#![allow(clippy::disallowed_methods)]

use std::{error::Error, hint::black_box, time::Instant};

use serde_json::{Value as Json, from_value, json};
use zograph::{CommitRequest, Database, NodeOptions, PayloadEvaluator, Runtime, Store};
use zograph_commit::{Evaluator, Transaction};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SYMBOL_COUNT: u64 = 50_000;
const REQUEST_COUNT: usize = 1_000;
const ROUND_COUNT: usize = 100;

fn format_symbol(index: u64) -> String {
    format!(
        "scip-python python package-{:03} `project.application.module_{index:06}`/ClassName#method_name().",
        index % 100
    )
}

fn upsert_symbol(index: u64) -> Json {
    json!({"op": "upsert", "table": "Symbol", "row": {"id": format_symbol(index), "name": "method_name", "line": index}})
}

/// Creates 70 tables, of which the commits use three.
fn create_tables() -> Vec<Json> {
    let node_names =
        ["Symbol".to_owned()].into_iter().chain((0..23).map(|index| format!("Node{index}")));
    let edge_names = ["Calls", "Reads"]
        .map(str::to_owned)
        .into_iter()
        .chain((0..44).map(|index| format!("Edge{index}")));
    let column = |name, column_type| json!({"name": name, "type": column_type});
    let nodes = node_names.map(|table| {
        json!({"op": "create_table", "table": table, "kind": "node", "primary_key": "id",
            "columns": [column("id", "string"), column("name", "string"), column("line", "int64")]})
    });
    let edges = edge_names.map(|table| {
        json!({"op": "create_table", "table": table, "kind": "edge", "from": "Symbol", "to": "Symbol",
            "key_columns": ["ordinal"], "columns": [column("ordinal", "int64"), column("line", "int64")]})
    });
    nodes.chain(edges).collect()
}

/// Upserts 4 nodes, and 6 edges from them to existing nodes.
fn generate_body(random: &Runtime) -> String {
    let choose_symbol = || random.generate_u64() % SYMBOL_COUNT;
    let sources = [(); 4].map(|()| choose_symbol());
    let edges = (0..6).map(|index| {
        let row = json!({"from": format_symbol(sources[index % 4]), "to": format_symbol(choose_symbol()), "ordinal": index, "line": 7});
        json!({"op": "upsert", "table": if index < 3 { "Calls" } else { "Reads" }, "row": row})
    });
    let mutations: Json = sources.map(upsert_symbol).into_iter().chain(edges).collect();
    json!({"write_id": "0123456789abcdef0123456789abcdef", "mutations": mutations}).to_string()
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<(), Box<dyn Error>> {
    let database =
        Database::from_store(Store::in_memory(Runtime::system()), NodeOptions::default()).await?;
    let mutations: Json =
        create_tables().into_iter().chain((0..SYMBOL_COUNT).map(upsert_symbol)).collect();
    database.commit(from_value(json!({"mutations": mutations}))?).await?;
    let branch = database.node().get_branch("main")?;
    branch.checkpoint().await?;
    let snapshot = branch.get_exact_snapshot(None).await?;
    let random = Runtime::seeded(1);
    let bodies: Vec<_> = (0..REQUEST_COUNT).map(|_| generate_body(&random)).collect();
    let (mut rounds, mut payload_bytes) = ([const { Vec::new() }; 3], 0);
    for _ in 0..ROUND_COUNT {
        let mut totals = [0.0; 3];
        for body in &bodies {
            let start = Instant::now();
            let request: CommitRequest = serde_json::from_str(body)?;
            let parsed = Instant::now();
            let payload = request.into_payload()?;
            black_box(blake3::hash(&payload));
            let encoded = Instant::now();
            PayloadEvaluator.evaluate(&payload, &mut Transaction::new(snapshot.clone())).await?;
            let durations = [parsed - start, encoded - parsed, encoded.elapsed()];
            totals
                .iter_mut()
                .zip(durations)
                .for_each(|(total, duration)| *total += duration.as_secs_f64());
            payload_bytes = payload.len();
        }
        rounds
            .iter_mut()
            .zip(totals)
            .for_each(|(stage, total)| stage.push(total * 1e6 / REQUEST_COUNT as f64));
    }
    println!(
        "JSON {} bytes, payload {payload_bytes} bytes; microseconds per commit:",
        bodies[0].len()
    );
    for (stage, mut times) in ["parse", "encode and digest", "evaluate"].into_iter().zip(rounds) {
        times.sort_by(f64::total_cmp);
        println!("{stage:>18}: best round {:.1}, median {:.1}", times[0], times[ROUND_COUNT / 2]);
    }
    Ok(())
}
