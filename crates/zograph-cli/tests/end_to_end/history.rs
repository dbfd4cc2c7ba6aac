//! Short runs of the history checker and of a benchmark, on real processes.

use clap::Parser;
use zograph_bench::{Arguments, Report};

/// Runs `zograph-bench` with `arguments`, and requires that it finds no violation.
async fn run_benchmark(arguments: &str) -> Report {
    let mut command_line = vec!["zograph-bench".to_owned()];
    let common = "--servers 3 --server-threads 2 --profile s3-express --zograph";
    command_line.extend(arguments.split(' ').chain(common.split(' ')).map(str::to_owned));
    command_line.push(env!("CARGO_BIN_EXE_zograph").to_owned());
    if let Ok(endpoint) = std::env::var("ZOGRAPH_TEST_S3_ENDPOINT") {
        command_line.extend(["--store-endpoint".to_owned(), endpoint]);
    }
    let report = Arguments::parse_from(command_line).run().await.unwrap();
    assert!(report.violations.is_empty(), "{report}");
    report
}

#[track_caller]
fn assert_occurred(report: &Report, figure_names: &[&str]) {
    for name in figure_names {
        assert!(report.get_number(name) > Some(0.0), "expected {name} above 0 in\n{report}");
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_under_faults() {
    let report = run_benchmark("check --duration 10 --clients 12 --seed 1").await;
    assert_occurred(&report, &["faults", "checked_commit_ok", "checked_latest_read_ok"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn promises_hold_under_faults_without_peer_connections() {
    let report = run_benchmark("check --duration 10 --clients 12 --seed 2 --store-only").await;
    assert_occurred(&report, &["faults", "checked_commit_ok", "checked_latest_read_ok"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn acknowledged_commits_survive_the_loss_of_every_server() {
    let report = run_benchmark(
        "commits --duration 2 --warm-up 0 --read-rate 100 --scale 0.00002 --seed 3 --restart",
    )
    .await;
    assert_occurred(&report, &["commits_per_s", "verified_reads", "verified_rows"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn answers_are_right_beside_every_neighbour() {
    let report = run_benchmark(
        "neighbours --duration 0.5 --size-percent 1 --file-rate 10 --scale 0.00002 --seed 4",
    )
    .await;
    let figure_names = [
        "large_commits_neighbour_successes_per_s",
        "queue_neighbour_successes_per_s",
        "scanning_write_committed_scans",
        "guarded_row_max_wins",
        "verified_rows",
    ];
    assert_occurred(&report, &figure_names);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn feeds_merges_and_collections_are_right_on_new_servers() {
    let (feed, merge, maintenance) = tokio::join!(
        run_benchmark("feed --rows 50 --sequential-commits 30 --concurrent-commits 300 --limit 70"),
        run_benchmark("merge --rows 6000 --kind edges"),
        run_benchmark("maintenance --branches 6 --rows 50"),
    );
    assert_occurred(&feed, &["row_history_s", "concurrent_feed_commits_per_s"]);
    assert_occurred(&merge, &["diff_s", "merge_s"]);
    assert_occurred(&maintenance, &["verify_s", "expiring_gc_s"]);
}
