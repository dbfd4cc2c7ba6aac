"""Streams and update jobs that cannot make progress, and errors that depend on the plan."""

import asyncio
import json
import random

import pytest

from support import TRANSIENT_OUTCOMES, check_behavior, create_table, create_upsert


async def read_stream(server, request, min_cpu_s):
    """Cuts a stream at its first rows after `min_cpu_s`. Returns the cursor and the CPU time."""
    start_cpu_s, url = server.read_cpu_seconds(), f"{server.url}/v1/query-stream"
    options = {"timeout": None, "read_bufsize": 16 << 20, "raise_for_status": True}
    async with server.session.post(url, json=request, **options) as response:
        async for line in response.content:
            batch, cpu_s = json.loads(line), server.read_cpu_seconds() - start_cpu_s
            if batch.get("rows") and cpu_s >= min_cpu_s:
                return batch["cursor"], cpu_s
    raise RuntimeError(f"the stream ended before {min_cpu_s} CPU-seconds: {line[:300]}")


@pytest.mark.known_issue
async def test_stream_continues_without_repeating_its_work(cluster):
    await cluster.start_emulator()
    await cluster.load_items(1_000_000, 2)
    query = "MATCH (i:Item) RETURN i.id, reduce(sum = 0, term IN $terms | sum + term * i.id % 7)"
    request = {"query": query, "parameters": {"terms": list(range(1000))}}
    server = await cluster.start_server()
    cursor, _ = await read_stream(server, request, 0 if cluster.is_control else 12)
    await server.kill_process()
    _, cpu_s = await read_stream(await cluster.start_server(), {**request, "cursor": cursor}, 0)
    check_behavior(cpu_s <= 4, f"the continuation's first rows took {cpu_s:.1f} CPU-seconds")


@pytest.mark.known_issue
async def test_update_job_lands_while_rows_that_it_reads_change(cluster):
    row_count = 50_000
    await cluster.start_emulator("s3-express")
    await cluster.load_items(row_count)
    server = await cluster.start_server()
    await server.commit_mutations(create_table("Other", value="int64"))

    async def run_writer():
        table = "Other" if cluster.is_control else "Item"
        while True:
            mutation = create_upsert(table, random.randrange(row_count), value=random.randrange(99))
            await server.commit_mutations(mutation)

    for _ in range(4):
        cluster.start_task(run_writer())
    query = "MATCH (a:Item) WITH avg(a.value) AS mean MATCH (b:Item) SET b.text = toString(mean)"
    fields = {"query": query, "as_job": True, "write_id": "update"}
    while True:
        response = await server.send_request("POST", "/v1/query", **fields)
        if response.outcome not in ("write_in_progress", *TRANSIENT_OUTCOMES):
            break
        await asyncio.sleep(0.5)
    assert response.outcome in ("ok", "conflict"), str(response)
    check_behavior(response.outcome == "ok", str(response))
