"""The interface between the client's logic and its I/O, and the blocking implementation.

All logic is written once, as coroutines that await nothing but a `Transport`. The methods of
`BlockingTransport` never suspend, so `run_coroutine` completes such a coroutine in one step,
without an event loop.
"""

import concurrent.futures
import queue
import ssl
import threading
import time
from collections.abc import Callable, Collection, Coroutine, Sequence
from concurrent.futures import Future
from typing import Any, NamedTuple, Protocol, TypeVar

import urllib3

T = TypeVar("T")
T_co = TypeVar("T_co", covariant=True)

CONNECT_TIMEOUT_S = 3.0
_MAX_IDLE_CONNECTIONS = 256
_THREAD_IDLE_TIMEOUT_S = 10.0


class Response(NamedTuple):
    status: int
    retry_after: str | None
    body: bytes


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
    ) -> Response:
        """Sends the request at most once. Raises `NotSentError` or `ReplyLostError`."""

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


def run_coroutine(coroutine: Coroutine[Any, Any, T]) -> T:
    """Completes a coroutine that awaits only a `BlockingTransport`."""
    try:
        coroutine.send(None)
    except StopIteration as completion:
        result: T = completion.value
        return result
    coroutine.close()
    raise RuntimeError("a coroutine of the blocking client was suspended")


class _DaemonThreads:
    """Unlike `ThreadPoolExecutor`, it lets the process exit while a request is pending."""

    def __init__(self) -> None:
        self._jobs: queue.SimpleQueue[tuple[Future[Any], Coroutine[Any, Any, Any]] | None]
        self._jobs = queue.SimpleQueue()
        # One permit for each waiting thread that no queued job is meant for.
        self._idle_threads = threading.Semaphore(0)

    def start_coroutine(self, coroutine: Coroutine[Any, Any, T]) -> Future[T]:
        future: Future[T] = Future()
        future.set_running_or_notify_cancel()
        if not self._idle_threads.acquire(blocking=False):
            threading.Thread(target=self._run_jobs, name="zograph", daemon=True).start()
        self._jobs.put((future, coroutine))
        return future

    def stop_idle_threads(self) -> None:
        while self._idle_threads.acquire(blocking=False):
            self._jobs.put(None)

    def _run_jobs(self) -> None:
        while True:
            try:
                job = self._jobs.get(timeout=_THREAD_IDLE_TIMEOUT_S)
            except queue.Empty:
                if self._idle_threads.acquire(blocking=False):
                    return
                continue
            if job is None:
                return
            try:
                job[0].set_result(run_coroutine(job[1]))
            except Exception as error:
                job[0].set_exception(error)
            del job
            self._idle_threads.release()


class BlockingTransport:
    """A thread-safe transport on urllib3."""

    def __init__(self, tls_context: ssl.SSLContext | None) -> None:
        self._tls_context = tls_context
        self._pools: dict[str, urllib3.HTTPConnectionPool] = {}
        self._threads = _DaemonThreads()

    def _get_pool(self, origin: str) -> urllib3.HTTPConnectionPool:
        if origin not in self._pools:
            tls_options = {"ssl_context": self._tls_context} if origin.startswith("https") else {}
            pool = urllib3.connection_from_url(
                origin,
                maxsize=_MAX_IDLE_CONNECTIONS,
                retries=False,
                **tls_options,
            )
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
    ) -> Response:
        timeout = urllib3.Timeout(connect=min(CONNECT_TIMEOUT_S, timeout_s), read=timeout_s)
        try:
            response = self._get_pool(origin).urlopen(
                method, path, body, headers, redirect=False, timeout=timeout
            )
        except urllib3.exceptions.ConnectTimeoutError as error:
            # This is also the base class of a refused connection and of a failed name lookup.
            raise NotSentError(str(error.__cause__ or error)) from error
        except urllib3.exceptions.HTTPError as error:
            if any(isinstance(cause, ssl.SSLCertVerificationError) for cause in error.args):
                raise NotSentError(str(error)) from error
            raise ReplyLostError(str(error)) from error
        return Response(response.status, response.headers.get("retry-after"), response.data)

    def start_task(self, coroutine: Coroutine[Any, Any, T]) -> Task[T]:
        return self._threads.start_coroutine(coroutine)

    async def wait_for_any(self, tasks: Collection[Any], timeout_s: float) -> Collection[Any]:
        return concurrent.futures.wait(tasks, timeout_s, concurrent.futures.FIRST_COMPLETED).done

    async def sleep(self, duration_s: float) -> None:
        time.sleep(duration_s)  # noqa: ASYNC251

    async def run_blocking(self, function: Callable[[], T]) -> T:
        return function()

    async def run_concurrently(self, coroutines: Sequence[Coroutine[Any, Any, T]]) -> list[T]:
        futures = [self._threads.start_coroutine(coroutine) for coroutine in coroutines]
        concurrent.futures.wait(futures)
        return [future.result() for future in futures]

    async def close(self) -> None:
        self._threads.stop_idle_threads()
        while self._pools:
            self._pools.popitem()[1].close()
