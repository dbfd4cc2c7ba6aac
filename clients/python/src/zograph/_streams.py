"""Streamed results, which continue on any server after an interruption."""

import contextlib
import struct
from collections.abc import AsyncIterator, Iterator, Mapping
from functools import partial
from typing import TYPE_CHECKING, Any, Generic, NamedTuple, Protocol, TypeVar

import msgspec

from . import errors
from ._dispatch import Attempts, Request
from ._session import Session, build_request
from ._transport import BodyReader, ReplyLostError
from .models import ErrorInfo

if TYPE_CHECKING:
    import pyarrow as pa

T = TypeVar("T")


class _Input:
    """A response body. Its end is an error, because a stream has an end marker before it."""

    def __init__(self, reader: BodyReader) -> None:
        self.reader = reader
        self._buffer = bytearray()

    async def _extend_buffer(self) -> None:
        try:
            chunk = await self.reader.read_chunk()
        except ReplyLostError as error:
            raise errors.UnavailableError(f"the result is incomplete: {error}") from error
        if not chunk:
            raise errors.UnavailableError("the result is incomplete: the response has ended")
        self._buffer += chunk

    async def read_exactly(self, length: int) -> bytearray:
        while len(self._buffer) < length:
            await self._extend_buffer()
        content = self._buffer[:length]
        del self._buffer[:length]
        return content

    async def read_line(self) -> bytearray:
        start = 0
        while (end := self._buffer.find(b"\n", start)) < 0:
            start = len(self._buffer)
            await self._extend_buffer()
        return await self.read_exactly(end + 1)

    async def read_to_end(self) -> None:
        """Lets the connection be reused."""
        with contextlib.suppress(ReplyLostError):
            await self.reader.read_chunk()


class _Batch(NamedTuple, Generic[T]):
    content: T
    cursor: str


class Decoder(Protocol[T]):
    async def read_header(self, source: _Input) -> bytes: ...

    async def read_batch(self, source: _Input, header: bytes) -> _Batch[T] | None:
        """Returns None at the end marker, and raises the error that the stream reports."""


def _raise_error(info: ErrorInfo) -> None:
    raise errors.create_error(info.code, info.message, info.details)


class JsonBatch(msgspec.Struct):
    """A line after the first."""

    rows: list[list[Any]] = []
    column_types: list[Any] | None = None
    cursor: str = ""
    complete: bool = False
    error: ErrorInfo | None = None


class JsonLinesDecoder:
    async def read_header(self, source: _Input) -> bytes:
        return bytes(await source.read_line())

    async def read_batch(self, source: _Input, header: bytes) -> _Batch[JsonBatch] | None:
        line = msgspec.json.decode(await source.read_line(), type=JsonBatch)
        if line.error is not None:
            _raise_error(line.error)
        return None if line.complete else _Batch(line, line.cursor)


def _find_body_length(message: bytearray) -> int:
    """Returns `bodyLength`, the fourth field of the FlatBuffers table of an Arrow message."""
    [table] = struct.unpack_from("<I", message)
    vtable = table - struct.unpack_from("<i", message, table)[0]
    has_entry = struct.unpack_from("<H", message, vtable)[0] > 10
    offset = struct.unpack_from("<H", message, vtable + 10)[0] if has_entry else 0
    return int(struct.unpack_from("<q", message, table + offset)[0]) if offset else 0


class ArrowDecoder:
    """pyarrow's reader can neither await its input nor tell a truncated stream from a whole one."""

    async def _read_message(self, source: _Input) -> list[bytearray]:
        """Returns the parts of the next message, or none for the end marker."""
        prefix = await source.read_exactly(8)
        if not (length := int.from_bytes(prefix[4:], "little")):
            return []
        message = await source.read_exactly(length)
        return [prefix, message, await source.read_exactly(_find_body_length(message))]

    async def read_header(self, source: _Input) -> bytes:
        return b"".join(await self._read_message(source))

    async def read_batch(self, source: _Input, header: bytes) -> "_Batch[pa.RecordBatch] | None":
        import pyarrow as pa

        if not (parts := await self._read_message(source)):
            return None
        reader = pa.ipc.open_stream(b"".join([header, *parts]))
        batch, metadata = reader.read_next_batch_with_custom_metadata()
        if b"zograph.error" in metadata:
            _raise_error(msgspec.json.decode(metadata[b"zograph.error"], type=ErrorInfo))
        return _Batch(batch, metadata[b"zograph.cursor"].decode())


class ResultStream(Generic[T]):
    """One result. `header` is its first line or message, once it has been received."""

    def __init__(
        self,
        session: Session,
        method: str,
        path: str,
        fields: Mapping[str, Any],
        decoder: Decoder[T],
    ) -> None:
        self._session, self._decoder = session, decoder
        self._method, self._path, self._fields = method, path, fields
        self.header = b""

    @contextlib.contextmanager
    def _close_on_failure(self, source: _Input) -> Iterator[None]:
        try:
            yield
        except BaseException:
            source.reader.close()
            raise

    async def _open(
        self, request: Request, is_continued: bool, attempts: Attempts
    ) -> tuple[_Input, _Batch[T] | None]:
        """An attempt includes the first batch, so that only progress renews the retry timeout."""
        source = _Input(await self._session.open_stream(request, attempts))
        with self._close_on_failure(source):
            header = await self._decoder.read_header(source)
            if is_continued and header != self.header:
                raise errors.ConflictError("the result cannot continue: its types have changed")
            self.header = header
            return source, await self._decoder.read_batch(source, header)

    async def iterate_batches(self) -> AsyncIterator[T]:
        cursor = None
        while True:
            request = build_request(self._method, self._path, {**self._fields, "cursor": cursor})
            open_stream = partial(self._open, request, cursor is not None)
            source, batch = await self._session.run_idempotent(open_stream)
            try:
                while batch is not None:
                    cursor = batch.cursor
                    yield batch.content
                    batch = await self._decoder.read_batch(source, self.header)
                await source.read_to_end()
                return
            except errors.ZographError as error:
                if not error.is_transient or not self._session.has_retries():
                    raise
            finally:
                source.reader.close()
