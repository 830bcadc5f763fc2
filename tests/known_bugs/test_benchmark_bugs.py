"""Limits that only the benchmarks exceed. Each test needs the whole machine."""

import json
import subprocess
from pathlib import Path

import pytest
from dev_cluster import BIN_DIRECTORY
from known_bug import check_symptom_absent, mark_known_bug, needs_root
from kobalt_bench.figure import P99_LIMIT_MILLISECONDS, Figure
from kobalt_bench.guest_fleet import list_p99_milliseconds
from kobalt_bench.production_job import KILL_SECOND, QUIET_GROUP

BENCH_DIRECTORY = Path(__file__).resolve().parents[2] / "bench"

pytestmark = pytest.mark.full


def run_benchmark(name, *arguments, check):
    command = [BENCH_DIRECTORY / name, "--bin-directory", BIN_DIRECTORY, *arguments]
    return subprocess.run(command, stdout=subprocess.PIPE, check=check).stdout


@mark_known_bug("PROMISE-1", is_strict=False)
def test_p99_of_quiet_guests_keeps_its_limit_during_a_rebuild():
    loss = json.loads(run_benchmark("main_job", "--json", check=True))["server_loss"]
    seconds = range(KILL_SECOND, loss["end_second"])
    p99_milliseconds = max(list_p99_milliseconds(loss[QUIET_GROUP]["all"], seconds))
    check_symptom_absent(p99_milliseconds < P99_LIMIT_MILLISECONDS, f"{p99_milliseconds=}")


@needs_root
@mark_known_bug("PROMISE-17", is_strict=False)
def test_rebuild_keeps_its_rate_at_half_of_the_peak(tmp_path):
    output_path = tmp_path / "results.json"
    # A missed limit makes the exit status 1. A run that ends with an error writes no result.
    run_benchmark("failures", "6/kill/4k", "--size-divisor=2", "--output", output_path, check=False)
    (result,) = json.loads(output_path.read_text())
    figures = {figure["name"]: Figure(**figure) for figure in result["figures"]}
    rate = figures["rebuild rate per survivor"]
    check_symptom_absent(not rate.is_missed(), rate)
