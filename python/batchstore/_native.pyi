import enum
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

_InfoFields = tuple[str, int, int, str, str, int, float, bool, str, str]
_Request = tuple[Any, ...]
_ProgressCallback = Callable[[int, int], object]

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

class KeyType(enum.Enum):
    row_id = 0
    uint64 = 1

class ShardOrder(enum.Enum):
    checked = 0
    numeric = 1
    given = 2

class CallKind(enum.Enum):
    put = 0
    add = 1
    compare_and_set = 2
    gradient = 3
    delete = 4

class OptimizerKind(enum.Enum):
    sgd = 0
    adagrad = 1
    row_wise_adagrad = 2
    adam = 3

class TableOptions:
    def __init__(
        self,
        row_count: int,
        dimension: int,
        data_type: DataType,
        unwritten_rows: UnwrittenRows,
        seed: int,
        scale: float,
        key_type: KeyType,
        /,
    ) -> None: ...

class OptimizerStep:
    def __init__(
        self,
        kind: OptimizerKind,
        learning_rate: float,
        epsilon: float,
        initial_accumulator: float,
        beta1: float,
        beta2: float,
        step_number: int,
        stochastic_rounding: bool,
        /,
    ) -> None: ...

class Table:
    def get_info(self) -> _InfoFields: ...
    def refresh_info(self) -> None: ...
    def is_snapshot(self) -> bool: ...
    def resize(self, row_count: int, /) -> None: ...
    def migrate(self, pool: str, on_progress: _ProgressCallback, /) -> None: ...
    def cancel_migration(self) -> None: ...
    def get_creation_id(self) -> int: ...
    def get_incarnation(self) -> int: ...
    def open_optimizer_state(self, kind: OptimizerKind, /) -> Table: ...
    def find_optimizer_state(self, kind: OptimizerKind, /) -> Table: ...
    def drop_optimizer_state(self, kind: OptimizerKind, /) -> None: ...
    def export_file(
        self,
        path: Path,
        tensor_name: str,
        is_written_only: bool,
        part_index: int,
        part_count: int,
        base_snapshot: str,
        uses_snapshot: bool,
        on_progress: _ProgressCallback,
        /,
    ) -> None: ...

class ExportSource:
    def __init__(self, table: Table, uses_snapshot: bool, /) -> None: ...
    def open_table(self) -> Table: ...
    def close(self) -> None: ...

class CompletionQueue:
    def get_descriptor(self) -> int: ...
    def take_tokens(self) -> list[int]: ...

class Operation:
    def add_subscriber(self, queue: CompletionQueue, token: int, /) -> None: ...
    def wait(self, timeout_seconds: float | None, /) -> bool: ...
    def is_complete(self) -> bool: ...
    def cancel(self) -> None: ...

class Client:
    @staticmethod
    def connect(
        cluster_file: Path,
        cache_bytes: int,
        deduplicate: bool,
        timeout_seconds: float,
        max_queued_writes: int,
        cache_name: str,
        slow_lookup_seconds: float = ...,
        index_cache_bytes: int = ...,
        /,
    ) -> Client: ...
    def create_table(self, name: str, options: TableOptions, pool: str, /) -> Table: ...
    def open_table(
        self, name: str, follows_name: bool, creation_id: int, incarnation: int | None, /
    ) -> Table: ...
    def rename_tables(self, names: Sequence[tuple[str, str]], replaces: bool, /) -> None: ...
    def list_tables(self) -> list[_InfoFields]: ...
    def drop_table(self, name: str, /) -> None: ...
    def create_snapshots(self, snapshots: list[tuple[Table, str]], /) -> list[Table]: ...
    def accept_restores(self) -> None: ...
    def resolve_incarnation(self, creation_id: int, incarnation: int, /) -> int: ...
    def restore_snapshots(self, snapshots: list[tuple[Table, str]], /) -> None: ...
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
        replaces: bool,
        pool: str,
        keys_path: Path | None,
        table_options: TableOptions,
        on_progress: _ProgressCallback,
        /,
    ) -> Table: ...
    def wait_for_queued_writes(self) -> None: ...
    def flush(self) -> None: ...
    def get_statistics(self) -> tuple[int, int, int, int, int, int, int, int, int, dict[str, float]]: ...

class FinalFlush:
    def __init__(self, client: Client, /) -> None: ...
    def flush_writes(self) -> bool: ...

def scan_table(table: Table, cursor: int, max_bytes: int, /) -> tuple[bytearray, bytearray, int | None]: ...
def count_rows(table: Table, /) -> int: ...
def delete_stale_rows(table: Table, max_age_seconds: float, /) -> int: ...
def sum_rows(source: object, source_indices: object, target: object, target_indices: object, /) -> None: ...
def start_lookups(
    client: Client, requests: Sequence[_Request], timeout: float | None, is_blocking: bool, /
) -> Operation: ...
def start_array_lookups(
    client: Client,
    elements: list[Any],
    arrays_module: object,
    table_type: type,
    find_native_table: Callable[[Any], Table | None],
    timeout: float | None,
    is_blocking: bool,
    /,
) -> tuple[Operation, list[Any]] | None: ...
def run_writes(client: Client, requests: Sequence[_Request], timeout: float | None, /) -> None: ...
def enqueue_writes(client: Client, requests: Sequence[_Request], timeout: float | None, /) -> Operation: ...
def run_compare_and_set(
    client: Client, request: _Request, expected_version: int, timeout: float | None, /
) -> None: ...
def fail_process_at_exit() -> None: ...
