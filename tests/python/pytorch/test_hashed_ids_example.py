"""examples/hashed_ids.py, which fails if the served predictions differ from the trainer's."""

import re
import subprocess
import sys

import pytest
from support.local_cluster import COMMAND_TIMEOUT_SECONDS, REPOSITORY, TOLERANT_TIMING

pytest.importorskip("pyarrow")


def test_the_example_trains_expires_migrates_and_serves():
    command = [sys.executable, REPOSITORY / "examples/hashed_ids.py", *TOLERANT_TIMING]
    result = subprocess.run(command, capture_output=True, text=True, timeout=COMMAND_TIMEOUT_SECONDS)
    assert result.returncode == 0, result.stderr
    assert re.findall(r"(\d+) ads expired, 900 remain", result.stdout) == ["0", "300", "300", "300"]
    assert float(re.search(r"from pool default, with accuracy (\S+)", result.stdout)[1]) > 0.85
