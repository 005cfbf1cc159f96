"""Optimizer steps that the primary applies, and their state."""

import pickle
import threading
from concurrent.futures import ThreadPoolExecutor

import batchstore
import numpy as np
import pytest
from batchstore import Gradient, OptimizerStep
from support.local_cluster import REPOSITORY, wait_until

ONES = np.ones((1, 4), np.float32)
ADAGRAD = OptimizerStep("adagrad", learning_rate=1, epsilon=0)


def test_stochastic_rounding_keeps_small_additions(create_table):
    table, deltas = create_table(dim=256, dtype="bfloat16"), np.full((500, 256), 0.001)
    table.put([0, 1], np.ones((2, 256)))
    table.add([0] * 500, deltas)
    table.add([1] * 500, deltas, stochastic_rounding=True)
    # The tolerance is 8 standard deviations of the mean.
    assert table.get([0, 1]).astype(float).mean(axis=1).tolist() == [1, pytest.approx(1.5, abs=0.03)]


def test_state_is_hidden_shared_and_dropped_with_its_table(client, create_table):
    table = create_table()
    names = [info.name for info in client.list_tables()]
    state = table.open_optimizer_state("adagrad")
    assert [info.name for info in client.list_tables()] == names
    for name in ("", state.name):
        with pytest.raises(batchstore.NotFoundError):
            client.open_table(name)
    state.put([7], 16 * ONES)
    client.write_many([Gradient(table, [7], 3 * ONES, ADAGRAD, table.open_optimizer_state("adagrad"))])
    assert table.get(7).tolist() == pytest.approx([-0.6] * 4)
    assert pickle.loads(pickle.dumps(state)).get([7, 8])[:, 0].tolist() == [25, 0]
    client.drop_table(table.name)
    for call in (lambda: state.get(7), lambda: table.open_optimizer_state("adagrad")):
        with pytest.raises(batchstore.NotFoundError):
            call()


def test_dropped_state_starts_afresh(client, create_table):
    table = create_table()
    write = Gradient(table, [7], ONES, ADAGRAD, table.open_optimizer_state("adagrad"))
    client.write_many([write])
    table.drop_optimizer_state("adagrad")
    with pytest.raises(batchstore.NotFoundError):
        client.write_many([write])
    client.write_many([Gradient(table, [7], ONES, ADAGRAD, table.open_optimizer_state("adagrad"))])
    assert table.get(7)[0] == -2


def test_adam_continues_from_a_state_without_step_counts(client, tmp_path):
    """Release 0.4.0 exported the backup after one step with gradient 1 and learning rate 1 on row 1."""
    table = client.import_table(tmp_path.name, REPOSITORY / "tests/compatibility/adam-0.4.0.safetensors")
    state = table.open_optimizer_state("adam")
    np.testing.assert_allclose(state.get(1), [0.1] * 4 + [0.001] * 4, rtol=1e-6)
    state.put([2], state.get([1]))
    step = OptimizerStep("adam", learning_rate=1, step_number=2)
    client.write_many([Gradient(table, [1, 2], np.ones((2, 4)), step, state)])
    np.testing.assert_allclose(table.get([1, 2])[:, 0], [-2, -1], rtol=1e-5)
    table.drop_optimizer_state("adam")
    assert table.open_optimizer_state("adam").dim == 9


def test_misused_state_is_refused(client, create_table):
    table = create_table()
    state = table.open_optimizer_state("adagrad")
    for call in (
        lambda: state.add([1], ONES),
        lambda: state.compare_and_set(1, 0, ONES[0]),
        lambda: state.open_optimizer_state("adam"),
        lambda: table.open_optimizer_state("sgd"),
        lambda: create_table(dim=8193).open_optimizer_state("adam"),
        lambda: create_table(dtype="int32").open_optimizer_state("adam"),
        lambda: client.write_many([Gradient(create_table(), [1], ONES, ADAGRAD, state)]),
        lambda: client.write_many([Gradient(table, [1], ONES, OptimizerStep("adam", 1), state)]),
    ):
        with pytest.raises(batchstore.InvalidArgumentError):
            call()


def test_overflow_changes_neither_row_nor_state(client, create_table):
    table = create_table(dtype="float16", unwritten_rows="random")
    state, initial_row = table.open_optimizer_state("adagrad"), table.get(1)
    for gradient, learning_rate in ((1e30, 1), (1, 1e5)):
        with pytest.raises(batchstore.NonFiniteError, match="row 1"):
            client.write_many(
                [Gradient(table, [1], gradient * ONES, OptimizerStep("adagrad", learning_rate), state)]
            )
    assert not table.get_versioned(1).written
    assert not state.get(1).any()
    client.write_many([Gradient(table, [1], ONES, ADAGRAD, state)])
    np.testing.assert_array_equal(table.get(1), initial_row - 1)


def test_trainers_mix_optimizers_on_an_imported_table(local_cluster, client, tmp_path):
    np.save(tmp_path / "rows.npy", np.ones((20, 4)))
    table = client.import_table(tmp_path.name, tmp_path / "rows.npy")
    kinds, ids = ("adagrad", "row_wise_adagrad"), np.tile(np.arange(20), 2)

    def run_trainer(kind):
        with local_cluster.connect(timeout=120) as trainer:
            handle = trainer.open_table(table.name)
            step = OptimizerStep(kind, learning_rate=1, epsilon=0)
            write = Gradient(handle, ids, np.ones((40, 4)), step, handle.open_optimizer_state(kind))
            for _ in range(10):
                trainer.write_many([write, batchstore.Add(handle, ids, np.ones((40, 4)))])

    with ThreadPoolExecutor() as executor:
        list(executor.map(run_trainer, kinds * 3))
    for kind in kinds:
        np.testing.assert_array_equal(table.open_optimizer_state(kind).get(range(20)), 60)
    np.testing.assert_allclose(table.get(range(20)), 121 - 2 * (np.arange(1, 61) ** -0.5).sum(), rtol=1e-12)


def test_row_and_state_change_together_exactly_once_while_nodes_fail(cluster):
    table = batchstore.connect(cluster.cluster_file, timeout=120).create_table("rows", 64, 4, "float64")
    state, ids, has_ended = table.open_optimizer_state("adagrad"), np.arange(64), threading.Event()

    def run_trainer():
        write = pickle.loads(pickle.dumps(Gradient(table, ids, np.ones((64, 4)), ADAGRAD, state)))
        step_count = 0
        while not has_ended.is_set():
            write.table.client.write_many([write])
            step_count += 1
        return step_count

    def wait_for_steps():
        step_count = state.get(0)[0]
        wait_until(lambda: state.get(ids).min() > step_count + 5, "the trainers make progress")

    with ThreadPoolExecutor() as executor:
        trainers = [executor.submit(run_trainer) for _ in range(4)]
        try:
            for node in cluster.list_nodes(state="in_sync")[:3] + cluster.list_nodes(state="leader"):
                wait_for_steps()
                cluster.signal_node(node["name"])
                wait_for_steps()
                cluster.run_command("start-node", node["name"])
                cluster.wait_until_healthy()
        finally:
            has_ended.set()
    step_count = sum(trainer.result() for trainer in trainers)
    np.testing.assert_array_equal(state.get(ids), step_count)
    np.testing.assert_allclose(table.get(ids), -(np.arange(1, step_count + 1) ** -0.5).sum(), rtol=1e-11)
