"""Update jobs beside commits that change what they read."""

import asyncio
import random

import pytest

from support import TRANSIENT_OUTCOMES, check_behavior, create_table, create_upsert


@pytest.mark.exclusive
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
