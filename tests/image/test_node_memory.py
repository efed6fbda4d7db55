"""The buffers of cuts take only memory that none of a node's jobs has a claim on.

The ranks and buffers are real. The node's free memory is its pretended size, less what those take.
"""

import asyncio
import sys

import pytest

from tests.image.node import Job
from tests.support.patience import patiently
from towline.pilot.accounts import memory
from towline.pilot.contracts import CannotCut
from towline.pilot.image import pages
from towline.pilot.memory import own_bytes

MB = 1 << 20
MODEL = """
import hashlib, mmap, os, sys, time
def field(size_mb):
    memory = mmap.mmap(-1, size_mb << 20, mmap.MAP_PRIVATE)
    for _ in range(size_mb): memory.write(os.urandom(1 << 10) * (1 << 10))
    return memory
state, peak_mb = field(int(sys.argv[1])), int(sys.argv[2])
before = hashlib.sha1(state).digest(), peak_mb and field(peak_mb).close()
print("ready", flush=True)
while not os.path.exists("go"): time.sleep(0.005)
print(hashlib.sha1(state).digest() == before[0])
"""


class SmallNode:
    def __init__(self, directory):
        self.directory, self.size_bytes, self.account, self.jobs, self._pids = directory, 0, memory.NodeMemory(), [], []

    async def start(self, state_mb, peak_mb=0, asked_mb=0):
        (directory := self.directory / str(len(self.jobs))).mkdir()
        self.jobs.append(job := Job(directory, memory=self.account, asked_bytes=asked_mb * MB))
        await job.start(sys.executable, "-S", "-c", MODEL, state_mb, peak_mb)
        await job.until_printed("ready")
        self._pids = [*self._pids, *job.processes.pids().values()]
        return job

    def buffers_bytes(self):
        with self.account.lock:
            return sum(loan.used_bytes for loan in self.account._loans)

    def spare_bytes(self):
        return self.size_bytes - sum(map(own_bytes, self._pids)) - self.buffers_bytes()

    async def until_buffers_are_gone(self):
        while self.buffers_bytes():
            await asyncio.sleep(0.005)


@pytest.fixture
async def node(tmp_path, monkeypatch):
    node = SmallNode(tmp_path)
    monkeypatch.setattr(memory, "spare_bytes", node.spare_bytes)
    yield node
    for job in node.jobs:
        await job.close()


async def freeze(job):
    await job.processes.prepare_buffers(600)
    await job.processes.park()
    frozen = await job.processes.freeze(stay_parked=False)
    job.processes.release()
    return frozen


async def assert_is_sound(job):
    await job.move()
    job.go_on()
    assert await job.output() == "ready\nTrue\n"


async def test_jobs_that_are_cut_at_once_do_not_count_on_the_same_memory(node):
    jobs = [await node.start(60, asked_mb=70) for _ in range(4)]
    node.size_bytes = 660 * MB
    cuts = await asyncio.gather(*map(freeze, jobs))
    assert 40 * MB < node.buffers_bytes() < 140 * MB
    for job, frozen in zip(jobs, cuts, strict=True):
        await frozen.store(job.store)
    await assert_is_sound(jobs[-1])


@pytest.mark.parametrize("whose", ["own", "neighbour's"])
@pytest.mark.parametrize("claim", [{"asked_mb": 160}, {"peak_mb": 100}], ids=["asked", "peak"])
async def test_a_buffer_leaves_free_what_a_job_has_asked_for_or_has_used_before(node, whose, claim):
    job = await node.start(50, **claim)
    node.size_bytes = 245 * MB
    if whose != "own":
        job, node.size_bytes = await node.start(50, asked_mb=60), 365 * MB
    frozen = await freeze(job)
    assert 5 * MB < node.buffers_bytes() < 40 * MB
    await frozen.store(job.store)
    await assert_is_sound(job)


async def test_kept_buffers_make_way_for_what_a_new_job_has_asked_for(node):
    node.size_bytes = 300 * MB
    await (job := await node.start(50, asked_mb=60)).cut()
    assert node.buffers_bytes() > 50 * MB
    await node.start(1, asked_mb=220)
    await patiently(node.until_buffers_are_gone(), 60)
    await assert_is_sound(job)


async def test_a_cut_is_given_up_if_its_buffers_are_needed_while_it_is_stored(node):
    node.size_bytes = 300 * MB
    frozen = await freeze(job := await node.start(50))
    assert node.buffers_bytes() > 50 * MB
    node.size_bytes = 110 * MB  # as when another pilot takes the machine's memory
    await patiently(node.until_buffers_are_gone(), 60)
    with pytest.raises(CannotCut, match="needed the memory"):
        await frozen.store(job.store)
    await assert_is_sound(job)


async def test_a_process_whose_buffer_is_recalled_during_the_copy_is_read_while_it_is_parked(node, monkeypatch):
    def copy_out(*arguments):
        steps = real(*arguments)
        yield next(steps)
        node.size_bytes = 0
        node.account.recall_if_short()
        yield from steps

    node.size_bytes, real = 300 * MB, pages.copy_out
    job = await node.start(50)
    monkeypatch.setattr(pages, "copy_out", copy_out)
    await assert_is_sound(job)
    assert node.size_bytes == 0
