"""The exceptions of this package."""

from __future__ import annotations

from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from paulimesh.result import Result


class PaulimeshError(Exception):
    """Base class of all exceptions of this package."""


class InvalidInputError(PaulimeshError, ValueError):
    """The job cannot be run. The message names the field and the value."""


class NonlinearParameterError(InvalidInputError):
    """A gate's angle is not a linear function of the circuit's parameters."""


class CapacityExceededError(PaulimeshError):
    """A growth step was refused. `result` holds the completed steps, and `result.error` the counts.

    `result` is None if the job could not be read within the memory limit.
    """

    def __init__(self, message: str, result: Result | None) -> None:
        super().__init__(message, result)
        self.result = result

    def __str__(self) -> str:
        return str(self.args[0])


class JobFailedError(PaulimeshError):
    """The job ended without a result."""


class JobCancelledError(PaulimeshError):
    """The job was cancelled before it had a result."""


class ClusterError(PaulimeshError):
    """The cluster rejected a request."""


class ClusterUnavailableError(ClusterError):
    """No coordinator is reachable, or the cluster has no quorum."""


class AuthorizationError(ClusterError):
    """The token is missing or revoked, or the request needs the administrator's token."""


class DataLostError(ClusterError):
    """No worker has the requested data any more. The message says how to recompute it."""


class JobNotFoundError(ClusterError):
    """The user has no job with this id."""
