"""Several servers: load balancing, frozen servers and copies of slow requests.

A client that waits for a held request would wait for `request_timeout_s`, so no test has a clock.
"""

import json
import threading
import time

import pytest

import zograph
from support import ScriptedServer
from test_retries import COMMITTED, CONFLICT, NOT_COMMITTED, RECEIPT, UNAVAILABLE, build_error
from zograph._servers import ServerPool

FOREVER = {"request_timeout_s": 3600}


@pytest.fixture
def prefer_first_server(monkeypatch):
    monkeypatch.setattr("zograph._servers.RANDOM.randrange", lambda _: 0)


@pytest.fixture
def hedge_at_once(monkeypatch):
    monkeypatch.setattr(ServerPool, "get_hedge_delay_s", lambda *_: 0.001)


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.005)


def list_write_ids(server):
    return [json.loads(body)["write_id"] for _, body in server.requests]


def test_load_returns_to_a_restarted_server(create_client):
    with ScriptedServer(UNAVAILABLE, RECEIPT) as restarted, ScriptedServer(RECEIPT) as other:
        client = create_client(f"{restarted.url}, {other.url}")
        wait_until(lambda: client.commit([]) and len(restarted.requests) > 10)
        other.requests.clear()
        wait_until(lambda: client.commit([]) and len(other.requests) > 10)


def test_a_frozen_server_gets_one_call(create_client, prefer_first_server):
    with ScriptedServer(RECEIPT) as frozen, ScriptedServer(RECEIPT) as healthy:
        frozen.is_running.clear()
        client = create_client([frozen.url, healthy.url], **FOREVER)
        for _ in range(4):
            assert client.commit([]).version == 7
        assert list_write_ids(frozen) == list_write_ids(healthy)[:1]
        frozen.is_running.set()
        wait_until(lambda: client.commit([]) and len(frozen.requests) > 1)


@pytest.mark.parametrize(
    ("responses", "expected"),
    [
        ([CONFLICT, NOT_COMMITTED], zograph.ConflictError),
        ([CONFLICT, COMMITTED, RECEIPT], zograph.models.Receipt),
        ([CONFLICT, build_error(403, "forbidden")], zograph.OutcomeUnknownError),
    ],
)
def test_a_refusal_is_not_final_while_a_copy_is_frozen(
    create_client, prefer_first_server, responses, expected
):
    with ScriptedServer(RECEIPT) as frozen, ScriptedServer(*responses) as healthy:
        frozen.is_running.clear()
        try:
            outcome = create_client([frozen.url, healthy.url], **FOREVER).commit([])
        except zograph.ZographError as error:
            outcome = error
    assert type(outcome) is expected
    assert healthy.requests[1][0] == "/v1/write-status"


@pytest.mark.parametrize("slow_response", [RECEIPT, CONFLICT])
def test_a_refused_copy_waits_for_a_slow_one(
    create_client, prefer_first_server, hedge_at_once, monkeypatch, slow_response
):
    monkeypatch.setattr("zograph._servers.Server.is_unresponsive", lambda *_: False)

    def answer_last():
        wait_until(lambda: fast.requests)
        time.sleep(0.05)
        return slow_response

    with ScriptedServer(answer_last) as slow, ScriptedServer(CONFLICT) as fast:
        client = create_client([slow.url, fast.url], **FOREVER)
        if slow_response is RECEIPT:
            assert client.commit([]).version == 7
        else:
            with pytest.raises(zograph.ConflictError):
                client.commit([])
    # No status call has fenced the write ID.
    assert len(fast.requests) == 1 and list_write_ids(fast) == list_write_ids(slow)


def test_a_slow_request_is_repeated_behind_a_load_balancer(create_client):
    is_released = threading.Event()
    responses = [*[RECEIPT] * 8, lambda: is_released.wait() and None, RECEIPT]
    with ScriptedServer(*responses) as balancer:
        client = create_client(balancer.url, **FOREVER)
        for _ in range(9):
            client.commit([])
        is_released.set()
    assert len(balancer.requests) > len(set(list_write_ids(balancer))) == 9


def test_copies_of_slow_requests_stay_within_the_budget(create_client, hedge_at_once):
    with ScriptedServer(lambda: time.sleep(0.03) or RECEIPT) as overloaded:
        client = create_client(overloaded.url)
        for _ in range(30):
            client.commit([])
    assert 30 < len(overloaded.requests) <= 30 + 10 + 3


def test_resends_of_refused_requests_stay_within_the_budget(create_client):
    refusal = (429, {"error": {"code": "throttled", "message": "full", "details": {}}})
    with ScriptedServer(refusal) as overloaded:
        # Each call may try every URL without a backoff.
        client = create_client([overloaded.url] * 500, retry_timeout_s=1)
        for _ in range(3):
            with pytest.raises(zograph.ThrottledError):
                client.commit([])
    assert 3 < len(overloaded.requests) <= 200 + 3 * (1 + 12)


def test_the_hedge_delay_follows_the_latency():
    pool = ServerPool(["http://localhost"])
    for latency_s in [0.001, 2] * 50:
        pool.record_success(str(latency_s), latency_s, refunded_count=0)
    assert pool.get_hedge_delay_s("0.001") == 0.05
    assert 4 <= pool.get_hedge_delay_s("2") < 4.1


def test_a_request_without_a_response_times_out(create_client):
    with ScriptedServer(RECEIPT) as frozen:
        frozen.is_running.clear()
        client = create_client(frozen.url, request_timeout_s=0.05, retry_timeout_s=0)
        with pytest.raises(zograph.UnavailableError):
            client.list_tables()
        with pytest.raises(zograph.OutcomeUnknownError):
            client.commit([])


def test_a_server_with_denied_credentials_is_skipped(create_client, prefer_first_server):
    denied = build_error(503, "store_denied", **{"retry-after": "3600"})
    with ScriptedServer(denied) as first, ScriptedServer(RECEIPT, denied) as second:
        client = create_client([first.url, second.url])
        assert client.commit([]).version == 7
        with pytest.raises(zograph.StoreDeniedError):
            client.commit([])
