"""The state of background jobs."""

from typing import Unpack

from msgspec import Struct

from ._dispatch import Request
from ._operations import Operations
from ._writes import check_job, format_job_path, poll_job
from .models import JobInfo
from .options import BranchOptions


class _JobList(Struct):
    jobs: list[JobInfo]


class JobOperations(Operations):
    async def list_jobs(self, **options: Unpack[BranchOptions]) -> list[JobInfo]:
        """Returns the running jobs of a branch."""
        fields = self._build_fields(options)
        return (await self._session.fetch_json("GET", "/v1/jobs", fields, _JobList)).jobs

    async def cancel_job(self, job_id: str) -> JobInfo:
        """Cancels a job unless it has ended, and returns its final state."""
        request = Request("DELETE", format_job_path(job_id))
        return await self._session.send_control(request, JobInfo, is_repeatable=True)

    async def get_job(self, job_id: str) -> JobInfo:
        """Returns the state of a job, which may run on any server."""
        return await self._session.fetch_json("GET", format_job_path(job_id), {}, JobInfo)

    async def wait_for_job(self, job_id: str) -> JobInfo:
        """Returns the job once it has succeeded, or raises its error."""
        return check_job(await poll_job(self._session, job_id))
