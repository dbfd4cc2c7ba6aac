"""Per-file updates and their merges, through a proxy that drops replies."""

import io

import pytest

import scip_index
import zograph
from zograph import mutations


def test_a_late_import_is_refused_and_a_deleted_file_leaves_no_edges(client):
    def import_index(is_upgraded, generation):
        key, values = {"path": "django/django/utils/html.py"}, {"generation": generation}
        return client.load_scip(
            io.BytesIO(scip_index.encode_index(is_upgraded)),
            table_prefix="Code",
            file_values=values,
            preconditions=[{"table": "CodeFile", "key": key, "less_than": values}],
        )

    client.load_scip(io.BytesIO(scip_index.encode_index(False)), table_prefix="Code")
    column = mutations.Column("int64", nullable=True)
    client.commit([mutations.add_column("CodeFile", "generation", column)])
    assert import_index(True, 2).kept_files == []
    with pytest.raises(zograph.ConflictError, match="not less than"):
        import_index(False, 1)
    assert len(list(client.iterate_rows("CodeCalls"))) == 3
    client.commit([mutations.delete_row("CodeFile", {"path": "django/django/utils/html.py"})])
    files = [row["file"] for row in client.iterate_rows("CodeCalls")]
    assert files == ["django/django/template/defaultfilters.py"] * 2


def test_conflicts_are_listed_and_resolved_by_owner(client):
    def replace_tokens(branch, token):
        rows = [mutations.replace_rows("Token", {"page": 1}, [{"text": token}])]
        client.commit(rows, branch=branch)

    columns = {"text": "string", "page": "int64"}
    client.commit(
        [
            mutations.create_node_table("Page", {"id": "int64"}, primary_key="id"),
            mutations.create_node_table("Token", columns, primary_key="text"),
            mutations.set_owner("Token", mutations.Owner("Page", "page")),
            mutations.insert_row("Page", {"id": 1}),
        ]
    )
    fork = client.branch + "/fork"
    client.create_branch(fork, source=client.branch)
    replace_tokens(fork, "a")
    replace_tokens(client.branch, "b")
    [conflict] = client.iterate_conflicts(fork)
    assert (conflict.kind, conflict.table, conflict.key) == ("owner", "Page", {"id": 1})
    resolutions = [{"table": conflict.table, "key": conflict.key, "take": "source"}]
    assert list(client.iterate_conflicts(fork, resolutions=resolutions)) == []
    client.merge_branch(fork, resolutions=resolutions)
    assert list(client.iterate_rows("Token")) == [{"text": "a", "page": 1}]
