"""The exceptions. A failed call never returns a default row."""

import builtins

import numpy as np
from numpy.typing import NDArray


class Error(Exception):
    """The base class of every batchstore exception."""

    versions: NDArray[np.uint64] | None = None
    """After a failed write: per id, the version written, or 0 if the write was not acknowledged.

    After an UnwrittenRowError of get_versioned: the versions read.
    """


class InvalidArgumentError(Error, ValueError):
    """An id, shape, name or file is invalid. Nothing was changed."""


class ArgumentTypeError(InvalidArgumentError, TypeError):
    """An argument has the wrong type or dtype. Nothing was changed."""


class UnsupportedOperationError(Error, RuntimeError):
    """A PyTorch operation cannot give on a table what it gives on a local weight. Nothing was written."""


class NotFoundError(Error):
    """The table does not exist."""


class AlreadyExistsError(Error):
    """A table with this name exists."""


class PermissionDeniedError(Error):
    """The client secret is unreadable, rejected, or of a role without this right."""


class BusyError(Error):
    """The cluster refused the work for overload until the timeout."""


class TimeoutError(Error, builtins.TimeoutError):
    """The call did not complete within its timeout."""


class UnavailableError(Error):
    """Too many servers are down, or a group has no leader."""


class OutcomeUnknownError(Error):
    """A write may have been applied, or may still be, at most once."""


class VersionMismatchError(Error):
    """compare_and_set found another version than the expected one."""


class UnwrittenRowError(Error):
    """The row was never written, and the table has unwritten_rows="error"."""


class NonFiniteError(Error, FloatingPointError):
    """A gradient, or the row or optimizer state that it would give, has an infinity or a NaN."""


class DiskFullError(Error):
    """A server that holds the row or table has a full disk."""


class CancelledError(Error):
    """The call was cancelled."""


class StaleHandleError(Error):
    """The table has been restored. Table.refresh_info or Client.accept_restores lets the handle write."""


class TableFullError(Error):
    """A keyed table has no room for a new key. Table.resize adds room."""


class LocalClusterError(Error):
    """A LocalCluster could not be started or stopped."""


# By the name of the native ErrorCode.
ERROR_TYPES: dict[str, type[Error]] = {
    "invalid_argument": InvalidArgumentError,
    "not_found": NotFoundError,
    "already_exists": AlreadyExistsError,
    "permission_denied": PermissionDeniedError,
    "busy": BusyError,
    "timeout": TimeoutError,
    "unavailable": UnavailableError,
    "outcome_unknown": OutcomeUnknownError,
    "version_mismatch": VersionMismatchError,
    "unwritten_row": UnwrittenRowError,
    "cancelled": CancelledError,
    "non_finite": NonFiniteError,
    "disk_full": DiskFullError,
    "stale_handle": StaleHandleError,
    "table_full": TableFullError,
}
