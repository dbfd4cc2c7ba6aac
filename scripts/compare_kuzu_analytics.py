"""Times the queries of `analytics/GRAPH.cypher` on zograph and embedded Kuzu, alternately.

Every answer is compared. The output is a Markdown table of the first run of each query on one new
server, and of the median and the slowest of the later runs. Run it under `taskset` to give both
systems the same cores. Needs `pip install kuzu numpy pyarrow` and a release build.
"""

import argparse
import importlib
import json
import math
import random
import re
import statistics
import subprocess
import tempfile
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.parquet as pq
from analytics_graphs import GENERATORS, Sampler
from compare_kuzu import RUN_COUNT, Connection, Rows, RunQuery, start_server

KUZU_TIMEOUT_MS = 20_000


@dataclass
class Series:
    """The runs of one query on one system."""

    run_query: RunQuery
    text: str
    times_ms: list[float] = field(default_factory=list)
    rows: Rows | None = None
    error: str | None = None

    def add_run(self, parameters: dict[str, Any]) -> None:
        if self.error is not None:
            return
        used = {name: value for name, value in parameters.items() if f"${name}" in self.text}
        start_time = time.perf_counter()
        try:
            rows = self.run_query(self.text, used)
        except RuntimeError as error:
            self.error = str(error)
            return
        self.times_ms.append(1000 * (time.perf_counter() - start_time))
        if self.rows is not None and not are_answers_equal(self.text, rows, self.rows):
            raise SystemExit(f"two runs of one system differ: {self.text}")
        self.rows = rows

    def get_median_ms(self) -> float:
        return statistics.median(self.times_ms[1:])

    def format_cells(self) -> str:
        if self.error is not None:
            return f"failed | {self.error[:100]}"
        first_ms, slowest_ms = self.times_ms[0], max(self.times_ms[1:])
        return f"{first_ms:,.0f} | {self.get_median_ms():,.1f} ({slowest_ms:,.1f})"


def are_answers_equal(text: str, left: Rows, right: Rows) -> bool:
    """Floats may differ by rounding, since the systems add them in different orders."""
    if "ORDER BY" not in text:
        left, right = sorted(left), sorted(right)
    return len(left) == len(right) and all(
        first == second or (isinstance(first, float) and math.isclose(first, second))
        for rows in zip(left, right, strict=True)
        for first, second in zip(*rows, strict=True)
    )


def create_databases(arguments: argparse.Namespace, directory: Path, schema: list[str]) -> None:
    graph = GENERATORS[arguments.graph](Sampler(arguments.seed))
    kuzu = importlib.import_module("kuzu")
    options = ["--store", str(directory / "zograph"), "--json"]
    subprocess.check_output([arguments.executable, "query", ";".join(schema), *options])
    with kuzu.Database(directory / "kuzu") as database, kuzu.Connection(database) as connection:
        for statement in schema:
            connection.execute(statement)
        for name, columns in graph.tables.items():
            path = directory / f"{name}.parquet"
            pq.write_table(pa.table(columns), path)
            connection.execute(f"COPY {name} FROM '{path}'")
    inputs = [f"{name}={directory / name}.parquet" for name in graph.tables]
    output = subprocess.check_output([arguments.executable, "load", *inputs, *options])
    description = {"version": json.loads(output)["version"], "parameters": graph.parameters}
    (directory / "graph.json").write_text(json.dumps(description))


def compare_queries(
    systems: tuple[RunQuery, RunQuery], queries: list[str], parameters: dict[str, Any]
) -> None:
    print("| Query | zograph, first | zograph | Kuzu, first | Kuzu | Ratio |")
    print("|---|--:|--:|--:|--:|--:|")
    ratios, failed_names = [], []
    for query in queries:
        name, texts = query.removeprefix("// ").split("\n", 1)
        text, _, kuzu_text = texts.partition("// in Kuzu\n")
        ours, theirs = Series(systems[0], text), Series(systems[1], kuzu_text or text)
        for _ in range(1 + RUN_COUNT):
            ours.add_run(parameters)
            theirs.add_run(parameters)
        ratio = ""
        if ours.error is not None:
            failed_names.append(name)
        elif theirs.error is None:
            if not are_answers_equal(text, ours.rows or [], theirs.rows or []):
                raise SystemExit(f"{name}: zograph has {ours.rows}, Kuzu has {theirs.rows}")
            ratios.append(ours.get_median_ms() / theirs.get_median_ms())
            ratio = f"{ratios[-1]:.2f}"
        print(f"| {name} | {ours.format_cells()} | {theirs.format_cells()} | {ratio} |", flush=True)
    if ratios:
        mean = statistics.geometric_mean(ratios)
        print(f"\nGeometric mean of {len(ratios)} ratios: {mean:.2f}; highest: {max(ratios):.2f}")
    if failed_names:
        raise SystemExit(f"zograph failed: {', '.join(failed_names)}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("graph", choices=GENERATORS)
    parser.add_argument("--executable", default="target/release/zograph")
    parser.add_argument("--threads", type=int, default=4, help="the threads of each system")
    parser.add_argument("--seed", type=int, default=random.getrandbits(32))
    parser.add_argument("--filter", default="", help="a regular expression for names of queries")
    parser.add_argument("--directory", type=Path, help="keeps the databases for the next run")
    arguments = parser.parse_args()
    script = (Path(__file__).parent / "analytics" / f"{arguments.graph}.cypher").read_text()
    schema, *queries = script.split("\n\n")
    queries = [query for query in queries if re.search(arguments.filter, query.split("\n")[0])]
    with tempfile.TemporaryDirectory() as temporary_name:
        directory = arguments.directory or Path(temporary_name)
        if not (directory / "graph.json").exists():
            directory.mkdir(exist_ok=True)
            create_databases(arguments, directory, schema.splitlines())
        description = json.loads((directory / "graph.json").read_text())
        kuzu = importlib.import_module("kuzu")
        database = kuzu.Database(
            directory / "kuzu", max_num_threads=arguments.threads, buffer_pool_size=8 << 30
        )
        connection = kuzu.Connection(database)
        connection.set_query_timeout(KUZU_TIMEOUT_MS)
        store = str(directory / "zograph")
        with start_server(arguments.executable, store, arguments.threads) as port:
            systems: tuple[RunQuery, RunQuery] = (
                Connection(port, description["version"]).run_query,
                lambda text, parameters: connection.execute(text, parameters).get_all(),
            )
            compare_queries(systems, queries, description["parameters"])


if __name__ == "__main__":
    main()
