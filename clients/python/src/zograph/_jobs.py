"""The state of background jobs."""

import time
from typing import Unpack
from urllib.parse import quote

from msgspec import Struct

from . import errors
from ._dispatch import Request
from ._operations import Operations
from .models import JobInfo
from .options import BranchOptions

_MIN_POLL_INTERVAL_S = 0.01
_MAX_POLL_INTERVAL_S = 1.0


class _JobList(Struct):
    jobs: list[JobInfo]


def _format_job_path(job_id: str) -> str:
    return f"/v1/jobs/{quote(job_id, safe='')}"


def check_job(job: JobInfo) -> JobInfo:
    """Raises the error of a job that has failed."""
    if job.error is not None:
        raise errors.create_error(job.error.code, job.error.message, job.error.details)
    return job


class JobOperations(Operations):
    async def list_jobs(self, **options: Unpack[BranchOptions]) -> list[JobInfo]:
        """Returns the running jobs of a branch."""
        fields = self._build_fields(options)
        return (await self._session.fetch_json("GET", "/v1/jobs", fields, _JobList)).jobs

    async def cancel_job(self, job_id: str) -> JobInfo:
        """Cancels a job unless it has ended, and returns its final state."""
        return await self._session.send_control(
            Request("DELETE", _format_job_path(job_id)), JobInfo
        )

    async def get_job(self, job_id: str) -> JobInfo:
        """Returns the state of a job, which may run on any server."""
        return await self._session.fetch_json("GET", _format_job_path(job_id), {}, JobInfo)

    async def _poll_job(self, job_id: str) -> JobInfo:
        start_time = time.monotonic()
        while (job := await self.get_job(job_id)).state == "running":
            # The wait after the job's end is at most a twentieth of its duration.
            interval_s = max((time.monotonic() - start_time) / 20, _MIN_POLL_INTERVAL_S)
            await self._session.transport.sleep(min(interval_s, _MAX_POLL_INTERVAL_S))
        return job

    async def wait_for_job(self, job_id: str) -> JobInfo:
        """Returns the job once it has succeeded, or raises its error."""
        return check_job(await self._poll_job(job_id))
