"""Kobalt in the production profile, through the gateway."""

import argparse
import contextlib

from kobalt_bench.cluster import start_cluster
from kobalt_bench.compare.fio import FioSystem
from kobalt_bench.compare.jobs import Layout
from kobalt_bench.production_profile import build_cluster_arguments
from kobalt_bench.vhost_user_fio import VhostUserFio


def start_kobalt(
    exit_stack: contextlib.ExitStack,
    options: argparse.Namespace,
    layout: Layout,
    vhost_user_fio: VhostUserFio | None,
) -> FioSystem:
    """Uses vhost-user-blk if `vhost_user_fio` is given, and otherwise NBD.

    `options` are those of start_cluster.
    """
    data_bytes = layout.volume_count * layout.volume_bytes
    cluster_arguments = build_cluster_arguments(layout.disk_bytes, data_bytes)
    cluster = exit_stack.enter_context(start_cluster(options, cluster_arguments))
    names = cluster.create_volumes(layout.volume_count, str(layout.volume_bytes))
    if vhost_user_fio:
        engine_arguments = [*vhost_user_fio.engine_arguments]
        if len(names) == 1 or vhost_user_fio.supports_several_devices:
            engine_arguments.append("--thread")
        paths = [cluster.attach_volume(name, "--protocol=vhost-user") for name in names]
        volume_arguments = [vhost_user_fio.format_socket_argument(path) for path in paths]
    else:
        engine_arguments = ["--thread", "--ioengine=nbd"]
        volume_arguments = [f"--uri={cluster.attach_volume(name)}" for name in names]
    return FioSystem(
        layout,
        server_pids=list(cluster.get_server_pids().values()),
        engine_arguments=engine_arguments,
        volume_arguments=volume_arguments,
        gateway_pids=[process["pid"] for process in cluster.list_processes("gateway")],
        program=vhost_user_fio.program if vhost_user_fio else "fio",
    )
