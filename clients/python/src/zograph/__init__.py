"""Client of zograph, a versioned graph database on an object store."""

from . import models, mutations, options
from ._client import AsyncClient, Client
from ._queries import Statement
from .errors import (
    ConflictError,
    ConstraintViolationError,
    DamagedError,
    ForbiddenError,
    InternalError,
    InvalidRequestError,
    LimitExceededError,
    NotFoundError,
    OutcomeUnknownError,
    ResultLostError,
    StoreDeniedError,
    ThrottledError,
    UnauthenticatedError,
    UnavailableError,
    VersionExpiredError,
    WriteIdFencedError,
    WriteIdReusedError,
    WriteInProgressError,
    ZographError,
)
from .mutations import Column

__all__ = [
    "AsyncClient",
    "Client",
    "Column",
    "ConflictError",
    "ConstraintViolationError",
    "DamagedError",
    "ForbiddenError",
    "InternalError",
    "InvalidRequestError",
    "LimitExceededError",
    "NotFoundError",
    "OutcomeUnknownError",
    "ResultLostError",
    "Statement",
    "StoreDeniedError",
    "ThrottledError",
    "UnauthenticatedError",
    "UnavailableError",
    "VersionExpiredError",
    "WriteIdFencedError",
    "WriteIdReusedError",
    "WriteInProgressError",
    "ZographError",
    "models",
    "mutations",
    "options",
]
