"""Lets multiprocessing pickle a table's handle where other uses of pickle would need its rows."""

from multiprocessing.reduction import ForkingPickler
from typing import Any


def _reduce_to_handles(value: object) -> Any:
    return object.__reduce_ex__(value, 4)


class HandleHolder:
    """multiprocessing and copy.copy bypass a subclass's __reduce_ex__, as they share a local weight."""

    def __init_subclass__(cls, **options: Any) -> None:
        super().__init_subclass__(**options)
        ForkingPickler.register(cls, _reduce_to_handles)

    def __copy__(self) -> Any:
        duplicate: Any = object.__new__(type(self))
        duplicate.__setstate__(_reduce_to_handles(self)[2])
        return duplicate
