"""MPI programs that use the usual I/O libraries, across sites and through restarts, against stock mpiexec."""

import asyncio
import subprocess
import sys
from pathlib import Path

import netCDF4
import pytest

from tests.support.rig import Rig
from towline.protocol.orders import Exited, Started

PROGRAMS = Path(__file__).with_name("programs")
RANKS, STEPS, STEP_US = 4, 40, 50_000
BUILDS = {
    "mpi_io.c": ["mpicc.mpich"],
    "direct.f90": ["mpifort.mpich"],
    "netcdf4.c": ["mpicc.mpich", "-lnetcdf"],
    "parallel_hdf5.c": ["mpicc.mpich", "-I/usr/include/hdf5/mpich", "-lhdf5_mpich"],
}


def held_until(gate, *command):
    """So that the job cannot end before it has been cut, however slowly the test runs."""
    return "sh", "-c", f'"$@" && until [ -e {gate} ]; do sleep 0.1; done', "sh", *command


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
    subprocess.run([compiler, PROGRAMS / source, "-o", inputs / "program", *flags], check=True)
    subprocess.run(["cp", "-a", inputs, stock], check=True)
    command = ["mpiexec.mpich", "-n", str(RANKS), "./program", str(STEPS), "0"]
    expected = subprocess.check_output(command, cwd=stock, text=True, timeout=300)

    async with Rig(tmp_path / "rig", ["a", "b", "c"]) as rig:
        nodes = await rig.add_nodes("a", "b", "c")
        spec = await rig.spec(
            RANKS, *held_until(tmp_path / "gate", "./program", str(STEPS), str(STEP_US)), inputs=inputs
        )
        checkpoint = None
        for placement in (nodes, nodes[:1], nodes[:0:-1]):
            run = rig.launch(spec, placement, checkpoint)
            await run.report(Started)
            await asyncio.sleep(0.3)
            checkpoint = await run.cut()
            await asyncio.sleep(0.15)  # what is written now must be undone
            await run.stop()
        (tmp_path / "gate").touch()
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
    script = "import os, time; print(*sorted(time.sleep(0.001) or entry.name for entry in os.scandir()))"
    async with Rig(tmp_path / "rig") as rig:
        nodes = await rig.add_nodes("a", "a")
        spec = await rig.spec(1, *held_until(tmp_path / "gate", sys.executable, "-c", script), inputs=inputs)
        run = rig.launch(spec, nodes[:1])
        await run.report(Started)
        await asyncio.sleep(1)
        checkpoint = await run.cut(stay_parked=True)
        await run.stop()
        (tmp_path / "gate").touch()
        exited = await rig.launch(spec, nodes[1:], checkpoint).report(Exited)
        assert (await rig.printed(exited)).split() == sorted(path.name for path in inputs.iterdir())
