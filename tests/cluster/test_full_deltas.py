"""Exports for a backup server: full copies without holes, and deltas by the role `client`."""

import random

from dev_cluster import BLOCK_BYTES, MIB, TIB, run_command, wait_until
from transfer_support import import_contents, open_volume, run_pipeline, write_volume
from verified_load import read_range


def test_full_copy_has_no_holes_and_starts_a_chain(start_cluster, tmp_path):
    cluster = start_cluster(servers=3, partitions=64)
    cluster.create_volume("vm", 2 * TIB)
    data = random.randbytes(MIB) + bytes(BLOCK_BYTES) + random.randbytes(MIB)
    write_volume(cluster, "vm", TIB, data)
    cluster.run_kobalt("snapshot", "create", "vm@a")
    write_volume(cluster, "vm", 0, data)
    cluster.run_kobalt("snapshot", "create", "vm@b")
    path = tmp_path / "a.delta"
    export = "kobalt volume export vm@a - --format delta"

    truncated = run_pipeline(cluster, f"{export} | head -c -1 | kobalt volume import - copy", False)
    assert "truncated" in truncated.stderr
    run_pipeline(cluster, f"{export} | tee {path} | kobalt volume import - copy")
    run_pipeline(cluster, "kobalt volume export vm@b - --since a | kobalt volume import - copy")

    assert path.stat().st_size < 2.01 * MIB
    assert "already exists" in cluster.run_refused("volume", "import", path, "copy")
    with open_volume(cluster, "copy") as handle:
        assert handle.get_size() == 2 * TIB
        assert all(read_range(handle, offset, len(data)) == data for offset in (0, TIB))


def test_later_delta_of_a_client_reads_only_the_changes(start_cluster, tmp_path):
    cluster = start_cluster(servers=3, partitions=64)
    config = ["--config", tmp_path / "client.toml"]
    cluster.run_kobalt("cluster", "invite", "client", tmp_path / "invitation")
    run_command(*cluster.program, "cluster", "join", tmp_path / "invitation", *config)
    import_contents(cluster, "vm", random.randbytes(32 * MIB))
    cluster.run_kobalt("snapshot", "create", "vm@0")
    for index in (1, 2, 3):
        write_volume(cluster, "vm", 0, random.randbytes(BLOCK_BYTES))
        cluster.run_kobalt("snapshot", "create", f"vm@{index}")
        export = ["volume", "export", f"vm@{index}", tmp_path / f"{index}.delta"]
        run_command(*cluster.program, *config, *export, "--since", index - 1)

    def sum_counter(name):
        return sum(server["counters"][name] for server in cluster.list_servers().values())

    # The heartbeats that count this write also count every earlier read.
    write_volume(cluster, "vm", 0, random.randbytes(32 * MIB))
    wait_until(lambda: sum_counter("written_bytes") >= 3 * 64 * MIB, "the counters are current")
    assert 32 * MIB <= sum_counter("read_bytes") < 64 * MIB
