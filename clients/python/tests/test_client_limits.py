"""Reads among the write methods, the retry budget and the limit on connections."""

import asyncio
import json
import threading
import time

import pytest

import zograph
from support import ScriptedServer
from test_retries import COMMITTED, CONFLICT, LOST, NOT_COMMITTED
from zograph import _asyncio_transport, _budget


@pytest.mark.parametrize(
    ("query", "is_write"),
    [
        ("MATCH (f:File) RETURN count(f)", False),
        ("MATCH (f:Set {create: 'it\\'s DELETE'}) RETURN f.set, $drop, `merge` // SET", False),
        ("match (f:File) set f.size = 1", True),
        ("MATCH (f {path: '//'}) /* it's */ DELETE f RETURN 'x'", True),
        ("DROP TABLE File", True),
        (r"MATCH (f:File) WHERE f.`a\`b` > 0 SET f.`a\`b` = 1", True),
    ],
)
@pytest.mark.parametrize("is_transaction", [False, True])
def test_only_a_write_asks_its_status_after_a_lost_reply(
    create_client, query, is_write, is_transaction
):
    with ScriptedServer(LOST, CONFLICT, NOT_COMMITTED) as server:
        client = create_client(server.url)
        with pytest.raises(zograph.ConflictError):
            client.run_transaction([query]) if is_transaction else client.execute(query)
    assert (server.requests[-1][0] == "/v1/write-status") == is_write
    assert json.loads(server.requests[0][1]).get("read_only", False) != is_write


def test_conflicts_refill_the_retry_budget(create_client, monkeypatch):
    monkeypatch.setattr(_budget, "_MAX_TOKENS", 2)
    monkeypatch.setattr(_budget, "RESEND_INTERVAL_S", 3600)
    with ScriptedServer(*[LOST, CONFLICT] * 5) as server:
        client = create_client(server.url, retry_timeout_s=10)
        for _ in range(5):
            with pytest.raises(zograph.ConflictError):
                client.query("RETURN 1")


def test_long_polls_take_no_connection_from_writes(monkeypatch):
    monkeypatch.setattr(_asyncio_transport, "_MAX_CONNECTIONS_PER_SERVER", 1)
    has_poll, has_written = threading.Event(), threading.Event()

    def hold_poll():
        has_poll.set()
        has_written.wait()

    async def write_beside_poll(url):
        async with zograph.AsyncClient(url) as client:
            poll = asyncio.create_task(client.get_changes(after_version=1, wait_s=20))
            try:
                await asyncio.to_thread(has_poll.wait)
                return await asyncio.wait_for(client.get_write_status("w"), 30)
            finally:
                poll.cancel()
                has_written.set()

    with ScriptedServer(hold_poll, COMMITTED) as server:
        assert asyncio.run(write_beside_poll(server.url)).version is not None


def test_streams_wait_for_a_connection(monkeypatch):
    monkeypatch.setattr(_asyncio_transport, "_MAX_CONNECTIONS_PER_SERVER", 1)
    lock, overlaps = threading.Lock(), []

    def refuse_slowly():
        overlaps.append(lock.locked())
        with lock:
            time.sleep(0.02)
        return CONFLICT

    async def open_streams(url):
        async with zograph.AsyncClient(url) as client:
            calls = (client.query_arrow("RETURN 1") for _ in range(5))
            await asyncio.gather(*calls, return_exceptions=True)

    with ScriptedServer(refuse_slowly) as server:
        asyncio.run(open_streams(server.url))
    assert overlaps == [False] * 5


def test_a_slow_transaction_gets_a_copy(create_client):
    result = (200, {"version": 1, "results": []})
    has_returned = threading.Event()
    with ScriptedServer(*[result] * 10, lambda: has_returned.wait() and None, result) as server:
        client = create_client(server.url, retry_timeout_s=0, request_timeout_s=20)
        try:
            for _ in range(11):
                assert client.run_transaction(["CREATE (:File)"]).version == 1
        finally:
            has_returned.set()
