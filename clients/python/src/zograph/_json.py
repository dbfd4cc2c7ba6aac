"""The JSON form of Python values."""

import datetime
import json
import math
import re
from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any

import msgspec

NON_FINITE_FLOATS = {"NaN": math.nan, "Infinity": math.inf, "-Infinity": -math.inf}

# A MessagePack float whose exponent bits are all set. Other bytes can match too, which is harmless.
_NON_FINITE_PATTERN = re.compile(rb"\xcb[\x7f\xff][\xf0-\xff]")
BINARY_TYPES = (bytes, bytearray, memoryview)


def convert_value(value: Any) -> Any:
    """Converts a value that msgspec does not support, such as those of NumPy and pandas."""
    # `pandas.NaT` is a date that differs from itself, and whose ISO form is the text "NaT".
    if isinstance(value, datetime.date) and value == value:
        return value.isoformat()
    if isinstance(value, Mapping):
        return dict(value)
    # NumPy converts a datetime64 in nanoseconds to an integer, which would lose its type.
    if hasattr(value, "tolist") and getattr(getattr(value, "dtype", None), "kind", "") != "M":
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


def convert_to_builtins(value: Any) -> Any:
    """Returns `value` as the types of JSON, except that binary values stay binary."""
    return msgspec.to_builtins(value, enc_hook=convert_value, builtin_types=BINARY_TYPES)


def may_have_ambiguous_value(value: Any) -> bool:
    """A fast test that is true whenever `iterate_ambiguous_values` would yield a value."""
    if may_have_non_finite(value):
        return True
    # Without `builtin_types`, a binary value becomes Base64 text.
    return bool(convert_to_builtins(value) != msgspec.to_builtins(value, enc_hook=convert_value))


def iterate_ambiguous_values(value: Any) -> Iterator[Any]:
    """Yields the binary values and non-finite floats in a result of `convert_to_builtins`."""
    if isinstance(value, dict | list | tuple):
        for item in value.values() if isinstance(value, dict) else value:
            yield from iterate_ambiguous_values(item)
    elif isinstance(value, BINARY_TYPES) or (type(value) is float and not math.isfinite(value)):
        yield value


def has_ambiguous_value(value: Any) -> bool:
    """Returns whether `value` contains a binary value or a non-finite float."""
    if not may_have_ambiguous_value(value):
        return False
    return next(iterate_ambiguous_values(convert_to_builtins(value)), None) is not None


def _replace_non_finite(value: Any) -> Any:
    if isinstance(value, float):
        return value if math.isfinite(value) else json.dumps(value)
    if isinstance(value, dict):
        return {key: _replace_non_finite(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [_replace_non_finite(item) for item in value]
    return value


def _encode_exactly(value: Any, encode: Callable[[Any], bytes]) -> bytes:
    """msgspec writes a non-finite float as null, and the server expects a string."""
    encoded = encode(value)
    if b"null" in encoded and may_have_non_finite(value):
        return encode(_replace_non_finite(msgspec.to_builtins(value, enc_hook=convert_value)))
    return encoded


def encode_json(value: Any) -> bytes:
    return _encode_exactly(value, _JSON_ENCODER.encode)


def encode_json_lines(values: Sequence[Any]) -> bytes:
    return _encode_exactly(values, _JSON_ENCODER.encode_lines)
