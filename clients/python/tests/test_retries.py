"""Each path of the retry logic, against a scripted server."""

import json
import socket

import pytest

import zograph
from support import ScriptedServer
from zograph._transport import BlockingTransport
from zograph.models import Receipt

LOST = None
RECEIPT = (200, {"version": 7, "write_id": "w", "replayed": True})
COMMITTED = (200, {"status": "committed", "version": 7})
NOT_COMMITTED = (200, {"status": "not_committed"})


def build_error(status, code, **headers):
    return status, {"error": {"code": code, "message": "cause", "details": {"k": 1}}}, headers


CONFLICT = build_error(409, "conflict")
UNAVAILABLE = build_error(503, "unavailable")
REUSED = build_error(422, "write_id_reused")


@pytest.fixture
def closed_url():
    """A bound port that refuses connections."""
    with socket.socket() as reservation:
        reservation.bind(("127.0.0.1", 0))
        yield f"http://127.0.0.1:{reservation.getsockname()[1]}"


# In `paths`, c is a commit and s is a status call.
@pytest.mark.parametrize(
    ("responses", "retry_timeout_s", "expected", "paths"),
    [
        ([CONFLICT], 60, zograph.ConflictError, "c"),
        ([LOST, UNAVAILABLE, RECEIPT], 60, Receipt, "ccc"),
        ([(502, b"<html>"), RECEIPT], 60, Receipt, "cc"),
        ([(200, b"{"), RECEIPT], 60, Receipt, "cc"),
        ([UNAVAILABLE, CONFLICT], 60, zograph.ConflictError, "cc"),
        ([LOST, CONFLICT, NOT_COMMITTED], 60, zograph.ConflictError, "ccs"),
        ([LOST, CONFLICT, LOST, COMMITTED, RECEIPT], 60, Receipt, "ccssc"),
        ([LOST, REUSED], 60, zograph.WriteIdReusedError, "cc"),
        ([UNAVAILABLE], 0, zograph.UnavailableError, "c"),
        ([LOST, NOT_COMMITTED], 0, zograph.UnavailableError, "cs"),
        ([build_error(503, "write_in_progress"), COMMITTED, RECEIPT], 0, Receipt, "csc"),
        ([LOST, COMMITTED, LOST], 0, Receipt, "csc"),
        ([LOST, COMMITTED, REUSED], 0, zograph.WriteIdReusedError, "csc"),
        ([LOST, UNAVAILABLE], 0, zograph.OutcomeUnknownError, "cs"),
        ([LOST, build_error(401, "unauthenticated")], 60, zograph.OutcomeUnknownError, "ccs"),
        ([build_error(503, "store_denied")], 60, zograph.StoreDeniedError, "c"),
        ([build_error(500, "internal")], 60, zograph.InternalError, "c"),
        ([LOST, build_error(500, "internal"), COMMITTED, RECEIPT], 60, Receipt, "ccsc"),
        ([(307, b"", {"location": "/other"})], 60, zograph.OutcomeUnknownError, "cs"),
        ([(413, b"<html>"), NOT_COMMITTED], 60, zograph.InvalidRequestError, "cs"),
        ([(499, b"<html>"), COMMITTED, RECEIPT], 60, Receipt, "csc"),
        ([(408, b"<html>"), CONFLICT, COMMITTED, RECEIPT], 60, Receipt, "ccsc"),
        ([(429, b"<html>"), COMMITTED, RECEIPT], 0, Receipt, "csc"),
        ([(504, {"error": {"code": "Timeout", "message": ""}}), RECEIPT], 60, Receipt, "cc"),
        ([build_error(504, "internal"), RECEIPT], 60, Receipt, "cc"),
        ([build_error(400, "write_id_reused"), COMMITTED, RECEIPT], 60, Receipt, "csc"),
    ],
)
def test_commit_outcome(create_client, responses, retry_timeout_s, expected, paths):
    with ScriptedServer(*responses) as server:
        try:
            outcome = create_client(server.url, retry_timeout_s=retry_timeout_s).commit([])
            assert outcome.version == 7
        except zograph.ZographError as error:
            outcome = error
    assert type(outcome) is expected
    names = {"c": "/v1/commit", "s": "/v1/write-status"}
    assert [path for path, _ in server.requests] == [names[letter] for letter in paths]
    [write_id] = {json.loads(body)["write_id"] for _, body in server.requests}
    if expected is zograph.OutcomeUnknownError:
        assert outcome.details == {"branch": "main", "write_id": write_id}


def test_lost_deletion_on_a_reused_connection_is_resolved(create_client):
    with ScriptedServer(RECEIPT, LOST, CONFLICT, NOT_COMMITTED) as server:
        client = create_client(server.url)
        client.commit([])
        with pytest.raises(zograph.ConflictError):
            client.delete_branch("b")
    assert server.requests[-1][0] == "/v1/write-status"


def test_committed_query_without_its_rows_is_not_an_empty_result(create_client):
    with ScriptedServer(LOST, COMMITTED, LOST) as server:
        with pytest.raises(zograph.ResultLostError) as caught:
            create_client(server.url, retry_timeout_s=0).execute("CREATE (:File)")
        assert caught.value.details["version"] == 7


def test_retry_after_is_honoured(monkeypatch):
    delays_s = []

    async def record_delay(_, duration_s):
        delays_s.append(duration_s)

    monkeypatch.setattr(BlockingTransport, "sleep", record_delay)
    throttled = build_error(429, "throttled", **{"retry-after": "30"})
    with ScriptedServer(throttled, LOST, RECEIPT) as server, zograph.Client(server.url) as client:
        client.commit([])
    assert 30 <= delays_s[0] < 31 and delays_s[1] < 1


def test_refused_connection_is_a_definite_failure(create_client, closed_url):
    with pytest.raises(zograph.UnavailableError, match=f"cannot reach {closed_url}"):
        create_client(closed_url, retry_timeout_s=0).commit([])


def test_client_switches_from_a_failed_server(create_client, closed_url, monkeypatch):
    monkeypatch.setattr("zograph._servers._EXCLUSION_S", 3600)
    with ScriptedServer(UNAVAILABLE) as failed, ScriptedServer(RECEIPT) as healthy:
        client = create_client([closed_url, failed.url, healthy.url + "/prefix/"])
        for _ in range(5):
            client.commit([])
    assert len(failed.requests) <= 1
    assert [path for path, _ in healthy.requests] == ["/prefix/v1/commit"] * 5


def test_error_of_a_later_release_keeps_its_code(create_client):
    with ScriptedServer(build_error(400, "new_code")) as server:
        with pytest.raises(zograph.ZographError) as caught:
            create_client(server.url).list_tables()
        assert (caught.value.code, caught.value.details) == ("new_code", {"k": 1})


@pytest.mark.parametrize(
    "options",
    [
        {"url": []},
        {"url": "localhost:7400"},
        {"url": "http://user:secret@localhost"},
        {"token": "secret\r\nx: y"},
        {"retry_timeout_s": -1},
        {"request_timeout_s": 0},
    ],
)
def test_invalid_options_are_refused_without_showing_secrets(options):
    with pytest.raises(ValueError) as caught:
        zograph.Client(**options)
    assert "secret" not in str(caught.value)
