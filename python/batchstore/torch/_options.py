"""Checks the options of modules and optimizers."""

from typing import Any, Literal

import numpy as np

from batchstore.errors import ArgumentTypeError

SaveRows = bool | Literal["snapshot"] | None


def convert_flag(parameter: str, value: object) -> bool:
    """Refuses a value that is merely truthy, such as a set of table names or the string "false"."""
    if not isinstance(value, int | np.integer | np.bool_) or value not in (0, 1):
        raise ArgumentTypeError(f"{parameter} is {value!r}; expected True or False")
    return bool(value)


def convert_save_rows(value: object) -> SaveRows:
    if isinstance(value, str) and value == "snapshot":
        return "snapshot"
    try:
        return None if value is None else convert_flag("save_rows", value)
    except ArgumentTypeError:
        raise ArgumentTypeError(f'save_rows is {value!r}; expected None, True, False or "snapshot"') from None


def check_process_group(process_group: Any) -> Any:
    if not (process_group is None or process_group is False or hasattr(process_group, "rank")):
        raise ArgumentTypeError(
            f"process_group is {process_group!r}; expected a group that includes this rank, False or None"
        )
    return process_group
