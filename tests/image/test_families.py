"""A rank's processes come back as the family that they were, and a program sees none of Towline's means."""

import os
import subprocess
import sys

import pytest

from tests.image.node import build
from tests.image.test_resources import start_python
from towline.pilot.contracts import CannotCut
from towline.pilot.image.restore import read_images, read_nodes
from towline.pilot.process import procfs


async def test_a_program_sees_what_it_sees_without_towline(job, tmp_path):
    program = build("unaware.c", job.inputs, "-w")
    (tmp_path / "go").touch()
    expected = subprocess.run(program, cwd=tmp_path, capture_output=True, text=True, check=True).stdout
    await job.start(program.name)
    await job.until_printed("ready")
    await job.move()
    await job.move()
    job.go_on()
    assert await job.output() == expected


FAMILY = """
import os, random, sys, time
random.seed(int(sys.argv[1]))
settled, unsettled = os.pipe()
def live(depth):
    for _ in range(3):
        action = random.choice(["fork", "fork", "setsid", "setpgid"])
        seed = random.random()
        if action == "fork" and depth < 4 and os.fork() == 0:
            random.seed(seed)
            live(depth + 1)
        try:
            {"setsid": os.setsid, "setpgid": os.setpgrp}.get(action, int)()
        except PermissionError:
            pass
    if random.random() < 0.4:
        os._exit(depth)
    os.close(unsettled)
    time.sleep(600)
for number in range(3):
    if os.fork() == 0:
        random.seed(f"{sys.argv[1]} {number}")
        live(1)
os.close(unsettled)
os.read(settled, 1)
print("ready", flush=True)
time.sleep(600 * (int(sys.argv[1]) % 2))
"""


async def family_in(job, checkpoint):
    (image,) = (
        await read_images(job.store, (await read_nodes(job.store, [checkpoint.manifest])).manifests, [0])
    ).values()
    return {
        (
            each.pid,
            each.parent,
            each.group,
            each.session,
            each.wait_status,
            each.state and len(each.state.pending_infos),
        )
        for each in image.processes
    }


@pytest.mark.parametrize("seed", (0, 1, 2, 4, 12, 18))
async def test_a_cut_after_a_restore_finds_the_same_family(job, seed):
    await job.start(sys.executable, "-S", "-c", FAMILY, seed)
    await job.until_printed("ready")
    await job.cut()  # by now those that end have done so
    before = await family_in(job, checkpoint := await job.cut())
    await job.restore(checkpoint)
    assert await family_in(job, await job.cut()) == before


def share_mib(job, key):
    return sum(int(procfs.table(pid, "smaps_rollup")[key].split()[0]) for pid in job.processes.families()[0]) >> 10


async def test_workers_share_their_pages_again(job):
    """With their parent, or with each other where it has since changed its own. Each has changed and dropped some."""
    await start_python(
        job,
        """
        import hashlib
        kept, changed = (mmap.mmap(-1, 32 << 20, flags=mmap.MAP_PRIVATE) for _ in range(2))
        kept[:] = changed[:] = os.urandom(32 << 20)
        digest = lambda: hashlib.md5(kept).digest() + hashlib.md5(changed).digest()
        for number in range(4):
            ready, says_ready = os.pipe()
            if os.fork() == 0:
                kept[number << 20] ^= 1; kept.madvise(mmap.MADV_DONTNEED, (number + 8) << 20, 8192)
                before = digest(); os.write(says_ready, b'.')
                while not os.path.exists('go'): time.sleep(0.01)
                os._exit(digest() != before)
            os.read(ready, 1)
        changed[:] = os.urandom(32 << 20); before = digest()""",
        "print(digest() == before, [os.wait()[1] for _ in range(4)])",
    )
    before_mib = share_mib(job, b"Pss_Anon")
    await job.move()
    await job.move(stay_parked=True)
    assert share_mib(job, b"Pss_Anon") < before_mib + 32
    job.go_on()
    assert await job.output() == "ready\nTrue [0, 0, 0, 0]\n"


async def test_shared_memory_that_nobody_has_touched_stays_so(job):
    await start_python(
        job,
        """
        os.ftruncate(fd := os.memfd_create('arena'), 256 << 20)
        arenas = [mmap.mmap(-1, 256 << 20), mmap.mmap(fd, 0)]
        for arena in arenas: arena[99 << 20] = 7; arena.madvise(mmap.MADV_DONTNEED)""",
        "print([arena[99 << 20] for arena in arenas], os.fstat(fd).st_blocks < 16384)",
    )
    await job.cut()
    assert share_mib(job, b"Pss_Shmem") < 32
    await job.move()
    job.go_on()
    assert await job.output() == "ready\n[7, 7] True\n"


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two cores")
async def test_cores_from_before_a_move_give_way_to_the_ranks_own(job):
    old, new = sorted(os.sched_getaffinity(0))[:2]
    await start_python(
        job,
        f"""
        libc = ctypes.CDLL(None); attributes, thread = ctypes.create_string_buffer(64), ctypes.c_long()
        libc.pthread_attr_init(attributes)
        libc.pthread_attr_setaffinity_np(attributes, 128, (1 << {old}).to_bytes(128, 'little'))
        show = ctypes.CFUNCTYPE(None)(lambda: print(os.sched_getaffinity(0)))""",
        f"""
        libc.pthread_create(ctypes.byref(thread), attributes, show, None); libc.pthread_join(thread, None)
        os.sched_setaffinity(0, [{old}]); show()""",
    )
    await job.restore(await job.cut(), release=False)
    os.sched_setaffinity(job.processes.pids()[0], [new])
    job.processes.release()
    job.go_on()
    assert await job.output() == f"ready\n{{{new}}}\n{{{new}}}\n"


@pytest.mark.parametrize("user", ["None", "'libc.so.6'"])
async def test_a_queue_that_an_inline_call_has_made_is_refused_once_it_is_used(job, user):
    await start_python(
        job,
        f"""
        libc = ctypes.CDLL({user}); queue = ctypes.CDLL('libc.so.6').msgget(0, 0o600)
        libc.msgsnd(queue, (ctypes.c_long * 2)(1, 42), 8, 0)""",
        "libc.msgctl(queue, 0, None)",
    )
    try:
        with pytest.raises(CannotCut, match="System V message queue"):
            await job.cut()
    finally:
        job.go_on()
        await job.output()


async def test_a_rank_keeps_the_ids_of_the_account_that_it_started_in(job):
    """The first account is only said to be another."""
    await start_python(
        job, "import pwd", "print(os.getuid(), pwd.getpwuid(4242).pw_uid, subprocess.getoutput('id -u; id -g'))"
    )
    job.processes._ranks[0].ids = (4242, 4343)
    await job.move()
    await job.move()
    job.go_on()
    assert await job.output() == "ready\n4242 4242 4242\n4343\n"
