"""The interface between the client's logic and its I/O, and the blocking implementation.

All logic is written once, as coroutines that await nothing but a `Transport`. The methods of
`BlockingTransport` never suspend, so `run_coroutine` completes such a coroutine in one step,
without an event loop.
"""

import ssl
import time
from collections.abc import Callable, Collection, Coroutine, Sequence
from typing import Any, NamedTuple, Protocol, TypeVar, cast

import urllib3
from urllib3.connection import HTTPConnection, HTTPSConnection

from ._threads import DaemonThreads, wait_for_any

T = TypeVar("T")
T_co = TypeVar("T_co", covariant=True)

CONNECT_TIMEOUT_S = 3.0
_MAX_IDLE_CONNECTIONS = 256
_CHUNK_BYTES = 256 << 10


class BodyReader(Protocol):
    async def read_chunk(self) -> bytes:
        """Returns no bytes at the end of the body. Raises `ReplyLostError`."""

    def close(self) -> None: ...


class Response(NamedTuple):
    status: int
    retry_after: str | None
    body: bytes
    # Replaces the body of a streamed success.
    reader: BodyReader | None = None


class NotSentError(Exception):
    """No connection was established, so no byte of the request was sent."""


class ReplyLostError(Exception):
    """The request may have been delivered, and there is no complete response."""


class Task(Protocol[T_co]):
    def result(self) -> T_co: ...

    def cancel(self) -> bool:
        """A blocking request continues until its response or its timeout."""


class Transport(Protocol):
    async def send_request(
        self,
        method: str,
        origin: str,
        path: str,
        headers: dict[str, str],
        body: bytes | None,
        timeout_s: float,
        is_streamed: bool = False,
        *,
        is_limited: bool = True,
    ) -> Response:
        """Sends the request at most once. Raises `NotSentError` or `ReplyLostError`.

        If `is_streamed`, `timeout_s` applies to each chunk of the response. Only a request that
        `is_limited` counts toward a limit on connections, or waits for one. A stream counts until
        its headers arrive.
        """

    def start_task(self, coroutine: Coroutine[Any, Any, T]) -> Task[T]: ...

    async def wait_for_any(
        self, tasks: Collection[Task[T]], timeout_s: float
    ) -> Collection[Task[T]]:
        """Returns the finished tasks, which are none after `timeout_s`."""

    async def sleep(self, duration_s: float) -> None: ...

    async def run_blocking(self, function: Callable[[], T]) -> T:
        """Runs file I/O or a long computation."""

    async def run_concurrently(self, coroutines: Sequence[Coroutine[Any, Any, T]]) -> list[T]:
        """Returns the results in order, or raises the first error once none is running."""

    async def close(self) -> None: ...


class _BlockingReader:
    def __init__(self, response: urllib3.BaseHTTPResponse) -> None:
        self._response = response
        self._chunks = response.stream(_CHUNK_BYTES)

    async def read_chunk(self) -> bytes:
        try:
            return next(self._chunks, b"")
        except urllib3.exceptions.HTTPError as error:
            raise ReplyLostError(str(error)) from error

    def close(self) -> None:
        self._response.close()
        self._response.release_conn()


class _HttpConnection(HTTPConnection):
    """Limits the time to connect. urllib3's connect timeout also applies to sending the body."""

    def connect(self) -> None:
        timeout_s = cast(float, self.timeout)
        self.timeout = min(CONNECT_TIMEOUT_S, timeout_s)
        try:
            super().connect()
        finally:
            self.timeout = timeout_s
        self.sock.settimeout(timeout_s)


class _HttpsConnection(_HttpConnection, HTTPSConnection):
    pass


class BlockingTransport:
    """A thread-safe transport on urllib3."""

    def __init__(self, tls_context: ssl.SSLContext | None) -> None:
        self._tls_context = tls_context
        self._pools: dict[str, urllib3.HTTPConnectionPool] = {}
        self._threads = DaemonThreads()

    def _get_pool(self, origin: str) -> urllib3.HTTPConnectionPool:
        if origin not in self._pools:
            tls_options = {"ssl_context": self._tls_context} if origin.startswith("https") else {}
            pool = urllib3.connection_from_url(
                origin,
                maxsize=_MAX_IDLE_CONNECTIONS,
                retries=False,
                **tls_options,
            )
            pool.ConnectionCls = _HttpsConnection if tls_options else _HttpConnection
            self._pools.setdefault(origin, pool)
        return self._pools[origin]

    async def send_request(
        self,
        method: str,
        origin: str,
        path: str,
        headers: dict[str, str],
        body: bytes | None,
        timeout_s: float,
        is_streamed: bool = False,
        *,
        is_limited: bool = True,
    ) -> Response:
        timeout = urllib3.Timeout(connect=timeout_s, read=timeout_s)
        try:
            response = self._get_pool(origin).urlopen(
                method,
                path,
                body,
                headers,
                redirect=False,
                timeout=timeout,
                preload_content=not is_streamed,
            )
            if is_streamed and 200 <= response.status < 300:
                return Response(response.status, None, b"", _BlockingReader(response))
            content = response.data
        except urllib3.exceptions.ConnectTimeoutError as error:
            # This is also the base class of a refused connection and of a failed name lookup.
            raise NotSentError(str(error.__cause__ or error)) from error
        except urllib3.exceptions.HTTPError as error:
            if any(isinstance(cause, ssl.SSLCertVerificationError) for cause in error.args):
                raise NotSentError(str(error)) from error
            raise ReplyLostError(str(error)) from error
        return Response(response.status, response.headers.get("retry-after"), content)

    def start_task(self, coroutine: Coroutine[Any, Any, T]) -> Task[T]:
        return self._threads.start_task(coroutine)

    async def wait_for_any(self, tasks: Collection[Any], timeout_s: float) -> Collection[Any]:
        return wait_for_any(tasks, timeout_s)

    async def sleep(self, duration_s: float) -> None:
        time.sleep(duration_s)  # noqa: ASYNC251

    async def run_blocking(self, function: Callable[[], T]) -> T:
        return function()

    async def run_concurrently(self, coroutines: Sequence[Coroutine[Any, Any, T]]) -> list[T]:
        tasks = [self._threads.start_task(coroutine) for coroutine in coroutines]
        for task in tasks:
            wait_for_any([task], None)
        return [task.result() for task in tasks]

    async def close(self) -> None:
        self._threads.stop_idle_threads()
        while self._pools:
            self._pools.popitem()[1].close()
