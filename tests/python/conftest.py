"""These tests use the installed package; `./run test` builds and installs it."""

import importlib.util
import os
import signal
import uuid
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager
from pathlib import Path

import batchstore
import pytest
from support.local_cluster import TOLERANT_TIMING, Cluster, wait_until

# `./run test` names this directory explicitly, in an environment that has torch.
collect_ignore = [] if importlib.util.find_spec("torch") else ["pytorch"]


@pytest.fixture(scope="session")
def local_cluster() -> Iterator[batchstore.LocalCluster]:
    with batchstore.LocalCluster(read_budget=0, arguments=TOLERANT_TIMING) as cluster:
        yield cluster


@pytest.fixture
def client(local_cluster: batchstore.LocalCluster) -> Iterator[batchstore.Client]:
    with local_cluster.connect(cache_bytes=0, timeout=120) as client:
        yield client


@pytest.fixture
def create_table(client: batchstore.Client) -> Callable[..., batchstore.Table]:
    return lambda rows=100, dim=4, **options: client.create_table(uuid.uuid4().hex, rows, dim, **options)


@pytest.fixture
def pause_nodes(
    local_cluster: batchstore.LocalCluster,
) -> Iterator[Callable[[str], AbstractContextManager[None]]]:
    """Returns a context manager inside which all nodes of a role are stopped by SIGSTOP."""
    cluster = Cluster(local_cluster.directory)

    @contextmanager
    def pause_role(role: str) -> Iterator[None]:
        process_ids = [node["pid"] for node in cluster.list_nodes(role=role)]
        try:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGSTOP)
            for process_id in process_ids:
                wait_until_stopped(process_id)
            yield
        finally:
            for process_id in process_ids:
                os.kill(process_id, signal.SIGCONT)

    yield pause_role
    cluster.wait_until_healthy()


def wait_until_stopped(process_id: int) -> None:
    status = Path(f"/proc/{process_id}/status")
    wait_until(lambda: "State:\tT" in status.read_text(), f"process {process_id} is stopped")
