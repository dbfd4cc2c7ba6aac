"""Bulk loads: the inputs are uploaded in parts, and a server's job commits them."""

import base64
import contextlib
import itertools
import os
import tempfile
from collections.abc import Iterable, Mapping
from functools import partial
from typing import IO, Any, Protocol, Unpack, cast

import msgspec

from . import errors
from ._column_types import AmbiguousValues
from ._dispatch import Attempts, Request
from ._jobs import JobOperations, check_job
from ._json import encode_json_lines
from ._session import build_request, generate_write_id
from .models import LoadResult
from .mutations import Record
from .options import FileOptions, GuardedWriteOptions, LoadOptions

# The server's limit. A retry under the same write ID must cut its inputs at the same offsets.
_PART_BYTES = 4 << 20
# A SCIP index up to this size travels in its request, and the server commits it without a job.
_MAX_INLINE_BYTES = 2 << 20
_UPLOAD_CONCURRENCY = 8
_ROW_BATCH_LENGTH = 256


class ArrowStream(Protocol):
    """An Arrow table or reader, or a DataFrame of pandas or Polars."""

    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...


File = str | os.PathLike[str] | IO[bytes]
Source = File | ArrowStream | Iterable[Record]


class _UploadedPart(msgspec.Struct):
    part_id: str


def _open_source(
    source: Source, stack: contextlib.ExitStack, ambiguous: AmbiguousValues
) -> tuple[IO[bytes], str, FileOptions]:
    """Returns a file with the content of `source`, a name for errors, and the options it needs.

    Adds the values of dictionaries that need a check of their column's type to `ambiguous`.
    """
    if isinstance(source, str | os.PathLike):
        return stack.enter_context(open(source, "rb")), os.fspath(source), {}
    if hasattr(source, "read") and not hasattr(source, "__arrow_c_stream__"):
        return cast(IO[bytes], source), str(getattr(source, "name", "file")), {}
    file = stack.enter_context(tempfile.TemporaryFile())  # noqa: SIM115
    options: FileOptions
    if hasattr(source, "__arrow_c_stream__"):
        from . import _arrow

        _arrow.write_parquet(source, file)
        options = {"format": "parquet"}
    else:
        # A generator may yield one dictionary again and again, so each row is copied.
        rows = ({**row} for row in cast(Iterable[Record], source))
        while batch := list(itertools.islice(rows, _ROW_BATCH_LENGTH)):
            file.write(encode_json_lines(batch))
            ambiguous.add_rows(batch)
        options = {"format": "jsonl"}
    file.seek(0)
    return file, type(source).__name__, options


def _read_parts(file: IO[bytes]) -> list[bytes]:
    parts: list[bytes] = []
    while len(parts) < _UPLOAD_CONCURRENCY and (part := file.read(_PART_BYTES)):
        if not isinstance(part, bytes):
            raise TypeError("a file to load must be open in binary mode")
        # A pipe may return less than was asked for.
        while len(part) < _PART_BYTES and (remainder := file.read(_PART_BYTES - len(part))):
            part += remainder
        parts.append(part)
    return parts


class LoadOperations(JobOperations):
    async def load(
        self,
        sources: Mapping[str, Source] | Iterable[tuple[str, Source]],
        *,
        file_options: FileOptions | None = None,
        **options: Unpack[LoadOptions],
    ) -> LoadResult:
        """Loads any number of rows into existing tables, as one commit.

        `sources` maps table names to inputs, or is a list of such pairs. An input is a path or a
        binary file (CSV, JSON Lines or Parquet), an Arrow table, a DataFrame, or dictionaries.
        """
        pairs = list(sources.items() if isinstance(sources, Mapping) else sources)
        return await self._run_load(pairs, file_options or {}, self._build_fields(options))

    async def load_scip(
        self,
        index: File,
        *,
        repository: str | None = None,
        table_prefix: str = "",
        prune: bool = False,
        file_values: Record | None = None,
        **options: Unpack[GuardedWriteOptions],
    ) -> LoadResult:
        """Imports a SCIP code index as one commit. `prune` deletes the files that it lacks.

        `file_values` sets columns that you have added to `File`, in every file of the index.
        """
        scip = {"repository": repository, "table_prefix": table_prefix, "prune": prune}
        fields = self._build_fields(options, scip={**scip, "file_values": file_values or {}})
        return await self._run_load([(None, index)], {}, fields)

    async def _run_load(
        self,
        sources: Iterable[tuple[str | None, Source]],
        file_options: FileOptions,
        fields: dict[str, Any],
    ) -> LoadResult:
        branch, is_id_generated = fields["branch"], fields.get("write_id") is None
        write_id = generate_write_id() if is_id_generated else fields["write_id"]
        identity = {"branch": branch, "write_id": write_id}
        deletion = build_request("DELETE", "/v1/uploads", identity)
        # An upload has the same query string, because its body is the part.
        upload_path = deletion.path
        try:
            inputs = [
                await self._upload_source(upload_path, fields, table, source, file_options)
                for table, source in sources
            ]
            request = build_request("POST", "/v1/loads", {**fields, **identity, "inputs": inputs})
            run_attempt = partial(self._run_load_job, request)
            result = await self._session.run_write(run_attempt, branch, write_id, LoadResult)
        except Exception as error:
            # Another process may be loading the same parts under the caller's write ID.
            if is_id_generated and not isinstance(error, errors.OutcomeUnknownError):
                await self._delete_parts(deletion)
            raise
        if result.replayed and any("part_ids" in given for given in inputs):
            await self._delete_parts(deletion)
        return result

    async def _delete_parts(self, deletion: Request) -> None:
        """Makes one attempt, because garbage collection deletes the parts that remain."""
        with contextlib.suppress(errors.ZographError):
            await self._session.send_once(deletion, bytes, Attempts())

    async def _upload_source(
        self,
        path: str,
        fields: Mapping[str, Any],
        table: str | None,
        source: Source,
        file_options: FileOptions,
    ) -> dict[str, Any]:
        session, transport = self._session, self._session.transport
        part_ids: list[str] = []
        ambiguous = AmbiguousValues()
        with contextlib.ExitStack() as stack:
            open_source = partial(_open_source, source, stack, ambiguous)
            file, name, options = await transport.run_blocking(open_source)
            if table is not None and ambiguous.values:
                await self._check_types(
                    fields, lambda checker: checker.check_input(table, ambiguous)
                )
            while parts := await transport.run_blocking(lambda: _read_parts(file)):
                if table is None and not part_ids and len(parts[0]) <= _MAX_INLINE_BYTES:
                    return {"name": name, "content": base64.b64encode(parts[0]).decode()}
                requests = [
                    Request("POST", path, part, "application/octet-stream") for part in parts
                ]
                uploads = [session.send_idempotent(request, _UploadedPart) for request in requests]
                part_ids += [part.part_id for part in await transport.run_concurrently(uploads)]
        if options:
            # The options of text files do not apply to a file that was written here.
            shared_names = ("ignore_unknown_columns", "assume_utc")
            options |= cast(
                FileOptions, {k: v for k, v in file_options.items() if k in shared_names}
            )
        return {
            "table": table,
            "name": name,
            "part_ids": part_ids,
            "options": options or file_options,
        }

    async def _run_load_job(self, request: Request, attempts: Attempts) -> LoadResult:
        """Starts a job, unless the write is committed, and waits for its end."""
        reply = await self._session.send_once(request, dict[str, Any], attempts)
        if "job_id" not in reply:
            return msgspec.convert(reply, LoadResult)
        was_uncertain, attempts.is_uncertain = attempts.is_uncertain, True
        job = await self._poll_job(reply["job_id"])
        # A job that has failed can never publish.
        attempts.is_uncertain = was_uncertain
        result = {**check_job(job).result, "version": job.version, "write_id": job.write_id}
        return msgspec.convert({**result, "replayed": False}, LoadResult)
