"""How a process's regions are listed, and how a node's restorers map them again."""

import ctypes
import mmap
import os
import resource
import sys

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from towline.pilot.image import rebuild, restorers
from towline.pilot.image.regions import Regions, list_pages
from towline.pilot.process import procfs
from towline.pilot.process.layout import PAGE_BYTES
from towline.pilot.process.remote_process import Call, RemoteProcess

MANY_MAPPINGS = """
import mmap, os, time
maps = [mmap.mmap(-1, 3 * 4096, mmap.MAP_PRIVATE) for _ in range(5000)]
for number, each in enumerate(maps):
    each.madvise(mmap.MADV_RANDOM if number % 2 else mmap.MADV_SEQUENTIAL)  # so that none are merged
    each[number % 3 * 4096] = number % 255 + 1
def shape(): return [hash(each[:]) for each in maps], open("/proc/self/smaps").read().count(" rr")
before = shape()
print("ready", flush=True)
while not os.path.exists("go"): time.sleep(0.005)
print(shape() == before)
"""
WITH_ITS_OWN_STACK_LIMIT = """
import os, resource, time
limit = (9 + int(os.environ["TOWLINE_RANK"]) % 2) << 20
resource.setrlimit(resource.RLIMIT_STACK, (limit, resource.getrlimit(resource.RLIMIT_STACK)[1]))
print("ready", flush=True)
while not os.path.exists("go"): time.sleep(0.005)
print(resource.getrlimit(resource.RLIMIT_STACK)[0] >> 20, os.getsid(0) == os.getpid(), flush=True)
os._exit(int(os.environ["TOWLINE_RANK"]))
"""


def address_of(memory):
    return ctypes.addressof(ctypes.c_char.from_buffer(memory))


def test_a_region_keeps_an_odd_path_and_its_own_bytes(tmp_path):
    (path := tmp_path / "a |b| VmFlags: Swap: 4 kB ").write_bytes(bytes(4 * PAGE_BYTES))
    with open(path, "rb") as file:
        memory = mmap.mmap(file.fileno(), 3 * PAGE_BYTES, mmap.MAP_PRIVATE, offset=PAGE_BYTES)
    memory[PAGE_BYTES] = 1
    regions = Regions(os.getpid())
    region = regions[regions.rows["start"].tolist().index(address_of(memory))]
    assert (region.path, region.inode, region.permissions) == (bytes(path), path.stat().st_ino, b"rw-p")
    assert (region.size_bytes, region.offset, region.own_bytes) == (3 * PAGE_BYTES, PAGE_BYTES, PAGE_BYTES)
    assert {b"rd", b"wr"} <= set(region.flags.split())
    assert region._replace(own_bytes=0, flags=b"") in procfs.regions(os.getpid())


@settings(derandomize=True, deadline=None, max_examples=30)
@given(st.sets(st.integers(4085, 4105) | st.integers(0, 8999)), st.integers(1, 8999))
def test_the_listed_pages_are_the_touched_ones(touched, border):
    memory = mmap.mmap(-1, 9000 * PAGE_BYTES, mmap.MAP_PRIVATE)
    memory.madvise(mmap.MADV_NOHUGEPAGE)
    for page in touched:
        memory[page * PAGE_BYTES] = 1
    stretches = address_of(memory) + PAGE_BYTES * np.array([(0, border), (border, 9000)])
    runs = (list_pages(os.getpid(), stretches)[:, :2] - (address_of(memory), 0)) // PAGE_BYTES
    assert [page for first, count in runs for page in range(first, first + count)] == sorted(touched)
    assert runs[:, 0].tolist() == [page for page in sorted(touched) if page == border or page - 1 not in touched]


def test_a_process_that_is_gone_is_an_error():
    with pytest.raises(FileNotFoundError):
        Regions(1 << 23)
    with pytest.raises(FileNotFoundError):
        list_pages(1 << 23, np.zeros((0, 2), np.int64))


async def test_thousands_of_mappings_move(job):
    await job.start(sys.executable, "-c", MANY_MAPPINGS)
    await job.until_printed("ready")
    await job.move()
    job.go_on()
    assert await job.output() == "ready\nTrue\n"


async def test_a_restorer_is_run_only_for_each_limit_on_the_stack(job, monkeypatch):
    monkeypatch.setattr(restorers, "_FORKS_AT_ONCE", 2)
    clear, limits = rebuild.clear, []
    monkeypatch.setattr(
        rebuild, "clear", lambda it: limits.append(resource.prlimit(it.pid, resource.RLIMIT_STACK)[0]) or clear(it)
    )
    await job.start(sys.executable, "-c", WITH_ITS_OWN_STACK_LIMIT, ranks=7)
    for rank in range(7):
        await job.until_printed("ready", rank)
    await job.move()
    job.go_on()
    assert sorted(limits) == [9 << 20, 10 << 20]
    for rank in range(7):
        assert await job.output(rank, status=rank) == f"ready\n{9 + rank % 2} True\n"


async def test_the_proxy_opens_the_files_that_a_restorer_cannot(job, monkeypatch):
    write, post, refused = RemoteProcess.write, RemoteProcess.post, []

    def post_but_refuse_libc(remote, call, *arguments, **options):
        if call == Call.OPEN and b"/libc." in remote.written:
            refused.append(remote.written)
            arguments = arguments[0], os.O_DIRECTORY
        post(remote, call, *arguments, **options)

    monkeypatch.setattr(
        RemoteProcess, "write", lambda it, at, data: setattr(it, "written", data) or write(it, at, data)
    )
    monkeypatch.setattr(RemoteProcess, "post", post_but_refuse_libc)
    await job.start("sh", "-c", "echo ready; until [ -e go ]; do :; done; echo done")
    await job.until_printed("ready")
    await job.move()
    job.go_on()
    assert await job.output() == "ready\ndone\n" and refused
