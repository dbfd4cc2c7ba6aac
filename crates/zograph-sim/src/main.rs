//! Runs a range of seeds, and prints the violations and how often each event occurred.

use std::num::NonZero;
use std::process::ExitCode;

use clap::Parser;
use tracing::level_filters::LevelFilter;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Simulates zograph under random faults. A seed reproduces its run exactly on the same code.
#[derive(Parser)]
struct Arguments {
    /// The first seed
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of consecutive seeds
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// The number of threads [default: one per core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Logs calls and faults (info), heads too (debug), or every store request too (trace)
    #[arg(long, default_value_t = LevelFilter::OFF)]
    log: LevelFilter,
}

fn main() -> ExitCode {
    let Arguments { seed, count, threads, log } = Arguments::parse();
    tracing_subscriber::fmt()
        .with_max_level(log)
        .without_time()
        .with_target(false)
        .with_ansi(false)
        .init();
    let thread_count =
        threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let seeds = seed..seed.saturating_add(count);
    let summary = zograph_sim::run_seeds(seeds, thread_count, |seed, report| {
        if let Some(violation) = report.violations.first() {
            println!("seed {seed} failed: {violation}");
        }
    });
    for (name, event_count) in &summary.event_counts {
        println!("{event_count:>12} {name}");
    }
    let failure_count = summary.failures.len();
    println!("{failure_count} of {count} seeds failed");
    ExitCode::from(u8::from(failure_count > 0))
}
