"""The outcome of jobs, and of changes other than commits, against a scripted server."""

import io
import json
import socket
import threading
import time
import types
from urllib.parse import parse_qs, urlsplit

import pytest

import zograph
from support import ScriptedServer
from test_operations import UNDECIDED
from test_retries import COMMITTED, CONFLICT, LOST, NOT_COMMITTED, UNAVAILABLE
from zograph.models import MergeResult

MERGE = {"version": 7, "write_id": "w", "replayed": True, "dry_run": False}
MERGE |= {"tables": [], "resolved_conflict_count": 0}
PART = (200, {"part_id": "p"})
PIN = {"pin_id": "p", "version": 1, "expires_at": "2026-03-01T00:00:00Z"}


def build_progress_error(**details):
    error = {"code": "write_in_progress", "message": "", "details": {"job_id": "j", **details}}
    return 503, {"error": error}


def build_job(state, code=None):
    job = {"job_id": "j", "kind": "merge", "branch": "main", "state": state, "result": MERGE}
    job |= {"version": None, "write_id": None}
    job["error"] = code and {"code": code, "message": "cause", "details": {}}
    return 200, {**job, "progress": {"phase": "", "completed": 0, "total": None}}


OWN_JOB, OTHER_JOB = build_progress_error(), build_progress_error(started_by_other_request=True)
RUNNING, SUCCEEDED = build_job("running"), build_job("succeeded")
FAILED, ABANDONED = build_job("failed", "conflict"), build_job("failed", "unavailable")
DENIED = (401, {"error": {"code": "unauthenticated", "message": "", "details": {}}})


def list_paths(server):
    return [urlsplit(path).path for path, _ in server.requests]


# In `paths`, m is a merge, j is a poll of its job and s is a status call.
@pytest.mark.parametrize(
    ("responses", "dry_run", "expected", "paths"),
    [
        ([OWN_JOB, RUNNING, SUCCEEDED, (200, MERGE)], False, MergeResult, "mjjm"),
        ([OWN_JOB, RUNNING, SUCCEEDED], True, MergeResult, "mjj"),
        ([OWN_JOB, FAILED], False, zograph.ConflictError, "mj"),
        ([OWN_JOB, FAILED], True, zograph.ConflictError, "mj"),
        ([OWN_JOB, ABANDONED, (200, MERGE)], False, MergeResult, "mjm"),
        ([OTHER_JOB, FAILED, (200, MERGE)], False, MergeResult, "mjm"),
        ([LOST, OTHER_JOB, FAILED, NOT_COMMITTED], False, zograph.ConflictError, "mmjs"),
        ([OWN_JOB, DENIED], False, zograph.OutcomeUnknownError, "mjs"),
        ([OWN_JOB, SUCCEEDED, DENIED], False, zograph.OutcomeUnknownError, "mjms"),
    ],
)
def test_a_merge_follows_its_job(create_client, responses, dry_run, expected, paths):
    with ScriptedServer(*responses) as server:
        try:
            outcome = create_client(server.url).merge_branch("b", dry_run=dry_run)
        except zograph.ZographError as error:
            outcome = error
    assert type(outcome) is expected
    names = {"m": "/v1/merge", "j": "/v1/jobs/j", "s": "/v1/write-status"}
    assert list_paths(server) == [names[letter] for letter in paths]


def test_a_load_that_is_cancelled_after_a_lost_reply_is_not_started_again(create_client):
    with ScriptedServer(PART, LOST, OTHER_JOB, FAILED, NOT_COMMITTED) as server:
        with pytest.raises(zograph.ConflictError):
            create_client(server.url).load({"File": [{"path": "a"}]}, write_id="w")
        assert list_paths(server)[2:] == ["/v1/loads", "/v1/jobs/j", "/v1/write-status"]


def test_the_status_of_a_given_write_id_is_no_receipt(create_client):
    with ScriptedServer(LOST, COMMITTED, LOST) as server:
        with pytest.raises(zograph.OutcomeUnknownError, match="committed at version 7") as caught:
            create_client(server.url, retry_timeout_s=0).commit([], write_id="w")
        assert caught.value.details == {"branch": "main", "write_id": "w"}


@pytest.mark.parametrize(
    ("method", "arguments", "reply"),
    [
        ("create_tag", ["t"], {"tag": "t", "version": 1}),
        ("delete_tag", ["t"], {"tag": "t", "version": 1}),
        ("create_pin", [], PIN),
        ("renew_pin", ["p"], PIN),
        ("release_pin", ["p"], PIN),
        ("set_retention", [None], {"retention_s": 1, "inherited": True, "min_retained_version": 1}),
    ],
)
def test_a_change_is_resent_and_decided_under_one_write_id(create_client, method, arguments, reply):
    def call_method(*responses):
        with ScriptedServer(*responses) as server:
            getattr(create_client(server.url), method)(*arguments)
        return {
            json.loads(body)["write_id"] if body else parse_qs(urlsplit(path).query)["write_id"][0]
            for path, body in server.requests
        }

    assert len(call_method(LOST, CONFLICT, COMMITTED, (200, reply))) == 1
    with pytest.raises(zograph.ConflictError):
        call_method(LOST, CONFLICT, NOT_COMMITTED)
    with pytest.raises(zograph.OutcomeUnknownError):
        call_method(LOST, DENIED)


@pytest.mark.parametrize(
    ("method", "arguments"),
    [
        ("create_token", ["t"]),
        ("revoke_token", ["t"]),
        ("start_compaction", []),
        ("start_collection", []),
        ("start_verification", []),
    ],
)
def test_a_change_without_a_write_id_is_resent_only_after_a_refusal(
    create_client, method, arguments
):
    with ScriptedServer(UNAVAILABLE, LOST, CONFLICT) as server:
        with pytest.raises(zograph.OutcomeUnknownError):
            getattr(create_client(server.url), method)(*arguments)
        assert len(server.requests) == 2


def test_a_token_creation_replaces_a_fenced_write_id(create_client):
    fenced = (409, {"error": {"code": "write_id_fenced", "message": "", "details": {}}})
    with ScriptedServer(fenced, (200, {"secret": "s"}), fenced) as server:
        client = create_client(server.url)
        assert client.create_token("t") == "s"
        with pytest.raises(zograph.WriteIdFencedError):
            client.create_token("t")
    assert len({json.loads(body)["write_id"] for _, body in server.requests}) == 5


def test_a_change_without_a_write_id_avoids_a_frozen_server(create_client, monkeypatch):
    monkeypatch.setattr("zograph._servers.RANDOM.randrange", lambda _: 0)
    reply = (200, {"secret": "s"})
    with ScriptedServer(reply) as frozen, ScriptedServer(reply) as healthy:
        frozen.is_running.clear()
        client = create_client([frozen.url, healthy.url], request_timeout_s=3600)
        assert client.create_token("t") == "s"
    assert (list_paths(frozen), list_paths(healthy)) == ([], ["/v1/tokens"])


def test_a_cancellation_that_fails_after_a_lost_reply_is_undecided(create_client):
    with ScriptedServer(LOST, DENIED) as server, pytest.raises(zograph.OutcomeUnknownError):
        create_client(server.url).get_write_status("w", cancel=True)


def test_an_upload_that_times_out_is_a_definite_failure(create_client):
    with ScriptedServer(UNDECIDED) as server, pytest.raises(zograph.LimitExceededError):
        create_client(server.url).load({"File": [{"path": "a"}]})


def test_sending_a_body_may_take_longer_than_connecting(monkeypatch):
    monkeypatch.setattr("zograph._transport.CONNECT_TIMEOUT_S", 0.5)
    response = json.dumps(MERGE).encode()

    def read_request_late():
        with listener.accept()[0] as connection, connection.makefile("rb") as request:
            time.sleep(1)
            headers = dict(
                line.lower().partition(b":")[::2] for line in iter(request.readline, b"\r\n")
            )
            request.read(int(headers[b"content-length"]))
            connection.sendall(b"HTTP/1.1 200 OK\r\nconnection: close\r\n\r\n" + response)

    with socket.create_server(("127.0.0.1", 0)) as listener:
        (server := threading.Thread(target=read_request_late)).start()
        url = f"http://127.0.0.1:{listener.getsockname()[1]}"
        with zograph.Client(url, retry_timeout_s=0) as client:
            # The body is larger than the buffers of both sockets.
            assert client.commit([], message="x" * (32 << 20)).version == 7
        server.join()


@pytest.mark.parametrize(("part_duration_s", "expected"), [(0.1, [1, 8, 1]), (12, [1] * 10)])
def test_fewer_parts_are_uploaded_at_once_on_a_slow_link(monkeypatch, part_duration_s, expected):
    part_counts = []
    run_concurrently = zograph._transport.BlockingTransport.run_concurrently

    async def count_parts(transport, uploads):
        part_counts.append(len(uploads))
        return await run_concurrently(transport, uploads)

    clock = types.SimpleNamespace(monotonic=lambda: sum(part_counts) * part_duration_s)
    monkeypatch.setattr("zograph._loads.time", clock)
    monkeypatch.setattr("zograph._loads._PART_BYTES", 1)
    monkeypatch.setattr("zograph._transport.BlockingTransport.run_concurrently", count_parts)
    with ScriptedServer(*[PART] * 10, (200, MERGE)) as server, zograph.Client(server.url) as client:
        client.load({"File": io.BytesIO(bytes(10))})
    assert part_counts == expected
