"""What users do to files in a destination, and what its folders give them."""

import contextlib
import os
import struct

import pytest

from tests.known_issues.runner import known_issue
from tests.known_issues.test_nodes import in_a_loop
from tests.store.test_delivery import Site, dropped
from towline.store.api import StoreError
from towline.store.tree import Directory, File

ANYONE = 2**32 - 1
# As the kernel stores `u::rwx,u:4321:r-x,g::r-x,m::r-x,o::---`.
ACL = struct.pack("<I" + "HHI" * 5, 2, 1, 7, ANYONE, 2, 5, 4321, 4, 5, ANYONE, 16, 5, ANYONE, 32, 0, ANYONE)


@known_issue("write-to-replaced-delivered-file-is-lost")
@in_a_loop
async def test_a_write_to_a_delivered_file_that_was_open_during_its_replacement_is_kept(tmp_path):
    site = Site(tmp_path)
    await site.deliver([await site.file("a.nc", b"first")])
    with (site.there / "a.nc").open("ab") as file:
        await site.deliver([await site.file("a.nc", b"second")])
        file.write(b", mine")
    return any(b"mine" in data for data in site.arrived().values())


@known_issue("delivered-file-made-private-stays-readable")
@in_a_loop
async def test_a_delivered_file_that_is_made_private_cannot_be_read_by_way_of_its_ledger(tmp_path):
    site = Site(tmp_path)
    (file := await site.file("a.nc", b"secret")).mode = 0o644
    _, offer = await site.deliver([file], closes=True)
    (site.there / "a.nc").chmod(0o600)
    (ledger,) = site.there.glob(".towline-delivery/*/ledger")
    with contextlib.suppress(StoreError):
        data = await site.get(dropped(file, offer).extents[0].chunk)
        return not (data == b"secret" and ledger.stat().st_mode & 0o004)
    return True


@known_issue("delivered-file-lacks-folders-acl")
@in_a_loop
async def test_a_delivered_file_gets_the_default_acl_of_its_folder(tmp_path):
    (folder := (site := Site(tmp_path)).there / "d").mkdir(parents=True)
    try:
        os.setxattr(folder, "system.posix_acl_default", ACL)
    except OSError:
        pytest.skip("needs a file system with ACLs")
    await site.deliver([Directory(b"d"), File(b"d/a.nc", 0o640)])
    return "system.posix_acl_access" in os.listxattr(folder / "a.nc")
