"""Limits that a directed scenario of the simulator exceeds in few of its seeds."""

import subprocess

from dev_cluster import BIN_DIRECTORY
from known_bug import check_symptom_absent, mark_known_bug


# Which seeds fail changes with any change of the messages.
@mark_known_bug("PROMISE-39", is_strict=False)
def test_overload_repeats_at_most_five_percent_of_the_work():
    arguments = ["--scenario", "recover_from_overload", "--seeds", "200", "--jobs", "4"]
    result = subprocess.run(
        [BIN_DIRECTORY / "kobalt-simulator", *arguments],
        capture_output=True,
        text=True,
        check=False,
    )
    check_symptom_absent("of the work is repeated" not in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr
