"""Timeouts of calls, and the expiry of tokens and branches."""

from datetime import timedelta

import pytest

import zograph
from support import ScriptedServer, run_server
from test_retries import LOST, RECEIPT


def build_timeout_error(status, code):
    error = {"code": code, "message": "cause", "details": {"timeout_ms": 5}}
    return status, {"error": error}


REFUSED = build_timeout_error(413, "limit_exceeded")
UNDECIDED = build_timeout_error(504, "outcome_unknown")


@pytest.mark.parametrize(
    ("responses", "expected"),
    [
        ([UNDECIDED], zograph.OutcomeUnknownError),
        ([REFUSED], zograph.LimitExceededError),
        ([LOST, REFUSED], zograph.OutcomeUnknownError),
    ],
)
def test_a_write_that_times_out_is_neither_resent_nor_fenced(responses, expected, monkeypatch):
    monkeypatch.setattr("zograph._servers.ServerPool.get_hedge_delay_s", lambda *_: 3600)
    with ScriptedServer(*responses, RECEIPT) as server, zograph.Client(server.url) as client:
        with pytest.raises(expected) as raised:
            client.with_timeout(0.005).commit([], write_id="w")
        assert [path for path, _ in server.requests] == ["/v1/commit"] * len(responses)
        if expected is zograph.OutcomeUnknownError:
            assert raised.value.details == {"branch": "main", "write_id": "w"}


def test_the_server_stops_a_query_at_the_timeout_of_its_client_only(cluster):
    endless = "UNWIND range(1, 1000000) AS a UNWIND range(1, 1000000) AS b RETURN sum(a + b)"
    with zograph.Client(cluster.server_urls) as client:
        with pytest.raises(zograph.LimitExceededError) as raised:
            client.with_timeout(0.05).with_branch("main").query(endless)
        assert raised.value.details == {"timeout_ms": 50}
        assert client.with_timeout(1e-9).with_timeout(None).query("RETURN 1").rows == [[1]]
        for invalid in 0, -1, float("nan"), float("inf"):
            with pytest.raises(ValueError, match="timeout_s"):
                client.with_timeout(invalid)


def test_tokens_and_branches_report_their_expiry(tmp_path, monkeypatch, create_client):
    monkeypatch.chdir(tmp_path)
    with run_server() as url:
        secret = create_client(url).create_token("agent", admin="*", expires_in_s=3600)
        client = create_client(url, token=secret)
        [token] = client.list_tokens()
        assert (token.expires_at - token.created_at) // timedelta(seconds=1) == 3600
        client.create_branch("a", idle_timeout_s=60, discard_unmerged=True)
        branch, main = client.list_branches(details=True)
        assert (branch.details.owner, branch.details.discard_unmerged) == ("agent", True)
        assert branch.details.expires_at - branch.details.updated_at == timedelta(seconds=60)
        assert main.details.expires_at is None
        assert client.list_branches()[0].details is None
