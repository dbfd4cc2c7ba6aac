"""Query parameters and results whose JSON form is a string."""

import copy
import datetime
import json
import math
import random

import numpy as np
import pandas as pd
import pyarrow as pa
import pytest

import zograph
from support import ScriptedServer

DAY = datetime.date(2026, 3, 1)
TIME = datetime.datetime(2026, 3, 1, 12, 0, 0, 5, tzinfo=datetime.UTC)
TYPED_VALUES = [b"hi", b"", math.nan, math.inf, -math.inf, DAY, TIME]
SUBCLASS_VALUES = [bytearray(b"hi"), np.bytes_(b"hi"), np.float32("nan"), pd.Timestamp(TIME)]
CREATE_TABLE = """CREATE NODE TABLE Note(id INT64 PRIMARY KEY, text STRING, tags STRING[],
    digest BLOB, score DOUBLE, day DATE, time TIMESTAMP, days DATE[])"""


@pytest.fixture
def client(cluster):
    """A client that loses no replies, since these tests send many requests."""
    with zograph.Client(cluster.server_urls, branch=f"types/{random.getrandbits(64)}") as client:
        client.create_branch(client.branch, source="main")
        client.execute(CREATE_TABLE)
        yield client


@pytest.mark.parametrize("value", TYPED_VALUES + SUBCLASS_VALUES, ids=repr)
def test_string_column_refuses_parameter(client, value):
    version = client.get_version()
    for column, statement, parameter in [
        ("text", "CREATE (:Note {id: 1, text: $value})", value),
        ("tags", "CREATE (:Note {id: 1, tags: $value})", ("a", value)),
        ("text", "CREATE (n:Note {id: 1}) SET n += $value", {"text": value}),
        (
            "text",
            "UNWIND $value AS row CREATE (:Note {id: row.id, text: row.text})",
            [{"id": 1, "text": "a"}, {"id": 2, "text": value}],
        ),
    ]:
        with pytest.raises(zograph.InvalidRequestError, match=f'"{column}".*expected string'):
            client.execute(statement, {"value": parameter})
    with pytest.raises(zograph.InvalidRequestError, match="compared with a column of type string"):
        client.query("MATCH (n:Note) WHERE n.text IN $value RETURN n", {"value": ["a", value]})
    assert client.get_version() == version


def test_values_are_stored_matched_and_returned(client):
    row = {"id": 1, "digest": b"hi", "score": math.inf, "day": DAY, "time": TIME, "days": [DAY]}
    statement = "CREATE (n:Note {id: 1}) SET n += $row RETURN n"
    expected = [[{"_label": "Note", "text": None, "tags": None, **row}]]
    for replayed in (False, True):
        result = client.execute(statement, {"row": row}, typed_results=True, write_id="create")
        assert (result.rows, result.replayed) == (expected, replayed)

    texts = client.get_row("Note", {"id": 1})
    for column in row:
        for value in (row[column], texts[column]):
            statement = f"MATCH (n:Note) WHERE n.{column} = $value RETURN n.{column}"
            assert client.query(statement, {"value": value}).rows == [[texts[column]]]

    statement = "RETURN $day.year, date($day) = $day, isNaN($nan), 1 < $limit, bytes($digest)"
    parameters = {"day": DAY, "nan": math.nan, "limit": math.inf, "digest": b"hi"}
    assert client.query(statement, parameters).rows == [[2026, True, True, True, "aGk="]]
    statement = "MATCH (n:Note) RETURN n.digest, n.score, n.day, n.time"
    assert client.query(statement, typed_results=True).to_arrow().schema.types == [
        pa.binary(),
        pa.float64(),
        pa.date32(),
        pa.timestamp("us", "UTC"),
    ]
    assert client.query("RETURN date('0000-01-01')", typed_results=True).rows == [["0000-01-01"]]


def test_durations_and_time_zones_keep_their_types(client):
    for span in (datetime.timedelta(0), datetime.timedelta(days=2, microseconds=5), DAY - DAY.max):
        parameters = {"time": TIME.replace(year=9999, month=12, day=31), "span": span / 2}
        statement = "RETURN $span, $time - duration('P7D') + $span"
        expected = [span / 2, parameters["time"] - datetime.timedelta(days=7) + span / 2]
        assert client.query(statement, parameters, typed_results=True).rows == [expected]
    statement = "RETURN duration('P1M'), duration('P1DT-1M-0.5S'), datetime($time + '[Asia/Tokyo]')"
    [row] = client.query(statement, {"time": "2026-03-01T09:00"}, typed_results=True).rows
    assert row[:2] == ["P1M", datetime.timedelta(days=1, seconds=-60.5)]
    assert row[2].isoformat() == "2026-03-01T09:00:00+09:00"


def generate_value(generator, depth):
    """The strings among the scalars are the JSON forms of the typed ones."""
    kind = generator.randrange(3 if depth else 1)
    if kind == 0:
        return generator.choice([*TYPED_VALUES, "aGk=", "NaN", "2026-03-01", None, 1, 1.5, True])
    items = [generate_value(generator, depth - 1) for _ in range(generator.randrange(4))]
    if kind == 1:
        return items * generator.randrange(1, 3)
    return dict(zip("abc", items, strict=False))


def test_any_value_is_returned_unchanged(client):
    generator = random.Random(1)
    for _ in range(200):
        values = [generate_value(generator, 3) for _ in range(3)]
        result = client.query(
            "UNWIND $values AS v RETURN v", {"values": values}, typed_results=True
        )
        # Unlike `==`, `repr` makes NaN equal itself, and 1 differ from 1.0 and True.
        assert repr(result.rows) == repr([[value] for value in values])


def test_plain_parameters_are_sent_without_types():
    reply = (200, {"version": 1, "columns": [], "rows": []})
    with ScriptedServer(reply) as server, zograph.Client(server.url) as client:
        # The MessagePack form of this integer contains that of a NaN.
        client.query("RETURN 1", {"text": "NaN", "list": [1.5, 0xCB7FF800]})
    [(_, body)] = server.requests
    assert json.loads(body).keys() == {"branch", "query", "parameters", "read_only"}


@pytest.mark.parametrize(
    "nest",
    [
        lambda value: {"size": value},
        lambda value: [value, None],
        lambda value: {"sizes": [value]},
        lambda value: [{"node": {"size": value}}],
    ],
)
@pytest.mark.parametrize("other", [None, 1.5, "text"])
def test_data_frame_keeps_every_digit_of_a_nested_integer(nest, other):
    values = [nest(2**53 + 1), nest(other), None]
    frame = zograph.models.QueryResult(1, ["v"], [[value] for value in values]).to_pandas()
    assert repr(frame["v"].tolist()) == repr(list(frame["v"].to_numpy())) == repr(values)


@pytest.mark.parametrize("values", [[DAY, TIME], [DAY, 5], ["a", b"a"], [1.5, True]], ids=repr)
def test_mixed_values_are_never_converted(values):
    for rows in ([[value] for value in values], [[{"a": [value]}] for value in values]):
        result = zograph.models.QueryResult(1, ["v"], rows)
        assert repr(result.to_pandas()["v"].tolist()) == repr([row[0] for row in rows])
        with pytest.raises(TypeError, match="'v' has values of different types"):
            result.to_arrow()


def test_nested_non_finite_floats_are_parsed():
    result = zograph.models.QueryResult(1, ["v"], [[{"a": 1.5}], [{"a": "Infinity"}], [{}]])
    assert result.to_arrow()["v"].to_pylist() == [{"a": 1.5}, {"a": math.inf}, {"a": None}]


@pytest.mark.parametrize("typed_results", [False, True])
def test_rows_of_a_query_are_the_expected_rows_of_a_transaction(client, typed_results):
    row = {"id": 1, "digest": b"hi", "score": math.nan, "day": DAY, "time": TIME, "days": [DAY]}
    client.execute("CREATE (n:Note {id: 1}) SET n += $row", {"row": row})
    client.execute("CREATE (:Note {id: 2, score: 2.0, time: datetime('2026-03-01T12:00:00.5Z')})")
    text = """MATCH (n:Note) RETURN n, n.digest, n.score, n.day, n.time, n.days, duration('P1DT2H'),
        datetime('2026-03-01T12:00+02:00')"""
    rows = client.query(text, typed_results=typed_results).rows
    statements = [
        zograph.Statement(text, expected_rows=rows),
        zograph.Statement("MATCH (n:Note) SET n.digest = $value", {"value": b"new"}),
        "MATCH (n:Note {id: 1}) RETURN n.digest",
    ]
    response = client.run_transaction(statements, typed_results=True)
    assert (response.version, response.counts.updated) == (client.get_version(), 2)
    assert response.results[2].to_dicts() == [{"n.digest": b"new"}]
    with pytest.raises(zograph.ConflictError, match=r"statements\[0\]"):
        client.run_transaction(statements)


def test_expected_rows_may_be_iterators(client):
    def check_rows(query):
        client.run_transaction([zograph.Statement(query, None, iter([iter([DAY])]))])

    check_rows(f"RETURN date('{DAY}')")
    with pytest.raises(zograph.ConflictError):
        check_rows("UNWIND [] AS day RETURN day")


def test_expected_rows_keep_the_nanoseconds_that_python_lacks(client):
    query = """WITH duration({nanoseconds: 2333333333 + $offset}) AS length
        RETURN length, [datetime('2026-03-01T12:00:00+02:00') + length]"""
    rows = client.query(query, {"offset": 0}, typed_results=True).rows
    [[length, [time]]] = rows
    assert (length, time.microsecond) == (datetime.timedelta(microseconds=2333333), 333333)
    client.run_transaction([zograph.Statement(query, {"offset": 0}, rows)])
    with pytest.raises(zograph.ConflictError):
        client.run_transaction([zograph.Statement(query, {"offset": 1}, rows)])
    assert (type(length), type(time)) == (datetime.timedelta, datetime.datetime)
    copied_rows = copy.deepcopy(rows)
    client.run_transaction([zograph.Statement(query, {"offset": 0}, copied_rows)])
    copied_rows[0][0] += datetime.timedelta(seconds=1)
    with pytest.raises(zograph.ConflictError):
        client.run_transaction([zograph.Statement(query, {"offset": 0}, copied_rows)])
    lengths = "UNWIND [1000, 1001] AS n RETURN duration({nanoseconds: n})"
    assert (
        str(client.query(lengths, typed_results=True).to_arrow().schema.types[0]) == "duration[us]"
    )


def test_expected_rows_that_were_just_read_are_no_conflict(client):
    difference = "datetime('2026-01-02T12:00:00Z') - datetime('2026-01-01T00:00:00Z')"
    query = f"RETURN {difference}, [{{age: {difference}}}]"
    rows = client.query(query, typed_results=True).rows
    statements = [zograph.Statement(query, expected_rows=rows)]
    # JavaScript writes this float as an integer.
    statements.append(zograph.Statement("RETURN 1e19", expected_rows=[[10**19]]))
    client.run_transaction(statements)
