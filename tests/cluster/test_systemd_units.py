"""The order of the packaged units, which systemd reverses at shutdown."""

import configparser
import itertools

from dev_cluster import REPOSITORY_DIRECTORY

START_ORDER = (
    "kobalt-etcd",
    "kobalt-monitor",
    "kobalt-server@",
    "kobalt-gateway",
    "libvirt-guests",
)


def read_dependencies(unit_name, key):
    parser = configparser.ConfigParser(interpolation=None)
    parser.read(REPOSITORY_DIRECTORY / "packaging/systemd" / unit_name)
    return parser.get("Unit", key, fallback="").split()


def test_each_unit_stops_before_the_one_that_it_needs():
    for first, second in itertools.pairwise(f"{name}.service" for name in START_ORDER):
        is_before = second in read_dependencies(first, "Before")
        assert is_before or first in read_dependencies(second, "After"), (first, second)
