import enum
from pathlib import Path
from typing import Any

from numpy.typing import NDArray

_InfoFields = tuple[str, int, int, str, str, int, float]

class DataType(enum.Enum):
    float32 = 0
    float16 = 1
    bfloat16 = 2
    float64 = 3
    int8 = 4
    uint8 = 5
    int32 = 6
    int64 = 7

class UnwrittenRows(enum.Enum):
    zeros = 0
    random = 1
    error = 2

class ShardOrder(enum.Enum):
    checked = 0
    numeric = 1
    given = 2

class CallKind(enum.Enum):
    get = 0
    put = 1
    add = 2
    compare_and_set = 3

class Table:
    def get_info(self) -> _InfoFields: ...
    def export_file(self, path: Path, tensor_name: str, /) -> None: ...

class Operation:
    def __init__(
        self,
        table: Table,
        kind: CallKind,
        ids: NDArray[Any],
        rows: NDArray[Any],
        versions: NDArray[Any] | None,
        timeout_seconds: float | None,
        expected_version: int,
        /,
    ) -> None: ...
    def wait(self, timeout_seconds: float | None, /) -> bool: ...
    def is_complete(self) -> bool: ...
    def cancel(self) -> None: ...

class Client:
    @staticmethod
    def connect(
        cluster_file: Path, cache_bytes: int, deduplicate: bool, timeout_seconds: float, /
    ) -> Client: ...
    def create_table(
        self,
        name: str,
        row_count: int,
        dimension: int,
        data_type: DataType,
        unwritten_rows: UnwrittenRows,
        seed: int,
        scale: float,
        /,
    ) -> Table: ...
    def open_table(self, name: str, /) -> Table: ...
    def list_tables(self) -> list[_InfoFields]: ...
    def drop_table(self, name: str, /) -> None: ...
    def import_table(
        self,
        name: str,
        paths: list[Path],
        tensor_name: str,
        data_type: DataType | None,
        raw_dimension: int,
        expected_row_count: int | None,
        part_index: int,
        part_count: int,
        order: ShardOrder,
        /,
    ) -> Table: ...
    def get_statistics(self) -> tuple[int, int, int, int, int, int, int, int]: ...
