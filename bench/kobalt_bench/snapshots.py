"""The cost of snapshots and clones, the accuracy of limits, and the speed of import and export."""

import argparse
import random
import statistics
import time
from collections.abc import Sequence

from kobalt_bench.cluster import Cluster, JsonObject, add_cluster_arguments, start_cluster
from kobalt_bench.control import exit_on_error, report_progress, run_program
from kobalt_bench.load import Load
from kobalt_bench.units import MIB

IMAGE_MIB = 2048
TEMPLATE_MIB = 64
SNAPSHOT_COUNT = 30
CLONE_COUNT = 200
REPETITION_COUNT = 3
READ_ARGUMENTS = ("--pattern", "uniform", "--read-percent", 100, "--duration", "2s")


def time_command(cluster: Cluster, *arguments: object) -> float:
    start_time = time.monotonic()
    cluster.run_command(*arguments)
    return time.monotonic() - start_time


def format_range(values: Sequence[float], unit: str) -> str:
    return f"{statistics.median(values):,.1f} {unit} ({min(values):,.1f} to {max(values):,.1f})"


def refresh_status(cluster: Cluster) -> JsonObject:
    cluster.wait_until_healthy()  # Refreshes the servers' counters.
    return cluster.get_status()


def create_load(cluster: Cluster, name: str, size: str) -> Load:
    cluster.create_volume(name, size)
    return Load(cluster, [name])


def measure_large_volume(cluster: Cluster) -> list[str]:
    report_progress("Snapshots and clones of a 2 TiB volume under load")
    load = create_load(cluster, "large", "2T")
    with load.run_open_loop(20000, "--working-set", "256M") as control:
        time.sleep(5)
    with load.run_open_loop(20000, "--working-set", "256M") as report:
        create_seconds = []
        for index in range(5):
            time.sleep(1 + random.random())  # Varies the phase of the lease renewals.
            create_seconds.append(time_command(cluster, "snapshot", "create", f"large@s{index}"))
    used_bytes = refresh_status(cluster)["used_bytes"]
    clone_ms = [
        1e3 * time_command(cluster, "volume", "clone", "large@s4", f"copy-{index}")
        for index in range(10)
    ]
    added_bytes = refresh_status(cluster)["used_bytes"] - used_bytes
    return [
        f"snapshot create, attached: {format_range(create_seconds, 's')}",
        f"longest I/O during 5 snapshots: {report['all']['max_us'] / 1e3:.1f} ms (limit 50), "
        f"without: {control['all']['max_us'] / 1e3:.1f} ms",
        f"volume clone: {format_range(clone_ms, 'ms')} (limit 100), {added_bytes} bytes added",
    ]


def measure_reads(cluster: Cluster) -> list[str]:
    report_progress(f"Reads under {SNAPSHOT_COUNT} snapshots")
    plain, layered = create_load(cluster, "plain", "512M"), create_load(cluster, "layered", "512M")
    for load in (plain, layered):
        load.prefill_volumes()
        for index in range(SNAPSHOT_COUNT):
            if load is layered:
                cluster.run_command("snapshot", "create", f"layered@s{index}")
            # About 2% of the blocks, in every chunk.
            load.run_bench(
                "--pattern", "uniform", "--read-percent", 0, "--rate", 26000, "--duration", "100ms"
            )
    percentages = []
    for _ in range(REPETITION_COUNT):
        plain_iops, layered_iops = (
            load.run_bench(*READ_ARGUMENTS)["iops"] for load in (plain, layered)
        )
        percentages.append(100 * layered_iops / plain_iops)
    return [
        f"read IOPS under {SNAPSHOT_COUNT} snapshots: {format_range(percentages, '%')} (limit 80)"
    ]


def measure_limits(cluster: Cluster) -> list[str]:
    report_progress("Rate limits")
    load = create_load(cluster, "limited", "256M")
    cluster.run_command("volume", "limit", "limited", "--iops", 5000, "--bandwidth", "100M")
    iops = load.run_bench("--duration", "10s")["iops"]
    mib_per_second = load.run_bench("--duration", "10s", "--sizes", "1M", "--depth", 8)["iops"]
    return [f"limited to 5,000 IOPS: {iops:,.0f}; to 100 MiB/s: {mib_per_second:.1f} (limit 5%)"]


def measure_transfers(cluster: Cluster) -> list[str]:
    report_progress("Import and export")
    source, copy = cluster.directory / "source.raw", cluster.directory / "copy.raw"
    with source.open("wb") as file:
        file.writelines(random.randbytes(MIB) for _ in range(IMAGE_MIB))
    load = create_load(cluster, "sequential", f"{IMAGE_MIB}M")
    load.prefill_volumes()
    speeds: dict[str, list[float]] = {
        "sequential write": [],
        "import": [],
        "sequential read": [],
        "export": [],
    }
    for _ in range(REPETITION_COUNT):
        for name, read_percent in (("sequential write", 0), ("sequential read", 100)):
            arguments = (
                "--pattern",
                "sequential",
                "--sizes",
                "1M",
                "--depth",
                16,
                "--duration",
                "2s",
            )
            speeds[name].append(load.run_bench(*arguments, "--read-percent", read_percent)["iops"])
        speeds["import"].append(
            IMAGE_MIB / time_command(cluster, "volume", "import", source, "image")
        )
        speeds["export"].append(
            IMAGE_MIB / time_command(cluster, "volume", "export", "image", copy)
        )
        run_program("cmp", source, copy)
        copy.unlink()
        cluster.run_command("volume", "delete", "image")
    return [f"{name}: {format_range(values, 'MiB/s')}" for name, values in speeds.items()]


def measure_boot_storm(cluster: Cluster) -> list[str]:
    report_progress(f"{CLONE_COUNT} clones reading one template")
    fio = ["fio", "--thread", "--ioengine=nbd", "--bs=128k", "--iodepth=4", "--verify=crc32c"]
    fio += ["--verify_state_save=0", f"--size={TEMPLATE_MIB}m"]
    cluster.create_volume("template", f"{TEMPLATE_MIB}M")
    uri = cluster.attach_volume("template")
    run_program(*fio, "--name=fill", "--rw=write", f"--uri={uri}")
    cluster.run_command("snapshot", "create", "template@v1")
    jobs = []
    for index in range(CLONE_COUNT):
        cluster.run_command("volume", "clone", "template@v1", f"vm-{index}")
        uri = cluster.attach_volume(f"vm-{index}")
        jobs += [f"--name=vm-{index}", "--rw=read", f"--uri={uri}"]
    initial_bytes = refresh_status(cluster)["counters"]["read_bytes"]
    start_time = time.monotonic()
    run_program(*fio, *jobs)
    seconds = time.monotonic() - start_time
    served_mib = (refresh_status(cluster)["counters"]["read_bytes"] - initial_bytes) / MIB
    return [
        f"{CLONE_COUNT} clones read {CLONE_COUNT * TEMPLATE_MIB:,} MiB in {seconds:.1f} s; "
        f"the servers sent {served_mib:,.0f} MiB"
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_cluster_arguments(parser)
    options = parser.parse_args()
    with exit_on_error(), start_cluster(options, ["--disks", 1, "--disk-size", "6G"]) as cluster:
        measurements = (
            measure_large_volume,
            measure_reads,
            measure_limits,
            measure_transfers,
            measure_boot_storm,
        )
        lines = [line for measure in measurements for line in measure(cluster)]
    print("\n".join(lines))
