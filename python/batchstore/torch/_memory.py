"""The memory that copies of tables may take in this process."""

import contextlib
import functools
import gc
import os
from pathlib import Path

from batchstore.torch._copies import count_copied_bytes
from batchstore.torch._version import count_ranks

_CGROUP_MEMBERSHIP_FILE, _CGROUP_DIRECTORY = Path("/proc/self/cgroup"), Path("/sys/fs/cgroup")
_LIMIT_FILE_NAMES = {"": "memory.max", "memory": "memory.limit_in_bytes"}  # By controller: cgroup v2 and v1.


@functools.cache
def _read_cgroup_limits() -> tuple[int, ...]:
    """Returns the memory limits of this process's cgroups and of their ancestors."""
    limits = []
    for line in _CGROUP_MEMBERSHIP_FILE.read_text().splitlines() if _CGROUP_MEMBERSHIP_FILE.exists() else ():
        _, controller, name = line.split(":", 2)
        path = Path(name.lstrip("/"))
        for directory in (path, *path.parents) if controller in _LIMIT_FILE_NAMES else ():
            limit_file = _CGROUP_DIRECTORY / controller / directory / _LIMIT_FILE_NAMES[controller]
            with contextlib.suppress(OSError, ValueError):  # It is not mounted, or holds "max".
                limits.append(int(limit_file.read_text()))
    return tuple(limits)


def has_memory_for_copy(byte_count: int) -> bool:
    """Whether `byte_count` and the existing copies take at most half of this rank's share of the memory."""
    memory_bytes = min([os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE"), *_read_cgroup_limits()])
    limit = memory_bytes // 2 // max(1, int(os.environ.get("LOCAL_WORLD_SIZE", count_ranks())))
    if byte_count <= limit < byte_count + count_copied_bytes():
        gc.collect()
    return byte_count + count_copied_bytes() <= limit
