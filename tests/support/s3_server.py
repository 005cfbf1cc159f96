"""Runs Ceph's S3 gateway on loopback, with one monitor and one OSD that keeps its objects in memory."""

import socket
import subprocess
import sysconfig
import uuid
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from support.local_cluster import REPOSITORY, find_free_ports, run_batchstore, wait_until

CEPH_DIRECTORY = REPOSITORY / ".venv/ceph/usr"  # `./run test` unpacks the monitor and the OSD here.
ACCESS_KEY, SECRET_KEY = "test-access-key", "test-secret-key"

CONFIGURATION = """
[global]
fsid = {cluster_id}
mon_host = [v2:127.0.0.1:{monitor_port}]
ms_bind_msgr1 = false
ms_mon_client_mode = crc
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
run_dir = {directory}
admin_socket =
log_file = {directory}/$name.log
mon_cluster_log_file = {directory}/cluster.log
crash_dir = {directory}
mon_data = {directory}/monitor
mon_data_avail_crit = 0
paxos_propose_interval = 0.02
erasure_code_dir = {libraries}/ceph/erasure-code
osd_class_dir = {libraries}/rados-classes
osd_data = {directory}/osd
osd_objectstore = memstore
osd_pool_default_size = 1
osd_pool_default_pg_num = 1
osd_pool_default_pg_autoscale_mode = off
rgw_data = {directory}
rgw_frontends = beast endpoint=127.0.0.1:{gateway_port}

[osd]
public_addr = 127.0.0.1
cluster_addr = 127.0.0.1
"""


def is_listening(port: int) -> bool:
    with socket.socket() as connection:
        return connection.connect_ex(("127.0.0.1", port)) == 0


@contextmanager
def run_s3_server(directory: Path) -> Iterator[dict[str, Any]]:
    """Yields the options of s3fs. They are explicit, so that it consults no other source of credentials."""
    cluster_id, (monitor_port, gateway_port) = uuid.uuid4(), find_free_ports(2)
    (configuration := directory / "ceph.conf").write_text(
        CONFIGURATION.format(
            cluster_id=cluster_id,
            monitor_port=monitor_port,
            gateway_port=gateway_port,
            directory=directory,
            libraries=CEPH_DIRECTORY / "lib" / sysconfig.get_config_var("MULTIARCH"),
        )
    )
    monitor, osd = CEPH_DIRECTORY / "bin/ceph-mon", CEPH_DIRECTORY / "bin/ceph-osd"

    def run_program(program: object, *arguments: object) -> None:
        run_batchstore("--conf", configuration, *arguments, program=program)

    with ExitStack() as stack:

        def start_daemon(program: object, *arguments: str) -> None:
            process = stack.enter_context(subprocess.Popen([program, "-f", "-c", configuration, *arguments]))
            stack.callback(process.kill)

        monitor_map, members = directory / "monitor_map", ("--addv", "a", f"[v2:127.0.0.1:{monitor_port}]")
        run_program(
            CEPH_DIRECTORY / "bin/monmaptool", "--create", *members, "--fsid", cluster_id, monitor_map
        )
        run_program(monitor, "--id", "a", "--mkfs", "--monmap", monitor_map)
        start_daemon(monitor, "--id", "a")
        run_program("ceph", "osd", "new", osd_id := uuid.uuid4())
        (directory / "osd").mkdir()
        run_program(osd, "--id", 0, "--mkfs", "--osd-uuid", osd_id)
        start_daemon(osd, "--id", "0")
        keys = ("--access-key", ACCESS_KEY, "--secret", SECRET_KEY)
        run_program("radosgw-admin", "user", "create", "--uid", "test", "--display-name", "test", *keys)
        start_daemon("radosgw")
        wait_until(lambda: is_listening(gateway_port), "the S3 gateway listens")
        yield {
            "key": ACCESS_KEY,
            "secret": SECRET_KEY,
            "endpoint_url": f"http://127.0.0.1:{gateway_port}",
            "client_kwargs": {"region_name": "default"},
        }
