"""What is stored is for the site's account alone, even in a folder that the operator made for all to read."""

import os

import pytest

from tests.store.steps import write
from tests.support.stores import Stores
from towline.coordinator.control.sqlite import SqliteStore
from towline.protocol.mirror import ReadMirror
from towline.store.fleet import Fleet


@pytest.fixture(autouse=True)
def usual_umask():
    before = os.umask(0o022)
    yield
    os.umask(before)


def open_to_others(folder):
    assert folder.stat().st_mode & 0o777 == 0o755, "the operator's folder stays as it is"
    return [each.name for each in folder.iterdir() if each.stat().st_mode & 0o077]


def as_earlier_releases_left_it(folder):
    for each in folder.glob("*.sqlite*"):
        each.chmod(0o644)


async def test_a_stores_files(tmp_path):
    stores = Stores(tmp_path, "a", servers=1)
    (folder := stores.path("a", 0)).mkdir(parents=True)
    async with stores:
        await write(stores.client("a"), "a")
        await stores.closing(Fleet(stores.network("coordinator", "a"))).servers("a")[0].call(ReadMirror(), object)
        assert (folder / "mirror.sqlite-wal").exists() and not open_to_others(folder)
        stores.kill("a", 0)
        as_earlier_releases_left_it(folder)
        await stores.start("a", 0)
        assert not open_to_others(folder)


async def test_a_coordinators_files(tmp_path):
    (folder := tmp_path / "coordinator").mkdir()
    for _ in range(2):
        store = SqliteStore(folder)
        await (await store.campaign()).commit({"spec/1": b"secret"})
        assert (folder / "control.sqlite-wal").exists() and not open_to_others(folder)
        await store.close()
        as_earlier_releases_left_it(folder)
