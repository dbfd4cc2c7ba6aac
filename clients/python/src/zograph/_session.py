"""Requests, retries, and the resolution of writes whose reply was lost."""

import math
import random
import secrets
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping, Sequence
from typing import Any, NamedTuple, Protocol, TypeVar
from urllib.parse import quote, urlencode, urlsplit

import msgspec

from . import errors
from ._json import encode_json
from ._transport import NotSentError, ReplyLostError, Response, Transport
from .models import ErrorInfo, WriteStatus

T = TypeVar("T")

_MIN_BACKOFF_S = 0.02
_MAX_BACKOFF_S = 2.0
# If no server has ever accepted a connection, a wrong URL is more likely than a restart.
_FIRST_CONNECTION_TIMEOUT_S = 2.0
# Independent of `random.seed`, which would make processes retry at the same times.
_RANDOM = random.SystemRandom()


class _Page(Protocol):
    @property
    def next_cursor(self) -> str | None: ...


PageT = TypeVar("PageT", bound=_Page)


class _ErrorResponse(msgspec.Struct):
    error: ErrorInfo


class Request(NamedTuple):
    method: str
    path: str
    body: bytes | None = None
    content_type: str = "application/json"


class Attempts:
    """What the attempts of one call have shown so far."""

    def __init__(self) -> None:
        # Whether an attempt without a successful reply may have taken effect.
        self.is_uncertain = False
        self.retry_after_s = 0.0


def build_request(method: str, path: str, fields: Mapping[str, Any]) -> Request:
    """Puts the `fields` that are not None in the body of a POST, or else in the query string."""
    fields = {name: value for name, value in fields.items() if value is not None}
    if method == "POST":
        return Request(method, path, encode_json(fields))
    texts = {
        name: str(value).lower() if isinstance(value, bool) else value
        for name, value in fields.items()
    }
    return Request(method, f"{path}?{urlencode(texts, quote_via=quote)}" if texts else path)


def generate_write_id() -> str:
    return secrets.token_hex(16)


def _parse_url(url: str) -> tuple[str, str]:
    """Returns the origin and the path prefix."""
    parts = urlsplit(url)
    is_valid = parts.scheme in ("http", "https") and parts.hostname and parts.port != 0
    if not is_valid or parts.query or parts.fragment or "@" in parts.netloc:
        raise ValueError("a server URL must be http://HOST[:PORT][/PATH] or the same with https")
    return f"{parts.scheme}://{parts.netloc}", parts.path.rstrip("/")


def _parse_retry_after(text: str | None) -> float:
    return float(text) if text and text.isdecimal() else 0.0


def _parse_error(response: Response) -> errors.ZographError:
    try:
        error = msgspec.json.decode(response.body, type=_ErrorResponse).error
    except msgspec.DecodeError:
        # The response is a proxy's own, and its 5xx does not say whether it delivered the request.
        text = response.body[:200].decode(errors="replace")
        code = "outcome_unknown" if response.status >= 500 else "invalid_request"
        code = {408: "unavailable", 429: "throttled"}.get(response.status, code)
        return errors.create_error(code, f"the server answered {response.status}: {text!r}")
    return errors.create_error(error.code, error.message, error.details)


class Session:
    """Sends requests to one server until it fails, and then to the next."""

    def __init__(
        self, transport: Transport, urls: Sequence[str], token: str | None, retry_timeout_s: float
    ) -> None:
        if not urls:
            raise ValueError("at least one server URL is required")
        if math.isnan(retry_timeout_s) or retry_timeout_s < 0:
            raise ValueError(f"retry_timeout_s is {retry_timeout_s}; it must not be negative")
        # The HTTP libraries would quote a malformed token in their errors.
        if token and not (token.isascii() and token.isprintable()):
            raise ValueError("the token must consist of printable ASCII characters")
        self.transport = transport
        self._servers = [_parse_url(url) for url in urls]
        self._server_index = _RANDOM.randrange(len(urls))
        self._headers = {"authorization": f"Bearer {token}"} if token else {}
        self._retry_timeout_s = retry_timeout_s
        self._has_connected = False

    async def send_once(self, request: Request, response_type: type[T], attempts: Attempts) -> T:
        """Sends one attempt. After a transient error, the next one goes to another server."""
        server_index = self._server_index
        try:
            return await self._send_to_server(server_index, request, response_type, attempts)
        except errors.ZographError as error:
            if error.is_transient:
                self._server_index = (server_index + 1) % len(self._servers)
            raise

    async def _send_to_server(
        self, server_index: int, request: Request, response_type: type[T], attempts: Attempts
    ) -> T:
        origin, prefix = self._servers[server_index]
        headers = {**self._headers, "content-type": request.content_type}
        try:
            response = await self.transport.send_request(
                request.method, origin, prefix + request.path, headers, request.body
            )
        except NotSentError as error:
            raise errors.UnavailableError(f"cannot reach {origin}: {error}") from None
        except ReplyLostError as error:
            self._has_connected = True
            raise errors.OutcomeUnknownError(f"the reply of {origin} was lost: {error}") from None
        self._has_connected = True
        if not 200 <= response.status < 300:
            attempts.retry_after_s = _parse_retry_after(response.retry_after)
            raise _parse_error(response)
        if response_type is bytes:
            return response.body  # type: ignore[return-value]
        try:
            return msgspec.json.decode(response.body, type=response_type)
        except msgspec.DecodeError as error:
            message = f"the reply of {origin} is not the expected JSON: {error}"
            raise errors.OutcomeUnknownError(message) from None

    async def run_with_retries(
        self, run_attempt: Callable[[Attempts], Awaitable[T]], attempts: Attempts
    ) -> T:
        """Repeats `run_attempt` after transient errors, for `retry_timeout_s` after the first."""
        first_failure_time, failure_count = None, 0
        while True:
            try:
                return await run_attempt(attempts)
            except errors.ZographError as error:
                if isinstance(error, errors.OutcomeUnknownError | errors.WriteInProgressError):
                    attempts.is_uncertain = True
                now = time.monotonic()
                # Waiting for a running job is progress, and does not count toward the timeout.
                if first_failure_time is None or isinstance(error, errors.WriteInProgressError):
                    first_failure_time = now
                failure_count += 1
                backoff_s = min(_MIN_BACKOFF_S * 2 ** min(failure_count, 16), _MAX_BACKOFF_S)
                is_first_round = failure_count < len(self._servers)
                delay_s = 0 if is_first_round else backoff_s * _RANDOM.uniform(0.5, 1)
                delay_s, attempts.retry_after_s = delay_s + attempts.retry_after_s, 0
                timeout_s = self._retry_timeout_s
                if not self._has_connected and not is_first_round:
                    timeout_s = min(timeout_s, _FIRST_CONNECTION_TIMEOUT_S)
                if not error.is_transient or now + delay_s >= first_failure_time + timeout_s:
                    raise
            await self.transport.sleep(delay_s)

    async def send_idempotent(
        self, request: Request, response_type: type[T], attempts: Attempts | None = None
    ) -> T:
        """Sends a request that has no effect, or the same effect however often it is sent."""
        try:
            return await self.run_with_retries(
                lambda attempts: self.send_once(request, response_type, attempts),
                attempts or Attempts(),
            )
        except errors.OutcomeUnknownError as error:
            raise errors.UnavailableError(error.message) from None

    async def send_control(self, request: Request, response_type: type[T]) -> T:
        """Sends a change that has no write status, so a failure after a lost reply is not final."""
        attempts = Attempts()
        try:
            return await self.send_idempotent(request, response_type, attempts)
        except errors.ZographError as error:
            if not attempts.is_uncertain:
                raise
            operation = f"{request.method} {request.path}"
            message = f"the outcome of {operation} is unknown; the last attempt failed: {error}"
            raise errors.OutcomeUnknownError(message) from error

    async def send_deletion(self, request: Request) -> None:
        """Like `send_control`, but `not_found` after a lost reply is a success."""
        try:
            await self.send_control(request, bytes)
        except errors.OutcomeUnknownError as error:
            if not isinstance(error.__cause__, errors.NotFoundError):
                raise

    async def send_write(
        self,
        method: str,
        path: str,
        fields: Mapping[str, Any],
        response_type: type[T],
    ) -> T:
        """Sends a write that takes a version. Generates its `write_id` if `fields` has none."""
        write_id = fields.get("write_id")
        write_id = generate_write_id() if write_id is None else write_id
        request = build_request(method, path, {**fields, "write_id": write_id})
        return await self.run_write(
            lambda attempts: self.send_once(request, response_type, attempts),
            fields["branch"],
            write_id,
            response_type,
        )

    async def run_write(
        self,
        run_attempt: Callable[[Attempts], Awaitable[T]],
        branch: str,
        write_id: str,
        response_type: type[T],
    ) -> T:
        """Returns the write's result, or raises an error that is final for all its attempts."""
        attempts = Attempts()
        try:
            return await self.run_with_retries(run_attempt, attempts)
        except errors.ZographError as error:
            is_final = isinstance(error, errors.WriteIdReusedError | errors.WriteIdFencedError)
            if is_final or not attempts.is_uncertain:
                raise
            last_error = error

        # A refusal says nothing of an earlier attempt, which may still be in flight.
        identity = {"branch": branch, "write_id": write_id}
        try:
            status_request = build_request("POST", "/v1/write-status", identity)
            version = (await self.send_idempotent(status_request, WriteStatus)).version
        except errors.ZographError as error:
            message = f"the outcome of write {write_id!r} on branch {branch!r} is unknown: {error}"
            raise errors.OutcomeUnknownError(message, identity) from last_error
        if version is None:
            if last_error.is_transient:
                message = f"write {write_id!r} is not committed, and its ID is fenced: {last_error}"
                raise errors.UnavailableError(message, identity) from last_error
            raise last_error

        # The replay has the whole result, and shows whether the ID belongs to another payload.
        try:
            return await self.run_with_retries(run_attempt, attempts)
        except errors.WriteIdReusedError:
            raise
        except errors.ZographError as error:
            receipt = {"version": version, "write_id": write_id, "replayed": True}
            try:
                return msgspec.convert(receipt, response_type)
            except msgspec.ValidationError:
                message = f"write {write_id!r} is committed, but its result was lost: {error}"
                raise errors.ResultLostError(message, {**identity, "version": version}) from error

    async def fetch_json(
        self, method: str, path: str, fields: Mapping[str, Any], response_type: type[T]
    ) -> T:
        """Sends a read."""
        return await self.send_idempotent(build_request(method, path, fields), response_type)

    async def iterate_pages(
        self, method: str, path: str, fields: Mapping[str, Any], page_type: type[PageT]
    ) -> AsyncIterator[PageT]:
        cursor = None
        while True:
            page = await self.fetch_json(method, path, {**fields, "cursor": cursor}, page_type)
            yield page
            cursor = page.next_cursor
            if cursor is None:
                return
