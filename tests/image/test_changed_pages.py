"""A cut stores only the pages that have changed, and is still whole by itself."""

import re
import shutil
import sys

import msgspec
import numpy as np
import pytest

from tests.image.node import PROGRAMS
from towline.pilot.image import page_table, pagemap
from towline.pilot.image.records import CannotRestore, NodeImages, RankImage, decode
from towline.store.api import StoreError

MB = 1 << 20


async def start(job, mode):
    shutil.copy(PROGRAMS / "scribble.py", job.inputs)
    await job.start(sys.executable, "scribble.py", mode)
    await job.until_printed("step 0")


async def step(job, number):
    job.go_on(f"step-{number}")
    await job.until_printed(f"step {number + 1} ")


async def assert_restores_rightly(job, checkpoint):
    number, digest = re.findall(r"step (\d+) (\w*)\.", checkpoint.printed[0].decode())[-1]
    await job.restore(checkpoint)
    job.go_on("check")
    job.go_on(f"step-{number}")
    assert f"now {digest}" in await job.output()


@pytest.fixture(autouse=True)
def a_manifest_for_each_rank(monkeypatch):
    """As large ranks have."""
    monkeypatch.setattr("towline.pilot.image.frozen._SMALL_IMAGE_BYTES", 0)


def image_of(job, checkpoint):
    node = decode(job.store.manifests[checkpoint.manifest][0], NodeImages)
    return node.ranks[0], decode(job.store.manifests[node.ranks[0]][0], RankImage)


def chunks_of(job, checkpoint):
    return [job.store.chunks[use.chunk] for use in image_of(job, checkpoint)[1].processes[0].state.memory.chunks]


@pytest.mark.parametrize("small_bytes", [0, 100 * MB], ids=["its own manifest", "in the node's manifest"])
async def test_every_cut_of_a_chain_restores_by_itself(job, monkeypatch, small_bytes):
    """Pages are changed, zeroed and discarded, also over a file. A discarded page must not come back as it was."""
    monkeypatch.setattr("towline.pilot.image.frozen._SMALL_IMAGE_BYTES", small_bytes)
    await start(job, "scribble")
    cuts = []
    for number in range(16):
        await step(job, number)
        cuts.append(await job.cut(stay_parked=number % 3 == 0))
    chunks, manifests = job.store.chunks, job.store.manifests
    for cut in cuts:
        job.store.chunks, job.store.manifests = chunks, manifests
        job.store.keep_only(cut.manifest)
        await assert_restores_rightly(job, cut)


@pytest.mark.parametrize("mode", ["scribble", "append"])
async def test_what_a_restore_reads_does_not_grow_with_the_number_of_cuts(job, mode):
    await start(job, mode)
    for number in range(80):
        await step(job, number)
        old = await job.cut()
        job.store.keep_only(old.manifest)  # a cut may build on the one before, and on no other
    job.processes.forget_stored()
    fresh = chunks_of(job, await job.cut())
    assert sum(map(len, chunks_of(job, old))) < 4 / 3 * sum(map(len, fresh)) + MB / 4
    assert len(chunks_of(job, old)) <= sum(map(len, fresh)) // (MB // 2) + 12
    await assert_restores_rightly(job, old)


@pytest.mark.parametrize("what", ["forget_stored", "a failed sync", "a failed put", "a restore"])
async def test_a_cut_builds_on_nothing_after(job, monkeypatch, what):
    await start(job, "scribble")
    await step(job, 0)
    first = await job.cut()

    async def fail(*_):
        raise StoreError("out of reach")

    if what == "forget_stored":
        job.processes.forget_stored()
    elif what == "a restore":
        await job.restore(first)
    else:
        await step(job, 1)
        with monkeypatch.context() as patch, pytest.raises(StoreError):
            patch.setattr(job.store, what.split()[-1], fail)
            await job.cut()
    for use in image_of(job, first)[1].processes[0].state.memory.chunks:
        del job.store.chunks[use.chunk]
    await assert_restores_rightly(job, await job.cut())


async def test_a_trial_cut_changes_nothing_that_the_next_builds_on(job):
    await start(job, "scribble")
    await job.cut()
    await step(job, 0)
    await job.processes.park()
    (await job.processes.freeze(stay_parked=False)).discard()
    job.processes.release()
    await assert_restores_rightly(job, await job.cut())


@pytest.mark.parametrize("damage", ["two pages swapped", "a page missing", "a bit of a page"])
async def test_a_restore_checks_the_decoded_pages(job, damage):
    """A chunk's name would catch none of these, if they came from a fault in the codec or in the map."""
    await start(job, "append")
    await step(job, 0)
    cut = await job.cut()
    digest, image = image_of(job, cut)
    use = max(image.processes[0].state.memory.chunks, key=lambda use: len(use.runs))
    runs = np.frombuffer(use.runs, page_table.RUN).copy()
    longest = runs["count"].argmax()
    if damage == "a bit of a page":
        chunk = job.store.chunks[use.chunk]
        job.store.chunks[use.chunk] = chunk[:256] + bytes([chunk[256] ^ 1]) + chunk[257:]
    else:
        runs["count"][longest] -= 1
        if damage == "two pages swapped":
            last = runs[[longest]].copy()
            last["slot"], last["count"] = last["slot"] + last["count"], 1
            runs["address"][longest] += 4096
            runs = np.insert(runs, longest + 1, last)
    use.runs = runs.tobytes()
    job.store.manifests[digest] = (msgspec.msgpack.encode(image), *job.store.manifests[digest][1:])
    with pytest.raises(CannotRestore, match="not that which the checkpoint saved"):
        await job.restore(cut)


SPARSE = """
import mmap, os, time
memory = mmap.mmap(-1, 1 << 40, mmap.MAP_PRIVATE | 0x4000)  # MAP_NORESERVE
places = [0, (1 << 40) - 1, *range(5 << 30, 5 << 30 | 1 << 26, 8192), *range(7 << 30, 1 << 40, 50 << 30)]
for at in places: memory[at] = at % 251 + 1
print("ready", flush=True)
while not os.path.exists("go"): time.sleep(0.005)
spans = (line.split()[0].split('-') for line in open('/proc/self/maps'))
large = [start for start, end in spans if int(end, 16) - int(start, 16) >= 1 << 29]
print(all(memory[at] == at % 251 + 1 for at in places), memory[1 << 39], len(large))
"""


@pytest.mark.parametrize("kernel", ["with PAGEMAP_SCAN", "without"])
async def test_a_sparse_mapping_of_a_tebibyte_moves(job, monkeypatch, kernel):
    if kernel == "without":
        monkeypatch.setattr(pagemap, "_PAGEMAP_SCAN", pagemap._PAGEMAP_SCAN + 1)
    list_pages, listed = pagemap.list_pages, []
    monkeypatch.setattr(pagemap, "list_pages", lambda pid, spans: listed.extend(spans) or list_pages(pid, spans))
    await job.start(sys.executable, "-c", SPARSE)
    await job.until_printed("ready")
    await job.cut()
    assert 0 < sum(end - start for start, end in listed) < (1 << 40) / 20
    await job.move()
    job.go_on()
    assert await job.output() == "ready\nTrue 0 1\n"


@pytest.mark.parametrize("lost", [slice(0, 1), slice(1, None, 2), slice(1, None)])
async def test_a_second_try_writes_only_the_pages_of_the_chunks_that_are_lost(job, lost):
    await start(job, "scribble")
    for number in range(3):
        await step(job, number)
        first = await job.cut(stay_parked=True)
    chunks = [use.chunk for use in image_of(job, first)[1].processes[0].state.memory.chunks]
    lost_bytes = sum(len(job.store.chunks.pop(chunk)) for chunk in set(chunks[lost]))
    job.processes.forget_stored(kept := set(chunks) - set(chunks[lost]))
    second = await job.cut(stay_parked=True)
    uses = image_of(job, second)[1].processes[0].state.memory.chunks
    assert sum(len(job.store.chunks[use.chunk]) for use in uses if use.chunk not in kept) < lost_bytes + MB
    await assert_restores_rightly(job, second)
