"""One table's share of a call on several tables."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

from numpy.typing import ArrayLike

from batchstore._arguments import check_iterable, check_type
from batchstore._arrays import Array, convert_ids
from batchstore._call_time import get_call_time_ns
from batchstore._native import CallKind
from batchstore.errors import ArgumentTypeError
from batchstore.optimizer import OptimizerStep
from batchstore.table import NativeRequest, Table


class Lookup(NamedTuple):
    """Like table.get(ids, out). A plain tuple (table, ids) is accepted too."""

    table: Table
    ids: ArrayLike
    out: Array | None = None


@dataclass(frozen=True, eq=False)
class Put:
    """Like table.put(ids, rows)."""

    table: Table
    ids: ArrayLike
    rows: ArrayLike


@dataclass(frozen=True, eq=False)
class Add:
    """Like table.add(ids, deltas)."""

    table: Table
    ids: ArrayLike
    deltas: ArrayLike


@dataclass(frozen=True, eq=False)
class Gradient:
    """One optimizer step per id, repeated ids included. A row and its state change atomically, exactly once.

    `optimizer_state` is table.open_optimizer_state(step.kind), or None for "sgd".
    """

    table: Table
    ids: ArrayLike
    gradients: ArrayLike
    step: OptimizerStep
    optimizer_state: Table | None = None


Write = Put | Add | Gradient


def convert_writes(writes: Iterable[Write]) -> list[NativeRequest]:
    call_time_ns = get_call_time_ns()
    return [_convert_write(write, call_time_ns) for write in check_iterable("writes", writes)]


def _convert_write(write: Write, call_time_ns: int) -> NativeRequest:
    if not isinstance(write, Write):
        raise ArgumentTypeError(f"writes contains a {type(write).__name__}; expected Put, Add or Gradient")
    table, ids = check_type("table", write.table, Table), convert_ids(write.ids)
    if isinstance(write, Put):
        return table._prepare_write(call_time_ns, CallKind.put, ids, "rows", write.rows)
    if isinstance(write, Add):
        return table._prepare_write(call_time_ns, CallKind.add, ids, "deltas", write.deltas)
    step = check_type("step", write.step, OptimizerStep)
    request = table._prepare_write(call_time_ns, CallKind.gradient, ids, "gradients", write.gradients, step)
    if write.optimizer_state is None:
        return request
    state = check_type("optimizer_state", write.optimizer_state, Table)
    return request._replace(optimizer_state=state._get_native_table())
