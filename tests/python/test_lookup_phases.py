"""The phases of lookups, in the statistics, the log and the messages of timeouts."""

import dataclasses
import os
import pickle
import signal
import subprocess
import sys
import time

import batchstore
import numpy as np
import pytest

IDS = np.arange(100)


@pytest.fixture
def table(create_table):
    table = create_table()
    table.put(IDS, np.ones((100, 4)))
    table.get(IDS)
    return table


def sum_phases(statistics):
    return sum(dataclasses.astuple(statistics.lookup_phases))


def test_statistics_partition_the_time_of_lookups(client, table, create_table):
    other_table = create_table()
    before, start_time = client.get_statistics(), time.monotonic()
    table.get(IDS)
    client.get_many([(table, IDS), (other_table, IDS)])
    elapsed_seconds = time.monotonic() - start_time
    table.put(IDS, np.ones((100, 4)))
    after = client.get_statistics()
    assert after.lookups == before.lookups + 2
    assert 0 < sum_phases(after) - sum_phases(before) <= elapsed_seconds
    assert min(after.lookup_phases.plan, after.lookup_phases.read, after.lookup_phases.decode) > 0


def test_slow_lookups_log_one_line(local_cluster, table, pause_nodes, capfd):
    with local_cluster.connect(cache_bytes=0, slow_lookup_threshold=0.3) as client:
        own_table = client.open_table(table.name)
        with pause_nodes("coordinator"):
            for _ in range(2):
                with pytest.raises(batchstore.Error, match="the longest phase was plan"):
                    own_table.get(IDS, timeout=0.4)
        assert client.get_statistics().lookup_phases.plan > 0.4
    (line,) = capfd.readouterr().err.splitlines()
    assert line.startswith(f"batchstore: slow lookup of 100 ids in table '{table.name}' took ")
    assert "the longest phase was plan (client_queue " in line


def test_a_stopped_client_blames_itself(local_cluster, table, pause_nodes):
    script = f"""
import os, signal, time, batchstore
table = batchstore.connect({str(local_cluster.cluster_file)!r}, cache_bytes=0).open_table({table.name!r})
table.get([1])
input("connected\\n")
future = table.prefetch([1], timeout=0.5)
time.sleep(0.02)
os.kill(os.getpid(), signal.SIGSTOP)
try:
    future.result()
except batchstore.TimeoutError as error:
    print(error)
"""
    command = [sys.executable, "-c", script]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
        assert process.stdout.readline() == "connected\n"
        with pause_nodes("coordinator"):  # Keeps the lookup in progress.
            print(file=process.stdin, flush=True)
            os.waitpid(process.pid, os.WUNTRACED)
            time.sleep(1)
            process.send_signal(signal.SIGCONT)
            message = process.stdout.readline()
    assert "the client's I/O thread was late" in message
    assert "the longest phase was client_queue" in message
    assert "group" not in message


def test_a_client_pickled_without_the_threshold_connects(client, table):
    earlier_client = pickle.loads(pickle.dumps(client))
    earlier_client._options = earlier_client._options[:5]
    assert earlier_client.open_table(table.name).get(IDS).sum() == 400
