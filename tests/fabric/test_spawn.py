"""MPI_Comm_spawn: its processes are part of the job in every way."""

import contextlib
import shutil
import subprocess
import sys
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from tests.fabric.test_through_proxies import restart_three_times
from tests.support.mesh import Mesh, spec_of
from tests.support.rig import Rig
from towline.pilot.fabric.part import Fabric
from towline.pilot.fabric.spawn_request import MAX_REQUEST_BYTES, CannotSpawn, Command, parse
from towline.pilot.run_directory import RunPath
from towline.protocol.orders import Exited, Started
from towline.protocol.spawned import SPAWNS_PER_RANK
from towline.protocol.steps import planned_steps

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


async def test_a_spawned_process_may_send_more_small_messages_than_any_window_holds(tmp_path):
    child = "[parent.Send(bytes(4096), 0, 1) for _ in range(20000)]; parent.Send(b'', 0, 2)"
    script = f"""{PRELUDE}
child, room = spawn({child!r}), bytearray(4096)
for tag in [2] + [1] * 20000: child.Recv(room, 0, tag)
print("all received")"""
    async with Rig(tmp_path, ["a"]) as rig:
        spec = await rig.spec(1, sys.executable, "-c", script)
        exited = await rig.launch(spec, await rig.add_nodes("a")).report(Exited)
        assert (exited.failure, await rig.printed(exited)) == (None, "all received\n")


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
        ("MPI.COMM_SELF.Spawn('true', ['a\\nb'])", 1, "cannot pass on a line break"),
        ("MPI.COMM_SELF.Spawn('true', ['x' * 60000] * 20)", 1, "longer than 1 MiB"),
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


async def test_a_step_cannot_spawn(tmp_path):
    (inputs := tmp_path / "inputs").mkdir()
    (inputs / "step.py").write_text(f"{PRELUDE}spawn('')")
    async with Rig(tmp_path) as rig:
        spec = await rig.spec(1, "true", inputs=inputs, before=f"{sys.executable} step.py")
        exited = await rig.launch(spec, await rig.add_nodes("a")).report(Exited)
    assert "only ranks may spawn processes, and this is the `before` step" in exited.failure


async def test_no_number_is_used_twice_in_a_job(tmp_path):
    async with Mesh(tmp_path, spec_of(2, "true"), [("a", [0, 1])]) as mesh:
        fabric, used = mesh.fabrics[0], set()
        for _ in range(SPAWNS_PER_RANK // 8):
            for spawned_id in fabric.add_spawned(0, 8):
                used.add(spawned_id)
                fabric.remove_spawned(spawned_id)
        with pytest.raises(CannotSpawn, match="at most 8,192") as refusal:
            fabric.add_spawned(0, 1)
        assert not refusal.value.may_pass
        assert len(used | set(fabric.add_spawned(1, 1))) == SPAWNS_PER_RANK + 1


def test_one_process_tells_apart_as_many_spawned_as_it_may_meet_and_then_says_so(tmp_path):
    (source := tmp_path / "meet.c").write_text(r"""#include "fabric/transport/spawned.c"
#include <assert.h>
#include <stdio.h>
#include <stdlib.h>
struct node *node = &(struct node){.ranks = 64};
void die(const char *cause) { printf("%d: %s", spawned_met, cause), exit(1); }
void messages_meet(int peer) {}
void route_reset(int peer) {}
struct sockaddr_un run_path(const char *name, int first, int second) { abort(); }
void shim_exclude(void *start, size_t length) {}
void *map_run_file(struct sockaddr_un path, size_t *size) { return 0; }
int main(void) {
    for (int n = 0; n < 20000; n++) {
        int id = FIRST_SPAWNED_ID + n % 64 * SPAWNED_PER_RANK + n / 64;
        assert(peer_of(id) == 64 + n && peer_of(id) == 64 + n && id_of(64 + n) == id);
        assert(peer_of(FIRST_SPAWNED_ID) == 64);
    }
}""")
    subprocess.run(["cc", f"-I{Path(__file__).parents[2]}/native", source, "-o", tmp_path / "meet"], check=True)
    run = subprocess.run([tmp_path / "meet"], capture_output=True, text=True)
    assert run.stdout.startswith("16384: one process may be connected to at most 16,384")


async def test_mailboxes_never_outgrow_a_small_dev_shm(tmp_path, monkeypatch):
    def leave(free_bytes):
        monkeypatch.setattr(shutil, "disk_usage", lambda _: SimpleNamespace(free=free_bytes))

    async def restored(free_bytes):
        leave(free_bytes)
        (run_dir := tmp_path / str(free_bytes)).mkdir()
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(
                (other := Fabric(replace(mesh.contexts[0], run_dir=RunPath(run_dir)), *planned_steps(mesh.spec))).close
            )
            await other.start([saved])
            return other.spawned(), sum(file.stat().st_size for file in run_dir.glob("mailbox.*"))

    async def same(payload, _=()):
        return payload

    leave(64 << 20)
    store = SimpleNamespace(put_manifest=same, get_manifest=same)
    async with Mesh(tmp_path, spec_of(1, "true"), [("a", [0])], store) as mesh:
        fabric = mesh.fabrics[0]
        first, *others = fabric.add_spawned(0, 10)
        for count, may_pass in (1, True), (11, False):
            with pytest.raises(CannotSpawn, match="/dev/shm has room for the messages of only 10") as refusal:
                fabric.add_spawned(0, count)
            assert refusal.value.may_pass == may_pass
        fabric.remove_spawned(first)
        others += fabric.add_spawned(0, 1)
        saved = await (await fabric.freeze()).store(store)
        spawned, size_bytes = await restored(56 << 20)
        assert spawned == others
        assert size_bytes < 10 * (13 << 20)
        with pytest.raises(RuntimeError, match="/dev/shm has room"):
            await restored(512 << 10)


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
