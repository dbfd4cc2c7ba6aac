"""Requests that never succeed on a healthy store, and faulty stores that are not detected."""

import asyncio
import itertools
import re

import pytest

from support import (
    check_behavior,
    create_table,
    create_upsert,
    generate_base64,
    map_concurrently,
    require_status,
    send_point_read,
    send_small_commit,
)


@pytest.mark.known_issue
async def test_branches_are_listed_after_many_deletions(cluster):
    """A listing reads every deleted branch's head, so 18,000 of them suffice on S3."""
    emulator = await cluster.start_emulator()
    server = await cluster.start_server(thread_count=4)

    async def create_and_delete_branch(index):
        await server.create_branch(f"pr/{index}")
        await server.require_success("DELETE", "/v1/branches", branch=f"pr/{index}", write_id="w")

    await map_concurrently(create_and_delete_branch, range(500 if cluster.is_control else 9000), 32)
    await server.kill_process()
    server = await cluster.start_server()
    await emulator.set_profile("one-write-per-second")
    response = await server.send_request("GET", "/v1/branches")
    check_behavior(response.outcome == "ok", str(response))


@pytest.mark.known_issue
async def test_earlier_version_is_read_over_slow_link(cluster):
    """Two attempts suffice to transfer the 30 MB of log that follow the version."""
    emulator = await cluster.start_emulator()
    writer = await cluster.start_server()
    version = await writer.commit_mutations(create_table("Item", content="bytes"))
    for first_key in range(0, 1000, 100):
        keys = range(first_key, first_key + 100)
        rows = (create_upsert("Item", key, content=generate_base64(30_000)) for key in keys)
        await writer.commit_mutations(*rows)
    await writer.wait_for_job(await writer.send_request("POST", "/v1/compact"))
    await writer.stop_process()
    link = await cluster.start_link(emulator, None if cluster.is_control else 1_000_000)
    server = await cluster.start_server(store_port=link.port)
    for _ in range(2):
        response = await send_point_read([server], 1, version=version)
        if response.outcome == "ok":
            break
    check_behavior(response.outcome == "ok", str(response))


@pytest.mark.known_issue
async def test_store_with_rarely_ignored_conditions_is_refused(cluster):
    """The store ignores the condition of every 100th conditional put, and in the control of all."""
    emulator = await cluster.start_emulator()
    put_numbers, period = itertools.count(1), 1 if cluster.is_control else 100

    def remove_condition(method, headers):
        for name in ("If-Match", "If-None-Match"):
            if method == "PUT" and name in headers and next(put_numbers) % period == 0:
                del headers[name]
        return emulator

    store_port = await cluster.start_store_proxy(remove_condition)
    try:
        await cluster.start_server(store_port=store_port)
        message = "the server has started"
    except ChildProcessError as error:
        message = str(error)
    check_behavior("condition" in message, message)


async def copy_objects(source, destination):
    listing = require_status(await source.send_raw("GET", "/zograph?list-type=2"))
    for key in re.findall(r"<Key>(.*?)</Key>", listing.content.decode()):
        response = await source.send_raw("GET", f"/zograph/{key}")
        if response.status != 404:
            content = require_status(response).content
            require_status(await destination.send_raw("PUT", f"/zograph/{key}", content))


@pytest.mark.known_issue
async def test_commit_is_not_lost_if_committer_is_redirected_to_copy(cluster):
    """Only the committer's endpoint changes. The client's server still uses the original."""
    copy = await cluster.start_emulator()
    original = endpoint = await cluster.start_emulator()
    store_port = await cluster.start_store_proxy(lambda *_: endpoint)
    committer = await cluster.start_server(store_port=store_port)
    server = await cluster.start_server()
    await committer.commit_mutations(create_table("Item"))
    for sender in [committer, server] * 3:
        await sender.commit_mutations(create_upsert("Item", 0))
    await asyncio.sleep(0.4)
    await copy_objects(original, copy)
    if not cluster.is_control:
        endpoint = copy
    acknowledged_count = sum([(await send_small_commit([server])).status == 200 for _ in range(3)])
    reader = await cluster.start_server("--store-only")
    body = await reader.require_success(
        "POST", "/v1/query", query="MATCH (item:Item) WHERE item.id > 0 RETURN count(*)"
    )
    stored_count = body["rows"][0][0]
    check_behavior(
        stored_count >= acknowledged_count,
        f"{acknowledged_count} commits are acknowledged, and the original has {stored_count}",
    )
