"""The transport on asyncio and aiohttp."""

import asyncio
import contextlib
import io
import ssl
from collections import defaultdict
from collections.abc import Callable, Collection, Coroutine, Sequence
from typing import Any, TypeVar

import aiohttp
from yarl import URL

from ._transport import (
    CONNECT_TIMEOUT_S,
    NotSentError,
    ReplyLostError,
    Response,
    Task,
)

T = TypeVar("T")

_MAX_CONNECTIONS_PER_SERVER = 512
_MAX_UNSTREAMED_BYTES = 1 << 20


async def _prevent_resend(
    request: aiohttp.ClientRequest, handler: aiohttp.ClientHandlerType
) -> aiohttp.ClientResponse:
    """aiohttp resends a DELETE after a disconnect, which would hide that a reply was lost."""
    try:
        return await handler(request)
    except (aiohttp.ClientConnectorError, aiohttp.ConnectionTimeoutError) as error:
        raise NotSentError(str(error)) from error
    except (aiohttp.ClientOSError, aiohttp.ServerDisconnectedError) as error:
        raise ReplyLostError(str(error)) from error


class _AsyncioReader:
    def __init__(self, response: aiohttp.ClientResponse) -> None:
        self._response = response

    async def read_chunk(self) -> bytes:
        try:
            return await self._response.content.readany()
        except (aiohttp.ClientError, TimeoutError) as error:
            raise ReplyLostError(str(error) or type(error).__name__) from error

    def close(self) -> None:
        self._response.close()


class AsyncioTransport:
    """A transport for one event loop."""

    def __init__(self, tls_context: ssl.SSLContext | None) -> None:
        self._tls_context = tls_context
        self._session: aiohttp.ClientSession | None = None
        self._tasks: set[asyncio.Task[Any]] = set()
        self._semaphores: dict[str, asyncio.Semaphore] = defaultdict(
            lambda: asyncio.Semaphore(_MAX_CONNECTIONS_PER_SERVER)
        )

    def _get_session(self) -> aiohttp.ClientSession:
        # A session needs a running event loop, which the constructor may not have.
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(limit=0, ssl=self._tls_context or True),
                cookie_jar=aiohttp.DummyCookieJar(),
                middlewares=[_prevent_resend],
            )
        return self._session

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
        url = URL(origin + path, encoded=True)
        # aiohttp writes `bytes` in one call, which blocks the event loop for a large body.
        data = io.BytesIO(body) if body and len(body) > _MAX_UNSTREAMED_BYTES else body
        timeout = aiohttp.ClientTimeout(sock_connect=CONNECT_TIMEOUT_S, total=timeout_s)
        if is_streamed:
            timeout = aiohttp.ClientTimeout(sock_connect=CONNECT_TIMEOUT_S, sock_read=timeout_s)
        try:
            async with self._semaphores[origin] if is_limited else contextlib.nullcontext():
                response = await self._get_session().request(
                    method, url, headers=headers, data=data, allow_redirects=False, timeout=timeout
                )
                if is_streamed and 200 <= response.status < 300:
                    return Response(response.status, None, b"", _AsyncioReader(response))
                async with response:
                    content = await response.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            raise ReplyLostError(str(error) or type(error).__name__) from error
        return Response(response.status, response.headers.get("retry-after"), content)

    def start_task(self, coroutine: Coroutine[Any, Any, T]) -> Task[T]:
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task

    async def wait_for_any(self, tasks: Collection[Any], timeout_s: float) -> Collection[Any]:
        done, _ = await asyncio.wait(tasks, timeout=timeout_s, return_when=asyncio.FIRST_COMPLETED)
        return done

    async def sleep(self, duration_s: float) -> None:
        await asyncio.sleep(duration_s)

    async def run_blocking(self, function: Callable[[], T]) -> T:
        return await asyncio.to_thread(function)

    async def run_concurrently(self, coroutines: Sequence[Coroutine[Any, Any, T]]) -> list[T]:
        tasks = [asyncio.ensure_future(coroutine) for coroutine in coroutines]
        await asyncio.gather(*tasks, return_exceptions=True)
        return [task.result() for task in tasks]

    async def close(self) -> None:
        for task in self._tasks:
            task.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)
        self._semaphores.clear()
        session, self._session = self._session, None
        if session is not None:
            await session.close()
