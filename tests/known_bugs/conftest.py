"""Makes the modules and the fixtures of tests/cluster available."""

import runpy
import sys
from pathlib import Path

CLUSTER_TEST_DIRECTORY = Path(__file__).resolve().parents[1] / "cluster"
sys.path.append(str(CLUSTER_TEST_DIRECTORY))

# An import statement would find this module, which has the same name.
cluster_definitions = runpy.run_path(str(CLUSTER_TEST_DIRECTORY / "conftest.py"))
seed_random = cluster_definitions["seed_random"]
short_tmp_path = cluster_definitions["short_tmp_path"]
start_cluster = cluster_definitions["start_cluster"]
unstarted_cluster = cluster_definitions["unstarted_cluster"]
