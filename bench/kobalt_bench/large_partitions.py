"""The failure benchmark's cases with as many chunks per partition as a full 40 TB server has."""

import os
import time

from kobalt_bench import failure_scenarios, faults
from kobalt_bench.cluster import Cluster
from kobalt_bench.failure_results import Result, build_result
from kobalt_bench.guest_scenarios import complete_requests, connect_volume
from kobalt_bench.testbed import ClusterShape, Sample, Testbed
from kobalt_bench.units import BLOCK_BYTES, CHUNK_BYTES, GIB, MIB

CHUNKS_PER_PARTITION = 20_480
PARTITIONS_PER_VOLUME = 16
COMPARISON_COUNT = 3


def fill_partitions(cluster: Cluster) -> None:
    """Writes one block to each chunk of volumes that no guest uses."""
    partition_count = len(cluster.query_json("map", "show")["partitions"])
    size_bytes = PARTITIONS_PER_VOLUME * CHUNKS_PER_PARTITION * CHUNK_BYTES
    data, offsets = bytearray(os.urandom(BLOCK_BYTES)), range(0, size_bytes, CHUNK_BYTES)
    for name in cluster.create_volumes(partition_count // PARTITIONS_PER_VOLUME, str(size_bytes)):
        with connect_volume(cluster, name) as handle:
            complete_requests(handle, (handle.aio_pwrite(data, offset) for offset in offsets))


def build_shape(server_count: int, disk_bytes: int, partition_count: int) -> ClusterShape:
    arguments = ("--partitions", partition_count, "--sparse")
    return ClusterShape(
        server_count,
        2,
        disk_bytes,
        1440 * MIB,
        arguments=arguments,
        prepare_cluster=fill_partitions,
    )


def measure_comparison(testbed: Testbed, workload: str, name: str) -> Result:
    """No server fails. Waiting for health compares the replicas of every partition."""
    with testbed.run_load(workload) as run:
        for _ in range(COMPARISON_COUNT):
            testbed.cluster.wait_until_healthy()
            time.sleep(1)
    return build_result(name, run)


def measure_restart(testbed: Testbed, workload: str, name: str) -> Result:
    """A server crashes, starts again at once and catches up."""
    cluster, faulty_id = testbed.cluster, testbed.select_faulty_server()
    with faults.suspend_rebuild(cluster, faulty_id), testbed.run_load(workload, [faulty_id]) as run:
        cluster.kill_server_and_wait(faulty_id)
        faults.start_server(cluster, faulty_id)
        cluster.wait_until_healthy()
        run.wait_until(Sample.is_healthy)
    return build_result(name, run)


def measure_kill(testbed: Testbed, workload: str, name: str) -> Result:
    """It reports no rebuild rate, because chunks of one block say nothing about that."""
    faulty_ids = [testbed.select_faulty_server()]
    return build_result(
        name, failure_scenarios.run_rebuild(testbed, workload, faults.kill_server, faulty_ids)
    )


# A server has 164,000 chunks in the first, and 1,970,000 in the second.
SHAPES = {"large": build_shape(6, 2 * GIB, 16), "huge": build_shape(4, 10 * GIB, 128)}
SCENARIOS = {"comparison": measure_comparison, "restart": measure_restart, "kill": measure_kill}
