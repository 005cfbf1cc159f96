"""Which handles can write after a restore."""

import multiprocessing
import pickle

import numpy as np
import pytest
from batchstore import Add, Gradient, OptimizerStep, Put, StaleHandleError

pytestmark = pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")

ONES = np.ones((1, 4), np.float32)
ADAGRAD_STEP = OptimizerStep("adagrad", learning_rate=1)


def run_queued_write(table, state):
    table.client.enqueue_writes([Add(table, [0], ONES)])
    table.client.flush()


WRITES = {
    "put": lambda table, state: table.put([0], ONES),
    "add": lambda table, state: table.add([0], ONES),
    "stochastic_add": lambda table, state: table.add([0], ONES, stochastic_rounding=True),
    "compare_and_set": lambda table, state: table.compare_and_set(0, 0, ONES[0]),
    "write_many": lambda table, state: table.client.write_many([Put(table, [0], ONES)]),
    "step": lambda table, state: table.client.write_many([Gradient(table, [0], ONES, ADAGRAD_STEP, state)]),
    "state_put": lambda table, state: state.put([0], ONES),
    "queued": run_queued_write,
}
REMEDIES = {
    "refresh_info": lambda table, state: table.refresh_info(),
    "refresh_info_of_state": lambda table, state: state.refresh_info(),
    "accept_restores": lambda table, state: table.client.accept_restores(),
    "restore": lambda table, state: table.restore_snapshot(f"{table.name}-saved"),
}


@pytest.fixture
def table(create_table):
    table = create_table()
    table.open_optimizer_state("adagrad")
    table.create_snapshot(f"{table.name}-saved")
    return table


@pytest.fixture
def other_client(local_cluster):
    with local_cluster.connect(timeout=120) as client:
        yield client


def restore_table(table):
    table.restore_snapshot(f"{table.name}-saved")


def is_written(table):
    return any(each.get_versioned(0).written for each in (table, table.open_optimizer_state("adagrad")))


def is_stale(table):
    try:
        table.put([1], ONES)
    except StaleHandleError:
        return True
    return False


@pytest.mark.parametrize("write", WRITES)
@pytest.mark.parametrize("remedy", REMEDIES)
def test_the_writes_of_another_client_fail_until_it_accepts_the_restore(table, other_client, write, remedy):
    handle = other_client.open_table(table.name)
    state = handle.open_optimizer_state("adagrad")
    restore_table(table)
    for _ in range(2):
        with pytest.raises(
            StaleHandleError, match=rf"'{table.name}'.*restored.*refresh_info.*accept_restores"
        ):
            WRITES[write](handle, state)
    assert not is_written(table)
    REMEDIES[remedy](handle, state)
    WRITES[write](handle, state)
    assert is_written(table)


@pytest.mark.parametrize("write", WRITES)
def test_all_handles_of_the_restoring_client_can_write(client, table, write):
    handle = client.open_table(table.name)
    state = handle.open_optimizer_state("adagrad")
    previous_incarnation = handle.incarnation
    restore_table(table)
    assert state.incarnation == handle.incarnation == table.incarnation > previous_incarnation
    WRITES[write](handle, state)
    assert is_written(table)


def test_no_other_call_lets_a_stale_handle_write(table, create_table, other_client):
    other_table = other_client.open_table(create_table().name)
    other_table.create_snapshot(f"{other_table.name}-saved")
    handle = other_client.open_table(table.name)
    table.put([0], ONES)
    restore_table(table)
    table.resize(200)
    assert not handle.get([0, 150]).any()  # Reads the catalog.
    handle.resize(300)
    restore_table(other_table)
    assert not is_stale(other_client.open_table(table.name))
    assert is_stale(handle.open_optimizer_state("adagrad"))
    assert is_stale(handle)
    with pytest.raises(StaleHandleError):
        handle.put([250], ONES)


def test_a_restore_affects_no_handle_of_another_table(table, create_table, other_client):
    handle = other_client.open_table(create_table().name)
    restore_table(table)
    assert not is_stale(handle)


def test_an_acceptance_covers_no_later_restore(table, other_client):
    handle = other_client.open_table(table.name)
    restore_table(handle)
    restore_table(table)
    assert is_stale(handle)
    other_client.accept_restores()
    restore_table(table)
    assert is_stale(handle)
    assert not is_stale(other_client.open_table(table.name))
    handle.refresh_info()
    assert not is_stale(handle)


def test_a_handle_that_follows_a_name_reads_across_a_restore(table, other_client):
    reader = other_client.open_table(table.name, follow_name=True)
    table.put([0], ONES)
    assert reader.get(0).all()
    restore_table(table)
    assert not reader.get(0).any()
    assert not pickle.loads(pickle.dumps(reader)).get(0).any()


@pytest.mark.parametrize("is_state", [False, True])
def test_an_unpickled_handle_has_the_incarnation_of_the_original(table, is_state):
    original = table.open_optimizer_state("adagrad") if is_state else table
    earlier_copy = pickle.dumps(original)
    restore_table(table)
    assert not is_stale(pickle.loads(pickle.dumps(original)))
    assert is_stale(pickle.loads(earlier_copy))
    assert is_stale(pickle.loads(pickle.dumps(pickle.loads(earlier_copy))))
    unopened = pickle.loads(earlier_copy)
    unopened.client.accept_restores()
    assert not is_stale(unopened)


def test_a_pickle_without_an_incarnation_opens_the_current_one(table):
    copy = pickle.loads(pickle.dumps(table))
    del copy._incarnation
    restore_table(table)
    assert not is_stale(copy)


def test_a_forked_handle_has_the_incarnation_at_the_fork(table):
    context = multiprocessing.get_context("fork")
    restore_event, results = context.Event(), context.SimpleQueue()

    def report_staleness():
        restore_event.wait()
        results.put(is_stale(table))
        table.refresh_info()
        results.put(is_stale(table))

    for restores_after_fork in (True, False):
        child = context.Process(target=report_staleness)
        child.start()
        if restores_after_fork:
            restore_table(table)
        restore_event.set()
        child.join()
        assert child.exitcode == 0
        assert [results.get(), results.get()] == [restores_after_fork, False]


@pytest.mark.parametrize("is_state", [False, True])
@pytest.mark.parametrize("start_method", ["fork", "pickle"])
def test_a_copy_of_an_unopened_handle_has_the_accepted_incarnation(table, is_state, start_method):
    def is_copy_stale():
        if start_method == "pickle":
            return is_stale(pickle.loads(pickle.dumps(unopened)))
        context = multiprocessing.get_context("fork")
        results = context.SimpleQueue()
        child = context.Process(target=lambda: results.put(is_stale(unopened)))
        child.start()
        child.join()
        assert child.exitcode == 0
        return results.get()

    unopened = pickle.loads(pickle.dumps(table.open_optimizer_state("adagrad") if is_state else table))
    for _ in range(2):
        restore_table(table)
        assert is_copy_stale()
        unopened.client.accept_restores()
        assert not is_copy_stale()
