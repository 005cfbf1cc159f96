"""`batchstore code`, through its JSON interface."""

import functools
import json
import operator

import pytest
from support.local_cluster import Json, get_error, run_batchstore

DEFAULT_SPEC = "simplex15,simplex15"


def plan_lines(spec: str, *lines: str) -> list[Json]:
    output = run_batchstore("code", "plan", spec, input="\n".join(lines)).stdout
    return [json.loads(line) for line in output.splitlines()]


@pytest.mark.parametrize("spec", [DEFAULT_SPEC, "lifted8", "replica3"])
def test_plan_decodes_under_printed_generator(spec: str) -> None:
    info = json.loads(run_batchstore("code", "info", spec, "--json").stdout)
    columns = [int(column, 16) for column in info["generator_columns"]]
    assert max(columns).bit_length() == info["k"]
    batch = {"requests": [0] * info["degraded_t"], "down": list(range(info["f"]))}
    sets = plan_lines(spec, json.dumps(batch))[0]["sets"]
    sums = [functools.reduce(operator.xor, (columns[position] for position in members)) for members in sets]
    assert sums == [columns[0]] * info["degraded_t"]
    used = batch["down"] + [position for members in sets for position in members]
    assert len(used) == len(set(used))


def test_each_bad_line_gets_error_and_later_lines_are_planned() -> None:
    causes = {
        "{": "not a JSON object",
        "{}": "'requests' must be an array",
        '{"requests":[0,225]}': "requests[1] must be an integer from 0 to 224",
        '{"requests":[1.5]}': "requests[0]",
        '{"requests":[0],"down":[-1]}': "down[0]",
        '{"requests":[0],"failed":[0]}': "only fields",
        json.dumps({"requests": [0] * 65}): "exceed t = 64",
        "[" * 60000: "not a JSON object",
        "[" * 70000: "exceeds 65536 bytes",
    }
    *errors, plan = plan_lines(DEFAULT_SPEC, *causes, '{"requests":[3]}')
    for error, cause in zip(errors, causes.values(), strict=True):
        assert cause in error["error"]
    assert plan["sets"] == [[3]]


def test_bad_arguments_name_the_cause() -> None:
    assert "unknown component 'simplex16'" in get_error("code", "info", "simplex16", "--json")
    assert "with more servers" in get_error("code", "recommend", "--servers", 20, "--batch", 64)


def test_recommendation_meets_limits() -> None:
    result = run_batchstore(
        "code", "recommend", "--servers", 480, "--max-overhead", 6, "--batch", 40, "--json"
    )
    assert [code["spec"] for code in json.loads(result.stdout)["codes"]] == ["qc17_8,qc27_10"]


@pytest.mark.parametrize(("row_bytes", "expected_overhead"), [(64, 50.98), (256, 23.29), (4096, 14.64)])
def test_storage_overhead_counts_the_metadata_of_small_rows(row_bytes: int, expected_overhead: float) -> None:
    output = run_batchstore("code", "info", DEFAULT_SPEC, "--row-bytes", row_bytes, "--json").stdout
    assert json.loads(output)["storage_overhead"] == expected_overhead


def test_max_overhead_applies_to_the_row_size() -> None:
    arguments = ["code", "recommend", "--servers", 480, "--max-overhead", 15, "--json"]
    large_codes = json.loads(run_batchstore(*arguments).stdout)["codes"]
    small_codes = json.loads(run_batchstore(*arguments, "--row-bytes", 64).stdout)["codes"]
    assert DEFAULT_SPEC in [code["spec"] for code in large_codes]
    assert DEFAULT_SPEC not in [code["spec"] for code in small_codes]
    assert max(code["storage_overhead"] for code in small_codes) <= 15


def test_recommendation_for_a_fault_limit_has_few_spares() -> None:
    output = run_batchstore("code", "recommend", "--servers", 480, "--failures", 6, "--json").stdout
    recommended = json.loads(output)["recommended"]
    assert recommended["f"] >= 6
    assert recommended["spares"] <= 48
    assert recommended["storage_overhead"] < 4
