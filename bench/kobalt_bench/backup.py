"""Measures backups of incompressible data to a MinIO on this machine, by one worker.

`install_minio` in scripts/common.sh, which scripts/test.sh calls, provides the server.
"""

import argparse
import json
import random
import re
import time
from collections.abc import Iterator
from pathlib import Path

import nbd

from kobalt_bench.cluster import Cluster, add_cluster_arguments, start_cluster
from kobalt_bench.control import BenchmarkError, exit_on_error, run_program
from kobalt_bench.minio import MinioServer
from kobalt_bench.units import MIB

CLUSTER_ARGUMENTS = ("--disks", 1, "--disk-size", "4G", "--monitors", 1, "--sparse")
TARGET = "minio"
DATA_MIB = 1024
# Those of one job.
PACK_MIB = 4
CONCURRENCY = 8
CHANGED_BYTES = 256 << 10
REPETITION_COUNT = 3
GUEST_SECONDS = 5


def connect_volume(cluster: Cluster, name: str, size: str) -> nbd.NBD:
    cluster.create_volume(name, size)
    handle = nbd.NBD()
    handle.connect_uri(cluster.attach_volume(name))
    return handle


def time_command(cluster: Cluster, *arguments: object) -> float:
    start_time = time.monotonic()
    cluster.run_command(*arguments)
    return time.monotonic() - start_time


def time_backup(cluster: Cluster, *arguments: str) -> float:
    return time_command(cluster, "backup", "create", *arguments, "--to", TARGET, "--wait")


def delete_backups(cluster: Cluster) -> None:
    for backup in cluster.query_json("backup", "list", "--from", TARGET):
        cluster.run_command("backup", "delete", backup["id"], "--from", TARGET)


def time_plain_uploads(minio: MinioServer) -> float:
    path = minio.directory / "object"
    path.write_bytes(random.randbytes(PACK_MIB * MIB))
    resource = f"/plain/[1-{DATA_MIB // PACK_MIB}]"
    options = ("--parallel", "--parallel-immediate", "--parallel-max", str(CONCURRENCY))
    start_time = time.monotonic()
    minio.send_request(resource, *options, "--upload-file", str(path))
    seconds = time.monotonic() - start_time
    minio.send_request(resource, "--request", "DELETE")
    return seconds


def measure_throughput(cluster: Cluster, minio: MinioServer) -> Iterator[str]:
    handle = connect_volume(cluster, "large", f"{DATA_MIB}M")
    for index in range(DATA_MIB):
        handle.pwrite(random.randbytes(MIB), index * MIB)
    cluster.run_command("snapshot", "create", "large@full")
    for _ in range(REPETITION_COUNT):
        plain_rate = DATA_MIB / time_plain_uploads(minio)
        backup_rate = DATA_MIB / time_backup(cluster, "large@full")
        (backup,) = cluster.query_json("backup", "list", "--from", TARGET)
        restore = ("backup", "restore", backup["id"], "copy", "--from", TARGET, "--wait")
        restore_rate = DATA_MIB / time_command(cluster, *restore)
        cluster.run_command("volume", "delete", "copy")
        delete_backups(cluster)
        yield (
            f"Backup {backup_rate:.0f} MiB/s, {backup_rate / plain_rate:.0%} of plain uploads "
            f"({plain_rate:.0f} MiB/s); restore {restore_rate:.0f} MiB/s"
        )


def measure_guest_p99(uri: str) -> float:
    output = run_program(
        *("fio", "--name=guest", "--ioengine=nbd", f"--uri={uri}", "--output-format=json"),
        *("--rw=randrw", "--bs=4k", "--iodepth=32", "--rate_iops=1000", "--time_based"),
        *("--unified_rw_reporting=1", f"--runtime={GUEST_SECONDS}"),
    )
    job = json.loads(output[output.index("{") :])["jobs"][0]
    return float(job["mixed"]["clat_ns"]["percentile"]["99.000000"]) / 1e6


def wait_for_jobs(cluster: Cluster) -> None:
    while jobs := cluster.query_json("backup", "status")["jobs"]:
        if all(job["state"] == "failed" for job in jobs):
            return
        time.sleep(0.2)


def measure_guest_latency(cluster: Cluster) -> Iterator[str]:
    cluster.create_volume("guest", "64M")
    uri = cluster.attach_volume("guest")
    command = ("backup", "create", "large@full", "--full", "--to", TARGET)
    for _ in range(REPETITION_COUNT):
        idle_p99 = measure_guest_p99(uri)
        job_ids = [cluster.query_json(*command)["job_id"] for _ in range(GUEST_SECONDS + 1)]
        busy_p99 = measure_guest_p99(uri)
        for job_id in reversed(job_ids):
            cluster.run_command("backup", "cancel", job_id)
        wait_for_jobs(cluster)
        delete_backups(cluster)
        yield f"A guest's p99: {busy_p99:.2f} ms during backups, {idle_p99:.2f} ms without"


def measure_sparse_volume(cluster: Cluster) -> Iterator[str]:
    handle = connect_volume(cluster, "sparse", "2T")
    for index in range(4):
        handle.pwrite(random.randbytes(MIB), index << 39)
    attached = [f"{time_backup(cluster, 'sparse'):.2f}" for _ in range(1 + REPETITION_COUNT)]
    cluster.run_command("volume", "detach", "sparse")
    detached = [f"{time_backup(cluster, 'sparse'):.2f}" for _ in range(REPETITION_COUNT)]
    yield f"2 TiB, attached: 4 MiB {attached[0]} s, unchanged {', '.join(attached[1:])} s"
    yield f"2 TiB, detached and unchanged: {', '.join(detached)} s"


def time_policy(cluster: Cluster, name: str) -> float:
    options = ("--prefix", "vm-", "--every", "24h", "--keep", 7, "--to", TARGET)
    start_time = time.monotonic()
    cluster.run_command("backup", "policy", "create", name, *options)
    while True:
        volumes = cluster.query_json("backup", "status")["volumes"]
        volumes = [volume for volume in volumes if volume["policy"] == name]
        if errors := [volume["error"] for volume in volumes if volume["error"]]:
            raise BenchmarkError(f"a backup has failed: {errors[0]}")
        if all(volume["id"] for volume in volumes):
            return time.monotonic() - start_time
        time.sleep(0.2)


def measure_many_volumes(cluster: Cluster, volume_count: int) -> Iterator[str]:
    handles = [connect_volume(cluster, f"vm-{index}", "20G") for index in range(volume_count)]
    for name in ("first", "second"):
        for handle in handles:
            handle.pwrite(random.randbytes(CHANGED_BYTES), 0)
        rate = volume_count / time_policy(cluster, name)
        yield (
            f"{volume_count} attached volumes with 256 KiB changed, {name} backups: {rate:.0f} a "
            f"second, at which 60,000 would take {60_000 / rate / 60:.0f} minutes"
        )
    (worker,) = cluster.list_processes("backup")
    peak_kib = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{worker['pid']}/status").read_text())
    yield f"The worker's peak memory: {int(peak_kib[0]) // 1024} MiB"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    parser.add_argument("--volumes", type=int, default=500, help="default: %(default)s")
    options = parser.parse_args()
    with (
        exit_on_error(),
        start_cluster(options, CLUSTER_ARGUMENTS) as cluster,
        MinioServer(cluster.directory / "minio") as minio,
    ):
        target_options = (*minio.list_target_options("b"), "--key-file", minio.directory / "key")
        cluster.run_command("backup", "target", "add", TARGET, *target_options)
        for lines in (
            measure_throughput(cluster, minio),
            measure_guest_latency(cluster),
            measure_sparse_volume(cluster),
            measure_many_volumes(cluster, options.volumes),
        ):
            for line in lines:
                print(line, flush=True)
