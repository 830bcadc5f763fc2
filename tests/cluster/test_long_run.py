"""Resource use under sustained writes and map changes, while a replica stays dead."""

import os
from pathlib import Path

from dev_cluster import MIB, run_command

VOLUME_BYTES = 32 * MIB
ROUND_COUNT = 12
WARM_UP_ROUND_COUNT = 4
WRITES_PER_ROUND = 25_000
# 21 bytes for each write after the warm-up, which is less than any record of that write.
MAX_MEMORY_GROWTH_BYTES = 4 * MIB
MAX_RESTART_GROWTH_CPU_SECONDS = 0.5


def read_process_file(cluster, name, file_name):
    return Path(f"/proc/{cluster.list_processes()[name]['pid']}/{file_name}").read_text()


def measure_resident_bytes(cluster, name):
    return int(read_process_file(cluster, name, "statm").split()[1]) * os.sysconf("SC_PAGESIZE")


def measure_restart_cpu_seconds(cluster, name):
    cluster.kill_processes(name)
    cluster.start_processes(name)
    return int(read_process_file(cluster, name, "schedstat").split()[0]) / 1e9


def write_random_blocks(uri):
    run_command(
        *("fio", "--name=churn", "--ioengine=nbd", f"--uri={uri}", "--rw=randwrite", "--bs=4k"),
        *("--iodepth=64", f"--size={VOLUME_BYTES}", f"--io_size={WRITES_PER_ROUND * 4096}"),
    )


def test_memory_and_restart_time_level_off(start_cluster, start_load):
    cluster = start_cluster(servers=5, disk_size="128M", partitions=256)
    load = start_load(cluster.create_and_attach_volume(8 * MIB, "verified"))
    uri = cluster.create_and_attach_volume(VOLUME_BYTES)
    cluster.kill_processes("server-1")
    first_epoch = cluster.get_status()["epoch"]
    resident_bytes = {name: [] for name in ("server-3", "server-4", "gateway-1", "monitor-1")}
    restart_cpu_seconds = []
    for index in range(ROUND_COUNT):
        cluster.run_kobalt("server", "undrain" if index % 2 else "drain", 5)
        write_random_blocks(uri)
        restart_cpu_seconds.append(measure_restart_cpu_seconds(cluster, "server-2"))
        for name, samples in resident_bytes.items():
            samples.append(measure_resident_bytes(cluster, name))

    assert cluster.get_status()["epoch"] >= first_epoch + ROUND_COUNT
    for name, samples in resident_bytes.items():
        limit = max(samples[:WARM_UP_ROUND_COUNT]) + MAX_MEMORY_GROWTH_BYTES
        assert samples[-1] <= limit, f"{name}: resident_bytes={samples}"
    limit = max(restart_cpu_seconds[:WARM_UP_ROUND_COUNT]) + MAX_RESTART_GROWTH_CPU_SECONDS
    assert restart_cpu_seconds[-1] <= limit, restart_cpu_seconds
    cluster.start_processes("server-1")
    load.finish_and_verify()
    cluster.check_replicas_identical()
