"""Conversions between Arrow and the JSON values of responses. Needs pyarrow."""

import base64
from collections.abc import Callable, Mapping, Sequence
from typing import IO, TYPE_CHECKING, Any

from ._json import NON_FINITE_FLOATS

if TYPE_CHECKING:
    import pandas as pd

try:
    import pyarrow as pa
    import pyarrow.parquet as pq
except ImportError as error:
    raise ImportError("Arrow and pandas need pyarrow: install zograph[arrow]") from error

_SCALAR_TYPES = {
    "string": pa.string(),
    "int64": pa.int64(),
    "float64": pa.float64(),
    "bool": pa.bool_(),
    "bytes": pa.binary(),
    "date": pa.date32(),
    "timestamp": pa.timestamp("us", "UTC"),
}
_PARSERS: dict[str, Callable[[Any], Any]] = {"float64": float, "bytes": base64.b64decode}
# The server parses the row groups of one file in parallel.
_ROW_GROUP_LENGTH = 65_536


def _map_scalars(parse: Callable[[Any], Any], values: Sequence[Any]) -> list[Any]:
    def map_value(value: Any) -> Any:
        if type(value) is list:
            return _map_scalars(parse, value)
        return None if value is None else parse(value)

    return list(map(map_value, values))


def _build_array(values: Sequence[Any], type_name: str) -> pa.Array:
    scalar_name = type_name.removeprefix("list<").removesuffix(">")

    def wrap_type(scalar_type: pa.DataType) -> pa.DataType:
        return scalar_type if scalar_name == type_name else pa.list_(scalar_type)

    arrow_type = wrap_type(_SCALAR_TYPES[scalar_name])
    if scalar_name in ("date", "timestamp"):
        return pa.array(values, wrap_type(pa.string())).cast(arrow_type)
    if scalar_name in _PARSERS:
        values = _map_scalars(_PARSERS[scalar_name], values)
    return pa.array(values, arrow_type)


def build_typed_table(rows: Sequence[Mapping[str, Any]], types: Mapping[str, str]) -> pa.Table:
    """Converts rows whose columns have the zograph `types`."""
    return pa.table(
        {name: _build_array([row[name] for row in rows], types[name]) for name in types}
    )


def concatenate_tables(tables: Sequence[pa.Table]) -> pa.Table:
    return pa.concat_tables(tables)


def _parse_non_finite(value: Any) -> Any:
    return NON_FINITE_FLOATS.get(value, value) if isinstance(value, str) else value


def _infer_array(name: str, values: Sequence[Any]) -> pa.Array:
    try:
        return pa.array(values)
    except (pa.ArrowInvalid, pa.ArrowTypeError):
        pass
    try:
        return pa.array(_map_scalars(_parse_non_finite, values))
    except (pa.ArrowInvalid, pa.ArrowTypeError) as error:
        raise TypeError(f"column {name!r} has values of different types: {error}") from None


def build_inferred_table(columns: Sequence[str], rows: Sequence[Sequence[Any]]) -> pa.Table:
    """Converts the rows of a query, whose columns have no declared types."""
    arrays = [_infer_array(name, [row[i] for row in rows]) for i, name in enumerate(columns)]
    return pa.table(arrays, names=list(columns))


def convert_to_pandas(table: pa.Table) -> "pd.DataFrame":
    import pandas as pd

    # NumPy has no null integer, and a float64 cannot hold every int64.
    nullable_types = {pa.int64(): pd.Int64Dtype(), pa.bool_(): pd.BooleanDtype()}

    def select_type(arrow_type: pa.DataType) -> Any:
        # As NumPy arrays, lists of timestamps would lose their time zone.
        is_list = pa.types.is_list(arrow_type)
        return pd.ArrowDtype(arrow_type) if is_list else nullable_types.get(arrow_type)

    frame: pd.DataFrame = table.to_pandas(types_mapper=select_type)
    return frame


def write_parquet(source: Any, file: IO[bytes]) -> None:
    """Writes a pandas DataFrame, or any object with `__arrow_c_stream__`, batch by batch."""
    if type(source).__module__.partition(".")[0] == "pandas":
        source = pa.Table.from_pandas(source, preserve_index=any(source.index.names))
    reader = pa.RecordBatchReader.from_stream(source)
    with pq.ParquetWriter(file, reader.schema, compression="zstd") as writer:
        for batch in reader:
            writer.write_batch(batch, row_group_size=_ROW_GROUP_LENGTH)
