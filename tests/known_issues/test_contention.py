"""Writers that starve beside other writers, with no fault."""

import asyncio
import json

import pytest

from support import (
    STORE_URL,
    check_behavior,
    count_late_or_failed,
    create_key,
    create_table,
    create_upsert,
    describe_responses,
    run_closed_loop,
    run_open_loop,
    send_small_commit,
)


@pytest.mark.known_issue(is_timing_dependent=True)
async def test_batch_processes_do_not_starve(cluster):
    """Each process exits after its own commit. In the control, a server is the committer."""
    writer_count, duration_s = 100, 30
    await cluster.start_emulator("s3-express")
    server = await cluster.start_server()
    await server.commit_mutations(create_table("Item"))
    if cluster.is_control:
        cluster.start_task(run_open_loop(5, 600, lambda: send_small_commit([server])))
    else:
        await server.stop_process()

    async def run_commit(_):
        input_bytes = json.dumps([create_upsert("Item", create_key())]).encode()
        arguments = ("commit", "--store", STORE_URL, "--retry-timeout-s", 0)
        result = await cluster.run_command(*arguments, input_bytes=input_bytes)
        await asyncio.sleep(3 - result.latency_s)
        return result

    results = await run_closed_loop(writer_count, duration_s, run_commit)
    check_behavior(count_late_or_failed(results, 22) == 0, describe_responses(results))
