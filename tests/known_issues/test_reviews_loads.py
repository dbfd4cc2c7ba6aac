"""Imports that equal no serial order of themselves and the commits beside them."""

import asyncio
import base64
import signal

import pytest

from support import check_behavior, encode_varint, require_status

# Only the index and the fragments of the large import are puts of this size.
MIN_LARGE_PUT_BYTES = 8192


def encode_bytes_field(number, content):
    return encode_varint(number << 3 | 2) + encode_varint(len(content)) + content


def send_import(server, file_count, write_id, preconditions=(), **file_values):
    paths = (b"module_%d.py" % number for number in range(file_count))
    index = encode_bytes_field(1, encode_bytes_field(3, b"file:///project"))
    index += b"".join(encode_bytes_field(2, encode_bytes_field(1, path)) for path in paths)
    return server.send_request(
        "POST",
        "/v1/loads",
        write_id=write_id,
        preconditions=preconditions,
        scip={"repository": "a", "file_values": file_values},
        inputs=[{"name": "index.scip", "content": base64.b64encode(index).decode()}],
    )


@pytest.mark.known_issue
async def test_large_import_is_not_overruled_by_older_generation(cluster):
    """Both serial orders end with generation 5, after which the guard of generation 4 fails."""
    emulator = await cluster.start_emulator()
    server = await cluster.start_server()
    require_status(await send_import(server, 1, "first"))
    column = {"name": "generation", "type": "int64", "nullable": True}
    await server.commit_mutations({"op": "add_column", "table": "File", "column": column})
    key, large_put_count, is_paused = {"path": "a/module_0.py"}, 0, asyncio.Event()

    def pause_at_first_fragment(method, headers):
        nonlocal large_put_count
        if method == "PUT" and int(headers.get("Content-Length", 0)) >= MIN_LARGE_PUT_BYTES:
            large_put_count += 1
            if large_put_count == 2:
                importer.process.send_signal(signal.SIGSTOP)
                is_paused.set()
        return emulator

    async def import_older_generation():
        guard = {"table": "File", "key": key, "less_than": {"generation": 4}}
        require_status(await send_import(server, 1, "older", [guard], generation=4))

    store_port = await cluster.start_store_proxy(pause_at_first_fragment)
    importer = await cluster.start_server(store_port=store_port)
    if cluster.is_control:
        await import_older_generation()
    start = cluster.start_task(send_import(importer, 20_000, "newer", generation=5))
    await is_paused.wait()
    if not cluster.is_control:
        await import_older_generation()
    importer.process.send_signal(signal.SIGCONT)
    job = (await server.wait_for_job(require_status(await start))).body

    query = "MATCH (f:File {path: $path}) RETURN f.generation"
    result = await server.require_success("POST", "/v1/query", query=query, parameters=key)
    check_behavior(
        job["state"] != "succeeded" or result["rows"] == [[5]],
        f"the import has {job['state']}, and the file has the generation {result['rows']}",
    )
