"""The interface between the client's logic and its I/O, and the blocking implementation.

All logic is written once, as coroutines that await nothing but a `Transport`. The methods of
`BlockingTransport` never suspend, so `run_coroutine` completes such a coroutine in one step,
without an event loop.
"""

import ssl
import time
from collections.abc import Callable, Coroutine, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple, Protocol, TypeVar

import urllib3

T = TypeVar("T")

CONNECT_TIMEOUT_S = 3.0
# A server answers within 25 s, and a proxy gives up at 30 s.
RESPONSE_TIMEOUT_S = 35.0
_MAX_IDLE_CONNECTIONS = 256


class Response(NamedTuple):
    status: int
    retry_after: str | None
    body: bytes


class NotSentError(Exception):
    """No connection was established, so no byte of the request was sent."""


class ReplyLostError(Exception):
    """The request may have been delivered, and there is no complete response."""


class Transport(Protocol):
    async def send_request(
        self, method: str, origin: str, path: str, headers: dict[str, str], body: bytes | None
    ) -> Response:
        """Sends the request at most once. Raises `NotSentError` or `ReplyLostError`."""

    async def sleep(self, duration_s: float) -> None: ...

    async def run_blocking(self, function: Callable[[], T]) -> T:
        """Runs file I/O or a long computation."""

    async def run_concurrently(self, coroutines: Sequence[Coroutine[Any, Any, T]]) -> list[T]:
        """Returns the results in order, or raises the first error once none is running."""

    async def close(self) -> None: ...


def run_coroutine(coroutine: Coroutine[Any, Any, T]) -> T:
    """Completes a coroutine that awaits only a `BlockingTransport`."""
    try:
        coroutine.send(None)
    except StopIteration as completion:
        result: T = completion.value
        return result
    coroutine.close()
    raise RuntimeError("a coroutine of the blocking client was suspended")


class BlockingTransport:
    """A thread-safe transport on urllib3."""

    def __init__(self, tls_context: ssl.SSLContext | None) -> None:
        self._tls_context = tls_context
        self._pools: dict[str, urllib3.HTTPConnectionPool] = {}

    def _get_pool(self, origin: str) -> urllib3.HTTPConnectionPool:
        if origin not in self._pools:
            tls_options = {"ssl_context": self._tls_context} if origin.startswith("https") else {}
            pool = urllib3.connection_from_url(
                origin,
                maxsize=_MAX_IDLE_CONNECTIONS,
                retries=False,
                timeout=urllib3.Timeout(connect=CONNECT_TIMEOUT_S, read=RESPONSE_TIMEOUT_S),
                **tls_options,
            )
            self._pools.setdefault(origin, pool)
        return self._pools[origin]

    async def send_request(
        self, method: str, origin: str, path: str, headers: dict[str, str], body: bytes | None
    ) -> Response:
        try:
            response = self._get_pool(origin).urlopen(method, path, body, headers, redirect=False)
        except urllib3.exceptions.ConnectTimeoutError as error:
            # This is also the base class of a refused connection and of a failed name lookup.
            raise NotSentError(str(error.__cause__ or error)) from error
        except urllib3.exceptions.HTTPError as error:
            if any(isinstance(cause, ssl.SSLCertVerificationError) for cause in error.args):
                raise NotSentError(str(error)) from error
            raise ReplyLostError(str(error)) from error
        return Response(response.status, response.headers.get("retry-after"), response.data)

    async def sleep(self, duration_s: float) -> None:
        time.sleep(duration_s)  # noqa: ASYNC251

    async def run_blocking(self, function: Callable[[], T]) -> T:
        return function()

    async def run_concurrently(self, coroutines: Sequence[Coroutine[Any, Any, T]]) -> list[T]:
        with ThreadPoolExecutor(max(len(coroutines), 1)) as executor:
            futures = [executor.submit(run_coroutine, coroutine) for coroutine in coroutines]
        return [future.result() for future in futures]

    async def close(self) -> None:
        while self._pools:
            self._pools.popitem()[1].close()
