"""Keeps a forked child from writing a table where it would change only its copy of a local weight."""

import os

from batchstore.errors import UnsupportedOperationError
from batchstore.torch._version import count_ranks


class ForkOwnership:
    """Tracks which processes may write through one weight."""

    def __init__(self) -> None:
        self.is_shared = False  # A local weight would be in shared memory.
        self.claim_weight()

    def claim_weight(self) -> None:
        self._process_id = os.getpid()

    def share_weight(self) -> None:
        """Has no effect in a forked child, which would share only its private copy."""
        if self._process_id == os.getpid():
            self.is_shared = True

    def check_writer(self, table_name: str) -> None:
        """Ranks are exempt, because launchers such as Lightning's fork them after the model's creation."""
        if not self.is_shared and self._process_id != os.getpid() and not count_ranks():
            raise UnsupportedOperationError(
                f"this forked process would write table {table_name!r}, whereas it would have a private copy "
                "of a local weight. Call share_memory() on the model before the fork, or create the module "
                "in this process."
            )
