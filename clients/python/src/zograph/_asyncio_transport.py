"""The transport on asyncio and aiohttp."""

import asyncio
import io
import ssl
from collections.abc import Callable, Coroutine, Sequence
from typing import Any, TypeVar

import aiohttp
from yarl import URL

from ._transport import (
    CONNECT_TIMEOUT_S,
    RESPONSE_TIMEOUT_S,
    NotSentError,
    ReplyLostError,
    Response,
)

T = TypeVar("T")

_MAX_CONNECTIONS = 512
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


class AsyncioTransport:
    """A transport for one event loop."""

    def __init__(self, tls_context: ssl.SSLContext | None) -> None:
        self._tls_context = tls_context
        self._session: aiohttp.ClientSession | None = None

    def _get_session(self) -> aiohttp.ClientSession:
        # A session needs a running event loop, which the constructor may not have.
        if self._session is None:
            self._session = aiohttp.ClientSession(
                connector=aiohttp.TCPConnector(
                    limit=_MAX_CONNECTIONS, ssl=self._tls_context or True
                ),
                timeout=aiohttp.ClientTimeout(
                    sock_connect=CONNECT_TIMEOUT_S, total=CONNECT_TIMEOUT_S + RESPONSE_TIMEOUT_S
                ),
                cookie_jar=aiohttp.DummyCookieJar(),
                middlewares=[_prevent_resend],
            )
        return self._session

    async def send_request(
        self, method: str, origin: str, path: str, headers: dict[str, str], body: bytes | None
    ) -> Response:
        url = URL(origin + path, encoded=True)
        # aiohttp writes `bytes` in one call, which blocks the event loop for a large body.
        data = io.BytesIO(body) if body and len(body) > _MAX_UNSTREAMED_BYTES else body
        try:
            async with self._get_session().request(
                method, url, headers=headers, data=data, allow_redirects=False
            ) as response:
                content = await response.read()
        except (aiohttp.ClientError, TimeoutError) as error:
            raise ReplyLostError(str(error) or type(error).__name__) from error
        return Response(response.status, response.headers.get("retry-after"), content)

    async def sleep(self, duration_s: float) -> None:
        await asyncio.sleep(duration_s)

    async def run_blocking(self, function: Callable[[], T]) -> T:
        return await asyncio.to_thread(function)

    async def run_concurrently(self, coroutines: Sequence[Coroutine[Any, Any, T]]) -> list[T]:
        tasks = [asyncio.ensure_future(coroutine) for coroutine in coroutines]
        await asyncio.gather(*tasks, return_exceptions=True)
        return [task.result() for task in tasks]

    async def close(self) -> None:
        session, self._session = self._session, None
        if session is not None:
            await session.close()
