"""Delays a write of a table that several ranks share until the other ranks are ready for it."""

import gc
import json
import math
import secrets
import time
import warnings
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable
from datetime import timedelta
from typing import Any, NamedTuple

import torch

from batchstore.errors import UnsupportedOperationError

_POLL_SECONDS = 0.005
_COLLECTION_SECONDS = 0.5
_WARNING_SECONDS = 10
_SESSION_KEY = "batchstore/write_session"
_WRITE_RULE = (
    "All ranks share the table, so each must load the same values, without a collective in between. To load "
    "on rank 0 alone, do so while no DistributedDataParallel holds the table, "
    "or into a deepcopy of the model."
)


class RankWrite(NamedTuple):
    target: str
    checksum: int
    description: str  # Of the target, for errors.


def wait_until(is_ready: Callable[[], bool], timeout: timedelta, obstacle: str) -> None:
    """Like a collective, it fails after the process group's `timeout`."""
    start_time, timeout_seconds, has_warned = time.monotonic(), timeout.total_seconds(), False
    while not is_ready():
        elapsed_seconds = time.monotonic() - start_time
        if elapsed_seconds > timeout_seconds:
            raise UnsupportedOperationError(f"timeout after {timeout_seconds:g} s: {obstacle}")
        if elapsed_seconds > _WARNING_SECONDS and not has_warned:
            has_warned = True
            warnings.warn(f"waiting up to {timeout_seconds:g} s: {obstacle}", RuntimeWarning, stacklevel=2)
        time.sleep(_POLL_SECONDS)


def compute_write_checksum(tensors: Iterable[torch.Tensor]) -> int:
    checksum = 0
    for tensor in tensors:
        copy = tensor.to("cpu", copy=True, memory_format=torch.contiguous_format)
        checksum = zlib.crc32(copy.view(torch.uint8).numpy(), checksum)
    return checksum


class WriteBarrier:
    """Pairs the n-th write of each rank of one process group. All ranks create it before the same collective.

    It uses the group's store, because a collective would pair with an unrelated one of a rank that does not
    write. The targets of paired writes may differ: torch.distributed.checkpoint orders them per rank.
    """

    def __init__(self, group: Any, store: Any, timeout: timedelta | None = None) -> None:
        """The default `timeout` is that of `store`, which is the default group's."""
        self._timeout = timeout
        self._rank, self._rank_count = group.rank(), group.size()
        self.join_count = self._step_count = 0
        self._write_count = 0  # Since the last join or step.
        if self._rank == 0:  # The store outlives a restart of the ranks.
            store.set(_SESSION_KEY, secrets.token_hex(8))

    def _list_keys(self, store: Any, event: str) -> list[str]:
        prefix = f"batchstore/{store.get(_SESSION_KEY).decode()}/{self.join_count}/{event}"
        return [f"{prefix}/{rank}" for rank in range(self._rank_count)]

    def record_join(self, store: Any) -> None:
        """This rank adopts the rows of rank 0, whose writes therefore need not wait for it."""
        if self.join_count:
            store.set(self._list_keys(store, "join")[self._rank], "1")
        self.join_count, self._step_count, self._write_count = self.join_count + 1, 0, 0

    def record_step(self) -> None:
        """All ranks call it after the same collective, which realigns their counts of writes."""
        self._step_count, self._write_count = self._step_count + 1, 0

    def disable_pairing(self, store: Any) -> None:
        """The ranks' counts of writes may differ from now on, so none waits until the next step or join."""
        store.set(self._get_unpaired_key(store), "1")

    def _get_unpaired_key(self, store: Any) -> str:
        return self._list_keys(store, f"unpaired{self._step_count}")[0]

    def wait_for_ranks(self, store: Any, write: RankWrite, is_synchronous: Callable[[], bool]) -> None:
        """Raises unless all ranks start a write, and those with equal targets have equal checksums.

        A rank whose synchronous training has ended may write alone.
        """
        if not is_synchronous():
            self.disable_pairing(store)
            return
        keys = self._list_keys(store, f"write{self._step_count}/{self._write_count}")
        join_keys, unpaired_key = self._list_keys(store, "join"), self._get_unpaired_key(store)
        collection_time = time.monotonic() + _COLLECTION_SECONDS

        def have_all_arrived() -> bool:
            nonlocal collection_time
            if time.monotonic() > collection_time:
                gc.collect()  # Frees an unreachable DistributedDataParallel.
                collection_time = math.inf
            if not is_synchronous():
                self.disable_pairing(store)
            if store.check(keys) or store.check([unpaired_key]):
                return True
            return self._rank == 0 and all(
                store.check([key]) or store.check([join_key])
                for key, join_key in zip(keys, join_keys, strict=True)
            )

        store.set(keys[self._rank], json.dumps([write.target, write.checksum]))
        try:
            wait_until(
                have_all_arrived,
                self._timeout or store.timeout,
                f"only some ranks write {write.description}. {_WRITE_RULE}",
            )
        except UnsupportedOperationError:
            store.delete_key(keys[self._rank])  # A late rank must not write alone.
            raise
        self._write_count += 1
        checksums: dict[str, set[int]] = defaultdict(set)
        for target, checksum in (json.loads(store.get(key)) for key in keys if store.check([key])):
            checksums[target].add(checksum)
        if any(len(each) > 1 for each in checksums.values()) and not store.check([unpaired_key]):
            raise UnsupportedOperationError(
                f"the ranks have different values for {write.description}, and wrote none. {_WRITE_RULE}"
            )
