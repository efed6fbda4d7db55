"""A process may be killed inside any file call. All nodes and the output still agree, and the job goes on."""

import random
import subprocess

import pytest

from tests.files.test_random_operations import HELPERS, SEEDS, operation

SURVEY = """(find . -type f -exec md5sum {} + -printf '%p %n\\n'; find . -printf '%p %y %m %l\\n') | LC_ALL=C sort"""
KILL_HELPER = """
codes, (ready, says_ready) = [compile(code, '', 'eval') for code in codes], os.pipe()
if not (helper := os.fork()):
    os.write(says_ready, b'.')
    while True:
        for code in codes:
            try:
                eval(code)
            except (OSError, KeyError):
                pass
os.read(ready, 1)
time.sleep(after_s)
os.kill(helper, 9)
os.waitpid(helper, 0)
os.close(ready), os.close(says_ready)
"""
NAMING = [
    *("os.mkdir('x')", "os.close(os.open('x/f', os.O_CREAT))", "os.link('x/f', 'g')", "os.symlink('g', 's')"),
    *("os.chmod('x', 0o700)", "os.rename('x', 'y')", "os.rename('s', 'y/f')", "os.unlink('y/f')", "os.unlink('g')"),
    "os.rmdir('y')",
]


async def agree(job, nodes):
    (seen,) = {await node.shell(SURVEY) for node in nodes}
    assert seen == subprocess.check_output(SURVEY, shell=True, cwd=await job.fetch(), text=True)


@pytest.mark.parametrize("count", [1, 2])
async def test_a_killed_overwrite_leaves_the_same_bytes_everywhere(job, count):
    nodes = await job.start(count)
    for value in range(2, 8):
        await nodes[0]("os.pwrite(os.open('data', os.O_RDWR | os.O_CREAT), b'\\1' * (8 << 20), 0)")
        await job.cut()
        await nodes[-1]("fd = os.open('data', os.O_RDWR); block = bytes([value]) * (8 << 20)", value=value)
        await nodes[-1]("len(os.pread(fd, 4 << 20, 0))")  # the rest may be missing here
        await nodes[-1](KILL_HELPER, codes=["os.pwrite(fd, block, 0)"], after_s=value / 4000)
        await agree(job, nodes)


@pytest.mark.parametrize("seed", range(SEEDS or 2))
async def test_so_does_a_kill_in_any_other_call(job, seed):
    rng, nodes = random.Random(seed), await job.start(2)
    for node in nodes:
        await node(HELPERS)
    for turn in range(24):
        codes = NAMING if turn % 2 else [operation(rng, 0) for _ in range(50)]
        await nodes[turn // 8 % 2](KILL_HELPER, codes=codes, after_s=rng.uniform(0.005, 0.02))
        await agree(job, nodes)
