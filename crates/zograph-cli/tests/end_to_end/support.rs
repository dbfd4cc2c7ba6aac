//! Clusters and commands for the tests.

use std::process::Stdio;
use std::time::Duration;

use serde_json::{Value, json};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;
use zograph_cli::cluster::{Cluster, ClusterOptions, StoreLocation, create_isolated_command};

pub(crate) const EXECUTABLE: &str = env!("CARGO_BIN_EXE_zograph");

/// Returns the options of a cluster on the emulator, or on a new prefix of the test S3 server.
pub(crate) fn build_cluster_options(server_count: usize) -> ClusterOptions {
    let mut options = ClusterOptions::new(EXECUTABLE, server_count);
    options.external_store = std::env::var("ZOGRAPH_TEST_S3_ENDPOINT").ok().map(|endpoint| {
        let [key_id, secret_key] = ["AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"]
            .map(|name| std::env::var(name).unwrap_or("minioadmin".to_owned()));
        let prefix = format!("test-{:016x}", rand::random::<u64>());
        let mut location = StoreLocation::on_endpoint(&endpoint, &prefix, &key_id, &secret_key);
        for option in ["ALLOW_UNSAFE_IF_MATCH", "ALLOW_NON_ATOMIC_PUTS"] {
            if let Ok(value) = std::env::var(format!("ZOGRAPH_{option}")) {
                let names = [format!("ZOGRAPH_{option}"), format!("ZOGRAPH_DESTINATION_{option}")];
                location.variables.extend(names.map(|name| (name, value.clone())));
            }
        }
        location
    });
    options
}

pub(crate) async fn start_cluster(server_count: usize) -> Cluster {
    Cluster::start(build_cluster_options(server_count)).await.unwrap()
}

/// Returns `zograph ARGUMENTS` with no settings from the environment.
pub(crate) fn create_command(arguments: &[&str]) -> Command {
    let mut command = create_isolated_command(EXECUTABLE);
    command.env("ZOGRAPH_THREADS", "2").args(arguments);
    command
}

#[derive(Debug)]
pub(crate) struct Outcome {
    pub(crate) exit_code: Option<i32>,
    pub(crate) stdout: String,
    pub(crate) stderr: String,
}

/// Runs `command` to its end with `input` on stdin.
pub(crate) async fn run_command(command: &mut Command, input: &str) -> Outcome {
    command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().unwrap();
    // A command that fails early does not read its input.
    let _ = child.stdin.take().unwrap().write_all(input.as_bytes()).await;
    let output = child.wait_with_output().await.unwrap();
    let [stdout, stderr] =
        [output.stdout, output.stderr].map(|bytes| String::from_utf8(bytes).unwrap());
    Outcome { exit_code: output.status.code(), stdout, stderr }
}

impl Outcome {
    #[track_caller]
    pub(crate) fn into_text(self) -> String {
        assert_eq!(self.exit_code, Some(0), "{self:?}");
        self.stdout
    }

    #[track_caller]
    pub(crate) fn into_json(self) -> Value {
        serde_json::from_str(&self.into_text()).unwrap()
    }

    /// Asserts `exit_code`, an empty stdout and `fragment` on stderr.
    #[track_caller]
    pub(crate) fn assert_failure(&self, exit_code: i32, fragment: &str) {
        assert_eq!((self.exit_code, self.stdout.as_str()), (Some(exit_code), ""), "{self:?}");
        assert!(self.stderr.contains(fragment), "{self:?}");
    }
}

/// Returns the mutations that create the table `Counter` with the row `a` at zero.
pub(crate) fn build_counter_table() -> Value {
    json!([
        {"op": "create_table", "table": "Counter", "kind": "node", "primary_key": "name",
            "columns": [{"name": "name", "type": "string"}, {"name": "value", "type": "int64"}]},
        {"op": "insert", "table": "Counter", "row": {"name": "a", "value": 0}},
    ])
}

/// Returns the mutations that add one to the counter `a`.
pub(crate) fn build_increment() -> Value {
    json!([{"op": "update", "table": "Counter", "key": {"name": "a"}, "increment": {"value": 1}}])
}

/// Polls `condition`. The limit only ends a failing test.
pub(crate) async fn wait_until(condition: impl AsyncFn() -> bool) {
    let start_time = tokio::time::Instant::now();
    while !condition().await {
        assert!(start_time.elapsed() < Duration::from_secs(120), "the condition never held");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
}
