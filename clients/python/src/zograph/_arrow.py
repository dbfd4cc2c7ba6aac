"""Conversions between Arrow and the JSON values of responses. Needs pyarrow."""

import base64
import itertools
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


def _normalize_values(values: list[Any]) -> list[Any]:
    """Returns `values` with "NaN" and "Infinity" parsed among numbers, at every level of nesting.

    Raises TypeError for other mixtures, some of which pyarrow would convert silently.
    """
    types = set(map(type, values)) - {type(None)}
    if types == {list}:
        elements = iter(_normalize_values([item for value in values for item in value or ()]))
        return [value and list(itertools.islice(elements, len(value))) for value in values]
    if types == {dict}:
        fields: dict[str, list[Any]] = {}
        for value in filter(None, values):
            for name, item in value.items():
                fields.setdefault(name, []).append(item)
        items = {name: iter(_normalize_values(field)) for name, field in fields.items()}
        return [value and {name: next(items[name]) for name in value} for value in values]
    if str in types and len(types) > 1:
        values = [NON_FINITE_FLOATS.get(v, v) if type(v) is str else v for v in values]
        types = set(map(type, values)) - {type(None)}
    if len(types) > 1 and types != {int, float}:
        raise TypeError(", ".join(sorted(value_type.__name__ for value_type in types)))
    return values


def _infer_array(name: str, values: list[Any]) -> pa.Array:
    try:
        return pa.array(_normalize_values(values))
    except (pa.ArrowInvalid, TypeError) as error:
        raise TypeError(f"column {name!r} has values of different types: {error}") from None


def build_inferred_table(columns: Sequence[str], rows: Sequence[Sequence[Any]]) -> pa.Table:
    """Converts the rows of a query, whose columns have no declared types."""
    arrays = [_infer_array(name, [row[i] for row in rows]) for i, name in enumerate(columns)]
    return pa.table(arrays, names=list(columns))


def _select_pandas_type(arrow_type: pa.DataType) -> Any:
    import pandas as pd

    # As NumPy arrays, lists of timestamps would lose their time zone.
    if pa.types.is_list(arrow_type):
        return pd.ArrowDtype(arrow_type)
    # NumPy has no null integer, and a float64 cannot hold every int64.
    return {pa.int64(): pd.Int64Dtype(), pa.bool_(): pd.BooleanDtype()}.get(arrow_type)


def convert_to_pandas(table: pa.Table) -> "pd.DataFrame":
    frame: pd.DataFrame = table.to_pandas(types_mapper=_select_pandas_type)
    return frame


def build_inferred_frame(columns: Sequence[str], rows: Sequence[Sequence[Any]]) -> "pd.DataFrame":
    """Converts the rows of a query. Nested and mixed columns hold Python objects."""
    import pandas as pd

    def build_series(name: str, values: list[Any]) -> Any:
        try:
            array = _infer_array(name, values)
        except TypeError:
            return pd.Series(values, dtype=object)
        # On its way to pandas, a nested integer next to a null would become a float.
        if pa.types.is_nested(array.type):
            return pd.Series(array.to_pylist(), dtype=object)
        return array.to_pandas(types_mapper=_select_pandas_type)

    series = {i: build_series(name, [row[i] for row in rows]) for i, name in enumerate(columns)}
    return pd.DataFrame(series).set_axis(list(columns), axis="columns")


def write_parquet(source: Any, file: IO[bytes]) -> None:
    """Writes a pandas DataFrame, or any object with `__arrow_c_stream__`, batch by batch."""
    if type(source).__module__.partition(".")[0] == "pandas":
        source = pa.Table.from_pandas(source, preserve_index=any(source.index.names))
    reader = pa.RecordBatchReader.from_stream(source)
    with pq.ParquetWriter(file, reader.schema, compression="zstd") as writer:
        for batch in reader:
            writer.write_batch(batch, row_group_size=_ROW_GROUP_LENGTH)
