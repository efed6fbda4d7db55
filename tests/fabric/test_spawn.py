"""MPI_Comm_spawn: its processes are part of the job in every way."""

import contextlib
import shutil
import sys
from pathlib import Path

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.fabric.test_through_proxies import restart_three_times
from tests.support.rig import Rig
from towline.pilot.fabric.spawn_request import MAX_REQUEST_BYTES, CannotSpawn, Command, parse
from towline.protocol.orders import Exited, Started

PRELUDE = """
import os, sys
from mpi4py import MPI
def spawn(code, count=1, **info):
    code = "import os, sys, time; from mpi4py import MPI; parent = MPI.Comm.Get_parent(); " + code
    open(script := os.path.abspath("child.py"), "w").write(code)
    return MPI.COMM_SELF.Spawn(sys.executable, [script], count, MPI.Info.Create(info))
"""
REQUEST = (
    b"mcmd=spawn\nnprocs=2\nexecname=./a\ntotspawns=1\nspawnssofar=1\nargcnt=2\narg1=x=y z\narg2=\npreput_num=1\n"
    b"preput_key_0=PARENT_ROOT_PORT_NAME\npreput_val_0=tag#0$\ninfo_num=1\ninfo_key_0=wdir\ninfo_val_0=a b\nendcmd\n"
)


async def test_three_generations_trade_messages_and_files_across_sites_and_restarts(tmp_path, stop):
    (inputs := tmp_path / "inputs").mkdir()
    shutil.copy(Path(__file__).parent / "programs" / "family.py", inputs)
    async with Rig(tmp_path, ["a", "b"]) as rig:
        nodes = await rig.add_nodes("a", "b")
        spec = await rig.spec(2, sys.executable, "family.py", inputs=inputs, env=stop)
        run = await restart_three_times(rig, spec, nodes, "stderr", lambda text: len(text) // 3)
        await run.report(Started)
        checkpoint = await run.cut()
        await run.stop()
        (tmp_path / "stop").touch()
        exited = await rig.launch(spec, nodes[:1], checkpoint).report(Exited)
        assert exited.failure is None
        rounds = (await rig.fetch(exited) / "rounds.txt").read_text().split()
        assert "." * len(rounds) == await rig.printed(exited, "stderr")
        assert rounds == list(map(str, range(len(rounds))))
        roles = "rank 0 2 0", "rank 1 2 0", "left 0 3 0", "left 1 3 0", "right 2 3 1", "grandchild 0 1 0"
        assert await rig.printed(exited) == "".join(f"{role} {me} 1\nsum 15\n" for me, role in enumerate(roles))


async def test_the_job_waits_for_a_process_that_outlives_its_parent_even_after_a_restart(tmp_path, stop):
    child = """parent.Disconnect(); print("alone", flush=True)
while not os.path.exists(os.environ["STOP"]): time.sleep(0.01)
print(os.path.basename(os.getcwd()))"""
    script = f"{PRELUDE}spawn({child!r}, wdir=os.environ['TMPDIR']).Disconnect()"
    async with Rig(tmp_path) as rig:
        nodes, spec = await rig.add_nodes("a"), await rig.spec(1, sys.executable, "-c", script, env=stop)
        run = rig.launch(spec, nodes)
        await run.report(Started)
        while not await rig.printed(checkpoint := await run.cut()):
            pass
        await run.stop()
        run = rig.launch(spec, nodes, checkpoint)
        await run.report(Started)
        await run.cut()
        (tmp_path / "stop").touch()
        assert await rig.printed(await run.report(Exited)) == "alone\nscratch\n"


@pytest.mark.parametrize(
    ("call", "status", "text"),
    [
        ("spawn('parent.Disconnect(); sys.exit(3)').Disconnect()", 3, "process 0 of rank 0 exited with status 3"),
        ("spawn('os._exit(0)').Barrier()", 1, "exited without calling MPI_Finalize"),
        ("spawn('MPI.COMM_WORLD.Abort(7)', 2).Barrier()", 7, "of rank 0 called MPI_Abort with status 7"),
        ("MPI.COMM_SELF.Spawn('no-such-program')", 127, "no-such-program: not found"),
        ("MPI.COMM_SELF.Spawn('true')", 1, "never called MPI_Init"),
        ("spawn('', 257)", 1, "at most 256 spawned processes at once"),
    ],
)
async def test_a_bad_end_fails_the_job_with_its_cause(tmp_path, call, status, text):
    async with Rig(tmp_path) as rig:
        spec = await rig.spec(1, sys.executable, "-c", PRELUDE + call)
        exited = await rig.launch(spec, await rig.add_nodes("a")).report(Exited)
    assert text in exited.failure
    assert exited.exit_status == status


async def test_a_spawn_past_the_limit_waits_for_earlier_processes_to_end(tmp_path, programs):
    script = f'''{PRELUDE}
spawn("parent.Disconnect(); time.sleep(1)").Disconnect()
many = MPI.COMM_SELF.Spawn("{programs}/cases", ["appnum"], 256)
print(many.remote_size)
'''
    async with Rig(tmp_path) as rig:
        spec = await rig.spec(1, sys.executable, "-c", script)
        exited = await rig.launch(spec, await rig.add_nodes("a")).report(Exited)
        assert await rig.printed(exited) == "256\n" + "0 of 256\n" * 256


async def test_a_pool_of_mpi4py_futures_works_through_restarts(tmp_path, stop):
    (inputs := tmp_path / "inputs").mkdir()
    (inputs / "pool.py").write_text("""if __name__ == "__main__":
    import os
    from mpi4py.futures import MPIPoolExecutor
    with MPIPoolExecutor(2) as pool:
        while not os.path.exists(os.environ["STOP"]):
            print(sum(pool.map(pow, range(10), [2] * 10)), flush=True)
""")
    async with Rig(tmp_path, ["a", "b"]) as rig:
        spec = await rig.spec(1, sys.executable, "pool.py", inputs=inputs, env=stop)
        run = await restart_three_times(rig, spec, await rig.add_nodes("a"), "stdout", len)
        (tmp_path / "stop").touch()
        exited = await run.report(Exited)
        assert exited.failure is None
        assert set((await rig.printed(exited)).split()) == {"285"}


def test_a_request_keeps_its_words_as_they_are():
    request = parse(REQUEST)
    assert (request.commands, request.parent_port) == ([Command(2, ["./a", "x=y z", ""], "a b", "")], "tag#0$")


@pytest.mark.parametrize("argument", [b"x\ny", b"x\narg2=y", b"x\nendcmd", b"x" * MAX_REQUEST_BYTES], ids=range(4))
def test_an_argument_that_would_arrive_changed_is_refused(argument):
    with pytest.raises(CannotSpawn):
        parse(REQUEST.replace(b"x=y z", argument))


@settings(derandomize=True)
@given(
    st.integers(0, len(REQUEST)), st.integers(0, 20), st.binary(max_size=8) | st.sampled_from([b"99999999999", b"-"])
)
def test_a_damaged_request_is_read_or_refused(at, length, patch):
    with contextlib.suppress(CannotSpawn):
        assert parse(REQUEST[:at] + patch + REQUEST[at + length :]).count >= 1
