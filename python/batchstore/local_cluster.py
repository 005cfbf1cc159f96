"""A cluster on this machine, for notebooks and tests."""

import fcntl
import os
import shutil
import tempfile
import weakref
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any

from batchstore._arguments import PathLike, convert_path
from batchstore._command import describe_failure, run_executable
from batchstore.client import Client, connect
from batchstore.errors import LocalClusterError


def _run_cluster_command(command: str, directory: Path, *arguments: str) -> None:
    process = run_executable("cluster", command, "--dir", directory, *arguments)
    if process.returncode != 0:
        raise LocalClusterError(describe_failure(process))


def _format_flags(options: Mapping[str, object]) -> list[str]:
    return [f"--{name}={value}" for name, value in options.items() if value is not None]


def _stop_cluster(directory: Path, is_temporary: bool, owner_process_id: int) -> None:
    if os.getpid() != owner_process_id:  # A forked child inherits the finalizer.
        return
    if (directory / "cluster.toml").exists():
        _run_cluster_command("down", directory)
    if is_temporary:
        with (directory / "watchdog.lock").open("a") as lock_file:
            shutil.rmtree(directory)
            fcntl.flock(lock_file, fcntl.LOCK_EX)  # Waits for the watchdog to notice the deletion and exit.


class LocalCluster:
    """Starts etcd, coordinators and servers on free loopback ports, like `batchstore cluster up`.

    The cluster runs until stop(), the end of the `with` block or the interpreter's exit. Without
    `directory`, it also stops if this process is killed, and its data is deleted. `servers` and `code`
    make the pool "default". `pools` maps the names of further pools to (servers, code), or to (servers, code,
    read_budget). `arguments` are further options of `cluster up`.
    """

    def __init__(
        self,
        servers: int | None = 8,
        *,
        code: str | None = None,
        read_budget: int | None = None,
        pools: Mapping[str, tuple[int, str] | tuple[int, str, int]] | None = None,
        directory: PathLike | None = None,
        arguments: Sequence[str] = (),
    ) -> None:
        is_temporary = directory is None
        self.directory = convert_path(
            "directory", tempfile.mkdtemp(prefix="batchstore-") if is_temporary else directory
        )
        self.cluster_file = self.directory / "cluster.toml"
        options = {"servers": servers, "code": code, "read-budget": read_budget}
        if is_temporary:
            options["owner-pid"] = os.getpid()
        flags = _format_flags(options)
        flags += [f"--pool={name}={':'.join(map(str, fields))}" for name, fields in (pools or {}).items()]
        is_new = not self.cluster_file.exists()
        try:
            _run_cluster_command("up", self.directory, *flags, *arguments)
        except BaseException:
            if is_new:  # Otherwise the nodes may belong to a cluster that was already running.
                _stop_cluster(self.directory, is_temporary, os.getpid())
            raise
        # Tied to the class, not to self: `LocalCluster().connect()` must not stop the cluster.
        self._finalizer = weakref.finalize(
            LocalCluster, _stop_cluster, self.directory, is_temporary, os.getpid()
        )

    def __enter__(self) -> "LocalCluster":
        return self

    def __exit__(self, *exception: object) -> None:
        self.stop()

    def connect(self, **options: Any) -> Client:
        """Takes the options of batchstore.connect."""
        return connect(self.cluster_file, **options)

    def expand(self, servers: int, *, pool: str | None = None, code: str | None = None) -> None:
        """Grows `pool` to `servers` servers, like `batchstore cluster expand`. With `code`, it may be new."""
        flags = _format_flags({"servers": servers, "pool": pool, "code": code})
        _run_cluster_command("expand", self.directory, *flags)

    def set_read_budget(self, read_budget: int, *, pool: str | None = None) -> None:
        """Changes the symbols per second and server of a pool while it serves. 0 means no limit."""
        _run_cluster_command(
            "set-read-budget", self.directory, str(read_budget), *_format_flags({"pool": pool})
        )

    def stop(self) -> None:
        self._finalizer()
