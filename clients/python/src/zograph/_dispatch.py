"""One attempt of a call: a first copy, and more if that is slow or its server is frozen."""

import contextlib
import itertools
import math
import time
from copy import copy as copy_object
from typing import Any, NamedTuple, Self

import msgspec

from . import errors
from ._servers import PROBE_INTERVAL_S, Server, ServerPool
from ._transport import NotSentError, ReplyLostError, Response, Task, Transport

_MAX_COPY_COUNT = 4
_MAX_HEDGED_BYTES = 1 << 20
# How often a slow call checks its servers and the budget. Hundreds of threads may be doing so.
_CHECK_INTERVAL_S = 0.1
# Like GET requests, these may be sent twice at once: they read, or have a write ID.
_HEDGED_ENDPOINTS = {"DELETE /v1/branches"} | {
    f"POST /v1/{name}"
    for names in (
        "commit query transaction read history",
        "write-status branches merge revert restore",
    )
    for name in names.split()
}

# These report the outcome of another request, which their own timeout would hide.
_UNTIMED_PATHS = ("/v1/jobs/", "/v1/write-status")

_ERROR_CODES_BY_STATUS = {
    400: ("invalid_request",),
    401: ("unauthenticated",),
    403: ("forbidden",),
    404: ("not_found",),
    405: ("invalid_request",),
    409: ("conflict", "constraint_violation", "write_id_fenced"),
    410: ("version_expired",),
    413: ("limit_exceeded",),
    422: ("write_id_reused",),
    429: ("throttled",),
    500: ("damaged", "internal"),
    503: ("store_denied", "unavailable", "write_in_progress"),
    504: ("outcome_unknown",),
}


class Request(NamedTuple):
    method: str
    path: str
    body: bytes | None = None
    content_type: str = "application/json"
    # The time for which the server may hold the request on purpose.
    wait_s: float = 0
    # Whether an error of one copy is the answer for all of them.
    is_read: bool = False
    is_streamed: bool = False


class Attempts:
    """What the attempts of one call have shown so far."""

    def __init__(self, is_repeatable: bool = True) -> None:
        # Whether the request has at most one effect, however many copies of it arrive.
        self.is_repeatable = is_repeatable
        # Whether a copy without a successful reply may have taken effect, or still may.
        self.is_uncertain = False
        self.retry_after_s = 0.0


class _Failure(NamedTuple):
    error: errors.ZographError
    retry_after_s: float = 0
    # Whether the copy may have taken effect, or still may.
    is_uncertain: bool = False


class _Copy(NamedTuple):
    server: Server
    start_time: float


class _ErrorBody(msgspec.Struct):
    code: str
    message: str
    details: dict[str, Any]


class _ErrorResponse(msgspec.Struct):
    error: _ErrorBody


def _parse_failure(response: Response) -> _Failure:
    retry_after = response.retry_after or ""
    retry_after_s = float(retry_after) if retry_after.isdecimal() else 0
    try:
        body = msgspec.json.decode(response.body, type=_ErrorResponse).error
    except (msgspec.DecodeError, UnicodeDecodeError):
        body = None
    if body and body.code in _ERROR_CODES_BY_STATUS.get(response.status, ()):
        error = errors.create_error(body.code, body.message, body.details)
        return _Failure(error, retry_after_s, body.code == "outcome_unknown")

    # The response may be a proxy's own, which does not say whether it delivered the request.
    code = "outcome_unknown" if response.status >= 500 else "invalid_request"
    code = {408: "unavailable", 429: "throttled"}.get(response.status, code)
    text = response.body[:200].decode(errors="replace")
    error = errors.create_error(code, f"the server answered {response.status}: {text!r}")
    if body and code == "invalid_request":
        # The code may be that of a later release.
        later_error = errors.create_error(body.code, body.message, body.details)
        error = later_error if type(later_error) is errors.ZographError else error
    return _Failure(error, retry_after_s, is_uncertain=True)


class Dispatcher:
    """Sends copies of requests to the servers of a pool."""

    def __init__(
        self, transport: Transport, pool: ServerPool, token: str | None, request_timeout_s: float
    ) -> None:
        if not 0 < request_timeout_s < math.inf:
            raise ValueError(f"request_timeout_s is {request_timeout_s}; it must be positive")
        # The HTTP libraries would quote a malformed token in their errors.
        if token and not (token.isascii() and token.isprintable()):
            raise ValueError("the token must consist of printable ASCII characters")
        self.transport, self.pool, self.request_timeout_s = transport, pool, request_timeout_s
        self._headers = {"authorization": f"Bearer {token}"} if token else {}
        self._timeout_ms: int | None = None

    def with_timeout(self, timeout_s: float | None) -> Self:
        """Returns a dispatcher of the same pool whose requests the server stops at `timeout_s`."""
        if timeout_s is not None and not 0 < timeout_s < math.inf:
            raise ValueError(f"timeout_s is {timeout_s}; it must be positive and finite")
        dispatcher = copy_object(self)
        dispatcher._timeout_ms = None if timeout_s is None else max(round(timeout_s * 1000), 1)
        return dispatcher

    async def _exchange(self, server: Server, request: Request) -> Response:
        headers = {**self._headers, "content-type": request.content_type}
        if self._timeout_ms and not request.path.startswith(_UNTIMED_PATHS):
            headers["zograph-timeout-ms"] = str(self._timeout_ms)
        path, timeout_s = server.path_prefix + request.path, self.request_timeout_s + request.wait_s
        try:
            response = await self.transport.send_request(
                request.method,
                server.origin,
                path,
                headers,
                request.body,
                timeout_s,
                request.is_streamed,
                is_limited=not (request.wait_s or request.path == "/readyz"),
            )
        except (NotSentError, ReplyLostError):
            server.failure_time = time.monotonic()
            raise
        server.response_time = time.monotonic()
        return response

    async def send_copy(self, server: Server, request: Request) -> Response | _Failure:
        self.pool.add_pending(server, 1)
        try:
            response = await self._exchange(server, request)
        except NotSentError as error:
            return _Failure(errors.UnavailableError(f"cannot reach {server.origin}: {error}"))
        except ReplyLostError as error:
            self.pool.has_connected = True
            message = f"the reply of {server.origin} was lost: {error}"
            return _Failure(errors.OutcomeUnknownError(message), is_uncertain=True)
        finally:
            self.pool.add_pending(server, -1)
        self.pool.has_connected = True
        if 200 <= response.status < 300:
            return response
        failure = _parse_failure(response)
        cause = failure.error
        if cause.is_transient and cause.code != "write_in_progress" and not cause._is_timeout:
            server.failure_time = time.monotonic()
        return failure

    def start_probe(self, server: Server) -> None:
        """Any response shows that `server` is running, however slow its other requests are."""

        async def send_probe() -> None:
            try:
                with contextlib.suppress(NotSentError, ReplyLostError):
                    await self._exchange(server, Request("GET", "/readyz"))
            finally:
                server.is_probe_pending = False

        if self.pool.begin_probe(server):
            self.transport.start_task(send_probe())


class Race:
    """The copies of one attempt. The first success is the result."""

    def __init__(self, dispatcher: Dispatcher, request: Request, attempts: Attempts) -> None:
        self._dispatcher, self._pool = dispatcher, dispatcher.pool
        self._request, self._attempts = request, attempts
        # Without the query string and a job's ID.
        path = "/".join(request.path.partition("?")[0].split("/")[:3])
        self._endpoint = f"{request.method} {path}"
        is_hedged = request.method == "GET" or self._endpoint in _HEDGED_ENDPOINTS
        # A second copy of a stream would run the whole query too.
        is_hedged &= not request.is_streamed
        self._hedge_delay_s = math.inf
        if is_hedged and not request.wait_s and len(request.body or b"") <= _MAX_HEDGED_BYTES:
            self._hedge_delay_s = self._pool.get_hedge_delay_s(self._endpoint)
        self._copies: list[_Copy] = []
        self._pending: dict[Task[Response | _Failure], _Copy] = {}
        self._failure: _Failure | None = None
        self._token_count = 0
        self._deadline = math.inf
        # Whoever takes 0 from this counter decides which streamed response is read.
        self._stream_claims = itertools.count()
        # The server whose copy has succeeded.
        self.winner: Server

    async def run_copies(self) -> Response:
        """Returns a success. An error is final only if `is_uncertain` stays false."""
        self._start_copy(await self._choose_first_server())
        timeout_s = self._dispatcher.request_timeout_s
        self._deadline = time.monotonic() + timeout_s + self._request.wait_s
        try:
            wait_s = min(self._hedge_delay_s, PROBE_INTERVAL_S)
            while self._pending and (now := time.monotonic()) < self._deadline:
                wait_s = min(wait_s, self._deadline - now)
                for task in await self._dispatcher.transport.wait_for_any(self._pending, wait_s):
                    if response := self._finish_copy(self._pending.pop(task), task.result()):
                        return response
                if self._pending and not self._check_copies(time.monotonic()):
                    break
                wait_s = _CHECK_INTERVAL_S
        finally:
            next(self._stream_claims)
            for task in self._pending:
                task.cancel()
                self._attempts.is_uncertain = True
        if self._failure is None:
            for copy in self._pending.values():
                copy.server.failure_time = time.monotonic()
            self._pool.has_connected = True
            origin = self._copies[0].server.origin
            raise errors.OutcomeUnknownError(f"{origin} did not answer within {timeout_s} s")
        self._attempts.retry_after_s = self._failure.retry_after_s
        raise self._failure.error

    async def _choose_first_server(self) -> Server:
        """A request that gets no second copy goes to a server that has just answered."""
        if not self._attempts.is_repeatable and len(self._pool.servers) > 1:
            probe = Race(self._dispatcher, Request("GET", "/readyz"), Attempts())
            with contextlib.suppress(errors.ZographError):
                await probe.run_copies()
                return probe.winner
        return self._pool.choose_server(())

    async def _send_copy(self, server: Server) -> Response | _Failure:
        outcome = await self._dispatcher.send_copy(server, self._request)
        if isinstance(outcome, Response) and outcome.reader and next(self._stream_claims):
            outcome.reader.close()
            return _Failure(errors.UnavailableError(f"{server.origin} answered too late"))
        return outcome

    def _start_copy(self, server: Server) -> None:
        self._copies.append(_Copy(server, time.monotonic()))
        task = self._dispatcher.transport.start_task(self._send_copy(server))
        self._pending[task] = self._copies[-1]

    def _finish_copy(self, copy: _Copy, outcome: Response | _Failure) -> Response | None:
        now = time.monotonic()
        if isinstance(outcome, Response):
            self.winner = copy.server
            # A fast copy shows that the delay was not overload, which the budget guards against.
            latency_s = now - copy.start_time
            refunded_tokens = self._token_count if latency_s < self._hedge_delay_s else 0
            self._pool.record_success(self._endpoint, latency_s, refunded_tokens)
            for other in self._pending.values():
                self._dispatcher.start_probe(other.server)
            return outcome
        # The caller follows the job of the error that it gets, but several copies may name several.
        has_job = outcome.error.code == "write_in_progress"
        if outcome.is_uncertain or (has_job and len(self._copies) > 1):
            self._attempts.is_uncertain = True
        if self._failure is None or self._failure.error.is_transient:
            self._failure = outcome
        if not outcome.error.is_transient:
            if not outcome.is_uncertain:
                # Like a success, a final refusal shows that the server is not overloaded.
                self._pool.budget.record_success(0)
            if self._request.is_read:
                self._deadline = now
            elif len(self._pool.servers) == 1:
                # No probe can tell whether the other copy's server is running.
                self._deadline = min(self._deadline, now + PROBE_INTERVAL_S)
        return None

    def _check_copies(self, now: float) -> bool:
        """Sends the probes and the copy that are due. Returns whether to keep waiting."""
        if not self._attempts.is_repeatable:
            return True
        for server, start_time in self._pending.values():
            if now - max(start_time, server.response_time) >= PROBE_INTERVAL_S:
                self._dispatcher.start_probe(server)
        is_stalled = all(copy.server.is_unresponsive(now) for copy in self._pending.values())
        if self._failure is not None:
            return not is_stalled
        used = [copy.server for copy in self._copies]
        server = self._pool.choose_server(used)
        # A sole URL may be a load balancer, which sends the copy to another server.
        is_new = server not in used or len(self._pool.servers) == 1
        if not is_new or server.is_unresponsive(now) or len(used) >= _MAX_COPY_COUNT:
            return True
        is_slow = now - self._copies[-1].start_time >= self._hedge_delay_s
        if is_stalled or (is_slow and self._pool.budget.try_acquire_hedge()):
            self._token_count += not is_stalled
            self._start_copy(server)
        return True
