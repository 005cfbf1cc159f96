"""The batchstore client. docs/python.md is the manual."""

import importlib
from typing import TYPE_CHECKING

from batchstore.client import Client, LookupPhases, Statistics, connect
from batchstore.errors import (
    AlreadyExistsError,
    ArgumentTypeError,
    BusyError,
    CancelledError,
    DiskFullError,
    Error,
    InvalidArgumentError,
    LocalClusterError,
    NonFiniteError,
    NotFoundError,
    OutcomeUnknownError,
    PermissionDeniedError,
    StaleHandleError,
    TableFullError,
    TimeoutError,
    UnavailableError,
    UnsupportedOperationError,
    UnwrittenRowError,
    VersionMismatchError,
)
from batchstore.future import Future
from batchstore.local_cluster import LocalCluster
from batchstore.optimizer import OptimizerStep
from batchstore.table import Table, TableInfo, VersionedRows
from batchstore.table_requests import Add, Delete, Gradient, Lookup, Put

__all__ = [
    "Add",
    "AlreadyExistsError",
    "ArgumentTypeError",
    "BusyError",
    "CancelledError",
    "Client",
    "Delete",
    "DiskFullError",
    "Error",
    "Future",
    "Gradient",
    "InvalidArgumentError",
    "LocalCluster",
    "LocalClusterError",
    "Lookup",
    "LookupPhases",
    "NonFiniteError",
    "NotFoundError",
    "OptimizerStep",
    "OutcomeUnknownError",
    "PermissionDeniedError",
    "Put",
    "StaleHandleError",
    "Statistics",
    "Table",
    "TableFullError",
    "TableInfo",
    "TimeoutError",
    "UnavailableError",
    "UnsupportedOperationError",
    "UnwrittenRowError",
    "VersionMismatchError",
    "VersionedRows",
    "connect",
]

if TYPE_CHECKING:
    from batchstore import torch as torch
else:

    def __getattr__(name):
        # torch is optional and slow to import.
        if name == "torch":
            return importlib.import_module("batchstore.torch")
        if name == "__version__":
            return importlib.import_module("importlib.metadata").version("batchstore")
        raise AttributeError(f"module 'batchstore' has no attribute {name!r}")
