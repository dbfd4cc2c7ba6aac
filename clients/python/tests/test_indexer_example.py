"""Runs `examples/indexer.py` over two releases while servers and indexers are killed.

`ZOGRAPH_INDEXER_RELEASES` may name the directories of two real releases, separated by a colon.
"""

import os
import random
import subprocess
import sys
from contextlib import ExitStack
from pathlib import Path

import pytest

import zograph
from support import EXECUTABLE, REPOSITORY

INDEXER = REPOSITORY / "clients/python/examples/indexer.py"
REAL_RELEASES = os.environ.get("ZOGRAPH_INDEXER_RELEASES")
SERVER_COUNT = 3


def write_releases(output_directory, generator):
    """Each file is added, deleted, changed, unchanged or invalid in the second release."""

    def generate_source():
        pairs = [generator.choices(range(40), k=2) for _ in range(generator.randrange(12))]
        return "".join(f"def f{caller}():\n    f{callee}()\n" for caller, callee in pairs)

    directories = [output_directory / "old", output_directory / "new"]
    for index in range(250):
        old, new = generate_source(), generate_source()
        sources = [(None, new), (old, None), (old, new), (old, old), (old, "def (")][index % 5]
        for directory, source in zip(directories, sources, strict=True):
            directory.mkdir(exist_ok=True)
            if source is not None:
                (directory / f"é {index}.py").write_text(source)
    return directories


def list_paths(directory):
    return {str(path.relative_to(directory)) for path in directory.rglob("*.py")}


def read_graph(client):
    """The graph without deleted files, and without the functions that no file mentions any more."""
    graph = {table: list(client.iterate_rows(table)) for table in ("Defines", "Calls")}
    graph["File"] = [row["path"] for row in client.iterate_rows("File") if not row["is_deleted"]]
    return graph


class Processes(ExitStack):
    """An emulator, servers that restart on their own ports, and indexers."""

    def start_process(self, command, **options):
        process = self.enter_context(subprocess.Popen(command, text=True, **options))
        self.callback(process.kill)
        return process

    def start_listener(self, *arguments, address="127.0.0.1:0"):
        command = [EXECUTABLE, *arguments, "--listen", address]
        process = self.start_process(command, stdout=subprocess.PIPE)
        return process, process.stdout.readline().split()[-1]

    def start_server(self, prefix, url="127.0.0.1:0"):
        arguments = ["serve", "--store", f"s3://zograph/{prefix}"]
        return self.start_listener(*arguments, address=url.removeprefix("http://"))

    def start_indexer(self, urls, directory, generation, paths):
        command = [sys.executable, INDEXER, directory, str(generation)]
        environment = {**os.environ, "ZOGRAPH_SERVER": ",".join(urls)}
        indexer = self.start_process(command, stdin=subprocess.PIPE, env=environment)
        with indexer.stdin:
            indexer.stdin.write("\n".join(paths))
        return indexer


@pytest.fixture
def processes(monkeypatch):
    with Processes() as processes:
        _, endpoint = processes.start_listener("emulator", "--profile", "s3")
        variables = {"ENDPOINT_URL": endpoint, "ALLOW_HTTP": "true", "REGION": "us-east-1"}
        for name, value in {**variables, "ACCESS_KEY_ID": "x", "SECRET_ACCESS_KEY": "x"}.items():
            monkeypatch.setenv(f"AWS_{name}", value)
        yield processes


def test_the_example_has_under_100_lines():
    assert len(INDEXER.read_text().splitlines()) < 100


def test_the_graph_equals_a_fresh_import_after_duplicates_reordering_and_kills(processes, tmp_path):
    generator = random.Random(1)
    old, new = (
        map(Path, REAL_RELEASES.split(":"))
        if REAL_RELEASES
        else write_releases(tmp_path, generator)
    )
    old_paths, new_paths = list_paths(old), list_paths(new)
    servers = [processes.start_server("incremental") for _ in range(SERVER_COUNT)]
    urls = [url for _, url in servers]
    client = processes.enter_context(zograph.Client(urls))

    def start_run(run):
        directory, generation, paths = run
        paths = generator.sample(sorted(paths), len(paths))
        return processes.start_indexer(urls, directory, generation, paths)

    # Both generations run at once, and each twice.
    runs = [(old, 1, old_paths), (new, 2, old_paths | new_paths)] * 2
    indexers, kill_count, next_kill_version = [start_run(run) for run in runs], 0, 0
    while any(indexer.poll() is None for indexer in indexers):
        client.get_changes(after_version=(version := client.get_version()), wait_s=1, limit=1)
        if version >= next_kill_version:
            next_kill_version, kill_count = version + len(new_paths) // 8, kill_count + 1
            server_index, run_index = kill_count % SERVER_COUNT, kill_count % len(runs)
            for process in servers[server_index][0], indexers[run_index]:
                process.kill()
                process.wait()
            indexers[run_index] = start_run(runs[run_index])
            servers[server_index] = processes.start_server("incremental", urls[server_index])
    assert [indexer.returncode for indexer in indexers] == [0] * len(runs)
    assert kill_count >= 2

    # A late run of the first generation changes nothing, and restores no deleted file.
    version = client.get_version()
    assert start_run(runs[0]).wait() == 0
    assert client.get_version() == version
    commits = [commit.metadata["path"] for commit in client.iterate_log() if commit.metadata]
    assert len(old_paths | new_paths) < len(commits) <= len(old_paths) + len(old_paths | new_paths)

    _, fresh_url = processes.start_server("fresh")
    assert processes.start_indexer([fresh_url], new, 1, new_paths).wait() == 0
    expected = read_graph(processes.enter_context(zograph.Client(fresh_url)))
    assert set(expected["File"]) == new_paths
    assert expected["Calls"]
    assert read_graph(client) == expected
    assert client.wait_for_job(client.start_verification()).result["problems"] == []
    row_counts = {table: len(rows) for table, rows in expected.items()}
    print(f"{kill_count} kills, {len(commits)} commits, rows: {row_counts}")
