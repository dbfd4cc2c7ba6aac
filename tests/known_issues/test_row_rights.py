"""A token with row rights may make every merge that changes only permitted rows."""

import pytest

from support import check_behavior, create_table, create_upsert


@pytest.mark.parametrize("table", ["File", "Note"])
async def test_index_that_both_sides_have_created_is_no_schema_change(cluster, table):
    await cluster.start_emulator()
    server = await cluster.start_server("--allow-unauthenticated")

    async def run_query(query, branch="main"):
        return await server.require_success("POST", "/v1/query", query=query, branch=branch)

    await run_query("CREATE NODE TABLE File(id INT64 PRIMARY KEY, size INT64, owner INT64)")
    await run_query("CREATE NODE TABLE Note(id INT64 PRIMARY KEY, size INT64)")
    await server.create_branch("agent")
    for branch, columns in (("main", ["size", "owner"]), ("agent", ["owner", "size"])):
        for column in columns:
            await run_query(f"CREATE INDEX by_{column} ON File({column})", branch)
    await server.require_success("POST", "/v1/merge", branch="agent", source="main")
    await run_query(f"UNWIND range(1, 5) AS id CREATE (:{table} {{id: id, size: 7}})", "agent")
    grants = {"write_rows": ["*"], "tables": [table]}
    token = await server.require_success("POST", "/v1/tokens", name="agent", grants=grants)
    headers = {"Authorization": f"Bearer {token['secret']}"}
    response = await server.send_request("POST", "/v1/merge", headers, source="agent")
    assert response.outcome == "ok", response
    assert (await run_query(f"MATCH (n:{table} {{size: 7}}) RETURN count(*)"))["rows"] == [[5]]


@pytest.mark.known_issue
async def test_columns_that_both_sides_have_added_are_no_schema_change(cluster):
    await cluster.start_emulator()
    server = await cluster.start_server("--allow-unauthenticated")
    await server.commit_mutations(create_table("File"))
    await server.create_branch("agent")
    columns = ["size", "owner"]
    for branch, order in (("main", 1), ("agent", 1 if cluster.is_control else -1)):
        for column in columns[::order]:
            query = f"ALTER TABLE File ADD {column} INT64"
            await server.require_success("POST", "/v1/query", query=query, branch=branch)
    await server.require_success("POST", "/v1/merge", branch="agent", source="main")
    await server.commit_mutations(create_upsert("File", 1), branch="agent")
    grants = {"write_rows": ["*"], "tables": ["File"]}
    token = await server.require_success("POST", "/v1/tokens", name="agent", grants=grants)
    headers = {"Authorization": f"Bearer {token['secret']}"}
    response = await server.send_request("POST", "/v1/merge", headers, source="agent")
    check_behavior(response.outcome == "ok", response)
