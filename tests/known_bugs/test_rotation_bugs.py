"""The rotation of keys."""

from known_bug import check_symptom_absent, mark_known_bug
from test_fleet_changes import fleet, pause_processes  # noqa: F401


@mark_known_bug("HANG-94")
def test_retirement_spares_a_silent_gateway_with_a_snapshot(fleet):  # noqa: F811
    fleet.load.finish_and_verify()
    fleet.run_admin("snapshot", "create", "disk@base")
    fleet.run_kobalt("hypervisor", "volume", "detach", "disk")
    fleet.run_kobalt("hypervisor", "volume", "attach", "disk@base")
    with pause_processes([fleet.gateway]):
        fleet.restart_monitors()
        fleet.run_admin("credential", "rotate")
        fleet.run_admin("credential", "distribute")
        retirement = fleet.run_kobalt("admin", "credential", "retire", check=False)
    check_symptom_absent("would lock out" in retirement.stderr, "the gateway is locked out")
