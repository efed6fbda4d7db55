"""MPI programs that use the usual I/O libraries, across sites and through restarts, against stock mpiexec."""

import asyncio
import subprocess
import sys
from pathlib import Path

import netCDF4
import pytest

from tests.support.rig import PATIENCE_S, Rig
from towline.protocol.orders import Broken, Exited

PROGRAMS = Path(__file__).with_name("programs")
RANKS, STEPS, STEP_US = 4, 40, 50_000
BUILDS = {
    "mpi_io.c": ["mpicc.mpich"],
    "direct.f90": ["mpifort.mpich"],
    "netcdf4.c": ["mpicc.mpich", "-lnetcdf"],
    "parallel_hdf5.c": ["mpicc.mpich", "-I/usr/include/hdf5/mpich", "-lhdf5_mpich"],
}


class Gates:
    """One after each of a program's steps (programs/gate.c). They lie outside the job, so they never roll back."""

    def __init__(self, path):
        path.mkdir()
        self.path, self.env = path, {"GATES": str(path), "TOWLINE_WRITABLE": str(path)}

    def hold_at(self, *steps):
        """Only while no rank runs."""
        for path in self.path.glob("shut-*"):
            path.unlink()
        for step in steps:
            (self.path / f"shut-{step}").touch()

    def open(self, step):
        (self.path / f"shut-{step}").unlink()

    async def reached(self, run, step, ranks=RANKS):
        async with asyncio.timeout(PATIENCE_S):
            while not all((self.path / f"reached-{step}-{rank}").exists() for rank in range(ranks)):
                assert not run.reports(Broken | Exited)
                await asyncio.sleep(0.01)


def content(path):
    if path.suffix != ".nc":
        return path.read_bytes()
    with netCDF4.Dataset(path) as dataset:  # the file itself may hold times
        return {name: variable[:].tolist() for name, variable in dataset.variables.items()}


def contents(directory):
    return {path.name: content(path) for path in directory.iterdir()}


@pytest.mark.parametrize("source", BUILDS)
async def test_results_equal_those_of_one_machine(tmp_path, source):
    inputs, stock = tmp_path / "inputs", tmp_path / "stock"
    inputs.mkdir()
    compiler, *flags = BUILDS[source]
    subprocess.run([compiler, PROGRAMS / source, PROGRAMS / "gate.c", "-o", inputs / "program", *flags], check=True)
    subprocess.run(["cp", "-a", inputs, stock], check=True)
    command = ["mpiexec.mpich", "-n", str(RANKS), "./program", str(STEPS), "0"]
    expected = subprocess.check_output(command, cwd=stock, text=True, timeout=300)

    async with Rig(tmp_path / "rig", ["a", "b", "c"]) as rig:
        nodes = await rig.add_nodes("a", "b", "c")
        gates = Gates(tmp_path / "gates")
        spec = await rig.spec(RANKS, "./program", str(STEPS), str(STEP_US), inputs=inputs, env=gates.env)
        checkpoint = None
        for placement, first in ((nodes, 1), (nodes[:1], 13), (nodes[:0:-1], 25)):
            # The cut falls anywhere between two steps, but never before the files are open or after they are closed.
            last, undone = first + 8, first + 11
            gates.hold_at(last, undone)
            run = rig.launch(spec, placement, checkpoint)
            await gates.reached(run, first)
            checkpoint = await run.cut()
            gates.open(last)
            await gates.reached(run, undone)  # what these steps wrote must be undone
            await run.stop()
        gates.hold_at()
        exited = await rig.launch(spec, nodes[::-1], checkpoint).report(Exited)
        assert exited.failure is None
        assert await rig.printed(exited) == expected
        assert contents(await rig.fetch(exited)) == contents(stock)


@pytest.mark.parametrize("sites", ["aaa", "abc"])
async def test_a_message_never_overtakes_a_file_that_its_sender_has_seen(tmp_path, sites):
    (inputs := tmp_path / "inputs").mkdir()
    subprocess.run(["mpicc.mpich", PROGRAMS / "relay.c", "-o", inputs / "relay"], check=True)
    async with Rig(tmp_path / "rig", sorted(set(sites))) as rig:
        run = rig.launch(await rig.spec(3, "./relay", "150", inputs=inputs), await rig.add_nodes(*sites))
        assert await rig.printed(await run.report(Exited)) == "missed 0\n" * 3


async def test_a_listing_goes_on_after_a_move(tmp_path):
    (inputs := tmp_path / "inputs").mkdir()
    for number in range(3000):
        (inputs / f"file{number}").touch()
    gates = Gates(tmp_path / "gates")
    gates.hold_at(0)
    script = f"""
import os, time
listing = os.scandir()
names = [next(listing).name for _ in range(1500)]
os.mkdir("{gates.path}/reached-0-0")
while os.path.exists("{gates.path}/shut-0"):
    time.sleep(0.01)
print(*sorted(names + [entry.name for entry in listing]))
"""
    async with Rig(tmp_path / "rig") as rig:
        nodes = await rig.add_nodes("a", "a")
        spec = await rig.spec(1, sys.executable, "-c", script, inputs=inputs, env=gates.env)
        run = rig.launch(spec, nodes[:1])
        await gates.reached(run, 0, ranks=1)
        checkpoint = await run.cut(stay_parked=True)
        await run.stop()
        gates.open(0)
        exited = await rig.launch(spec, nodes[1:], checkpoint).report(Exited)
        assert (await rig.printed(exited)).split() == sorted(path.name for path in inputs.iterdir())
