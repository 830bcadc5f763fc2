import contextlib
import os
import random
import re
import shlex
import signal
import sys
import tempfile
from pathlib import Path

import pytest
from dev_cluster import DevCluster
from verified_load import VerifiedLoad

CRASH_PATTERN = re.compile(r"invariant violated|Sanitizer|runtime error:|terminate called")


def check_logs(cluster):
    for path in cluster.directory.rglob("*.log"):
        text = path.read_text(errors="replace")
        assert not CRASH_PATTERN.search(text), f"{path} reports a crash:\n{text[-4000:]}"


@pytest.fixture(autouse=True)
def seed_random(request):
    """The output of a failed test has the command that repeats it with the same seed."""
    seed = int(os.environ.get("KOBALT_TEST_SEED", random.SystemRandom().getrandbits(32)))
    variables = {
        name: value for name, value in os.environ.items() if name.endswith("BIN_DIRECTORY")
    }
    variables["KOBALT_TEST_SEED"] = str(seed)
    assignments = [f"{name}={shlex.quote(value)}" for name, value in variables.items()]
    command = shlex.join([sys.executable, "-m", "pytest", "-m", "", request.node.nodeid])
    print("To repeat this test:", *assignments, command)
    random.seed(seed)


@pytest.fixture(params=[signal.SIGTERM, signal.SIGKILL], ids=["terminated", "killed"])
def signal_number(request):
    """Runs a test once with a clean stop and once with a crash."""
    return request.param


@pytest.fixture
def short_tmp_path():
    """Below tmp_path, the path of a Unix socket may exceed the limit of 107 bytes."""
    with tempfile.TemporaryDirectory() as name:
        yield Path(name)


@pytest.fixture
def unstarted_cluster(tmp_path):
    return DevCluster(tmp_path / "cluster")


@pytest.fixture
def start_cluster(unstarted_cluster):
    """Returns a function that starts one cluster. Its keywords are the options of `dev up`."""
    cluster = unstarted_cluster
    checks = contextlib.ExitStack()
    checks.callback(check_logs, cluster)
    checks.callback(cluster.destroy_cluster)

    def start(**options):
        cluster.create_cluster(**options)
        checks.callback(cluster.check_no_crash)
        return cluster

    with checks:
        yield start


@pytest.fixture
def start_load(start_cluster):
    """Returns a function that fills a volume and starts a VerifiedLoad on it."""
    with contextlib.ExitStack() as stack:

        def start(uri):
            load = VerifiedLoad(uri)
            stack.callback(load.request_stop)
            load.fill_volume()
            load.start_workers()
            return load

        yield start
