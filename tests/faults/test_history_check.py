"""The checks reject a real history in which one call has been altered."""

import copy
import json
from collections.abc import Callable, Iterator
from pathlib import Path

import pytest
from fault_run import FaultRun
from recorder import run_recorder
from support.local_cluster import Json, wait_until


def list_row_calls(calls: list[Json]) -> list[tuple[Json, Json]]:
    """Returns the successful calls on row 0 of the created table, each with that row, in file order."""
    successful_calls = [call for call in calls if call["code"] == "ok" and not call["is_imported"]]
    return [(call, row) for call in successful_calls for row in call["rows"] if row["id"] == 0]


def find_read_with_add(calls: list[Json]) -> tuple[Json, Json] | None:
    """Returns an acknowledged add, and a row that was read with its version."""
    row_calls = list_row_calls(calls)
    adds = {row["version"]: call for call, row in row_calls if call["kind"] == "add"}
    reads = (row for call, row in row_calls if call["kind"] == "get" and row["version"] in adds)
    return next(((adds[row["version"]], row) for row in reads), None)


def find_call(calls: list[Json], kind: str) -> tuple[Json, Json] | None:
    return next(((call, row) for call, row in reversed(list_row_calls(calls)) if call["kind"] == kind), None)


def make_stale_read(calls: list[Json]) -> None:
    find_call(calls, "get")[1].update(find_read_with_add(calls)[1])


def lose_all_writes(calls: list[Json]) -> None:
    find_call(calls, "get")[1].update(version=0, number=0, adds=[])


def make_wrong_bytes(calls: list[Json]) -> None:
    find_call(calls, "get")[1]["is_valid"] = False


def replace_adds(calls: list[Json], transform: Callable[[list[int]], list[int]]) -> None:
    """Alters every read of one version alike."""
    version = find_read_with_add(calls)[1]["version"]
    for call, row in list_row_calls(calls):
        if call["kind"] == "get" and row["version"] == version:
            row["adds"] = transform(row["adds"])


def lose_add(calls: list[Json]) -> None:
    replace_adds(calls, lambda _: [])


def apply_add_twice(calls: list[Json]) -> None:
    replace_adds(calls, lambda adds: [*adds, adds[-1]])


def reject_applied_add(calls: list[Json]) -> None:
    call = find_read_with_add(calls)[0]
    call["code"] = "unavailable"
    call["rows"][0]["version"] = 0


def skip_version_check(calls: list[Json]) -> None:
    find_call(calls, "compare_and_set")[0]["expected_version"] = 12345


def drop_reads_of_one_row(calls: list[Json]) -> None:
    """Keeps the reads before the last write, since one may identify a write with an unknown outcome."""
    row_calls = list_row_calls(calls)
    write_end_ns = max(call["end_ns"] for call, _ in row_calls if call["kind"] != "get")
    for call, row in row_calls:
        if call["kind"] == "get" and call["start_ns"] >= write_end_ns:
            call["rows"].remove(row)


@pytest.fixture(scope="module")
def recorded_calls(tmp_path_factory: pytest.TempPathFactory) -> Iterator[list[Json]]:
    run = FaultRun(tmp_path_factory.mktemp("cluster"))
    try:
        run.start_cluster(server_count=7, code="simplex7")
        run.start_recorder()
        calls = run.recorder.calls

        def has_all_kinds() -> bool:
            run.recorder.read_new_calls()
            read, put = find_read_with_add(calls), find_call(calls, "put")
            return bool(
                read
                and put
                and put[1]["version"] > read[1]["version"]
                and find_call(calls, "compare_and_set")
            )

        wait_until(has_all_kinds, "row 0 has had every kind of call")
        run.check_promises()
        yield calls
    finally:
        run.destroy()


@pytest.mark.parametrize(
    ("alter_calls", "expected_error"),
    [
        (make_stale_read, "is ordered after it"),
        (lose_all_writes, "is ordered after it"),
        (make_wrong_bytes, "wrong bytes"),
        (lose_add, "an add was lost"),
        (apply_add_twice, "applied twice"),
        (reject_applied_add, "rejected or never sent"),
        (skip_version_check, "replaced another version"),
        (drop_reads_of_one_row, "no read follows the last write"),
    ],
)
def test_altered_history_is_rejected(
    recorded_calls: list[Json], tmp_path: Path, alter_calls: Callable[[list[Json]], None], expected_error: str
) -> None:
    calls = copy.deepcopy(recorded_calls)
    alter_calls(calls)
    history_file = tmp_path / "history.jsonl"
    history_file.write_text("".join(json.dumps(call) + "\n" for call in calls))
    result = run_recorder("check", history_file)
    assert result.returncode == 1
    assert expected_error in result.stderr
