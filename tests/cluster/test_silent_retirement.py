"""HANG-350: `credential retire` while a server or a monitor is cut off from the leader."""

import pytest
from test_fleet_changes import fleet, pause_processes  # noqa: F401


@pytest.mark.parametrize("role", ["server", "monitor"])
def test_retirement_spares_a_silent_daemon(fleet, role):  # noqa: F811
    fleet.load.finish_and_verify()
    fleet.stop_monitors()
    monitors = fleet.list_monitor_processes()
    with pause_processes(fleet.servers[2:] if role == "server" else []):
        for number, process in enumerate(monitors if role == "server" else monitors[:2], 1):
            fleet.start_process(process.args, fleet.directory / f"monitor-{number}/restarted.log")
        fleet.run_admin("credential", "rotate")
        fleet.run_admin("credential", "distribute")
        assert f"would lock out {role} " in fleet.run_refused("credential", "retire")
        fleet.run_admin("credential", "retire", "--force")
