//! Runs a range of seeds, and prints the violations and how often each event occurred.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::ops::Range;
use std::process::ExitCode;

use clap::Parser;
use tracing::level_filters::LevelFilter;
use zograph_sim::Topology;
use zograph_sim::load::{LoadReport, Scenario, ScenarioName};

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
    /// The branches of each run
    #[arg(long, value_enum, default_value_t)]
    topology: Topology,
    /// The number of threads [default: one per core]
    #[arg(long)]
    threads: Option<NonZero<usize>>,
    /// Logs calls and faults (info), heads too (debug), or every store request too (trace)
    #[arg(long, default_value_t = LevelFilter::OFF)]
    log: LevelFilter,
    #[command(flatten)]
    load: LoadArguments,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Load scenarios")]
struct LoadArguments {
    /// Runs this scenario for each seed, instead of the randomized simulation
    #[arg(long, conflicts_with_all = ["threads", "topology"])]
    scenario: Option<ScenarioName>,
    /// Runs the scenario's control
    #[arg(long, requires = "scenario")]
    control: bool,
    /// Replaces the scenario's number of servers
    #[arg(long, requires = "scenario")]
    servers: Option<NonZero<usize>>,
    /// Replaces the number of rows that requests read; a million take about 115 MiB
    #[arg(long, requires = "scenario", value_parser = clap::value_parser!(u64).range(1_000_000..=200_000_000))]
    items: Option<u64>,
    /// Replaces the cache size of each server
    #[arg(long, requires = "scenario")]
    cache_mib: Option<u32>,
    /// Multiplies the CPU time of all work by this percentage
    #[arg(long, requires = "scenario", default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    cost_percent: u32,
}

impl LoadArguments {
    fn create_scenario(&self) -> Option<Scenario> {
        let mut scenario =
            self.scenario?.create_scenario(self.control, self.servers.map(NonZero::get));
        scenario.item_count = self.items.unwrap_or(scenario.item_count);
        scenario.cache_mib = self.cache_mib.map_or(scenario.cache_mib, u64::from);
        scenario.hardware.cost_percent = scenario.hardware.cost_percent * self.cost_percent / 100;
        Some(scenario)
    }
}

fn print_event_counts(event_counts: &BTreeMap<String, u64>) {
    for (name, event_count) in event_counts {
        println!("{event_count:>12} {name}");
    }
}

/// Returns the number of seeds that failed.
fn run_randomized_seeds(
    seeds: Range<u64>,
    topology: Topology,
    threads: Option<NonZero<usize>>,
) -> usize {
    let thread_count =
        threads.or(std::thread::available_parallelism().ok()).map_or(1, NonZero::get);
    let summary = zograph_sim::run_seeds(seeds, topology, thread_count, |seed, report| {
        if let Some(violation) = report.violations.first() {
            println!("seed {seed} failed: {violation}");
        }
    });
    print_event_counts(&summary.event_counts);
    summary.failures.len()
}

/// Returns whether the run met every limit and gave no wrong answer.
fn run_load_scenario(scenario: &Scenario, seed: u64) -> bool {
    let LoadReport { report, met_limits, missed_limits, timeline } = scenario.run_seed(seed);
    println!("{timeline}");
    print_event_counts(&report.event_counts);
    let findings =
        [("met", &met_limits), ("missed", &missed_limits), ("failed", &report.violations)];
    for (verdict, descriptions) in findings {
        descriptions
            .iter()
            .for_each(|description| println!("seed {seed} {verdict}: {description}"));
    }
    missed_limits.is_empty() && report.violations.is_empty()
}

fn main() -> ExitCode {
    let Arguments { seed, count, topology, threads, log, load } = Arguments::parse();
    tracing_subscriber::fmt()
        .with_max_level(log)
        .without_time()
        .with_target(false)
        .with_ansi(false)
        .init();
    let seeds = seed..seed.saturating_add(count);
    let failure_count = match load.create_scenario() {
        Some(scenario) => seeds.filter(|&seed| !run_load_scenario(&scenario, seed)).count(),
        None => run_randomized_seeds(seeds, topology, threads),
    };
    println!("{failure_count} of {count} seeds failed");
    ExitCode::from(u8::from(failure_count > 0))
}
