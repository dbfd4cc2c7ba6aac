"""Refuses `bytes` and non-finite floats in columns of other types.

Their JSON form is a string, so the server cannot tell them from text and would store that string.
"""

import reprlib
from collections.abc import Iterable, Iterator, Mapping, Sequence
from typing import Any

from . import errors
from ._json import convert_to_builtins, iterate_ambiguous_values, may_have_ambiguous_value
from .models import TableInfo

_RECORD_FIELDS = ("row", "key", "set", "increment", "equals", "less_than", "where")


def get_column_types(tables: Iterable[TableInfo]) -> dict[str, dict[str, str]]:
    """Returns the type names by table and column, with `from` and `to` first in an edge table."""
    by_name = {table.name: table for table in tables}
    types = {}
    for name, table in by_name.items():
        # A node table's key is its first column.
        endpoints = {"from": table.from_table, "to": table.to_table}
        key_types = {end: by_name[node].columns[0].type for end, node in endpoints.items() if node}
        types[name] = key_types | {column.name: column.type for column in table.columns}
    return types


def _get_required_type(value: Any) -> str:
    return "float64" if isinstance(value, float) else "bytes"


class AmbiguousValues:
    """The first value of each type in each column of an input that is read only once."""

    def __init__(self) -> None:
        self.values: dict[tuple[str, str], Any] = {}

    def add_rows(self, rows: Sequence[Mapping[str, Any]]) -> None:
        if may_have_ambiguous_value(rows):
            for row in convert_to_builtins(rows):
                for column, value in _iterate_ambiguous_cells(row):
                    self.values.setdefault((column, _get_required_type(value)), value)


def _iterate_ambiguous_cells(record: Any) -> Iterator[tuple[str, Any]]:
    if isinstance(record, dict):
        for column, cell in record.items():
            for value in iterate_ambiguous_values(cell):
                yield str(column), value


class TypeChecker:
    """The column types of a branch. Unknown names and malformed input are left to the server."""

    def __init__(self, tables: Iterable[TableInfo]) -> None:
        self._types = get_column_types(tables)

    def _check_value(self, table: str, column: str, value: Any) -> None:
        """Raises `InvalidRequestError` unless `column` has the type of the ambiguous `value`."""
        types = self._types.get(table, {})
        if column not in types:
            # A load also matches a name that differs in case.
            column = next((name for name in types if name.lower() == column.lower()), column)
        # The name of a list type contains that of its elements.
        if column in types and _get_required_type(value) not in types[column]:
            is_float = isinstance(value, float)
            found = f"the float {value}" if is_float else f"the bytes {reprlib.repr(bytes(value))}"
            hint = "use None for a missing value" if is_float else "decode them first"
            raise errors.InvalidRequestError(
                f"column {column!r} of table {table!r}: expected {types[column]}, found {found}; "
                f"{hint}",
                {"table": table, "column": column},
            )

    def check_input(self, table: str, ambiguous: AmbiguousValues) -> None:
        """Checks the values of one input of a load."""
        for (column, _), value in ambiguous.values.items():
            self._check_value(table, column, value)

    def check_commit(self, items: Sequence[Any]) -> None:
        """Checks preconditions and mutations, each after the schema changes that precede it."""
        for item in convert_to_builtins(items):
            match item:
                case {"table": str(table)}:
                    self._apply_schema_change(table, item)
                    for record in _list_records(item):
                        for column, value in _iterate_ambiguous_cells(record):
                            self._check_value(table, column, value)

    def _apply_schema_change(self, table: str, mutation: dict[str, Any]) -> None:
        types = self._types.get(table, {})
        match mutation:
            case {"op": "create_table"}:
                self._types[table] = self._define_types(mutation)
            case {"op": "drop_table"}:
                self._types.pop(table, None)
            case {"op": "rename_table", "new_name": str(new_name)}:
                self._types[new_name] = self._types.pop(table, {})
            case {"op": "add_column", "column": {"name": str(name), "type": str(type_name)}}:
                types[name] = type_name
            case {"op": "drop_column", "column": str(name)}:
                types.pop(name, None)
            case {"op": "rename_column", "column": str(name), "new_name": str(new_name)}:
                self._types[table] = {new_name if k == name else k: v for k, v in types.items()}

    def _define_types(self, definition: dict[str, Any]) -> dict[str, str]:
        """Returns the column types of a new table, with a node table's key first."""
        types = {}
        for end in ("from", "to"):
            if node_types := self._types.get(str(definition.get(end))):
                types[end] = next(iter(node_types.values()))
        columns = _list_column_definitions(definition)
        columns.sort(key=lambda column: column.get("name") != definition.get("primary_key"))
        return types | {str(column.get("name")): str(column.get("type")) for column in columns}


def _list_column_definitions(mutation: dict[str, Any]) -> list[dict[str, Any]]:
    columns = [mutation.get("column"), *_get_list(mutation, "columns")]
    return [column for column in columns if isinstance(column, dict)]


def _get_list(item: dict[str, Any], field: str) -> Sequence[Any]:
    value = item.get(field)
    return value if isinstance(value, list | tuple) else ()


def _list_records(item: dict[str, Any]) -> list[Any]:
    """Returns the parts of a mutation or a precondition that map column names to values."""
    return [
        *(item.get(field) for field in _RECORD_FIELDS),
        *_get_list(item, "rows"),
        {end: item.get(end) for end in ("from", "to")},
        {str(c.get("name")): c.get("default") for c in _list_column_definitions(item)},
    ]
