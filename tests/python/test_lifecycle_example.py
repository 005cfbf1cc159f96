"""examples/cluster_lifecycle.py, whose reader fails at the first wrong row or failed lookup."""

import re
import subprocess
import sys

from support.local_cluster import COMMAND_TIMEOUT_SECONDS, REPOSITORY, TOLERANT_TIMING


def test_the_example_verifies_every_row_through_all_steps():
    command = [sys.executable, REPOSITORY / "examples/cluster_lifecycle.py", *TOLERANT_TIMING]
    result = subprocess.run(command, capture_output=True, text=True, timeout=2 * COMMAND_TIMEOUT_SECONDS)
    assert result.returncode == 0, result.stderr
    assert len(re.findall(r": all 20000 rows verified \d+ times", result.stdout)) == 5
    assert result.stderr.count("Migrating items") >= 2
    assert re.findall(r"^(\d+) +read-write .* 7/7 ", result.stdout, re.MULTILINE) == ["2"]
