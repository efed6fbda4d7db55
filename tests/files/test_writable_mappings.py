"""What processes store through a shared mapping is followed, while one node at a time does so."""

import asyncio
import os
import random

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


@pytest.mark.parametrize("call", ["os.chmod('f', 0o444)", "os.fchmod(os.open('f', os.O_RDONLY), 0o600)"])
async def test_a_change_of_mode_does_not_hide_the_time_of_the_stores(job, call):
    (a,) = await job.start(1)
    await a(f"{MAP}; view[0] = 0; view.close(); {call}; open('later', 'w').close()")
    output = await job.fetch()
    assert (job.inputs / "f").stat().st_mtime_ns < (output / "f").stat().st_mtime_ns
    assert (output / "f").stat().st_mtime_ns <= (output / "later").stat().st_mtime_ns


async def test_reading_a_mapped_file_elsewhere_changes_nothing(job):
    a, b = await job.start(2)
    await a(f"open('f', 'wb').write(b'x' * {SIZE}); {MAP}")
    await job.cut()
    await a("view[0] = 0")
    await job.cut()
    before = await b.shell("cksum f; stat -c %.9Y f")
    assert await b.shell("cksum f; stat -c %.9Y f") == before
    await job.spaces[0].settle()
    assert job.spaces[0].changed_bytes == 0


@pytest.mark.parametrize("packer", [0, 1], ids=["same node", "other node"])
async def test_a_sparse_archive_has_what_was_stored_into_holes(job, packer):
    nodes = await job.start(2)
    await nodes[0](f"os.truncate('f', 0); os.truncate('f', {SIZE}); {MAP}; view[-3:] = b'end'; view.close()")
    assert await nodes[packer].shell("tar --sparse -cf - f | tar -xOf - | tail -c 3") == "end"


async def test_the_same_bytes_are_stored_anew_after_a_truncation(job):
    a, b = await job.start(2)
    await a(MAP)
    for _ in range(2):
        await a(f"os.truncate('f', 0); os.truncate('f', {SIZE})")
        assert not any(await b(f"os.pread(os.open('f', os.O_RDONLY), {SIZE}, 0)"))
        await a(f"view[:] = b'x' * {SIZE}")
        assert await b(f"os.pread(os.open('f', os.O_RDONLY), {SIZE}, 0).count(b'x')") == SIZE
    assert (await job.fetch() / "f").read_bytes() == b"x" * SIZE


# Returns the bytes that lie in no hole, as a tool that copies sparse files would get them, and the file's time.
SPARSE_READER = """
def read_sparsely():
    with open('f', 'rb', buffering=0) as file:
        status, at = os.fstat(fd := file.fileno()), 0
        data = bytearray(status.st_size)
        while status.st_blocks and at < len(data):
            try:
                at = os.lseek(fd, at, os.SEEK_DATA)
            except OSError:
                break
            end = os.lseek(fd, at, os.SEEK_HOLE)
            data[at:end], at = os.pread(fd, end - at, at), end
    return bytes(data), status.st_mtime_ns
"""


@pytest.mark.parametrize("seed", range(int(os.environ.get("TOWLINE_TEST_MAPPINGS", "3"))))
async def test_random_stores_of_few_values_show_as_in_a_plain_file(job, seed):
    """Equal bytes and holes recur, which is where a table of digests can go wrong."""
    chance, nodes = random.Random(seed), await job.start(3)
    expected, holder, seen_ns, is_changed = bytearray(b"." * SIZE), nodes[0], None, True
    for node in nodes:
        await node(SPARSE_READER)
    await holder(MAP)
    for _ in range(80):
        start, end = sorted(chance.choice((0, 4096, 1 << 16, 17 << 12, 3 << 16, SIZE)) for _ in "ab")
        data, kind = bytes([chance.randrange(3)]) * (end - start), chance.choice("sssswtprrrrfcm")
        if kind in "swtp":
            is_changed = True
        if kind == "s":
            await holder("view[start : start + len(data)] = data", start=start, data=data)
            expected[start:end] = data
        elif kind == "w":
            await holder("os.pwrite(fd := os.open('f', 1), data, start); os.close(fd)", start=start, data=data)
            expected[start:end] = data
        elif kind == "t":
            await holder(f"os.truncate('f', {start}); os.truncate('f', {SIZE})")
            expected[start:] = bytes(SIZE - start)
        elif kind == "p" and start < end:
            await holder(f"view.madvise(mmap.MADV_REMOVE, {start}, {end - start})")
            expected[start:end] = bytes(end - start)
        elif kind == "r":
            code = f"data = os.pread(fd := os.open('f', 0), {end - start}, {start}); os.close(fd)"
            await (reader := chance.choice(nodes))(code)
            assert await reader("data") == expected[start:end]
        elif kind == "f":
            content, time_ns = await chance.choice(nodes)("read_sparsely()")
            assert content == expected
            assert seen_ns is None or (time_ns >= seen_ns if is_changed else time_ns == seen_ns)
            seen_ns, is_changed = await holder("os.stat('f').st_mtime_ns"), False
        elif kind == "c":
            assert (await job.fetch() / "f").read_bytes() == expected
        elif kind == "m":
            await holder("view.close()")
            await (holder := chance.choice(nodes))(MAP)
    assert (await job.fetch() / "f").read_bytes() == expected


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


async def test_all_may_map_to_read_through_a_writable_descriptor_once_the_stores_are_over(job):
    a, b = await job.start(2)
    await a(MAP + "; view[:4] = b'done'; view.close()")
    for node in (a, b):
        await node("import mmap; seen = mmap.mmap(os.open('f', os.O_RDWR), 0, access=mmap.ACCESS_READ)")
        assert await node("seen[:4]") == b"done"


async def test_a_mapping_that_is_made_writable_again_after_a_cut_is_followed(job):
    a, b = await job.start(2)
    await a(MAP + "; at, protect = ctypes.byref(ctypes.c_char.from_buffer(view)), ctypes.CDLL(None).mprotect")
    for word in (b"one", b"two", b"six"):
        await a("assert protect(at, 1 << 20, 1) == 0")
        await job.cut()
        await a("assert protect(at, 1 << 20, 3) == 0; view[:3] = word", word=word)
        assert await b("open('f', 'rb').read(3)") == word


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


async def test_a_file_of_salinity_is_no_library(job):
    a, b = await job.start(2)
    names = {"ocean.199001-199012.so.nc": False, "ocean.so.1990.nc": False, "z.so.1.1k": True, "libz.so.debug": True}
    for name in names:
        await a(f"open(name, 'w').write('x' * {SIZE})", name=name)
    await a(MAP.replace("'f'", "'ocean.199001-199012.so.nc'") + "; view[0] = 0")
    await b("0")
    assert {name: (job.spaces[1].cwd / name).read_bytes().endswith(b"x") for name in names} == names


async def test_a_file_that_is_removed_is_freed_once_its_mapping_has_gone(job):
    (a,) = await job.start(1)
    await a.shell("rm f; echo scratch > f")
    await a(MAP + "; os.unlink('f'); view[0] = 0; view.close()")
    await until(lambda: not os.listdir(job.spaces[0].roots["job"] / "unlinked"))
