"""Restores of one head that lose the pin of a fork or merge.

fixtures/format-2-lost-pins/write.sh describes the database that commit 88436a9 wrote.
"""

import asyncio
from pathlib import Path

import pytest

from support import STORE_URL, check_behavior, create_table, create_upsert, require_status

FIXTURE_DIRECTORY = Path(__file__).parent / "fixtures/format-2-lost-pins"
PREFIX = "/zograph/database/"


def read_fixture(parent_head_name):
    """Returns the content of each object by its key, with that earlier head of `parent`, if any."""
    directory = FIXTURE_DIRECTORY / "store"
    paths = filter(Path.is_file, directory.rglob("*"))
    objects = {str(path.relative_to(directory)): path.read_bytes() for path in paths}
    if parent_head_name:
        objects["heads/parent"] = (FIXTURE_DIRECTORY / parent_head_name).read_bytes()
    return objects


async def serve_fixture(cluster, parent_head_name):
    emulator = await cluster.start_emulator()
    for key, content in read_fixture(parent_head_name).items():
        require_status(await emulator.send_raw("PUT", PREFIX + key, content))
    await cluster.require_command("upgrade", "--store", STORE_URL)
    return await cluster.start_server()


async def test_collection_does_not_pin_the_commit_that_replaced_a_fork_point(cluster):
    server = await serve_fixture(cluster, "head-of-version-1")
    await server.require_success("DELETE", "/v1/branches", branch="parent", force=True)
    # This is version 3 of `parent` again, and has the text of `first`.
    await server.require_success("POST", "/v1/branches", branch="parent")
    # A collection restores pins when it expires a version of any branch.
    await server.create_branch("scratch")
    await server.require_success("POST", "/v1/retention", branch="scratch", retention_s=0)
    await server.commit_mutations(create_upsert("Item", 9), branch="scratch")
    await cluster.require_command("gc", "--branch", "scratch", "--server", server.url)
    response = await server.send_request("POST", "/v1/merge", branch="first", source="second")
    assert response.outcome == "damaged", response


@pytest.mark.known_issue
async def test_fork_that_is_dated_before_its_fork_point_merges_without_its_pin(cluster):
    server = await serve_fixture(cluster, None if cluster.is_control else "head-of-version-3")
    response = await server.send_request("POST", "/v1/merge", branch="parent", source="first")
    check_behavior(response.outcome == "ok", response)


@pytest.mark.known_issue
async def test_lost_pin_of_an_earlier_merge_keeps_the_base_of_a_third_branch(cluster):
    emulator, server = await cluster.start_emulator(), await cluster.start_server()
    await server.commit_mutations(create_table("Item"))
    for key, branch in enumerate(["work", "review"]):
        await server.create_branch(branch)
        await server.commit_mutations(create_upsert("Item", key), branch=branch)
    await server.commit_mutations(create_upsert("Item", 3))
    await server.stop_process()
    head = require_status(await emulator.send_raw("GET", PREFIX + "heads/main")).content
    for source, branch in [("main", "work"), ("work", "review")]:
        await cluster.require_command("merge", source, "--branch", branch, "--store", STORE_URL)
    if not cluster.is_control:
        require_status(await emulator.send_raw("PUT", PREFIX + "heads/main", head))

    server = await cluster.start_server()
    for key in range(10, 15):
        await server.commit_mutations(create_upsert("Item", key))
        await cluster.require_command("compact", "--server", server.url)
        if key == 13:
            await server.require_success("POST", "/v1/merge", source="main", branch="work")
    await server.require_success("POST", "/v1/retention", retention_s=0)
    for _ in range(3):
        await asyncio.sleep(1)
        await cluster.require_command("gc", "--all-branches", "--server", server.url)
    await server.stop_process()
    server = await cluster.start_server()
    response = await server.send_request("POST", "/v1/merge", source="review")
    check_behavior(response.outcome == "ok", response)
