"""The join of a hypervisor, with a stub for systemctl and private mounts of /etc and /run."""

import contextlib
import os

import pytest
from dev_cluster import BIN_DIRECTORY, run_command
from test_deployment import Deployment

# Like systemd with a unit of Type=notify, it returns at READY=1 unless it has --no-block.
SYSTEMCTL_STUB = """#!/usr/bin/python3
import os, socket, subprocess, sys
if "--no-block" not in sys.argv and {"--now", "start", "restart"} & set(sys.argv):
    listener = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    listener.bind("/run/notify")
    arguments = open("/etc/kobalt/services/kobalt-gateway").read().split('"')[1].split()
    environment = os.environ | {"NOTIFY_SOCKET": "/run/notify"}
    subprocess.Popen(["kobalt-gateway", *arguments, "--http-address=off"], env=environment)
    while b"READY=1" not in listener.recv(4096):
        pass
    open(sys.argv[0] + ".ready", "w").close()
"""


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("is_founded", [False, True])
def test_join_waits_for_the_gateway_only_in_a_founded_cluster(short_tmp_path, is_founded):
    """HANG-251."""
    with contextlib.ExitStack() as stack:
        deployment = Deployment(short_tmp_path, stack)
        deployment.initialize_cluster(1, "--partitions=16")
        path = deployment.directory / "host.invitation"
        deployment.run_kobalt("admin", "cluster", "invite", "gateway", path, "--name=host")
        deployment.start_monitor(1)
        for number in (1, 2, 3):
            deployment.start_server(number)
        if is_founded:
            deployment.wait_until_healthy()
        stub_path = deployment.directory / "systemctl"
        stub_path.write_text(SYSTEMCTL_STUB)
        stub_path.chmod(0o755)
        script = (
            "mount -t tmpfs tmpfs /run; mkdir -p /run/systemd/system; mount -t tmpfs tmpfs /etc;"
            f"PATH={deployment.directory}:{BIN_DIRECTORY}:$PATH;"
            f"exec kobalt cluster join {path} --config=/etc/kobalt/kobalt.toml"
        )
        process = run_command("unshare", "--mount", "--pid", "--kill-child", "sh", "-ec", script)
    assert stub_path.with_suffix(".ready").exists() == is_founded
    assert ("once it can list its volumes" in process.stderr) != is_founded
