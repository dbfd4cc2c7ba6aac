"""The base class of the groups of methods."""

from collections.abc import Mapping
from typing import Any, TypeVar

from . import errors
from ._session import Session
from ._writes import Write
from .models import Receipt

T = TypeVar("T")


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

    async def _send_write(
        self, method: str, path: str, fields: Mapping[str, Any], response_type: type[T]
    ) -> T:
        return await Write(self._session, fields, response_type).send_fields(method, path, fields)

    async def _fetch_receipt(self, fields: Mapping[str, Any]) -> Receipt | None:
        try:
            return await self._session.fetch_json("GET", "/v1/writes", fields, Receipt)
        except errors.NotFoundError:
            return None
