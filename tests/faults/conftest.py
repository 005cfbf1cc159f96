from collections.abc import Iterator

import pytest
from fault_run import FaultRun


@pytest.fixture
def new_run(tmp_path_factory: pytest.TempPathFactory) -> Iterator[FaultRun]:
    """A run whose cluster the test starts. Its logs and history remain after the test."""
    run = FaultRun(tmp_path_factory.mktemp("cluster"))
    yield run
    run.destroy()


@pytest.fixture
def run(new_run: FaultRun) -> FaultRun:
    """The scale's default cluster, under recorded load."""
    new_run.start_cluster()
    new_run.start_recorder()
    return new_run


@pytest.fixture
def small_run(new_run: FaultRun) -> FaultRun:
    """Seven servers with no spare, at either scale, under recorded load. All traffic is encrypted."""
    new_run.cluster.bench_row_count = 500
    new_run.start_cluster("--encrypt", server_count=7, code="simplex7")
    new_run.start_recorder()
    return new_run
