"""Refuses the object columns of a DataFrame whose values pyarrow would change. Needs pandas.

pyarrow infers one type for such a column, and converts the other values to it without an error.
"""

import datetime
import decimal
import numbers
import reprlib
from collections.abc import Iterator
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa

from . import errors
from .options import FileOptions

_LIST_TYPES = (list, tuple, set, np.ndarray)
_PERIOD_PROBLEM = "periods; convert them to timestamps or text"
# A subclass precedes its base class.
_TYPE_GROUPS = (
    (bool, np.bool_),
    (np.timedelta64,),
    (np.datetime64,),
    (numbers.Real, decimal.Decimal),
    (str,),
    (bytes, bytearray, memoryview),
    (datetime.datetime,),
    (datetime.date,),
    _LIST_TYPES,
)


def _find_type_group(value_type: type) -> tuple[type, ...]:
    return next((group for group in _TYPE_GROUPS if issubclass(value_type, group)), (object,))


def _list_elements(lists: list[Any]) -> Iterator[Any]:
    for items in lists:
        # pyarrow infers from the `dtype` of a NumPy array, even if it is empty or starts with NaN.
        if not isinstance(items, np.ndarray) or items.dtype == object:
            yield from items
        else:
            array = np.asarray(items)
            yield array.max(initial=0) if array.dtype == np.uint64 else np.zeros(1, array.dtype)[0]


def _is_midnight(value: Any) -> bool:
    has_nanoseconds = getattr(value, "nanosecond", 0)
    return value.utcoffset() is None and value.time() == datetime.time.min and not has_nanoseconds


def _are_dates(values: list[Any]) -> bool:
    """Returns whether pyarrow infers dates, as it does from the first value, and loses no time."""
    timestamps = (value for value in values if isinstance(value, datetime.datetime))
    return not isinstance(values[0], datetime.datetime) and all(map(_is_midnight, timestamps))


def _find_timestamp_problem(value: Any) -> str | None:
    if isinstance(value, np.datetime64):
        unit, unit_count = np.datetime_data(value.dtype)
        return f"timestamps in units of {unit_count} {unit}: {value}" if unit_count != 1 else None
    if getattr(value, "nanosecond", 0):
        return f"a timestamp with digits below a microsecond: {value}"
    if not datetime.MINYEAR <= value.year <= datetime.MAXYEAR:
        return f"a timestamp outside the years 1 to 9999: {value}"
    if (offset := value.utcoffset()) and offset.microseconds:
        return f"a UTC offset with a fraction of a second: {value}"
    return None


def _find_problem(values: "pd.Series[Any]", assume_utc: bool) -> str | None:
    present = values.dropna().tolist()
    examples = dict(zip(map(type, present), present, strict=True))
    # Unlike pandas, pyarrow does not take a `float32` NaN for a missing value.
    if np.float32 in map(type, values):
        examples.setdefault(np.float32, np.float32("nan"))
    groups = {_find_type_group(value_type): value for value_type, value in examples.items()}
    if groups.keys() == {(datetime.date,), (datetime.datetime,)} and _are_dates(present):
        return None
    if pd.Period in examples:
        return _PERIOD_PROBLEM
    # pyarrow infers `int64` for `float16` values among integers, and has no wider float.
    has_integers = any(issubclass(value_type, numbers.Integral) for value_type in examples)
    if np.float16 in examples and has_integers and float not in examples:
        return f"float16 values among integers: {examples[np.float16]}"
    if np.longdouble in examples:
        return f"longdouble values: {examples[np.longdouble]}"
    if len(groups) > 1:
        return f"values of different types: {', '.join(map(reprlib.repr, groups.values()))}"
    if any(issubclass(value_type, np.unsignedinteger) for value_type in examples):
        max_value = max(int(value) for value in present if isinstance(value, np.unsignedinteger))
        # Among floats, pyarrow reads it as a negative `int64`.
        if max_value >= 2**63:
            return f"an integer outside the range of int64: {max_value}"
    if _LIST_TYPES in groups:
        if any(map(np.ma.is_masked, present)):
            return "masked elements; fill them first"
        return _find_problem(pd.Series(list(_list_elements(present)), dtype=object), assume_utc)
    if (datetime.datetime,) in groups:
        naive_values = [value for value in present if value.utcoffset() is None]
        if 0 < len(naive_values) < len(present) and not assume_utc:
            return f"timestamps with a time zone, and one without: {naive_values[0]}"
    if (datetime.datetime,) in groups or (np.datetime64,) in groups:
        return next(filter(None, map(_find_timestamp_problem, present)), None)
    return None


def _iterate_problems(
    frame: pd.DataFrame, has_index: bool, assume_utc: bool
) -> Iterator[tuple[Any, str]]:
    """Yields the name and the problem of each column that pyarrow cannot convert exactly."""
    levels = map(frame.index.get_level_values, range(frame.index.nlevels if has_index else 0))
    for name, values in [*frame.items(), *((level.name, level) for level in levels)]:
        if isinstance(values.dtype, pd.CategoricalDtype):
            values = values.dtype.categories
        if isinstance(values.dtype, pd.PeriodDtype):
            yield name, _PERIOD_PROBLEM
        if values.dtype != object:
            continue
        if problem := _find_problem(pd.Series(values, dtype=object), assume_utc):
            yield name, problem


def _create_column_error(name: Any, problem: str) -> errors.InvalidRequestError:
    message = f"column {name!r} of the DataFrame has {problem}"
    return errors.InvalidRequestError(message, {"column": name})


def convert_frame(frame: pd.DataFrame, options: FileOptions) -> pa.Table:
    """Converts `frame` to a table from which no load stores a value that pyarrow has changed."""
    has_index = any(frame.index.names)
    problems = list(_iterate_problems(frame, has_index, options.get("assume_utc", False)))
    if problems and not options.get("ignore_unknown_columns"):
        raise _create_column_error(*problems[0])
    for name, problem in problems:
        if name is None:
            raise _create_column_error(name, problem)
        is_level = name in frame.index.names
        frame = frame.reset_index(name, drop=True) if is_level else frame.copy(deep=False)
        frame[name] = None
    table = pa.Table.from_pandas(frame, preserve_index=any(frame.index.names))
    for name, problem in problems:
        if (index := table.schema.get_field_index(str(name))) < 0:
            raise _create_column_error(name, problem)
        # The server refuses a struct, quoting its field name, unless it ignores the column.
        placeholder = pa.nulls(len(table), pa.struct([(problem, pa.int8())]))
        table = table.set_column(index, str(name), placeholder)
    return table
