"""The `batchstore` command: runs the executable that the package contains."""

import os
import signal
import subprocess
import sys
from pathlib import Path

EXECUTABLE = Path(__file__).parent / "bin" / "batchstore"


def describe_failure(process: subprocess.CompletedProcess[str]) -> str:
    return process.stderr.strip() or f"batchstore exited with status {process.returncode}"


def run_executable(*arguments: object) -> subprocess.CompletedProcess[str]:
    command = [str(argument) for argument in (EXECUTABLE, *arguments)]
    return subprocess.run(
        command, stdin=subprocess.DEVNULL, capture_output=True, text=True, errors="backslashreplace"
    )


def main() -> None:
    for signal_number in (signal.SIGPIPE, signal.SIGXFSZ):  # Python ignores these, and exec inherits that.
        signal.signal(signal_number, signal.SIG_DFL)
    os.execv(EXECUTABLE, [str(EXECUTABLE), *sys.argv[1:]])
