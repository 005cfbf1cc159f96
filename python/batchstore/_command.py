"""The `batchstore` command: runs the executable that the package contains."""

import os
import signal
import subprocess
import sys
from pathlib import Path

EXECUTABLE = Path(__file__).parent / "bin" / "batchstore"
INSTALL_HINT = (
    "On Debian 12, install the system libraries with:\n"
    "  apt-get install etcd-server libabsl20220623 libcurl4 libfmt9 libprometheus-cpp-pull1.0 "
    "libsodium23 libspdlog1.10 libssl3 libtomlplusplus3 libxxhash0"
)
_LOADER_FAILURE_STATUS = 127


def describe_failure(process: subprocess.CompletedProcess[str]) -> str:
    hint = f"\n{INSTALL_HINT}" if process.returncode == _LOADER_FAILURE_STATUS else ""
    return (process.stderr.strip() or f"batchstore exited with status {process.returncode}") + hint


def run_executable(*arguments: object) -> subprocess.CompletedProcess[str]:
    command = [str(argument) for argument in (EXECUTABLE, *arguments)]
    return subprocess.run(
        command, stdin=subprocess.DEVNULL, capture_output=True, text=True, errors="backslashreplace"
    )


def main() -> None:
    # After exec, the dynamic loader's message about a missing library could not be extended.
    if (process := run_executable("--version")).returncode != 0:
        sys.exit(describe_failure(process))
    for signal_number in (signal.SIGPIPE, signal.SIGXFSZ):  # Python ignores these, and exec inherits that.
        signal.signal(signal_number, signal.SIG_DFL)
    os.execv(EXECUTABLE, [str(EXECUTABLE), *sys.argv[1:]])
