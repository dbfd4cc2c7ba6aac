"""Runs the benchmarks of 400 servers on a saved graph, and prints one line of figures for each.

Further options go to `zograph-bench commits`. It needs Linux.
"""

import argparse
import json
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

CASES = {
    "commits": "",
    "small-100": "--rate 100 --read-rate 2000",
    "small-1000": "--rate 1000 --read-rate 2000",
    "small-3000": "--rate 3000 --read-rate 2000",
    "indexer-100": "--kind indexer --rate 100 --read-rate 2000",
    "indexer-1000": "--kind indexer --rate 1000 --read-rate 2000",
    "indexer-3000": "--kind indexer --rate 3000 --read-rate 2000",
    "queries": "--query-rate 2000",
    "small-queries": "--query-rate 2000 --query-classes lookup,outline,traversal",
    "feed": "--feed-subscribers 100",
    "forks": "--fork-rate 10 --think-time 2 --query-classes lookup,outline,traversal",
}
COMMON_ARGUMENTS = "--json --retry-timeout 15 --verify-row-limit 100000"
FIGURES = {
    "rate": ["commits_per_s"],
    "ms": ["commit_p50_ms", "commit_p99_ms"],
    "failed": ["commit_failures"],
    "conflicts": ["commit_conflicts"],
    "p99s": ["timeline_p99_ms"],
    "refused": ["timeline_refusals"],
    "steady": ["steady_after_s"],
    **{
        name: [f"{name}_p50_ms", f"{name}_p99_ms"]
        for name in [
            *["read", "lookup", "outline", "traversal", "aggregation", "feed"],
            *["fork", "fork_query", "fork_commit", "merge_from_main", "merge_into_main"],
        ]
    },
    "takeovers": ["committer_changes"],
    "block_gets/requests": ["store_block_gets_per_commit", "store_requests_per_commit"],
    "overdue": ["store_overdue_responses_per_commit"],
    "lag": ["commit_generator_lag_p99_ms"],
    "cores": ["committer_cores", "server_total_cores", "emulator_cores"],
    "busiest": ["busiest_servers_cores"],
    "mib": ["server_median_peak_mib", "server_max_peak_mib"],
    "refusals": ["refusal_cause_1"],
}
MIN_AVAILABLE_KIB = 4 << 20


def read_available_kib() -> int:
    return int(Path("/proc/meminfo").read_text().split("MemAvailable:")[1].split()[0])


def run_benchmark(command: list[str], timeout_s: float) -> dict[str, object]:
    """Returns the report of `command`. Overloaded servers can exhaust the machine's memory."""
    deadline = time.monotonic() + timeout_s
    pipe, environment = subprocess.PIPE, os.environ | {"RUST_LIB_BACKTRACE": "0"}
    with subprocess.Popen(command, stdout=pipe, stderr=pipe, text=True, env=environment) as process:
        while time.monotonic() < deadline and read_available_kib() > MIN_AVAILABLE_KIB:
            try:
                output, errors = process.communicate(timeout=0.2)
            except subprocess.TimeoutExpired:
                continue
            if not output:
                raise RuntimeError(errors[-300:])
            return dict(json.loads(output))
        cause = "out of memory" if time.monotonic() < deadline else "timeout"
        process.send_signal(signal.SIGINT)
        raise RuntimeError(f"{cause}: {process.communicate()[1].splitlines()[-2:]}")


def format_value(value: object) -> str:
    if isinstance(value, float):
        return f"{value:.0f}" if value >= 100 else f"{value:.3g}"
    return str(value)


def format_report(report: dict[str, object]) -> str:
    figures = FIGURES | {"metrics": sorted(name for name in report if name.startswith("metric_"))}
    return " ".join(
        f"{label}={'/'.join(format_value(report[name]) for name in names)}"
        for label, names in figures.items()
        if names and all(name in report for name in names)
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--bench", default="target/release/zograph-bench")
    parser.add_argument("--dataset-dir", required=True, help="written by `zograph-bench populate`")
    parser.add_argument("--servers", default="400")
    parser.add_argument("--warm-up", default="10")
    parser.add_argument("--duration", default="20")
    parser.add_argument("--timeout", type=float, default=200, help="seconds for each case")
    options, further_arguments = parser.parse_known_args()
    command = [options.bench, "commits", *COMMON_ARGUMENTS.split(), *further_arguments]
    command += ["--dataset-dir", options.dataset_dir, "--servers", options.servers]
    command += ["--warm-up", options.warm_up, "--duration", options.duration]
    exit_status = 0
    for case in options.cases:
        start = time.monotonic()
        try:
            report = run_benchmark(command + CASES[case].split(), options.timeout)
            print(case, f"{time.monotonic() - start:.0f}s", format_report(report), flush=True)
            if report["violations"]:
                raise RuntimeError(f"VIOLATIONS {str(report['violations'])[:300]}")
        except RuntimeError as error:
            print(case, f"failed after {time.monotonic() - start:.0f}s:", error, flush=True)
            exit_status = 1
    return exit_status


if __name__ == "__main__":
    sys.exit(main())
