"""Keeps one rank's load from changing a table that another rank is using.

Invariant: a rank writes only values that every other rank which uses the table is loading or has just loaded.
A load returns only after the ranks that share it have stopped writing. A rank that starts late skips the
loads that another has already replaced, and reads their values from a SkippedLoad.
Each rank publishes its status in the default group's store. A collective would pair with an unrelated one of
a rank that does not load, and could not tell which ranks use the table.
"""

import contextlib
import json
import os
import secrets
import time
import warnings
import weakref
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import asdict, dataclass, field
from typing import Any

import torch
from torch import distributed

from batchstore.errors import UnsupportedOperationError
from batchstore.table import Table
from batchstore.torch._version import count_ranks

_POLL_SECONDS = 0.005
_WARNING_SECONDS = 10
_STORE_ERROR = getattr(distributed, "DistError", RuntimeError)  # The rank that hosts the store has exited.
_LOAD_RULE = (
    "All ranks share the table, so each rank that has used it must load the same values, with no collective "
    "in between. To evaluate other rows on one rank, load them into a deepcopy of the model."
)


@dataclass(frozen=True)
class SkippedLoad:
    """The values of a load, as the table would store them."""

    source: torch.Tensor | Table | None  # A matrix or a snapshot. None is an optimizer state of zeros.
    reference: torch.Tensor | None = None  # The entry, if it refers to a snapshot.

    def get(self, ids: torch.Tensor) -> torch.Tensor:
        """Like Table.get."""
        if isinstance(self.source, Table):
            return self.source.get(ids)
        return torch.zeros(len(ids), 0, device="cpu") if self.source is None else self.source[ids]


@dataclass
class _Status:
    loaded: list[int] = field(default_factory=list)  # The checksums of the loads since the last step.
    pending: int | None = None  # The checksum of the load that waits for other ranks.
    is_writing: bool = False  # The last of `loaded` is in progress.
    conflict_count: int = 0
    is_independent: bool = False  # The rank steps alone, so it expects other trainers' writes.


class _RankStatuses:
    """Those of one process group. A target names the rows or one optimizer state of a table.

    torchrun's store outlives its process groups. A status therefore counts only while the key of its rank
    has the registration under which it was published.
    """

    def __init__(self, default_store: Any) -> None:
        self._store = distributed.PrefixStore("batchstore", default_store)
        self._rank, self._process_id = distributed.get_rank(), os.getpid()
        self._other_ranks = [rank for rank in range(count_ranks()) if rank != self._rank]
        self._registration = {
            "id": secrets.token_hex(8),
            "node": os.environ.get("GROUP_RANK"),
            "restart_count": os.environ.get("TORCHELASTIC_RESTART_COUNT"),  # Each node counts its own.
        }
        self._statuses: dict[str, _Status] = defaultdict(_Status)
        self._used_targets: set[str] = set()
        self.skipped_loads: dict[str, SkippedLoad] = {}  # By target, if that is this rank's last load.
        self._publish_value(f"rank/{self._rank}", self._registration)

    def _publish_value(self, key: str, value: object) -> None:
        with contextlib.suppress(_STORE_ERROR):
            self._store.set(key, json.dumps(value))

    def _fetch_value(self, key: str) -> Any:
        """Returns None for a missing key, for which get() would block."""
        with contextlib.suppress(_STORE_ERROR):
            return json.loads(self._store.compare_set(key, "", "null"))
        return None

    def _publish_status(self, target: str) -> None:
        self._publish_value(f"{self._registration['id']}/{target}", asdict(self._statuses[target]))

    def _fetch_status(self, target: str, rank: int) -> _Status | None:
        """Returns None unless a load of `target` has to wait for `rank`."""
        own, other = self._registration, self._fetch_value(f"rank/{rank}")
        if not other or (other["node"] == own["node"] and other["restart_count"] != own["restart_count"]):
            return None
        fields = self._fetch_value(f"{other['id']}/{target}")
        return status if fields and not (status := _Status(**fields)).is_independent else None

    def is_awaited(self, target: str) -> bool:
        return target in self._used_targets and not self._statuses[target].is_independent

    def record_exit(self) -> None:
        if os.getpid() == self._process_id:
            with contextlib.suppress(_STORE_ERROR):
                self._store.compare_set(f"rank/{self._rank}", json.dumps(self._registration), "null")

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

    @contextlib.contextmanager
    def coordinate_load(self, target: str, checksum: int, description: str) -> Iterator[bool]:
        status = self._statuses[target]
        status.pending = checksum
        self._publish_status(target)
        try:
            is_current = self._wait_for_agreement(target, description)
            status.loaded.append(checksum)
            status.pending, status.is_writing = None, True
            self._publish_status(target)
            self.skipped_loads.pop(target, None)
            yield is_current
        finally:
            status.pending, status.is_writing = None, False
            self._publish_status(target)
        if is_current:
            self._wait_for_writes(target, checksum, description)

    def _wait_for_agreement(self, target: str, description: str) -> bool:
        """Returns False if a rank has finished this load without this rank, and has begun a later one."""
        own, start_time = self._statuses[target], time.monotonic()
        own_loads, has_waited = [*own.loaded, own.pending], True
        while has_waited:  # One rank may have given up its load during the wait for another.
            has_waited = False
            for rank in self._other_ranks:
                obstacle = f"rank {rank} does not load the same values into {description}. {_LOAD_RULE}"
                for other in self._poll_status(target, rank, start_time, obstacle):
                    has_conflict = other.conflict_count > own.conflict_count
                    other_loads = other.loaded + ([] if other.pending is None else [other.pending])
                    if other_loads[: len(own_loads)] == own_loads and other_loads[-1] != own.pending:
                        return False
                    # A rank that is repeating this rank's earlier loads may be about to write one.
                    is_repeating = other.pending is not None and own.loaded[: len(other_loads)] == other_loads
                    last_loads = [] if is_repeating else other.loaded[-1:]
                    if not has_conflict and own.pending in (other.pending, *last_loads):
                        break
                    # Such a rank will proceed without this one.
                    repeated_loads = None, *own.loaded[-1:], *own.loaded[len(other.loaded) :][:1]
                    if has_conflict or (
                        other.conflict_count == own.conflict_count and other.pending not in repeated_loads
                    ):
                        own.conflict_count += 1
                        raise UnsupportedOperationError(
                            f"the ranks load different values into {description}, and wrote none. "
                            f"{_LOAD_RULE}"
                        )
                    has_waited = True
        return True

    def _wait_for_writes(self, target: str, checksum: int, description: str) -> None:
        """A slower rank's write would revert what this rank stores next, or outdate its next snapshot."""
        start_time = time.monotonic()
        for rank in self._other_ranks:
            obstacle = f"rank {rank} has not finished its load into {description}"
            for other in self._poll_status(target, rank, start_time, obstacle):
                if checksum != (other.loaded[-1] if other.is_writing else other.pending):
                    break

    def _poll_status(self, target: str, rank: int, start_time: float, obstacle: str) -> Iterator[_Status]:
        """Ends when `rank` is not awaited, and raises after the store's timeout."""
        timeout_seconds, has_warned = self._store.timeout.total_seconds(), False
        while status := self._fetch_status(target, rank):
            yield status
            elapsed_seconds = time.monotonic() - start_time
            if elapsed_seconds > timeout_seconds:
                raise UnsupportedOperationError(f"timeout after {timeout_seconds:g} s: {obstacle}")
            if elapsed_seconds > _WARNING_SECONDS and not has_warned:
                has_warned = True
                warnings.warn(
                    f"waiting up to {timeout_seconds:g} s: {obstacle}", RuntimeWarning, stacklevel=2
                )
            time.sleep(_POLL_SECONDS)


def _find_default_store() -> Any:
    """destroy_process_group frees this object, whereas a DistributedDataParallel keeps the group alive."""
    return distributed.distributed_c10d._get_default_store() if count_ranks() > 1 else None


_statuses_by_store: weakref.WeakKeyDictionary[Any, _RankStatuses] = weakref.WeakKeyDictionary()
_inherited_stores: list[Any] = []  # A forked child shares their sockets.
os.register_at_fork(after_in_child=lambda: _inherited_stores.append(_find_default_store()))


def _find_statuses() -> _RankStatuses | None:
    if (store := _find_default_store()) is None or store in _inherited_stores:
        return None
    if store not in _statuses_by_store:
        _statuses_by_store[store] = statuses = _RankStatuses(store)
        weakref.finalize(store, statuses.record_exit)
    return _statuses_by_store[store]


def register_rank() -> None:
    """Invalidates the statuses of a killed process that had this rank, for which a load would wait."""
    _find_statuses()


@dataclass(frozen=True)
class LoadBarrier:
    """That of the rows or one optimizer state of a table. It has no effect with fewer than two ranks."""

    target: str
    description: str

    def find_skipped_load(self) -> SkippedLoad | None:
        """Returns this rank's last load, unless the table holds it."""
        statuses = _find_statuses()
        return None if statuses is None else statuses.skipped_loads.get(self.target)

    def record_skipped_load(self, load: SkippedLoad) -> None:
        if statuses := _find_statuses():
            statuses.skipped_loads[self.target] = load

    def check_loaded(self) -> None:
        """Raises if the table does not hold this rank's last load."""
        if self.find_skipped_load():
            raise UnsupportedOperationError(
                f"another rank has replaced the values that this rank loaded into {self.description}; "
                "load the same values on all ranks, and call torch.distributed.barrier() before each load"
            )

    def record_read(self) -> None:
        """From now on, the other ranks' loads wait for this rank."""
        if statuses := _find_statuses():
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

    def coordinate_load(self, compute_checksum: Callable[[], int]) -> contextlib.AbstractContextManager[bool]:
        """Encloses a load. Yields False if the table holds a later load, which this one must not revert."""
        if statuses := _find_statuses():
            return statuses.coordinate_load(self.target, compute_checksum(), self.description)
        return contextlib.nullcontext(True)
