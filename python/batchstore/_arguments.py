"""Validates scalar arguments, so that a wrong one raises a batchstore.Error that names it."""

import enum
import numbers
import os
import re
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import TypeVar

import numpy as np

from batchstore._native import DataType, KeyType, TableOptions, UnwrittenRows
from batchstore.errors import ArgumentTypeError, InvalidArgumentError

PathLike = str | os.PathLike[str]
Value = TypeVar("Value")
Member = TypeVar("Member", bound=enum.Enum)


def convert_unsigned(parameter: str, value: object, bit_count: int = 64) -> int:
    if isinstance(value, bool) or not isinstance(value, numbers.Integral):
        raise ArgumentTypeError(f"{parameter} is {value!r}; expected an integer")
    if not 0 <= int(value) < 2**bit_count:
        raise InvalidArgumentError(f"{parameter} is {value}; expected a value in [0, 2**{bit_count})")
    return int(value)


def convert_real(parameter: str, value: object) -> float:
    if isinstance(value, bool) or not isinstance(value, numbers.Real):
        raise ArgumentTypeError(f"{parameter} is {value!r}; expected a number")
    try:
        return float(value)
    except OverflowError:
        raise InvalidArgumentError(f"{parameter} does not fit in a float") from None


def check_iterable(parameter: str, values: Iterable[Value]) -> Iterator[Value]:
    try:
        return iter(values)
    except TypeError:
        raise ArgumentTypeError(
            f"{parameter} has type {type(values).__name__}; expected an iterable"
        ) from None


def check_type(parameter: str, value: object, expected_type: type[Value]) -> Value:
    if not isinstance(value, expected_type):
        raise ArgumentTypeError(
            f"{parameter} has type {type(value).__name__}; expected {expected_type.__name__}"
        )
    return value


def convert_nonnegative(parameter: str, value: object) -> float:
    if not (number := convert_real(parameter, value)) >= 0:
        raise InvalidArgumentError(f"{parameter} is {value}; expected a value of at least 0")
    return number


def convert_timeout(timeout: float | None) -> float | None:
    return None if timeout is None else convert_nonnegative("timeout", timeout)


def check_text(parameter: str, value: object) -> str:
    if not isinstance(value, str):
        raise ArgumentTypeError(f"{parameter} is {value!r}; expected a str")
    try:
        value.encode()
    except UnicodeEncodeError:
        raise InvalidArgumentError(f"{parameter} is {value!r}, which UTF-8 cannot encode") from None
    return value


def convert_pool(pool: object) -> str:
    """Returns the empty string, which the native client takes for the default pool, only for None."""
    if pool is None:
        return ""
    name = check_text("pool", pool)
    if not name:
        raise InvalidArgumentError("pool is empty; expected the name of a pool, or None for the default")
    return name


def is_url(path: object) -> bool:
    return isinstance(path, str) and re.match(r"[\w+:]+://", path) is not None


def convert_path(parameter: str, value: object) -> Path:
    """Returns an absolute path, which stays valid after chdir and in other processes."""
    if not isinstance(value, str | os.PathLike):
        raise ArgumentTypeError(f"{parameter} is {value!r}; expected a path")
    if "\0" in os.fspath(value):
        raise InvalidArgumentError(f"{parameter} is {value!r}, which contains a null character")
    if is_url(value):
        raise InvalidArgumentError(
            f"{parameter} is the URL {value!r}; only Parquet and Arrow files may be remote"
        )
    return Path(value).absolute()


def find_member(parameter: str, name: object, enumeration: type[Member]) -> Member:
    if not isinstance(name, str) or name not in enumeration.__members__:
        raise InvalidArgumentError(
            f"{parameter} is {name!r}; expected one of {', '.join(enumeration.__members__)}"
        )
    return enumeration[name]


def convert_dtype(dtype: object) -> DataType:
    """Accepts a name, a NumPy dtype or scalar type, or a torch dtype."""
    name = np.dtype(dtype).name if isinstance(dtype, type) else str(dtype).removeprefix("torch.")
    return find_member("dtype", name, DataType)


def convert_table_options(
    rows: object = 0,
    dim: object = 0,
    dtype: object = "float32",
    key_type: object = "row_id",
    *,
    unwritten_rows: object,
    initial_seed: object,
    initial_scale: object,
) -> TableOptions:
    return TableOptions(
        convert_unsigned("rows", rows),
        convert_unsigned("dim", dim, 32),
        convert_dtype(dtype),
        find_member("unwritten_rows", unwritten_rows, UnwrittenRows),
        convert_unsigned("initial_seed", initial_seed),
        convert_nonnegative("initial_scale", initial_scale),
        find_member("key_type", key_type, KeyType),
    )
