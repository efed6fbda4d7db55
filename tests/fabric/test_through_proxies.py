"""Programs that need the fabric and the working directory together, across sites and through restarts."""

import asyncio
import contextlib
import shutil
import sys
import time

import pytest

from tests.image.node import build
from tests.support.lab import wait_until
from tests.support.rig import PATIENCE_S, Rig
from towline.protocol.orders import Broken, Exited, Started


async def restart_three_times(rig, spec, nodes, stream, progress):
    """Each incarnation is stopped once `progress` of what it has printed has grown. Returns the fourth's launch."""
    checkpoint, reached = None, 0
    for _ in range(3):
        run = rig.launch(spec, nodes, checkpoint)
        await run.report(Started)
        before = reached
        while reached == before:
            checkpoint = await run.cut()
            reached = progress(await rig.printed(checkpoint, stream))
        await run.stop()
        nodes = nodes[::-1]
    return rig.launch(spec, nodes, checkpoint)


@pytest.mark.timeout(1800)  # a busy machine slows it twentyfold, and a standstill fails it sooner
async def test_netpipe_finds_every_message_intact(tmp_path):
    async with Rig(tmp_path, ["a", "b"]) as rig:
        nodes = await rig.add_nodes("a", "b")
        spec = await rig.spec(2, "NPmpich2", "-i", "-n", "1000", "-u", "70000")
        run = await restart_three_times(rig, spec, nodes, "stderr", lambda text: text.count("passed"))

        def written():  # its pace is that of its round trips, and so the machine's. It must only go on
            with contextlib.suppress(OSError):
                return None if run.reports(Broken | Exited) else [p.stat().st_size for p in tmp_path.rglob("np.out")]
            return []

        while (before := written()) is not None:
            await asyncio.to_thread(wait_until, lambda: time.sleep(0.5) or written() != before, PATIENCE_S)
        exited = await run.report(Exited)
        assert exited.failure is None
        assert (await rig.printed(exited, "stderr")).count("Integrity check passed") == 29
        assert len((await rig.fetch(exited) / "np.out").read_text().splitlines()) == 29


async def test_an_open_mpi_file_works_after_restores(tmp_path, programs, stop):
    (inputs := tmp_path / "inputs").mkdir()
    shutil.copy(programs / "handles", inputs)
    async with Rig(tmp_path, ["a", "b"]) as rig:
        nodes = await rig.add_nodes("a", "b")
        spec = await rig.spec(4, "./handles", inputs=inputs, env=stop | {"SHARED_FILE": "rounds.bin"})
        run = await restart_three_times(rig, spec, nodes, "stdout", len)
        (tmp_path / "stop").touch()
        exited = await run.report(Exited)
        assert exited.failure is None
        rounds = len(await rig.printed(exited))
        written = memoryview((await rig.fetch(exited) / "rounds.bin").read_bytes()).cast("i").tolist()
    assert written == [rank + number for number in range(rounds) for rank in range(4)]


async def test_a_published_name_is_found_at_another_site(tmp_path):
    script = """if 1:
        from mpi4py import MPI
        world = MPI.COMM_WORLD
        if world.rank == 0:
            MPI.Publish_name("ocean/1", port := MPI.Open_port())
        world.Barrier()
        other = MPI.COMM_SELF.Connect(MPI.Lookup_name("ocean/1")) if world.rank else MPI.COMM_SELF.Accept(port)
        print(other.sendrecv(world.rank, 0))
        if world.rank == 0:
            MPI.Unpublish_name("ocean/1", port)
        world.Barrier()
        try:
            MPI.Lookup_name("ocean/1")
        except MPI.Exception:
            print("gone")
    """
    async with Rig(tmp_path, ["a", "b"]) as rig:
        run = rig.launch(await rig.spec(2, sys.executable, "-c", script), await rig.add_nodes("a", "b"))
        assert await rig.printed(await run.report(Exited)) == "1\ngone\n0\ngone\n"


async def test_mpi_programs_in_a_step_are_worlds_of_one_and_can_be_restarted(tmp_path, programs, stop):
    (inputs := tmp_path / "inputs").mkdir()
    shutil.copy(programs / "cases", inputs)
    (inputs / "echo.py").write_text("""if 1:
        import os, time
        from mpi4py import MPI
        sent = MPI.COMM_WORLD.isend(bytes(300_000), 0)
        while not os.path.exists(os.environ["STOP"]):
            print(".", end="", flush=True), time.sleep(0.02)
        print(len(MPI.COMM_WORLD.recv()), sent.wait())
    """)
    async with Rig(tmp_path) as rig:
        after = f"{sys.executable} echo.py >&2; ./cases appnum"
        spec = await rig.spec(2, "./cases", "appnum", inputs=inputs, env=stop, before="./cases appnum", after=after)
        run = await restart_three_times(rig, spec, await rig.add_nodes("a", "a"), "stderr", len)
        (tmp_path / "stop").touch()
        exited = await run.report(Exited)
        assert await rig.printed(exited) == "0 of 1\n0 of 2\n0 of 2\n0 of 1\n"
        assert (await rig.printed(exited, "stderr")).lstrip(".") == "300000 None\n"


async def test_a_cut_does_not_wait_for_asynchronous_io(tmp_path):
    """libc's thread for it blocks every signal. Here it is stuck in a read that only the end of the test allows."""
    (inputs := tmp_path / "inputs").mkdir()
    build("async_read.c", inputs)
    async with Rig(tmp_path) as rig:
        spec = await rig.spec(1, "./async_read", str(tmp_path / "stop"), inputs=inputs)
        run = await restart_three_times(rig, spec, await rig.add_nodes("a"), "stdout", len)
        (tmp_path / "stop").touch()
        assert (await rig.printed(await run.report(Exited))).lstrip(".") == "read x\n"


async def test_mpi_wtime_leaves_out_the_time_between_incarnations(tmp_path, stop):
    script = """if 1:
        import os, time
        from mpi4py import MPI
        wall_s, mpi_s = time.time(), MPI.Wtime()
        while not os.path.exists(os.environ["STOP"]):
            print(".", end="", flush=True), time.sleep(0.02)
        print(time.time() - wall_s - (MPI.Wtime() - mpi_s) > 1, MPI.Wtime() > mpi_s)
    """
    async with Rig(tmp_path) as rig:
        nodes, spec = await rig.add_nodes("a"), await rig.spec(1, sys.executable, "-c", script, env=stop)
        run = rig.launch(spec, nodes)
        await run.report(Started)
        while not await rig.printed(checkpoint := await run.cut()):
            pass
        await run.stop()
        (tmp_path / "stop").touch()
        await asyncio.sleep(1.2)
        assert (await rig.printed(await rig.launch(spec, nodes, checkpoint).report(Exited))).endswith("True True\n")
