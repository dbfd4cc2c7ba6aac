"""Databases that release 0.1.0 wrote; see fixtures/format-1/write.sh."""

import shutil
from pathlib import Path

import pytest

from support import check_behavior

CONFLICT_EXIT_CODE = 3


def copy_store(cluster):
    store_directory = cluster.directory / "store"
    cluster.environment["ZOGRAPH_STORE"] = str(store_directory)
    return shutil.copytree(Path(__file__).parent / "fixtures/format-1/store", store_directory)


@pytest.mark.known_issue
async def test_recreated_table_conflicts_with_insert(cluster):
    copy_store(cluster)
    await cluster.require_command("upgrade")
    result = await cluster.run_command("merge", "dropped" if cluster.is_control else "recreated")
    check_behavior(result.status == CONFLICT_EXIT_CODE, str(result))


async def test_head_lost_before_upgrade_is_reported(cluster):
    head_path = copy_store(cluster) / "heads/dropped"
    if cluster.is_control:
        await cluster.require_command("upgrade")
    head_path.unlink()
    results = [await cluster.run_command(*it) for it in (["upgrade"], ["verify", "--all-branches"])]
    check_behavior(results[-1].status != 0, str(results[-1]))
