"""Merges of relationship types that have several endpoint pairs."""

import json

from support import check_behavior

SETUP = """CREATE NODE TABLE A(id STRING PRIMARY KEY); CREATE NODE TABLE B(id STRING PRIMARY KEY);
    CREATE REL TABLE R(FROM A TO A, FROM A TO B, x INT64, file STRING);
    CREATE (:A {id: 'a'}), (:B {id: 'b'}); MATCH (a:A), (b) CREATE (a)-[:R]->(b)"""


async def test_resolved_merge_gives_all_pairs_the_same_columns(cluster):
    cluster.environment["ZOGRAPH_STORE"] = str(cluster.directory / "store")
    await cluster.require_command("query", SETUP)
    for branch in ("target", "writer", "source"):
        await cluster.require_command("branch", "create", branch)
    steps = [
        ("target", "query", "ALTER TABLE R ADD FROM B TO A"),
        ("target", "query", "ALTER TABLE R DROP x"),
        ("source", "merge", "target"),
        ("writer", "query", "MATCH (:A)-[r:R]->() SET r.x = 0"),
        ("target", "query", "DROP TABLE R"),
        ("target", "merge", "writer"),
        ("source", "query", "ALTER TABLE R ADD z INT64"),
    ]
    resolution = ["--on-conflict", "source"]
    for branch, command, argument in steps[cluster.is_control :]:
        options = resolution if command == "merge" else []
        await cluster.require_command(command, argument, "--branch", branch, *options)
    # A refusal is right too.
    await cluster.run_command("merge", "source", "--branch", "target", *resolution)
    result = await cluster.run_command("tables", "--branch", "target", "--json")
    tables = [it for it in json.loads(result.content)["tables"] if it["kind"] == "edge"]
    columns = {frozenset(column["name"] for column in it["columns"]) for it in tables}
    check_behavior(len(columns) == 1, columns)
