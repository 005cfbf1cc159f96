"""A client at a limit of its process fails with an error or continues, and leaves the process intact."""

import os
import signal
import subprocess
import sys
import time

import pytest

# With stacks of 1 GiB, the limit on virtual memory acts as a thread limit, even for root.
THREAD_LIMIT_SOURCE = """
import ctypes, pathlib, resource, signal, sys, batchstore
library, attributes = ctypes.CDLL(None), ctypes.create_string_buffer(256)
assert library.pthread_attr_init(attributes) == 0
assert library.pthread_attr_setstacksize(attributes, ctypes.c_size_t(2**30)) == 0
assert library.pthread_setattr_default_np(attributes) == 0
used_bytes = int(pathlib.Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
resource.setrlimit(resource.RLIMIT_AS, (used_bytes + int(sys.argv[3]) * 2**30 + 2**29,) * 2)
initial_mask = signal.pthread_sigmask(signal.SIG_BLOCK, [])
try:
    batchstore.connect(sys.argv[1], cache_bytes=0, timeout=int(sys.argv[4])).open_table(sys.argv[2]).get(0)
    print("success")
except batchstore.Error as error:
    print(error)
assert signal.pthread_sigmask(signal.SIG_BLOCK, []) == initial_mask
"""
FILE_SIZE_LIMIT_SOURCE = """
import resource, signal, sys, batchstore
signal.signal(signal.SIGXFSZ, signal.SIG_DFL)
resource.setrlimit(resource.RLIMIT_FSIZE, (2**20, 2**20))
print(batchstore.connect(sys.argv[1], cache_name=sys.argv[2]).open_table(sys.argv[2]).get(0).tolist())
"""
MEMORY_LIMIT_SOURCE = """
import pathlib, resource, sys, batchstore, numpy as np
table = batchstore.connect(sys.argv[1], timeout=120).open_table(sys.argv[2])
ids, rows = np.zeros(2**25, np.int64), np.zeros((2**25, 1), np.float32)
table.get(0)
used_bytes = int(pathlib.Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
resource.setrlimit(resource.RLIMIT_AS, (used_bytes + 5 * 2**26,) * 2)
try:
    if sys.argv[3] == "enqueue_writes":
        table.client.enqueue_writes([batchstore.Put(table, ids, rows)])
    else:
        getattr(table, sys.argv[3])(ids, rows)
except (MemoryError, batchstore.UnavailableError):
    print(table.get(0).tolist())
"""
# Searches the lowest limit at which a forked child opens a table, and then tries each page of the 800 KiB
# below it. The limits that end the process can be only a few pages.
TIGHT_LIMIT_SOURCE = """
import bisect, ctypes, os, pathlib, resource, signal, sys, batchstore
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
malloc = ctypes.CDLL(None).malloc
malloc.restype = ctypes.c_void_p
def start_child(margin_kib):
    if (process_id := os.fork()) == 0:
        signal.alarm(10)
        used_bytes = int(pathlib.Path("/proc/self/statm").read_text().split()[0]) * resource.getpagesize()
        limit_bytes = used_bytes + margin_kib * 1024
        resource.setrlimit(resource.RLIMIT_AS, (used_bytes, limit_bytes))
        while malloc(4096):  # The inherited heap may have room for all small allocations.
            pass
        resource.setrlimit(resource.RLIMIT_AS, (limit_bytes, limit_bytes))
        try:
            batchstore.connect(sys.argv[1], cache_bytes=0, timeout=5).open_table(sys.argv[2])
            os._exit(0)
        finally:
            os._exit(3)
    return process_id
def wait_for_child(process_id):
    status = os.waitstatus_to_exitcode(os.waitpid(process_id, 0)[1])
    if status not in (0, 3):
        print("a child ended with status", status)
        sys.exit()
    return status
threshold_kib = bisect.bisect_left(range(2**20), True, key=lambda kib: wait_for_child(start_child(kib)) == 0)
for first_kib in range(threshold_kib - 800, threshold_kib, 80):
    for process_id in [start_child(first_kib + offset_kib) for offset_kib in range(0, 80, 4)]:
        wait_for_child(process_id)
"""
ENVIRONMENT = {**os.environ, "MALLOC_ARENA_MAX": "1"}


def make_command(source, table, *arguments):
    return [sys.executable, "-c", source, table.client.cluster_file, table.name, *map(str, arguments)]


def run_source(source, table, *arguments):
    command = make_command(source, table, *arguments)
    process = subprocess.run(command, env=ENVIRONMENT, capture_output=True, text=True, timeout=240)
    assert process.returncode == 0, process.stderr
    return process.stdout.strip()


def test_thread_limit_gives_an_error(create_table):
    table = create_table()
    for thread_count in range(4):
        assert "cannot create a thread" in run_source(THREAD_LIMIT_SOURCE, table, thread_count, 5)
    assert run_source(THREAD_LIMIT_SOURCE, table, 8, 120) == "success"


def test_late_client_still_reports_the_thread_limit(create_table):
    """The client lacks only its handshake thread, and is stopped for most of the call's timeout."""
    source = THREAD_LIMIT_SOURCE.replace("try:", "print(flush=True)\ntry:")
    command = make_command(source, create_table(), 3, 5)
    with subprocess.Popen(
        command, env=ENVIRONMENT, stdout=subprocess.PIPE, text=True, start_new_session=True
    ) as process:
        process.stdout.readline()
        time.sleep(2)
        process.send_signal(signal.SIGSTOP)
        time.sleep(4)
        process.send_signal(signal.SIGCONT)
        message = process.stdout.readline()
    assert "the client's I/O thread was late" in message
    assert "cannot create a thread" in message


@pytest.mark.parametrize("method", ["get", "put", "enqueue_writes"])
def test_call_beyond_the_memory_limit_leaves_the_client_usable(create_table, method):
    assert run_source(MEMORY_LIMIT_SOURCE, create_table(dim=1), method) == "[0.0]"


def test_file_size_limit_gives_a_private_cache(create_table):
    assert run_source(FILE_SIZE_LIMIT_SOURCE, create_table(dim=1)) == "[0.0]"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a failed small allocation ends the process")
def test_tight_address_space_limit_gives_an_error(create_table):
    assert run_source(TIGHT_LIMIT_SOURCE, create_table()) == ""
