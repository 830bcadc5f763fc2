"""Flushes without a lease, and the metadata contexts."""

import nbd
import pytest
from dev_cluster import BLOCK_BYTES, CHUNK_BYTES
from gateway_support import SECOND_GATEWAY
from verified_load import OLD_BLOCK, connect_nbd, write_range


def test_flush_of_a_fenced_holder_fails(start_cluster):
    cluster = start_cluster(servers=3, monitors=1, gateways=2)
    fenced_handle = connect_nbd(cluster.create_and_attach_volume(CHUNK_BYTES))
    other_handle = connect_nbd(cluster.create_and_attach_volume(CHUNK_BYTES, "other"))
    for handle in (fenced_handle, other_handle):
        write_range(handle, 0, OLD_BLOCK)
    cluster.pause_processes("gateway-1")
    cluster.attach_volume("disk", "--force", *SECOND_GATEWAY)
    cluster.kill_processes("monitor-1")
    cluster.resume_processes("gateway-1")
    with pytest.raises(nbd.Error, match="EIO"):
        fenced_handle.flush()
    other_handle.flush()


def test_thin_context_flags_allocated_extents(start_cluster):
    handle = nbd.NBD()
    handle.add_meta_context("base:allocation")
    handle.add_meta_context("kobalt:thin")
    handle.connect_uri(start_cluster(servers=3).create_and_attach_volume(CHUNK_BYTES))
    write_range(handle, 0, OLD_BLOCK)
    extents = {}
    handle.block_status(
        BLOCK_BYTES, 0, lambda context, _offset, entries, _error: extents.update({context: entries})
    )
    assert extents == {"base:allocation": [BLOCK_BYTES, 0], "kobalt:thin": [BLOCK_BYTES, 1]}
