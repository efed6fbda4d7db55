"""Random jobs that stay within their memory share a small node, and are cut together while they grow and shrink.

None may be harmed, and once they are all there, buffers never hold what one of them has asked for. Many seeds:
MEMORY_SEEDS=100:200 pytest tests/pilot/test_memory_at_random.py. With MEMORY_GROUP naming a control group for memory,
below which the test may make its own, the kernel enforces the node's size, and the jobs are larger.
"""

import asyncio
import contextlib
import os
import random
import time
from pathlib import Path

import pytest

from tests.pilot.test_descriptors_at_random import until_there
from tests.support.patience import patiently
from towline.protocol.orders import Broken, Exited

GROUP, ROUNDS = os.environ.get("MEMORY_GROUP"), 4
SCALE, PROXY_MB = (6, 300) if GROUP else (1, 0)
MODEL = """
import mmap, os, sys, time
def field(size_mb):
    memory = mmap.mmap(-1, size_mb << 20, mmap.MAP_PRIVATE)
    noise = bytes(range(256)) * 4096  # alike, so that little reaches the disk
    for _ in range(size_mb): memory.write(noise)
    return memory
name, outside, state = sys.argv[1], os.environ["TOWLINE_WRITABLE"], field(int(sys.argv[2]))
open(f"{outside}/up-{name}", "w").close()
while not os.path.exists(f"{outside}/end"):
    time.sleep(0.1)
    state[::4096] = bytes([1 - state[0]]) * (len(state) // 4096)
    field(int(sys.argv[3])).close()
"""


@pytest.fixture
def wrapper_for():
    """It is set up before the rig, and so is taken down once the proxy has gone."""
    group = Path(GROUP or "", f"towline-test-{os.getpid()}")

    def wrapper(size_mb):
        if not GROUP:
            return ["env", f"TOWLINE_MEMORY_MB={size_mb}", "TOWLINE_OVER_MEMORY_KILL=1"]
        group.mkdir()
        limit = "memory.max" if (group / "memory.max").exists() else "memory.limit_in_bytes"
        (group / limit).write_text(str(size_mb << 20))
        return ["sh", "-c", 'echo $$ >"$0/cgroup.procs" && exec "$@"', group]

    yield wrapper
    while GROUP and group.exists():
        with contextlib.suppress(OSError):
            group.rmdir()
        time.sleep(0.01)


def buffers_mb(pid):
    size_bytes = 0
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with contextlib.suppress(OSError):
            if "towline-image" in os.readlink(path) and (found := path.stat()).st_size > 8 << 20:  # and so no window
                size_bytes += found.st_blocks * 512
    return size_bytes >> 20


@pytest.mark.parametrize("seed", range(*map(int, os.environ.get("MEMORY_SEEDS", "0:2").split(":"))))
async def test_no_cut_harms_a_job_that_is_within_its_memory(wrapper_for, rig, seed):
    chance = random.Random(seed)
    sizes = [(SCALE * chance.randint(20, 60), SCALE * chance.randint(1, 60)) for _ in range(chance.randint(2, 4))]
    asked_mb = [state_mb + work_mb + 20 for state_mb, work_mb in sizes]
    free_mb = chance.randint(0, sum(state_mb for state_mb, _ in sizes))
    nodes = await rig.add_nodes("a", wrapper=wrapper_for(sum(asked_mb) + free_mb + PROXY_MB))
    (outside := rig.path / "outside").mkdir()
    runs = []
    for job, size in enumerate(sizes):  # each comes beside the buffers that the others have kept
        argv, env = ("/usr/bin/python3", "-SBc", MODEL, *map(str, (job, *size))), {"TOWLINE_WRITABLE": str(outside)}
        spec = await rig.spec(1, *argv, env=env, memory_per_rank_bytes=asked_mb[job] << 20)
        runs.append(rig.launch(spec, nodes, job=str(job + 1)))
        await patiently(until_there(runs[-1], outside, f"up-{job}", 1), 90)
        await asyncio.gather(*(run.cut() for run in runs))
    for _ in range(ROUNDS):
        await asyncio.gather(*(run.cut() for run in chance.sample(runs, chance.randint(1, len(runs)))))
        assert buffers_mb(nodes[0].process.pid) <= free_mb + PROXY_MB
    (outside / "end").touch()
    for run in runs:
        assert (await run.report(Exited)).failure is None and not run.reports(Broken)
