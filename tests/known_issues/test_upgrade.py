"""Databases that earlier releases wrote; see `write.sh` in each fixture."""

import shutil
from pathlib import Path

import pytest

from support import check_behavior, create_upsert

CONFLICT_EXIT_CODE = 3


def copy_store(cluster, fixture="format-1"):
    store_directory = cluster.directory / "store"
    cluster.environment["ZOGRAPH_STORE"] = str(store_directory)
    return shutil.copytree(Path(__file__).parent / f"fixtures/{fixture}/store", store_directory)


async def test_recreated_table_conflicts_with_insert(cluster):
    copy_store(cluster)
    await cluster.require_command("upgrade")
    result = await cluster.run_command("merge", "dropped" if cluster.is_control else "recreated")
    check_behavior(result.status == CONFLICT_EXIT_CODE, str(result))


@pytest.mark.parametrize(
    ("source", "status"),
    [("one-commit", CONFLICT_EXIT_CODE), ("reloaded", CONFLICT_EXIT_CODE), ("reverted", 0)],
)
async def test_retained_commits_show_a_recreated_table(cluster, source, status):
    copy_store(cluster, "format-1-recreated")
    await cluster.require_command("upgrade")
    result = await cluster.run_command("merge", source)
    assert result.status == status, str(result)


@pytest.mark.known_issue
async def test_recreated_and_reloaded_table_conflicts_after_expiry(cluster):
    copy_store(cluster, "format-1-recreated")
    await cluster.require_command("upgrade")
    if not cluster.is_control:
        for command in (["retention", "0s"], ["compact"], ["gc"]):
            await cluster.require_command(*command, "--branch", "reloaded")
    result = await cluster.run_command("merge", "reloaded")
    check_behavior(result.status == CONFLICT_EXIT_CODE, str(result))


@pytest.mark.parametrize("source", ["emptied", "reloaded"])
async def test_table_that_lost_its_rows_without_a_drop_merges_with_insert(cluster, source):
    copy_store(cluster, "format-1-renamed")
    await cluster.require_command("upgrade")
    await cluster.require_command("merge", source, "--branch", "inserted")


@pytest.mark.parametrize("branch", ["inserted", "main"])
async def test_renamed_table_merges_after_compaction_drops_tombstones(cluster, branch):
    copy_store(cluster, "format-1-renamed")
    await cluster.require_command("upgrade")
    options = ["--branch", branch, "--include-inherited", "--drop-tombstones"]
    await cluster.require_command("compact", *options)
    await cluster.require_command("merge", "inserted")


async def test_guard_fails_if_earlier_release_restored_a_value_of_its_row(cluster):
    """Version 4 drops the column `text`, in which only row 1 has a value. Version 5 restores it."""
    store_directory = copy_store(cluster, "format-2-restored-column")
    await cluster.require_command("upgrade")
    server = await cluster.start_server(store_url=store_directory)
    for key, version, expected in [(1, 4, "conflict"), (2, 4, "ok"), (1, 5, "ok")]:
        guard = {"table": "Item", "key": {"id": key}, "unchanged_since": version}
        response = await server.send_commit(create_upsert("Item", 3), preconditions=[guard])
        assert response.outcome == expected, str(response)


async def test_head_lost_before_upgrade_is_reported(cluster):
    head_path = copy_store(cluster) / "heads/dropped"
    if cluster.is_control:
        await cluster.require_command("upgrade")
    head_path.unlink()
    results = [await cluster.run_command(*it) for it in (["upgrade"], ["verify", "--all-branches"])]
    check_behavior(results[-1].status != 0, str(results[-1]))


async def test_fork_inherits_the_lost_commit_that_an_earlier_release_merged(cluster):
    """`main` has merged a version 2 of `work` that a restore has replaced, and has no ID of it."""
    copy_store(cluster, "format-2-restored-head")
    await cluster.require_command("upgrade")
    await cluster.require_command("branch", "create", "review")
    for source in ("main", "review"):
        result = await cluster.run_command("merge", source, "--branch", "work")
        assert b"no longer has" in result.content, f"{source}: {result}"
