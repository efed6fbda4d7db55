"""What an image holds, and how it is read back."""

import asyncio
import contextlib
import math
import os
import sys

import msgspec
import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from towline.pilot.accounts import memory
from towline.pilot.contracts import CannotCut
from towline.pilot.image import buffers
from towline.pilot.image.packing import unpack
from towline.pilot.image.page_table import RUN
from towline.pilot.image.records import IMAGE_VERSION, CannotRestore, NodeImages, RankImage, decode
from towline.pilot.memory import own_bytes

MB = 1 << 20
ARRAYS = """
import hashlib, mmap, os, random, time
def array(size): return mmap.mmap(-1, size << 20, mmap.MAP_PRIVATE)
untouched, zeros, dense, sparse = array(4000), array(64), array(24), array(64)
zeros.write(bytes(64 << 20))
for _ in range(24): dense.write(random.randbytes(1 << 20))
for at in range(7, 64 << 20, 77777): sparse[at] = 1
def digest(): return [hashlib.sha1(memory).digest() for memory in (zeros, dense, sparse)]
before = digest()
print("ready", flush=True)
while not os.path.exists("go"): time.sleep(0.005)
print(digest() == before)
"""
CHANGING = """
import hashlib, os, time
def wait_for(name):
    while not os.path.exists(name): time.sleep(0.005)
state = bytearray(os.urandom(40 << 20))
print("ready", flush=True)
wait_for("change")
state[::4096] = os.urandom(len(state) // 4096)
more = os.urandom(int(open("growth").read()) * int(os.environ["TOWLINE_RANK"]) << 20)
def digest(): return [hashlib.sha1(memory).digest() for memory in (state, more)]
before = digest()
print("changed", flush=True)
wait_for("go")
print(digest() == before)
"""
# Half of its pages keep changing, so a later cut also stores the other half again.
SWEEPING = """
import os, time
state = bytearray(before := os.urandom(24 << 20))
def marks(step): return bytes([step % 256]) * (len(state) // 8192)
state[::8192], step = marks(0), 0
print("ready", flush=True)
while not os.path.exists("go") and state[::8192] == marks(step):
    state[::8192] = marks(step := step + 1)
    time.sleep(0.002)
expected = bytearray(before)
expected[::8192] = marks(step)
print(state == expected)
"""
COUNTER = "import time\nfor n in range(10**6): print(n, flush=True); time.sleep(0.002)"


def stored_bytes(store):
    return sum(map(len, store.chunks.values()))


@pytest.mark.parametrize("stay_parked", [False, True])
async def test_zero_unchanged_and_library_pages_are_not_stored_again(job, stay_parked):
    await job.start(sys.executable, "-c", ARRAYS, ranks=2)
    for rank in range(2):
        await job.until_printed("ready", rank)
    first = await job.cut(stay_parked)
    node = decode(await job.store.get_manifest(first.manifest), NodeImages)
    image = decode(node.small_ranks[0], RankImage)
    runs = np.frombuffer(b"".join(use.runs for use in image.processes[0].state.memory.chunks), RUN)
    assert 24 * MB < int(runs["count"].sum()) * 4096 < 44 * MB
    assert stored_bytes(job.store) < 2 * 44 * MB + sum(copy.size_bytes for copy in image.copies)
    before, put_before = stored_bytes(job.store), job.store.put_bytes
    second = await job.cut(stay_parked)
    assert stored_bytes(job.store) - before <= job.store.put_bytes - put_before < 2 * 4 * MB
    job.store.keep_only(second.manifest)
    await job.restore(second)
    job.go_on()
    assert await job.output(1) == "ready\nTrue\n"


async def test_ranks_stay_parked_until_stored_when_memory_is_short(job, monkeypatch):
    monkeypatch.setattr(memory, "spare_bytes", lambda: MB)
    await job.start(sys.executable, "-c", COUNTER)
    await job.until_printed("3\n")
    await job.processes.park()
    frozen = await job.processes.freeze(stay_parked=False)
    job.processes.release()
    await asyncio.sleep(0.05)
    printed = job.printed[0]
    await asyncio.sleep(0.1)
    assert job.printed[0] == printed
    await frozen.store(job.store)
    await job.until_printed(f"{printed.count(10) + 5}\n")


def leave_room_for(monkeypatch, job, share):
    """The node can spare this share of what the buffers lack now."""
    ranks_bytes = sum(map(own_bytes, job.processes.pids().values()))
    monkeypatch.setattr(job.memory, "lendable_bytes", lambda: int(share * ranks_bytes))


async def test_ranks_stay_parked_only_for_what_does_not_fit(job, monkeypatch):
    await job.start(sys.executable, "-c", CHANGING, ranks=2)
    for rank in range(2):
        await job.until_printed("ready", rank)
    leave_room_for(monkeypatch, job, 0.7)
    put, parked_bytes = job.store.put_some, []

    async def put_some(*arguments):
        done = await put(*arguments)
        parked_bytes.extend(size_bytes for _, size_bytes in done if job.processes._parked.remotes)
        return done

    monkeypatch.setattr(job.store, "put_some", put_some)
    await job.cut()
    assert 10 * MB < sum(parked_bytes) < 40 * MB < 80 * MB < job.store.put_bytes


@pytest.mark.parametrize("shares", [(0.5, 0), (0.1, 0.6), (0, 0.3)])
async def test_a_cut_that_fits_in_part_holds_the_memory_of_one_instant(job, monkeypatch, shares):
    await job.start(sys.executable, "-c", SWEEPING, ranks=2)
    for rank in range(2):
        await job.until_printed("ready", rank)
    for share in shares:
        leave_room_for(monkeypatch, job, share)
        checkpoint = await job.cut()
    job.store.keep_only(checkpoint.manifest)
    await job.restore(checkpoint)
    job.go_on()
    assert [await job.output(rank) for rank in range(2)] == ["ready\nTrue\n"] * 2


@pytest.mark.parametrize("meanwhile", ["nothing", "one rank grows", "memory runs short"])
async def test_buffers_that_were_allocated_ahead_hold_the_memory_of_the_cut(job, monkeypatch, meanwhile):
    await job.start(sys.executable, "-c", CHANGING, ranks=2)
    for rank in range(2):
        await job.until_printed("ready", rank)
    await job.processes.prepare_buffers(60)
    await job.cut()
    await job.processes.prepare_buffers(60)
    (job.work / "growth").write_text("40" if meanwhile == "one rank grows" else "0")
    (job.work / "change").touch()
    for rank in range(2):
        await job.until_printed("changed", rank)
    if meanwhile == "memory runs short":
        monkeypatch.setattr(memory, "spare_bytes", lambda: MB)
    await job.restore(await job.cut())
    job.go_on()
    assert [await job.output(rank) for rank in range(2)] == ["ready\nchanged\nTrue\n"] * 2


def test_allocating_a_buffer_keeps_what_a_copy_has_put_there():
    buffer, data = buffers.Buffer(), os.urandom(5 * MB)
    os.pwrite(buffer.fd, data, 0)
    for size_bytes in (3 * MB + 5, 40 * MB, 40 * MB):
        buffer.allocate(size_bytes, math.inf)
    assert buffer.used_bytes == 40 * MB and os.pread(buffer.fd, 50 * MB, 0) == data + bytes(35 * MB)


@pytest.mark.parametrize("is_awaited", [False, True])
async def test_only_a_cut_that_nobody_awaits_is_held_up_for_huge_pages(job, monkeypatch, is_awaited):
    asked = []
    monkeypatch.setattr(buffers.Buffer, "_ask_for_huge_pages", lambda _, offset, length: asked.append(offset))
    await job.start(sys.executable, "-c", CHANGING)
    await job.until_printed("ready")
    for _ in range(2):
        await job.processes.prepare_buffers(600, is_awaited)
    assert bool(asked) != is_awaited


async def test_a_cut_may_be_given_up_at_any_moment(job):
    await job.start(sys.executable, "-c", ARRAYS)
    await job.until_printed("ready")
    for step in range(30):
        cut = asyncio.create_task(job.cut(stay_parked=step % 2))
        await asyncio.sleep(step * step / 8000)
        cut.cancel()
        await asyncio.gather(cut, return_exceptions=True)
    await job.move()
    job.go_on()
    assert await job.output() == "ready\nTrue\n"


async def test_a_rank_that_is_killed_while_parked_fails_the_cut(job):
    await job.start("sleep", "100")
    await job.processes.park()
    await (await asyncio.create_subprocess_exec("kill", "-9", str(job.processes.pids()[0]))).wait()
    await job.output(status=-9)
    with pytest.raises(CannotCut):
        await job.processes.freeze(stay_parked=False)


@settings(derandomize=True)
@given(st.integers(0, 2**32), st.integers(1, 20), st.floats(0, 1))
def test_a_packed_chunk_of_version_4_is_read(seed, pages, zero_share):
    random = np.random.default_rng(seed)
    words = random.integers(1, 2**63, pages * 512) * (random.random(pages * 512) >= zero_share)
    packed = np.packbits(words != 0).tobytes() + words[words != 0].tobytes()
    assert bytes(unpack(min(words.tobytes(), packed, key=len), words.nbytes)) == words.tobytes()


@settings(derandomize=True)
@given(st.binary(max_size=40), st.sampled_from([-64, 0, 8, 64, 128, 4096, 1 << 40]))
def test_any_chunk_unpacks_to_its_size_or_is_refused(chunk, size_bytes):
    with contextlib.suppress(CannotRestore):
        assert len(unpack(chunk, size_bytes)) == size_bytes


def test_an_unknown_version_is_refused():
    with pytest.raises(CannotRestore, match=f"version 99; this Towline reads {IMAGE_VERSION}"):
        decode(msgspec.msgpack.encode({"version": 99, "ranks": "laid out differently"}), NodeImages)


VALID = msgspec.msgpack.encode(
    RankImage(version=IMAGE_VERSION, cpu_flags=["avx"], restores=1, rank_parent_pid=2, exit_status=0, unnamed=[["ab"]])
)


@settings(derandomize=True, max_examples=300)
@given(st.integers(0, len(VALID)), st.integers(0, 4), st.binary(max_size=6))
def test_a_damaged_image_is_refused_or_well_formed(at, dropped, inserted):
    try:
        image = decode(VALID[:at] + inserted + VALID[at + dropped :], RankImage)
    except CannotRestore:
        return
    assert decode(msgspec.msgpack.encode(image), RankImage) == image
