"""The Cinder driver."""

import pytest
from known_bug import SMALL_CLUSTER, check_symptom_absent, mark_known_bug
from test_cinder_driver import driver, get_name, make_attachments, make_volume  # noqa: F401


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(**SMALL_CLUSTER)


@mark_known_bug("HANG-140")
def test_volume_is_deleted_after_two_concurrent_detaches(cluster, driver):  # noqa: F811
    volume = make_volume()
    driver.call_method("create_volume", volume)
    cluster.attach_volume(get_name(volume))
    connector = {"host": "gateway-1"}
    # Cinder has loaded the volume for both calls before either has deleted its attachment.
    attached = volume | make_attachments(connector, connector)
    for _ in range(2):
        driver.call_method("terminate_connection", attached, connector)
    error = driver.try_method("delete_volume", volume).get("error")
    assert error is None or "is attached" in error
    check_symptom_absent(error is None, "the volume is still attached")
