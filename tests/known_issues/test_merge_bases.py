"""Merges with several bases."""

import pytest


@pytest.mark.parametrize(("source", "target"), [("left", "right"), ("right", "left")])
async def test_deletion_wins_over_a_side_that_has_only_merged_the_bases(cluster, source, target):
    """`left` has merged an earlier version of `draft`, so it differs from the merged bases."""
    await cluster.start_emulator()
    server = await cluster.start_server()

    async def run_query(query, branch="main"):
        return await server.require_success("POST", "/v1/query", query=query, branch=branch)

    async def merge_branch(source, target, **fields):
        fields = {"source": source, "branch": target, **fields}
        return await server.require_success("POST", "/v1/merge", **fields)

    await run_query("CREATE NODE TABLE Note(id INT64 PRIMARY KEY, size INT64)")
    await run_query("CREATE (:Note {id: 1, size: 0})")
    for branch in ("draft", "cleanup", "left", "right"):
        await server.create_branch(branch)
    for branch, size in (("draft", 1), ("cleanup", 1), ("draft", 0)):
        await run_query(f"MATCH (n:Note) SET n.size = {size}", branch)
        await merge_branch(branch, "left")
    for branch in ("draft", "cleanup"):
        await merge_branch(branch, "right")
    await run_query("MATCH (n:Note) DELETE n", "left")
    on_conflict = "source" if source == "right" else "target"
    response = await merge_branch(source, target, on_conflict=on_conflict)
    rows = (await run_query("MATCH (n:Note) RETURN n.size", target))["rows"]
    assert (response["resolved_conflict_count"], rows) == (0, [])
