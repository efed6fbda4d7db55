"""File locks behave on several nodes as they do on one."""

import asyncio
import errno

import pytest


@pytest.mark.parametrize(
    "lock",
    ["fcntl.lockf(fd, fcntl.LOCK_EX)", "fcntl.flock(fd, fcntl.LOCK_EX)", "fcntl.fcntl(fd, fcntl.F_OFD_SETLKW, ofd)"],
)
async def test_a_counter_under_a_lock_loses_no_step(job, lock):
    (job.inputs / "counter").write_text("0")
    nodes = [*await job.start(3), await job.process(1)]
    count = f"""
ofd = struct.pack('hhqqi4x', fcntl.F_WRLCK, 0, 0, 0, 0)
for _ in range(25):
    fd = os.open('counter', os.O_RDWR)
    {lock}
    value = int(os.read(fd, 99))
    time.sleep(0.001)
    os.pwrite(fd, b'%d' % (value + 1), 0)
    os.close(fd)
"""
    await asyncio.gather(*(node(count) for node in nodes))
    assert await nodes[0]("Path('counter').read_text()") == "100"


async def test_the_working_directory_itself_can_be_locked(job):
    a, b = await job.start(2)
    await a("fcntl.flock(os.open('.', os.O_RDONLY), fcntl.LOCK_EX)")
    assert await asyncio.wait_for(b.shell("flock -n . echo got it || echo busy"), 120) == "busy\n"


async def test_locks_conflict_by_range_and_kind_and_end_with_their_process(job):
    (job.inputs / "f").write_text("")
    a, b = await job.start(2)
    for node in (a, b):
        await node("fd = os.open('f', os.O_RDWR)")
    await a("fcntl.lockf(fd, fcntl.LOCK_EX, 10, 0), fcntl.lockf(fd, fcntl.LOCK_SH, 10, 20)")
    await b(
        "fcntl.lockf(fd, fcntl.LOCK_EX | fcntl.LOCK_NB, 10, 10), fcntl.lockf(fd, fcntl.LOCK_SH | fcntl.LOCK_NB, 5, 20)"
    )
    assert (await b.attempt("fcntl.lockf(fd, fcntl.LOCK_SH | fcntl.LOCK_NB, 1, 9)")).errno == errno.EAGAIN
    held = (
        "struct.unpack('hhqqi4x', fcntl.fcntl(fd, fcntl.F_GETLK, struct.pack('hhqqi4x', fcntl.F_WRLCK, 0, 0, 1, 0)))[0]"
    )
    assert await b(f"{held} != fcntl.F_UNLCK")
    assert (await b.attempt("fcntl.lockf(fds.setdefault(0, open('f')), fcntl.LOCK_EX, 1, 0)")).errno == errno.EBADF
    await a.kill()
    assert await b(f"{held} == fcntl.F_UNLCK")
    await b("fcntl.lockf(fd, fcntl.LOCK_EX | fcntl.LOCK_NB)")


async def test_those_who_wait_for_a_lock_do_not_keep_its_holder_from_going_on(job):
    (job.inputs / "f").write_text("")
    holder, *waiters = [*await job.start(2, delay_s=0.02), *[await job.process(1) for _ in range(5)]]
    await holder("fd = os.open('f', os.O_RDWR); fcntl.flock(fd, fcntl.LOCK_EX)")
    waiting = asyncio.gather(*(node("fcntl.flock(os.open('f', os.O_RDONLY), fcntl.LOCK_SH)") for node in waiters))
    await asyncio.sleep(0.3)
    await holder("os.mkdir('d'), fcntl.lockf(fd, fcntl.LOCK_EX), os.close(fd)")
    await waiting


@pytest.mark.parametrize("node", [0, 1], ids=["same_node", "other_node"])
async def test_a_signal_ends_the_wait_for_a_lock(job, node):
    await job.start(2)
    holder, waiter = await job.process(0), await job.process(node)
    await holder("held = open('f', 'w'); fcntl.lockf(held, fcntl.LOCK_EX)")
    await waiter("import signal; signal.signal(signal.SIGALRM, lambda *_: 1 / 0); signal.setitimer(0, 0.3, 0.3)")
    error = await waiter.attempt("try: fcntl.lockf(open('f', 'w'), fcntl.LOCK_EX)\nfinally: signal.setitimer(0, 0)")
    assert isinstance(error, ZeroDivisionError)


@pytest.mark.parametrize("nodes", [1, 3])
async def test_one_of_a_cycle_of_lock_waiters_is_told_of_the_deadlock(job, nodes):
    await job.start(nodes)
    ring = [await job.process(number % nodes) for number in range(4)]
    for number, process in enumerate(ring):
        await process("file = open('f', 'a'); fcntl.lockf(file, fcntl.LOCK_EX, 1, number)", number=number)
    wait = "try: fcntl.lockf(file, fcntl.LOCK_EX, 1, (number + 1) % 3)\nfinally: file.close()"  # the last only waits
    errors = [error.errno for error in await asyncio.gather(*(each.attempt(wait) for each in ring)) if error]
    assert errors == [errno.EDEADLK]


async def test_a_long_chain_of_lock_waiters_is_no_deadlock(job):
    chain = await job.start(3)
    for number, process in enumerate(chain):
        await process("file = open('f', 'a'); fcntl.lockf(file, fcntl.LOCK_EX, 1, number)", number=number)
    wait = "fcntl.lockf(file, fcntl.LOCK_EX, 1, number + 1), file.close()"
    await asyncio.gather(chain[0](wait), chain[1](wait), chain[2]("time.sleep(2.5), file.close()"))
