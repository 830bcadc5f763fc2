"""Runs Tempest's volume API tests, and requires an explanation for each skip."""

import collections
import re

from cloud import FLAVOR_ID, LOG_DIRECTORY
from dev_cluster import MIB

CONFIG = """
[auth]
admin_username = admin
admin_password = test
admin_project_name = admin
admin_domain_name = Default
create_isolated_networks = false
tempest_roles = member
[identity]
uri_v3 = http://127.0.0.1:5000/v3
[identity-feature-enabled]
api_v2 = false
[compute]
image_ref = {image_id}
image_ref_alt = {image_id}
flavor_ref = {flavor_id}
flavor_ref_alt = {flavor_id}
[validation]
run_validation = false
[service_available]
cinder = true
glance = true
neutron = false
nova = true
swift = false
[volume]
min_microversion = 3.0
max_microversion = 3.70
storage_protocol = kobalt
vendor_name = Kobalt
disk_format = raw
backend_names = kobalt,second
[volume-feature-enabled]
backup = true
multi_backend = true
[oslo_concurrency]
lock_path = /run/lock
"""

# Maps a pattern of Tempest's reason to the explanation.
SKIP_EXPLANATIONS = {
    "Manage (volume|snapshot) tests are disabled": "the driver does not adopt existing volumes",
    "Attached (encrypted )?volume extend is disabled": "Nova cannot grow a local device",
}
TIMEOUT_SECONDS = 3000


def run_tempest(cloud):
    # These guests only acknowledge the removal of disks. Their root disks are Nova's own files.
    image_id = cloud.upload_guest_image(b"\x01" * MIB, "rdinit=/bin/busybox -- sleep 1d")
    cloud.run_program("tempest-init", "tempest", "init", "/tempest")
    (cloud.root / "tempest/etc/tempest.conf").write_text(
        CONFIG.format(image_id=image_id, flavor_id=FLAVOR_ID)
    )
    command = ("tempest", "run", "--concurrency", "4", "--regex", r"^tempest\.api\.volume\.")
    cloud.run_program(
        "tempest", "env", "--chdir=/tempest", *command, timeout_seconds=TIMEOUT_SECONDS
    )

    output = (LOG_DIRECTORY / "tempest.log").read_text()
    skips = collections.defaultdict(list)
    for name, reason in re.findall(r"tempest\.api\.volume\.([\w.]+).* SKIPPED: (.*)", output):
        matches = [
            text for pattern, text in SKIP_EXPLANATIONS.items() if re.search(pattern, reason)
        ]
        assert matches, f"{name} was skipped without an explanation: {reason}"
        skips[matches[0]].append(name)
    for explanation, names in skips.items():
        print(f"skipped: {explanation}", *sorted(names), sep="\n  ")
    passed_count = int(re.search(r"- Passed: (\d+)", output)[1])
    skipped_count = int(re.search(r"- Skipped: (\d+)", output)[1])
    assert passed_count > 0
    assert skipped_count == sum(map(len, skips.values()))
    print(f"passed  tempest ({passed_count} tests, and {skipped_count} skips)", flush=True)
