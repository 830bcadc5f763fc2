"""A libvirt guest with two NBD disks, whose firmware reads the first one once it is resumed."""

import contextlib

from dev_cluster import MIB, wait_until
from hypervisor import Hypervisor


@contextlib.contextmanager
def start_paused_guest(cluster, directory):
    """Yields the guest's Hypervisor. The volumes have the names of the disks, vda and vdb."""
    with contextlib.ExitStack() as stack:
        host = Hypervisor(cluster, directory, "host-1", stack)
        disks = ""
        for name in ("vda", "vdb"):
            cluster.create_volume(name, MIB)
            script = f"kobalt volume attach {name} >&2; kobalt volume info {name} --libvirt"
            disks += host.run_script(script).replace('dev="vda"', f'dev="{name}"')
        (directory / "domain.xml").write_text(f"""
            <domain type="qemu">
              <name>vm-1</name>
              <memory unit="MiB">32</memory>
              <os><type arch="x86_64" machine="q35">hvm</type></os>
              <devices>{disks}</devices>
            </domain>""")
        host.run_script(f"virsh create --paused {directory}/domain.xml")
        yield host


def resume_until_io_error(host):
    host.run_script("virsh resume vm-1")
    wait_until(lambda: "I/O error" in host.run_script("virsh domstate vm-1 --reason"), "the pause")
