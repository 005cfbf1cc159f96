"""Runs OpenSSH's server on loopback addresses, with keys and a configuration of its own."""

import getpass
import os
import shlex
import socket
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from support.local_cluster import wait_until


def write_ssh_files(directory: Path, hosts: list[str], host_root: Path) -> None:
    for name in ("host_key", "user_key"):
        subprocess.run(["ssh-keygen", "-q", "-t", "ed25519", "-N", "", "-f", directory / name], check=True)
    with socket.create_server((hosts[0], 0)) as probe:
        port = probe.getsockname()[1]
    wrapper = [sys.executable, str(Path(__file__).with_name("redirected_host.py")), str(host_root)]
    server_options = [
        *(f"ListenAddress {host}:{port}" for host in hosts),
        f"HostKey {directory}/host_key",
        f"AuthorizedKeysFile {directory}/user_key.pub",
        "AuthenticationMethods publickey",
        "DisableForwarding yes",
        "StrictModes no",  # The temporary directory's parent is world-writable.
        "PidFile none",
        f"ForceCommand {shlex.join(wrapper)}",
    ]
    client_options = [
        f"Port {port}",
        f"User {getpass.getuser()}",
        f"IdentityFile {directory}/user_key",
        f"UserKnownHostsFile {directory}/known_hosts",
        "IdentityAgent none",
        "BatchMode yes",
    ]
    (directory / "sshd_config").write_text("\n".join(server_options) + "\n")
    (directory / "ssh_config").write_text("\n".join(client_options) + "\n")
    (directory / "known_hosts").write_text("* " + (directory / "host_key.pub").read_text())


@contextmanager
def run_ssh_server(directory: Path, hosts: list[str], host_root: Path) -> Iterator[str]:
    """Yields an ssh command that reaches `hosts`. Each host installs below `host_root`/HOST."""
    write_ssh_files(directory, hosts, host_root)
    if os.geteuid() == 0:
        Path("/run/sshd").mkdir(0o755, exist_ok=True)  # As root, sshd needs it for privilege separation.
    log_file = directory / "sshd.log"
    log_file.touch()
    with subprocess.Popen(
        ["/usr/sbin/sshd", "-D", "-f", directory / "sshd_config", "-E", log_file]
    ) as server:

        def is_listening() -> bool:
            assert server.poll() is None, log_file.read_text()
            return log_file.read_text().count("Server listening") == len(hosts)

        try:
            wait_until(is_listening, "sshd listens")
            yield shlex.join(["ssh", "-F", str(directory / "ssh_config")])
        finally:
            server.terminate()
