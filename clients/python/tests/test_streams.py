"""Results of any size, and streams that end early."""

import asyncio
import datetime
import json
import pickle
import urllib.request

import msgspec
import pyarrow as pa
import pytest

import zograph
from support import ScriptedServer

# About 40 MB, which `/v1/query` refuses.
LARGE_QUERY = "UNWIND range(1, 10000) AS n RETURN n, $text AS text, date('2026-03-01') AS day"
PARAMETERS = {"text": "x" * 4000}
LONG_QUERY = "UNWIND range(1, 200000) AS n RETURN n"


def test_a_large_result_has_the_forms_of_a_small_one(client):
    for typed_results, day in (False, "2026-03-01"), (True, datetime.date(2026, 3, 1)):
        parameters = dict(PARAMETERS)
        large = client.query(LARGE_QUERY, parameters, typed_results=typed_results)
        small = client.query(f"{LARGE_QUERY} LIMIT 3", parameters, typed_results=typed_results)
        parameters["text"] = "changed"
        assert large.to_arrow().slice(0, 3) == small.to_arrow()
        assert large.to_pandas().head(3).equals(small.to_pandas())
        assert large.rows == [[n, PARAMETERS["text"], day] for n in range(1, 10001)]
        assert (large.version, large.columns) == (small.version, small.columns)
        assert len(msgspec.to_builtins(large)["rows"]) == 10000
        assert large == pickle.loads(pickle.dumps(large)) != small


def test_arrow_and_pandas_keep_every_value(client):
    client.execute("CREATE (:File {path: 'a', size: 9007199254740993}), (:File {path: 'b'})")
    query = "MATCH (f:File) RETURN f, f.size, [f.size], coalesce(f.size, f.path) AS mixed"
    rows = client.query(query).rows
    assert list(client.iterate_query(query)) == rows
    assert client.query_pandas(query).drop(columns="f.size").to_numpy().tolist() == [
        [node, sizes, mixed] for node, _, sizes, mixed in rows
    ]
    table = client.query_arrow(query)
    assert table["f.size"].to_pylist() == [2**53 + 1, None]
    assert table["mixed"].to_pylist() == ["9007199254740993", '"b"']
    assert pa.Table.from_batches(client.iterate_arrow(query)) == table
    assert client.query_arrow(f"{query} LIMIT 0").schema.types[:2] == table.schema.types[:2]


def test_a_late_error_is_raised_by_every_method(client):
    query = "UNWIND range(1, 10000) AS n RETURN size([1 / (n - 9999)]), $text"
    for fetch in (
        lambda: list(client.iterate_query(query, PARAMETERS)),
        lambda: client.query_arrow(query, PARAMETERS),
        lambda: client.query(query, PARAMETERS).rows,
        lambda: client.query(query, PARAMETERS).to_pandas(),
    ):
        with pytest.raises(zograph.InvalidRequestError, match="zero"):
            fetch()


@pytest.mark.parametrize("length", [0, 100, 1_000_000])
def test_a_truncated_stream_continues_or_fails(cluster, create_client, length):
    def forward_request():
        request = urllib.request.Request(
            f"{cluster.server_urls[0]}/v1/query-stream", server.requests[-1][1]
        )
        with urllib.request.urlopen(request) as response:
            return 200, response.read()[:length]

    for fetch in (
        lambda client: [row[0] for row in client.iterate_query(LONG_QUERY)],
        lambda client: client.query_arrow(LONG_QUERY)["n"].to_pylist(),
    ):
        with ScriptedServer(forward_request) as server:
            client = create_client(server.url, retry_timeout_s=0.2)
            if length > 100:
                assert fetch(client) == list(range(1, 200001))
                assert "cursor" in json.loads(server.requests[1][1])
            else:
                with pytest.raises(zograph.UnavailableError, match="incomplete"):
                    fetch(client)


def encode_stream(version, *lines):
    header = {"version": version, "columns": ["n"]}
    return b"".join(json.dumps(line).encode() + b"\n" for line in (header, *lines))


FIRST_BATCH, SECOND_BATCH = ({"rows": [[n]], "cursor": str(n)} for n in (1, 2))
END = {"complete": True}


def test_a_stream_without_a_whole_batch_restarts_at_any_version(create_client):
    responses = (200, encode_stream(1)), (200, encode_stream(2, FIRST_BATCH, END))
    with ScriptedServer(*responses) as server:
        assert list(create_client(server.url).iterate_query("")) == [[1]]


@pytest.mark.parametrize("has_answered", [False, True])
def test_a_stream_leaves_a_frozen_server(create_client, monkeypatch, has_answered):
    monkeypatch.setattr("zograph._servers.RANDOM.randrange", lambda _: 0)
    monkeypatch.setattr("zograph._watched_reader._PROBE_TIMEOUT_S", 0)

    def send_first_batch():
        frozen.is_running.clear()
        return 200, encode_stream(1, FIRST_BATCH), {"transfer-encoding": "chunked"}

    batches = [SECOND_BATCH] if has_answered else [FIRST_BATCH, SECOND_BATCH]
    response = (200, encode_stream(1, *batches, END))
    with ScriptedServer(send_first_batch) as frozen, ScriptedServer(response) as healthy:
        if not has_answered:
            frozen.responses = [None]
            frozen.is_running.clear()
        client = create_client([frozen.url, healthy.url], request_timeout_s=3600)
        assert list(client.iterate_query("")) == [[1], [2]]


def test_a_blocking_iterator_outlives_an_event_loop():
    async def take_row():
        return next(rows)

    response = (200, encode_stream(1, FIRST_BATCH, SECOND_BATCH, END))
    with ScriptedServer(response) as server, zograph.Client(server.url) as client:
        rows = client.iterate_query("")
        assert [asyncio.run(take_row()), *rows] == [[1], [2]]


def test_a_failed_job_is_not_started_again(create_client):
    error = {"code": "write_in_progress", "message": "running", "details": {"job_id": "j"}}
    cause = {"code": "conflict", "message": "cause", "details": {}}
    job = {"job_id": "j", "kind": "update", "branch": "main", "state": "failed", "error": cause}
    job |= dict.fromkeys(["version", "write_id", "result"])
    job["progress"] = {"phase": "", "completed": 0, "total": None}
    responses = (503, {"error": error}), (200, job), (200, {"status": "not_committed"})
    with ScriptedServer(*responses) as server, pytest.raises(zograph.ConflictError, match="cause"):
        create_client(server.url).execute("MATCH (f) DELETE f")
    assert [path for path, _ in server.requests].count("/v1/query") == 1
