"""Branches, tags, diffs, merges and the change feed."""

from collections.abc import AsyncIterator, Sequence
from typing import Any, Unpack

from msgspec import Struct, convert

from . import errors
from ._json import add_value_types
from ._operations import Operations
from .models import (
    BranchInfo,
    ChangeCounts,
    ChangePage,
    DiffSummary,
    MergeConflict,
    MergeResult,
    Receipt,
    RowChange,
    RowHistory,
    TagInfo,
)
from .mutations import Record
from .options import (
    BranchOptions,
    DiffOptions,
    LogOptions,
    MergeOptions,
    ResolutionOptions,
    VersionOptions,
    WriteOptions,
)


class _BranchPage(Struct):
    branches: list[BranchInfo]
    next_cursor: str | None


class _TagPage(Struct):
    tags: list[TagInfo]
    next_cursor: str | None


class _DiffPage(DiffSummary):
    changes: list[RowChange]
    next_cursor: str | None


class BranchOperations(Operations):
    async def create_branch(
        self,
        name: str,
        *,
        source: str | None = None,
        source_version: int | None = None,
        source_tag: str | None = None,
        idle_timeout_s: int | None = None,
        discard_unmerged: bool = False,
        **options: Unpack[LogOptions],
    ) -> Receipt:
        """Forks `source`, by default the client's branch, without copying rows.

        After `idle_timeout_s` without a commit, a collection of all branches deletes the branch,
        unless it has unmerged commits and `discard_unmerged` is false.
        """
        fields = {
            **options,
            "branch": name,
            "source": self.branch if source is None else source,
            "source_version": source_version,
            "source_tag": source_tag,
            "idle_timeout_s": idle_timeout_s,
            "discard_unmerged": discard_unmerged or None,
        }
        return await self._send_write("POST", "/v1/branches", fields, Receipt)

    async def delete_branch(
        self,
        name: str,
        *,
        expected_version: int | None = None,
        force: bool = True,
        **options: Unpack[LogOptions],
    ) -> Receipt:
        """Deletes a branch. Its retained versions, its tags and its forks stay readable.

        With `force=False`, raises `ConflictError` if the branch has unmerged commits.
        """
        fields = {**options, "branch": name, "expected_version": expected_version, "force": force}
        return await self._send_write("DELETE", "/v1/branches", fields, Receipt)

    async def list_branches(self, *, details: bool = False) -> list[BranchInfo]:
        """Returns the branches that the token may read; `details` adds age, owner and expiry."""
        fields = {"details": details or None}
        pages = self._session.iterate_pages("GET", "/v1/branches", fields, _BranchPage)
        return [branch async for page in pages for branch in page.branches]

    async def create_tag(self, tag: str, **options: Unpack[VersionOptions]) -> TagInfo:
        """Names a version, by default the latest, which then never expires."""
        fields = self._build_fields(options, tag=tag)
        return await self._send_write("POST", "/v1/tags", fields, TagInfo)

    async def delete_tag(
        self, tag: str, *, expected_version: int | None = None, **options: Unpack[BranchOptions]
    ) -> None:
        """Deletes a tag. With `expected_version`, only if the tag names that version."""
        fields = self._build_fields(options, tag=tag, expected_version=expected_version)
        await self._send_write("DELETE", "/v1/tags", fields, dict[str, Any])

    async def list_tags(self, **options: Unpack[BranchOptions]) -> list[TagInfo]:
        """Returns the tags of a branch in name order."""
        fields = self._build_fields(options)
        pages = self._session.iterate_pages("GET", "/v1/tags", fields, _TagPage)
        return [tag async for page in pages for tag in page.tags]

    async def merge_branch(
        self,
        source: str,
        *,
        source_version: int | None = None,
        tables: Sequence[str] | None = None,
        **options: Unpack[MergeOptions],
    ) -> MergeResult:
        """Merges `source` into `branch` as one commit, or raises `ConflictError`.

        With `tables`, it merges only those. A later merge still brings the changes of the others.
        """
        fields = self._build_fields(
            options, source=source, source_version=source_version, tables=tables
        )
        return await self._send_write("POST", "/v1/merge", fields, MergeResult)

    async def iterate_conflicts(
        self,
        source: str,
        *,
        source_version: int | None = None,
        tables: Sequence[str] | None = None,
        **options: Unpack[ResolutionOptions],
    ) -> AsyncIterator[MergeConflict]:
        """Yields every conflict that would refuse the merge of `source`. It commits nothing."""
        fields = self._build_fields(
            options,
            source=source,
            source_version=source_version,
            tables=tables,
            dry_run=True,
            conflict_limit=10_000,
        )
        while True:
            try:
                await self._send_write("POST", "/v1/merge", fields, MergeResult)
                return
            except errors.ConflictError as error:
                if not error.details.get("conflicts"):
                    raise
                page = error.details
            for conflict in convert(page["conflicts"], list[MergeConflict]):
                yield conflict
            fields["conflict_cursor"] = page["next_cursor"]
            if page["next_cursor"] is None:
                return

    async def revert_commit(self, version: int, **options: Unpack[MergeOptions]) -> MergeResult:
        """Undoes the commit that created `version`, as a new commit."""
        fields = self._build_fields(options, version=version)
        return await self._send_write("POST", "/v1/revert", fields, MergeResult)

    async def restore_version(
        self,
        version: int | None = None,
        *,
        tag: str | None = None,
        expected_version: int | None = None,
        **options: Unpack[WriteOptions],
    ) -> Receipt:
        """Returns the branch to the tables and rows of `version` or `tag`, as a new commit."""
        fields = self._build_fields(
            options, version=version, tag=tag, expected_version=expected_version
        )
        return await self._send_write("POST", "/v1/restore", fields, Receipt)

    async def iterate_diff(
        self, *, page_length: int = 10_000, **options: Unpack[DiffOptions]
    ) -> AsyncIterator[RowChange]:
        """Yields the rows that differ between two states, by table and key."""
        fields = self._build_fields(options, limit=page_length)
        async for page in self._session.iterate_pages("GET", "/v1/diff", fields, _DiffPage):
            for change in page.changes:
                yield change

    async def summarize_diff(self, **options: Unpack[DiffOptions]) -> DiffSummary:
        """Returns the changed definitions and the number of changed rows in each table."""
        fields = self._build_fields(options, summary=True)
        pages = self._session.iterate_pages("GET", "/v1/diff", fields, _DiffPage)
        first, *others = [page async for page in pages]
        totals: dict[str, ChangeCounts] = {}
        for counts in (counts for page in (first, *others) for counts in page.tables):
            total = totals.setdefault(counts.table, ChangeCounts(counts.table))
            total.inserted += counts.inserted
            total.updated += counts.updated
            total.deleted += counts.deleted
        states = (first.from_branch, first.from_version, first.to_branch, first.to_version)
        tables, other_bases = list(totals.values()), first.other_merge_bases
        return DiffSummary(*states, first.schema_changes, tables, first.index_changes, other_bases)

    async def get_changes(
        self,
        *,
        after_version: int | None = None,
        cursor: str | None = None,
        limit: int | None = None,
        wait_s: int = 0,
        table: str | None = None,
        **options: Unpack[BranchOptions],
    ) -> ChangePage:
        """Returns the next page of the change feed.

        Waits up to `wait_s`, at most 20, for a commit; with `table`, for one that changes it.
        """
        fields = self._build_fields(
            options,
            after_version=after_version,
            cursor=cursor,
            limit=limit,
            wait_s=wait_s,
            table=table,
        )
        return await self._session.fetch_json("GET", "/v1/changes", fields, ChangePage)

    async def get_row_history(
        self,
        table: str,
        key: Record,
        *,
        limit: int | None = None,
        cursor: str | None = None,
        **options: Unpack[VersionOptions],
    ) -> RowHistory:
        """Returns a page of the commits that changed one row, newest first."""
        key = add_value_types(key)
        fields = self._build_fields(options, table=table, key=key, limit=limit, cursor=cursor)
        return await self._session.fetch_json("POST", "/v1/history", fields, RowHistory)
