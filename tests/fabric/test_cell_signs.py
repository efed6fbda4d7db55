"""A split cell becomes whole if a rank misses what another has, and only then.

Many random programs: CELL_SEEDS=100 pytest tests/fabric/test_cell_signs.py
"""

import os
import random
import secrets
import sys
from pathlib import Path

import pytest

from tests.support.rig import Rig
from towline.protocol.causes import NeedsWholeCells
from towline.protocol.jobs import Cells
from towline.protocol.orders import Broken, Exited

PROGRAM = (Path(__file__).parent / "programs" / "channels.py").read_text()
SIGNS = {
    "signal": "signals a process",
    "group": "signals a process",
    "path": "use the socket",
    "relative": "use the socket",
    "datagram": "use the socket",
    "udp": "listens on",
}
HARMLESS = ["ended_child", "daemon", "own_socket", "no_socket", "no_listener", "udp_client"]


async def outcome(rig, nodes, uses, cells, job="1"):
    spec = await rig.spec(2, sys.executable, "-c", PROGRAM, secrets.token_hex(6), *uses, cells=cells)
    report = await (run := rig.launch(spec, nodes, job=job)).report((Broken, Exited))
    if isinstance(report, Broken):
        await run.stop()
    return report


@pytest.mark.parametrize("use", SIGNS)
async def test_a_miss_that_would_have_been_a_hit_makes_the_cell_whole_and_then_is_one(tmp_path, use):
    async with Rig(tmp_path) as rig:
        nodes = await rig.add_nodes("a", "a")
        cause = (await outcome(rig, nodes, [use], Cells(most_ranks=[2]))).cause
        assert isinstance(cause, NeedsWholeCells) and SIGNS[use] in cause.text
        exited = await outcome(rig, nodes[:1], [use], Cells(most_ranks=[2], are_whole=True), job="2")
        assert exited.failure is None


@pytest.mark.parametrize("seed", range(int(os.environ.get("CELL_SEEDS", "2"))))
async def test_a_job_that_shares_nothing_is_never_restarted(tmp_path, seed):
    chance = random.Random(seed)
    uses = chance.sample(HARMLESS * 2, 2 * len(HARMLESS))
    async with Rig(tmp_path) as rig:
        nodes = await rig.add_nodes(*"a" * (1 + seed % 2))
        report = await outcome(rig, nodes, uses, Cells(most_ranks=[2]))
        assert isinstance(report, Exited) and report.failure is None, report
