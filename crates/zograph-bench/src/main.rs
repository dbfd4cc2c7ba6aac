//! The `zograph-bench` executable.

use std::num::NonZeroUsize;
use std::process::ExitCode;

use anyhow::{Result, bail};
use clap::Parser;
use zograph_bench::Arguments;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> Result<ExitCode> {
    zograph_emulator::reserve_file_descriptors()?;
    let arguments = Arguments::parse();
    let prints_json = arguments.json;
    let default_thread_count = std::thread::available_parallelism()?.get().min(8);
    let runtime = tokio::runtime::Builder::new_multi_thread()
        .worker_threads(arguments.generator_threads.map_or(default_thread_count, NonZeroUsize::get))
        .enable_all()
        .build()?;
    let report = runtime.block_on(async {
        tokio::select! {
            result = arguments.run() => result,
            _ = tokio::signal::ctrl_c() => bail!("interrupted"),
        }
    })?;
    if prints_json {
        println!("{}", report.to_json());
    } else {
        println!("{report}");
    }
    Ok(if report.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
