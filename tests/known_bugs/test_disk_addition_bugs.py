"""A disk that is added again."""

from dev_cluster import wait_until
from disk_steps import list_disks
from encryption_steps import create_marked_volume
from known_bug import check_symptom_absent, has_exited, mark_known_bug, start_command


@mark_known_bug("HANG-400", is_strict=False)
def test_addition_directly_after_the_removal_ends(start_cluster):
    cluster = start_cluster(servers=3, disks=2, disk_size="64M", partitions=16, rebuild_delay="3s")
    create_marked_volume(cluster)
    path = cluster.get_disk_paths("server-1")[1]
    cluster.run_kobalt("disk", "remove", list_disks(cluster)[path]["id"])
    wait_until(lambda: path not in list_disks(cluster), "the disk is removed")
    with start_command(cluster, "disk", "add", path, "--server", 1) as process:
        check_symptom_absent(has_exited(process), "the command waits for a disk that was dropped")
