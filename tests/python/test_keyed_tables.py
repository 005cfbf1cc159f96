"""The Python API of keyed tables, on a coded and a replicated pool."""

import datetime
import pickle
import re
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import batchstore
import numpy as np
import pytest
from batchstore import Add, Delete, Gradient, OptimizerStep, Put
from numpy.testing import assert_array_equal
from support.keyed_tables import EDGE_KEYS, generate_keys, make_dict, scan_to_dict
from support.local_cluster import TOLERANT_TIMING
from support.table_commands import make_matrix

KEYS, ROWS = generate_keys(300), make_matrix(300, 4)


@pytest.fixture(scope="module")
def local_cluster():
    pools = {"replicas": (3, "replica3")}
    with batchstore.LocalCluster(7, read_budget=0, pools=pools, arguments=TOLERANT_TIMING) as cluster:
        yield cluster


@pytest.fixture(params=["default", "replicas"])
def create_keyed_table(request, create_table):
    return lambda rows=1000, **options: create_table(rows, key_type="uint64", pool=request.param, **options)


@pytest.fixture
def table(create_keyed_table):
    (table := create_keyed_table()).put(KEYS, ROWS)
    return table


def test_every_form_of_a_key_finds_its_row(table):
    signed_keys = KEYS.view(np.int64)
    forms = (
        KEYS,
        signed_keys,
        KEYS.tolist(),
        signed_keys.tolist(),
        list(KEYS),
        KEYS.astype(">u8"),
        KEYS.astype(object),
    )
    for keys in forms:
        assert_array_equal(table.get(keys), ROWS)
    assert_array_equal(table.get([[-1, 2**64 - 1], [2**63, np.uint64(1)]]), ROWS[[[6, 6], [5, 1]]])
    assert_array_equal(table.get(KEYS.reshape(2, -1).T), ROWS.reshape(2, -1, 4).transpose(1, 0, 2))
    assert_array_equal(table.get(2**64 - 1), ROWS[6])
    assert_array_equal(table.get(np.int8(-1)), ROWS[6])
    assert_array_equal(table.prefetch(KEYS).result(), ROWS)
    assert table.get([]).shape == (0, 4)


@pytest.mark.parametrize(
    ("keys", "message"),
    [
        ([2**64], "does not fit in 64 bits"),
        ([-(2**63) - 1], "does not fit in 64 bits"),
        ([2**63, 1.0], "not an integer"),
        (np.array([1.0]), "dtype float64"),
        ([2**63, -1, True], "bool"),
        (["a"], "expected integers"),
        ([None], "not an integer"),
    ],
)
def test_invalid_keys_are_refused(create_table, keys, message):
    with pytest.raises(batchstore.InvalidArgumentError, match=message):
        create_table(key_type="uint64").get(keys)


def test_a_missing_key_follows_the_setting_and_a_read_creates_nothing(create_keyed_table):
    zeros, error = create_keyed_table(), create_keyed_table(unwritten_rows="error")
    first, second = (
        create_keyed_table(count, unwritten_rows="random", initial_seed=3) for count in (400, 9000)
    )
    assert not zeros.get(KEYS).any()
    with pytest.raises(batchstore.UnwrittenRowError):
        error.get(KEYS)
    with pytest.raises(batchstore.UnwrittenRowError):
        error.add(KEYS, ROWS)
    initial_rows = first.get(KEYS)
    assert_array_equal(second.get(KEYS), initial_rows)
    assert len(np.unique(initial_rows, axis=0)) == len(KEYS)
    assert [each.count_rows() for each in (zeros, error, first)] == [0, 0, 0]
    first.add(KEYS, ROWS)
    assert_array_equal(first.get(KEYS), initial_rows + ROWS)


def test_delete_removes_rows_with_their_optimizer_states(table, client):
    state = table.open_optimizer_state("adagrad")
    step = Gradient(table, KEYS, np.full((300, 4), 2), OptimizerStep("adagrad", learning_rate=0), state)
    client.write_many([step])
    table.delete([*KEYS[:100], KEYS[0], 12345])
    assert scan_to_dict(table) == make_dict(KEYS[100:], ROWS[100:])
    assert table.get_versioned(KEYS).written.tolist() == [False] * 100 + [True] * 200
    client.write_many([step])
    assert state.get(KEYS)[:, 0].tolist() == [4] * 100 + [8] * 200
    assert table.count_rows() == 300


def test_queued_writes_of_a_key_keep_their_order(create_keyed_table, client):
    table = create_keyed_table()
    for write in (Put(table, KEYS, ROWS), Delete(table, KEYS[:200]), Add(table, KEYS[100:], ROWS[100:])):
        client.enqueue_writes([write])
    assert_array_equal(table.get(KEYS), ROWS * np.repeat([0, 1, 2], 100)[:, None])


def test_racing_first_writes_create_each_key_once(create_keyed_table, local_cluster):
    table = create_keyed_table()

    def add_ones(_):
        with local_cluster.connect(timeout=120) as client:
            client.open_table(table.name).add(KEYS, np.ones((300, 4)))

    with ThreadPoolExecutor(8) as executor:
        list(executor.map(add_ones, range(8)))
    assert scan_to_dict(table) == make_dict(KEYS, np.full((300, 4), 8))


def test_compare_and_set_creates_a_missing_key(create_keyed_table):
    table, key = create_keyed_table(), EDGE_KEYS[-1]
    version = table.compare_and_set(key, 0, ROWS[0])
    with pytest.raises(batchstore.VersionMismatchError):
        table.compare_and_set(key, 0, ROWS[1])
    table.delete(key)
    with pytest.raises(batchstore.VersionMismatchError):
        table.compare_and_set(key, version, ROWS[1])
    table.compare_and_set(key, 0, ROWS[2])
    assert scan_to_dict(table) == make_dict([key], ROWS[2:3])


def test_delete_stale_rows_goes_by_the_last_write(table):
    assert table.delete_stale_rows(max_age=datetime.timedelta(hours=1)) == 0
    cutoff_time = time.time()
    time.sleep(2)
    table.add(KEYS[:50], np.zeros((50, 4)))
    table.get(KEYS)
    assert table.delete_stale_rows(max_age=time.time() - cutoff_time) == 250
    assert scan_to_dict(table) == make_dict(KEYS[:50], ROWS[:50])
    assert table.delete_stale_rows(max_age=float("inf")) == 0
    with pytest.raises(batchstore.InvalidArgumentError, match="max_age is -1"):
        table.delete_stale_rows(max_age=-1)


def test_a_cache_neither_revives_a_key_nor_returns_the_next_one(create_keyed_table, local_cluster):
    table = create_keyed_table(300)
    with local_cluster.connect(timeout=120) as reading_client:
        reader, earlier_keys = reading_client.open_table(table.name), KEYS[:0]
        for seed in range(1, 9):
            table.put(keys := generate_keys(300, seed), ROWS + seed)
            for _ in range(3):
                assert not reader.get(earlier_keys).any()
                assert_array_equal(reader.get(keys), ROWS + seed)
            table.delete(earlier_keys := keys)
        assert reading_client.get_statistics().cache_hits > 0


def test_a_full_table_names_the_remedy_and_loses_no_key(create_keyed_table):
    table, keys = create_keyed_table(100), generate_keys(20_000)
    rows = make_matrix(len(keys), 4)
    with pytest.raises(batchstore.TableFullError, match="resize") as error:
        table.put(keys, rows)
    is_written = error.value.versions != 0
    assert scan_to_dict(table) == make_dict(keys[is_written], rows[is_written])
    table.resize(len(keys))
    table.put(keys[~is_written], rows[~is_written])
    assert_array_equal(table.get(keys), rows)
    assert (table.count_rows(), table.row_count) == (len(keys), len(keys))


@pytest.fixture
def emptied_table(create_table):
    """Has been offered 50 times its expected key count, which closes all classes."""
    table = create_table(1000, key_type="uint64")
    with pytest.raises(batchstore.TableFullError):
        table.put(generate_keys(50_000), np.ones((50_000, 4)))
    table.delete_stale_rows(0)
    return table


def test_the_resize_that_the_error_names_adds_room(emptied_table):
    keys, rows = generate_keys(900, 1), make_matrix(900, 4)
    with pytest.raises(batchstore.TableFullError, match=r"at least \d+") as error:
        emptied_table.put(keys, rows)
    emptied_table.resize(int(re.search(r"at least (\d+)", str(error.value))[1]))
    emptied_table.put(keys, rows)
    assert scan_to_dict(emptied_table) == make_dict(keys, rows)


@pytest.mark.xfail(strict=True, raises=batchstore.TableFullError, reason="closed classes never open again")
def test_an_emptied_table_holds_its_expected_key_count(emptied_table):
    emptied_table.put(generate_keys(1000, 1), make_matrix(1000, 4))


def test_a_scan_bounds_its_batches(create_keyed_table):
    table, keys, rows = create_keyed_table(5000, dim=64), generate_keys(5000), make_matrix(5000, 64)
    table.put(keys, rows)
    assert max(batch.nbytes for _, batch in table.scan(max_bytes=65536)) <= 65536
    assert scan_to_dict(table, max_bytes=65536) == make_dict(keys, rows)


def test_a_restore_undoes_creations_and_deletions(table, client):
    snapshot = table.create_snapshot(uuid.uuid4().hex)
    table.delete(KEYS[:200])
    table.put(new_keys := generate_keys(300, 1), ROWS + 1)
    assert scan_to_dict(snapshot) == make_dict(KEYS, ROWS)
    table.restore_snapshot(snapshot.name)
    assert scan_to_dict(table) == make_dict(KEYS, ROWS)
    assert not table.get(new_keys).any()
    table.add(new_keys, ROWS)
    assert_array_equal(table.get([KEYS, new_keys]), [ROWS, ROWS])


def test_handles_follow_a_migration(table):
    other_handle = pickle.loads(pickle.dumps(table))
    other_handle.delete(KEYS[:100])
    table.migrate("replicas" if table.pool == "default" else "default")
    other_handle.add(KEYS[50:], ROWS[50:])
    assert scan_to_dict(table) == make_dict(KEYS[50:], ROWS[50:] * np.repeat([1, 2], [50, 200])[:, None])


def test_a_handle_that_follows_a_name_reads_the_current_keys(table, create_keyed_table, create_table, client):
    handle = client.open_table(table.name, follow_name=True)
    assert scan_to_dict(handle) == make_dict(KEYS, handle.get(KEYS)) == make_dict(KEYS, ROWS)
    (new_table := create_keyed_table(50)).put(KEYS[:9], ROWS[-9:])
    client.rename_table(new_table.name, table.name, replace=True)
    assert (handle.count_rows(), scan_to_dict(handle)) == (9, make_dict(KEYS[:9], ROWS[-9:]))
    assert_array_equal(handle.get(KEYS[:10]), [*ROWS[-9:], np.zeros(4)])
    client.rename_table(create_table().name, table.name, replace=True)
    for call in (handle.count_rows, lambda: handle.get([0])):
        with pytest.raises(batchstore.NotFoundError):
            call()


def test_one_call_mixes_keyed_and_dense_tables(table, create_table, client):
    dense_table = create_table(300)
    client.write_many([Put(dense_table, range(300), ROWS), Delete(table, KEYS[1:])])
    keyed_rows, dense_rows = client.get_many([(table, KEYS[:2]), (dense_table, range(300))])
    assert_array_equal(keyed_rows, [ROWS[0], np.zeros(4)])
    assert_array_equal(dense_rows, ROWS)
    assert (table.info.key_type, dense_table.info.key_type) == ("uint64", "row_id")
    assert table.info in client.list_tables()


def test_a_dense_table_refuses_the_calls_on_keys(create_table):
    table = create_table()
    for call in (
        lambda: table.delete([1]),
        lambda: table.delete_stale_rows(0),
        table.count_rows,
        lambda: list(table.scan()),
    ):
        with pytest.raises(batchstore.InvalidArgumentError, match="key type uint64"):
            call()
    with pytest.raises(batchstore.InvalidArgumentError, match="does not fit in int64"):
        table.get(KEYS)


def test_a_scan_outlasts_the_timeout_at_a_low_read_budget(tmp_path):
    np.save(tmp_path / "rows.npy", make_matrix(10_000, 4))
    np.save(tmp_path / "keys.npy", generate_keys(10_000))
    with batchstore.LocalCluster(3, read_budget=500, arguments=TOLERANT_TIMING) as cluster:
        with cluster.connect() as client:
            client.import_table("ads", tmp_path / "rows.npy", keys=tmp_path / "keys.npy", progress=False)
        with cluster.connect(timeout=5) as client:
            assert client.open_table("ads").count_rows() == 10_000
