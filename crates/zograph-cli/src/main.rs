//! The `zograph` binary.

mod block_reuse;

#[global_allocator]
static ALLOCATOR: block_reuse::ReusingAllocator = block_reuse::ReusingAllocator;

fn main() -> std::process::ExitCode {
    zograph_cli::run_command_line()
}
