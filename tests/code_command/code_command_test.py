"""Tests `batchstore code` through its JSON interface. The first argument is the executable."""

import functools
import json
import operator
import subprocess
import sys
import unittest

DEFAULT_SPEC = "simplex15,simplex15"


def run_code_command(*arguments, lines=()):
    command = [sys.argv[1], "code", *arguments]
    return subprocess.run(command, input="\n".join(lines), capture_output=True, text=True, check=False)


class CodeCommandTest(unittest.TestCase):
    def test_plans_decode_under_printed_generator(self):
        for spec in (DEFAULT_SPEC, "lifted8", "replica3"):
            info = json.loads(run_code_command("info", spec, "--json").stdout)
            columns = [int(column, 16) for column in info["generator_columns"]]
            self.assertEqual(max(columns).bit_length(), info["k"])
            batch = {"requests": [0] * info["degraded_t"], "down": list(range(info["f"]))}
            sets = json.loads(run_code_command("plan", spec, lines=[json.dumps(batch)]).stdout)["sets"]
            sums = [functools.reduce(operator.xor, (columns[p] for p in members)) for members in sets]
            self.assertEqual(sums, [columns[0]] * info["degraded_t"])
            used = batch["down"] + [position for members in sets for position in members]
            self.assertEqual(len(used), len(set(used)))

    def test_each_bad_line_gets_error_and_later_lines_are_planned(self):
        causes = {
            "{": "not a JSON object",
            "{}": "'requests' must be an array",
            '{"requests":[0,225]}': "requests[1] must be an integer from 0 to 224",
            '{"requests":[1.5]}': "requests[0]",
            '{"requests":[0],"down":[-1]}': "down[0]",
            '{"requests":[0],"dwon":[0]}': "only fields",
            json.dumps({"requests": [0] * 65}): "exceed t = 64",
            "[" * 60000: "not a JSON object",
            "[" * 70000: "exceeds 65536 bytes",
        }
        output = run_code_command("plan", DEFAULT_SPEC, lines=[*causes, '{"requests":[3]}']).stdout
        *errors, plan = map(json.loads, output.splitlines())
        for error, cause in zip(errors, causes.values(), strict=True):
            self.assertIn(cause, error["error"])
        self.assertEqual(plan["sets"], [[3]])

    def test_errors_go_to_standard_error_with_nonzero_status(self):
        for arguments, cause in (
            (["info", "simplex16"], "unknown component 'simplex16'"),
            (["recommend", "--servers", "20", "--batch", "64"], "with more servers"),
        ):
            result = run_code_command(*arguments, "--json")
            self.assertEqual((result.returncode, result.stdout), (1, ""))
            self.assertIn(cause, result.stderr)

    def test_recommendation_meets_limits(self):
        result = run_code_command(*"recommend --servers 480 --max-overhead 6 --batch 40 --json".split())
        self.assertEqual([code["spec"] for code in json.loads(result.stdout)["codes"]], ["qc17_8,qc27_10"])


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
