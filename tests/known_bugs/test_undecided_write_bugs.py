"""Waits that an undecided write causes beyond its own range."""

from dev_cluster import BLOCK_BYTES, CHUNK_BYTES, wait_until
from known_bug import check_symptom_absent, mark_known_bug, try_write
from test_damaged_stray_write import damage_stray_write, wait_for_undecided_write
from test_scrub import list_findings
from verified_load import connect_nbd, wait_for_export


@mark_known_bug("HANG-322")
def test_overwrite_of_one_of_two_undecided_writes_in_a_chunk_completes(start_cluster):
    offsets = (0, 8 * BLOCK_BYTES)
    cluster, uri = damage_stray_write(start_cluster, has_power_cut=True, offsets=offsets)
    expected = [("undecided_write", "disk", offset) for offset in offsets]
    wait_until(lambda: list_findings(cluster) == expected, "both writes are listed as undecided")
    outcome = try_write(wait_for_export(uri), 0)
    check_symptom_absent(outcome == "ok", f"the overwrite is {outcome}")


@mark_known_bug("HANG-323")
def test_other_volumes_tolerate_a_failure_beside_an_undecided_write(start_cluster):
    cluster, _ = damage_stray_write(start_cluster, has_power_cut=True)
    wait_for_undecided_write(cluster)
    offsets = range(0, 256 * CHUNK_BYTES, CHUNK_BYTES)
    handle = connect_nbd(cluster.create_and_attach_volume(offsets.stop, "other"))
    cluster.kill_processes("server-3")
    for offset in offsets:
        outcome = try_write(handle, offset)
        check_symptom_absent(outcome == "ok", f"the write at offset={offset} is {outcome}")
