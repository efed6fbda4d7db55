"""What users do to files in a destination, and what its folders give them."""

import os
import struct

import msgspec
import pytest

from tests.store.test_delivery import dropped, site  # noqa: F401
from tests.support.scenario import files_of
from towline.store.api import StoreError
from towline.store.server.delivery import replaced
from towline.store.server.delivery.rechecks import Rechecks
from towline.store.tree import Directory, File

ANYONE = 2**32 - 1
# As the kernel stores `u::rwx,u:4321:r-x,g::r-x,m::r-x,o::---`.
ACL = struct.pack("<I" + "HHI" * 5, 2, 1, 7, ANYONE, 2, 5, 4321, 4, 5, ANYONE, 16, 5, ANYONE, 32, 0, ANYONE)


def overwrite(path, data):
    """Keeps its size and time, so that only its time of change moves."""
    before = path.stat()
    while path.stat().st_ctime_ns == before.st_ctime_ns:
        with path.open("r+b") as file:
            file.write(data)
        os.utime(path, ns=(before.st_atime_ns, before.st_mtime_ns))


async def test_only_a_copy_that_is_as_it_was_checked_or_has_been_taken_lets_the_stores_drop_theirs(site):  # noqa: F811
    names = ["same.nc", "taken.nc", "touched.nc", "zeroed.nc"]
    _, offer = await site.deliver([await site.file(name, b"tide") for name in names])
    (site.there / "taken.nc").unlink()
    overwrite(site.there / "touched.nc", b"tide")
    overwrite(zeroed := site.there / "zeroed.nc", bytes(4))
    rechecks = Rechecks()
    for deed in (lambda: None, zeroed.unlink):
        deed()
        assert await rechecks.spoilt_among(list(offer.values()), site.deliver_roots) == {bytes(zeroed)}
    zeroed.write_bytes(b"tide")
    assert not await rechecks.spoilt_among(list(offer.values()), site.deliver_roots)


async def test_a_write_to_a_file_that_was_open_during_its_replacement_is_kept(site):  # noqa: F811
    await site.deliver([await site.file("a.nc", b"first")])
    for name, version in (("a.nc.yours", b"second"), ("a.nc.yours.2", b"third")):
        before = site.arrived()
        with (site.there / "a.nc").open("ab") as file:
            await site.deliver([await site.file("a.nc", version)])
            file.write(b", mine")
        assert site.arrived() == before | {"a.nc": version, name: before["a.nc"] + b", mine"}


async def test_so_is_one_from_another_host_by_the_next_round(site, monkeypatch):  # noqa: F811
    monkeypatch.setattr(replaced, "_is_open_for_writing", lambda fd: False)
    await site.deliver([await site.file(name, b"first") for name in ("a.nc", "b.nc")])
    with (site.there / "a.nc").open("ab") as file:
        await site.deliver(new := [await site.file(name, b"second") for name in ("a.nc", "b.nc")])
        file.write(b", mine")
    await site.deliver(new)
    assert site.arrived() == {"a.nc": b"second", "b.nc": b"second", "a.nc.yours": b"first, mine"}
    assert list(files_of(site.there / ".towline-delivery")) == ["one.a/ledger"]


async def test_the_round_of_an_output_leaves_no_replaced_version(site):  # noqa: F811
    await site.deliver([await site.file("a.nc", b"first")])
    await site.deliver([await site.file("a.nc", b"second")], is_of_output=True)
    assert sorted(files_of(site.there)) == [".towline-delivery/one.a/ledger", "a.nc"]


@pytest.mark.parametrize("closed", ["d/a.nc", "d"])
async def test_a_file_that_is_made_private_is_not_read_while_its_ledger_is_open(site, closed):  # noqa: F811
    (file := await site.file("d/a.nc", b"secret")).mode = 0o644
    _, offer = await site.deliver([Directory(b"d", 0o755), file], closes=True)
    address = dropped(file, offer).extents[0].chunk
    assert await site.get(address) == b"secret"
    (site.there / closed).chmod(0o700)
    with pytest.raises(StoreError, match=r"chmod go= .*/\.towline-delivery"):
        await site.get(address)
    (site.there / ".towline-delivery").chmod(0o700)
    assert await site.get(address) == b"secret"


async def test_a_later_job_that_makes_a_file_private_closes_the_ledger_too(site):  # noqa: F811
    (file := await site.file("a.nc", b"secret")).mode = 0o644
    _, offer = await site.deliver([file], closes=True)
    await site.deliver([msgspec.structs.replace(file, mode=0o600)], owner="two", job="2", given=[file])
    assert (site.there / "a.nc").stat().st_mode & 0o777 == 0o600
    assert (site.there / ".towline-delivery/one.a/ledger").stat().st_mode & 0o777 == 0o600
    assert await site.get(dropped(file, offer).extents[0].chunk) == b"secret"


@pytest.mark.parametrize(("with_acl", "without"), [("d", ""), ("", "d")])
async def test_a_delivered_file_gets_the_default_acl_of_its_own_folder(site, with_acl, without):  # noqa: F811
    (site.there / "d").mkdir(parents=True)
    try:
        os.setxattr(site.there / with_acl, "system.posix_acl_default", ACL)
    except OSError:
        pytest.skip("needs a file system with ACLs")
    await site.deliver([Directory(b"d"), File(b"d/a.nc", 0o640), File(b"a.nc", 0o640)])
    assert "system.posix_acl_access" in os.listxattr(site.there / with_acl / "a.nc")
    assert "system.posix_acl_access" not in os.listxattr(site.there / without / "a.nc")
    assert (site.there / with_acl / "a.nc").stat().st_mode & 0o777 == 0o640
