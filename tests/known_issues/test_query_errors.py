"""Whether a condition fails its query depends on neither the plan nor the cache."""

import pytest

from support import check_behavior

GUARD = "EXISTS { (d)-[:Contains]->(:File {is_dated: true}) }"
PAIR = "MATCH (d:Directory {id: 2})-[:Contains]->(f:File) WHERE f.is_dated AND"
COUNT = "RETURN count(*) + 1"


async def run_queries(server, *queries):
    for query in queries:
        await server.require_success("POST", "/v1/query", query=query)


async def create_directories(cluster):
    """The directory 2 has a `file_count` of 0, a `text` that is no date, and no dated file."""
    await cluster.start_emulator()
    server = await cluster.start_server()
    await run_queries(
        server,
        "CREATE NODE TABLE Directory(id INT64 PRIMARY KEY, size INT64, file_count INT64, "
        "created DATE, text STRING)",
        "CREATE NODE TABLE File(id INT64 PRIMARY KEY, is_dated BOOLEAN)",
        "CREATE REL TABLE Contains(FROM Directory TO File)",
        "CREATE (:Directory {id: 1, size: 10, file_count: 1, created: '2024-01-01', "
        "text: '2025-01-01'})-[:Contains]->(:File {id: 1, is_dated: true})",
        "CREATE (:Directory {id: 2, size: 0, file_count: 0, created: '2024-01-01', "
        "text: 'unknown'})-[:Contains]->(:File {id: 2, is_dated: false})",
    )
    return server


@pytest.mark.parametrize(
    "query",
    [
        f"MATCH (d:Directory) WHERE {GUARD} AND d.size / d.file_count > 1 RETURN d.id",
        f"MATCH (d:Directory) WHERE {GUARD} AND d.text > d.created RETURN d.id",
        f"MATCH (d:Directory {{id: 2}}) WHERE {GUARD} AND d.size / $zero > 1 {COUNT}",
        "MATCH (d:Directory) WHERE rand() < d.size AND d.size / d.file_count > 1 RETURN d.id",
        "UNWIND [0, 1] AS divisor MATCH (d:Directory) "
        "WHERE d.size > 0 AND d.file_count = divisor AND 10 / divisor > 1 RETURN d.id",
        f"MATCH (d:Directory) WHERE d.size > 10 AND 1 / $zero > 1 {COUNT}",
        f"{PAIR} d.text > d.created {COUNT}",
        f"{PAIR} d.created < d.text < d.created {COUNT}",
        f"{PAIR} trim(d.text) > date('2024-01-01') {COUNT}",
        f"{PAIR} COUNT {{ (d)-->() }} / d.file_count > 0 {COUNT}",
        f"{PAIR} EXISTS {{ (d)-->(g) WHERE g.id / d.file_count > 0 }} {COUNT}",
    ],
)
async def test_condition_is_not_evaluated_after_false_one(cluster, query):
    server = await create_directories(cluster)
    result = await server.require_success("POST", "/v1/query", query=query, parameters={"zero": 0})
    assert result["rows"] == [[1]]


@pytest.mark.parametrize(
    "comparison",
    [
        "trim(d.text) > $day",
        "trim(d.text) IN [$day]",
        "trim(d.text) IN [date('2025-01-01')] + [null]",
        "trim(d.text) > {day: d.created}.day",
        "trim(d.text) > head([$day])",
        "{text: d.text}.text > $day",
        "[d.text, 1] > [$day, 1]",
        "coalesce(d.text, 1) > date('2024-01-01')",
        "trim(d.text) > timestamp('2024-01-01T00:00:00Z')",
        "trim(d.text) > properties(d).created",
        "trim(d.text) > d {.*}.created",
        "any(day IN [$day] WHERE trim(d.text) > day)",
    ],
)
async def test_comparison_with_date_of_unknown_static_type_is_guarded(cluster, comparison):
    server = await create_directories(cluster)
    fields = {"parameters": {"day": "2024-01-01"}, "parameter_types": {"day": "date"}}
    query = f"{PAIR} {comparison} {COUNT}"
    # The plan for a parameter that is a string must not serve the one that is a date.
    await server.require_success("POST", "/v1/query", query=query, parameters={"day": "text"})
    result = await server.require_success("POST", "/v1/query", query=query, **fields)
    assert result["rows"] == [[1]]


async def test_subquery_with_string_parameter_runs_before_the_other_hops(cluster):
    """It cannot fail, although the statement has dates, so it need not wait for `f.is_dated`."""
    server = await create_directories(cluster)
    query = (
        "EXPLAIN MATCH (d:Directory {id: 1})-[:Contains]->(f:File) WHERE f.is_dated "
        "AND d.created < $day AND EXISTS { (e:Directory) WHERE toLower(e.text) = $name } RETURN f"
    )
    positions = []
    for types in ({"day": "date"}, {"day": "date", "name": "date"}):
        fields = {
            "parameters": {"day": "2025-01-01", "name": "2025-01-01"},
            "parameter_types": types,
        }
        plan = str(
            (await server.require_success("POST", "/v1/query", query=query, **fields))["rows"]
        )
        positions.append(plan.index("EXISTS") < plan.index("is_dated"))
    assert positions[0] != positions[1]


@pytest.mark.parametrize(
    ("column_type", "value", "condition"),
    [
        ("STRING", "'X'", "toLower(n.value) = 'x'"),
        ("STRING", "'x'", "size(coalesce(n['value'], '')) = 1"),
        ("STRING", "'x'", "toLower(properties(n).value) = toLower(n {.*}.value)"),
        ("BOOLEAN", "true", "n.value"),
        ("BOOLEAN", "false", "NOT n.value"),
        ("INT64[]", "[7]", "7 IN n.value"),
        ("INT64[]", "[7]", "n.value[0] = 7"),
        ("INT64[]", "[7]", "any(element IN n.value WHERE element = 7)"),
    ],
)
async def test_type_error_of_another_table_is_guarded(cluster, column_type, value, condition):
    await check_guard(cluster, column_type, value, f"e.is_note AND {condition}")


@pytest.mark.known_issue
@pytest.mark.parametrize(
    ("pattern", "condition"),
    [
        ("MATCH (d:Directory)-->(f:File) WHERE %s", "size([1, 'a', 2][d.id]) = 1"),
        ("MATCH (d:Directory)-->(f:File) WHERE %s", "d.size / -1 < 0"),
        (
            "WITH date('2024-01-01') AS day MATCH (d:Directory) "
            "WHERE EXISTS { (d)-->(f:File) WHERE %s }",
            "trim(d.text) > day",
        ),
    ],
)
async def test_error_that_no_column_type_shows_is_guarded(cluster, pattern, condition):
    server = await create_directories(cluster)
    await run_queries(server, "MATCH (d:Directory {id: 2}) SET d.size = -9223372036854775807 - 1")
    guard = "CASE WHEN f.is_dated THEN %s END" if cluster.is_control else "f.is_dated AND %s"
    query = f"{pattern % (guard % condition)} RETURN count(*)"
    response = await server.send_request("POST", "/v1/query", query=query)
    check_behavior(response.body.get("rows") == [[1]], response.body)


@pytest.mark.known_issue
async def test_condition_on_the_edges_of_a_path_is_guarded(cluster):
    server = await create_directories(cluster)
    condition = "all(e IN edges WHERE 6 / (2 - endNode(e).id) > 1)"
    condition = f"coalesce({condition})" if cluster.is_control else condition
    query = (
        f"MATCH (:Directory {{id: 2}})-[edges*1..2]->(f) WHERE f.is_dated AND {condition} {COUNT}"
    )
    response = await server.send_request("POST", "/v1/query", query=query)
    check_behavior(response.body.get("rows") == [[1]], response.body)


async def check_guard(cluster, column_type, value, conditions):
    """Only one of a note with `value` and a score of 1 meets the first of `conditions`."""
    server = await create_directories(cluster)
    await run_queries(
        server,
        f"CREATE NODE TABLE Note(id INT64 PRIMARY KEY, value {column_type})",
        "CREATE NODE TABLE Score(id INT64 PRIMARY KEY, value INT64)",
        "CREATE REL TABLE About(FROM Note TO File, FROM Score TO File, is_note BOOLEAN)",
        f"MATCH (f:File {{id: 1}}) CREATE (:Note {{id: 5, value: {value}}})"
        "-[:About {is_note: true}]->(f)<-[:About {is_note: false}]-(:Score {id: 5, value: 1})",
    )
    query = f"MATCH (n:Note|Score {{id: 5}})-[e]->() WHERE {conditions} RETURN count(*)"
    assert (await server.require_success("POST", "/v1/query", query=query))["rows"] == [[1]]


@pytest.mark.parametrize(
    ("column_type", "value", "condition"),
    [
        ("STRING", "'x'", "n.value % 2 = 1"),
        ("INT64[]", "[7]", "toString(n.value) = '1'"),
        ("DATE", "'2024-01-01'", "(n.value > 'a') IS NULL"),
    ],
)
async def test_operation_that_refuses_one_type_is_guarded(cluster, column_type, value, condition):
    await check_guard(cluster, column_type, value, f"NOT e.is_note AND {condition}")


@pytest.mark.parametrize(
    "condition",
    [
        "EXISTS { (d)-->(x) WHERE toString(x.id) = name }",
        "EXISTS { (e:Directory) WHERE toLower(e[$key]) = $key }",
        "(EXISTS { (d)-->() } OR toLower(d.text) = name)",
    ],
)
async def test_subquery_does_not_wait_because_of_an_unrelated_type(cluster, condition):
    server = await create_directories(cluster)
    query = (
        "EXPLAIN UNWIND $names AS name MATCH (d:Directory {id: 1})-[:Contains]->(f:File) "
        f"WHERE d.created < '2025-01-01' AND f.is_dated AND {condition} RETURN f"
    )
    fields = {"query": query, "parameters": {"names": ["a"], "key": "text"}}
    plan = str((await server.require_success("POST", "/v1/query", **fields))["rows"])
    assert plan.index("EXISTS") < plan.index("is_dated"), plan


async def test_condition_fails_for_match_that_meets_its_guard(cluster):
    server = await create_directories(cluster)
    for condition in ("d.size / d.file_count > 1", "d.text > d.created", "d.size / $zero > 1"):
        query = f"MATCH (d:Directory) WHERE EXISTS {{ (d)-->() }} AND {condition} RETURN d.id"
        fields = {"query": query, "parameters": {"zero": 0}}
        response = await server.send_request("POST", "/v1/query", **fields)
        assert response.outcome == "invalid_request", query


async def test_comparison_has_one_outcome_in_batches_and_single_rows(cluster):
    """Batches could start at the person, and never compare the project 0."""
    await cluster.start_emulator()
    server = await cluster.start_server()
    await run_queries(
        server,
        "CREATE NODE TABLE Project(id INT64 PRIMARY KEY, started DATE, deadline STRING)",
        "CREATE NODE TABLE Task(id INT64 PRIMARY KEY)",
        "CREATE NODE TABLE Person(id INT64 PRIMARY KEY)",
        "CREATE REL TABLE Owns(FROM Person TO Task)",
        "CREATE REL TABLE Has(FROM Project TO Task)",
        "UNWIND range(0, 1999) AS id CREATE (:Person {id: id}), "
        "(:Project {id: id, started: '2024-01-01', deadline: '2025-01-01'})",
        "MATCH (p:Project {id: 0}) SET p.deadline = 'unknown'",
    )
    for first in range(0, 20_000, 2000):
        await run_queries(
            server,
            f"MATCH (p:Project) MATCH (o:Person {{id: p.id}}) "
            f"CREATE (p)-[:Has]->(:Task {{id: p.id + {first}}})<-[:Owns]-(o)",
        )
    query = (
        "MATCH (p:Project)-[:Has]->(t:Task) WHERE p.deadline > p.started "
        "MATCH (t)<-[:Owns]-(:Person {id: 7}) RETURN count(*)"
    )
    await run_queries(server, *[query.replace("p.started", "toString(p.started)")] * 5)
    in_batches = await server.send_request("POST", "/v1/query", query=query)
    statements = [{"query": query}, {"query": "MATCH (t:Task {id: -1}) DELETE t"}]
    in_rows = await server.send_request("POST", "/v1/transaction", statements=statements)
    assert in_batches.outcome == in_rows.outcome
