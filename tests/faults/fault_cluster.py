"""A local cluster with fault injection. Only the processes of its own directory are signalled."""

import json
import os
import random
import re
import select
import shutil
import signal
import time
import urllib.request
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from fault_scale import READ_BUDGET, SCALE
from support.local_cluster import COMMAND_TIMEOUT_SECONDS, Cluster, Json, run_batchstore, wait_until

MAX_FAULT_DELAY_SECONDS = 0.1
CRASH_PATTERN = re.compile(
    r".*(Sanitizer|runtime error:|check failed|invariant violated|terminate called).*", re.IGNORECASE
)


class FaultCluster(Cluster):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.paused_pids: set[int] = set()
        self.parameters: Json = {}
        self.bench_row_count = SCALE.bench_rows

    def start(self, server_count: int, code: str, *options: object) -> None:
        options = ("--code", code, "--read-budget", READ_BUDGET, *SCALE.timing_options, *options)
        self.run_command("up", "--servers", server_count, "--audit-log", *options)
        self.parameters = json.loads(run_batchstore("code", "info", code, "--json").stdout)

    def destroy(self) -> None:
        self.resume_nodes()
        super().destroy()

    def list_members(self, group: int = 0) -> list[Json]:
        """Returns the group's servers other than spares, by position."""
        members = [
            node for node in self.list_nodes(role="server", group=group) if node["position"] is not None
        ]
        return sorted(members, key=lambda node: node["position"])

    def list_unevictable_members(self, group: int = 0) -> list[Json]:
        """Returns all but f holders of one row, which is one more than the leader can evict."""
        members = zip(self.list_members(group), self.parameters["generator_columns"], strict=True)
        holders = [member for member, column in members if int(column, 16) & 1]
        return holders[: len(holders) - self.parameters["f"]]

    def kill_nodes(self, nodes: Iterable[Json]) -> None:
        """Sends SIGKILL to all nodes at once, and waits until they have exited."""
        pids = [node["pid"] for node in nodes]
        self.paused_pids.difference_update(pids)
        descriptors = [os.pidfd_open(pid) for pid in pids]
        for descriptor in descriptors:
            signal.pidfd_send_signal(descriptor, signal.SIGKILL)
        for descriptor in descriptors:
            poller = select.poll()
            poller.register(descriptor, select.POLLIN)
            assert poller.poll(COMMAND_TIMEOUT_SECONDS * 1000), "a killed node did not exit"
            os.close(descriptor)

    def pause_nodes(self, nodes: Iterable[Json], signal_number: int = signal.SIGSTOP) -> None:
        for node in nodes:
            os.kill(node["pid"], signal_number)
            self.paused_pids.add(node["pid"])

    def wait_until_paused(self) -> None:
        """The threads of a process can still run after `os.kill` has returned."""

        def is_running(thread_directory: Path) -> bool:
            try:
                return "State:\tT" not in (thread_directory / "status").read_text()
            except (FileNotFoundError, ProcessLookupError):
                return False

        directories = [Path(f"/proc/{pid}/task") for pid in self.paused_pids]
        wait_until(
            lambda: (
                not any(is_running(thread) for directory in directories for thread in directory.iterdir())
            ),
            "all threads of the paused processes are stopped",
        )

    def resume_nodes(self) -> None:
        while self.paused_pids:
            os.kill(self.paused_pids.pop(), signal.SIGCONT)

    def start_nodes(self, nodes: Iterable[Json], **options: object) -> None:
        self.run_command("start-node", *(node["name"] for node in nodes), **options)

    def refresh_nodes(self, nodes: Iterable[Json]) -> list[Json]:
        """Returns the current status of each node, such as its pid after a restart."""
        current_nodes = {node["name"]: node for node in self.list_nodes()}
        return [current_nodes[node["name"]] for node in nodes]

    def fail_nodes(self, fault: str, nodes: list[Json]) -> None:
        """`fault` is "kill", "pause" or "erase", which kills the nodes and deletes their data."""
        if fault == "pause":
            self.pause_nodes(nodes)
            return
        self.kill_nodes(nodes)
        if fault == "erase":
            self.erase_disks(nodes)

    def erase_disks(self, nodes: Iterable[Json]) -> None:
        for node in nodes:
            shutil.rmtree(node["data_dir"])

    def restore_nodes(self, fault: str, nodes: list[Json]) -> None:
        if fault == "pause":
            self.resume_nodes()
        else:
            self.start_nodes(nodes)

    @contextmanager
    def inject_faults(self, generator: random.Random) -> Iterator[None]:
        """Kills the leaders and f servers per group soon after the block begins. Those lose their disks."""
        servers = [
            server
            for group in self.get_status()["groups"]
            for server in generator.sample(self.list_members(group["group"]), self.parameters["f"])
        ]
        nodes = servers + self.list_nodes(state="leader")
        with ThreadPoolExecutor(1) as executor:
            executor.submit(time.sleep, generator.uniform(0, MAX_FAULT_DELAY_SECONDS))
            kill = executor.submit(self.kill_nodes, nodes)
            yield
            kill.result()
        self.erase_disks(servers)
        self.start_nodes(nodes)
        self.wait_until_repaired()

    def wait_until_repaired(self) -> None:
        """A member of a healthy group can still lack the symbols of a snapshot."""
        self.wait_until_healthy()
        member_count = self.parameters["n"] * len(self.get_status()["groups"])
        wait_until(lambda: len(self.list_nodes(state="in_sync")) == member_count, "no repair is pending")

    def get_epoch(self, group: int = 0) -> int:
        """Returns 0 while the group has no leader."""
        return self.get_status()["groups"][group]["epoch"] or 0

    def wait_for_in_sync_count(self, group: int, count: int) -> None:
        wait_until(lambda: self.get_status()["groups"][group]["in_sync"] == count, f"{count} are in sync")

    def wait_for_eviction_count(self, count: int) -> None:
        wait_until(lambda: self.sum_group_counters("evictions") >= count, f"{count} servers were evicted")

    def sum_counter(self, name: str) -> int:
        """Returns the total of a status counter over the servers that reply."""
        return sum(node.get(name, 0) for node in self.list_nodes(role="server"))

    def sum_metric(self, name: str, servers: list[Json] | None = None) -> float:
        """Returns the total over `servers`, by default all. Requires a cluster started with --metrics."""
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        total = 0.0
        for node in servers or self.list_nodes(role="server"):
            with opener.open(f"http://{node['metrics_address']}/metrics", timeout=60) as response:
                (value,) = re.findall(rf"^{name}\S* (\S+)$", response.read().decode(), re.MULTILINE)
            total += float(value)
        return total

    def sum_group_counters(self, *names: str) -> int:
        return sum(group[name] for group in self.get_status()["groups"] for name in names)

    def check_nodes(self) -> None:
        """Asserts that every node runs, and that none has ever crashed or had a sanitizer report."""
        for log_file in (self.directory / "logs").glob("*.log"):
            crash = CRASH_PATTERN.search(log_file.read_text(errors="replace"))
            assert crash is None, f"{log_file}: {crash[0]}"
        assert [node["name"] for node in self.get_status()["nodes"] if node["pid"] is None] == []

    def check_audit_logs(self) -> Json:
        """Asserts that no server used a round twice or exceeded its budget."""
        audit = json.loads(self.run_command("audit", "--json").stdout)
        assert audit["read_symbols"] > 0
        assert audit["unbudgeted_symbols"] == audit["repeated_rounds"] == audit["over_budget_symbols"] == 0
        return audit
