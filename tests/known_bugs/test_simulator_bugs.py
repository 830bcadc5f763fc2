"""Limits that a directed scenario of the simulator exceeds in few of its seeds."""

import subprocess

import pytest
from dev_cluster import BIN_DIRECTORY
from known_bug import check_symptom_absent, mark_known_bug


def make_case(bug_id, *values):
    # Which seeds fail changes with any change of the messages.
    return pytest.param(*values, marks=mark_known_bug(bug_id, is_strict=False), id=values[0])


@pytest.mark.parametrize(
    ("scenario", "first_seed", "seed_count", "symptom"),
    [
        make_case("PROMISE-39", "recover_from_overload", 1, 200, "of the work is repeated"),
    ],
)
def test_scenario_keeps_its_limit(scenario, first_seed, seed_count, symptom):
    arguments = [f"--scenario={scenario}", f"--seed={first_seed}", f"--seeds={seed_count}"]
    result = subprocess.run(
        [BIN_DIRECTORY / "kobalt-simulator", *arguments, "--jobs=4"],
        capture_output=True,
        text=True,
        check=False,
    )
    check_symptom_absent(symptom not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr
