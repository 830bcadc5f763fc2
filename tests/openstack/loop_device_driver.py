"""The driver, with nbdfuse and a loop device in place of the kernel's NBD driver.

The test machine may lack that. tests/cluster/test_cinder_driver.py covers the real device.
"""

import contextlib
import subprocess
import time
from pathlib import Path

from kobalt_cinder.driver import KobaltDriver

DEVICE_DIRECTORY = Path("/run/devices")


def create_loop_device(uri, link_path, cleanups):
    mount_directory = link_path.with_suffix(".fuse")
    mount_directory.mkdir(parents=True, exist_ok=True)
    process = subprocess.Popen(["nbdfuse", mount_directory / "disk", uri])
    cleanups.callback(process.wait)
    while not (mount_directory / "disk").exists():
        assert process.poll() is None, f"nbdfuse exited with {process.returncode}"
        time.sleep(0.05)
    cleanups.callback(subprocess.check_call, ["umount", "--lazy", mount_directory])
    command = ["losetup", "--find", "--show", "--direct-io=on", mount_directory / "disk"]
    device_path = Path(subprocess.check_output(command, text=True).strip())
    # The kernel frees an open, detached device at its last close, also if this process is killed.
    cleanups.enter_context(device_path.open("rb"))
    subprocess.check_call(["losetup", "--detach", device_path])
    link_path.symlink_to(device_path)
    cleanups.callback(link_path.unlink)


class LoopDeviceDriver(KobaltDriver):
    PROTOCOL = "nbd"

    def do_setup(self, context):
        super().do_setup(context)
        self._cleanups = {}

    def _attach_to_gateway(self, volume, gateway_name):
        uri = super()._attach_to_gateway(volume, gateway_name)
        link_path = DEVICE_DIRECTORY / f"{gateway_name}-{volume.name}"
        if not link_path.is_symlink():
            with contextlib.ExitStack() as cleanups:
                create_loop_device(uri, link_path, cleanups)
                self._cleanups[gateway_name, volume.name] = cleanups.pop_all()
        return str(link_path)

    def _detach_from_gateway(self, volume, gateway_name):
        self._cleanups.pop((gateway_name, volume.name), contextlib.ExitStack()).close()
        super()._detach_from_gateway(volume, gateway_name)
