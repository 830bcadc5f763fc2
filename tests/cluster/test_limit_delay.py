"""The latency that `kobalt top` reports for a volume with a rate limit."""

from dev_cluster import BLOCK_BYTES, MIB, wait_until
from verified_load import connect_nbd


def test_latency_of_a_volume_includes_the_delay_of_its_rate_limit(start_cluster):
    cluster = start_cluster(servers=3, disks=1, partitions=16)
    handle = connect_nbd(cluster.create_and_attach_volume(MIB, "limited"))
    cluster.run_kobalt("volume", "limit", "limited", "--iops", 100)

    def has_reported_delay():
        # At 100 IOPS, 100 concurrent reads wait for half a second on average.
        for index in range(100):
            handle.aio_pread(bytearray(BLOCK_BYTES), index * BLOCK_BYTES, completion=lambda _: 1)
        while handle.aio_in_flight() > 0:
            handle.poll(-1)
        return any(
            volume["mean_latency_nanoseconds"] >= volume["mean_limit_delay_nanoseconds"] > 2e8
            for volume in cluster.query_json("top")["volumes"]
        )

    wait_until(has_reported_delay, "top shows the delay")
