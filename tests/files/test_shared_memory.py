"""Names in /dev/shm, on nodes that share one. tests/end_to_end/test_shared_memory.py has nodes that do not."""

import asyncio
import os
import secrets
import shutil

import pytest

from towline.pilot.contracts import CannotCut


@pytest.fixture
def name():
    yield (path := f"/dev/shm/table-{secrets.token_hex(8)}")
    if os.path.exists(path):
        os.unlink(path)


def first_failure(job):
    first, *_ = job.failures
    job.failures.clear()
    return first


@pytest.mark.parametrize("node", [0, 1])
@pytest.mark.parametrize(
    "use",
    [
        *("cat $f", "[ -r $f ]", "cd /dev/shm; ls -l ${f##*/}", "rm -f $f", "mv $f $f.2"),
        *("cat /proc/self/root$f", "cd /proc/$$; [ -e root$f ]", "cd /dev/shm; cat /proc/thread-self/cwd/${f##*/}"),
        *("exec 7< /dev; cat /proc/$$/fd/7/${f#/dev/}", "LD_PRELOAD=$LD_PRELOAD:$f /bin/true", "LD_AUDIT=$f /bin/true"),
        *("cat $f/below", "[ -e $f/ ]", "busybox cat $f/below", "busybox env -i /bin/cat $f", "busybox env -i rm $f"),
    ],
)
async def test_another_ranks_use_fails_the_job_on_any_node(job, name, node, use):
    maker, _ = await job.start(2)
    await maker.shell(f"echo 7 > {name}; cat {name}")
    assert not job.failures
    await (await job.process(node, rank=5)).shell(f"f={name}; {use} || true; rm -f $f.2")
    assert f"two ranks use {name}," in first_failure(job)


async def test_so_does_one_by_way_of_the_owners_descriptor(job, name):
    (maker,) = await job.start(1)
    path = await maker("f'/proc/{os.getpid()}/fd/{os.open(path, os.O_RDWR | os.O_CREAT)}'", path=name)
    await maker.shell(f"cat {path}")
    assert not job.failures
    await (await job.process(0, rank=5)).shell(f"cat {path} || true")
    assert f"two ranks use {name}," in first_failure(job)


async def test_the_owner_is_still_known_once_a_static_program_has_cleared_its_variables(job, name):
    await job.start(1)
    owner = await job.process(0, rank=5)
    uses = f"busybox env -i /bin/cat {name}; cat {name}/below || busybox env -i /bin/rm {name}"
    assert await owner.shell(f"echo 7 > {name}; {uses}") == "7\n"


async def test_of_two_ranks_that_make_a_name_at_once_one_finds_the_other(job, name):
    ranks = await job.start(2, delay_s=0.05)
    await asyncio.gather(*(rank.attempt("open(path, 'a').close()", path=name) for rank in ranks))
    await job.stop()  # or the second node's report of the same failure may come later
    assert f"two ranks use {name}," in first_failure(job)


async def test_a_name_is_free_again_once_its_file_is_gone(job, name):
    a, b = await job.start(2)
    for rank in (a, b, a):
        assert await rank.shell(f"echo 7 > {name}; cat {name}; rm {name}") == "7\n"
    assert not job.failures


@pytest.mark.parametrize("node", [0, 1])
async def test_a_named_semaphore_is_one_ranks(job, node):
    a, _ = await job.start(2)
    name, use = f"/test-{secrets.token_hex(8)}".encode(), "ctypes.CDLL(None).sem_open(name, os.O_CREAT, 0o600, 1)"
    await a(use, name=name)
    await a(use)
    assert not job.failures
    await (await job.process(node, rank=5))(use, name=name)
    os.unlink(b"/dev/shm/sem." + name[1:])
    assert f"named semaphore {name.decode()}" in first_failure(job)


async def test_a_job_of_an_earlier_release_fails_only_if_it_does_not_make_the_file_that_it_missed(job, name, tmp_path):
    """The first node's file is put elsewhere, as if it lay on another host."""
    a, b = await job.start(2)
    for space in job.spaces:
        space._outside.memory.is_strict = False
    await a("open(path, 'w').close()", path=name)
    shutil.move(name, tmp_path / "elsewhere")
    job.spaces[0]._outside.memory._on_node = lambda _: bytes(tmp_path / "elsewhere")
    await b.shell(f"rm -f {name}")
    await job.cut()
    await b.shell(f"[ -e {name} ] || true")
    with pytest.raises(CannotCut, match="two ranks use"):
        await job.cut()
    await b.shell(f"echo own > {name}")
    await job.cut()
    assert not job.failures


async def test_one_abstract_socket_on_two_nodes_fails_the_job(job):
    bind, name = "__import__('socket').socket(1).bind(name)", f"\0lock/{secrets.token_hex(8)}"
    ranks = await job.start(2)
    for rank, each in enumerate(ranks):
        for own in (f"{name}\0{rank}", f"{name}\0{rank}", ""):
            await each(bind, name=own)
    for each in ranks * 2:  # each closes it at once
        await each(bind, name=name)
    await ranks[0]("(lambda held: [held.bind(name), held.detach()])(__import__('socket').socket(1))", name=name)
    assert not job.failures
    await ranks[1].attempt(bind, name=name)
    assert f"abstract socket @{name[1:]}," in first_failure(job)
