"""Queries that lose the order of their joins, or that never get their memory."""

import asyncio

import pytest

from support import check_behavior, create_table


async def run_query(server, query):
    return await server.require_success("POST", "/v1/query", query=query, write_id=query[-200:])


@pytest.mark.known_issue
async def test_addition_in_condition_keeps_order_of_joins_by_statistics(cluster):
    """The order of `EXPLAIN` enumerates every pair of the edges of node 0."""
    await cluster.start_emulator()
    server = await cluster.start_server()
    for query in (
        "CREATE NODE TABLE N(id INT64 PRIMARY KEY, x INT64, name STRING)",
        "CREATE REL TABLE R(FROM N TO N)",
        "UNWIND range(0, 9999) AS i CREATE (:N {id: i, x: i % 1000, name: 'n' + toString(i)})",
        "MATCH (hub:N {id: 0}), (a:N) WHERE a.id > 0 CREATE (a)-[:R]->(hub)",
        "MATCH (a:N) MATCH (b:N {id: a.id + 1}) CREATE (a)-[:R]->(b)",
    ):
        await run_query(server, query)
    operand = "a.x" if cluster.is_control else "a.x + c.x"
    query = (
        "MATCH (a:N)-->(b)<--(c)-->(d) "
        f"WHERE a.x < 990 AND d.name ENDS WITH 'n7777' AND {operand} > 10 RETURN count(*)"
    )
    start_cpu_s = server.read_cpu_seconds()
    response = await server.send_request("POST", "/v1/query", query=query)
    cpu_s = server.read_cpu_seconds() - start_cpu_s
    assert response.outcome in ("ok", "limit_exceeded"), str(response)
    check_behavior(response.outcome == "ok" and cpu_s <= 0.5, f"{cpu_s:.1f} CPU-s, {response}")


@pytest.mark.known_issue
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
