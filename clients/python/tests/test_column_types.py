"""Bytes, times and non-finite floats, whose JSON form is a string, in columns of other types."""

import datetime
import decimal
import math
import re

import numpy as np
import pandas as pd
import pytest
import urllib3

import zograph
from support import ScriptedServer, upsert_file
from zograph import Column, mutations


def assert_refused(client, write, table, column, value_text):
    version = client.get_version()
    pattern = f'column "{column}" of table "{table}": expected .*, found .*{re.escape(value_text)}'
    with pytest.raises(zograph.InvalidRequestError, match=pattern):
        write()
    assert client.get_version() == version


@pytest.mark.parametrize(
    ("value", "value_text"),
    [
        (math.nan, 'float "NaN"'),
        (np.float32("-inf"), 'float "-Infinity"'),
        (b"hi", 'bytes "aGk="'),
        (b"", 'bytes ""'),
        (bytearray(b"hi"), 'bytes "aGk="'),
        (memoryview(b"hi"), 'bytes "aGk="'),
        (np.bytes_(b"hi"), 'bytes "aGk="'),
        (datetime.date(2026, 3, 1), 'date "2026-03-01"'),
        (datetime.datetime(2026, 3, 1, tzinfo=datetime.UTC), 'timestamp "2026-03-01T00:00:00Z"'),
        (pd.Timestamp("2026-03-01T01:00+01:00"), 'timestamp "2026-03-01T00:00:00Z"'),
    ],
)
def test_string_column_refuses_value(client, value, value_text):
    rows = [{"path": str(index)} for index in range(300)] + [{"path": value}]
    for write in [
        lambda: client.commit([upsert_file("a"), upsert_file(value)]),
        lambda: client.load({"File": iter(rows)}),
        lambda: client.load({"File": [{"PATH": value}]}),
        lambda: client.get_row("File", {"path": value}),
        lambda: client.get_row_history("File", {"path": value}),
    ]:
        assert_refused(client, write, "File", "path", value_text)


def test_every_part_of_a_commit_is_checked(client):
    columns = {"id": "int64", "text": "string", "tags": "string[]", "digest": "bytes"}
    client.commit([mutations.create_node_table("Note", columns, primary_key="id")])
    edge, defaulted = {"from": "a", "to": b"x"}, Column("string", default=b"x")
    for column, mutation in [
        ("text", mutations.update_row("Note", {"id": 1}, set={"text": b"x"})),
        ("tags", mutations.update_row("Note", {"id": 1}, set={"tags": ("a", b"x")})),
        ("path", mutations.delete_row("File", {"path": b"x"})),
        ("to", mutations.insert_row("Imports", edge)),
        ("to", mutations.replace_edges("Imports", [edge], from_key="a")),
        ("from", mutations.replace_edges("Imports", [], from_key=b"x")),
        ("owner", mutations.add_column("File", "owner", defaulted)),
        ("c", mutations.create_edge_table("Uses", "File", "File", {"c": defaulted})),
    ]:
        assert_refused(
            client, lambda m=mutation: client.commit([m]), mutation["table"], column, "eA=="
        )
    guard = {"table": "Note", "key": {"id": 1}, "equals": {"text": b"x"}}
    assert_refused(client, lambda: client.commit([], preconditions=[guard]), "Note", "text", "eA==")
    # "Infinity" is valid Base64.
    update = mutations.update_row("Note", {"id": 1}, set={"digest": math.inf})
    assert_refused(client, lambda: client.commit([update]), "Note", "digest", "Infinity")


def test_schema_changes_earlier_in_the_commit_apply(client):
    changes = [
        mutations.create_node_table("Old", {"score": "string", "id": "bytes"}, primary_key="id"),
        mutations.rename_table("Old", "Blob"),
        mutations.rename_column("Blob", "id", "digest"),
        mutations.rename_column("Blob", "score", "text"),
        mutations.add_column("Blob", "score", "float64"),
        mutations.create_edge_table("Holds", "File", "Blob"),
        mutations.drop_column("File", "size"),
        mutations.add_column("File", "size", "float64"),
        upsert_file("a", math.inf),
        mutations.upsert_row("Blob", {"digest": b"x", "text": "NaN", "score": math.nan}),
        mutations.insert_row("Holds", {"from": "a", "to": b"x"}),
    ]
    for table, column, row in [
        ("Blob", "text", {"digest": b"y", "text": b"x", "score": 1}),
        ("Holds", "from", {"from": b"x", "to": b"x"}),
    ]:
        batch = [*changes, mutations.upsert_row(table, row)]
        assert_refused(client, lambda batch=batch: client.commit(batch), table, column, "eA==")
    client.commit(changes)
    assert list(client.iterate_rows("Blob")) == [{"digest": "eA==", "text": "NaN", "score": "NaN"}]


def test_missing_text_of_a_data_frame_is_refused_on_the_selected_branch(client):
    other = client.branch + "/other"
    client.create_branch(other, source="main")
    client.commit([mutations.add_column("File", "owner", "string")], branch=other)
    rows = pd.DataFrame({"path": ["a", "b"], "owner": ["x", math.nan]}).to_dict("records")
    batch = [mutations.upsert_row("File", row) for row in rows]
    assert_refused(client, lambda: client.commit(batch, branch=other), "File", "owner", "NaN")
    assert_refused(
        client, lambda: client.load({"File": rows}, branch=other), "File", "owner", "NaN"
    )
    assert list(client.iterate_rows("File", branch=other)) == []


@pytest.mark.parametrize(
    "mutation",
    [b"x", {"op": "upsert", "table": "File", "row": b"x"}, {"table": "File", "rows": math.nan}],
)
def test_malformed_mutation_is_left_to_the_server(client, mutation):
    with pytest.raises(zograph.InvalidRequestError):
        client.commit([mutation])


@pytest.mark.parametrize("method", ["commit", "load"])
def test_refusal_leaves_the_write_id_free_and_spares_a_replay(
    client, cluster, create_client, method
):
    # If the proxy dropped the reply of the refusal, the client would have to fence the write ID.
    direct_client = create_client(cluster.server_urls[0], branch=client.branch)

    def write_score(score, sender=client):
        row = {"path": "a", "score": score}
        content = {"File": [row]} if method == "load" else [mutations.upsert_row("File", row)]
        return getattr(sender, method)(content, write_id="write-score")

    client.commit([mutations.add_column("File", "score", Column("float64", nullable=True))])
    assert_refused(client, lambda: write_score(b"x", direct_client), "File", "score", "eA==")
    version = write_score(math.nan).version
    as_text = mutations.add_column("File", "score", Column("string", nullable=True))
    client.commit([mutations.drop_column("File", "score"), as_text])
    replay = write_score(math.nan)
    assert (replay.version, replay.replayed) == (version, True)
    with pytest.raises(zograph.WriteIdReusedError):
        write_score(math.inf)
    assert client.get_row("File", {"path": "a"})["score"] is None


def build_write(client, method, row):
    content = {"File": [row]} if method == "load" else [mutations.upsert_row("File", row)]
    return lambda **options: getattr(client, method)(content, **options)


@pytest.mark.parametrize("method", ["commit", "load"])
def test_a_column_that_becomes_a_string_during_the_call_refuses_bytes(
    client, cluster, create_client, method
):
    client.commit([mutations.add_column("File", "digest", Column("bytes", nullable=True))])
    as_text = mutations.add_column("File", "digest", Column("string", nullable=True))

    def forward_request():
        path, body = proxy.requests[-1]
        if path in ("/v1/commit", "/v1/loads"):
            client.commit([mutations.drop_column("File", "digest"), as_text])
        response = urllib3.request(
            "POST" if body else "GET", cluster.server_urls[0] + path, body=body
        )
        return response.status, response.data

    with ScriptedServer(forward_request) as proxy:
        proxy_client = create_client(proxy.url, branch=client.branch)
        write = build_write(proxy_client, method, {"path": "a", "digest": b"x"})
        with pytest.raises(zograph.InvalidRequestError, match="expected string, found the bytes"):
            write(write_id="w")
    assert client.get_row("File", {"path": "a"}) is None


@pytest.mark.parametrize("method", ["commit", "load"])
@pytest.mark.parametrize("first_values", [(b"x", math.inf), ("eA==", "Infinity")])
def test_a_write_of_bytes_replays_after_its_branch_is_deleted(client, method, first_values):
    def write_values(digest, score):
        row = {"path": '{"$bytes":"x"}', "digest": digest, "scores": [score, score]}
        return build_write(client, method, row)(write_id="w")

    columns = {"digest": "bytes", "scores": "float64[]"}
    client.commit([mutations.add_column("File", *column) for column in columns.items()])
    version = write_values(*first_values).version
    client.delete_branch(client.branch)
    replay = write_values(b"x", math.inf)
    assert (replay.version, replay.replayed) == (version, True)


def test_commit_of_other_values_is_one_request(create_client):
    # The MessagePack form of this integer contains that of a NaN.
    batch = [upsert_file("NaN", 0xCB7FF800), upsert_file("a", 1.5), upsert_file("b")]
    with ScriptedServer((200, {"version": 1, "write_id": "w", "replayed": False})) as server:
        create_client(server.url).commit(batch)
    assert [path for path, _ in server.requests] == ["/v1/commit"]


@pytest.mark.parametrize(
    "value", [decimal.Decimal("1.50"), datetime.timedelta(hours=1), datetime.time(1)], ids=repr
)
@pytest.mark.parametrize("method", ["commit", "load"])
def test_value_without_a_column_type_is_not_stored_as_text(client, method, value):
    with pytest.raises(zograph.InvalidRequestError, match="no column type holds"):
        build_write(client, method, {"path": value})()
    rows = [{"path": "a", "other": value}]
    client.load({"File": rows}, file_options={"ignore_unknown_columns": True})
    assert [row["path"] for row in client.iterate_rows("File")] == ["a"]


@pytest.mark.parametrize("method", ["commit", "load"])
@pytest.mark.parametrize(
    ("text", "value"), [("eA==", b"x"), ("2026-03-01", datetime.date(2026, 3, 1))]
)
def test_write_of_a_string_is_not_replayed_for_another_type(client, method, text, value):
    build_write(client, method, {"path": text})(write_id="w")
    with pytest.raises(zograph.WriteIdReusedError):
        build_write(client, method, {"path": value})(write_id="w")


@pytest.mark.parametrize("method", ["commit", "load"])
@pytest.mark.parametrize("first_digest", [b"x", "eA=="])
def test_write_of_times_in_their_plain_form_replays(client, method, first_digest):
    columns = {"digest": "bytes", "day": "date", "time": "timestamp"}
    client.commit([mutations.add_column("File", *column) for column in columns.items()])
    is_load = method == "load"
    options = {"file_options": {"assume_utc": True}} if is_load else {}
    time = datetime.datetime(2026, 3, 1, tzinfo=None if is_load else datetime.UTC)
    text = "2026-03-01T00:00:00" + ("" if is_load else "Z")
    plain_row = {"path": "a", "digest": first_digest, "day": "2026-03-01", "time": text}
    typed_row = {"path": "a", "digest": b"x", "day": time.date(), "time": time}
    build_write(client, method, plain_row)(write_id="w", **options)
    expected_row = client.get_row("File", {"path": "a"})
    assert build_write(client, method, typed_row)(write_id="w", **options).replayed
    build_write(client, method, typed_row)(**options)
    assert client.get_row("File", {"path": "a"}) == expected_row


@pytest.mark.parametrize("number", ["0x1F", "1.5f", "1e3D"])
def test_keyword_directly_after_a_number_starts_a_write(client, number):
    client.commit([upsert_file("a", 0)])
    client.execute(f"MATCH (f:File) WHERE f.size < {number}SET f.size = 1")
    assert client.get_row("File", {"path": "a"})["size"] == 1


def test_write_of_a_string_is_not_replayed_for_bytes_if_it_renames_the_column(client):
    renaming = mutations.rename_column("File", "path", "name")
    client.commit([upsert_file("eA=="), renaming], write_id="w")
    with pytest.raises(zograph.WriteIdReusedError):
        client.commit([upsert_file(b"x"), renaming], write_id="w")


@pytest.mark.parametrize("is_new_column", [False, True])
def test_write_of_a_plain_date_replays_if_it_renames_the_table(client, is_new_column):
    addition = [mutations.add_column("File", "day", "date")]
    if not is_new_column:
        client.commit([addition.pop()])

    def commit_day(day):
        upsert = mutations.upsert_row("File", {"path": "a", "day": day})
        renaming = mutations.rename_table("File", "Document")
        return client.commit([*addition, upsert, renaming], write_id="w")

    commit_day("2026-03-01")
    assert commit_day(datetime.date(2026, 3, 1)).replayed
