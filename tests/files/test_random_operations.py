"""Random operations from processes on several nodes, with cuts, kills and rollbacks, against a plain directory.

Set TOWLINE_FILE_SEEDS for a longer search.
"""

import asyncio
import os
import random
import stat
import subprocess
import sys
from pathlib import Path

import pytest

from tests.files.nodes import Puppet

NAMES = ["a", "b", "c", "d", "d/a", "d/b", "d/d", "d/d/a", "e", "e/a", "lib.so"]
HANDLES = 4
STEPS = 400
SEEDS = int(os.environ.get("TOWLINE_FILE_SEEDS", 0))
OPEN_FLAGS = [
    os.O_RDONLY,
    os.O_RDWR,
    os.O_RDWR | os.O_CREAT,
    os.O_RDWR | os.O_CREAT,
    os.O_RDWR | os.O_CREAT | os.O_EXCL,
    os.O_RDWR | os.O_CREAT | os.O_TRUNC,
    os.O_RDWR | os.O_CREAT | os.O_APPEND,
]
HELPERS = """
import hashlib, random, stat
def data(seed, size): return random.Random(seed).randbytes(size)
def digest(data): return len(data), hashlib.sha1(data).hexdigest()
def status(s): return s.st_mode, stat.S_ISREG(s.st_mode) and s.st_size
def reopen(handle, path, flags):
    if handle in fds: os.close(fds.pop(handle))
    fds[handle] = os.open(path, flags | os.O_NONBLOCK, 0o666)
"""


def operation(rng, owner):
    name, other = rng.choice(NAMES), rng.choice(NAMES)
    fd = f"fds[{(owner, rng.randrange(HANDLES))}]"
    size, offset = (int(rng.choice([10, 3000, 200_000, 3e6]) * rng.random() ** 3) for _ in range(2))
    data = f"data({rng.random()}, {size})"
    choices = {
        f"reopen({fd[4:-1]}, {name!r}, {rng.choice(OPEN_FLAGS)})": 14,
        f"os.write({fd}, {data})": 10,
        f"os.pwrite({fd}, {data}, {offset})": 10,
        f"os.writev({fd}, [{data}, b'tail'])": 2,
        f"digest(os.read({fd}, {size}))": 4,
        f"digest(os.pread({fd}, {size}, {offset}))": 4,
        f"stat.S_ISREG(os.fstat({fd}).st_mode) and os.lseek({fd}, 0, os.SEEK_END)": 2,
        f"os.ftruncate({fd}, {offset})": 3,
        f"os.posix_fallocate({fd}, {offset}, {size + 1})": 1,
        f"status(os.fstat({fd}))": 2,
        f"Path({name!r}).write_bytes({data})": 5,
        f"digest(Path({name!r}).read_bytes())": 8,
        f"os.truncate({name!r}, {offset})": 2,
        f"status(os.stat({name!r})), os.lstat({name!r}).st_nlink": 4,
        f"sorted(os.listdir({os.path.dirname(name) or '.'!r}))": 2,
        f"os.mkdir({rng.choice(['d', 'd/d', 'e'])!r})": 4,
        f"os.rmdir({name!r})": 2,
        f"os.unlink({name!r})": 5,
        f"os.rename({name!r}, {other!r})": 6,
        f"os.link({name!r}, {other!r}, follow_symlinks=False)": 3,
        f"os.symlink({rng.choice(NAMES)!r}, {name!r})": 1,
        f"os.chmod({name!r}, {rng.choice([0o700, 0o755, 0o777])})": 2,
    }
    return rng.choices(list(choices), list(choices.values()))[0]


def describe(directory):
    found, first_names = {}, {}
    for path in sorted(directory.rglob("*")):
        status, name = path.lstat(), str(path.relative_to(directory))
        if stat.S_ISREG(status.st_mode):
            found[name] = status.st_mode, hash(path.read_bytes()), first_names.setdefault(status.st_ino, name)
        else:
            found[name] = status.st_mode, path.is_symlink() and os.readlink(path)
    return found


def outcome(result):
    return (type(result), getattr(result, "errno", None)) if isinstance(result, Exception) else result


@pytest.mark.parametrize("seed", range(SEEDS or 6))
async def test_the_job_sees_and_leaves_what_a_plain_directory_would(job, tmp_path, seed):
    rng = random.Random(seed)
    (job.inputs / "a").write_bytes(rng.randbytes(rng.choice([1000, 17 << 20])))
    copies = (tmp_path / f"plain{number}" for number in range(10**6))

    def copy_of(directory):
        subprocess.run(["cp", "-a", directory, copy := next(copies)], check=True)
        return copy

    async def restart(saved, plain):
        nodes = await job.start(rng.choice([1, 2, 3, 3, 3]), saved, delay_s=rng.choice([0, 0.001]))
        job.puppets.append(reference := await Puppet.start(plain))
        for process in (*nodes, reference):
            await process(HELPERS)
        return nodes, reference

    committed, committed_copy = None, job.inputs
    plain = copy_of(committed_copy)
    nodes, reference = await restart(None, plain)
    frozen = frozen_copy = None
    for step in range(STEPS):
        chance = rng.random()
        if chance < 0.03 and not frozen:
            frozen, frozen_copy = await job.freeze(), copy_of(plain)
        elif chance < 0.08 and frozen:
            committed, committed_copy, frozen = await job.save(frozen), frozen_copy, None
            job.store.keep_only(*committed)
            assert describe(await job.fetch(committed)) == describe(committed_copy), f"the cut before step {step}"
        elif 0.08 < chance < 0.087:
            for part in frozen or ():
                part.discard()
            plain, frozen = copy_of(committed_copy), None
            nodes, reference = await restart(committed, plain)
        elif 0.09 < chance < 0.11:
            job.switch.break_connections()
        # Runs of steps on one node let it claim files and keep the token.
        node = random.Random(f"{seed} {step // rng.choice([1, 12, 12])}").randrange(len(nodes))
        code = operation(rng, node)
        expected = outcome(await reference.attempt(code))
        assert outcome(await nodes[node].attempt(code)) == expected, f"step {step} on node {node}: {code}"
    if frozen:
        await job.save(frozen)
    assert describe(await job.fetch()) == describe(plain)


@pytest.mark.parametrize("seed", range(1, 1 + (SEEDS or 4)))
def test_a_random_program_gives_what_it_does_under_mpiexec_through_cuts_and_kills(seed):
    command = [sys.executable, "-m", "tests.files.against_stock", str(seed), "1"]
    done = subprocess.run(command, cwd=Path(__file__).parents[2], stdout=subprocess.PIPE, text=True)
    assert done.returncode == 0 and " 0 restores" not in done.stdout, done.stdout


@pytest.mark.parametrize("seed", range(SEEDS or 2))
async def test_unordered_operations_on_the_same_names_leave_all_nodes_and_the_cut_alike(job, seed):
    rng = random.Random(seed)
    processes = [*await job.start(4, delay_s=0.001), await job.process(0), await job.process(2)]
    survey = (
        """(find . -type f -exec md5sum {} + -printf '%p %n\\n'; find . -printf '%p %y %m %l\\n') | LC_ALL=C sort"""
    )
    attempts = """
for code in codes:
    try:
        eval(code)
    except (OSError, KeyError) as error:
        assert getattr(error, 'errno', None) != errno.EIO, code
"""

    def race():
        return asyncio.gather(*(each(attempts, codes=[operation(rng, 0) for _ in range(100)]) for each in processes))

    for process in processes:
        await process(HELPERS)
    for _ in range(2):
        await race()
        frozen = await job.freeze()
        seen = {await process.shell(survey) for process in processes}
        saved, _ = await asyncio.gather(job.save(frozen), race())
        assert seen == {subprocess.check_output(survey, shell=True, cwd=await job.fetch(saved), text=True)}
