"""Detects that the server of a streamed response is frozen."""

import time

from ._dispatch import Dispatcher
from ._servers import PROBE_INTERVAL_S, Server
from ._transport import BodyReader, ReplyLostError, Task

# Another server must run the query again, so a stream is abandoned later than other requests.
_PROBE_TIMEOUT_S = 2.0


class WatchedReader:
    """A body whose reads fail once its server ignores a probe that another server has not."""

    def __init__(self, dispatcher: Dispatcher, server: Server, reader: BodyReader) -> None:
        self._dispatcher, self._server, self._reader = dispatcher, server, reader
        self._task: Task[bytes | ReplyLostError] | None = None
        self._is_reading = self._is_closed = False

    async def _run_read(self) -> bytes | ReplyLostError:
        try:
            return await self._reader.read_chunk()
        except ReplyLostError as error:
            return error
        finally:
            self._is_reading = False
            if self._is_closed:
                self._reader.close()

    def _is_frozen(self) -> bool:
        now, server = time.monotonic(), self._server
        if not server.is_unresponsive(now):
            return False
        alternative = self._dispatcher.pool.choose_server([server])
        self._dispatcher.start_probe(alternative)
        has_alternative = alternative.response_time > server.probe_time
        return has_alternative and now - server.probe_time >= _PROBE_TIMEOUT_S

    async def read_chunk(self) -> bytes:
        transport, self._is_reading = self._dispatcher.transport, True
        self._task = task = transport.start_task(self._run_read())
        while not await transport.wait_for_any([task], PROBE_INTERVAL_S):
            self._dispatcher.start_probe(self._server)
            if self._is_frozen():
                raise ReplyLostError(f"{self._server.origin} does not answer /readyz")
        if isinstance(chunk := task.result(), ReplyLostError):
            raise chunk
        return chunk

    def close(self) -> None:
        self._is_closed = True
        # Closing would wait for a blocking read, so that read closes the body when it ends.
        if (self._task is not None and self._task.cancel()) or not self._is_reading:
            self._reader.close()
