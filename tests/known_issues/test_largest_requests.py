"""Sends the largest requests of every endpoint, many at once, to a server with limited memory."""

import asyncio
import base64
import gzip
import json
import resource
import uuid

import pytest
import yarl

from support import (
    TRANSIENT_OUTCOMES,
    check_behavior,
    count_outcomes,
    create_table,
    create_upsert,
    generate_base64,
    map_concurrently,
)
from test_memory import encode_scip_index, read_peak_mib

CLIENT_COUNT = 40
RETRY_COUNT = 20
THREAD_COUNT = 8
MAX_LIMIT = 100_000
# The first arena of the allocator alone exceeds a smaller limit on the data segment.
MIN_CAPPED_MIB = 2048
TABLES = {
    # The number of rows, the rows of one commit, and the function that gives the text of a row.
    "Small": (200_000, 50_000, lambda: generate_base64(30)),
    "Medium": (40_000, 10_000, lambda: generate_base64(750)),
    "Large": (48, 12, lambda: generate_base64(750_000)),
    # JSON takes six bytes for each of these characters.
    "Escaped": (36, 2, lambda: "\x02" * 999_990 + generate_base64(6)),
}


async def create_database(cluster):
    """Fills `TABLES` on `main`, and rewrites them on `feature`. Returns versions of `main`."""
    server = await cluster.start_server(thread_count=4)

    async def write_rows(branch):
        for table, (row_count, commit_row_count, generate_text) in TABLES.items():
            for first_key in range(0, row_count, commit_row_count):
                keys = range(first_key, first_key + commit_row_count)
                mutations = (create_upsert(table, key, text=generate_text()) for key in keys)
                version = await server.commit_mutations(*mutations, branch=branch)
        return version

    tables = (create_table(table, text="string") for table in [*TABLES, "Written", "Counter"])
    empty_version = await server.commit_mutations(*tables)
    await write_rows("main")
    await server.create_branch("feature")
    await write_rows("feature")
    for branch in ("target", "written", "restored"):
        await server.create_branch(branch)
    for _ in range(40):
        mutation = create_upsert("Counter", 1, text=generate_base64(300_000))
        version = await server.commit_mutations(mutation, message="m" * 64_000)
    await server.stop_process()
    return empty_version, version - 1


def list_requests(empty_version, earlier_version):
    """Returns the method, path and body of each request by its name."""
    requests = {}

    def add_request(name, method, path, **fields):
        if method == "POST":
            requests[name] = method, path, json.dumps(fields, separators=(",", ":")).encode()
        else:
            requests[name] = method, yarl.URL(path).with_query(fields).raw_path_qs, None

    for table in TABLES:
        scan = {"op": "scan", "table": table, "limit": MAX_LIMIT}
        add_request(f"read {table}", "POST", "/v1/read", requests=[scan])
        page = {"table": table, "limit": MAX_LIMIT}
        add_request(f"diff {table}", "GET", "/v1/diff", branch="feature", **page)
        add_request(f"changes {table}", "GET", "/v1/changes", after_version=empty_version, **page)
        add_request(f"table stream {table}", "GET", "/v1/table-stream", table=table)
        query = f"MATCH (n:{table}) RETURN n"
        add_request(f"query stream {table}", "POST", "/v1/query-stream", query=query)
        row_count = min(TABLES[table][0] * 3 // 5, 50_000)
        add_request(f"query {table}", "POST", "/v1/query", query=f"{query} LIMIT {row_count}")
    scans = [{"op": "scan", "table": "Medium"}] * 1000
    add_request("many scans", "POST", "/v1/read", requests=scans)
    gets = [{"op": "get", "table": "Large", "key": {"id": key}} for key in range(48)]
    add_request("gets", "POST", "/v1/read", requests=gets, version=earlier_version)
    add_request("diff summary", "GET", "/v1/diff", branch="feature", summary="true")
    add_request("log", "GET", "/v1/log", limit=MAX_LIMIT)
    add_request("history", "POST", "/v1/history", table="Counter", key={"id": 1}, limit=MAX_LIMIT)
    add_request("tables", "GET", "/v1/tables", version=earlier_version)
    add_request("dry run", "POST", "/v1/merge", source="feature", dry_run=True)
    add_request("revert", "POST", "/v1/revert", version=empty_version + 1, dry_run=True)

    shared = {"query": "RETURN [i IN range(1, 300) | $text]", "parameters": {"text": "a" * 100_000}}
    maps = {"query": "RETURN size($rows)", "parameters": {"rows": [{"id": 1}] * 990_000}}
    few_maps = {**maps, "parameters": {"rows": [{"id": 1, "x": 1}] * 90_000}}
    for name, fields in {"shared": shared, "maps": maps, "few maps": few_maps}.items():
        add_request(f"query of {name}", "POST", "/v1/query", **fields)
        add_request(f"stream of {name}", "POST", "/v1/query-stream", format="arrow", **fields)
    add_request("long text", "POST", "/v1/query", query=f"RETURN size([{'1,' * 12_000}1])")

    written = {"branch": "written"}
    for name, fields in {"maps": maps, "few maps": few_maps}.items():
        fields = {**fields, "query": "MERGE (n:Written {id: size($rows)})"}
        add_request(f"write of {name}", "POST", "/v1/query", **fields, **written)
    for name, row_count, text_bytes in [("many", 100_000, 60), ("large", 15, 750_000)]:
        rows = [
            create_upsert("Written", key, text=generate_base64(text_bytes))
            for key in range(row_count)
        ]
        add_request(f"commit of {name} rows", "POST", "/v1/commit", mutations=rows, **written)
    resolutions = [{"table": "Small", "key": {"id": k}, "take": "source"} for k in range(MAX_LIMIT)]
    fields = {"branch": "target", "source": "feature"}
    add_request("resolutions", "POST", "/v1/merge", **fields, resolutions=resolutions, dry_run=True)
    add_request("merge", "POST", "/v1/merge", **fields)
    add_request("pin", "POST", "/v1/pins", version=earlier_version)
    add_request("tag", "POST", "/v1/tags", tag="$ID", version=earlier_version)
    add_request("fork", "POST", "/v1/branches", branch="$ID", source_version=earlier_version)
    add_request("restore", "POST", "/v1/restore", version=1, branch="restored")
    requests["upload"] = "POST", "/v1/uploads?write_id=$ID", bytes(4 << 20)
    for name, occurrence_count in [("small", 25_000), ("large", 140_000)]:
        content = base64.b64encode(gzip.compress(encode_scip_index(1, occurrence_count), 1))
        inputs = [{"name": "index.scip", "content": content.decode()}]
        fields = {"write_id": "$ID", "scip": {"repository": "a"}, "inputs": inputs}
        add_request(f"{name} import", "POST", "/v1/loads", **fields, **written)
    for name in ("compact", "verify", "gc"):
        add_request(name, "POST", f"/v1/{name}", branch="feature")
    return requests


async def send_request(server, request):
    """Returns the response, or the last status of its job. `$ID` becomes a new name."""
    (method, path, body), name = request, uuid.uuid4().hex
    body = body and body[:200].replace(b"$ID", name.encode()) + body[200:]
    keeps_content = path.startswith(("/v1/loads", "/v1/compact", "/v1/verify", "/v1/gc"))
    path = path.replace("$ID", name)
    return await server.wait_for_job(await server.send_raw(method, path, body, None, keeps_content))


async def start_capped_server(cluster, memory_mib):
    server = await cluster.start_server("--memory-mib", memory_mib, thread_count=THREAD_COUNT)
    if memory_mib >= MIN_CAPPED_MIB:
        resource.prlimit(server.process.pid, resource.RLIMIT_DATA, (memory_mib << 20,) * 2)
    return server


@pytest.mark.parametrize("memory_mib", [512, 2048])
async def test_largest_requests_stay_within_limit(cluster, memory_mib):
    await cluster.start_emulator()
    requests = list_requests(*await create_database(cluster))
    server = await start_capped_server(cluster, memory_mib)

    async def send_together(name, requests):
        responses = await map_concurrently(
            lambda request: send_request(server, request), requests, len(requests)
        )
        outcomes, peak_mib = count_outcomes(responses), read_peak_mib(server)
        expected = {"ok", "limit_exceeded", "write_in_progress", *TRANSIENT_OUTCOMES}
        check_behavior(
            server.is_running and peak_mib <= memory_mib and set(outcomes) <= expected,
            f"{name}: {peak_mib} MiB, outcomes {dict(outcomes)}",
        )

    for name, request in requests.items():
        await send_together(name, [request] * CLIENT_COUNT)
        for _ in range(RETRY_COUNT):
            response = await send_request(server, request)
            if response.outcome != "throttled":
                break
            await asyncio.sleep(1)
        check_behavior(response.outcome != "throttled", f"{name} alone: {response}")
    await send_together("all", [*requests.values()] * 3)
