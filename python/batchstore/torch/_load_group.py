"""A load is a collective of a declared process group.

Invariant: a rank writes only while all ranks of the group are inside a load of the same values, or
wait for the first rank's state in join_loads.
The ranks meet in the default group's store. A collective of torch would pair with an unrelated one of a rank
that does not load, and would need the device of its backend.
"""

import contextlib
import contextvars
import json
import os
import secrets
import time
import warnings
import zlib
from collections.abc import Callable, Iterator
from typing import Any

from torch import distributed

from batchstore.errors import OutcomeUnknownError, UnsupportedOperationError
from batchstore.torch._options import check_process_group
from batchstore.torch._version import count_ranks

_MIN_POLL_SECONDS, _MAX_POLL_SECONDS = 0.001, 0.1
_WARNING_SECONDS = 10
_JOINED = "joined "  # With its rank, the vote of a rank in join_loads.
_WRITTEN, _FAILED = "written", "failed"  # The votes that end a load.
_LOAD_RULE = (
    "The ranks share the table, so all must load the same values in the same order. "
    "If only some use it, declare them with batchstore.torch.declare_load_group."
)

_declared_group: contextvars.ContextVar[Any] = contextvars.ContextVar("load_group", default=None)
_inherited_stores: list[Any] = []  # A forked child shares their sockets.


def _find_default_store() -> Any:
    return distributed.distributed_c10d._get_default_store() if count_ranks() > 1 else None


os.register_at_fork(after_in_child=lambda: _inherited_stores.append(_find_default_store()))


@contextlib.contextmanager
def declare_load_group(process_group: Any) -> Iterator[None]:
    """Makes this thread's loads collectives of `process_group` instead of the default group.

    With False, this rank loads alone. Like Table.put, such a load does not wait for other readers or writers.
    """
    token = _declared_group.set(check_process_group(process_group))
    try:
        yield
    finally:
        _declared_group.reset(token)


class _Rendezvous:
    """Gathers one value of each rank at the first, which sends the result to the others.

    Each message repeats a random id of its receiver's call. So no rank depends on a count of earlier calls,
    which a timeout would desynchronize, or on the keys that torchrun's store keeps from killed ranks.
    """

    def __init__(self, default_store: Any, ranks: list[int], obstacle: str, warns: bool = True) -> None:
        self._store = distributed.PrefixStore(f"batchstore/{zlib.crc32(repr(ranks).encode())}", default_store)
        self._ranks, self._obstacle = ranks, obstacle
        self._call_id, self._start_time = secrets.token_hex(8), time.monotonic()
        self._timeout_seconds, self._warns = self._store.timeout.total_seconds(), warns

    def _publish_message(self, key: str, message: object) -> None:
        self._store.set(key, json.dumps(message))

    def _fetch_message(self, key: str) -> Any:
        """Returns None for a missing key, for which get() would block."""
        return json.loads(self._store.compare_set(key, "", "null"))

    def _claim_vote(self, rank: int, vote: object, claimant: str) -> bool:
        """Either the first rank counts a vote or its sender withdraws it, never both."""
        marker = json.dumps([claimant])
        return bool(self._store.compare_set(f"vote/{rank}", json.dumps(vote), marker) == marker.encode())

    def _wait_for_poll(self, rank: int) -> None:
        """Raises after the store's timeout."""
        elapsed_seconds, obstacle = time.monotonic() - self._start_time, f"rank {rank} {self._obstacle}"
        if elapsed_seconds > self._timeout_seconds:
            raise UnsupportedOperationError(f"timeout after {self._timeout_seconds:g} s: {obstacle}")
        if elapsed_seconds > _WARNING_SECONDS and self._warns:
            self._warns = False
            warnings.warn(f"waiting up to {self._timeout_seconds:g} s: {obstacle}", RuntimeWarning, 2)
        time.sleep(min(_MIN_POLL_SECONDS + elapsed_seconds / 10, _MAX_POLL_SECONDS))

    def _collect_votes(self, value: str) -> list[str]:
        values, call_ids = {value}, {}
        result: list[str] | str = f"rank {self._ranks[0]} was interrupted"
        self._publish_message("round", self._call_id)
        try:
            for rank in self._ranks[1:]:
                while not (
                    (vote := self._fetch_message(f"vote/{rank}"))
                    and vote[0] == self._call_id
                    and self._claim_vote(rank, vote, "counted")
                ):
                    self._wait_for_poll(rank)
                call_ids[rank] = vote[1]
                values.add(vote[2])
            result = sorted(values)
        except UnsupportedOperationError as error:
            result = str(error)
            raise
        finally:
            self._publish_message("round", None)
            for rank, call_id in call_ids.items():
                self._publish_message(f"result/{rank}", [call_id, result])
        self._start_time = time.monotonic()
        with contextlib.suppress(UnsupportedOperationError):  # The result holds even for a slow rank.
            for rank in call_ids:  # This process may host the store, and exit next.
                while self._fetch_message(f"result/{rank}"):
                    self._wait_for_poll(rank)
        return sorted(values)

    def _send_vote(self, value: str) -> list[str]:
        rank, vote, is_counted = distributed.get_rank(), None, False
        while True:
            round_id = self._fetch_message("round")  # Read first, since a result precedes the next round.
            if (result := self._fetch_message(f"result/{rank}")) and result[0] == self._call_id:
                break
            if round_id and (vote is None or vote[0] != round_id):
                self._publish_message(f"vote/{rank}", vote := [round_id, self._call_id, value])
            try:
                self._wait_for_poll(self._ranks[0])
            except UnsupportedOperationError:
                if vote is None or self._claim_vote(rank, vote, "withdrawn") or is_counted:
                    raise
                # The others may write, so this waits well beyond the first rank's own timeout.
                self._timeout_seconds, is_counted = 3 * self._timeout_seconds, True
        self._publish_message(f"result/{rank}", None)
        if isinstance(result[1], str):
            raise UnsupportedOperationError(result[1])
        return list(result[1])

    def gather_values(self, value: str) -> list[str]:
        """Returns the distinct values of the ranks, once all have called it."""
        is_first = distributed.get_rank() == self._ranks[0]
        return self._collect_votes(value) if is_first else self._send_vote(value)


def _list_load_ranks() -> list[int]:
    if (group := _declared_group.get()) is False or count_ranks() < 2:
        return []
    if _find_default_store() in _inherited_stores:
        raise UnsupportedOperationError(f"a forked child of a rank cannot take part in a load. {_LOAD_RULE}")
    return sorted(distributed.get_process_group_ranks(group)) if group else list(range(count_ranks()))


def run_load(
    target: str, describe_values: Callable[[], str], write_share: Callable[[int, int], None], is_needed: bool
) -> bool:
    """Calls write_share(share_index, share_count) on each rank, and returns when all have finished.

    `target` names the rows in errors. Returns False, without writing, if `is_needed` is False on all ranks.
    """
    if len(ranks := _list_load_ranks()) < 2:
        if is_needed:
            write_share(0, 1)
        return is_needed
    store, obstacle = _find_default_store(), f"does not load the same values into {target}. {_LOAD_RULE}"
    own_vote, votes = ("needed " if is_needed else "optional ") + describe_values(), [_FAILED]
    while _WRITTEN in votes or _FAILED in votes:  # A slow rank was still in a load that has timed out.
        votes = _Rendezvous(store, ranks, obstacle).gather_values(own_vote)
    joined_votes = {vote for vote in votes if vote.startswith(_JOINED)}
    writers = [rank for rank in ranks if f"{_JOINED}{rank}" not in joined_votes]
    votes = [vote for vote in votes if vote not in joined_votes]
    if all(vote.startswith("optional ") for vote in votes):
        return False
    if writers[0] != ranks[0]:
        raise UnsupportedOperationError(
            f"rank {ranks[0]} does not load {target}, so none wrote them: "
            f"replicas would get those of rank {ranks[0]}. {_LOAD_RULE}"
        )
    if len({vote.partition(" ")[2] for vote in votes}) > 1:
        raise UnsupportedOperationError(
            f"the ranks load different values, so none wrote {target}. {_LOAD_RULE}"
        )
    try:
        write_share(writers.index(distributed.get_rank()), len(writers))
    except BaseException:
        with contextlib.suppress(OutcomeUnknownError):
            _finish_load(store, ranks, target, _FAILED, joined_votes)
        raise
    _finish_load(store, ranks, target, _WRITTEN, joined_votes)
    return True


def _finish_load(store: Any, ranks: list[int], target: str, outcome: str, joined_votes: set[str]) -> None:
    """Raises OutcomeUnknownError unless all ranks have written their shares."""
    consequence = f"{target} may be partly written, so repeat the load"
    try:
        votes = _Rendezvous(store, ranks, f"has not finished its load into {target}").gather_values(outcome)
    except RuntimeError as error:  # A timeout, or the exit of the process that hosts the store.
        raise OutcomeUnknownError(f"{error}; {consequence}") from error
    if set(votes) - joined_votes != {_WRITTEN}:
        raise OutcomeUnknownError(f"another rank failed to load its share; {consequence}")


def join_loads(process_group: Any) -> None:
    """Precedes a broadcast of the first rank's state. Lets that rank load until all ranks have called it."""
    ranks = sorted(distributed.get_process_group_ranks(process_group or distributed.group.WORLD))
    obstacle, has_load = "neither loads nor broadcasts the state of its module", len(ranks) > 1
    while has_load:
        rendezvous = _Rendezvous(_find_default_store(), ranks, obstacle, warns=False)
        votes = rendezvous.gather_values(f"{_JOINED}{distributed.get_rank()}")
        has_load = not all(vote.startswith(_JOINED) for vote in votes)
