"""Type annotations: the `parameter_types` and `column_types` of a query.

They say which JSON strings stand for bytes, dates, timestamps, durations and non-finite floats.
"""

import base64
import datetime
import decimal
import math
import re
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import msgspec

from ._json import BINARY_TYPES, convert_value, may_have_non_finite

_TYPED_CLASSES = (*BINARY_TYPES, datetime.date, datetime.datetime, datetime.timedelta)
_ANY_TIMESTAMP = datetime.datetime.fromtimestamp(0, datetime.UTC)
_NANOSECOND_PATTERN = re.compile(r"\.\d{7}")
_DURATION_PATTERN = re.compile(r"P(?:(-?\d+)D)?(?:T(?:(-?\d+)H)?(?:(-?\d+)M)?(?:(-?[\d.]+)S)?)?")


def _parse_duration(text: str) -> datetime.timedelta | str:
    """Keeps the text of a duration that has months or is too long for a `timedelta`."""
    if not (match := _DURATION_PATTERN.fullmatch(text)):
        return text
    days, hours, minutes, seconds = map(float, match.groups(default="0"))
    try:
        return datetime.timedelta(days=days, hours=hours, minutes=minutes, seconds=seconds)
    except OverflowError:
        return text


_PARSERS: dict[str, Callable[[Any], Any]] = {
    "bytes": base64.b64decode,
    "date": datetime.date.fromisoformat,
    "timestamp": datetime.datetime.fromisoformat,
    "duration": _parse_duration,
    "float64": float,
}


def _keep_temporal_type(value: Any) -> Any:
    """Replaces a subclass such as `pandas.Timestamp` by some value of its base class."""
    converted = convert_value(value)
    if isinstance(value, datetime.date):
        return _ANY_TIMESTAMP if isinstance(value, datetime.datetime) else datetime.date.min
    return converted


def _annotate_value(value: Any) -> Any:
    if isinstance(value, dict):
        annotations = {key: _annotate_value(item) for key, item in value.items()}
        return {key: item for key, item in annotations.items() if item is not None} or None
    if isinstance(value, list | tuple):
        elements = [_annotate_value(item) for item in value]
        shared = next(iter(elements), None)
        is_shared = not isinstance(shared, list) and elements.count(shared) == len(elements)
        return shared if is_shared else elements
    if isinstance(value, decimal.Decimal):
        raise TypeError(f"the parameter {value!r} matches no type; pass a float, an int or a str")
    if isinstance(value, BINARY_TYPES):
        return "bytes"
    if isinstance(value, datetime.date):
        return "timestamp" if isinstance(value, datetime.datetime) else "date"
    if isinstance(value, datetime.timedelta):
        return "duration"
    return "float64" if isinstance(value, float) and not math.isfinite(value) else None


def annotate_parameters(parameters: Mapping[str, Any] | None) -> Any:
    """Returns the `parameter_types` of `parameters`, or None if JSON loses no type."""
    if not parameters:
        return None
    typed = msgspec.to_builtins(
        parameters, enc_hook=_keep_temporal_type, builtin_types=(*_TYPED_CLASSES, decimal.Decimal)
    )
    # These tests run in C, which spares a long list of plain values the traversal in Python.
    is_plain = typed == msgspec.to_builtins(parameters, enc_hook=convert_value)
    return None if is_plain and not may_have_non_finite(parameters) else _annotate_value(typed)


def decode_annotated(value: Any, annotation: Any) -> Any:
    """Returns the JSON `value` with its strings converted as `annotation` says."""
    if value is None or annotation is None:
        return value
    if isinstance(annotation, list):
        return [decode_annotated(*pair) for pair in zip(value, annotation, strict=True)]
    if isinstance(value, list):
        return [decode_annotated(item, annotation) for item in value]
    if isinstance(value, dict):
        return {key: decode_annotated(item, annotation.get(key)) for key, item in value.items()}
    # Python has no year 0.
    if annotation in ("date", "timestamp") and value.startswith("0000"):
        return value
    return _PARSERS[annotation](value)


def has_nanoseconds(value: Any, annotation: Any) -> bool:
    """Returns false if `decode_annotated` keeps every digit of `value`."""
    if not any(name in str(annotation) for name in ("timestamp", "duration")):
        return False
    return _NANOSECOND_PATTERN.search(msgspec.json.encode(value).decode()) is not None


class RoundedRow(list[Any]):
    """A row of a typed result that may have lost digits below a microsecond."""

    json_row: list[Any]
    # The `repr` of the row as it was decoded. Unlike `==`, that takes two NaNs for equal.
    decoded_text: str


def get_exact_row(row: Sequence[Any]) -> Sequence[Any]:
    """Returns the JSON values of an unchanged `RoundedRow`, and any other row as it is."""
    return row.json_row if isinstance(row, RoundedRow) and repr(row) == row.decoded_text else row
