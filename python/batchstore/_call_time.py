"""Dates a write from the entry of its public call. A restore that is called later ends the write."""

import contextlib
import time
from collections.abc import Iterator
from contextvars import ContextVar

_shared_time_ns: ContextVar[int] = ContextVar("shared_time_ns", default=0)


def get_call_time_ns() -> int:
    """Of time.monotonic_ns. A write calls this before it converts an argument or opens its table."""
    return _shared_time_ns.get() or time.monotonic_ns()


@contextlib.contextmanager
def share_call_time() -> Iterator[None]:
    """Dates all writes of a block or function from its start. The outermost one decides."""
    token = _shared_time_ns.set(get_call_time_ns())
    try:
        yield
    finally:
        _shared_time_ns.reset(token)
