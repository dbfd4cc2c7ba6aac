"""A large SCIP import beside indexers that keep replacing its files."""

import asyncio
import base64
import itertools
import random
import uuid

import pytest

from support import check_behavior, count_late_or_failed, describe_responses, encode_varint

FILE_COUNT = 48
FUNCTION_COUNT = 250
INDEXER_COUNT = 16
IMPORT_TIMEOUT_S = 45


def encode_field(field_number, content):
    return encode_varint(field_number << 3 | 2) + encode_varint(len(content)) + content


def encode_occurrence(line, file_index, function_index, is_definition):
    symbol = b"x py p 1 some/package/module/f%d_%d()." % (file_index, function_index)
    fields = encode_field(1, encode_varint(line) + b"\x04\x05") + encode_field(2, symbol)
    if is_definition:
        body_range = encode_varint(line) + b"\x00" + encode_varint(line + 9) + b"\x00"
        fields += b"\x18\x01" + encode_field(7, body_range)
    return encode_field(2, fields)


def encode_document(file_index, first_line):
    """Each function calls eight others."""
    generator, content = random.Random(file_index), encode_field(1, b"f%d.py" % file_index)
    for function_index in range(FUNCTION_COUNT):
        line = first_line + function_index * 10
        content += encode_occurrence(line, file_index, function_index, True)
        for offset in range(1, 9):
            callee = generator.randrange(FILE_COUNT), generator.randrange(FUNCTION_COUNT)
            content += encode_occurrence(line + offset, *callee, False)
    return encode_field(2, content)


async def import_documents(server, *documents):
    index = encode_field(1, encode_field(3, b"file:///project")) + b"".join(documents)
    inputs = [{"name": "index.scip", "content": base64.b64encode(index).decode()}]
    fields = {"write_id": uuid.uuid4().hex, "scip": {"repository": "a"}, "inputs": inputs}
    return await server.wait_for_job(await server.send_request("POST", "/v1/loads", **fields))


@pytest.mark.exclusive
async def test_large_import_does_not_stop_indexers(cluster):
    """Each indexer replaces its own files. In the control, no large import runs beside them."""
    versions = [[encode_document(index, line) for index in range(FILE_COUNT)] for line in (0, 1)]
    await cluster.start_emulator("s3")
    servers = [await cluster.start_server(thread_count=4) for _ in range(2)]
    await import_documents(servers[0], *versions[0])
    responses = []

    async def run_indexer(indexer_index):
        for documents in itertools.cycle(reversed(versions)):
            for document in documents[indexer_index::INDEXER_COUNT]:
                responses.append(await import_documents(servers[0], document))

    for indexer_index in range(INDEXER_COUNT):
        cluster.start_task(run_indexer(indexer_index))
    await asyncio.sleep(5)
    responses.clear()
    if not cluster.is_control:
        large_import = asyncio.ensure_future(import_documents(servers[1], *versions[1]))
        _, running = await asyncio.wait([large_import], timeout=IMPORT_TIMEOUT_S)
        large_import.cancel()
        check_behavior(not running, f"the import still runs; {describe_responses(responses)}")
    await asyncio.sleep(10)
    check_behavior(count_late_or_failed(responses, 2) == 0, describe_responses(responses))
