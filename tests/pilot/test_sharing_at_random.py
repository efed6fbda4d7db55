"""A script and its ranks that share more than plain files give what they give under mpiexec, through restarts.

Each restart is from a cut that fell at any moment, after the incarnation had gone on for a while and was killed.
"""

import asyncio
import os
import random
import shutil
import subprocess
import sys
from pathlib import Path

import msgspec
import pytest

from tests.pilot.test_random_scripts import spec_of
from towline.protocol.jobs import Cells
from towline.protocol.orders import Exited, Started

PROGRAMS = Path(__file__).with_name("programs")
SEEDS = range(int(os.environ.get("TOWLINE_TEST_SHARING", "1")))
STEPS, RESTARTS = 120, 3
SCRIPT = """#!/bin/bash
set -e
{command} script &
${{LAUNCHER:-srun}} {command}
wait $!
"""


def prepare(directory, program, seed):
    directory.mkdir()
    for name in ("plans.py", program):
        shutil.copy(PROGRAMS / name, directory)
    (directory / "job.sh").write_text(SCRIPT.format(command=f"/usr/bin/python3 -SB {program} {seed} {STEPS}"))
    (directory / "job.sh").chmod(0o755)
    return directory


def files_in(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir() if path.is_file()}


def under_mpiexec(directory):
    (scratch := directory.with_name("scratch")).mkdir()
    launcher = f"{Path(sys.executable).with_name('mpiexec')} -hosts 127.0.0.1 -iface lo -n 4"
    env = {"PATH": os.environ["PATH"], "LAUNCHER": launcher, "TMPDIR": str(scratch), "OWN_HOST": "127.0.0.1"}
    subprocess.run(["./job.sh"], cwd=directory, env=env, input=b"", stdout=subprocess.DEVNULL, check=True, timeout=300)
    return files_in(directory)


@pytest.mark.parametrize("seed", SEEDS)
@pytest.mark.parametrize("program", ["pipes.py", "mappings.py", "connections.py"])
async def test_a_random_program(two_sites, tmp_path, program, seed):
    rig, chance = two_sites, random.Random(seed)
    expected = await asyncio.to_thread(under_mpiexec, prepare(tmp_path / "stock", program, seed))
    spec = await spec_of(rig, prepare(tmp_path / "in", program, seed))
    env = spec.env | {"PACE_S": "0.02", "STOP": str(tmp_path / "stop")}
    spec = msgspec.structs.replace(spec, env=env, cells=Cells(most_ranks=[2], are_whole=True))
    nodes, checkpoint = await rig.add_nodes("a", "a", "b"), None
    for restart in range(RESTARTS):
        run = rig.launch(spec, chance.sample(nodes, 1 + (seed + restart + 1) % 2), checkpoint)
        await run.report(Started)
        goal = (restart * STEPS + chance.randint(1, STEPS)) // RESTARTS
        while (await rig.printed(checkpoint := await run.cut())).count("\n") < goal:
            pass
        await run.stop()
    (tmp_path / "stop").touch()
    exited = await rig.launch(spec, nodes[1:], checkpoint).report(Exited)
    assert exited.failure is None, await rig.printed(exited, "stderr")
    assert files_in(await rig.fetch(exited)) == expected


LAST_LINES = """#!/bin/bash
mkfifo log.pipe
awk '{ system("sleep 0.2"); print; fflush() }' log.pipe >log &
exec >log.pipe
echo first; srun -n 1 echo second; rm log.pipe
"""


async def test_a_filter_behind_a_named_pipe_writes_its_last_lines_after_the_scripts_end(rig, tmp_path):
    (inputs := tmp_path / "in").mkdir()
    (inputs / "job.sh").write_text(LAST_LINES)
    (inputs / "job.sh").chmod(0o755)
    exited = await rig.launch(await spec_of(rig, inputs), await rig.add_nodes("a")).report(Exited)
    assert (await rig.fetch(exited) / "log").read_text() == "first\nsecond\n"
