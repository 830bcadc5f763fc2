"""`volume import --format`."""

import random
import subprocess

import pytest
from dev_cluster import MIB, run_command
from transfer_support import check_contents

CONTENTS = (random.Random(1).randbytes(MIB + 4096) + bytes(5 * MIB) + b"text" * 65536).ljust(
    8 * MIB, b"\0"
)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=3, disks=1, monitors=1, partitions=256)


def create_image(directory, name, image_format, *options):
    (directory / "source.raw").write_bytes(CONTENTS)
    path = directory / name
    run_command(
        "qemu-img",
        "convert",
        "-f",
        "raw",
        "-O",
        image_format,
        *options,
        directory / "source.raw",
        path,
    )
    return path


def test_image_is_imported_from_a_file_and_from_a_pipe(cluster, tmp_path):
    for name, image_format, *options in (
        ("compressed", "qcow2", "-c"),
        ("sparse", "vmdk"),
        ("stream", "vmdk", "-o", "subformat=streamOptimized"),
        ("dynamic", "vhdx"),
        ("plain", "raw"),
    ):
        path = create_image(tmp_path, name, image_format, *options)
        outcome = cluster.query_json("volume", "import", path, name, "--format", image_format)
        assert outcome["copied_bytes"] < 2 * MIB
        check_contents(cluster, name, CONTENTS)
    arguments = ("volume", "import", "-", "piped", "--format", "qcow2")
    with cluster.start_kobalt(*arguments, stdin=subprocess.PIPE) as process:
        process.communicate((tmp_path / "compressed").read_bytes())
    assert process.returncode == 0
    check_contents(cluster, "piped", CONTENTS)


def test_other_files_are_read_only_on_request(cluster, tmp_path):
    for name, image_format in (("base.qcow2", "qcow2"), ("base.vmdk", "vmdk")):
        create_image(tmp_path, name, image_format)
        options = ("-f", image_format, "-F", image_format, "-b", name)
        run_command("qemu-img", "create", *options, tmp_path / f"overlay-{image_format}")
    create_image(tmp_path, "external", "qcow2", "-o", f"data_file={tmp_path}/data")
    create_image(tmp_path, "descriptor", "vmdk", "-o", "subformat=monolithicFlat")
    for name, image_format in (
        ("overlay-qcow2", "qcow2"),
        ("overlay-vmdk", "vmdk"),
        ("external", "qcow2"),
        ("descriptor", "vmdk"),
    ):
        command = ("volume", "import", tmp_path / name, name, "--format", image_format)
        assert "--follow-backing-files" in cluster.run_refused(*command)
        cluster.run_kobalt(*command, "--follow-backing-files")
        check_contents(cluster, name, CONTENTS)


def test_truncated_or_mislabelled_image_creates_no_volume(cluster, tmp_path):
    for image_format in ("qcow2", "vmdk", "vhdx"):
        path = create_image(tmp_path, image_format, image_format)
        path.write_bytes(path.read_bytes()[: -MIB // 2])
        for refused_path in (path, tmp_path / "source.raw"):
            command = ("volume", "import", refused_path, "disk", "--format", image_format)
            assert str(refused_path) in cluster.run_refused(*command)
    assert cluster.query_json("volume", "list") == []
