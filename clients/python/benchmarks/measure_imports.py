"""Measures per-file SCIP imports at a fixed rate, beside small commits and one large import.

It imports OLD, then keeps switching each file between its documents in NEW and in OLD. At the end
it imports NEW, and checks that the graph equals a fresh import. The servers need an empty database.
"""

import argparse
import base64
import io
import itertools
import time
import urllib.error
import urllib.request
import uuid
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import msgspec

import zograph
from zograph import mutations

OWNED_TABLES = ("Defines", "References", "Calls", "Uses", "Contains", "Implements")
REFUSALS: list[str] = []


def read_varint(stream: io.BytesIO) -> int:
    value = 0
    for shift in itertools.count(0, 7):
        byte = stream.read(1)[0]
        value |= (byte & 127) << shift
        if byte < 128:
            break
    return value


def iterate_fields(message: bytes) -> Iterator[tuple[int, bytes, bytes]]:
    """Yields the number, the content and the encoding of each Protocol Buffers field."""
    stream = io.BytesIO(message)
    while (start := stream.tell()) < len(message):
        tag, value = read_varint(stream), read_varint(stream)
        content = stream.read(value) if tag & 7 == 2 else b""
        yield tag >> 3, content, message[start : stream.tell()]


def split_index(path: Path) -> dict[bytes, bytes]:
    """Returns an index of each single document, by its path."""
    fields = list(iterate_fields(path.read_bytes()))
    metadata = next(encoded for number, _, encoded in fields if number == 1)
    return {
        next(name for number, name, _ in iterate_fields(document) if number == 1): metadata
        + encoded
        for number, document, encoded in fields
        if number == 2
    }


def send_write(server_url: str, path: str, fields: dict[str, Any]) -> Any:
    """Sends a write until it is not throttled. One `zograph.Client` cannot keep the rate."""
    body = msgspec.json.encode({**fields, "write_id": uuid.uuid4().hex})
    while True:
        try:
            with urllib.request.urlopen(server_url + path, body) as response:
                return msgspec.json.decode(response.read())
        except urllib.error.HTTPError as error:
            if error.code != 429:
                raise
            REFUSALS.append(f"{path}: {error.read()[:120]!r}")
            time.sleep(float(error.headers["Retry-After"]))


def run_at_rate(name: str, rate: float, duration_s: float, send: Callable[[int], int]) -> None:
    """Calls `send`, which returns its changed rows. A latency includes the wait for a thread."""
    start = time.monotonic()

    def measure_call(index: int) -> tuple[float, int]:
        row_count = send(index)
        return (time.monotonic() - start - index / rate) * 1000, row_count

    with ThreadPoolExecutor(256) as pool:
        calls = []
        for index in range(int(rate * duration_s)):
            time.sleep(max(0, start + index / rate - time.monotonic()))
            calls.append(pool.submit(measure_call, index))
    latencies, row_counts = zip(*sorted(call.result() for call in calls), strict=True)
    p50, p99 = (latencies[int(len(calls) * fraction)] for fraction in (0.5, 0.99))
    mean_row_count = sum(row_counts) / len(calls)
    print(
        f"{name}: {rate}/s, p50 {p50:.0f} ms, p99 {p99:.0f} ms, {mean_row_count:.0f} changed rows"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("old", type=Path)
    parser.add_argument("new", type=Path)
    parser.add_argument("--server", action="append", required=True)
    parser.add_argument("--rate", type=float, default=200, help="files a second")
    parser.add_argument("--duration-s", type=float, default=20)
    parser.add_argument("--min-bytes", type=int, default=0, help="skips smaller documents")
    parser.add_argument("--copy-count", type=int, default=1, help="repositories of the index")
    parser.add_argument("--large-import", action="store_true", help="imports NEW meanwhile")
    arguments = parser.parse_args()
    client = zograph.Client(arguments.server)
    versions = [split_index(arguments.new), split_index(arguments.old)]
    paths = [path for path, index in versions[0].items() if len(index) >= arguments.min_bytes]
    paths = [path for path in paths if path in versions[1]]
    client.create_branch("fresh", source="main")
    repositories = [f"r{index}" for index in range(arguments.copy_count)]
    files = [(repository, path) for repository in repositories for path in paths]
    for repository in repositories:
        client.load_scip(arguments.old, repository=repository)
    client.commit([mutations.create_node_table("Small", {"id": "int64"}, primary_key="id")])

    contents = [{path: base64.b64encode(it[path]).decode() for path in paths} for it in versions]

    def import_file(index: int) -> int:
        repository, path = files[index % len(files)]
        inputs = [{"name": "index", "content": contents[index // len(files) % 2][path]}]
        fields = {"scip": {"repository": repository}, "inputs": inputs}
        receipt = send_write(arguments.server[index % len(arguments.server)], "/v1/loads", fields)
        return sum(table["row_count"] + table["deleted_row_count"] for table in receipt["tables"])

    def commit_row(index: int) -> int:
        fields = {"mutations": [mutations.upsert_row("Small", {"id": index})]}
        send_write(arguments.server[index % len(arguments.server)], "/v1/commit", fields)
        return 1

    def import_all() -> None:
        time.sleep(arguments.duration_s / 4)
        start = time.monotonic()
        result = client.load_scip(arguments.new, repository=repositories[0], prune=True)
        print(
            f"large import: {time.monotonic() - start:.1f} s, {result.kept_file_count} files kept"
        )

    run_at_rate("small commits alone", 50, 5, commit_row)
    with ThreadPoolExecutor() as pool:
        tasks = [
            pool.submit(
                run_at_rate,
                f"{len(files)} files",
                arguments.rate,
                arguments.duration_s,
                import_file,
            ),
            pool.submit(run_at_rate, "small commits", 50, arguments.duration_s, commit_row),
            *([pool.submit(import_all)] if arguments.large_import else []),
        ]
    for task in tasks:
        task.result()
    print(f"{len(REFUSALS)} throttled attempts", *Counter(REFUSALS).most_common(2))
    for branch, repository in itertools.product(("main", "fresh"), repositories):
        client.load_scip(arguments.new, repository=repository, prune=True, branch=branch)
    for table in ("File", *OWNED_TABLES):
        rows, expected = (list(client.iterate_rows(table, branch=it)) for it in ("main", "fresh"))
        if rows != expected:
            raise SystemExit(f"table {table} differs from a fresh import")
    print("the graph equals a fresh import")


if __name__ == "__main__":
    main()
