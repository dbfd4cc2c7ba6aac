//! Runs the emulator alone, with the options of `zograph emulator`.

use clap::Parser;
use zograph_emulator::EmulatorArguments;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    emulator: EmulatorArguments,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    zograph_emulator::run(Arguments::parse().emulator).await
}
