"""The addresses of exports."""

from dev_cluster import MIB
from known_bug import SMALL_CLUSTER, accepts_connection, check_symptom_absent, mark_known_bug


@mark_known_bug("DATA-203")
def test_client_that_first_connects_after_the_next_attach_reaches_nothing(start_cluster):
    cluster = start_cluster(**SMALL_CLUSTER)
    first_uri = cluster.create_and_attach_volume(MIB)
    cluster.run_kobalt("volume", "detach", "disk")
    cluster.attach_volume("disk")
    check_symptom_absent(not accepts_connection(first_uri), "the first address is served")
