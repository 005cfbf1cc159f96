"""Fixtures that run the batchstore executable and real local clusters.

BATCHSTORE_EXECUTABLE selects another build than build/release/batchstore, such as a sanitizer build.
"""

from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from support.local_cluster import Cluster

ClusterFactory = Callable[..., Cluster]


def provide_cluster_factory(tmp_path_factory: pytest.TempPathFactory) -> Iterator[ClusterFactory]:
    clusters: list[Cluster] = []

    def start_cluster(server_count: int = 8, *options: object, directory: Path | None = None) -> Cluster:
        """Runs `cluster up` with `options`. The default is one simplex7 group and one spare."""
        cluster = Cluster(directory or tmp_path_factory.mktemp("cluster"))
        clusters.append(cluster)
        cluster.create(server_count, *options)
        return cluster

    yield start_cluster
    for cluster in clusters:
        cluster.destroy()


@pytest.fixture
def start_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[ClusterFactory]:
    """Starts clusters that are stopped and deleted after the test."""
    yield from provide_cluster_factory(tmp_path_factory)


@pytest.fixture(scope="module")
def start_module_cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[ClusterFactory]:
    """Starts clusters that are stopped and deleted after the module's last test."""
    yield from provide_cluster_factory(tmp_path_factory)


@pytest.fixture
def cluster(start_cluster: ClusterFactory) -> Cluster:
    """A default cluster for one test, which may inject faults."""
    return start_cluster()


@pytest.fixture(scope="module")
def shared_cluster(start_module_cluster: ClusterFactory) -> Cluster:
    """A default cluster for all tests of a module, which must leave it healthy."""
    return start_module_cluster()
