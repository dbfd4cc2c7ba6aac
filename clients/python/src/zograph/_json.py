"""The JSON form of Python values."""

import datetime
import functools
import json
import math
import re
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import msgspec

NON_FINITE_FLOATS = {"NaN": math.nan, "Infinity": math.inf, "-Infinity": -math.inf}

# A MessagePack float whose exponent bits are all set. Other bytes can match too, which is harmless.
_NON_FINITE_PATTERN = re.compile(rb"\xcb[\x7f\xff][\xf0-\xff]")
_TIMESTAMP_PATTERN = re.compile(rb"T\d\d:\d\d:\d\d")
# A quote within a JSON string is escaped, and a row starts its line.
_TYPED_VALUE_PATTERN = re.compile(rb'(?<=[:,\[])\{"\$(?:bytes|float64)":("[^"]*")\}')
# NumPy converts a time to an integer if Python lacks its unit, which would lose its type.
_INEXACT_DTYPE_PATTERN = re.compile(r"datetime64|timedelta64(?!\[(?:[WDhms]|[mu]s)\])")
_MINUTE = datetime.timedelta(minutes=1)
BINARY_TYPES = (bytes, bytearray, memoryview)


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
    return {"$float64": value} if isinstance(value, float) and not math.isfinite(value) else value


def add_value_types(value: Any) -> Any:
    """Gives binary values and non-finite floats the typed form, which no `string` column accepts.

    Returns `value` itself if two tests in C show that it has neither.
    """
    convert = functools.partial(msgspec.to_builtins, value, enc_hook=convert_value)
    # Without `builtin_types`, a binary value becomes Base64 text.
    if not may_have_non_finite(value) and convert(builtin_types=BINARY_TYPES) == convert():
        return value
    return _tag_values(convert(builtin_types=(*BINARY_TYPES, datetime.datetime)))


def remove_value_types(json_line: bytes) -> bytes:
    """Returns a row of JSON Lines as it would be without `add_value_types`."""
    return _TYPED_VALUE_PATTERN.sub(rb"\1", json_line)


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
