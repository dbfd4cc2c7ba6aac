"""Queries, with results of any size."""

import functools
from collections.abc import AsyncIterator, Mapping
from typing import TYPE_CHECKING, Any, Unpack

import msgspec

from . import errors
from ._annotations import annotate_parameters, decode_annotated
from ._dispatch import Attempts
from ._jobs import JobOperations, check_job
from ._json import encode_json
from ._session import Session, build_request, generate_write_id
from ._streams import ArrowDecoder, JsonLinesDecoder, ResultStream
from ._threads import run_coroutine
from ._transport import BlockingTransport
from .models import QueryResult
from .mutations import Record
from .options import SnapshotOptions, WriteOptions

if TYPE_CHECKING:
    import pandas as pd
    import pyarrow as pa

_STREAM_PATH = "/v1/query-stream"


def _build_statement(query: str, parameters: Record | None, typed_results: bool) -> dict[str, Any]:
    """Unused fields are None, and so omitted."""
    return {
        "query": query,
        "parameters": parameters,
        "parameter_types": annotate_parameters(parameters),
        "typed_results": typed_results or None,
    }


def _decode_rows(rows: list[list[Any]], column_types: list[Any] | None) -> list[list[Any]]:
    for index, annotation in enumerate(column_types or ()):
        values = decode_annotated([row[index] for row in rows], annotation)
        for row, value in zip(rows, values, strict=True):
            row[index] = value
    return rows


async def _iterate_row_batches(
    session: Session, fields: Mapping[str, Any]
) -> AsyncIterator[list[list[Any]]]:
    stream = ResultStream(session, "POST", _STREAM_PATH, fields, JsonLinesDecoder())
    async for batch in stream.iterate_batches():
        yield _decode_rows(batch.rows, batch.column_types)


async def _fetch_rows(session: Session, fields: Mapping[str, Any]) -> list[list[Any]]:
    return [row async for rows in _iterate_row_batches(session, fields) for row in rows]


def _create_arrow_stream(
    session: Session, fields: Mapping[str, Any]
) -> "ResultStream[pa.RecordBatch]":
    fields = {**fields, "format": "arrow", "typed_results": bool(fields["typed_results"])}
    return ResultStream(session, "POST", _STREAM_PATH, fields, ArrowDecoder())


async def fetch_table(stream: "ResultStream[pa.RecordBatch]") -> "pa.Table":
    from . import _arrow

    batches = [batch async for batch in stream.iterate_batches()]
    return _arrow.assemble_table(stream.header, batches)


class _StreamedResult(QueryResult, frozen=True, dict=True):
    """A large result of the blocking client, which is fetched in the form in which it is used."""

    @functools.cached_property  # type: ignore[misc]
    def rows(self) -> list[list[Any]]:
        return run_coroutine(_fetch_rows(*self.__dict__["source"]))

    def _fetch_table(self) -> "pa.Table":
        return run_coroutine(fetch_table(_create_arrow_stream(*self.__dict__["source"])))

    def to_arrow(self) -> "pa.Table":
        from . import _arrow

        return _arrow.reject_mixed_columns(self._fetch_table())

    def to_pandas(self) -> "pd.DataFrame":
        from . import _arrow

        return _arrow.build_result_frame(self._fetch_table())

    def _load_result(self) -> QueryResult:
        return QueryResult(self.version, self.columns, self.rows)

    def __eq__(self, other: object) -> bool:
        return self._load_result() == (
            other._load_result() if isinstance(other, _StreamedResult) else other
        )

    def __reduce__(self) -> Any:
        return self._load_result().__reduce__()

    def __copy__(self) -> Any:
        return self._load_result()

    def __repr__(self) -> str:
        return f"QueryResult(version={self.version}, columns={self.columns}, rows=...)"


class QueryOperations(JobOperations):
    async def query(
        self,
        query: str,
        parameters: Record | None = None,
        *,
        typed_results: bool = False,
        **options: Unpack[SnapshotOptions],
    ) -> QueryResult:
        """Runs a query that only reads. `$name` in `query` refers to `parameters["name"]`.

        With `typed_results`, the rows hold `bytes`, dates, datetimes and non-finite floats instead
        of their JSON strings. The blocking client fetches a result above 32 MiB, at its version,
        when `rows`, `to_arrow` or `to_pandas` is used, so these can raise its errors.
        """
        fields = self._build_fields(options, **_build_statement(query, parameters, typed_results))
        try:
            result = await self._session.fetch_json(
                "POST", "/v1/query", {**fields, "read_only": True}, QueryResult
            )
        except errors.LimitExceededError as error:
            if error.details.get("reason") != "ResultTooLarge":
                raise
            version, columns = error.details["version"], error.details["columns"]
        else:
            _decode_rows(result.rows, result.column_types)
            return result
        # The caller may change its parameters before the rows are fetched.
        fields |= {"version": version, "tag": None, "time": None}
        fields["parameters"] = msgspec.Raw(encode_json(parameters or {}))
        if not isinstance(self._session.transport, BlockingTransport):
            return QueryResult(version, columns, await _fetch_rows(self._session, fields))
        result = _StreamedResult(version, columns, [])
        result.__dict__["source"] = self._session, fields
        return result

    async def iterate_query(
        self,
        query: str,
        parameters: Record | None = None,
        *,
        typed_results: bool = False,
        **options: Unpack[SnapshotOptions],
    ) -> AsyncIterator[list[Any]]:
        """Yields the rows of `query` while they arrive. It ends only if they are complete."""
        fields = self._build_fields(options, **_build_statement(query, parameters, typed_results))
        async for rows in _iterate_row_batches(self._session, fields):
            for row in rows:
                yield row

    async def iterate_arrow(
        self, query: str, parameters: Record | None = None, **options: Unpack[SnapshotOptions]
    ) -> "AsyncIterator[pa.RecordBatch]":
        """Like `iterate_query`, in Arrow batches. A column of mixed types holds JSON text."""
        fields = self._build_fields(options, **_build_statement(query, parameters, True))
        async for batch in _create_arrow_stream(self._session, fields).iterate_batches():
            yield batch

    async def query_arrow(
        self, query: str, parameters: Record | None = None, **options: Unpack[SnapshotOptions]
    ) -> "pa.Table":
        """Returns the batches of `iterate_arrow` as one table."""
        fields = self._build_fields(options, **_build_statement(query, parameters, True))
        return await fetch_table(_create_arrow_stream(self._session, fields))

    async def query_pandas(
        self, query: str, parameters: Record | None = None, **options: Unpack[SnapshotOptions]
    ) -> "pd.DataFrame":
        """Returns `query_arrow` as a DataFrame. Nested and mixed columns hold Python objects."""
        from . import _arrow

        table = await self.query_arrow(query, parameters, **options)
        return await self._session.transport.run_blocking(lambda: _arrow.build_result_frame(table))

    async def execute(
        self,
        query: str,
        parameters: Record | None = None,
        *,
        typed_results: bool = False,
        expected_version: int | None = None,
        as_job: bool = False,
        **options: Unpack[WriteOptions],
    ) -> QueryResult:
        """Runs a query that may write, as one commit. The arguments are as for `query`.

        It waits for the job of a large `SET`, `DELETE` or `CREATE INDEX`. `as_job` starts that of
        a `SET` or `DELETE` without trying an ordinary commit first.
        """
        statement = _build_statement(query, parameters, typed_results)
        fields = self._build_fields(options, **statement, expected_version=expected_version)
        fields["as_job"] = as_job or None
        if fields.get("write_id") is None:
            fields["write_id"] = generate_write_id()
        request = build_request("POST", "/v1/query", fields)

        async def run_attempt(attempts: Attempts) -> QueryResult:
            try:
                return await self._session.send_once(request, QueryResult, attempts)
            except errors.WriteInProgressError as error:
                # Otherwise each resend after the job's failure would start another job.
                check_job(await self._poll_job(error.details["job_id"]))
            return await self._session.send_once(request, QueryResult, attempts)

        branch, write_id = fields["branch"], fields["write_id"]
        result = await self._session.run_write(run_attempt, branch, write_id, QueryResult)
        _decode_rows(result.rows, result.column_types)
        return result
