"""Destinations that hang, or that lead to private places. Only a test's own switch ever ends a hang."""

import asyncio
import contextlib
import itertools
import os
import random
import threading
from types import SimpleNamespace

import msgspec
import pytest

from tests.store.test_delivery import Site
from towline.embedded import describe_local
from towline.host.tasks import Tasks
from towline.protocol.delivery import Round, Target
from towline.protocol.jobs import Stored
from towline.protocol.snapshot import SNAPSHOT_VERSION, Snapshot
from towline.store.api import StoreError, digest_of
from towline.store.in_place import Piece
from towline.store.server.delivery import service
from towline.store.server.private import PrivatePlaces
from towline.store.tree import Directory, Tree, put_tree

LIMIT_S = 100


class Server:
    """A delivery service with one turn of each kind, and a mount whose calls hang from a chosen one on."""

    def __init__(self, top, patch, lease_s=0.2):
        self.site, self.tasks, self.tickets = Site(top), Tasks(), itertools.count(1)
        (mount := top / "mount").mkdir()
        self.mount, self.calls_left, self.stuck, self.freed = mount, 10**9, threading.Event(), threading.Event()
        sites = {"a": SimpleNamespace(deliver_roots=[str(mount), str(self.site.root)])}
        deployment = SimpleNamespace(timing=SimpleNamespace(lease_s=lease_s), sites=sites)
        home = describe_local(top / "home", "a")
        network = SimpleNamespace(deployment=deployment, identity=SimpleNamespace(site="a"), home=home)
        patch.setattr(service, "_ROUNDS_AT_ONCE", 1), patch.setattr(service, "_PIECES_IN_MEMORY", 1)
        patch.setattr("towline.store.server.site_calls.SURELY_HUNG_S", lease_s)
        self.service = service.DeliveryService(SimpleNamespace(background=self.tasks, network=network))
        patch.setattr(self.service, "_reader_for", lambda _: self.site)
        for name in ("readlink", "open", "mkdir", "pwrite", "pread", "fsync", "link"):
            patch.setattr(os, name, self._hanging(getattr(os, name), os.readlink))

    def _hanging(self, call, readlink):
        def hanging(first, *rest, **options):
            fd = first if isinstance(first, int) else options.get("dir_fd", options.get("src_dir_fd"))
            if fd is not None and str(self.mount) in f"{readlink(f'/proc/self/fd/{fd}')}/{first}".replace("b'", ""):
                self.calls_left -= 1
                if self.calls_left < 0:
                    self.stuck.set(), self.freed.wait()
            return call(first, *rest, **options)

        return hanging

    async def deliver(self, directory, job="1", **terms):
        """Gives the problem, if any."""
        files = await put_tree(self.site, Tree([self.file]))
        snapshot = msgspec.msgpack.encode(Snapshot(version=SNAPSHOT_VERSION, files=files, output=[]))
        target = Target(owner=directory.name, job=job, user="ann", site="a", directory=str(directory), patterns=["*"])
        roots = [Stored(root=await self.site.put_manifest(snapshot), sites=[])]
        order = Round(target=target, ticket=next(self.tickets), roots=roots, **terms)
        try:
            return (await self.service.deliver(1, order)).problem
        except StoreError as error:
            return str(error)

    async def insist(self, directory):
        """On a loaded machine a sound call may outlast so short a lease."""
        while await self.deliver(directory):
            await asyncio.sleep(0.01)
        assert (directory / "a.nc").read_bytes() == b"data"

    def read(self, directory):
        return self.service.read(Piece(digest_of(b"data"), 0, "a", bytes(directory / "a.nc")).address)


@pytest.fixture
async def server(tmp_path, monkeypatch):
    server = Server(tmp_path, monkeypatch)
    server.file = await server.site.file("a.nc", b"data")
    yield server
    server.freed.set()
    await server.tasks.close()


@pytest.mark.parametrize("calls", [0, *random.Random(5).sample(range(1, 36), 12)])
async def test_a_round_that_hangs_at_any_call_names_its_place_and_holds_up_no_other_job(server, calls):
    server.calls_left, there = calls, server.mount / "gyre"
    async with asyncio.timeout(LIMIT_S):
        while not server.stuck.is_set():
            await server.deliver(there), await asyncio.sleep(0.01)
        assert await server.deliver(there) == f"the file system of {there} at a does not answer"
        await server.insist(server.site.there)
        server.freed.set()
        await server.insist(there)


async def test_a_delivered_file_that_hangs_is_out_of_reach_and_others_are_still_read(server):
    async with asyncio.timeout(LIMIT_S):
        await server.insist(there := server.mount / "gyre"), await server.insist(server.site.there)
        server.calls_left, data = 0, None
        with pytest.raises(StoreError, match="does not answer") as raised:
            await server.read(there)
        while data is None:
            await asyncio.sleep(0.01)
            with contextlib.suppress(StoreError):
                data = await server.read(server.site.there)
    assert (raised.value.code, data) == ("unreachable", b"data")


@pytest.mark.parametrize(
    ("target", "path"),
    [("other/.ssh", "a.nc"), ("account", "a.nc"), ("home/credentials", "a.nc"), ("home", "a.nc"), ("", "account/a.nc")],
)
async def test_a_link_at_a_users_root_leads_no_delivery_to_a_private_place(tmp_path, monkeypatch, target, path):
    monkeypatch.setenv("HOME", str(tmp_path / "account"))
    site = Site(tmp_path)
    site.private = PrivatePlaces.find(describe_local(tmp_path / "home", "a"))
    site.deliver_roots = [f"{site.root}/{{user}}"]
    (tmp_path / target).mkdir(parents=True, exist_ok=True), (there := site.root / "ann").symlink_to(tmp_path / target)
    try:
        problem = (await site.deliver([Directory(b"account", 0o755, 0), await site.file(path, b"data")], there=there))[
            0
        ].problem
    except PermissionError as error:
        problem = str(error)
    assert "It leads" in problem and not (tmp_path / target / path).exists()
