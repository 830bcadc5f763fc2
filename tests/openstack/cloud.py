"""OpenStack's services in an overlay of build/openstack/root, and a client of their APIs."""

import json
import shutil
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path

from dev_cluster import REPOSITORY_DIRECTORY, run_command, wait_until
from kobalt_bench import guest

BUILD_DIRECTORY = REPOSITORY_DIRECTORY / "build/openstack"
LOG_DIRECTORY = BUILD_DIRECTORY / "logs"
TEST_DIRECTORY = Path(__file__).resolve().parent
ENVIRONMENT = {"PATH": "/usr/sbin:/usr/bin", "HOME": "/root", "LANG": "C.UTF-8"}
TIMEOUT_SECONDS = 900
POLL_SECONDS = 0.5
FLAVOR_ID = "1"
OPENER = urllib.request.build_opener(urllib.request.ProxyHandler({}))


class Cloud:
    def __init__(self, cluster, directory):
        """Requires the namespaces of run.sh."""
        self.cluster = cluster
        self.root = directory / "root"
        self.compute_processes = {}
        self.headers = {"OpenStack-API-Version": "compute 2.79, volume 3.60"}
        self._mount_root(directory)
        shutil.copytree(TEST_DIRECTORY, self.root / "tests")
        package = run_command(REPOSITORY_DIRECTORY / "integrations/cinder/package.sh", self.root)
        self.run_program("install", "dpkg", "--install", Path(package.stdout.strip()).name)
        (self.root / "etc/cinder").mkdir(exist_ok=True)
        settings = cluster.query_json("token", "create", "cinder")
        if settings["ca_file"]:
            shutil.copy(settings["ca_file"], self.root / "etc/cinder/kobalt-ca.pem")
            settings["ca_file"] = "/etc/cinder/kobalt-ca.pem"
        (self.root / "etc/cinder/kobalt.json").write_text(json.dumps(settings))
        qemu_path = self.root / "usr/bin/qemu-system-x86_64"
        qemu_path.rename(f"{qemu_path}.real")
        shutil.copy(TEST_DIRECTORY / "qemu_wrapper.sh", qemu_path)

    def _mount_root(self, directory):
        for name in ("root", "upper", "work"):
            (directory / name).mkdir()
        layers = (
            f"lowerdir={BUILD_DIRECTORY}/root,upperdir={directory}/upper,workdir={directory}/work"
        )
        run_command("mount", "--types", "overlay", "--options", layers, "overlay", self.root)
        runtime_directory = self.cluster.read_config()["runtime_directory"]
        for source, target, options in (
            ("/proc", "/proc", "rbind"),
            ("/dev", "/dev", "rbind"),
            ("/sys", "/sys", "bind,ro"),
            (LOG_DIRECTORY, "/logs", "bind"),
            (runtime_directory, runtime_directory, "bind"),
        ):
            run_command("mount", "--mkdir", "--options", options, source, f"{self.root}{target}")

    def start_program(self, log_name, *command):
        with (LOG_DIRECTORY / f"{log_name}.log").open("w") as log:
            return subprocess.Popen(
                ["chroot", self.root, *command],
                env=ENVIRONMENT,
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
            )

    def run_program(self, log_name, *command, timeout_seconds=TIMEOUT_SECONDS):
        status = self.start_program(log_name, *command).wait(timeout_seconds)
        assert status == 0, f"{command} exited with {status}; see {LOG_DIRECTORY}/{log_name}.log"

    def start_controller(self):
        self.run_program("controller", "/tests/start_controller.sh")
        user = {"name": "admin", "domain": {"id": "default"}}
        identity = {"methods": ["password"], "password": {"user": user | {"password": "test"}}}
        body = {"auth": {"identity": identity, "scope": {"project": user}}}
        token, headers = self._send_request("POST", "http://127.0.0.1:5000/v3/auth/tokens", body)
        self.headers["X-Auth-Token"] = headers["X-Subject-Token"]
        self.urls = {
            item["name"]: item["endpoints"][0]["url"] for item in token["token"]["catalog"]
        }
        self.wait_until(
            lambda: (
                len(self.call_api("cinderv3", "GET", "/scheduler-stats/get_pools")["pools"]) == 2
            ),
            "the scheduler knows both back ends",
        )

    def start_compute_hosts(self):
        namespaces = ("--mount", "--uts", "--pid", "--fork", "--kill-child", "--mount-proc")
        for index in ("1", "2"):
            self.compute_processes[f"gateway-{index}"] = self.start_program(
                f"compute-{index}", "unshare", *namespaces, "/tests/run_compute_host.sh", index
            )

        def count_hosts():
            path = "/allocation_candidates?resources=VCPU:1"
            version = {"OpenStack-API-Version": "placement 1.17"}
            candidates = self.call_api("placement", "GET", path, headers=version)
            return len(candidates["allocation_requests"])

        self.wait_until(lambda: count_hosts() == 2, "both compute hosts report their resources")
        self.run_program("discovery", "nova-manage", "cell_v2", "discover_hosts")
        flavor = {"id": FLAVOR_ID, "name": "tiny", "ram": 128, "vcpus": 1, "disk": 1}
        self.call_api("nova", "POST", "/flavors", {"flavor": flavor})

    def kill_compute_host(self, name):
        """Kills its nova-compute, libvirtd, guests and gateway."""
        self.compute_processes[name].kill()
        self.cluster.kill_processes(name)

    def wait_until(self, predicate, description):
        return wait_until(
            lambda: time.sleep(POLL_SECONDS) or predicate(), description, TIMEOUT_SECONDS
        )

    def call_api(self, service_name, method, path, body=None, headers=None):
        return self._send_request(method, self.urls[service_name] + path, body, headers)[0]

    def upload_guest_image(self, contents, kernel_options=""):
        """Returns the image's id. Nova loads its kernel, whose default init verifies the disk."""
        with tempfile.TemporaryDirectory() as directory_name:
            initramfs = guest.build_initramfs(Path(directory_name)).read_bytes()
        return self._upload_image(
            "disk",
            contents,
            kernel_id=self._upload_image("kernel", guest.KERNEL_PATH.read_bytes()),
            ramdisk_id=self._upload_image("initramfs", initramfs),
            os_command_line=f"{guest.KERNEL_COMMAND_LINE} {kernel_options}".strip(),
        )

    def _upload_image(self, name, contents, **properties):
        body = {
            "name": name,
            "disk_format": "raw",
            "container_format": "bare",
            "visibility": "public",
        }
        image_id = self.call_api("glance", "POST", "/v2/images", body | properties)["id"]
        content_type = {"Content-Type": "application/octet-stream"}
        self.call_api("glance", "PUT", f"/v2/images/{image_id}/file", contents, content_type)
        return image_id

    def _send_request(self, method, url, body, headers=None):
        data = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        headers = {"Content-Type": "application/json"} | self.headers | (headers or {})
        request = urllib.request.Request(url, data, headers, method=method)
        try:
            with OPENER.open(request, timeout=TIMEOUT_SECONDS) as response:
                text = response.read()
                is_json = "json" in response.headers.get("Content-Type", "") and text
                return json.loads(text) if is_json else None, response.headers
        except urllib.error.HTTPError as error:
            error.add_note(f"{method} {url}: {error.read().decode()}")
            raise
