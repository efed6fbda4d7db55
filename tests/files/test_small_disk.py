"""A job needs only as much of a node's disk as it would by itself. Each case runs on a tmpfs of its own."""

import asyncio
import errno
import os
import subprocess
import sys
from pathlib import Path

import pytest

from tests.files.nodes import running_job
from towline.pilot.contracts import CannotCut
from towline.pilot.files import workspace
from towline.pilot.files.cuts import frozen as cuts
from towline.pilot.files.requests.requests import Kind, Request

BYTES = 40 << 20  # of 64 MiB
WRITE = f"""
with open('restart', mode, buffering=0) as file:
    assert file.write(value * {BYTES}) == {BYTES}
"""


async def removes_and_writes_again(job):
    a, _ = await job.start(2)
    for value in (b"1", b"2", b"3"):
        await a(WRITE, mode="wb", value=value)
        await a("os.unlink('restart')")
    for value in (b"4", b"5"):  # the room is due only once the file is closed
        await a(WRITE, mode="wb", value=value)
        await a("fd = os.open('restart', 0); os.unlink('restart'); os.close(fd)")
    assert (await a.attempt(WRITE + WRITE, mode="ab", value=b"6")).__class__ in (OSError, AssertionError)
    assert "is full" in job.failures.pop()


async def overwrites_what_a_cut_needs(job):
    (a,) = await job.start(1)
    await a(WRITE, mode="wb", value=b"1")
    patience_s, cuts.UNSTORED_PATIENCE_S = cuts.UNSTORED_PATIENCE_S, 1e6
    frozen = await job.freeze()
    writing = asyncio.create_task(a(WRITE, mode="r+b", value=b"2"))
    await asyncio.sleep(0.5)
    saved = await job.save(frozen)
    await writing
    cuts.UNSTORED_PATIENCE_S = patience_s
    frozen = await job.freeze()
    await a(WRITE, mode="r+b", value=b"3")
    with pytest.raises(CannotCut, match=r"had no room.*node_path"):
        await job.save(frozen)
    frozen = await job.freeze()
    await a("os.unlink('restart')")
    await a(WRITE, mode="wb", value=b"4")
    with pytest.raises(CannotCut, match="had no room"):
        await job.save(frozen)
    await job.stop()
    assert (await job.fetch(saved) / "restart").read_bytes() == b"1" * BYTES


@pytest.mark.parametrize("case", [removes_and_writes_again, overwrites_what_a_cut_needs])
def test_a_disk_that_holds_the_file_once_is_enough(tmp_path, case):
    script = f'mount -t tmpfs -o size=64m none "$1" && exec {sys.executable} -m {__name__} "$@"'
    command = ["unshare", "-rm", "sh", "-c", script, "-", tmp_path, case.__name__]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True, timeout=300)


FAIL_CALL = """
import ctypes, struct
steps = (0x20, 0, 0, 0), (0x15, 0, 1, call), (6, 0, 0, 0x50000 | number), (6, 0, 0, 0x7FFF0000)
text = ctypes.create_string_buffer(b''.join(struct.pack('HBBI', *step) for step in steps))
prctl = ctypes.CDLL(None).prctl
assert prctl(38, 1, 0, 0, 0) == prctl(22, 2, struct.pack('HP', len(steps), ctypes.addressof(text)), 0, 0) == 0
"""


@pytest.mark.parametrize("code", [errno.EDQUOT, errno.EIO, errno.ENOSPC, errno.EROFS])
async def test_a_write_that_the_disk_refuses_stops_the_incarnation_though_there_is_room(tmp_path, code):
    async with running_job(tmp_path) as job:
        (a,) = await job.start(1)
        await a("fd = os.open('day', os.O_CREAT | os.O_WRONLY)")
        await a(FAIL_CALL, call=18, number=code)
        assert (await a.attempt("os.pwrite(fd, b'unchecked', 0)")).errno == code
        assert os.strerror(code) in job.breaks.pop() and not job.failures


async def test_a_write_that_failed_just_before_room_was_freed_is_tried_again(job):
    (a,) = await job.start(1)
    space = job.spaces[0]
    await a.shell("echo 1 > old; rm old")
    space._replica.drain()
    while space._unlinked.files():
        await space._unlinked.free_now()
    request = Request(Kind.NO_ROOM, 0, errno.ENOSPC, 0, 0, a.process.pid, b"", b"")
    answer = space._requests._handlers[Kind.NO_ROOM]
    assert await answer(request) is None and not job.breaks
    assert await answer(request) == -errno.ENOSPC and job.breaks.pop()


LOOKS = [(17, "os.pread(fd, 1, 0)"), (257, "os.open('day', 0)"), (262, "os.stat('day')"), (217, "os.listdir()")]


@pytest.mark.parametrize(("call", "look"), LOOKS)
async def test_a_read_that_the_disk_refuses_stops_the_incarnation_unless_the_file_is_a_sites(tmp_path, call, look):
    (outside := tmp_path / "outside").mkdir()
    (outside / "day").write_text("1")
    async with running_job(tmp_path) as job:
        (a,) = await job.start(1)
        await a.shell("echo 1 > day")
        for process, folder, breaks in ((await job.process(0), str(outside), 0), (a, ".", 1)):
            await process("os.chdir(folder); fd = os.open('day', 0)", folder=folder)
            await process(FAIL_CALL, call=call, number=errno.EIO)
            assert (await process.attempt(look)).errno == errno.EIO
            assert len(job.breaks) == breaks and not job.failures
        job.breaks.clear()


ENDS = ["os.close(fd)", "os.dup2(0, fd)", "os.closerange(fd, fd + 9)", "os._exit(0)", "os.execv('/bin/true', ['true'])"]


@pytest.mark.parametrize("end", ENDS)
async def test_a_write_that_the_disk_refuses_only_at_close_stops_the_incarnation(tmp_path, monkeypatch, end):
    monkeypatch.setattr(workspace, "is_local", lambda _: False)
    async with running_job(tmp_path) as job:
        (a,) = await job.start(1)
        await a.shell("echo 1 > day; cat day > copy")
        await a("fd = os.open('day', os.O_RDONLY); other = os.open('/dev/null', os.O_WRONLY)")
        in_child = "if not os.fork():\n try: exec(fail); exec(end)\n finally: os.kill(os.getpid(), 9)\nos.wait()"
        for breaks in (0, 1):
            await a(in_child, fail=FAIL_CALL, end=end, call=3, number=errno.EDQUOT)
            assert min(len(job.breaks), 1) == breaks and not job.failures
            await a("fd = os.open('day', os.O_WRONLY); os.write(fd, b'2')")
        assert os.strerror(errno.EDQUOT) in job.breaks[0]
        job.breaks.clear()


async def test_no_cut_counts_with_a_write_whose_error_nobody_has_asked_for(tmp_path, monkeypatch):
    """As the kernel does, the disk here gives each error to one `fsync`."""
    lost, fsync = set(), os.fsync

    def report_once(fd):
        if (inode := os.fstat(fd).st_ino) in lost:
            lost.remove(inode)
            raise OSError(errno.EDQUOT, os.strerror(errno.EDQUOT))
        fsync(fd)

    monkeypatch.setattr(workspace, "is_local", lambda _: False)
    monkeypatch.setattr(os, "fsync", report_once)
    async with running_job(tmp_path) as job:
        (a,) = await job.start(1)
        await a("fd = os.open('day', os.O_WRONLY | os.O_CREAT); os.write(fd, b'1')")
        await job.cut()
        await a("if not os.fork():\n os.write(fd, b'2'); os.kill(os.getpid(), 9)\nos.wait()")
        lost.add((job.spaces[0].cwd / "day").stat().st_ino)
        for _ in range(2):
            with pytest.raises(CannotCut, match="lost a write to day: Disk quota"):
                await job.cut()
        assert "lost a write" in job.breaks.pop() and not job.failures


async def main(directory, case):
    async with running_job(Path(directory)) as job:
        await globals()[case](job)
        assert not job.failures, job.failures


if __name__ == "__main__":
    asyncio.run(main(*sys.argv[1:]))
