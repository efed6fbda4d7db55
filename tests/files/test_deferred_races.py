"""The kernel does not find a deferred file. Whatever happens next, the program must not be told that it is missing."""

import asyncio
import ctypes
import errno
import os
import signal
import time

import pytest

from tests.files.test_unobserved import new_kernel
from towline.chains.tree_put import read_put
from towline.protocol.gang import PlaceFiles
from towline.store.tree_in import TreeUploader

pytestmark = [new_kernel, pytest.mark.usefixtures("as_if_large")]

PEEK_REGISTER, DETACH, TO_NEXT_CALL, SEIZE, INTERRUPT = 3, 17, 24, 0x4206, 0x4207
RESULT_AT = 80
LOOKS = ["os.stat('f').st_size", "len(os.read(os.open('f', os.O_RDONLY), 9))"]

ptrace = ctypes.CFUNCTYPE(*[ctypes.c_long] * 5)(("ptrace", ctypes.CDLL(None)))


async def attempt_with_pause(puppet, code, meanwhile):
    """The pause comes as soon as a system call has returned ENOENT. That call must hold no lock."""
    pid = await puppet("os.wait() if os.fork() else os.getpid()")  # asyncio would take its own child's stop for its end
    try:
        assert ptrace(SEIZE, pid, 0, 0) == ptrace(INTERRUPT, pid, 0, 0) == 0
        running = asyncio.create_task(puppet.attempt(code))
        while (result := ptrace(PEEK_REGISTER, pid, RESULT_AT, 0)) != -errno.ENOENT:
            assert not running.done()
            if result != -1:  # which means that it has not stopped yet
                ptrace(TO_NEXT_CALL, pid, 0, 0)
            await asyncio.sleep(0.001)
        await meanwhile()
        assert ptrace(DETACH, pid, 0, 0) == 0
        return await running
    finally:
        os.kill(pid, signal.SIGKILL)


@pytest.mark.parametrize("look", LOOKS)
async def test_a_move_to_a_node_that_defers_nothing(job, look):
    a, b = await job.start(2)
    await a.shell("echo one > f")

    async def move():
        await job.spaces[1].expect_look(None)
        job.spaces[1]._replica.file_table.header.layings = 0  # as on the new node's file table

    assert await attempt_with_pause(b, look, move) == 4


@pytest.mark.parametrize("look", LOOKS)
async def test_a_put_that_replaces_the_file(job, tmp_path, look):
    a, b = await job.start(2)
    await a.shell("echo one > f")
    (folder := tmp_path / "put").mkdir()
    (folder / "f").write_text("other\n")
    files = await TreeUploader(job.store).put_directory(folder)
    paths = [b"f" * (entry.path == b"f") for entry in (await read_put(job.store, files)).entries]

    async def put():
        for space in job.spaces:
            await space.puts.place(PlaceFiles(key="k", files=files, paths=paths, time_ns=time.time_ns()))

    assert await attempt_with_pause(b, look, put) == 6


@pytest.mark.parametrize("node", [0, 1])
async def test_a_link_on_the_way_is_replaced(job, node):
    a, b = await job.start(2)
    await a.shell("mkdir old new; echo one > old/f; ln -s old current")
    await b.shell("echo two > new/f")
    other = await job.process(node)

    async def replace():
        await other("os.symlink('new', 'draft'), os.rename('draft', 'current')")
        await job.spaces[node].flush()

    assert await attempt_with_pause(b, "os.access('current/f', os.F_OK)", replace) is True


async def test_a_process_that_has_no_descriptor_left_to_ask_with(job):
    a, b = await job.start(2)
    await a.shell("echo one > f")
    await b("import resource; resource.setrlimit(resource.RLIMIT_NOFILE, (1024, 1024))")
    assert (await b.attempt("while True: os.dup(0)")).errno == errno.EMFILE
    assert (await b.attempt("os.stat('f')")).errno == errno.EMFILE
    assert (await b.attempt("os.stat('absent')")).errno == errno.ENOENT


async def test_such_a_miss_is_not_recorded_as_a_look_in_vain_or_as_a_removal(job):
    a, b = await job.start(2)
    await a.shell("echo one > f; echo two >> g")
    await b("os.stat('f')")
    assert (await b.attempt("os.rename('g', 'absent/g')")).errno == errno.ENOENT
    await job.cut()
    assert (
        any(path.endswith(b"/f") for path in job.spaces[1]._replica.uses.looks),
        job.spaces[1]._replica.cleared.paths,
    ) == (False, set())


async def test_all_nodes_take_turns_at_a_lock_file(job):
    processes = await job.start(5)
    await processes[0].shell("echo 0 > count")
    code = """
turns = 10
while turns:
    try:
        os.close(os.open('lock', os.O_CREAT | os.O_EXCL | os.O_WRONLY, 0o644))
    except FileExistsError:
        continue
    Path('draft').write_text(str(int(Path('count').read_text()) + 1))
    os.rename('draft', 'count')
    os.unlink('lock')
    turns -= 1
"""
    await asyncio.gather(*(each(code) for each in processes))
    assert (await job.fetch() / "count").read_text() == "50"
