"""`volume import --format`."""

import os
import random
import subprocess

import pytest
from dev_cluster import GIB, MIB, run_command
from transfer_support import check_contents

CONTENTS = (random.Random(1).randbytes(MIB + 4096) + bytes(5 * MIB) + b"text" * 65536).ljust(
    8 * MIB, b"\0"
)


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(servers=3, disks=1, monitors=1, partitions=256)


def create_image(directory, name, image_format, *options, contents=CONTENTS):
    (directory / "source.raw").write_bytes(contents)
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


def test_file_that_lacks_part_of_its_last_cluster_is_refused(cluster, tmp_path):
    # Huffman codes of equal length make any bits a valid continuation of a compressed cluster.
    contents = random.Random(1).randbytes(MIB // 2).hex().encode()
    flat_option = "subformat=monolithicFlat"
    for name, truncated_name, image_format, *options in (
        ("plain", "plain", "qcow2"),
        ("compressed", "compressed", "qcow2", "-c"),
        ("sparse", "sparse", "vmdk"),
        ("dynamic", "dynamic", "vhdx", "-o", "block_size=1M"),
        ("external", "data", "qcow2", "-o", f"data_file={tmp_path}/data"),
        ("split.vmdk", "split-flat.vmdk", "vmdk", "-o", flat_option),
        ("overlay", "base", "qcow2"),
    ):
        if name == "overlay":
            create_image(tmp_path, "base", "qcow2", contents=contents)
            run_command("qemu-img", "create", "-fqcow2", "-Fqcow2", "-bbase", tmp_path / name)
        else:
            create_image(tmp_path, name, image_format, *options, contents=contents)
        command = ["volume", "import", tmp_path / name, "disk", "--format", image_format]
        command += ["--follow-backing-files"] * (name != truncated_name)
        path = tmp_path / truncated_name
        # The padding of a compressed image is optional.
        os.truncate(path, len(path.read_bytes().rstrip(b"\0")) + (2 if "-c" in options else 0))
        cluster.run_kobalt(*command)
        check_contents(cluster, "disk", contents)
        cluster.run_kobalt("volume", "delete", "disk")
        os.truncate(path, path.stat().st_size - 16)
        assert f"{path} is truncated" in cluster.run_refused(*command)


def test_holes_of_a_vhdx_image_are_not_read(cluster, tmp_path):
    """Reading them would outlast the command's timeout."""
    path = tmp_path / "large"
    run_command("qemu-img", "create", "-f", "vhdx", "-o", "block_state_zero=on", path, "8T")
    offsets = (0, 4 * GIB - 4096, 4 * GIB, 8191 * GIB)
    for offset_bytes in offsets:
        run_command("qemu-io", "-f", "vhdx", "-c", f"write -P 7 {offset_bytes} 4k", path)
    outcome = cluster.query_json("volume", "import", path, "disk", "--format", "vhdx")
    assert outcome["copied_bytes"] == len(offsets) * 4096


@pytest.mark.parametrize(
    ("second_line", "separator", "expected_error"),
    [
        ('RW 2048 FLAT "b.vmdk" 0', "\n", None),
        ('RW 2048 FLAT "b.vmdk" 0', "\r\n", None),
        ('RDONLY 2048 FLAT "b.vmdk" 0', "\n", "which QEMU would leave out"),
        ('NOACCESS 2048 FLAT "b.vmdk" 0', "\n", "which QEMU would leave out"),
        ('RW 0x800 FLAT "b.vmdk" 0', "\n", "which QEMU would leave out"),
        ('\nRW 2048 FLAT "b.vmdk" 0\nRW 2048 VMFSRDM "c.vmdk"', "\n", "lists 4 extents"),
        ("RW 2048 ZERO", "\n", "which QEMU would leave out"),
        ('RW 2048 VMFSRDM "b.vmdk"', "\n", "lists 3 extents"),
        ('\nRW 2048 FLAT "b.vmdk" 0', "\n", "lists 3 extents"),
    ],
)
def test_vmdk_descriptor_is_imported_whole_or_refused(
    cluster, tmp_path, second_line, separator, expected_error
):
    for letter in "abc":
        (tmp_path / f"{letter}.vmdk").write_bytes(letter.encode() * MIB)
    lines = [
        "# Disk DescriptorFile",
        "version=1",
        "CID=fffffffe",
        "parentCID=ffffffff",
        'createType="twoGbMaxExtentFlat"',
        'RW 2048 FLAT "a.vmdk" 0',
        second_line,
        'RW 2048 FLAT "c.vmdk" 0',
        "",
    ]
    path = tmp_path / "disk.vmdk"
    path.write_text(separator.join(lines))
    command = ("volume", "import", path, "vm", "--format", "vmdk", "--follow-backing-files")
    if expected_error:
        assert expected_error in cluster.run_refused(*command)
    else:
        cluster.run_kobalt(*command)
        check_contents(cluster, "vm", b"a" * MIB + b"b" * MIB + b"c" * MIB)
