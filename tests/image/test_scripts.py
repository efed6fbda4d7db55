"""Scripts as people write them, under real proxies, moved between two nodes until they end."""

import asyncio
import subprocess
import sys

from tests.image.node import PROGRAMS
from tests.support.rig import Rig
from towline.protocol.jobs import Stored
from towline.protocol.orders import CutFailed, CutStored, Exited, Started, TakeCut


async def run_with_moves(tmp_path, inputs, *argv, ranks=2):
    """Returns stdout, the working directory and the number of moves."""
    async with Rig(tmp_path) as rig:
        nodes = await rig.add_nodes("a", "a")
        spec = await rig.spec(ranks, *argv, inputs=inputs)
        resume, moves = None, 0
        while True:
            run = rig.launch(spec, nodes[moves % 2 :], resume)
            await run.report(Started)
            await asyncio.sleep(0.1)
            run.nodes[0].order(TakeCut(incarnation=run.incarnation, cut=1))
            report = await run.report(CutStored | CutFailed | Exited)
            if isinstance(report, CutFailed):
                assert not report.lasting, report
                report = await run.report(Exited)
            if isinstance(report, Exited):
                assert report.failure is None
                return await rig.printed(report), await rig.fetch(report), moves
            await run.stop()
            resume, moves = Stored(root=report.root, sites=report.sites), moves + 1


SHELL = """#!/bin/bash
set -euo pipefail
ulimit -s unlimited || true
export LD_LIBRARY_PATH=/usr/lib/x86_64-linux-gnu
here=$(cd "$(dirname "$0")"; pwd)
exec > >(tee -a "$here/log.$PMI_RANK")
echo prepare
mkdir "run.$PMI_RANK"
cd "run.$PMI_RANK"
for n in 1 2 3; do sleep 0.2; echo $n >> namelist; done
timeout 600 "$here/ring" | sed 's/^/model: /'
sleep 0.4
echo post $(cat namelist)
"""


async def test_a_shell_script_prepares_runs_and_post_processes(tmp_path):
    (inputs := tmp_path / "inputs").mkdir()
    subprocess.run(["mpicc.mpich", "-o", inputs / "ring", PROGRAMS / "ring.c"], check=True)
    (inputs / "run.sh").write_text(SHELL)
    (inputs / "run.sh").chmod(0o755)
    printed, work, moves = await run_with_moves(tmp_path, inputs, "./run.sh")
    expected = [f"prepare\nmodel: {rank} of 2 has {1 - rank}\npost 1 2 3\n" for rank in range(2)]
    assert printed == "".join(expected)
    assert [(work / f"log.{rank}").read_text() for rank in range(2)] == expected
    assert moves >= 2


PYTHON = """
import os, subprocess, time
import psutil
for _ in range(20): time.sleep(0.05)
from mpi4py import MPI
for _ in range(10): time.sleep(0.05)
import ctypes, sibling
library = ctypes.CDLL(os.path.join(os.path.dirname(__file__), "libanswer.so"))
assert psutil.Process().memory_info().rss and open(f"/proc/{os.getpid()}/status").read()
print(MPI.COMM_WORLD.allreduce(sibling.ONE), library.answer(), subprocess.getoutput("echo child"))
"""


async def test_python_imports_mpi_and_its_own_modules_after_moves(tmp_path):
    (inputs := tmp_path / "inputs").mkdir()
    (inputs / "main.py").write_text(PYTHON)
    (inputs / "sibling.py").write_text("ONE = 1\n")
    subprocess.run(["cc", "-shared", "-DANSWER=42", "-o", inputs / "libanswer.so", PROGRAMS / "answer.c"], check=True)
    printed, _, moves = await run_with_moves(tmp_path, inputs, sys.executable, "main.py")
    assert printed == "2 42 child\n" * 2
    assert moves >= 2
