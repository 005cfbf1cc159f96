"""sshd's ForceCommand: `redirected_host.py ROOT` runs the client's command with DESTDIR set to ROOT/HOST.

The commands that would change this machine are replaced: systemctl starts the installed executable with
the installed unit's environment, and the others only log their arguments to ROOT/HOST/commands.log.
While ROOT/HOST.down exists, the command fails as if ssh had not connected.
"""

import os
import re
import shlex
import subprocess
import sys
from pathlib import Path


def run_systemctl(host_root, arguments):
    units = [re.fullmatch(r"(.*@)(.*)\.service", name) for name in arguments if name.endswith(".service")]
    if not units:
        return
    for unit in units:
        text = (host_root / f"etc/systemd/system/{unit[1]}.service").read_text()
        settings = dict(re.findall(r"^(\w+)=(.*)$", text, re.MULTILINE))
        executable, role, _, cluster_file, _, _ = settings["ExecStart"].split()
        assert unit[2].startswith(role)
    assignments = (assignment.split("=") for assignment in settings["Environment"].split())
    environment = {name: f"{host_root}{path}" for name, path in assignments}
    directory = Path(f"{host_root}{cluster_file}").parent
    actions = {"enable": ["start-node"], "restart": ["stop-node", "start-node"]}
    for action in actions.get(arguments[0], ["stop-node"]):
        command = [f"{host_root}{executable}", "cluster", action, "--dir", directory]
        subprocess.run(command + [unit[2] for unit in units], env=environment, check=True)


def run_remote_command(host_root, command):
    if host_root.with_name(f"{host_root.name}.down").exists():
        sys.exit(255)
    mock_directory = host_root / "mocks"
    mock_directory.mkdir(parents=True, exist_ok=True)
    scripts = {name: f'echo {name} "$@" >>"$DESTDIR/commands.log"' for name in ("useradd", "chown", "sync")}
    scripts["id"] = '[ "$1" = -u ] && echo 1000'
    scripts["sudo"] = 'shift; exec "$@"'
    scripts["systemctl"] = f'exec {shlex.join([sys.executable, __file__])} --systemctl "$@"'
    for name, script in scripts.items():
        (mock_directory / name).write_text(f"#!/bin/sh\n{script}\n")
        (mock_directory / name).chmod(0o755)
    os.environ.update(DESTDIR=str(host_root), PATH=f"{mock_directory}:{os.environ['PATH']}")
    os.execvp("sh", ["sh", "-c", command])


if __name__ == "__main__":
    if sys.argv[1] == "--systemctl":
        run_systemctl(Path(os.environ["DESTDIR"]), sys.argv[2:])
    else:
        _, _, host, _ = os.environ["SSH_CONNECTION"].split()
        run_remote_command(Path(sys.argv[1]) / host, os.environ["SSH_ORIGINAL_COMMAND"])
