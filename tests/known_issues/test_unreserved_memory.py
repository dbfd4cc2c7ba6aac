"""Forks, sampled writes and the parts of a scan stay within `--memory-mib`."""

import asyncio
import uuid

from support import (
    create_table,
    create_upsert,
    map_concurrently,
    send_small_commit,
    wait_for_roles,
)
from test_memory import MEMORY_MIB, read_peak_mib, start_limited_server


async def test_short_lived_forks_stay_within_limit_and_leave_room_for_jobs(cluster):
    await cluster.start_emulator()
    server = await start_limited_server(cluster)
    tables = [f"Table{index}" for index in range(120)]
    await server.commit_mutations(*map(create_table, tables))
    await server.commit_mutations(*(create_upsert(table, 1) for table in tables))

    async def commit_on_fork(_):
        branch = f"agent/{uuid.uuid4().hex}"
        await server.create_branch(branch)
        await server.commit_mutations(create_upsert(tables[0], 2), branch=branch)

    await map_concurrently(commit_on_fork, range(3500), 8)
    assert read_peak_mib(server) <= MEMORY_MIB
    # The committers of the latest forks keep their memory for 3 s.
    for _ in range(30):
        response = await server.send_request("POST", "/v1/compact")
        if response.outcome != "throttled":
            break
        await asyncio.sleep(1)
    assert response.outcome == "ok", response


async def test_sampled_writes_stay_within_limit_of_successors(cluster):
    """Each commit has under 8 KiB, stores 100 MB, and then waits for a row that is not cached."""
    await cluster.start_emulator("s3")
    await cluster.load_items(20_000, text_bytes=400)
    servers = [await start_limited_server(cluster) for _ in range(3)]
    default = "x" * 850_000
    query = f"CREATE NODE TABLE Document(id INT64 PRIMARY KEY, text STRING DEFAULT '{default}')"
    await servers[0].require_success("POST", "/v1/query", query=query)

    async def keep_branch_busy():
        while True:
            await send_small_commit(servers)

    cluster.start_task(keep_branch_busy())
    cluster.start_task(keep_branch_busy())
    _, *successors = await wait_for_roles(servers, 2)

    def send_large_commit(index):
        rows = (create_upsert("Document", index * 120 + offset) for offset in range(120))
        # The key exists, so the commit is refused once that row has been read.
        insertion = {"op": "insert", "table": "Item", "row": {"id": index * 100}}
        return successors[0].send_commit(*rows, insertion)

    for first in range(0, 180, 60):
        await asyncio.sleep(2)
        await map_concurrently(send_large_commit, range(first, first + 60), 60)
    await asyncio.sleep(1)
    assert max(map(read_peak_mib, successors)) <= MEMORY_MIB


async def test_aggregation_over_parts_of_wide_table_has_memory_for_its_groups(cluster):
    row_count, prefix = 1_200_000, "x" * 170
    await cluster.start_emulator()
    writer = await cluster.start_server()
    await writer.commit_mutations(create_table("Page", url="string"))
    content = "id,url\n" + "".join(f"{key},{prefix}/{key}\n" for key in range(row_count))
    arguments = ("load", "Page=-", "--format", "csv", "--server", writer.url)
    await cluster.require_command(*arguments, input_bytes=content.encode())
    await writer.stop_process()
    server = await start_limited_server(cluster)
    query = (
        "MATCH (p:Page) WHERE p.url <> '' WITH p.id AS id, count(*) AS copy_count "
        "RETURN count(*), max(copy_count)"
    )
    result = await server.require_success("POST", "/v1/query", query=query)
    assert result["rows"] == [[row_count, 1]]
