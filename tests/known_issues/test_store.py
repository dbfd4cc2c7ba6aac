"""Requests that never succeed on a healthy store, and faulty stores that are not detected."""

import asyncio
import re

import pytest

from support import (
    check_behavior,
    create_table,
    create_upsert,
    require_status,
    send_small_commit,
)


async def test_store_that_ignores_conditions_is_refused(cluster):
    emulator = await cluster.start_emulator()

    def remove_condition(method, headers):
        for name in ("If-Match", "If-None-Match"):
            if method == "PUT" and name in headers:
                del headers[name]
        return emulator

    store_port = await cluster.start_store_proxy(remove_condition)
    try:
        await cluster.start_server(store_port=store_port)
        message = "the server has started"
    except ChildProcessError as error:
        message = str(error)
    check_behavior("condition" in message, message)
    for port, expected_status in ((emulator.port, 0), (store_port, 1)):
        cluster.environment["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{port}"
        result = await cluster.run_command("check-store", "--store", "s3://zograph/database")
        check_behavior(result.status == expected_status, str(result))


async def copy_objects(source, destination):
    listing = require_status(await source.send_raw("GET", "/zograph?list-type=2"))
    for key in re.findall(r"<Key>(.*?)</Key>", listing.content.decode()):
        response = await source.send_raw("GET", f"/zograph/{key}")
        if response.status != 404:
            content = require_status(response).content
            require_status(await destination.send_raw("PUT", f"/zograph/{key}", content))


async def test_commit_is_not_lost_if_committer_is_redirected_to_copy(cluster):
    await check_redirected_committer(cluster, redirects_intents=True)


@pytest.mark.known_issue(is_timing_dependent=True)
async def test_commit_is_not_lost_if_committer_is_redirected_before_swap(cluster):
    await check_redirected_committer(cluster, redirects_intents=False)


async def check_redirected_committer(cluster, redirects_intents):
    """Only the committer's endpoint changes. The client's server still uses the original."""
    copy = await cluster.start_emulator()
    original = endpoint = next_endpoint = await cluster.start_emulator()

    async def forward_request(request):
        nonlocal endpoint
        is_swap = request.method == "PUT" and request.path.endswith("heads/main")
        if is_swap:
            # The other server has the time to look for the intent, as with a real store.
            await asyncio.sleep(0.05)
        if is_swap or redirects_intents:
            endpoint = next_endpoint
        return await endpoint.forward_request(request)

    committer = await cluster.start_server(store_port=await cluster.start_proxy(forward_request))
    server = await cluster.start_server()
    await committer.commit_mutations(create_table("Item"))
    for sender in [committer, server] * 3:
        await sender.commit_mutations(create_upsert("Item", 0))
        await asyncio.sleep(0.3)
    await copy_objects(original, copy)
    if not cluster.is_control:
        next_endpoint = copy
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


@pytest.mark.known_issue(is_timing_dependent=True)
async def test_server_that_is_redirected_to_copy_does_not_commit_in_original(cluster):
    """Only the endpoint of the client's server changes. The committer still uses the original."""
    copy = await cluster.start_emulator()
    original = endpoint = await cluster.start_emulator()
    store_port = await cluster.start_store_proxy(lambda *_: endpoint)
    committer = await cluster.start_server()
    server = await cluster.start_server(store_port=store_port)
    await committer.commit_mutations(create_table("Item"))
    for sender in [committer, server] * 3:
        await sender.commit_mutations(create_upsert("Item", 0))
    await asyncio.sleep(0.4)
    await copy_objects(original, copy)
    endpoint = copy
    if cluster.is_control:
        await server.kill_process()
        server = await cluster.start_server(store_port=store_port)
    response = await server.send_commit(create_upsert("Item", 1))
    body = await committer.require_success(
        "POST", "/v1/query", query="MATCH (item:Item) WHERE item.id > 0 RETURN count(*)"
    )
    check_behavior(body["rows"] == [[0]], f"the original has a commit for the copy: {response}")
