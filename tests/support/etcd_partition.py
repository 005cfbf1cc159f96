"""Cuts the coordinators of one group off from etcd."""

import re
import subprocess
from contextlib import ExitStack

from support.local_cluster import EXECUTABLE, Cluster
from support.port_relay import PortRelay


def relay_etcd_connections(cluster: Cluster, group: int, processes: ExitStack) -> PortRelay:
    """Restarts the group's coordinators, which reach etcd only until the returned relay is closed.

    They end with `processes`.
    """
    text = cluster.cluster_file.read_text()
    port = int(re.findall(r"https://127.0.0.1:(\d+)", text)[0])
    relay = PortRelay(("127.0.0.1", 0), ("127.0.0.1", port))
    relayed_file = cluster.cluster_file.with_name("relayed.toml")
    relayed_file.write_text(text.replace(f"127.0.0.1:{port}", f"127.0.0.1:{relay.get_port()}"))
    for node in cluster.list_nodes(role="coordinator", group=group):
        cluster.run_command("stop-node", node["name"])
        command = [EXECUTABLE, "coordinator", "--cluster", relayed_file, "--name", node["name"]]
        processes.callback(processes.enter_context(subprocess.Popen(command)).kill)
    return relay
