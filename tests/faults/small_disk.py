"""A tmpfs that stands in for a server's disk."""

import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

DISK_BYTES = 64 << 20


@contextmanager
def mount_small_disk(directory: Path) -> Iterator[None]:
    """Creates `directory`. Skips the test if this user cannot mount."""
    directory.mkdir()
    command = ["mount", "-t", "tmpfs", "-o", f"size={DISK_BYTES}", "tmpfs", directory]
    mount = subprocess.run(command, capture_output=True, text=True)
    if mount.returncode != 0:
        pytest.skip(f"cannot mount a tmpfs: {mount.stderr}")
    try:
        yield
    finally:
        subprocess.run(["umount", "--lazy", directory], check=True)


def fill_disk(directory: Path) -> Path:
    """Returns the file that takes all free space."""
    filler_file = directory / "filler"
    with pytest.raises(OSError, match="No space left"):
        filler_file.write_bytes(bytes(DISK_BYTES))
    return filler_file
