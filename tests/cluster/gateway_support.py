"""Documented examples, addresses of exports, and gateways that stand for other machines."""

import contextlib
import itertools
import re
import shutil
import socket
import subprocess
from pathlib import Path
from urllib.parse import unquote

from dev_cluster import BIN_DIRECTORY, REPOSITORY_DIRECTORY

SECOND_GATEWAY = ("--gateway", "gateway-2")

# Below the ports of a development cluster, and below those that the kernel assigns.
TCP_PORTS = itertools.count(11000)


def get_examples(page_name, heading, language):
    """Returns the code blocks of one section of a page in docs/integrate/."""
    page = (REPOSITORY_DIRECTORY / "docs" / "integrate" / page_name).read_text()
    section = page.split(f"## {heading}\n")[1].split("\n## ")[0]
    return re.findall(f"```{language}\n(.*?)```", section, re.DOTALL)


def get_socket_path(address):
    return Path(unquote(address.rpartition("socket=")[2]))


def choose_tcp_address(cluster):
    """Returns a free port on the cluster's own loopback address."""
    host = cluster.read_config()["monitor_addresses"][0].rsplit(":", 1)[0]
    return f"{host}:{next(TCP_PORTS)}"


def reboot_gateway(cluster, name):
    cluster.kill_processes(name)
    shutil.rmtree(Path(cluster.read_config()["runtime_directory"], name))
    cluster.start_processes(name)


def accepts_commands(cluster):
    path = cluster.read_config()["runtime_directory"] + "/gateway-1/control.sock"
    with socket.socket(socket.AF_UNIX) as connection:
        return connection.connect_ex(path) == 0


def write_machine_config(cluster, gateway_name, runtime_directory):
    """Returns the configuration of a machine with its own runtime directory."""
    values = {"runtime_directory": runtime_directory, "gateway_name": gateway_name}
    text = cluster.config_path.read_text()
    for key, value in values.items():
        text = re.sub(f"({key} = ).*", rf"\1'{value}'", text)
    path = cluster.directory / f"{gateway_name}.toml"
    path.write_text(text)
    return path


@contextlib.contextmanager
def start_gateway(config_path, *arguments, **popen_options):
    command = [BIN_DIRECTORY / "kobalt-gateway", "--config", config_path, "--http-address=off"]
    with subprocess.Popen(
        [*command, *arguments], stderr=subprocess.PIPE, text=True, **popen_options
    ) as process:
        try:
            yield process
        finally:
            process.kill()
