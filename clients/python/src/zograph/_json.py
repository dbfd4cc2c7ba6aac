"""The JSON form of Python values."""

import datetime
import decimal
import json
import math
import re
from collections.abc import Callable, Collection, Iterator, Mapping, Sequence
from typing import Any

import msgspec

NON_FINITE_FLOATS = {"NaN": math.nan, "Infinity": math.inf, "-Infinity": -math.inf}

# A MessagePack float whose exponent bits are all set. Other bytes can match too, which is harmless.
_NON_FINITE_PATTERN = re.compile(rb"\xcb[\x7f\xff][\xf0-\xff]")
_TIMESTAMP_PATTERN = re.compile(rb"T\d\d:\d\d:\d\d")
# A quote within a JSON string is escaped, and a row starts its line.
_TYPED_VALUE_PATTERN = re.compile(rb'(?<=[:,\[])\{"(\$\w+)":"([^"]*?)(?:-00:00)?"\}')
_NAIVE_TIMESTAMP_PATTERN = re.compile(rb'(?<=[:,\[])(\{"\$timestamp":"[^"T]*T[\d:.]*)"')
# NumPy converts a time to an integer if Python lacks its unit, which would lose its type.
_INEXACT_DTYPE_PATTERN = re.compile(r"datetime64|timedelta64(?!\[(?:[WDhms]|[mu]s)\])")
_MINUTE = datetime.timedelta(minutes=1)
BINARY_TYPES = (bytes, bytearray, memoryview)
# The keys of the typed forms. No column accepts the last three.
_TYPE_KEYS: dict[type, str] = {
    **dict.fromkeys(BINARY_TYPES, "$bytes"),
    datetime.date: "$date",
    datetime.datetime: "$timestamp",
    datetime.time: "$time",
    datetime.timedelta: "$timedelta",
    decimal.Decimal: "$decimal",
}
# For each earlier release, the typed forms in place of which it sent plain strings.
EARLIER_PLAIN_KEYS = (("$date", "$timestamp"), ("$date", "$timestamp", "$bytes", "$float64"))


def convert_value(value: Any) -> Any:
    """Converts a value that msgspec does not support, such as those of NumPy and pandas."""
    # `pandas.NaT` is a date that differs from itself, and whose ISO form is the text "NaT".
    if isinstance(value, datetime.date) and value == value:
        if isinstance(value, datetime.datetime) and _has_offset_seconds(value):
            value = value.astimezone(datetime.UTC)
        return value.isoformat()
    if isinstance(value, Mapping):
        return dict(value)
    dtype = str(getattr(value, "dtype", ""))
    if hasattr(value, "tolist") and not _INEXACT_DTYPE_PATTERN.match(dtype):
        return value.tolist()
    raise TypeError(f"a value of type {type(value).__name__} matches no column type")


_JSON_ENCODER = msgspec.json.Encoder(enc_hook=convert_value)
_MESSAGE_PACK_ENCODER = msgspec.msgpack.Encoder(enc_hook=convert_value)


def may_have_non_finite(value: Any) -> bool:
    """Encoding in C and searching the bytes is much faster than visiting each value in Python."""
    try:
        return _NON_FINITE_PATTERN.search(_MESSAGE_PACK_ENCODER.encode(value)) is not None
    except OverflowError:
        return True


def _tag_values(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _tag_values(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [_tag_values(item) for item in value]
    if isinstance(value, BINARY_TYPES):
        return {"$bytes": value}
    if isinstance(value, float):
        return value if math.isfinite(value) else {"$float64": value}
    return {key: value} if (key := _TYPE_KEYS.get(type(value))) else value


def _convert_with_type(value: Any) -> Any:
    """Like `convert_value`, and keeps the type of a subclass such as `pandas.Timestamp`."""
    converted = convert_value(value)
    if isinstance(value, datetime.date):
        return {"$timestamp" if isinstance(value, datetime.datetime) else "$date": converted}
    return converted


def add_value_types(value: Any) -> Any:
    """Gives each value that JSON writes as a string its typed form, which `string` columns refuse.

    Returns `value` itself if two tests in C show that it has none.
    """
    typed = msgspec.to_builtins(value, enc_hook=_convert_with_type, builtin_types=tuple(_TYPE_KEYS))
    # Without `builtin_types`, those values become text.
    is_plain = typed == msgspec.to_builtins(value, enc_hook=convert_value)
    return value if is_plain and not may_have_non_finite(value) else _tag_values(typed)


def add_utc_offsets(json_lines: bytes) -> bytes:
    """Gives typed timestamps without an offset `-00:00`, which no other value has."""
    return _NAIVE_TIMESTAMP_PATTERN.sub(rb'\1-00:00"', json_lines)


def remove_value_types(value: Any, keys: Collection[str]) -> Any:
    """Returns the result `value` of `add_value_types` without the typed forms in `keys`."""
    if isinstance(value, list):
        return [remove_value_types(item, keys) for item in value]
    if not isinstance(value, dict):
        return value
    if len(value) == 1 and (key := next(iter(value))) in keys:
        return value[key]
    return {name: remove_value_types(item, keys) for name, item in value.items()}


def remove_line_types(json_line: bytes, keys: Collection[str]) -> bytes:
    """Like `remove_value_types` for a row of JSON Lines. It also undoes `add_utc_offsets`."""
    return _TYPED_VALUE_PATTERN.sub(
        lambda match: b'"%s"' % match[2] if match[1].decode() in keys else match[0], json_line
    )


def iterate_typed_columns(value: Any, column: str = "") -> Iterator[str]:
    """Yields the name of the field around each typed form in `value`, in lower case."""
    if isinstance(value, list):
        for item in value:
            yield from iterate_typed_columns(item, column)
    elif isinstance(value, dict):
        for name, item in value.items():
            if name in EARLIER_PLAIN_KEYS[-1]:
                yield column.lower()
            yield from iterate_typed_columns(item, str(name))


def _has_offset_seconds(value: datetime.datetime) -> bool:
    offset = value.utcoffset()
    return bool(offset and offset % _MINUTE)


def _replace_inexact(value: Any) -> Any:
    if isinstance(value, float):
        return value if math.isfinite(value) else json.dumps(value)
    if isinstance(value, dict):
        return {key: _replace_inexact(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [_replace_inexact(item) for item in value]
    if isinstance(value, datetime.datetime) and _has_offset_seconds(value):
        return value.astimezone(datetime.UTC)
    return value


def _encode_exactly(value: Any, encode: Callable[[Any], bytes]) -> bytes:
    """msgspec writes a non-finite float as null, and rounds a UTC offset to minutes."""
    encoded = encode(value)
    if (b"null" in encoded and may_have_non_finite(value)) or _TIMESTAMP_PATTERN.search(encoded):
        value = msgspec.to_builtins(
            value, enc_hook=convert_value, builtin_types=[datetime.datetime]
        )
        return encode(_replace_inexact(value))
    return encoded


def encode_json(value: Any) -> bytes:
    return _encode_exactly(value, _JSON_ENCODER.encode)


def encode_json_lines(values: Sequence[Any]) -> bytes:
    return _encode_exactly(values, _JSON_ENCODER.encode_lines)
