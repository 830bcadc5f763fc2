"""The cluster of the headline figures: TLS, two disks per server, 60% full, and a cold index.

The servers' read index has its default size in addition, unless --no-read-index is given.
"""

from kobalt_bench.units import KIB, MIB

SERVER_COUNT = 6
DISK_COUNT = 2
DISK_BYTES = 2048 * MIB
# On a smaller disk, the log and the reserves would leave too little room for a rebuild.
MIN_DISK_BYTES = 512 * MIB
REPLICA_COUNT = 3
FILL_PERCENT = 60


def compute_data_bytes(disk_bytes: int, fill_percent: int) -> int:
    """Returns the total size of the volumes."""
    return SERVER_COUNT * (DISK_COUNT * disk_bytes * fill_percent // 100) // REPLICA_COUNT


def compute_index_cache_bytes(stored_bytes: int) -> int:
    """Returns 2% of an index of 32 bytes per block, which is what a 40 TB server can cache."""
    return int(0.02 * 32 * stored_bytes / (4 * KIB))


def compute_disk_bytes(server_count: int) -> int:
    """Spreads the capacity of SERVER_COUNT servers over `server_count`."""
    return max(DISK_BYTES // MIB * SERVER_COUNT // server_count * MIB, MIN_DISK_BYTES)


def build_cluster_arguments(
    disk_bytes: int, data_bytes: int, server_count: int = SERVER_COUNT
) -> tuple[object, ...]:
    """Returns the arguments of `kobalt dev up`."""
    index_cache_bytes = compute_index_cache_bytes(REPLICA_COUNT * data_bytes // server_count)
    return (
        *("--servers", server_count, "--disks", DISK_COUNT, "--disk-size", disk_bytes),
        *("--index-cache", index_cache_bytes, "--tls"),
    )


DATA_BYTES = compute_data_bytes(DISK_BYTES, FILL_PERCENT)
STORED_BYTES_PER_SERVER = REPLICA_COUNT * DATA_BYTES // SERVER_COUNT
INDEX_CACHE_BYTES = compute_index_cache_bytes(STORED_BYTES_PER_SERVER)
CLUSTER_ARGUMENTS = build_cluster_arguments(DISK_BYTES, DATA_BYTES)
