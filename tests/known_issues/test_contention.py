"""Writers that starve beside other writers, with no fault."""

import asyncio
import json
import time

import pytest

from support import (
    STORE_URL,
    check_behavior,
    count_late_or_failed,
    count_outcomes,
    create_key,
    create_table,
    create_upsert,
    describe_responses,
    run_closed_loop,
    run_open_loop,
    send_small_commit,
    sum_metric,
)


def send_guarded_write(server, key, expected_value, value):
    precondition = {"table": "Counter", "key": {"id": key}, "equals": {"value": expected_value}}
    mutation = create_upsert("Counter", key, value=value)
    return server.send_commit(mutation, preconditions=[precondition])


async def increment_counter(client_servers, duration_s, pauses_s=None):
    """Runs a client on each server. Returns the responses to the writes, and each client's wins."""
    win_counts, deadline = [0] * len(client_servers), time.monotonic() + duration_s
    await client_servers[0].commit_mutations(
        create_table("Counter", value="int64"), create_upsert("Counter", 1, value=0)
    )

    async def send_increment(client_index):
        server, request = client_servers[client_index], {"table": "Counter", "key": {"id": 1}}
        body = await server.require_success("POST", "/v1/read", requests=[{"op": "get", **request}])
        value = body["results"][0]["rows"][0]["value"]
        response = await send_guarded_write(server, 1, value, value + 1)
        if response.outcome == "ok" and time.monotonic() < deadline:
            win_counts[client_index] += 1
            await asyncio.sleep(pauses_s[client_index] if pauses_s else 0)
        return response

    return await run_closed_loop(len(client_servers), duration_s, send_increment), win_counts


@pytest.mark.known_issue
async def test_client_of_store_only_server_wins_guarded_row(cluster):
    await cluster.start_emulator("s3")
    servers = [await cluster.start_server() for _ in range(2)]
    last_server = await cluster.start_server(*([] if cluster.is_control else ["--store-only"]))
    _, win_counts = await increment_counter([*servers, *servers, last_server], 20)
    check_behavior(min(win_counts) >= sum(win_counts) / len(win_counts) / 4, f"wins {win_counts}")


@pytest.mark.known_issue(is_timing_dependent=True)
async def test_pausing_clients_do_not_starve_others_on_guarded_row(cluster):
    """Every second client pauses after a win. The others must win a quarter of an equal share."""
    client_count = 64
    await cluster.start_emulator("s3")
    servers = await cluster.start_servers(4)
    client_servers = [servers[index // 2 % 4] for index in range(client_count)]
    pauses_s = None if cluster.is_control else [0, 0.1] * (client_count // 2)
    _, win_counts = await increment_counter(client_servers, 40, pauses_s)
    check_behavior(min(win_counts[::2]) >= sum(win_counts) / client_count / 4, f"wins {win_counts}")


@pytest.mark.known_issue
async def test_conflicts_are_answered_on_slow_store(cluster):
    await cluster.start_emulator("one-write-per-second")
    server = await cluster.start_server()
    responses, _ = await increment_counter([server] * (8 if cluster.is_control else 40), 25)
    is_correct = set(count_outcomes(responses)) <= {"ok", "conflict"}
    check_behavior(is_correct, describe_responses(responses))


@pytest.mark.known_issue(is_timing_dependent=True)
async def test_contended_row_causes_no_takeover(cluster):
    """In each round, 95 clients claim one row. In the control, each claims a row of its own."""
    client_count, round_count, takeover_count = 95, 12, 0
    await cluster.start_emulator("s3")
    servers = await cluster.start_servers(client_count)
    rows = (create_upsert("Counter", key, value=0) for key in range(client_count * round_count))
    await servers[0].commit_mutations(create_table("Counter", value="int64"), *rows)
    for first_key in range(0, client_count * round_count, client_count):
        # After 3 s the committer releases its role, so each round starts without a standby.
        await asyncio.sleep(4)
        writes = (
            send_guarded_write(server, first_key + index * cluster.is_control, 0, 1)
            for index, server in enumerate(servers)
        )
        await asyncio.gather(*writes)
        takeover_count = await sum_metric(servers, "takeovers_total")
        check_behavior(takeover_count <= 1, f"{takeover_count} takeovers")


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
