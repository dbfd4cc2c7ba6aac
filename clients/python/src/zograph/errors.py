"""Exceptions. After any of them but `OutcomeUnknownError` and `ResultLostError`, a write has had no
effect and never will."""

from typing import Any, ClassVar


class ZographError(Exception):
    """A failed call. `code` is the error code of the HTTP API."""

    code: str = "unknown"
    is_transient: ClassVar[bool] = False

    def __init__(self, message: str, details: dict[str, Any] | None = None) -> None:
        super().__init__(message)
        self.message = message
        self.details = details or {}

    @property
    def _is_timeout(self) -> bool:
        """Whether the server stopped the request at the timeout of `Client.with_timeout`."""
        return "timeout_ms" in self.details


class InvalidRequestError(ZographError):
    """The request is malformed or does not match the schema."""

    code = "invalid_request"


class LimitExceededError(InvalidRequestError):
    """The request exceeds a stated limit."""

    code = "limit_exceeded"


class WriteIdReusedError(InvalidRequestError):
    """The write ID is committed with another payload."""

    code = "write_id_reused"


class UnauthenticatedError(ZographError):
    """The request has no valid token."""

    code = "unauthenticated"


class ForbiddenError(ZographError):
    """The token lacks the required right."""

    code = "forbidden"


class NotFoundError(ZographError):
    """The branch, version, table, tag, pin or job does not exist."""

    code = "not_found"


class ConflictError(ZographError):
    """A guard failed, or a merge has conflicts, which are in `details["conflicts"]`."""

    code = "conflict"


class ConstraintViolationError(ConflictError):
    """The result would violate a graph constraint."""

    code = "constraint_violation"


class WriteIdFencedError(ZographError):
    """The write ID was reported as not committed. Send the write under a new ID."""

    code = "write_id_fenced"


class VersionExpiredError(ZographError):
    """The version is no longer retained."""

    code = "version_expired"


class DamagedError(ZographError):
    """A stored object is missing, fails its checksum or has a newer format."""

    code = "damaged"


class InternalError(ZographError):
    """The server has a defect. Its log has the details."""

    code = "internal"


class StoreDeniedError(ZographError):
    """The object store refuses the servers' requests, for example for expired credentials."""

    code = "store_denied"
    is_transient = True


class UnavailableError(ZographError):
    """No server gave an answer within `retry_timeout_s`."""

    code = "unavailable"
    is_transient = True


class ThrottledError(UnavailableError):
    """The servers were overloaded for all of `retry_timeout_s`."""

    code = "throttled"


class WriteInProgressError(UnavailableError):
    """A running job holds the write ID or the table."""

    code = "write_in_progress"


class OutcomeUnknownError(ZographError):
    """The call may have taken effect. For a write, `details` has its `branch` and `write_id`."""

    code = "outcome_unknown"
    is_transient = True


class ResultLostError(ZographError):
    """The write is committed at `details["version"]`, but its result could not be fetched."""

    code = "result_lost"


_ERROR_TYPES = {
    error_type.code: error_type
    for error_type in list(globals().values())
    if isinstance(error_type, type) and issubclass(error_type, ZographError)
}


def create_error(code: str, message: str, details: dict[str, Any] | None = None) -> ZographError:
    """Returns the exception for an error code, which may be that of a later release."""
    error = _ERROR_TYPES.get(code, ZographError)(message, details)
    error.code = code
    return error
