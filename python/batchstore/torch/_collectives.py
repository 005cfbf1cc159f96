"""Tells whether this rank has communicated since it read a table."""

import time

from torch import distributed

from batchstore.torch._version import HAS_EXTENSION_API, count_ranks, get_backward_id


def count_collectives() -> int:
    """Returns the number of collectives that this process has started, or 0 if it has no peer."""
    if not HAS_EXTENSION_API or count_ranks() < 2:
        return 0
    return sum(group._get_sequence_number_for_group() for group in distributed.distributed_c10d._world.pg_map)


class CollectiveCounts:
    """The values of count_collectives at the lookups of one weight."""

    def __init__(self) -> None:
        self.at_last_lookup = 0
        self.is_synchronous = False  # The ranks train the weight together, as replicas of one model.
        self._at_last_use: int | None = None  # A lookup or the end of a step.
        self._is_independent = False  # This rank has stepped alone.
        self._at_view_reads: dict[str, int] = {}  # The last read of a view, by the name of its part.
        self._read_times_ns: dict[str | None, int] = {}  # Of those reads, and under None of the last use.
        self._at_gradient = 0  # The first lookup that contributed to `grad`.
        # Since the last step: the first lookup, and the first for which autograd computed a gradient.
        self._at_first_lookup: int | None = None
        self._at_first_gradient: int | None = None

    def record_lookup(self, count: int) -> None:
        if HAS_EXTENSION_API and get_backward_id() is None:  # Activation checkpointing repeats a lookup.
            self.at_last_lookup = self._at_last_use = count
            self._read_times_ns[None] = time.time_ns()
            if self._at_first_lookup is None:
                self._at_first_lookup = count

    def record_gradient(self, lookup_count: int, is_accumulated: bool) -> None:
        self._at_gradient = min(self._at_gradient, lookup_count) if is_accumulated else lookup_count
        if self._at_first_gradient is None or lookup_count < self._at_first_gradient:
            self._at_first_gradient = lookup_count

    def record_assignment(self) -> None:
        """A gradient that the program stores in `grad` may come from any lookup since the last step."""
        count = self._at_first_lookup if self._at_first_gradient is None else self._at_first_gradient
        if count is not None:
            self._at_gradient = count

    def record_step(self) -> None:
        self._at_first_lookup = self._at_first_gradient = None
        self._is_independent = not self.is_synchronous
        if self.is_synchronous and HAS_EXTENSION_API:
            self._at_last_use = count_collectives()
            self._read_times_ns[None] = time.time_ns()

    def record_view_read(self, part_name: str) -> None:
        if HAS_EXTENSION_API and count_ranks() > 1 and not self._is_independent:
            self._at_view_reads[part_name] = count_collectives()
            self._read_times_ns[part_name] = time.time_ns()

    def has_read_since_collective(self, part_name: str) -> bool:
        """If so, a slower rank would compute its values from the ones that this rank is about to store."""
        is_replica = count_ranks() > 1 and not self._is_independent
        return is_replica and self._at_view_reads.get(part_name) == count_collectives()

    def can_other_ranks_be_reading(self) -> bool:
        """Whether no collective has followed this rank's last lookup or step."""
        is_replica = count_ranks() > 1 and (self.is_synchronous or not self._is_independent)
        return is_replica and count_collectives() == self._at_last_use

    def count_since_read(self, part_name: str) -> int:
        """Returns the number of collectives since the last lookup, step or read of the part, if any."""
        counts = [
            each for each in (self._at_last_use, self._at_view_reads.get(part_name)) if each is not None
        ]
        return max(0, count_collectives() - max(counts)) if counts and not self._is_independent else 0

    def get_read_time_ns(self, part_name: str) -> int:
        """Returns the time from which count_since_read counts, on the clock of torch's flight recorder."""
        return max(self._read_times_ns.get(key, 0) for key in (None, part_name))

    def has_collective_since_gradient_began(self) -> bool:
        return count_collectives() not in (0, self._at_gradient)
