"""One exception for each error code of the HTTP API."""

from typing import ClassVar


class StagewriteError(Exception):
    """The base class of all errors, and any failure without a more specific code."""

    code: ClassVar[str] = "FAILURE"
    is_retryable: ClassVar[bool] = True
    """Whether the same call can succeed later, with the same arguments and inputs."""


class StoreUnavailableError(StagewriteError):
    """The object store did not answer."""

    code = "STORE_UNAVAILABLE"


class AccessDeniedError(StagewriteError):
    """The object store or the file system refused access."""

    code = "ACCESS_DENIED"


class FragmentsMissingError(StagewriteError):
    """The commit was refused because some batches are not staged."""

    code = "FRAGMENTS_MISSING"


class OutcomeUnknownError(StagewriteError):
    """The job may or may not commit. Repeating the call resolves it."""

    code = "OUTCOME_UNKNOWN"


class InvalidInputError(StagewriteError):
    """An argument, the query or an input is invalid, or the job does not exist."""

    code = "INVALID_INPUT"
    is_retryable = False


class AuthenticationError(InvalidInputError):
    """The coordinator refused the token."""


class OutdatedPlanError(InvalidInputError):
    """A view, a macro or an input has changed since the open job was planned."""


class ObjectChangedError(StagewriteError):
    """An input file was replaced or deleted while the job ran."""

    code = "OBJECT_CHANGED"
    is_retryable = False


class JobAbortedError(StagewriteError):
    """The job was aborted and can never commit."""

    code = "JOB_ABORTED"
    is_retryable = False


class JobUndoneError(StagewriteError):
    """A rollback, a restore or a drop has undone a statement that was published."""

    code = "JOB_UNDONE"
    is_retryable = False


class ConflictError(StagewriteError):
    """The commit was refused because the table changed."""

    code = "CONFLICT"
    is_retryable = False


class VerificationMismatchError(StagewriteError):
    """A check returned a row, or stored data differs from what was recorded."""

    code = "VERIFICATION_MISMATCH"
    is_retryable = False


class ResultNotDeterminedError(StagewriteError):
    """A rerun gave other rows than the job, and the query allows several results."""

    code = "RESULT_NOT_DETERMINED"
    is_retryable = False


class DataError(StagewriteError):
    """A batch read a value or a file that the query cannot process."""

    code = "DATA_ERROR"
    is_retryable = False


class CorruptDataError(StagewriteError):
    """A stored record, manifest or version is damaged, or contradicts another."""

    code = "CORRUPT_DATA"
    is_retryable = False


class UnsupportedFormatError(StagewriteError):
    """A stored record has a format that the cluster's release does not know."""

    code = "UNSUPPORTED_FORMAT"
    is_retryable = False


_ERROR_TYPES = {
    error_type.code: error_type for error_type in StagewriteError.__subclasses__()
}


def create_error(
    code: str, message: str, is_plan_outdated: bool = False
) -> StagewriteError:
    """Return the exception for `code`. An unknown code gives the base class."""
    if is_plan_outdated:
        return OutdatedPlanError(message)
    return _ERROR_TYPES.get(code, StagewriteError)(message)
