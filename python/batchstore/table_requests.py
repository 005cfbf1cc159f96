"""One table's share of a call on several tables."""

from collections.abc import Iterable
from dataclasses import dataclass
from typing import NamedTuple

from numpy.typing import ArrayLike

from batchstore._arguments import check_iterable, check_type
from batchstore._arrays import Array, convert_ids
from batchstore._native import CallKind
from batchstore.errors import ArgumentTypeError
from batchstore.optimizer import OptimizerStep
from batchstore.table import NativeRequest, Table


class Lookup(NamedTuple):
    """Like table.get(ids, out). A plain tuple (table, ids) is accepted too.

    uses_cache=False saves the cache's CPU time for rows that are about to be written.
    """

    table: Table
    ids: ArrayLike
    out: Array | None = None
    uses_cache: bool = True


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


@dataclass(frozen=True, eq=False)
class Delete:
    """Like table.delete(ids)."""

    table: Table
    ids: ArrayLike


Write = Put | Add | Gradient | Delete


def convert_writes(writes: Iterable[Write]) -> list[NativeRequest]:
    pinned_writes = [(write, _get_table(write).incarnation) for write in check_iterable("writes", writes)]
    return [_convert_write(write, incarnation) for write, incarnation in pinned_writes]


def _get_table(write: Write) -> Table:
    if not isinstance(write, Write):
        raise ArgumentTypeError(
            f"writes contains a {type(write).__name__}; expected Put, Add, Gradient or Delete"
        )
    return check_type("table", write.table, Table)


def _convert_write(write: Write, incarnation: int) -> NativeRequest:
    table, ids = write.table, convert_ids(write.ids, write.table.is_keyed)
    if isinstance(write, Delete):
        return table._prepare_deletion(incarnation, ids)
    if isinstance(write, Put):
        return table._prepare_write(incarnation, CallKind.put, ids, "rows", write.rows)
    if isinstance(write, Add):
        return table._prepare_write(incarnation, CallKind.add, ids, "deltas", write.deltas)
    step = check_type("step", write.step, OptimizerStep)
    request = table._prepare_write(incarnation, CallKind.gradient, ids, "gradients", write.gradients, step)
    if write.optimizer_state is None:
        return request
    state = check_type("optimizer_state", write.optimizer_state, Table)
    return request._replace(optimizer_state=state._get_native_table())
