"""What processes store through a shared mapping is followed, while one node at a time does so."""

import asyncio
import os

import pytest

from tests.support.patience import Patience
from towline.protocol.jobs import Cells

MAP = "import mmap; view = mmap.mmap(fd := os.open('f', os.O_RDWR), 0); os.close(fd)"
SIZE = 1 << 20


@pytest.fixture(autouse=True)
def an_input(job):
    (job.inputs / "f").write_bytes(b"." * SIZE)


async def until(condition):
    patience = Patience(60)
    while not condition():
        assert not patience.is_over
        await asyncio.sleep(0.01)


async def test_a_cut_has_what_was_stored_before_it_and_nothing_later(job):
    a, _ = await job.start(2)
    await a(MAP)
    for word in (b"one", b"two", b"..."):
        await a("view[70_000:70_003] = word", word=word)
        frozen = await job.freeze()
        await a("view[70_000:70_003] = b'bad'")
        saved = (await job.fetch(await job.save(frozen)) / "f").read_bytes()
        assert saved == b"." * 70_000 + word + b"." * (SIZE - 70_003)


async def test_a_new_mapping_cannot_change_a_cut_that_is_yet_to_be_stored(job):
    (a,) = await job.start(1)
    await a.shell("echo before > f")
    frozen = await job.freeze()
    await a(MAP + "; view[:5] = b'after'")
    assert (await job.fetch(await job.save(frozen)) / "f").read_bytes() == b"before\n"


async def test_only_the_blocks_that_changed_are_stored_and_a_file_that_did_not_keeps_its_time(job):
    (a,) = await job.start(1)
    await a(MAP + "; view[:]")
    assert (await job.fetch() / "f").stat().st_mtime_ns == (job.inputs / "f").stat().st_mtime_ns
    await a("view[5] = 0")
    await job.spaces[0].settle()
    assert job.spaces[0].changed_bytes == 64 << 10


@pytest.mark.parametrize("then", ["true", "touch -d @1000 f"])
async def test_the_files_time_moves_with_the_store_and_not_when_that_is_logged(job, then):
    os.utime(job.inputs / "f", (5, 5))
    a, b = await job.start(2)
    await a(MAP + "; view[0] = 0; view.close()")
    seen = await a.shell(f"{then}; stat -c %.9Y f")
    assert not seen.startswith("5.") and await b.shell("cat f >/dev/null; stat -c %.9Y f") == seen
    await job.cut()
    assert await a.shell("stat -c %.9Y f") == seen


async def test_another_node_reads_each_store_and_may_write_once_the_mapping_has_gone(job):
    a, b, c = await job.start(3)
    await a(MAP)
    for word in (b"one", b"two", b"one", b"..."):
        await a("view[SIZE - 3 :] = word", word=word, SIZE=SIZE)
        assert (await b("open('f', 'rb').read()"))[-4:] == b"." + word
    await a("view[:1] = b'a'; view.close()")
    await b(MAP + "; view[1:2] = b'b'; view.close()")
    await c("os.pwrite(os.open('f', os.O_WRONLY), b'c', 2)")
    assert await a("open('f').read(4)") == "abc." == (await job.fetch() / "f").read_text()[:4]


async def test_a_mapping_that_is_made_writable_or_grows_is_followed(job):
    a, b = await job.start(2)
    await a("""
libc, pointer = ctypes.CDLL(None), ctypes.c_void_p
libc.mmap.restype = libc.mremap.restype = pointer
at = libc.mremap(pointer(libc.mmap(None, 4096, 1, 1, os.open('f', os.O_RDWR), 0)), 4096, 1 << 20, 1)
assert libc.mprotect(pointer(at), 1 << 20, 3) == 0
ctypes.memset(at + 500_000, ord('x'), 1)
assert libc.mprotect(pointer(at), 1 << 20, 1) == 0
""")
    assert await b("open('f').read().index('x')") == 500_000


READ_ONLY = "import mmap; seen = mmap.mmap(os.open('f', os.O_RDONLY), 0, prot=1)"


@pytest.mark.parametrize(
    ("first", "second"),
    [(MAP, MAP), (MAP, READ_ONLY), (READ_ONLY, MAP), (MAP, "open('f', 'a').write('x')")],
    ids=range(4),
)
@pytest.mark.parametrize("cell", [1, 2])
async def test_use_on_two_nodes_at_once_needs_a_whole_cell_or_fails_by_name(job, first, second, cell):
    a, b = await job.start(2, cells=Cells(most_ranks=[cell]))
    await a(first)
    waiting = asyncio.create_task(b.attempt(second))
    await until(lambda: job.failures or job.needs_cells)
    waiting.cancel()
    await job.stop()
    assert bool(job.needs_cells) == (cell == 2) != bool(job.failures)
    assert all("mapped f for writing" in text for text in job.failures)
    job.failures.clear()


async def test_a_library_that_a_linker_maps_and_renames_reaches_the_other_nodes_loader(job):
    a, b = await job.start(2)
    await a(MAP + "; view[:4] = b'code'; view.close(); os.rename('f', 'libf.so')")
    await b("0")
    assert (job.spaces[1].cwd / "libf.so").read_bytes()[:5] == b"code."
    await b("open('libg.so', 'w').write('x')")
    assert isinstance(await b.attempt(MAP.replace("'f'", "'libg.so'")), OSError)
    assert "the library libg.so" in job.failures.pop()


async def test_a_file_that_is_removed_is_freed_once_its_mapping_has_gone(job):
    (a,) = await job.start(1)
    await a.shell("rm f; echo scratch > f")
    await a(MAP + "; os.unlink('f'); view[0] = 0; view.close()")
    await until(lambda: not os.listdir(job.spaces[0].roots["job"] / "unlinked"))
