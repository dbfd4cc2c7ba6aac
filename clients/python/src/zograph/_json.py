"""The JSON form of Python values."""

import base64
import datetime
import json
import math
from collections.abc import Mapping
from typing import Any

NON_FINITE_FLOATS = {"NaN": math.nan, "Infinity": math.inf, "-Infinity": -math.inf}


def _convert_value(value: Any) -> Any:
    """Converts a value that the `json` module does not support."""
    if isinstance(value, bytes | bytearray | memoryview):
        return base64.b64encode(value).decode()
    if isinstance(value, datetime.datetime) and value.utcoffset() is None:
        raise ValueError(f"the datetime {value} has no time zone; set its tzinfo")
    if isinstance(value, datetime.date):
        return value.isoformat()
    if isinstance(value, Mapping):
        return dict(value)
    # NumPy converts a datetime64 in nanoseconds to an integer, which would lose its type.
    if hasattr(value, "tolist") and getattr(getattr(value, "dtype", None), "kind", "") != "M":
        return value.tolist()
    raise TypeError(f"a value of type {type(value).__name__} matches no column type")


def _replace_non_finite(value: Any) -> Any:
    if isinstance(value, float):
        return value if math.isfinite(value) else json.dumps(value)
    if isinstance(value, dict):
        return {key: _replace_non_finite(item) for key, item in value.items()}
    if isinstance(value, list | tuple):
        return [_replace_non_finite(item) for item in value]
    if value is None or isinstance(value, str | int):
        return value
    return _replace_non_finite(_convert_value(value))


# msgspec encodes faster, but it turns NaN into null without an error.
_ENCODER = json.JSONEncoder(
    ensure_ascii=False, allow_nan=False, separators=(",", ":"), default=_convert_value
)


def encode_json(value: Any) -> bytes:
    """Encodes `value`, with non-finite floats as the strings that the server reads."""
    try:
        return _ENCODER.encode(value).encode()
    except ValueError:
        return _ENCODER.encode(_replace_non_finite(value)).encode()
