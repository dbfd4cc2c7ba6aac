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

from . import errors

_LIST_TYPES = (list, tuple, set, np.ndarray)
# A subclass precedes its base class.
_TYPE_GROUPS = (
    (bool, np.bool_),
    (np.timedelta64,),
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
        # One element stands for a NumPy array of one type.
        yield from items[:1] if isinstance(items, np.ndarray) and items.dtype != object else items


def _find_problem(values: "pd.Series[Any]", assume_utc: bool) -> str | None:
    present = values.dropna().tolist()
    examples = dict(zip(map(type, present), present, strict=True))
    groups = {_find_type_group(value_type): value for value_type, value in examples.items()}
    if len(groups) > 1:
        return f"values of different types: {', '.join(map(reprlib.repr, groups.values()))}"
    if _LIST_TYPES in groups:
        return _find_problem(pd.Series(list(_list_elements(present)), dtype=object), assume_utc)
    if (datetime.datetime,) in groups:
        naive_values = [value for value in present if value.utcoffset() is None]
        if 0 < len(naive_values) < len(present) and not assume_utc:
            return f"timestamps with a time zone, and one without: {naive_values[0]}"
        for value in present:
            if getattr(value, "nanosecond", 0):
                return f"a timestamp with digits below a microsecond: {value}"
    return None


def check_object_columns(frame: pd.DataFrame, has_index: bool, assume_utc: bool) -> None:
    """Raises `InvalidRequestError` for the first column that pyarrow cannot convert exactly."""
    levels = map(frame.index.get_level_values, range(frame.index.nlevels if has_index else 0))
    for name, values in [*frame.items(), *((level.name, level) for level in levels)]:
        if isinstance(values.dtype, pd.CategoricalDtype):
            values = values.dtype.categories
        if values.dtype != object:
            continue
        if problem := _find_problem(pd.Series(values, dtype=object), assume_utc):
            message = f"column {name!r} of the DataFrame has {problem}"
            raise errors.InvalidRequestError(message, {"column": name})
