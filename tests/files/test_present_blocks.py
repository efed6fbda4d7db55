"""Processes read what their node has of a stale file without asking the proxy, and only while it is current."""

import random

import pytest

from towline.host.layouts.files import BLOCK_BYTES, STRETCH_STEP, STRETCHES
from towline.pilot.files.requests.content_requests import ContentRequests

MIB = 1 << 20


@pytest.fixture
def fetches(monkeypatch):
    asked, fetch = [], ContentRequests._fetch
    monkeypatch.setattr(ContentRequests, "_fetch", lambda *given: asked.append(given) or fetch(*given))
    return asked


async def test_reads_in_several_places_ask_only_the_first_time(job, fetches):
    (job.inputs / "f").write_bytes(data := random.Random(0).randbytes(40 * MIB))
    processes = [*await job.start(1), await job.process(0)]
    places = [MIB, 16 * MIB - 50, 32 * MIB]
    for turn, process in enumerate(3 * processes):
        fetches.clear()
        read = await process("[os.pread(os.open('f', 0), 100, at) for at in places]", places=places)
        assert read == [data[at : at + 100] for at in places]
        assert bool(fetches) == (turn == 0)


@pytest.mark.parametrize("seed", range(2))
async def test_scattered_reads_see_each_write_of_another_node(job, seed):
    rng = random.Random(seed)
    (job.inputs / "f").write_bytes(data := bytearray(rng.randbytes(20 * MIB)))
    nodes = await job.start(2)
    for node in nodes:
        await node("fd = os.open('f', os.O_RDWR)")
    edges = [4 * MIB, 4 * MIB + BLOCK_BYTES, 12 * MIB, 20 * MIB - 2 * BLOCK_BYTES]
    for _ in range(400):
        node, size = rng.choice(nodes), rng.choice([1, 5000, BLOCK_BYTES])
        at = rng.choice(edges) + rng.choice([0, -size, -1, rng.randrange(-2 * BLOCK_BYTES, BLOCK_BYTES)])
        if rng.random() < 0.1:
            data[at : at + size] = rng.randbytes(size)
            await node("os.pwrite(fd, data, at)", data=bytes(data[at : at + size]), at=at)
        else:
            assert await node("os.pread(fd, size, at)", size=size, at=at) == data[at : at + size]


async def test_a_stretch_of_one_file_is_not_taken_for_anothers_in_the_same_place(job):
    (job.inputs / "f").write_bytes(data := random.Random(0).randbytes(20 * MIB))
    (process,) = await job.start(1)
    replica = job.spaces[0]._replica
    entry = replica.entry(file_id := replica.id_of((job.spaces[0].cwd / "f").stat()))
    everything, table = (0, 1 << 60), replica.file_table._present_blocks
    rival = file_id + pow(STRETCH_STEP, -1, STRETCHES)  # whose stretch 0 has the place of this file's stretch 1
    table.show(rival, entry.version, everything, (0, 1))
    table.show(file_id + STRETCHES, entry.version, everything, (8 * MIB, 8 * MIB + 1))
    table.show(file_id, entry.version - 1, everything, (16 * MIB, 16 * MIB + 1))
    for at in (16 * MIB, 8 * MIB, 4 * MIB):
        assert await process("os.pread(os.open('f', 0), 9, at)", at=at) == data[at : at + 9]
