"""Builders of the mutations of a commit. Each returns the JSON object of the HTTP API."""

from collections.abc import Iterable, Mapping, Sequence
from typing import Any, NamedTuple

Mutation = Mapping[str, Any]
Record = Mapping[str, Any]


class Column(NamedTuple):
    """A column's type with its options, for use where a plain type name is not enough."""

    type: str
    nullable: bool = False
    default: Any = None


class Owner(NamedTuple):
    """The node table that owns a table's rows, and the column that holds each owner's key."""

    table: str
    column: str


def _define_column(name: str, column: str | Column) -> dict[str, Any]:
    return {"name": name, **(Column(column) if isinstance(column, str) else column)._asdict()}


def _define_table(
    table: str, columns: Mapping[str, str | Column], owner: tuple[str, str] | None
) -> dict[str, Any]:
    definitions = [_define_column(name, column) for name, column in columns.items()]
    ownership = {"owner": Owner(*owner)._asdict()} if owner else {}
    return {"op": "create_table", "table": table, "columns": definitions, **ownership}


def create_node_table(
    table: str,
    columns: Mapping[str, str | Column],
    *,
    primary_key: str,
    owner: tuple[str, str] | None = None,
) -> Mutation:
    """Creates a node table. `columns` maps names to types, such as `{"path": "string"}`."""
    return {**_define_table(table, columns, owner), "kind": "node", "primary_key": primary_key}


def create_edge_table(
    table: str,
    from_table: str,
    to_table: str,
    columns: Mapping[str, str | Column] | None = None,
    *,
    key_columns: Sequence[str] = (),
    owner: tuple[str, str] | None = None,
) -> Mutation:
    """Creates an edge table, whose key is `from`, `to` and `key_columns`."""
    endpoints = {"from": from_table, "to": to_table, "key_columns": key_columns}
    return {**_define_table(table, columns or {}, owner), "kind": "edge", **endpoints}


def set_owner(table: str, owner: tuple[str, str] | None) -> Mutation:
    """Declares the `Owner` of a table's rows, or removes the declaration."""
    return {"op": "set_owner", "table": table, "owner": owner and Owner(*owner)._asdict()}


def drop_table(table: str) -> Mutation:
    """Drops a table that no edge table refers to."""
    return {"op": "drop_table", "table": table}


def rename_table(table: str, new_name: str) -> Mutation:
    """Renames a table."""
    return {"op": "rename_table", "table": table, "new_name": new_name}


def add_column(table: str, name: str, column: str | Column) -> Mutation:
    """Adds a column, which must be nullable or have a default unless the table is empty."""
    return {"op": "add_column", "table": table, "column": _define_column(name, column)}


def drop_column(table: str, column: str) -> Mutation:
    """Drops a column that is neither in the key nor in an index."""
    return {"op": "drop_column", "table": table, "column": column}


def rename_column(table: str, column: str, new_name: str) -> Mutation:
    """Renames a column."""
    return {"op": "rename_column", "table": table, "column": column, "new_name": new_name}


def create_index(table: str, name: str, columns: list[str]) -> Mutation:
    """Creates a secondary index on a table of at most 10,000 rows."""
    return {"op": "create_index", "table": table, "name": name, "columns": columns}


def upsert_row(table: str, row: Record) -> Mutation:
    """Writes the whole row; omitted columns become null or their default."""
    return {"op": "upsert", "table": table, "row": row}


def insert_row(table: str, row: Record, *, if_absent: bool = False) -> Mutation:
    """Writes the row. An existing key is a conflict, or is skipped with `if_absent`."""
    return {"op": "insert_if_absent" if if_absent else "insert", "table": table, "row": row}


def update_row(
    table: str, key: Record, *, set: Record | None = None, increment: Record | None = None
) -> Mutation:
    """Assigns and increments columns. A missing row is a conflict."""
    changes = {"set": set or {}, "increment": increment or {}}
    return {"op": "update", "table": table, "key": key, **changes}


def delete_row(table: str, key: Record, *, detach: bool = False) -> Mutation:
    """Deletes the row and those that it owns. With `detach`, also deletes the nodes' edges."""
    return {"op": "delete", "table": table, "key": key, "detach": detach}


def replace_edges(
    table: str, rows: Iterable[Record], *, from_key: Any = None, to_key: Any = None
) -> Mutation:
    """Makes `rows` the only edges with the given endpoints."""
    endpoints = {"from": from_key, "to": to_key}
    return {"op": "replace_edges", "table": table, "rows": list(rows), **endpoints}


def replace_rows(table: str, where: Record, rows: Iterable[Record]) -> Mutation:
    """Makes `rows` the only rows whose columns equal `where`, which lead a key or an index."""
    return {"op": "replace_rows", "table": table, "where": where, "rows": list(rows)}
