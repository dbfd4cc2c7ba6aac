"""Times the client against plain HTTP, alternately, on a scratch branch of a running server.

    zograph dev --servers 1 --profile none
    python clients/python/benchmarks/measure_overhead.py http://127.0.0.1:7400

Plain HTTP sends bodies that are already encoded through `http.client`, and parses no response but
that of a load. CPU is this process's.
"""

import asyncio
import http.client
import itertools
import json
import sys
import tempfile
import time
import uuid
from collections.abc import Callable
from pathlib import Path
from urllib.parse import urlsplit

import pyarrow as pa
import pyarrow.parquet as pq

import zograph
from zograph import mutations

ROW_COUNT = 500_000
PART_BYTES = 4 << 20
QUERY = "MATCH (f:File) RETURN f.path, f.size LIMIT 10000"


class PlainClient:
    def __init__(self, url: str, branch: str) -> None:
        self.connection, self.branch = http.client.HTTPConnection(urlsplit(url).netloc), branch

    def send_request(self, path: str, body: bytes | None = None) -> bytes:
        self.connection.request("GET" if body is None else "POST", path, body)
        response = self.connection.getresponse()
        content = response.read()
        if response.status >= 300:
            raise RuntimeError(content)
        return content

    def prepare_request(self, path: str, **fields: object) -> Callable[[], bytes]:
        body = json.dumps({"branch": self.branch, **fields}).encode()
        return lambda: self.send_request(path, body)

    def load_file(self, path: Path) -> None:
        write_id, content = uuid.uuid4().hex, path.read_bytes()
        upload_path = f"/v1/uploads?branch={self.branch}&write_id={write_id}"
        parts = [content[i : i + PART_BYTES] for i in range(0, len(content), PART_BYTES)]
        part_ids = [json.loads(self.send_request(upload_path, part))["part_id"] for part in parts]
        inputs = [{"table": "File", "name": path.name, "part_ids": part_ids}]
        reply = self.prepare_request("/v1/loads", write_id=write_id, inputs=inputs)()
        job_path = "/v1/jobs/" + json.loads(reply)["job_id"]
        while (job := json.loads(self.send_request(job_path)))["state"] != "succeeded":
            if job["error"]:
                raise RuntimeError(job["error"])
            time.sleep(0.01)


def compare_calls(name: str, call_count: int, **calls: Callable[[], object]) -> None:
    """Prints the range of three rounds, in milliseconds per call."""
    samples: dict[str, list[tuple[float, float]]] = {label: [] for label in calls}
    for _, (label, call) in itertools.product(range(3), calls.items()):
        start_time, start_cpu_time = time.perf_counter(), time.process_time()
        for _ in range(call_count):
            call()
        elapsed = time.perf_counter() - start_time, time.process_time() - start_cpu_time
        samples[label].append((elapsed[0] * 1e3 / call_count, elapsed[1] * 1e3 / call_count))
    for label, rounds in samples.items():
        wall, cpu = (f"{min(ms):.2f} to {max(ms):.2f}" for ms in zip(*rounds, strict=True))
        print(f"{name:22} {label:8} wall {wall:20} cpu {cpu}", flush=True)


def measure_calls(url: str, client: zograph.Client, parquet_path: Path) -> None:
    plain = PlainClient(url, client.branch)
    columns = {"path": "string", "size": "int64"}
    client.commit([mutations.create_node_table("File", columns, primary_key="path")])
    rows = [{"path": f"src/{uuid.uuid4().hex}.py", "size": size} for size in range(ROW_COUNT)]
    table = pa.Table.from_pylist(rows)
    pq.write_table(table, parquet_path, compression="zstd", row_group_size=65_536)

    for row_count, call_count in [(1, 500), (1_000, 30)]:
        batch = [mutations.upsert_row("File", row) for row in rows[:row_count]]
        compare_calls(
            f"commit {row_count} rows",
            call_count,
            plain=plain.prepare_request("/v1/commit", mutations=batch),
            client=lambda: client.commit(batch),  # noqa: B023
        )
    compare_calls(
        f"load {ROW_COUNT} rows",
        1,
        plain=lambda: plain.load_file(parquet_path),
        file=lambda: client.load({"File": parquet_path}),
        arrow=lambda: client.load({"File": table}),
        dicts=lambda: client.load({"File": rows}),
    )
    client.wait_for_job(client.start_compaction())
    get = {"op": "get", "table": "File", "key": {"path": rows[0]["path"]}}
    with asyncio.Runner() as runner:
        async_client = zograph.AsyncClient(url, branch=client.branch)
        compare_calls(
            "read 1 row",
            2_000,
            plain=plain.prepare_request("/v1/read", requests=[get]),
            client=lambda: client.read([get]),
            asyncio=lambda: runner.get_loop().run_until_complete(async_client.read([get])),
        )
        runner.run(async_client.close())
    scan = {"op": "scan", "table": "File", "limit": 10_000}
    compare_calls(
        "read 10000 rows",
        20,
        plain=plain.prepare_request("/v1/read", requests=[scan]),
        client=lambda: client.read([scan]),
    )
    compare_calls(
        "query 10000 rows",
        20,
        plain=plain.prepare_request("/v1/query", query=QUERY),
        client=lambda: client.query(QUERY),
    )
    compare_calls(f"read {ROW_COUNT} rows", 1, arrow=lambda: client.read_arrow("File"))


def main() -> None:
    [url] = sys.argv[1:]
    with zograph.Client(url, branch=f"benchmark-{uuid.uuid4().hex}") as client:
        client.create_branch(client.branch, source="main", source_version=1)
        try:
            with tempfile.TemporaryDirectory() as directory:
                measure_calls(url, client, Path(directory) / "files.parquet")
        finally:
            client.delete_branch(client.branch)


if __name__ == "__main__":
    main()
