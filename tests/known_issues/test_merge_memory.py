"""Merges whose resolutions take much of the memory of a small server."""

import pytest

from support import check_behavior, create_table, create_upsert, generate_base64

ROW_COUNT = 100_000


@pytest.mark.parametrize("is_dry_run", [True, False])
async def test_idle_server_merges_with_most_resolutions(cluster, is_dry_run):
    await cluster.start_emulator()
    writer = await cluster.start_server()
    await writer.commit_mutations(*(create_table(it, text="string") for it in ("Small", "Large")))
    await writer.create_branch("feature")
    for branch in ("main", "feature"):
        rows = (create_upsert("Small", key, text=branch) for key in range(ROW_COUNT))
        await writer.commit_mutations(*rows, branch=branch)
        for first_key in range(0, 48, 12):
            keys = range(first_key, first_key + 12)
            rows = (create_upsert("Large", key, text=generate_base64(750_000)) for key in keys)
            await writer.commit_mutations(*rows, branch=branch)
    await writer.stop_process()
    server = await cluster.start_server("--memory-mib", 512)
    keys = range(1 if cluster.is_control else ROW_COUNT)
    resolutions = [{"table": "Small", "key": {"id": key}, "take": "source"} for key in keys]
    fields = {"source": "feature", "on_conflict": "target", "dry_run": is_dry_run}
    response = await server.send_request("POST", "/v1/merge", resolutions=resolutions, **fields)
    check_behavior(response.outcome != "throttled", str(response))
    # On a slow machine, the request can end before the merge does.
    assert response.outcome in ("ok", "write_in_progress", "outcome_unknown", "unavailable")
