"""Keeps a call graph of Python files current: `indexer.py DIRECTORY GENERATION [BRANCH] < PATHS`.

GENERATION is a number that grows with every revision of DIRECTORY. Runs may overlap, be repeated,
be killed and finish in any order. After a failure, run the same command again.
"""

import ast
import contextlib
import sys
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import zograph
from zograph import mutations

WORKER_COUNT = 50
FILE_COLUMNS = {"path": "string", "generation": "int64", "is_deleted": "bool"}
SCHEMA = [
    mutations.create_node_table("File", FILE_COLUMNS, primary_key="path"),
    mutations.create_node_table("Function", {"name": "string"}, primary_key="name"),
    mutations.create_edge_table(
        "Defines", "File", "Function", {"line": "int64"}, key_columns=["line"],
        owner=("File", "from"),
    ),
    mutations.create_edge_table(
        "Calls", "Function", "Function", {"file": "string", "count": "int64"}, key_columns=["file"],
        owner=("File", "file"),
    ),
]  # fmt: skip


def iterate_functions(source: bytes) -> Iterator[tuple[str, int, list[str]]]:
    """Yields the name, line and called names of each function. Invalid source has none."""
    with contextlib.suppress(SyntaxError, ValueError):
        for node in ast.walk(ast.parse(source)):
            if isinstance(node, ast.FunctionDef | ast.AsyncFunctionDef):
                targets = [call.func for call in ast.walk(node) if isinstance(call, ast.Call)]
                names = [getattr(target, "id", getattr(target, "attr", "")) for target in targets]
                yield node.name, node.lineno, [name for name in names if name]


def build_mutations(directory: Path, path: str, generation: int) -> list[mutations.Mutation]:
    """Returns the mutations that replace all facts of `path`, without reading the old ones."""
    is_deleted = not (directory / path).is_file()
    functions = [] if is_deleted else list(iterate_functions((directory / path).read_bytes()))
    calls = Counter((name, callee) for name, _, callees in functions for callee in callees)
    names = {name for name, _, _ in functions} | {callee for _, callee in calls}
    definition_rows = [{"to": name, "line": line} for name, line, _ in functions]
    call_rows = [{"from": key[0], "to": key[1], "count": count} for key, count in calls.items()]
    # A deleted file keeps its row, or a late write of an earlier generation would restore it.
    file_row = {"path": path, "generation": generation, "is_deleted": is_deleted}
    return [
        mutations.upsert_row("File", file_row),
        *(mutations.insert_row("Function", {"name": name}, if_absent=True) for name in names),
        mutations.replace_rows("Defines", {"from": path}, definition_rows),
        mutations.replace_rows("Calls", {"file": path}, call_rows),
    ]


def index_files(client: zograph.Client, directory: Path, generation: int, paths: list[str]) -> int:
    """Commits each of `paths` unless the graph has `generation` or a later one; counts commits."""

    def commit_file(path: str, changes: list[mutations.Mutation]) -> bool:
        guard = {"table": "File", "key": {"path": path}, "less_than": {"generation": generation}}
        try:
            client.commit(changes, preconditions=[guard], metadata={"path": path})
        except zograph.ConflictError as error:
            if error.code != "conflict":
                raise
            return False
        return True

    if not directory.is_dir():
        raise NotADirectoryError(f"{directory} is missing, which would delete every file")
    with contextlib.suppress(zograph.ConflictError):  # An earlier run has created the tables.
        client.commit(SCHEMA)
    changes = (build_mutations(directory, path, generation) for path in paths)
    with ThreadPoolExecutor(WORKER_COUNT) as executor:
        return sum(executor.map(commit_file, paths, changes))


if __name__ == "__main__":
    changed_paths = [path for path in sys.stdin.read().splitlines() if path.endswith(".py")]
    with zograph.Client(branch=sys.argv[3] if len(sys.argv) > 3 else "main") as client:
        commit_count = index_files(client, Path(sys.argv[1]), int(sys.argv[2]), changed_paths)
    print(f"{commit_count} committed, {len(changed_paths) - commit_count} already current")
