"""A token with row rights on a cluster, through the client, the command line and the MCP server."""

import io
import json
import subprocess
import uuid

import pytest

import scip_index
import zograph
from support import EXECUTABLE, Cluster, create_tables, upsert_file
from zograph import mutations


def run_command(url, token, *arguments):
    command = [EXECUTABLE, *arguments, "--server", url, "--token", token]
    return subprocess.run(command, capture_output=True, text=True, check=False)


@pytest.fixture(scope="module")
def deployment():
    """Yields a cluster that requires tokens, and the secret of the token `admin`."""
    with Cluster(3) as cluster:
        with zograph.Client(cluster.server_urls) as client:
            create_tables(client)
            client.commit([mutations.create_node_table("Note", {"id": "string"}, primary_key="id")])
            client.load_scip(io.BytesIO(scip_index.encode_index(False)), table_prefix="Code")
            token = client.create_token("admin", admin="*")
        yield cluster, token


def test_each_kind_of_write_on_each_server(deployment, create_client):
    cluster, admin_token = deployment
    admin = create_client(cluster.server_urls, token=admin_token)
    for url in cluster.server_urls:
        branch = uuid.uuid4().hex
        admin.create_branch(branch)
        rights = {"write": "agent/*", "write_rows": branch, "tables": ["Note*", "Code*"]}
        bot = create_client(url, token=admin.create_token(branch, **rights), branch=branch)
        for index, write in enumerate(list_writes(bot)):
            version = write("Note", "id", f"key{index}").version
            with pytest.raises(zograph.ForbiddenError, match='table "File"') as refusal:
                write("File", "path", f"key{index}")
            assert refusal.value.details["table"] == "File"
            assert next(bot.iterate_log()).version == version
        bot.revert_commit(version)
        with pytest.raises(zograph.ForbiddenError, match='table "File"'):
            bot.revert_commit(admin.commit([upsert_file("a")], branch=branch).version)
        index = io.BytesIO(scip_index.encode_index(True))
        receipt = bot.load_scip(index, table_prefix="Code", prune=True)
        assert bot.get_write_status(receipt.write_id).version == receipt.version


def list_writes(client):
    def commit_row(table, column, key, **options):
        return client.commit([mutations.upsert_row(table, {column: key})], **options)

    def run_query(table, column, key):
        return client.execute(f"CREATE (:{table} {{{column}: '{key}'}})")

    def run_transaction(table, column, key):
        return client.run_transaction([f"CREATE (:{table} {{{column}: '{key}'}})"])

    def load_rows(table, column, key):
        return client.load({table: [{column: f"{key}-{index:0200}"} for index in range(6_000)]})

    def merge_row(table, column, key):
        fork = f"agent/{uuid.uuid4().hex}"
        client.create_branch(fork, source=client.branch)
        commit_row(table, column, key, branch=fork)
        return client.merge_branch(fork)

    return [commit_row, run_query, run_transaction, load_rows, merge_row]


def test_audit_logs_name_the_author(deployment, create_client):
    cluster, token = deployment
    name = uuid.uuid4().hex
    admin = create_client(cluster.proxy_url, token=token, branch=name)
    admin.create_branch(name, source="main")
    admin.create_tag("v1")
    admin.create_token(name, write_rows="main", tables="Note*")
    [entry] = admin.list_audit_entries()
    assert (entry.author, entry.action, entry.tag) == ("admin", "create_tag", "v1")
    entry = admin.list_token_audit_entries()[0]
    assert (entry.author, entry.token.name, entry.token.grants.tables) == ("admin", name, ["Note*"])
    assert "created tag v1" in run_command(cluster.proxy_url, token, "audit", "-b", name).stdout
    output = run_command(cluster.proxy_url, token, "audit", "--tokens").stdout
    assert f"created token {name} --write-rows main --tables Note*" in output


def test_command_line_and_mcp_server(deployment):
    cluster, admin_token = deployment
    url, rights = cluster.proxy_url, ["--write-rows", "main", "--tables", "Note*"]
    token = run_command(url, admin_token, "token", "create", "bot", *rights).stdout.strip()
    lines = run_command(url, admin_token, "token", "list").stdout.splitlines()
    assert ["bot", "main", "Note*"] in [line.split()[:3] for line in lines]
    assert run_command(url, token, "query", "CREATE (:Note {id: 'command'})").returncode == 0
    for arguments in [
        ["query", "CREATE (:File {path: 'a'})"],
        ["query", "DROP TABLE Note"],
        ["tag", "create", "v1"],
        ["token", "create", "root", "--admin", "*"],
    ]:
        assert run_command(url, token, *arguments).returncode == 5

    command = [EXECUTABLE, "mcp", "--server", url, "--token", token]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as mcp:

        def call_method(method, **parameters):
            message = {"jsonrpc": "2.0", "id": uuid.uuid4().hex, "method": method}
            print(json.dumps({**message, "params": parameters}), file=mcp.stdin, flush=True)
            return json.loads(mcp.stdout.readline())["result"]

        client = {"name": "test", "version": "1"}
        call_method("initialize", protocolVersion="2025-06-18", capabilities={}, clientInfo=client)
        print('{"jsonrpc": "2.0", "method": "notifications/initialized"}', file=mcp.stdin)
        allowed, refused = (
            call_method("tools/call", name="write_query", arguments={"query": f"CREATE ({node})"})
            for node in [":Note {id: 'mcp'}", ":File {path: 'a'}"]
        )
        assert not allowed["isError"] and refused["isError"]
        assert "forbidden" in refused["content"][0]["text"]
