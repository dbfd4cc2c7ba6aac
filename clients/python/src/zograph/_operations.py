"""The base class of the groups of methods."""

from collections.abc import Callable, Mapping
from typing import Any

from msgspec import Struct

from . import errors
from ._column_types import TypeChecker
from ._session import Session
from .models import Receipt, TableInfo


class _TableList(Struct):
    tables: list[TableInfo]


class Operations:
    """The state that all groups of methods share."""

    def __init__(self, session: Session, branch: str) -> None:
        self._session = session
        self.branch = branch

    def _build_fields(self, options: Mapping[str, Any], **fields: Any) -> dict[str, Any]:
        fields.update(options)
        if fields.get("branch") is None:
            fields["branch"] = self.branch
        return fields

    async def _fetch_tables(self, fields: Mapping[str, Any]) -> list[TableInfo]:
        return (await self._session.fetch_json("GET", "/v1/tables", fields, _TableList)).tables

    async def _check_types(
        self, fields: Mapping[str, Any], check: Callable[[TypeChecker], None]
    ) -> None:
        """Runs `check` on the schema of the branch of the write with `fields`."""
        branch, write_id = fields["branch"], fields.get("write_id")
        checker = TypeChecker(await self._fetch_tables({"branch": branch}))
        try:
            check(checker)
        except errors.InvalidRequestError:
            # The server only replays a committed write, whose schema may have changed since.
            identity = {"branch": branch, "write_id": write_id}
            if write_id is None or await self._fetch_receipt(identity) is None:
                raise

    async def _fetch_receipt(self, fields: Mapping[str, Any]) -> Receipt | None:
        try:
            return await self._session.fetch_json("GET", "/v1/writes", fields, Receipt)
        except errors.NotFoundError:
            return None
