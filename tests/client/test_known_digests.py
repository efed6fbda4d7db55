"""A large input is not read again while it is unchanged, and is never taken for unchanged when it is not."""

import mmap
import os
import random
import subprocess

import pytest

from tests.support.lab import wait_until
from tests.support.memory_store import MemoryStore
from towline.client import known_digests
from towline.client.known_digests import KnownDigests
from towline.host import change_times
from towline.store import tree_in
from towline.store.api import MAX_CHUNK_BYTES
from towline.store.tree import read_tree
from towline.store.tree_in import TreeUploader

TMPFS = 0x01021994
SIZE = known_digests.LEAST_BYTES + 1000


class Uploads:
    def __init__(self, tmp_path):
        self.store, self.file, self.read_bytes, self.collected = MemoryStore(), tmp_path / "in/winds", 0, set()
        self.file.parent.mkdir()
        self.file.write_bytes(random.Random(1).randbytes(SIZE))

    async def claim(self, digests):
        return set(digests) - self.collected

    async def again(self):
        """Returns how much it read, after checking what was stored."""
        probe = self.file.parent.with_name("probe")
        wait_until(lambda: probe.touch() or probe.stat().st_ctime_ns > self.file.stat().st_ctime_ns)
        self.read_bytes = 0
        root = await TreeUploader(self.store, KnownDigests(self.claim)).put_directory(self.file.parent)
        self.chunks = [extent.chunk for extent in (await read_tree(self.store, root)).inside[0].extents]
        assert b"".join([await self.store.get(chunk) for chunk in self.chunks]) == self.file.read_bytes()
        return self.read_bytes


@pytest.fixture
def uploads(tmp_path, monkeypatch):
    uploads, read = Uploads(tmp_path), tree_in._Source.read

    def counted(source, offset, length):
        uploads.read_bytes += length
        return read(source, offset, length)

    monkeypatch.setattr(tree_in._Source, "read", counted)
    monkeypatch.setattr(change_times, "SETTLED_S", 0)
    kind = int(subprocess.check_output(["stat", "-f", "-c", "%t", tmp_path]), 16)
    monkeypatch.setattr(change_times, "_KEEP_CHANGE_TIMES", {kind} - {TMPFS})
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    return uploads


async def test_only_the_chunks_that_the_stores_have_dropped_are_read_again(uploads):
    assert [await uploads.again(), await uploads.again()] == [SIZE, 0]
    uploads.collected = {uploads.chunks[1], uploads.chunks[-1]}
    assert await uploads.again() == MAX_CHUNK_BYTES + 1000


async def test_a_change_that_keeps_the_size_and_the_time_is_seen(uploads):
    await uploads.again()
    before = uploads.file.stat()
    with uploads.file.open("r+b") as file:
        file.write(b"gale")
    os.utime(uploads.file, ns=(before.st_atime_ns, before.st_mtime_ns))
    assert await uploads.again() == SIZE


async def test_so_is_one_through_a_mapping_that_had_been_written_before(uploads):
    with uploads.file.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapped:
        mapped[:4] = b"calm"
        await uploads.again()
        mapped[:4] = b"gale"
        assert await uploads.again() == SIZE


@pytest.mark.parametrize(("setting", "value"), [("SETTLED_S", 1e6), ("_KEEP_CHANGE_TIMES", set())])
async def test_a_file_whose_next_change_might_not_show_is_not_remembered(uploads, monkeypatch, setting, value):
    monkeypatch.setattr(change_times, setting, value)
    assert [await uploads.again(), await uploads.again()] == [SIZE, SIZE]


async def test_a_damaged_or_unwritable_cache_costs_only_the_reading(uploads, tmp_path, monkeypatch):
    await uploads.again()
    (entry,) = (tmp_path / "cache/towline/digests").iterdir()
    entry.write_bytes(entry.read_bytes()[:-9])
    assert await uploads.again() == SIZE
    monkeypatch.setenv("XDG_CACHE_HOME", str(uploads.file))
    assert await uploads.again() == SIZE
