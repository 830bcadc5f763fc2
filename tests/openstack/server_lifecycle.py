"""Boots a server from a volume, snapshots it, live-migrates it and evacuates it."""

import random
import time

from cloud import FLAVOR_ID, LOG_DIRECTORY
from dev_cluster import GIB, MIB
from kobalt_bench import guest

# The guest writes to the first MiB, and beyond 8 MiB.
MARKER_OFFSET_BYTES = 2 * MIB


class ServerLifecycle:
    def __init__(self, cloud, directory):
        self.cloud = cloud
        self.directory = directory
        self.marker = random.randbytes(MIB)

    def run_steps(self):
        for step in (
            self.boot_server,
            self.snapshot_server,
            self.migrate_server,
            self.migrate_server,
            self.refuse_extension,
            self.evacuate_server,
            self.delete_server,
        ):
            start_time = time.monotonic()
            step()
            print(f"passed  {step.__name__} ({time.monotonic() - start_time:.0f} s)", flush=True)

    def boot_server(self):
        image_id = self.cloud.upload_guest_image(bytes(MARKER_OFFSET_BYTES) + self.marker)
        self.volume_id = self.create_volume(imageRef=image_id)
        disk = {"uuid": self.volume_id, "source_type": "volume", "destination_type": "volume"}
        server = {"name": "server", "flavorRef": FLAVOR_ID, "networks": "none"}
        body = {"server": server | {"block_device_mapping_v2": [disk | {"boot_index": 0}]}}
        self.server_id = self.cloud.call_api("nova", "POST", "/servers", body)["server"]["id"]
        self.wait_for_server()

    def snapshot_server(self):
        self.run_action("createImage", {"name": "snapshot"})
        (snapshot,) = self.cloud.call_api("cinderv3", "GET", "/snapshots")["snapshots"]
        self.snapshot_id = snapshot["id"]
        self.wait_for_status("snapshot", self.snapshot_id, "available")
        self.copy_ids = [
            self.create_volume(snapshot_id=self.snapshot_id),
            self.create_volume(source_volid=self.volume_id),
        ]
        self.wait_for_server()

    def migrate_server(self):
        source = self.fetch_host()
        migration_count = len(self.list_migrations())
        self.run_action("os-migrateLive", {"host": None, "block_migration": "auto"})
        self.wait_for_migration(migration_count + 1, "completed")
        assert self.wait_for_server() != source

    def refuse_extension(self):
        path = f"/volumes/{self.volume_id}/action"
        self.cloud.call_api("cinderv3", "POST", path, {"os-extend": {"new_size": 2}})
        assert self.wait_for_status("volume", self.volume_id, "in-use")["size"] == 1
        assert self.fetch_kobalt_volume()["size_bytes"] == GIB
        self.cloud.wait_until(
            lambda: self.cloud.call_api("cinderv3", "GET", "/messages")["messages"],
            "Cinder tells the user of the refusal",
        )

    def evacuate_server(self):
        source = self.fetch_host()
        migration_count = len(self.list_migrations())
        self.cloud.kill_compute_host(source)
        path = f"/os-services?binary=nova-compute&host={source}"
        (service,) = self.cloud.call_api("nova", "GET", path)["services"]
        self.cloud.call_api("nova", "PUT", f"/os-services/{service['id']}", {"forced_down": True})
        self.run_action("evacuate", {})
        self.wait_for_migration(migration_count + 1, "done")
        assert self.wait_for_server() != source

    def delete_server(self):
        """The copies outlast their origins."""
        self.cloud.call_api("nova", "DELETE", f"/servers/{self.server_id}")
        self.wait_for_status("volume", self.volume_id, "available")
        self.check_contents(self.volume_id)
        self.delete_volume(self.volume_id)
        for volume_id in self.copy_ids:
            self.check_contents(volume_id)
            self.delete_volume(volume_id)

    def create_volume(self, **source):
        body = {"volume": {"size": 1} | source}
        volume_id = self.cloud.call_api("cinderv3", "POST", "/volumes", body)["volume"]["id"]
        self.wait_for_status("volume", volume_id, "available")
        return volume_id

    def delete_volume(self, volume_id):
        self.cloud.call_api("cinderv3", "DELETE", f"/volumes/{volume_id}?cascade=true")
        self.cloud.wait_until(
            lambda: volume_id not in str(self.cloud.call_api("cinderv3", "GET", "/volumes")),
            f"volume {volume_id} is deleted",
        )

    def check_contents(self, volume_id):
        path = self.directory / "export.raw"
        self.cloud.cluster.run_kobalt("volume", "export", f"volume-{volume_id}", path)
        with path.open("rb") as file:
            assert any(file.read(MARKER_OFFSET_BYTES)), "the guest's writes are missing"
            assert file.read(MIB) == self.marker, "the image's data is missing"
        path.unlink()

    def run_action(self, name, arguments):
        self.cloud.call_api("nova", "POST", f"/servers/{self.server_id}/action", {name: arguments})

    def fetch_server(self):
        return self.cloud.call_api("nova", "GET", f"/servers/{self.server_id}")["server"]

    def fetch_host(self):
        return self.fetch_server()["OS-EXT-SRV-ATTR:host"]

    def fetch_kobalt_volume(self):
        return self.cloud.cluster.query_json("volume", "info", f"volume-{self.volume_id}")

    def list_migrations(self):
        migrations = self.cloud.call_api("nova", "GET", "/os-migrations")["migrations"]
        return sorted(migrations, key=lambda migration: migration["id"])

    def poll_resource(self, fetch_resource, expected_status):
        def fetch_if_expected():
            resource = fetch_resource()
            assert not resource["status"].lower().startswith(("error", "failed")), resource
            is_idle = not resource.get("OS-EXT-STS:task_state")
            return resource if resource["status"] == expected_status and is_idle else None

        return self.cloud.wait_until(fetch_if_expected, f"status={expected_status}")

    def wait_for_status(self, kind, resource_id, expected_status):
        path = f"/{kind}s/{resource_id}"
        return self.poll_resource(
            lambda: self.cloud.call_api("cinderv3", "GET", path)[kind], expected_status
        )

    def wait_for_migration(self, migration_count, expected_status):
        self.cloud.wait_until(lambda: len(self.list_migrations()) == migration_count, "a migration")
        self.poll_resource(lambda: self.list_migrations()[-1], expected_status)

    def wait_for_server(self):
        """Returns the host, once only that has the volume and the guest has verified its disk."""
        host = self.poll_resource(self.fetch_server, "ACTIVE")["OS-EXT-SRV-ATTR:host"]

        def is_sole_holder():
            volume = self.fetch_kobalt_volume()
            return (volume["holder"], volume["sharer"]) == (host, None)

        self.cloud.wait_until(is_sole_holder, f"only {host} has the volume")
        path = self.cloud.root / f"hosts/{host}/var/lib/nova/instances/{self.server_id}/console.log"
        try:
            guest.Console(path).wait_for_rounds()
        finally:
            (LOG_DIRECTORY / f"console-{host}.log").write_bytes(path.read_bytes())
        return host
