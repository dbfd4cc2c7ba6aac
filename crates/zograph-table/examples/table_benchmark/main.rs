//! Measures the table layer on an in-memory store without latency, and checks every answer.
//!
//! `cargo run --release -p zograph-table --example table_benchmark -- --help`
#![allow(clippy::disallowed_methods, reason = "the benchmark never runs in the simulator")]

mod dataset;
mod memtable;
mod runs;

use clap::Parser;
use zograph_table::TableOptions;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
enum Command {
    /// Inserts with and without concurrent readers, beside locked standard maps.
    Memtable,
    /// Writing, merging, scanning and warm lookups, on one core.
    Runs {
        #[arg(long, default_value_t = TableOptions::default().block_rows)]
        block_rows: usize,
        #[arg(long, default_value_t = TableOptions::default().row_cache_percent)]
        row_cache_percent: u8,
    },
    /// Store requests per read under Zipf keys, for several block sizes and cache divisions.
    Cache {
        #[arg(long, default_value_t = 60)]
        million_rows: u64,
    },
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    match Command::parse() {
        Command::Memtable => memtable::measure_memtable(),
        Command::Runs { block_rows, row_cache_percent } => {
            let options = TableOptions { block_rows, row_cache_percent, ..TableOptions::default() };
            runs::measure_runs(options).await
        }
        Command::Cache { million_rows } => runs::measure_cache(million_rows * 1_000_000).await,
    }
}

/// Prints the wall time per operation since `start`.
fn print_rate(name: &str, start: std::time::Instant, operation_count: u64) {
    let nanoseconds = start.elapsed().as_nanos() as f64 / operation_count as f64;
    println!("{name:<44} {nanoseconds:>9.0} ns {:>8.3} M/s", 1e3 / nanoseconds);
}
