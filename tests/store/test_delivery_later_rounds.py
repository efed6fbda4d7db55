"""What a server does in a round that has been put off."""

import os

import pytest

from tests.store.test_delivery import FULL
from tests.store.test_delivery_hangs import Server
from tests.support.scenario import files_of


@pytest.fixture
async def server(tmp_path, monkeypatch):
    server = Server(tmp_path, monkeypatch, lease_s=600)
    server.file = await server.site.file("a.nc", b"data")
    yield server
    await server.tasks.close()


async def test_clearing_up_does_not_bring_back_a_directory_that_was_moved_away(server):
    there = server.site.there
    assert await server.deliver(there) is None
    there.rename(there.with_name("moved"))
    assert await server.deliver(there, closes=True) is None and not there.exists()


async def test_clearing_up_ends_and_touches_nothing_once_a_rerun_has_taken_over(server):
    there = server.site.there
    for job in "12":
        assert await server.deliver(there, job) is None
    before = files_of(there)
    assert await server.deliver(there, closes=True) is None and files_of(there) == before


async def test_a_naming_that_a_full_disk_refused_is_recorded_once_there_is_room(server, monkeypatch):
    file, refused = server.site.there / "a.nc", []

    def pwrite(*arguments, plain=os.pwrite):
        if file.exists() or refused:
            refused.append(arguments)
            raise FULL
        return plain(*arguments)

    with monkeypatch.context() as patch:
        patch.setattr(os, "pwrite", pwrite)
        assert "No space" in await server.deliver(file.parent)
        file.unlink()
        assert "No space" in await server.deliver(file.parent)
    assert await server.deliver(file.parent) is None and not file.exists()
