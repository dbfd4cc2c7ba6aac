"""Measures the slowest call while one of three servers is frozen with SIGSTOP.

Usage: measure_freeze.py PATH_OF_ZOGRAPH THREAD_COUNT
"""

import os
import re
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import zograph
from zograph import mutations

PHASE_S = 2.0


def run_calls(client: zograph.Client, thread_index: int) -> tuple[int, float, float]:
    """Returns the number of commits, and the durations of the slowest commit and read."""
    count, commit_s, read_s, deadline = 0, 0.0, 0.0, time.monotonic() + 2 * PHASE_S
    while (start_time := time.monotonic()) < deadline:
        client.commit([mutations.update_row("Counter", {"id": thread_index}, increment={"n": 1})])
        commit_time = time.monotonic()
        client.get_row("Counter", {"id": thread_index})
        commit_s = max(commit_s, commit_time - start_time)
        count, read_s = count + 1, max(read_s, time.monotonic() - commit_time)
    return count, commit_s, read_s


def measure_freezes(urls: list[str], pids: list[int], thread_count: int) -> None:
    with zograph.Client(urls) as client, ThreadPoolExecutor(thread_count) as executor:
        table = mutations.create_node_table(
            "Counter", {"id": "int64", "n": "int64"}, primary_key="id"
        )
        rows = [mutations.insert_row("Counter", {"id": i, "n": 0}) for i in range(thread_count)]
        client.commit([table, *rows])
        total_count = 0
        # A server that was the committer in its first round no longer is in its second.
        for index, pid in [item for item in enumerate(pids) for _ in range(2)]:
            futures = [executor.submit(run_calls, client, i) for i in range(thread_count)]
            time.sleep(PHASE_S)
            os.kill(pid, signal.SIGSTOP)
            try:
                counts, commits_s, reads_s = zip(*(it.result() for it in futures), strict=True)
            finally:
                os.kill(pid, signal.SIGCONT)
            total_count += sum(counts)
            print(
                f"server {index} frozen: {sum(counts)} commits, slowest commit "
                f"{max(commits_s):.2f} s, slowest read {max(reads_s):.2f} s"
            )
        time.sleep(PHASE_S)
        assert sum(row["n"] for row in client.iterate_rows("Counter")) == total_count


def main() -> None:
    command = [sys.argv[1], "dev", "--listen", "127.0.0.1:0", "--servers", "3", "--profile", "s3"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as cluster:
        try:
            assert cluster.stdout is not None
            text = "".join(cluster.stdout.readline() for _ in range(4))
            pids = [int(pid) for pid in re.findall(r"pid (\d+)", text)]
            measure_freezes(re.findall(r"http://\S+", text)[1:], pids, int(sys.argv[2]))
        finally:
            cluster.terminate()


if __name__ == "__main__":
    main()
