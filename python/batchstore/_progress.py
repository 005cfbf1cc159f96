"""Reports the progress of imports and exports."""

import sys
import time
from collections.abc import Callable

from batchstore.errors import ArgumentTypeError

ProgressCallback = Callable[[int, int], object]
"""Receives the number of rows transferred so far, and their total."""

_PRINT_INTERVAL_SECONDS = 5.0


def convert_progress(progress: bool | ProgressCallback, action: str) -> ProgressCallback:
    """With True, a transfer prints a line to standard error at intervals, so a short one prints nothing."""
    if callable(progress):
        return progress
    if not isinstance(progress, bool):
        raise ArgumentTypeError(f"progress is {progress!r}; expected a bool or a function")
    start_time = print_time = time.monotonic()

    def print_progress(row_count: int, total_row_count: int) -> None:
        nonlocal print_time
        if not progress or time.monotonic() - print_time < _PRINT_INTERVAL_SECONDS:
            return
        print_time = time.monotonic()
        print(
            f"{action}: {row_count:,} of {total_row_count:,} rows ({row_count / total_row_count:.0%}), "
            f"{row_count / (print_time - start_time):,.0f} rows/s",
            file=sys.stderr,
        )

    return print_progress
