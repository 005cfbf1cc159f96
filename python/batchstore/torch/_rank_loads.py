"""Keeps one rank's load from changing a table that another rank is using.

Invariant: a rank writes only values that every other rank which uses the table is loading or has just loaded.
Each rank publishes its status in the default group's store. A collective would pair with an unrelated one of
a rank that does not load, and could not tell which ranks use the table.
"""

import contextlib
import json
import os
import time
import warnings
import weakref
from collections import defaultdict
from collections.abc import Callable
from dataclasses import asdict, dataclass, field
from typing import Any

from torch import distributed

from batchstore.errors import UnsupportedOperationError
from batchstore.torch._version import count_ranks

_POLL_SECONDS = 0.005
_WARNING_SECONDS = 10
_STORE_ERROR = getattr(distributed, "DistError", RuntimeError)  # The rank that hosts the store has exited.
_LOAD_RULE = (
    "All ranks share the table, so each rank that has used it must load the same values, with no collective "
    "in between. To evaluate other rows on one rank, load them into a deepcopy of the model."
)


@dataclass
class _Status:
    loaded: list[int] = field(default_factory=list)  # The checksums of the loads since the last step.
    pending: int | None = None  # The checksum of the load that waits for other ranks.
    conflict_count: int = 0
    is_independent: bool = False  # The rank steps alone, so it expects other trainers' writes.


class _RankStatuses:
    """Those of one process group. A target names the rows or one optimizer state of a table."""

    def __init__(self) -> None:
        self._store = distributed.distributed_c10d._get_default_store()
        # torchrun's store outlives a restart of the ranks.
        self._prefix = f"batchstore/{os.environ.get('TORCHELASTIC_RESTART_COUNT', 0)}"
        self._rank, self._rank_count, self.process_id = distributed.get_rank(), count_ranks(), os.getpid()
        self._statuses: dict[str, _Status] = defaultdict(_Status)
        self._published_values: dict[str, str] = {}
        self._used_targets: set[str] = set()
        self.overwritten_targets: set[str] = set()  # Another rank has stored a later load than this one's.
        self._publish_value("exited", False)

    def _publish_value(self, name: str, value: object) -> None:
        if self._published_values.get(name) != (text := json.dumps(value)):
            self._published_values[name] = text
            with contextlib.suppress(_STORE_ERROR):
                self._store.set(f"{self._prefix}/{name}/{self._rank}", text)

    def _fetch_value(self, name: str, rank: int) -> Any:
        """Returns None for a missing key, for which get() would block."""
        with contextlib.suppress(_STORE_ERROR):
            return json.loads(self._store.compare_set(f"{self._prefix}/{name}/{rank}", "", "null"))
        return None

    def _publish_status(self, target: str) -> None:
        self._publish_value(target, asdict(self._statuses[target]))

    def is_awaited(self, target: str) -> bool:
        return target in self._used_targets and not self._statuses[target].is_independent

    def record_exit(self) -> None:
        if os.getpid() == self.process_id:
            self._publish_value("exited", True)

    def record_read(self, target: str) -> None:
        if target not in self._used_targets:
            self._used_targets.add(target)
            self._publish_status(target)

    def record_step(self, target: str, is_independent: bool) -> None:
        status = self._statuses[target]
        if status.loaded or status.is_independent != is_independent or target not in self._used_targets:
            status.loaded, status.is_independent = [], is_independent
            self._used_targets.add(target)
            self._publish_status(target)

    def wait_for_ranks(self, target: str, checksum: int, description: str) -> bool:
        status = self._statuses[target]
        status.pending = checksum
        self._publish_status(target)
        try:
            other_ranks = [rank for rank in range(self._rank_count) if rank != self._rank]
            is_current = all(self._wait_for_rank(target, rank, description) for rank in other_ranks)
            status.loaded.append(checksum)
        finally:
            status.pending = None
            self._publish_status(target)
        (self.overwritten_targets.discard if is_current else self.overwritten_targets.add)(target)
        return is_current

    def _wait_for_rank(self, target: str, rank: int, description: str) -> bool:
        """Returns False if `rank` has finished this load and a later one before this rank used the table."""
        own, start_time, has_warned = self._statuses[target], time.monotonic(), False
        own_loads, timeout_seconds = [*own.loaded, own.pending], self._store.timeout.total_seconds()
        while (fields := self._fetch_value(target, rank)) and not (other := _Status(**fields)).is_independent:
            has_conflict = other.conflict_count > own.conflict_count
            if not has_conflict and own.pending in (other.pending, *other.loaded[-1:]):
                return True
            if target not in self._used_targets and other.loaded[: len(own_loads)] == own_loads:
                return False
            # A rank that is repeating this rank's earlier loads will proceed without it.
            has_conflict |= other.conflict_count == own.conflict_count and other.pending not in (
                None,
                *own.loaded[-1:],
                *own.loaded[len(other.loaded) :][:1],
            )
            if has_conflict:
                own.conflict_count += 1
                raise UnsupportedOperationError(
                    f"the ranks load different values into {description}, and wrote none. {_LOAD_RULE}"
                )
            if self._fetch_value("exited", rank):
                break
            elapsed_seconds = time.monotonic() - start_time
            obstacle = f"rank {rank} does not load the same values into {description}. {_LOAD_RULE}"
            if elapsed_seconds > timeout_seconds:
                raise UnsupportedOperationError(f"timeout after {timeout_seconds:g} s: {obstacle}")
            if elapsed_seconds > _WARNING_SECONDS and not has_warned:
                has_warned = True
                warnings.warn(
                    f"waiting up to {timeout_seconds:g} s: {obstacle}", RuntimeWarning, stacklevel=2
                )
            time.sleep(_POLL_SECONDS)
        return True


_statuses_by_group: weakref.WeakKeyDictionary[Any, _RankStatuses] = weakref.WeakKeyDictionary()
_inherited_groups: list[Any] = []  # A forked child shares the socket of their store.
os.register_at_fork(
    after_in_child=lambda: _inherited_groups.append(count_ranks() and distributed.group.WORLD)
)


def _find_statuses() -> _RankStatuses | None:
    if count_ranks() < 2 or (group := distributed.group.WORLD) in _inherited_groups:
        return None
    if group not in _statuses_by_group:
        _statuses_by_group[group] = statuses = _RankStatuses()
        weakref.finalize(group, statuses.record_exit)
    return _statuses_by_group[group]


@dataclass(frozen=True)
class LoadBarrier:
    """That of the rows or one optimizer state of a table. It has no effect with fewer than two ranks."""

    target: str
    description: str

    def check_loaded(self) -> None:
        """Raises if the table does not hold this rank's last load."""
        if (statuses := _find_statuses()) and self.target in statuses.overwritten_targets:
            raise UnsupportedOperationError(
                f"another rank has replaced the values that this rank loaded into {self.description}; "
                "call torch.distributed.barrier() on all ranks before each load"
            )

    def record_read(self) -> None:
        """From now on, the other ranks' loads wait for this rank."""
        if statuses := _find_statuses():
            self.check_loaded()
            statuses.record_read(self.target)

    def record_step(self, is_independent: bool) -> None:
        """Unless `is_independent`, all ranks call it between the same two collectives."""
        if statuses := _find_statuses():
            statuses.record_step(self.target, is_independent)

    def record_join(self) -> None:
        """Like a step of all ranks, after which each expects the stored values."""
        self.check_loaded()
        self.record_step(is_independent=False)

    def is_used(self) -> bool:
        """Whether the other ranks' loads wait for this rank."""
        statuses = _find_statuses()
        return statuses is not None and statuses.is_awaited(self.target)

    def wait_for_ranks(self, compute_checksum: Callable[[], int]) -> bool:
        """Precedes a load. Returns False if the table holds a later load, which this one must not revert."""
        statuses = _find_statuses()
        return statuses is None or statuses.wait_for_ranks(self.target, compute_checksum(), self.description)
