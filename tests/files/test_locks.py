"""File locks behave on several nodes as they do on one."""

import asyncio
import errno
import os
import random
from collections import Counter

import pytest

from tests.files.nodes import Puppet
from tests.support.mesh import until
from towline.pilot.files import Workspace
from towline.pilot.files.coherence.hub import Probe, Probed, Share, Shared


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


@pytest.fixture
def notes(monkeypatch):
    """Counts the notes that nodes get, by their kind."""
    counts, on_note = Counter(), Workspace._on_note

    def count(space, note):
        counts[type(note)] += 1
        on_note(space, note)

    monkeypatch.setattr(Workspace, "_on_note", count)
    return counts


@pytest.mark.parametrize("place", ["inputs", "outside"])
async def test_one_question_lets_all_nodes_take_shared_locks_until_an_exclusive_one_is_wanted(job, notes, place):
    (job.path / place).mkdir(exist_ok=True)
    (file := job.path / place / "f").write_text("1")
    first, *others = await job.start(4)
    for node in (first, *others):
        await node("path = name", name="f" if place == "inputs" else str(file))
    share = "with open(path) as file: fcntl.flock(file, fcntl.LOCK_SH | fcntl.LOCK_NB)"
    await first(share)
    await until(lambda: notes[Shared] == 4)
    for node in 2 * (first, *others):
        await node(share)
    assert notes == {Share: 4, Shared: 4}
    await first("held = open(path); fcntl.flock(held, fcntl.LOCK_EX | fcntl.LOCK_NB)")
    assert [(await node.attempt(share)).errno for node in others] == [errno.EAGAIN] * 3
    await first("held.close()")
    await others[0]("held = open(path); fcntl.flock(held, fcntl.LOCK_SH | fcntl.LOCK_NB)")
    assert (await first.attempt("fcntl.flock(open(path), fcntl.LOCK_EX | fcntl.LOCK_NB)")).errno == errno.EAGAIN


async def test_the_maker_of_a_file_locks_it_without_a_question_to_the_other_nodes(job, notes):
    a, b, _ = await job.start(3)
    lock = "held = open('f', 'a'); fcntl.flock(held, fcntl.LOCK_EX | fcntl.LOCK_NB)"
    await a(lock)
    assert notes == {Probe: 1, Probed: 1}
    assert (await b.attempt(lock)).errno == errno.EAGAIN


async def test_of_several_makers_of_one_file_only_one_gets_its_lock(job):
    nodes = await job.start(4, delay_s=0.01)
    for number in range(5):
        lock = f"fcntl.flock(fds.setdefault({number}, open('f{number}', 'a')), fcntl.LOCK_EX | fcntl.LOCK_NB)"
        results = await asyncio.gather(*(node.attempt(lock) for node in nodes))
        assert Counter(error and error.errno for error in results) == {None: 1, errno.EAGAIN: 3}


async def test_readers_under_shared_locks_never_see_half_of_a_change(job):
    (job.inputs / "f").write_bytes(b"\0\0")
    nodes = [*await job.start(4), await job.process(1)]
    work = """
for turn in range(30):
    fd, writes = os.open('f', os.O_RDWR), turn % 10 == number
    fcntl.flock(fd, fcntl.LOCK_EX if writes else fcntl.LOCK_SH)
    first, second = os.read(fd, 2)
    assert first == second
    for at in range(2 * writes):
        os.pwrite(fd, bytes([first + 1]), at), time.sleep(0.002)
    os.close(fd)
"""
    await asyncio.gather(*(node(work, number=number) for number, node in enumerate(nodes)))
    assert await nodes[0]("Path('f').read_bytes()") == bytes([15, 15])


@pytest.mark.parametrize("seed", range(int(os.environ.get("TOWLINE_FILE_SEEDS", 0)) or 2))
async def test_random_locks_conflict_as_in_a_plain_directory(job, tmp_path, seed):
    rng, nodes = random.Random(seed), await job.start(4)
    (plain := tmp_path / "plain").mkdir()
    job.puppets += (twins := [await Puppet.start(plain) for _ in nodes])
    kinds = [f"flock(fds[name], fcntl.LOCK_{kind} | fcntl.LOCK_NB)" for kind in ("SH", "SH", "SH", "EX", "UN", "UN")]
    kinds += [f"lockf(fds[name], fcntl.LOCK_{kind} | fcntl.LOCK_NB)" for kind in ("SH", "EX")]
    for step in range(300):
        at, name = rng.randrange(4), f"f{step // 30}"
        code = f"fds[name] = fds.get(name) or open(name, 'a+')\nfcntl.{rng.choice(kinds)}"
        code = "name in fds and fds.pop(name).close()" if rng.random() < 0.35 else code
        got, expected = [await each[at].attempt(code, name=name) for each in (nodes, twins)]
        assert repr(got) == repr(expected), step
