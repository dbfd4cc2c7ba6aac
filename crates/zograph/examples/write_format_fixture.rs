//! Writes the fixture of a new format version. An existing fixture must never be rewritten.
//!
//! `cargo run -p zograph --example write_format_fixture -- crates/zograph/tests/fixtures/format-2`

#![allow(clippy::unwrap_used)]

#[path = "../tests/format/calls.rs"]
mod calls;
#[path = "../tests/format/workload.rs"]
mod workload;

use std::error::Error;
use std::fs;
use std::path::PathBuf;

#[tokio::main(flavor = "current_thread", start_paused = true)]
async fn main() -> Result<(), Box<dyn Error>> {
    let output_directory = std::env::args_os().nth(1).map(PathBuf::from);
    let output_directory = output_directory.ok_or("expected the path of a new directory")?;
    fs::create_dir(&output_directory)?;
    let (objects, calls) = workload::build_database().await;
    for (key, content) in objects {
        let path = output_directory.join("store").join(key);
        fs::create_dir_all(path.parent().ok_or("the key has no parent")?)?;
        fs::write(path, content)?;
    }
    let lines: String = calls.iter().map(|call| format!("{}\n", serde_json::json!(call))).collect();
    Ok(fs::write(output_directory.join("calls.jsonl"), lines)?)
}
