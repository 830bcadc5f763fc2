"""The failure benchmark's faults of servers and disks. Each leaves every partition three copies."""

import contextlib
import dataclasses
import itertools
import math
import os
import signal
import time
from collections.abc import Sequence

from kobalt_bench import faults
from kobalt_bench.failure_results import Result, build_result
from kobalt_bench.figure import Figure
from kobalt_bench.guest_mix import WORKLOADS, build_jobs
from kobalt_bench.testbed import REPLICA_COUNT, Run, Sample, Testbed

SLOW_SECONDS = 8
SHORT_SLOW_SECONDS = 5
ABSENCE_SECONDS = 60
SHORT_ABSENCE_SECONDS = 10
MIN_REBUILD_MEGABYTES_PER_SECOND = 120
MAX_DISK_BOUND_BYTES_PER_SECOND = 250_000_000
MAX_VOTE_SECONDS = 10
ADDED_SERVER_COUNT = 20
MAX_MOVED_PERCENT = 5
RECLAIM_SECONDS = 3


def count_repaired_bytes(run: Run, sample: Sample, name: str = "repair_served_bytes") -> int:
    return sample.sum_counter(name) - run.samples[0].sum_counter(name)


def interpolate_copy_time(run: Run, share: float) -> float:
    """Returns when `share` of the run's repair traffic had been reported."""
    expected_bytes = share * count_repaired_bytes(run, run.samples[-1])
    points = [(sample.time, count_repaired_bytes(run, sample)) for sample in run.samples]
    (start_time, start_bytes), (end_time, end_bytes) = next(
        pair for pair in itertools.pairwise(points) if pair[1][1] >= expected_bytes
    )
    fraction = (expected_bytes - start_bytes) / (end_bytes - start_bytes)
    return start_time + fraction * (end_time - start_time)


def measure_copy_seconds(run: Run) -> float:
    """Extrapolates from the middle 90% of the bytes, since the reports blur both ends."""
    return (interpolate_copy_time(run, 0.95) - interpolate_copy_time(run, 0.05)) / 0.9


def describe_rebuild(run: Run, faulty_ids: Sequence[int], min_rate: int | None) -> list[Figure]:
    first, last = run.samples[0], run.samples[-1]
    survivor_ids = first.servers.keys() - faulty_ids
    counter = "repair_served_bytes"
    source_count = sum(
        last.servers[server_id]["counters"][counter] > first.servers[server_id]["counters"][counter]
        for server_id in survivor_ids
    )
    rate = first.sum_used_bytes(faulty_ids) / len(survivor_ids) / measure_copy_seconds(run) / 1e6
    return [
        Figure("survivors that sent data", source_count, minimum=len(survivor_ids)),
        Figure("rebuild rate per survivor", rate, "MB/s", minimum=min_rate),
    ]


def run_rebuild(
    testbed: Testbed, workload: str, fault: faults.Fault, faulty_ids: Sequence[int]
) -> Run:
    """Applies `fault` until the servers are replaced, and then lets them rejoin without load."""
    with contextlib.ExitStack() as active_faults, testbed.run_load(workload, faulty_ids) as run:
        for faulty_id in faulty_ids:
            active_faults.enter_context(fault(testbed.cluster, faulty_id))
        run.wait_until(lambda sample: sample.is_healthy_without(faulty_ids))
    testbed.wait_until_balanced()
    return run


def measure_rebuild(
    testbed: Testbed, workload: str, name: str, faulty_ids: Sequence[int]
) -> Result:
    run = run_rebuild(testbed, workload, faults.kill_server, faulty_ids)
    # A smaller part of a cluster that fits one machine holds too little data to time its copying.
    if 10 * len(faulty_ids) < testbed.shape.server_count:
        return build_result(name, run)
    is_disk_bound = 0 < testbed.shape.disk_bytes_per_second <= MAX_DISK_BOUND_BYTES_PER_SECOND
    min_rate = None if is_disk_bound else MIN_REBUILD_MEGABYTES_PER_SECOND
    return build_result(name, run, describe_rebuild(run, faulty_ids, min_rate))


def measure_kill(testbed: Testbed, workload: str, name: str) -> Result:
    return measure_rebuild(testbed, workload, name, [testbed.select_faulty_server()])


def measure_rack_loss(testbed: Testbed, workload: str, name: str) -> Result:
    servers = testbed.cluster.list_servers()
    rack = servers[testbed.select_faulty_server()]["rack"]
    faulty_ids = [server_id for server_id, server in servers.items() if server["rack"] == rack]
    return measure_rebuild(testbed, workload, name, faulty_ids)


def measure_unpaced_rebuild(testbed: Testbed, workload: str, name: str) -> Result:
    return dataclasses.replace(measure_kill(testbed, workload, name), has_latency_limits=False)


def measure_pause(testbed: Testbed, workload: str, name: str) -> Result:
    faulty_ids = [testbed.select_faulty_server()]
    return build_result(name, run_rebuild(testbed, workload, faults.pause_server, faulty_ids))


def measure_isolation(testbed: Testbed, workload: str, name: str) -> Result:
    faulty_id = testbed.select_faulty_server()
    testbed.cluster.kill_server_and_wait(faulty_id)
    faults.start_server(testbed.cluster, faulty_id)
    testbed.cluster.wait_until_healthy()
    return build_result(name, run_rebuild(testbed, workload, faults.isolate_server, [faulty_id]))


def measure_slow_disk(testbed: Testbed, workload: str, name: str) -> Result:
    """The disks are fast again before they would be drained."""
    faulty_id = testbed.select_faulty_server()
    with testbed.run_load(workload, [faulty_id]) as run:
        faults.throttle_disk(testbed.cluster, faulty_id, 0, faults.SLOW_DISK_LATENCY_MICROSECONDS)
        time.sleep(SHORT_SLOW_SECONDS if testbed.options.short else SLOW_SECONDS)
        testbed.throttle_disks(testbed.shape.disk_bytes_per_second)
        run.wait_until(Sample.is_healthy)
    return build_result(name, run)


def wait_for_disk_rebuild(run: Run, server_id: int) -> list[Figure]:
    """Waits until a server has given up one disk, and its partitions have three copies again."""
    first = run.samples[0]
    disks = first.servers[server_id]["disks"]
    last = run.wait_until(
        lambda sample: (
            len(sample.servers[server_id]["disks"]) < len(disks)
            and sample.status["partitions"]["degraded"] == 0
        )
    )
    return [
        Figure("lost", disks[0]["used_bytes"] / 1e6, "MB"),
        Figure("rebuild", last.time - first.time, "s"),
    ]


def measure_dead_disk(testbed: Testbed, workload: str, name: str) -> Result:
    cluster, faulty_id = testbed.cluster, testbed.select_faulty_server()
    with testbed.suspend_throttle(), faults.suspend_rebuild(cluster, faulty_id):
        cluster.kill_server_and_wait(faulty_id)
        disk = faults.DestructibleDisk(faults.list_disk_paths(cluster, faulty_id)[0])
        faults.start_server(cluster, faulty_id)
        cluster.wait_until_healthy()
    with testbed.run_load(workload, [faulty_id]) as run:
        disk.destroy_disk()
        figures = wait_for_disk_rebuild(run, faulty_id)
    return build_result(name, run, figures)


def measure_hung_disk(testbed: Testbed, workload: str, name: str) -> Result:
    faulty_id = testbed.select_faulty_server()
    path = faults.list_disk_paths(testbed.cluster, faulty_id)[0]
    with testbed.run_load(workload, [faulty_id]) as run:
        faults.write_throttle(path, 0, faults.HUNG_DISK_LATENCY_MICROSECONDS)
        figures = wait_for_disk_rebuild(run, faulty_id)
    return build_result(name, run, figures)


def measure_second_failure(testbed: Testbed, workload: str, name: str) -> Result:
    """Kills a second server once a third of the first one's data is copied."""
    faulty_ids = [testbed.select_faulty_server(), testbed.select_faulty_server()]
    with contextlib.ExitStack() as active_faults:
        with testbed.run_load(workload, faulty_ids) as run:
            active_faults.enter_context(faults.kill_server(testbed.cluster, faulty_ids[0]))
            lost_bytes = run.samples[0].sum_used_bytes(faulty_ids[:1])
            midway = run.wait_until(lambda item: 3 * count_repaired_bytes(run, item) > lost_bytes)
            active_faults.enter_context(faults.kill_server(testbed.cluster, faulty_ids[1]))
            run.wait_until(lambda sample: sample.is_healthy_without(faulty_ids))
        with testbed.suspend_throttle():
            testbed.fleet.sweep_volumes(read_percent=100)
    testbed.wait_until_balanced()
    copied_percent = 100 * count_repaired_bytes(run, midway) / lost_bytes
    stalled_count = max(sample.status["partitions"]["stalled"] for sample in run.samples)
    figures = [
        Figure("copied before the second failure", copied_percent, "%", maximum=90),
        Figure("stalled partitions", stalled_count, maximum=0),
    ]
    return build_result(name, run, figures)


def write_during_absence(testbed: Testbed, workload: str) -> float:
    """Returns the expected number of distinct bytes that the guests' random writes have covered."""
    job, volume_bytes = WORKLOADS[workload], testbed.fleet.volume_bytes
    jobs = build_jobs(job, testbed.measure_rate(workload), [()] * testbed.shape.guest_count)
    seconds = SHORT_ABSENCE_SECONDS if testbed.options.short else ABSENCE_SECONDS
    report = testbed.fleet.run_jobs(jobs, seconds)[job.group]
    write_fraction = 1 - job.read_percent / 100
    return sum(
        -volume_bytes * math.expm1(-write_fraction * guest_bytes / volume_bytes)
        for guest_bytes in report["guest_bytes"]
    )


def measure_absence(testbed: Testbed, workload: str, name: str) -> Result:
    """The missed bytes are the server's share of the distinct ones written while it is down."""
    faulty_id = testbed.select_faulty_server()
    testbed.measure_rate(workload)
    initial = Run(testbed.cluster).take_sample()
    share = REPLICA_COUNT * initial.sum_used_bytes([faulty_id]) / initial.sum_used_bytes()
    with faults.suspend_rebuild(testbed.cluster, faulty_id):
        testbed.cluster.signal_server(faulty_id, signal.SIGKILL)
        missed_bytes = share * write_during_absence(testbed, workload)
        with testbed.run_load(workload, [faulty_id]) as run:
            # A new process counts from zero.
            run.samples[0].servers[faulty_id]["counters"]["repair_transferred_bytes"] = 0
            faults.start_server(testbed.cluster, faulty_id)
            last = run.wait_until(Sample.is_healthy)
    # Until its first report, the server is listed without recovering partitions too.
    recovering = [
        item for item in run.samples if item.servers[faulty_id]["recovering_partition_count"]
    ]
    voting = run.samples[run.samples.index(recovering[-1]) + 1] if recovering else last
    wire_bytes = count_repaired_bytes(run, last, "repair_transferred_bytes")
    vote_seconds = voting.time - run.samples[0].time
    figures = [
        Figure("missed", missed_bytes / 1e6, "MB"),
        Figure("transferred over missed", wire_bytes / missed_bytes, maximum=2),
        Figure("start to vote in every partition", vote_seconds, "s", maximum=MAX_VOTE_SECONDS),
    ]
    return build_result(name, run, figures)


def measure_site_loss(testbed: Testbed, workload: str, name: str) -> Result:
    """Kills the servers, the monitor and the etcd member of the leader's site, and starts them."""
    cluster = testbed.cluster
    site = cluster.find_leader()["site"]
    processes = [
        process
        for role in ("etcd", "monitor", "server")
        for process in cluster.list_processes(role)
        if process["site"] == site
    ]
    faulty_ids = [process["id"] for process in processes if process["role"] == "server"]
    initial_rows = cluster.query_json("map", "show")["partitions"]
    with testbed.run_load(workload, faulty_ids) as run:
        for process in processes:
            os.kill(process["pid"], signal.SIGKILL)
        loss_time = time.monotonic()
        cluster.create_volume(f"site-loss-{workload}", "1G")
        cluster.attach_volume(f"site-loss-{workload}")
        attach_seconds = time.monotonic() - loss_time
        time.sleep(SHORT_ABSENCE_SECONDS if testbed.options.short else ABSENCE_SECONDS)
        cluster.run_dev_command("start", *(process["name"] for process in processes))
        run.wait_until(Sample.is_healthy)
    rows = zip(initial_rows, cluster.query_json("map", "show")["partitions"], strict=True)
    figures = [
        Figure("loss to a new attached volume", attach_seconds, "s"),
        Figure("moved partitions", sum(before != after for before, after in rows), maximum=0),
    ]
    return build_result(name, run, figures)


def take_idle_sample(testbed: Testbed) -> Sample:
    """Waits until the servers have freed overwritten blocks, about 1% of the data under load."""
    run = Run(testbed.cluster)
    while (
        len(run.samples) < 2 or run.samples[-1].sum_used_bytes() < run.samples[-2].sum_used_bytes()
    ):
        time.sleep(RECLAIM_SECONDS)
        run.take_sample()
    return run.samples[-1]


def measure_expansion(testbed: Testbed, workload: str, name: str) -> Result:
    old_ids = range(1, testbed.shape.server_count + 1)
    testbed.measure_rate(workload)
    first = take_idle_sample(testbed)
    with testbed.run_load(workload, old_ids) as run:
        testbed.cluster.run_dev_command("add", "--servers", ADDED_SERVER_COUNT)
        run.wait_until(Sample.is_balanced)
    wire_bytes = count_repaired_bytes(run, run.samples[-1], "repair_transferred_bytes")
    last = take_idle_sample(testbed)
    added_bytes = last.sum_used_bytes() - last.sum_used_bytes(old_ids)
    freed_bytes = first.sum_used_bytes() - last.sum_used_bytes(old_ids)
    stored_percent = first.sum_used_bytes() / 100
    figures = [
        Figure("stored on the new servers", added_bytes / stored_percent, "%"),
        Figure("moved on the wire", wire_bytes / stored_percent, "%", maximum=MAX_MOVED_PERCENT),
        Figure("freed over moved", freed_bytes / added_bytes, minimum=0.95),
    ]
    return build_result(name, run, figures)


def measure_drain(testbed: Testbed, workload: str, name: str) -> Result:
    faulty_id = testbed.select_faulty_server()
    with testbed.run_load(workload, [faulty_id]) as run:
        testbed.cluster.run_command("server", "drain", faulty_id)
        run.wait_until(lambda sample: sample.is_healthy_without([faulty_id]))
    testbed.cluster.run_command("server", "undrain", faulty_id)
    testbed.wait_until_balanced()
    degraded_count = max(sample.status["partitions"]["degraded"] for sample in run.samples)
    return build_result(name, run, [Figure("degraded partitions", degraded_count, maximum=0)])
