"""The JSON form of values."""

import json
import math
import types

import numpy as np
import pandas as pd
import pytest

from zograph._json import encode_json, encode_json_lines


@pytest.mark.parametrize(
    ("value", "expected"),
    [
        ([math.nan, -math.nan, None], ["NaN", "NaN", None]),
        ((math.inf, b"hi"), ["Infinity", "aGk="]),
        ([-math.inf, 2**70], ["-Infinity", 2**70]),
        (np.float32("nan"), "NaN"),
        (np.array([1.5, np.inf]), [1.5, "Infinity"]),
        (types.MappingProxyType({"x": np.float64("-inf")}), {"x": "-Infinity"}),
        (pd.Timestamp("2026-03-01T00:00:00.000000001Z"), "2026-03-01T00:00:00.000000001+00:00"),
    ],
)
def test_value_is_encoded_without_loss(value, expected):
    assert json.loads(encode_json({"value": value})) == {"value": expected}
    assert json.loads(encode_json_lines([{"value": value}])) == {"value": expected}


@pytest.mark.parametrize(
    "value", [object(), pd.NaT, np.datetime64("2026-03-01", "ns"), np.timedelta64(2, "ns")]
)
def test_value_without_a_column_type_is_refused(value):
    with pytest.raises(TypeError, match="matches no column type"):
        encode_json([value])
