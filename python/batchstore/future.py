"""The result of Table.prefetch."""

from batchstore import _native
from batchstore._arguments import convert_timeout
from batchstore._arrays import Array
from batchstore.errors import TimeoutError


class Future:
    """A lookup in progress. Dropping the last reference cancels it. It is usable only in its own process."""

    def __init__(self, operation: _native.Operation, rows: Array) -> None:
        self._operation = operation
        self._rows = rows

    def result(self, timeout: float | None = None) -> Array:
        """Returns the rows or raises the lookup's error. `timeout` and Ctrl-C end only this wait."""
        if not self._operation.wait(convert_timeout(timeout)):
            raise TimeoutError(f"the lookup is still in progress after timeout={timeout} s")
        return self._rows

    def done(self) -> bool:
        return self._operation.is_complete()

    def cancel(self) -> None:
        """Ends the lookup if it is in progress. After this returns, nothing writes to its output."""
        self._operation.cancel()
