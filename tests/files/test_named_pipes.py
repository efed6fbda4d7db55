"""A named pipe is a name on every node, and its users are kept on one."""

import asyncio
import os
import signal

import pytest

from tests.support.patience import Patience
from towline.pilot.process import procfs
from towline.protocol.jobs import Cells

OPEN = "os.open(path, flags | os.O_NONBLOCK)"


async def test_its_name_and_mode_are_on_every_node_and_in_a_checkpoint_but_not_in_the_output(job):
    a, b = await job.start(2)
    await a.shell("mkdir d; mkfifo -m 640 p gone; mv p d/q; ln d/q twin; rm gone; touch file")
    await a("os.fchmod(os.open('twin', os.O_RDWR), 0o620)")
    survey = "find . -type p -printf '%p %m %n %i\\n' | sort"
    seen = await a.shell(survey)
    assert seen.startswith("./d/q 620 2 ") and len(seen.splitlines()) == 2 and await b.shell(survey) == seen
    assert isinstance(await b.attempt("os.mkfifo('twin')"), FileExistsError)
    saved = await job.cut()
    assert sorted(os.listdir(await job.fetch(saved))) == ["d", "file"]
    for process in await job.start(2, saved):
        assert await process.shell(survey) == seen


@pytest.mark.parametrize("flags", [os.O_RDONLY, os.O_RDWR], ids=["to read", "to write"])
@pytest.mark.parametrize("where", ["the same node", "another node", "after a move"])
async def test_a_user_in_another_cell_fails_the_job_wherever_it_is(job, where, flags):
    a, b = await job.start(2)
    await a("os.mkfifo('p')")
    await b.shell("echo word > p & cat p")
    if where == "after a move":
        a, b = await job.start(2, await job.cut())
    await b(OPEN, path="p", flags=flags)
    assert not job.failures
    await (await job.process(1, rank=0) if where == "the same node" else a)(OPEN, path="p", flags=flags)
    assert "processes of two cells open the named pipe p" in job.failures.pop()


@pytest.mark.parametrize("are_whole", [False, True])
async def test_users_in_one_cell_need_it_whole(job, are_whole):
    (a,) = await job.start(1, ranks_per_node=2, cells=Cells(most_ranks=[2], are_whole=are_whole))
    await a("os.mkfifo('p'); fd = os.open('p', os.O_RDWR); os.write(fd, b'word')")
    assert await (await job.process(0, rank=1))("os.read(os.open('p', os.O_RDONLY), 9)") == b"word"
    assert job.needs_cells == ([] if are_whole else ["its processes share the named pipe p"])


async def test_one_that_is_removed_is_kept_only_while_it_is_open(job):
    (a,) = await job.start(1)
    await a("os.mkfifo('p'); os.mkfifo('q'); fd = os.open('p', os.O_RDWR); os.unlink('p'); os.unlink('q')")
    await job.start(1, await job.cut())
    assert len(os.listdir(job.spaces[0].roots["job"] / "unlinked")) == 1


async def test_one_signal_ends_the_wait_in_open(job):
    (a,) = await job.start(1)
    await a("import signal; signal.signal(signal.SIGALRM, lambda *_: 1 / 0); os.mkfifo('p')")
    opening, pid, patience = asyncio.create_task(a.attempt("open(os.path.abspath('p'))")), a.process.pid, Patience(60)

    def is_in_open():
        return procfs.read(pid, "syscall").startswith(b"257 ")

    while not (is_in_open() and b"S" in procfs.table(pid, "status")[b"State"] and is_in_open()):
        assert not patience.is_over
        await asyncio.sleep(0.01)
    os.kill(pid, signal.SIGALRM)
    assert isinstance(await asyncio.wait_for(opening, 60), ZeroDivisionError)
