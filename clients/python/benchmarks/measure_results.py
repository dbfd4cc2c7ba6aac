"""Times results and updates of every size through HTTP, the command line and Python.

    python clients/python/benchmarks/measure_results.py target/release/zograph [ROW_COUNT] [FILTER]

It starts a server with 4 threads on a temporary directory, and prints the range of three runs.
"""

import http.client
import json
import os
import subprocess
import sys
import tempfile
import time
import uuid
from collections.abc import Callable
from functools import partial

import pyarrow as pa

import zograph

SCHEMA = [
    "CREATE NODE TABLE T(id INT64 PRIMARY KEY, name STRING, size INT64, score DOUBLE)",
    "CREATE NODE TABLE Linked(id INT64 PRIMARY KEY, name STRING, size INT64, score DOUBLE)",
    "CREATE REL TABLE Link(FROM Linked TO Linked)",
    "CREATE INDEX ON Linked(size)",
]
NAME_FILTER = sys.argv[3] if len(sys.argv) > 3 else ""


def measure_call(name: str, prepare_call: Callable[[], Callable[[], object]]) -> None:
    if NAME_FILTER not in name:
        return
    durations_ms = []
    for _ in range(3):
        call, start_time = prepare_call(), time.perf_counter()
        call()
        durations_ms.append((time.perf_counter() - start_time) * 1e3)
    print(f"{name:50} {min(durations_ms):9.1f} to {max(durations_ms):9.1f} ms", flush=True)


def load_tables(client: zograph.Client, row_count: int) -> None:
    for statement in SCHEMA:
        client.execute(statement)
    ids = range(row_count)
    nodes = pa.table(
        {
            "id": ids,
            "name": [f"src/module{i % 997}/file{i}.py" for i in ids],
            "size": [i * 7919 % 100_003 for i in ids],
            "score": [i / 7 for i in ids],
        }
    )
    edges = pa.table({"from": ids, "to": [i * 7919 % row_count for i in ids]})
    client.load({"T": nodes, "Linked": nodes, "Link": edges})


def measure_reads(client: zograph.Client, executable: str, url: str, row_count: int) -> None:
    query = f"MATCH (n:T) RETURN n.id, n.name, n.size, n.score LIMIT {row_count}"
    connection = http.client.HTTPConnection(url.removeprefix("http://"))

    def post_query(result_format: str) -> bytes:
        body = json.dumps({"query": query, "format": result_format})
        connection.request("POST", "/v1/query-stream", body)
        return connection.getresponse().read()

    def run_command(*options: str) -> None:
        command = [executable, "query", "--server", url, *options, query]
        subprocess.run(command, stdout=subprocess.DEVNULL, check=True)

    calls: dict[str, Callable[[], object]] = {
        "HTTP jsonl": partial(post_query, "jsonl"),
        "HTTP arrow": partial(post_query, "arrow"),
        "command line table": run_command,
        "command line --json": partial(run_command, "--json"),
        "command line --format jsonl": partial(run_command, "--format=jsonl"),
        "command line --format arrow": partial(run_command, "--format=arrow"),
        "Python query().rows": lambda: client.query(query).rows,
        "Python query().to_arrow()": lambda: client.query(query).to_arrow(),
        "Python iterate_query": lambda: sum(1 for _ in client.iterate_query(query)),
        "Python query_arrow": partial(client.query_arrow, query),
        "Python query_pandas": partial(client.query_pandas, query),
    }
    for name, call in calls.items():
        measure_call(f"read {row_count} rows: {name}", lambda call=call: call)  # type: ignore[misc]


def measure_writes(client: zograph.Client, row_count: int) -> None:
    def prepare_statement(statement: str, count: int, as_job: bool) -> Callable[[], object]:
        branch = client.with_branch(uuid.uuid4().hex)
        client.create_branch(branch.branch)
        options = {"as_job": True} if as_job else {}
        return lambda: [branch.execute(statement, **options) for _ in range(count)]  # type: ignore[arg-type]

    for table, clause in [
        ("T", "DELETE n"),
        ("T", "SET n.size = n.size + 1"),
        ("Linked", "DETACH DELETE n"),
        ("Linked", "SET n.size = n.size + 1"),
    ]:
        name, statement = f"{table} {clause[:13]}", f"MATCH (n:{table}) {clause}"
        measure_call(f"write {name}", partial(prepare_statement, statement, 1, False))
        measure_call(f"write {name}: as_job", partial(prepare_statement, statement, 1, True))
        if "DELETE" in clause:
            batch = f"MATCH (n:{table}) WITH n LIMIT 10000 {clause}"
            prepare_batches = partial(prepare_statement, batch, row_count // 10_000, False)
            measure_call(f"write {name}: batches", prepare_batches)


def main() -> None:
    executable, row_count = sys.argv[1], int(sys.argv[2]) if len(sys.argv) > 2 else 1_000_000
    with tempfile.TemporaryDirectory() as directory:
        command = [executable, "serve", "--listen", "127.0.0.1:0", "--store", directory]
        environment = {**os.environ, "ZOGRAPH_THREADS": "4"}
        with subprocess.Popen(
            command, stdout=subprocess.PIPE, text=True, env=environment
        ) as server:
            try:
                url = "".join(server.stdout.readline() if server.stdout else "").split()[-1]
                with zograph.Client(url) as client:
                    load_tables(client, row_count)
                    for count in 10, 100_000, row_count:
                        measure_reads(client, executable, url, count)
                    measure_call(
                        "read table: Python read_arrow", lambda: partial(client.read_arrow, "T")
                    )
                    measure_writes(client, row_count)
            finally:
                server.terminate()


if __name__ == "__main__":
    main()
