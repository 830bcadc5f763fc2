"""Damage to the only copy of a write."""

from known_bug import check_symptom_absent, mark_known_bug
from test_damaged_stray_write import read_after_damaged_stray_write
from verified_load import OLD_BLOCK


@mark_known_bug("DATA-101")
def test_old_block_survives_a_damaged_stray_write_and_a_power_cut(start_cluster):
    _, block = read_after_damaged_stray_write(start_cluster, has_power_cut=True)
    check_symptom_absent(block == OLD_BLOCK, "the acknowledged block has no good copy")
