"""Queries whose parameters take most of the memory of a small server."""

import asyncio

from support import check_behavior, create_table


async def test_idle_server_does_not_throttle_write_with_large_parameter(cluster):
    await cluster.start_emulator()
    server = await cluster.start_server("--memory-mib", 512)
    await server.commit_mutations(create_table("Item"))
    rows = [{"id": key, "x": key} for key in range(20_000 if cluster.is_control else 90_000)]
    fields = {"query": "CREATE (:Item {id: size($rows)})", "parameters": {"rows": rows}}
    for _ in range(3):
        response = await server.send_request("POST", "/v1/query", **fields)
        if response.outcome != "throttled":
            break
        await asyncio.sleep(1)
    assert response.outcome in ("ok", "limit_exceeded", "throttled"), str(response)
    check_behavior(response.outcome != "throttled", str(response))
