"""The base class of the groups of methods."""

from collections.abc import Mapping
from typing import Any

from ._session import Session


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
