import asyncio
import errno
import fcntl
import gc
import os
import random
import weakref

import pytest

from tests.store.steps import CUT
from towline.store.api import MAX_CHUNK_BYTES, digest_of
from towline.store.pool import borrow, finish, finished_digest, release_idle
from towline.store.server.blobs import DiskBlobs


def filled(data):
    view = borrow(len(data))
    view[:] = data
    return view


def test_a_buffer_is_lent_again_only_when_its_last_view_has_gone():
    size = 3 << 20
    tail = filled(b"a" * size)[-10:].toreadonly()
    others = [filled(b"b" * size) for _ in range(3)]
    assert tail == b"a" * 10
    del others, tail
    assert bytes(borrow(size)[:3]) == b"aaa"


def test_only_a_whole_finished_buffer_has_a_known_digest():
    view = finish(filled(data := os.urandom(1 << 20)))
    assert finished_digest(view) == digest_of(data) and view.readonly
    assert finished_digest(view[1:]) is None
    del view
    assert finished_digest(borrow(1 << 20)) is None


@pytest.mark.parametrize("direct", [True, False])
def test_blobs_of_any_size_and_alignment_come_back_whole(tmp_path, monkeypatch, direct):
    def refuse_direct(fd, command, flags):
        if flags & os.O_DIRECT:
            raise OSError(errno.EINVAL, "this file system cannot")

    if not direct:
        monkeypatch.setattr(fcntl, "fcntl", refuse_direct)
    rng, blobs = random.Random(1), DiskBlobs(tmp_path / "chunks")
    for size in (1, (1 << 20) - 1, 1 << 20, (1 << 20) + 1, (2 << 20) + 4095, MAX_CHUNK_BYTES):
        data = rng.randbytes(size)
        for source in (data, filled(data), memoryview(b"x" + data)[1:]):
            name, _ = blobs.write(digest_of(data), source)
            assert (tmp_path / "chunks" / name).read_bytes() == bytes(blobs.read(name)) == data


async def test_chunks_return_to_the_pool_without_a_garbage_collection(site):
    writer, loans = site.client("a").writer("a", CUT), weakref.WeakValueDictionary()
    gc.disable()
    try:
        for number in range(8):
            view = finish(filled(os.urandom(MAX_CHUNK_BYTES)))
            loans[number] = view.obj
            await writer.put(view)
        del view
        await writer.sync()
        async with asyncio.timeout(30):
            while loans:
                await asyncio.sleep(0.01)
    finally:
        gc.enable()


@pytest.mark.parametrize("size", [200_000, 2 << 20, MAX_CHUNK_BYTES, MAX_CHUNK_BYTES + 20])
def test_buffers_that_were_mapped_together_are_lent_and_freed_one_by_one(size):
    views = [filled(bytes([number]) * size) for number in range(20)]
    del views[::2]
    release_idle()
    others = [filled(b"x" * size) for _ in range(10)]
    assert all(view == bytes([2 * at + 1]) * size for at, view in enumerate(views))
    assert all(view == b"x" * size for view in others)
