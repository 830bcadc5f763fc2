"""Maps Cinder's driver interface to the management API. Volumes attach as kernel devices."""

import time
from pathlib import Path
from typing import Any

from cinder import exception, interface
from cinder.volume import configuration, driver
from oslo_config import cfg
from oslo_log import log

from kobalt_cinder.api_client import RETRY_DELAY_SECONDS, ApiClient, ApiError
from kobalt_cinder.kept_devices import KeptDevices

LOG = log.getLogger(__name__)

GIB = 1 << 30
REPLICA_COUNT = 3
# A clone at this depth is flattened. Kobalt's limit is 16, and each level slows unwritten blocks.
MAX_CLONE_DEPTH = 8
FLATTEN_TIMEOUT_SECONDS = 24 * 3600
# After this time a detach checks again whether its gateway is down.
DETACH_ATTEMPT_SECONDS = 5
POOL_EXTRA_SPEC = "kobalt:pool"
# Marks the connector of an upload or a download.
COPY_CONNECTOR_KEY = "kobalt_is_copy"

OPTIONS = [
    cfg.StrOpt(
        "kobalt_api_settings_file",
        default="/etc/cinder/kobalt.json",
        help="The file with the output of `kobalt token create NAME --json`.",
    ),
    cfg.IntOpt(
        "kobalt_api_timeout",
        default=50,
        min=1,
        help="Seconds for which a request is repeated while no monitor can execute it.",
    ),
    cfg.DictOpt(
        "kobalt_gateway_names",
        default={},
        help="HOST:GATEWAY for each host whose gateway has another name than the host.",
    ),
]
cfg.CONF.register_opts(OPTIONS, group=configuration.SHARED_CONF_GROUP)
cfg.CONF.import_opt("state_path", "cinder.common.config")

Connector = dict[str, Any]


def select_placement(volume: Any) -> dict[str, str]:
    """Returns the parameters of a creation or clone that follow from the volume's type."""
    extra_specs = volume.volume_type.extra_specs if volume.volume_type else {}
    if POOL_EXTRA_SPEC in extra_specs:
        raise exception.InvalidVolumeType(
            reason=f"{POOL_EXTRA_SPEC}={extra_specs[POOL_EXTRA_SPEC]}: the driver has no pools"
        )
    return {}


@interface.volumedriver
class KobaltDriver(driver.BaseVD):  # type: ignore[misc]
    VERSION = "1.0.0"
    PROTOCOL = "device"

    def __init__(self, *arguments: Any, **options: Any) -> None:
        super().__init__(*arguments, **options)
        self.configuration.append_config_values(OPTIONS)

    @staticmethod
    def get_driver_options() -> list[Any]:
        return OPTIONS

    def do_setup(self, context: Any) -> None:
        self._api = ApiClient(
            Path(self.configuration.kobalt_api_settings_file), self.configuration.kobalt_api_timeout
        )
        self._kept_devices = KeptDevices(Path(cfg.CONF.state_path) / "kobalt-kept-devices")
        # The volume and gateway names of the copies by Cinder that this process has attached.
        self._copy_connections: set[tuple[str, str]] = set()

    def check_for_setup_error(self) -> None:
        self._api.send_request("GET", "/v1/status")

    def _update_volume_stats(self) -> None:
        status = self._api.send_request("GET", "/v1/status").body
        free_bytes = max(status["capacity_bytes"] - status["used_bytes"], 0)
        self._stats = {
            "volume_backend_name": self.configuration.safe_get("volume_backend_name") or "kobalt",
            "vendor_name": "Kobalt",
            "driver_version": self.VERSION,
            "storage_protocol": "kobalt",
            "total_capacity_gb": round(status["capacity_bytes"] / REPLICA_COUNT / GIB, 2),
            "free_capacity_gb": round(free_bytes / REPLICA_COUNT / GIB, 2),
            "provisioned_capacity_gb": round(status["provisioned_bytes"] / GIB, 2),
            "total_volumes": status["volume_count"],
            "reserved_percentage": self.configuration.safe_get("reserved_percentage"),
            "max_over_subscription_ratio": self.configuration.safe_get(
                "max_over_subscription_ratio"
            ),
            "thin_provisioning_support": True,
            "thick_provisioning_support": False,
            "sparse_copy_volume": True,
            "multiattach": False,
            "online_extend_support": False,
            "filter_function": self.get_filter_function(),
            "goodness_function": self.get_goodness_function(),
        }

    def create_volume(self, volume: Any) -> None:
        body = {"name": volume.name, "size_bytes": volume.size * GIB, "may_exist": True}
        self._api.send_request("POST", "/v1/volumes", body | select_placement(volume))

    def create_volume_from_snapshot(self, volume: Any, snapshot: Any) -> None:
        self._create_clone(volume, f"{snapshot.volume_name}/snapshots/{snapshot.name}")

    def create_cloned_volume(self, volume: Any, src_vref: Any) -> None:
        self._create_clone(volume, src_vref.name)

    def delete_volume(self, volume: Any) -> None:
        self._detach_unused_devices(volume)
        self._api.change_volume(volume.name, "DELETE", "?if_exists=true&defer=true")

    def extend_volume(self, volume: Any, new_size: int) -> None:
        self._detach_unused_devices(volume)
        if gateway_names := self._fetch_gateway_names(volume):
            raise exception.InvalidVolume(
                reason=f"{volume.name} is attached to {', '.join(gateway_names)}, and Nova cannot "
                "show a guest the new size of a local device; detach the volume to extend it"
            )
        self._api.change_volume(volume.name, "POST", "/resize", {"size_bytes": new_size * GIB})

    def create_snapshot(self, snapshot: Any) -> None:
        body = {"snapshot": snapshot.name, "may_exist": True}
        self._api.send_request("POST", f"/v1/volumes/{snapshot.volume_name}/snapshots", body)

    def delete_snapshot(self, snapshot: Any) -> None:
        subpath = f"/snapshots/{snapshot.name}?if_exists=true&defer=true"
        self._api.change_volume(snapshot.volume_name, "DELETE", subpath)

    def revert_to_snapshot(self, context: Any, volume: Any, snapshot: Any) -> None:
        self._detach_unused_devices(volume)
        self._api.change_volume(volume.name, "POST", f"/snapshots/{snapshot.name}/rollback")

    def snapshot_revert_use_temp_snapshot(self) -> bool:
        """A rollback is atomic."""
        return False

    def create_export(self, context: Any, volume: Any, connector: Connector) -> None:
        """A gateway exports a volume when it attaches it."""

    def ensure_export(self, context: Any, volume: Any) -> None:
        """A gateway restores its exports itself."""

    def remove_export(self, context: Any, volume: Any) -> None:
        """An export ends with its attachment."""

    def validate_connector(self, connector: Connector) -> None:
        if not connector.get("host"):
            raise exception.InvalidConnectorException(missing="host")

    def initialize_connection(self, volume: Any, connector: Connector) -> dict[str, Any]:
        gateway_name = self._get_gateway_name(connector)
        is_for_guest = COPY_CONNECTOR_KEY not in connector and any(
            not attachment.connector or attachment.connector == connector
            for attachment in volume.volume_attachment
        )
        is_kept = gateway_name in self._kept_devices.list_gateway_names(volume.name)
        # A repeated detach is counted twice, so an attachment in Cinder overrides the record.
        is_unused = is_kept and not self._list_connectors(volume, gateway_name)
        if not is_unused and gateway_name in self._fetch_gateway_names(volume):
            self._check_device_reusable(volume, gateway_name, is_for_guest)
        self._kept_devices.remove_device(volume.name, gateway_name)
        self._detach_unused_devices(volume)
        device_path = self._attach_to_gateway(volume, gateway_name)
        if not is_for_guest:
            self._copy_connections.add((volume.name, gateway_name))
        return {
            "driver_volume_type": "local",
            "data": {"device_path": device_path, "discard": True},
        }

    def terminate_connection(self, volume: Any, connector: Connector | None, **_: Any) -> bool:
        """Returns whether the device remains for another attachment. No connector means all."""
        if connector:
            self._copy_connections.discard((volume.name, self._get_gateway_name(connector)))
        if connector and self._has_other_attachment(volume, connector):
            gateway_name = self._get_gateway_name(connector)
            # The end of a copy by Cinder does not change the attachment count.
            if connector in (connectors := self._list_connectors(volume, gateway_name)):
                self._kept_devices.add_device(volume.name, gateway_name, len(connectors))
            return True
        for gateway_name in self._fetch_gateway_names(volume):
            if not connector or gateway_name == self._get_gateway_name(connector):
                self._detach_from_gateway(volume, gateway_name)
                self._kept_devices.remove_device(volume.name, gateway_name)
        return False

    def clear_download(self, context: Any, volume: Any) -> None:
        """Ends the attachment of an image copy that a crash of cinder-volume has interrupted."""
        try:
            self.terminate_connection(volume, None)
        except ApiError as error:
            LOG.warning("%s stays attached: %s", volume.name, error)

    def _attach_volume(
        self, context: Any, volume: Any, properties: Connector, remote: bool = False
    ) -> Any:
        """Without the mark, a copy would count as the guest of any reserved attachment."""
        connector = properties | {COPY_CONNECTOR_KEY: True}
        return super()._attach_volume(context, volume, connector, remote)

    def _check_device_reusable(self, volume: Any, gateway_name: str, is_for_guest: bool) -> None:
        """Raises unless the device that `gateway_name` already has may get another user."""
        if is_for_guest:
            if not self._list_connectors(volume, gateway_name):
                raise exception.InvalidVolume(
                    reason=f"{volume.name} is attached to {gateway_name}, which Cinder has no "
                    "record of; make sure that nothing uses it, and detach it there"
                )
        # The path may lead to dm-crypt. A copy would read plaintext there, or format it.
        elif (volume.name, gateway_name) not in self._copy_connections and volume.encryption_key_id:
            raise exception.InvalidVolume(
                reason=f"{volume.name} is encrypted and attached to {gateway_name}, so Cinder "
                "cannot copy it on that host; detach it first"
            )

    def _create_clone(self, volume: Any, source_path: str) -> None:
        body = {"new_name": volume.name, "may_exist": True} | select_placement(volume)
        self._api.send_request("POST", f"/v1/volumes/{source_path}/clone", body)
        path = f"/v1/volumes/{volume.name}"
        clone = self._api.send_request("GET", path).body
        if clone["size_bytes"] < volume.size * GIB:
            self.extend_volume(volume, volume.size)
        if clone["clone_depth"] >= MAX_CLONE_DEPTH:
            self._api.send_request(
                "POST", f"{path}/flatten", timeout_seconds=FLATTEN_TIMEOUT_SECONDS
            )

    def _get_gateway_name(self, connector: Connector) -> str:
        self.validate_connector(connector)
        return str(
            self.configuration.kobalt_gateway_names.get(connector["host"], connector["host"])
        )

    def _fetch_gateway_names(self, volume: Any) -> list[str]:
        """Returns the holder and the other side of a migration. A deleted volume has neither."""
        try:
            state = self._api.send_request("GET", f"/v1/volumes/{volume.name}").body
        except ApiError as error:
            if error.error_code == "not_found":
                return []
            raise
        return [name for name in (state["holder"], state["sharer"]) if name]

    def _has_other_attachment(self, volume: Any, connector: Connector) -> bool:
        """A resize on one host has two attachments, and Cinder's own copies have no record."""
        connectors = self._list_connectors(volume, self._get_gateway_name(connector))
        return len(connectors) > (1 if connector in connectors else 0)

    def _list_connectors(self, volume: Any, gateway_name: str) -> list[Connector]:
        return [
            attachment.connector
            for attachment in volume.volume_attachment
            if (attachment.connector or {}).get("host")
            and self._get_gateway_name(attachment.connector) == gateway_name
        ]

    def _detach_unused_devices(self, volume: Any) -> None:
        """Two concurrent detaches on one host each see the other's record, and keep the device."""
        for gateway_name in self._kept_devices.list_gateway_names(volume.name):
            if not self._list_connectors(volume, gateway_name):
                if gateway_name in self._fetch_gateway_names(volume):
                    self._detach_from_gateway(volume, gateway_name)
                self._kept_devices.remove_device(volume.name, gateway_name)

    def _attach_to_gateway(self, volume: Any, gateway_name: str) -> str:
        """Returns the address. Only a live migration, or a copy by Cinder, needs a second host."""
        other_names = [name for name in self._fetch_gateway_names(volume) if name != gateway_name]
        body = {
            "gateway": gateway_name,
            "protocol": self.PROTOCOL,
            # The API refuses a plain attach beside a holder that Cinder has no record of.
            "migrate": any(self._list_connectors(volume, name) for name in other_names),
            "may_exist": True,
        }
        response = self._api.send_request("POST", f"/v1/volumes/{volume.name}/attach", body)
        return str(response.body["address"])

    def _detach_from_gateway(self, volume: Any, gateway_name: str) -> None:
        """Fences a gateway that is down, which Kobalt refuses while that renews its lease."""
        deadline = time.monotonic() + self._api.timeout_seconds
        while True:
            gateways = self._api.send_request("GET", "/v1/gateways").body
            is_down = all(
                item["state"] != "up" for item in gateways if item["name"] == gateway_name
            )
            if is_down:
                LOG.warning("Gateway %s is down; taking %s from it.", gateway_name, volume.name)
            body = {"gateway": gateway_name, "force": is_down, "if_exists": True}
            try:
                self._api.change_volume(
                    volume.name, "POST", "/detach", body, DETACH_ATTEMPT_SECONDS
                )
                return
            except ApiError as error:
                is_transient = error.error_code == "unavailable" or is_down
                if not is_transient or time.monotonic() >= deadline:
                    raise
            time.sleep(RETRY_DELAY_SECONDS)
