"""Every cut that counts is restored twice in a row, and its ranks then see what they see on the bare kernel.

The proxies have the least limit on open files that the manual allows, unless a rank itself needs more, and a job that
only counts runs beside. Many seeds: DESCRIPTOR_SEEDS=100:300 pytest tests/pilot/test_descriptors_at_random.py
"""

import asyncio
import os
import random
import secrets
import subprocess
from pathlib import Path

import pytest

from tests.support.patience import patiently
from towline.protocol.jobs import Cells
from towline.protocol.orders import Broken, Exited, Started

PROGRAM, ROUNDS = Path(__file__).with_name("programs") / "descriptors.py", 4
COUNTER = 'until [ -e "$OUTSIDE/end" ]; do date > now; sleep 0.05; done'


def on_the_bare_kernel(directory, argv, ranks):
    directory.mkdir()
    for turn in range(ROUNDS):
        (directory / f"go-{turn}").touch()
    env = {"NAME": secrets.token_hex(6), "OUTSIDE": str(directory)}
    outputs = [directory / f"output-{rank}" for rank in range(ranks)]
    processes = []
    for rank, path in enumerate(outputs):
        with path.open("w") as output:
            processes.append(subprocess.Popen(argv, cwd=directory, env=env | {"PMI_RANK": str(rank)}, stdout=output))
    assert [process.wait() for process in processes] == [0] * ranks
    return "".join(path.read_text() for path in outputs)


async def until_there(run, directory, pattern, count):
    while len(list(directory.glob(pattern))) < count:
        assert not run.reports(Broken | Exited)
        await asyncio.sleep(0.01)


@pytest.mark.parametrize("seed", range(*map(int, os.environ.get("DESCRIPTOR_SEEDS", "0:3").split(":"))))
async def test_each_cut_is_restored_twice_or_names_what_two_ranks_hold(rig, tmp_path, seed):
    chance, ranks, many = random.Random(seed), 2 + seed % 2, (0, 1100, 900)[seed % 3]
    argv = ["/usr/bin/python3", "-SB", str(PROGRAM), *map(str, (seed, ranks, ROUNDS, many))]
    expected = await asyncio.to_thread(on_the_bare_kernel, tmp_path / "bare", argv, ranks)
    (outside := tmp_path / "outside").mkdir()
    env = {"NAME": secrets.token_hex(6), "OUTSIDE": str(outside), "TOWLINE_WRITABLE": str(outside)}
    limit = 2048 if many > 1000 else 1024
    nodes = await rig.add_nodes("a", "a", wrapper=["prlimit", f"--nofile={limit}:{limit}"])
    neighbour = rig.launch(await rig.spec(2, "/bin/sh", "-c", COUNTER, env=env), nodes, job="2")
    spec = await rig.spec(ranks, *argv, env=env, cells=Cells(most_ranks=[ranks], are_whole=True))
    run = rig.launch(spec, nodes[:1])
    for turn in range(ROUNDS):
        await patiently(until_there(run, outside, f"paused-{turn}-*", ranks), 120)
        if obstacle := expected.partition(f"0 paused {turn} ")[2].partition("\n")[0]:
            with pytest.raises(AssertionError, match=f"has the same {obstacle}"):
                await run.cut()
        for _ in range(0 if obstacle else 2):
            checkpoint = await run.cut()
            await run.stop()
            await (run := rig.launch(spec, [chance.choice(nodes)], checkpoint)).report(Started)
        (outside / f"go-{turn}").touch()
    assert await rig.printed(await run.report(Exited)) == expected
    (outside / "end").touch()
    assert (await neighbour.report(Exited)).failure is None and not neighbour.reports(Broken)
