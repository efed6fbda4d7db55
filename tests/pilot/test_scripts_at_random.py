"""Random jobs lose their nodes at random moments, and must end as they do in a shell with MPICH's own `mpiexec`."""

import asyncio
import contextlib
import random
import shlex
import shutil
import subprocess
import sys

import pytest

from tests.support.scenario import PROGRAMS, files_of
from towline.protocol.jobs import Stored
from towline.protocol.orders import CutStored, Exited, Started, TakeCut

RANKS = 2
LOSSES = 4


def stock_result(inputs, tmp_path, script, before=None, after=None):
    work = shutil.copytree(inputs, tmp_path / "stock")
    ranks = f"mpiexec.mpich -n {RANKS} -outfile-pattern ../printed.%r sh -c {shlex.quote(script)}"
    lines = [before, ranks, *(f"cat ../printed.{rank}" for rank in range(RANKS)), after]
    done = subprocess.run(["sh", "-ec", "\n".join(filter(None, lines))], cwd=work, capture_output=True, check=True)
    return done.stdout.decode(), files_of(work)


async def result_under_faults(rig, spec, luck):
    """Cuts are asked for all the time. Each loss goes back to one of the last two, as when the newest had one copy."""
    nodes, checkpoints = await rig.add_nodes("a", "a"), [None]

    async def keep_cutting(run):
        for number in range(1, 10_000):
            run.nodes[0].order(TakeCut(incarnation=run.incarnation, cut=number))
            report = await run.report(CutStored | Exited, lambda each, cut=number: getattr(each, "cut", cut) == cut)
            if isinstance(report, Exited):
                return report
            checkpoints.append(Stored(root=report.root, sites=report.sites))
            await asyncio.sleep(luck.uniform(0, 0.4))

    for losses_left in reversed(range(LOSSES + 1)):
        run = rig.launch(spec, luck.sample(nodes, luck.choice([1, 2])), checkpoints[-1])
        await run.report(Started)
        with contextlib.suppress(TimeoutError):
            exited = await asyncio.wait_for(keep_cutting(run), luck.uniform(0.1, 1.2) if losses_left else None)
            break
        await run.stop()
        if len(checkpoints) > 1 and luck.random() < 0.3:
            checkpoints.pop()
    assert exited.failure is None
    return await rig.printed(exited), files_of(await rig.fetch(exited))


def random_step(luck):
    """No part of it flushes, and each depends on all that has run before."""
    buffered = '{ print; sum += $3; system("sleep 0.01") } END { print sum }'
    parts = [
        f"PAUSE_S=0.03 {sys.executable} legs.py {luck.randrange(3, 20)}",
        "echo more >> rows.$PMI_RANK",
        f"touch log.$PMI_RANK; awk '{buffered}' log.$PMI_RANK > new.$PMI_RANK; mv new.$PMI_RANK sum.$PMI_RANK",
        "[ ! -e cold.$PMI_RANK ] || { rm cold.$PMI_RANK; echo cold start; }",
        f"sleep 0.{luck.randrange(1, 5)}",
    ]
    return "; ".join(["export PMI_RANK=${PMI_RANK:-0}", parts[0], *luck.choices(parts, k=3)])


@pytest.mark.parametrize("seed", range(4))
async def test_a_job_that_is_saved_only_between_steps_ends_as_in_a_shell(rig, tmp_path, seed):
    luck = random.Random(seed)
    (inputs := tmp_path / "inputs").mkdir()
    shutil.copy(PROGRAMS / "legs.py", inputs)
    (inputs / "cold.0").touch()
    script = random_step(luck)
    steps = {name: f"(PMI_RANK=0; {random_step(luck)})" for name in ("before", "after")}
    spec = await rig.spec(RANKS, "sh", "-c", script, inputs=inputs, checkpoint="files", **steps)
    assert await result_under_faults(rig, spec, luck) == stock_result(inputs, tmp_path, script, **steps)


def random_background_work(luck, number):
    """It looks idle, or has the name or the directory of something that is."""
    file, pause = f'"$here/late.{number}.$PMI_RANK"', f"sleep {luck.uniform(0.2, 1.5):.1f}"
    work = luck.choice(
        [
            f"{pause}; echo made > {file}",
            f"cd /; {pause}; echo made > {file}",
            f"for i in 1 2 3; do echo $i; sleep 0.3; done | tail -n 2 > {file}",
            f"exec ./sleep -c '{pause}; echo made > \"$0\"' {file}",
            f"exec setsid sh -c '({pause}; echo made > \"$0\") &' {file}",
            f"exec perl -e '$0 = q(tail -f); sleep 1; open F, q(>), $ARGV[0]; print F q(made)' {file}",
            f"{pause}; ({pause}; echo made > {file}) &",
        ]
    )
    return f"({work}) {luck.choice(['>/dev/null 2>&1', '>/dev/null 2>&1', '2>/dev/null', ''])} &"


@pytest.mark.parametrize("seed", range(6))
async def test_a_completed_job_has_all_that_its_launcher_waits_for(rig, tmp_path, seed):
    luck = random.Random(seed)
    (inputs := tmp_path / "inputs").mkdir()
    shutil.copy("/bin/sh", inputs / "sleep")
    script = "\n".join(["here=$PWD; echo begun", *(random_background_work(luck, number) for number in range(3))])
    spec = await rig.spec(RANKS, "sh", "-c", script, inputs=inputs, after="cat late.*")
    assert await result_under_faults(rig, spec, luck) == stock_result(inputs, tmp_path, script, after="cat late.*")
