"""Conversions of results and inputs to and from Arrow. Needs pyarrow."""

import itertools
import re
import sys
from collections.abc import Iterable, Sequence
from typing import IO, TYPE_CHECKING, Any

import msgspec

from . import errors
from ._json import NON_FINITE_FLOATS
from .options import FileOptions

if TYPE_CHECKING:
    import pandas as pd

try:
    import pyarrow as pa
    import pyarrow.compute as pc
    import pyarrow.parquet as pq
except ImportError as error:
    raise ImportError("Arrow and pandas need pyarrow: install zograph[arrow]") from error

# The server parses the row groups of one file in parallel.
_ROW_GROUP_LENGTH = 65_536


def assemble_table(header: bytes, batches: Sequence[pa.RecordBatch]) -> pa.Table:
    """Returns the table of a stream whose first message is `header`."""
    return pa.Table.from_batches(batches, pa.ipc.read_schema(pa.py_buffer(header)))


def relax_schema(table: pa.Table) -> pa.Table:
    """Returns `table` with the nullable fields that pyarrow gives its types by default."""

    def relax_type(arrow_type: pa.DataType) -> pa.DataType:
        return pa.list_(arrow_type.value_type) if pa.types.is_list(arrow_type) else arrow_type

    return table.cast(pa.schema([(field.name, relax_type(field.type)) for field in table.schema]))


def _is_json(field: pa.Field) -> bool:
    """Older releases of pyarrow do not know the extension type."""
    name = (field.metadata or {}).get(b"ARROW:extension:name", b"").decode()
    return str(getattr(field.type, "extension_name", name)) == "arrow.json"


def _has_json(field: pa.Field) -> bool:
    children = (field.type.field(index) for index in range(field.type.num_fields))
    return _is_json(field) or any(map(_has_json, children))


def _parse_json_values(value: Any, field: pa.Field) -> Any:
    if value is None or not _has_json(field):
        return value
    if _is_json(field):
        return msgspec.json.decode(value)
    if isinstance(value, list):
        return [_parse_json_values(item, field.type.value_field) for item in value]
    return {name: _parse_json_values(item, field.type.field(name)) for name, item in value.items()}


def _normalize_values(values: list[Any], is_typed: bool) -> list[Any]:
    """Unless `is_typed`, parses "NaN" and "Infinity" among numbers, at every level of nesting.

    Raises TypeError for other mixtures, some of which pyarrow would convert silently.
    """
    types = set(map(type, values)) - {type(None)}
    if types == {list}:
        flattened = [item for value in values for item in value or ()]
        elements = iter(_normalize_values(flattened, is_typed))
        return [value and list(itertools.islice(elements, len(value))) for value in values]
    if types == {dict}:
        fields: dict[str, list[Any]] = {}
        for value in filter(None, values):
            for name, item in value.items():
                fields.setdefault(name, []).append(item)
        items = {name: iter(_normalize_values(field, is_typed)) for name, field in fields.items()}
        return [value and {name: next(items[name]) for name in value} for value in values]
    if str in types and len(types) > 1 and not is_typed:
        values = [NON_FINITE_FLOATS.get(v, v) if type(v) is str else v for v in values]
        types = set(map(type, values)) - {type(None)}
    if len(types) > 1 and types != {int, float}:
        raise TypeError(", ".join(sorted(value_type.__name__ for value_type in types)))
    return values


def _infer_array(name: str, values: list[Any], is_typed: bool) -> pa.Array:
    try:
        return pa.array(_normalize_values(values, is_typed))
    except (pa.ArrowInvalid, TypeError) as error:
        raise TypeError(f"column {name!r} has values of different types: {error}") from None


def build_inferred_table(
    columns: Sequence[str], rows: Sequence[Sequence[Any]], is_typed: bool
) -> pa.Table:
    """Converts the rows of a query, whose columns have no declared types."""
    arrays = [
        _infer_array(name, [row[i] for row in rows], is_typed) for i, name in enumerate(columns)
    ]
    return pa.table(arrays, names=list(columns))


def _select_pandas_type(arrow_type: pa.DataType) -> Any:
    import pandas as pd

    # As NumPy arrays, lists of timestamps would lose their time zone.
    if pa.types.is_list(arrow_type):
        return pd.ArrowDtype(arrow_type)
    # NumPy has no null integer, and a float64 cannot hold every int64.
    return {pa.int64(): pd.Int64Dtype(), pa.bool_(): pd.BooleanDtype()}.get(arrow_type)


def _convert_scalar(scalar: pa.Scalar) -> Any:
    try:
        return scalar.as_py()
    except (OverflowError, ValueError):
        if pa.types.is_list(scalar.type):
            return [_convert_scalar(element) for element in scalar.values]
        if pa.types.is_struct(scalar.type):
            return {name: _convert_scalar(field) for name, field in scalar.items()}
        # Python has no year 0, so the value stays text, as in the rows of a query.
        text = scalar.cast(pa.string()).as_py()
        return re.sub(r"\.?0*Z$", "Z", text.replace(" ", "T"))


def _convert_to_objects(array: pa.Array | pa.ChunkedArray) -> Any:
    try:
        return array.to_pylist()
    except (OverflowError, ValueError):
        return [_convert_scalar(scalar) for scalar in array]


def _convert_to_series(array: pa.Array | pa.ChunkedArray) -> Any:
    import pandas as pd

    # In a NumPy column, NaN is the missing value, which a load stores as null.
    if pa.types.is_floating(array.type) and pc.any(pc.is_nan(array)).as_py():
        return pd.Series(pd.arrays.ArrowExtensionArray(array))
    try:
        return array.to_pandas(types_mapper=_select_pandas_type)
    except ValueError:
        return pd.Series(_convert_to_objects(array), dtype=object)


def convert_to_pandas(table: pa.Table) -> "pd.DataFrame":
    return _assemble_frame(table.column_names, map(_convert_to_series, table.columns))


def _build_series(array: pa.Array | pa.ChunkedArray, field: pa.Field) -> Any:
    import pandas as pd

    if _has_json(field):
        values = [_parse_json_values(value, field) for value in _convert_to_objects(array)]
        return pd.Series(values, dtype=object)
    # On its way to pandas, a nested integer next to a null would become a float.
    if pa.types.is_nested(field.type):
        return pd.Series(_convert_to_objects(array), dtype=object)
    return _convert_to_series(array)


def _assemble_frame(columns: Sequence[str], series: Iterable[Any]) -> "pd.DataFrame":
    import pandas as pd

    return pd.DataFrame(dict(enumerate(series))).set_axis(list(columns), axis="columns")


def build_result_frame(table: pa.Table) -> "pd.DataFrame":
    """Converts the Arrow result of a query. Nested and mixed columns hold Python objects."""
    return _assemble_frame(table.column_names, map(_build_series, table.columns, table.schema))


def build_inferred_frame(
    columns: Sequence[str], rows: Sequence[Sequence[Any]], is_typed: bool
) -> "pd.DataFrame":
    """Like `build_result_frame`, for the rows of a query."""
    import pandas as pd

    def build_series(index: int, name: str) -> Any:
        values = [row[index] for row in rows]
        try:
            # Arrow would give a map the keys of other rows, and a list their element type.
            if any(isinstance(value, list | dict) for value in values):
                return pd.Series(_normalize_values(values, is_typed), dtype=object)
            array = _infer_array(name, values, is_typed)
        except TypeError:
            return pd.Series(values, dtype=object)
        return _build_series(array, pa.field(name, array.type))

    return _assemble_frame(columns, itertools.starmap(build_series, enumerate(columns)))


def _check_dates(name: str, array: pa.Array) -> None:
    """Parquet stores a `date64` as a `date32`, and its writer truncates without an error."""
    if isinstance(array, pa.ExtensionArray):
        _check_dates(name, array.storage)
    elif isinstance(array, pa.ListArray | pa.LargeListArray | pa.FixedSizeListArray):
        if not isinstance(array, pa.MapArray):
            _check_dates(name, array.flatten())
    elif isinstance(array, pa.DictionaryArray) and pa.types.is_date64(array.type.value_type):
        _check_dates(name, array.dictionary_decode())
    elif pa.types.is_date64(array.type):
        # Even a safe cast does not check the range of the days.
        whole_days = array.cast(pa.date32(), safe=False).cast(pa.date64())
        if not whole_days.equals(array):
            message = f"column {name!r} has a date64 that is not a whole day, or is out of range"
            raise errors.InvalidRequestError(message, {"column": name})


def _check_columns(row_count: int, column_count: int) -> None:
    """Refuses rows without columns, because pyarrow writes them as an empty file."""
    if row_count and not column_count:
        message = "the input has rows but no columns; add a column of nulls, or load dictionaries"
        raise errors.InvalidRequestError(message, {})


def write_parquet(source: Any, file: IO[bytes], options: FileOptions) -> None:
    """Writes a pandas DataFrame, or any object with `__arrow_c_stream__`, batch by batch."""
    pandas: Any = sys.modules.get("pandas")
    if pandas and isinstance(source, pandas.DataFrame):
        from ._object_columns import convert_frame

        row_count, source = len(source), convert_frame(source, options)
        _check_columns(row_count, source.num_columns)
    reader = pa.RecordBatchReader.from_stream(source)
    with pq.ParquetWriter(file, reader.schema, compression="zstd") as writer:
        for batch in reader:
            _check_columns(batch.num_rows, batch.num_columns)
            for name, array in zip(batch.schema.names, batch.columns, strict=True):
                _check_dates(name, array)
            writer.write_batch(batch, row_group_size=_ROW_GROUP_LENGTH)
