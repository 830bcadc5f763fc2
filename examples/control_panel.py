#!/usr/bin/python3
"""A control panel for VMs on Kobalt, which uses only the management API and libvirt.

Usage: control_panel.py SETTINGS.json COMMAND VM ARGUMENT...

    create VM TEMPLATE@SNAPSHOT HOST
    snapshot VM SNAPSHOT
    migrate VM SOURCE_HOST DESTINATION_HOST
    recover VM HOST
    delete VM HOST

Repeat a command that was interrupted. docs/integrate/api.md describes the settings.
"""

import html
import http.client
import itertools
import json
import ssl
import sys
import time
import urllib.error
import urllib.parse
import urllib.request
import uuid
from collections.abc import Callable
from pathlib import Path
from string import Template
from typing import Any

import libvirt

RETRY_SECONDS = 120
RETRY_DELAY_SECONDS = 0.5


class Kobalt:
    def __init__(self, urls: list[str], token: str, ca_file: str | None) -> None:
        self.urls = urls
        self.token = token
        self.opener = urllib.request.build_opener(
            urllib.request.ProxyHandler({}),
            urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=ca_file)),
        )

    def post_request(self, path: str, **body: object) -> Any:
        return self.send_request(path, json.dumps(body).encode(), {})[0]

    def change_volume(self, name: str, action: str, **body: object) -> Any:
        """Spares a later volume of the name. A destructive request fails after any change."""
        _, sequence = self.send_request(f"/v1/volumes?prefix={name}&limit=1", None, {})
        path = f"/v1/volumes/{name}/{action}"
        return self.send_request(path, json.dumps(body).encode(), {"Kobalt-Sequence": sequence})[0]

    def send_request(self, path: str, body: bytes | None, headers: dict[str, str]) -> Any:
        """Returns the response's body and sequence.

        Tries the monitors in turn. The idempotency key makes the request take effect once.
        """
        headers = headers | {
            "Authorization": f"Bearer {self.token}",
            "Content-Type": "application/json",
            "Idempotency-Key": str(uuid.uuid4()),
        }
        deadline = time.monotonic() + RETRY_SECONDS
        urls = itertools.cycle(self.urls)
        while True:
            request = urllib.request.Request(next(urls) + path, body, headers)
            try:
                with self.opener.open(request, timeout=RETRY_SECONDS) as response:
                    return json.load(response), response.headers["Kobalt-Sequence"]
            except urllib.error.HTTPError as error:
                if error.code not in (429, 503) or time.monotonic() > deadline:
                    raise RuntimeError(json.load(error)["error"]["message"]) from None
            except (OSError, http.client.HTTPException):
                if time.monotonic() > deadline:
                    raise
            time.sleep(RETRY_DELAY_SECONDS)


class ControlPanel:
    """A VM's domain and its volume have one name. So do a host and its gateway."""

    def __init__(self, settings: dict[str, Any]) -> None:
        self.kobalt = Kobalt(settings["urls"], settings["token"], settings["ca_file"])
        self.hosts: dict[str, dict[str, str]] = settings["hosts"]
        self.domain_template = Template(Path(settings["domain_template"]).read_text())

    def create_vm(self, name: str, template: str, host: str) -> None:
        volume, snapshot = template.split("@")
        self.kobalt.post_request(
            f"/v1/volumes/{volume}/snapshots/{snapshot}/clone", new_name=name, may_exist=True
        )
        self.start_domain(name, host, force=False)

    def snapshot_vm(self, name: str, snapshot: str) -> None:
        self.kobalt.change_volume(name, "snapshots", snapshot=snapshot, may_exist=True)

    def migrate_vm(self, name: str, source: str, destination: str) -> None:
        self.kobalt.change_volume(name, "attach", gateway=destination, migrate=True)
        if domain := self.find_domain(name, source):
            address = self.hosts[destination]["migration_address"]
            domain.migrate3(
                self.connect_libvirt(destination),
                {"migrate_uri": f"tcp://{address}", "listen_address": address},
                libvirt.VIR_MIGRATE_LIVE,
            )
        self.kobalt.change_volume(name, "detach", gateway=source, if_exists=True)

    def recover_vm(self, name: str, host: str) -> None:
        """The VM's previous host is fenced, so it need not really be dead."""
        self.start_domain(name, host, force=True)

    def delete_vm(self, name: str, host: str) -> None:
        """The volume and its snapshots stay in the trash for a day."""
        if domain := self.find_domain(name, host):
            domain.destroy()
        self.kobalt.change_volume(name, "detach", gateway=host, if_exists=True)
        self.kobalt.change_volume(name, "trash", if_exists=True)

    def start_domain(self, name: str, host: str, force: bool) -> None:
        attachment = self.kobalt.change_volume(
            name, "attach", gateway=host, force=force, may_exist=True
        )
        if not self.find_domain(name, host):
            path = urllib.parse.unquote(attachment["address"].partition("?socket=")[2])
            xml = self.domain_template.substitute(name=name, path=html.escape(path))
            self.connect_libvirt(host).createXML(xml)

    def find_domain(self, name: str, host: str) -> Any:
        domains = self.connect_libvirt(host).listAllDomains()
        return next((domain for domain in domains if domain.name() == name), None)

    def connect_libvirt(self, host: str) -> Any:
        return libvirt.open(self.hosts[host]["libvirt_uri"])


def main() -> None:
    commands: dict[str, Callable[..., None]] = {
        "create": ControlPanel.create_vm,
        "snapshot": ControlPanel.snapshot_vm,
        "migrate": ControlPanel.migrate_vm,
        "recover": ControlPanel.recover_vm,
        "delete": ControlPanel.delete_vm,
    }
    if len(sys.argv) < 5 or sys.argv[2] not in commands:
        sys.exit(__doc__)
    _, settings_path, command, *arguments = sys.argv
    commands[command](ControlPanel(json.loads(Path(settings_path).read_text())), *arguments)


if __name__ == "__main__":
    main()
