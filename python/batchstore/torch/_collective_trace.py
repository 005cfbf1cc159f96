"""Checks in torch's flight recorder that the collectives before a write have really been a barrier."""

import os
import pickle
import zlib
from typing import Any

import torch
from torch import distributed

from batchstore.torch._write_barrier import wait_until

_HAS_FLIGHT_RECORDER = hasattr(getattr(torch._C, "_distributed_c10d", None), "_dump_fr_trace")
# Some ranks can finish these before others have started them.
_ROOTED_COLLECTIVES = frozenset({"gloo:broadcast", "gloo:gather", "gloo:reduce", "gloo:scatter"})
_GLOO_ADDRESS_KEY = "cpu//0/0"  # In the default group's store. Its value has the port of rank 0.

_inherited_groups: list[Any] = []  # A forked child shares the socket of their store.
if _HAS_FLIGHT_RECORDER:
    os.register_at_fork(after_in_child=lambda: _inherited_groups.append(distributed.group.WORLD))


def _list_collectives(only_active: bool) -> list[dict[str, Any]]:
    """Returns the latest ones of Gloo, oldest first."""
    trace = torch._C._distributed_c10d._dump_fr_trace(includeStackTraces=False, onlyActive=only_active)
    return list(pickle.loads(trace).get("entries", ()))


def _identify_last_collective(entries: list[dict[str, Any]]) -> str:
    """Considers the groups of all ranks. Their sequence numbers, unlike this id, differ between ranks."""
    names = {
        name
        for group, name in distributed.distributed_c10d._world.pg_names.items()
        if group.size() == distributed.get_world_size()
    }
    for entry in reversed(entries):
        if (name := entry["process_group"][0]) in names:
            return f"{name}/{entry['collective_seq_id']}"
    return "none"


def _identify_run(store: Any) -> int:
    """The store outlives a restart of the ranks, after which the ids of the collectives repeat."""
    return zlib.crc32(store.get(_GLOO_ADDRESS_KEY)) if store.check([_GLOO_ADDRESS_KEY]) else 0


def _announce_write(store: Any, entries: list[dict[str, Any]]) -> list[str]:
    """Returns the key of each rank's write that pairs with this rank's first one since its last collective.

    Writes are counted from the last collective of all ranks, which that of a subgroup may have followed.
    """
    prefix = f"batchstore/writers/{_identify_run(store)}/{_identify_last_collective(entries)}"
    own_prefix = f"{prefix}/{distributed.get_rank()}"
    write_count = store.add(f"{own_prefix}/count", 1)
    store.set(f"{own_prefix}/{write_count}", "1")
    first_count = int(
        store.compare_set(f"{own_prefix}/first/{entries[-1]['record_id']}", "", str(write_count))
    )
    return [f"{prefix}/{rank}/{first_count}" for rank in range(distributed.get_world_size())]


def wait_for_readers(table_name: str, collective_count: int, read_time_ns: int) -> None:
    """Precedes a write. `collective_count` is that since this rank's last read, or 0 if it has not read.

    If none of those collectives was a barrier, the write waits until all ranks have started one.
    """
    world = distributed.group.WORLD
    if not _HAS_FLIGHT_RECORDER or world in _inherited_groups:
        return
    if not all(backend.endswith(":gloo") for backend in distributed.get_backend_config().split(",")):
        return
    store = distributed.distributed_c10d._get_default_store()
    entries = _list_collectives(False)
    are_rooted = [entry["profiling_name"] in _ROOTED_COLLECTIVES for entry in entries]
    if entries:  # Even if its own last collective is a barrier, that of another subgroup may be none.
        try:
            keys = _announce_write(store, entries)
        except distributed.DistNetworkError:  # The store's rank has exited.
            return
        # monitored_barrier is counted, but not recorded.
        recorded_count = sum(entry["time_created_ns"] >= read_time_ns for entry in entries)
        if 0 < collective_count <= recorded_count and all(are_rooted[-collective_count:]):
            wait_until(
                lambda: store.check(keys),
                store.timeout,
                f"other ranks may still be reading table {table_name!r}, because broadcast, gather, reduce "
                "and scatter are no barriers; call torch.distributed.barrier() on all ranks before the write",
            )
    if collective_count:
        wait_until(
            lambda: all(entry["retired"] for entry in _list_collectives(True)),
            store.timeout,
            f"a collective before a write of table {table_name!r} is unfinished",
        )
