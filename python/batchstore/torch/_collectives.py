"""Tells whether this rank has communicated since it looked up the rows of a gradient."""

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
        self._at_gradient = 0  # The first lookup that contributed to `grad`.
        # Since the last step: the first lookup, and the first for which autograd computed a gradient.
        self._at_first_lookup: int | None = None
        self._at_first_gradient: int | None = None

    def record_lookup(self, count: int) -> None:
        if HAS_EXTENSION_API and get_backward_id() is None:  # Activation checkpointing repeats a lookup.
            self.at_last_lookup = count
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

    def has_collective_since_gradient_began(self) -> bool:
        return count_collectives() not in (0, self._at_gradient)
