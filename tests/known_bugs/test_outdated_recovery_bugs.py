"""Lost changes that a recovery from an outdated archive does not repeat."""

import pytest
from dev_cluster import MIB, STALL_SECONDS, wait_until
from known_bug import check_symptom_absent, mark_known_bug, poll_until
from test_outdated_archive import (
    SETTINGS,
    export_values,
    recover_from_server,
    stop_server_without_data,
    write_blocks,
)
from test_rewound_state import list_names, lose_deletion_of_origin_snapshot, run_as_gateway


def change_volume_before_servers_start(cluster, name, server_names):
    cluster.run_kobalt("volume", "accept", "--all")
    cluster.run_kobalt("volume", "resize", name, "--size=2M")
    cluster.try_start_processes(*server_names, "--timeout=2s")
    cluster.wait_until_healthy()


@mark_known_bug("DATA-228")
def test_deleted_volume_that_is_changed_early_does_not_stay(start_cluster):
    cluster = start_cluster(**SETTINGS)
    cluster.create_volume("disk", MIB)
    write_blocks(cluster, "disk", {0: 1})
    cluster.wait_until_healthy()
    outdated_name = stop_server_without_data(cluster)
    cluster.run_kobalt("volume", "delete", "disk")
    cluster.wait_until_healthy()
    change_volume_before_servers_start(cluster, "disk", recover_from_server(cluster, outdated_name))
    is_deleted = poll_until(lambda: not list_names(cluster, "volume", "list"), STALL_SECONDS)
    check_symptom_absent(is_deleted, "the deleted volume is listed")


@pytest.mark.full
@mark_known_bug("DATA-228")
def test_flattened_clone_that_is_changed_early_lacks_later_writes_of_its_origin(start_cluster):
    cluster = start_cluster(**SETTINGS)
    change_volume_before_servers_start(cluster, "clone", lose_deletion_of_origin_snapshot(cluster))
    values = export_values(cluster, "clone")
    check_symptom_absent(values == [1, 0], f"the clone's blocks have values={values}")


@mark_known_bug("SEC-30")
def test_revocation_of_a_gateway_outlasts_the_loss_of_every_later_archive(start_cluster):
    cluster = start_cluster(**SETTINGS, gateways=2, restricted_gateways=True)
    cluster.wait_until_healthy()
    outdated_name = stop_server_without_data(cluster)
    cluster.run_kobalt("gateway", "revoke", "gateway-2")
    cluster.kill_processes("gateway-2")
    recover_from_server(cluster, outdated_name)

    def try_list_volumes():
        process = run_as_gateway(cluster, "gateway-2", "volume", "list")
        return process if process.returncode == 0 or "is revoked" in process.stderr else None

    process = wait_until(try_list_volumes, "the monitor admits or refuses gateway-2")
    check_symptom_absent(process.returncode != 0, "the revoked credential is admitted")
