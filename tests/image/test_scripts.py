"""Scripts as people write them, under real proxies, moved between two nodes until they end."""

import asyncio
import itertools
import shutil
import subprocess
import sys

import pytest

from tests.image.node import PROGRAMS, build
from tests.support.lab import wait_until
from tests.support.rig import Rig
from towline.pilot.files.tracing.filters import can_notify
from towline.protocol.deployment import Timing
from towline.protocol.jobs import Stored
from towline.protocol.orders import CutFailed, CutStored, Exited, Started, TakeCut


def is_exit_or_cut(number):
    return lambda report: isinstance(report, Exited) or report.cut == number


async def run_with_moves(tmp_path, inputs, *argv, ranks=2, **options):
    """Returns stdout, the working directory and the number of moves. Those make `moved1`, `moved2` and so on."""
    async with Rig(tmp_path) as rig:
        nodes = await rig.add_nodes("a", "a")
        spec = await rig.spec(ranks, *argv, inputs=inputs, **options)
        resume, moves = None, 0
        while True:
            run = rig.launch(spec, nodes[moves % 2 :], resume)
            await run.report(Started)
            await asyncio.sleep(0.1)
            for cut in itertools.count(1):
                run.nodes[0].order(TakeCut(incarnation=run.incarnation, cut=cut))
                report = await run.report(CutStored | CutFailed | Exited, is_exit_or_cut(cut))
                if not isinstance(report, CutFailed):
                    break
                assert not report.lasting, report
                await asyncio.sleep(0.1)
            if isinstance(report, Exited):
                assert report.failure is None
                return await rig.printed(report), await rig.fetch(report), moves
            await run.stop()
            resume, moves = Stored(root=report.root, sites=report.sites), moves + 1
            (tmp_path / f"moved{moves}").touch()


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
until [ -e "$1" ]; do sleep 0.05; done
echo post $(cat namelist)
"""


async def test_a_shell_script_prepares_runs_and_post_processes(tmp_path):
    (inputs := tmp_path / "inputs").mkdir()
    subprocess.run(["mpicc.mpich", "-o", inputs / "ring", PROGRAMS / "ring.c"], check=True)
    (inputs / "run.sh").write_text(SHELL)
    (inputs / "run.sh").chmod(0o755)
    printed, work, moves = await run_with_moves(tmp_path, inputs, "./run.sh", str(tmp_path / "moved2"))
    expected = [f"prepare\nmodel: {rank} of 2 has {1 - rank}\npost 1 2 3\n" for rank in range(2)]
    assert printed == "".join(expected)
    assert [(work / f"log.{rank}").read_text() for rank in range(2)] == expected
    assert moves >= 2


PYTHON = """
import os, subprocess, sys, time
import psutil
def pause(naps, move):
    for _ in range(naps): time.sleep(0.05)
    while not os.path.exists(f"{sys.argv[1]}/moved{move}"): time.sleep(0.05)
pause(20, 1)
from mpi4py import MPI
pause(10, 2)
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
    printed, _, moves = await run_with_moves(tmp_path, inputs, sys.executable, "main.py", str(tmp_path))
    assert printed == "2 42 child\n" * 2
    assert moves >= 2


LIMITS = """#!/bin/bash
set -e
ulimit -c unlimited
ulimit -n 512
sleep 0.3
sh -c 'ulimit -c; ulimit -Hn; grep -c "^Max core file size  *0 " /proc/self/limits'
(ulimit -v 200000; cat /dev/null; ulimit -v)
./ring
"""


async def test_a_script_has_the_limits_that_it_sets(tmp_path):
    (inputs := tmp_path / "inputs").mkdir()
    subprocess.run(["mpicc.mpich", "-o", inputs / "ring", PROGRAMS / "ring.c"], check=True)
    (inputs / "run.sh").write_text(LIMITS)
    (inputs / "run.sh").chmod(0o755)
    printed, _, _ = await run_with_moves(tmp_path, inputs, "./run.sh")
    assert printed == "".join(f"unlimited\n512\n1\n200000\n{rank} of 2 has {1 - rank}\n" for rank in range(2))


async def test_a_step_in_the_background_is_waited_for_though_its_output_is_redirected(tmp_path):
    script = "exec >/dev/null 2>&1; (sleep 1; echo a > a$PMI_RANK) & setsid sh -c 'sleep 2; echo b > b$PMI_RANK' &"
    async with Rig(tmp_path) as rig:
        spec = await rig.spec(2, "sh", "-c", script, after="cat a0 a1 b0 b1")
        exited = await rig.launch(spec, await rig.add_nodes("a", "a")).report(Exited)
        assert await rig.printed(exited) == "a\na\nb\nb\n" and not exited.killed


async def test_nodes_give_out_different_ids_and_a_helper_of_the_before_step_moves(tmp_path):
    """The nodes of a test share the host's ids, so it looks at the part that tells them apart."""
    show = "sh -c 'ionice -p $$ >/dev/null && echo $(($$ >> 22))'"
    before = f"(until [ -e {tmp_path}/go ]; do sleep 0.05; done; echo > helped) >/dev/null 2>&1 &"
    script = f"{show}; touch {tmp_path}/ready$PMI_RANK; until [ -e helped ]; do sleep 0.05; done; {show}"
    async with Rig(tmp_path / "rig") as rig:
        nodes = await rig.add_nodes("a", "a")
        spec = await rig.spec(2, "sh", "-c", script, before=before, env={"TOWLINE_WRITABLE": str(tmp_path)})
        run = rig.launch(spec, nodes)
        while len(list(tmp_path.glob("ready*"))) < 2:
            await asyncio.sleep(0.05)
        checkpoint = await run.cut()
        await run.stop()
        (tmp_path / "go").touch()
        printed = await rig.printed(await rig.launch(spec, nodes, checkpoint).report(Exited))
    assert len(set(printed.split())) == 4


async def test_the_ranks_wait_for_what_holds_the_before_steps_output_but_not_for_ever(tmp_path):
    async with Rig(tmp_path / "rig") as rig:
        nodes = await rig.add_nodes("a")
        spec = await rig.spec(1, "cat", "grid", before="(sleep 1; echo made > grid) &")
        assert await rig.printed(await rig.launch(spec, nodes).report(Exited)) == "made\n"
    async with Rig(tmp_path / "other", timing=Timing(lease_s=4, patience_s=2)) as rig:
        nodes = await rig.add_nodes("a")
        exited = await rig.launch(await rig.spec(1, "true", before="sleep 9999 &"), nodes).report(Exited)
        assert "If it is to run beside them, redirect both its outputs" in repr(exited)


WORKERS = """
import os, subprocess, sys, time
data = bytearray(b"x") * (150 << 20)
for _ in range(3):
    if os.fork() == 0:
        if sys.argv[1] == "write":
            data[::4096] = bytes(len(data) // 4096)
        time.sleep(60 if sys.argv[1] == "write" else 2)
        os._exit(0)
for _ in range(3):
    os.wait()
"""


async def test_pages_that_processes_share_count_once_towards_the_limit(tmp_path):
    async with Rig(tmp_path) as rig:
        nodes, failures = await rig.add_nodes("a"), []
        for use in ("read", "write"):
            spec = await rig.spec(1, sys.executable, "-c", WORKERS, use, memory_per_rank_bytes=250 << 20)
            run = rig.launch(spec, nodes)
            failures.append((await run.report(Exited)).failure)
            await run.stop()
    assert failures[0] is None and "ran out of memory" in failures[1]


SHARED_FIELD = """
import mmap, os, sys, time
field = mmap.mmap(-1, int(sys.argv[1]) << 20)
children = [os.fork() for _ in range(2)]
field[::4096] = bytes(len(field) // 4096)
time.sleep(int(sys.argv[2]))
"""


async def test_shared_memory_counts_towards_the_limit_once(tmp_path):
    async with Rig(tmp_path) as rig:
        nodes, failures = await rig.add_nodes("a"), []
        for size_mb, life_s in (("100", "3"), ("300", "60")):
            spec = await rig.spec(1, sys.executable, "-c", SHARED_FIELD, size_mb, life_s)
            spec.memory_per_rank_bytes = 250 << 20
            failures.append((await (run := rig.launch(spec, nodes)).report(Exited)).failure)
            await run.stop()
    assert failures[0] is None and "ran out of memory" in failures[1]


async def test_opening_the_jobs_input_by_name_goes_on_where_it_was(tmp_path):
    (inputs := tmp_path / "inputs").mkdir()
    (inputs / "in").write_text("1\n2\n3\n4\n")
    script = "read a; sleep 0.3; read b </dev/stdin; { read c; cat /dev/stdin; } <in; cat /dev/fd/0; echo $a$b$c"
    printed, _, _ = await run_with_moves(
        tmp_path, inputs, "bash", "-c", f"[ $PMI_RANK = 1 ] || {{ {script}; }}", stdin="in"
    )
    assert printed.split() == ["1", "2", "3", "4", "3", "4", "121"]


OWN_IDS = """
import ctypes, fcntl, os, socket, struct
libc, pid = ctypes.CDLL(None), os.getpid()
fcntl.lockf(file := open(f"lock.{pid}", "w"), fcntl.LOCK_EX)
if (child := libc.syscall(57)) == 0:
    os._exit(struct.unpack("hhqqi", fcntl.fcntl(file, fcntl.F_GETLK, struct.pack("hhqqi", 1, 0, 0, 0, 0)))[4] != pid)
peer = struct.unpack("3i", socket.socketpair()[0].getsockopt(socket.SOL_SOCKET, socket.SO_PEERCRED, 12))[0]
print(pid < 10**7, os.waitpid(child, 0) == (child, 0), peer == pid, os.path.exists("/proc/1"))
"""


async def test_ids_beyond_the_first_node_are_short_and_hold_in_rare_calls(tmp_path):
    async with Rig(tmp_path) as rig:
        run = rig.launch(await rig.spec(4, sys.executable, "-c", OWN_IDS), await rig.add_nodes(*"aaaa"))
        assert await rig.printed(await run.report(Exited)) == "True True True True\n" * 4


MONITOR = """
import os, psutil, subprocess, sys, time
def watch():
    child = psutil.Process(subprocess.Popen(["sleep", "600"]).pid)
    assert abs(float(open("/proc/uptime").read().split()[0]) - time.clock_gettime(time.CLOCK_BOOTTIME)) < 60
    return child
children = []
for _ in range(4):
    children.append(watch())
    time.sleep(0.3)
while not os.path.exists(sys.argv[1]):
    time.sleep(0.05)
print([child.is_running() for child in children])
for child in children:
    child.kill()
"""


async def test_a_monitor_knows_its_children_again_after_moves(tmp_path):
    (inputs := tmp_path / "inputs").mkdir()
    printed, _, moves = await run_with_moves(tmp_path, inputs, sys.executable, "-c", MONITOR, str(tmp_path / "moved1"))
    assert printed == "[True, True, True, True]\n" * 2 and moves


@pytest.mark.skipif(not can_notify(), reason="needs Linux 5.8")
@pytest.mark.parametrize("moved", [False, True])
async def test_inline_calls_and_ptrace_find_processes_by_the_ids_that_the_job_knows(tmp_path, moved):
    program = build("raw_ids.c", tmp_path)
    async with Rig(tmp_path / "rig") as rig:
        nodes, spec = (
            await rig.add_nodes("a", "a"),
            await rig.spec(2, str(program), str(tmp_path / "gate"), allows_raw_calls=True),
        )
        await (run := rig.launch(spec, nodes)).report(Started)
        if moved:
            checkpoint = await run.cut()
            await run.stop()
            run = rig.launch(spec, nodes[::-1], checkpoint)
        (tmp_path / "gate").touch()
        assert await rig.printed(await run.report(Exited)) == "1 1 1 1 1 1 1\n" * 2


@pytest.mark.skipif(not can_notify(), reason="needs Linux 5.8")
async def test_an_inline_call_whose_id_cannot_be_changed_fails_the_job(tmp_path):
    program = build("raw_ids.c", tmp_path)
    async with Rig(tmp_path / "rig") as rig:
        spec = await rig.spec(2, str(program), str(tmp_path), "traced", allows_raw_calls=True)
        failure = (await rig.launch(spec, await rig.add_nodes("a", "a")).report(Exited)).failure
    assert "named the process" in failure and "Use the C library's function" in failure


async def output_after_move(tmp_path, *argv):
    """The program gets a folder. It makes `begun` there when it is ready, and finds `moved` after the move."""
    (gate := tmp_path / "gate").mkdir()
    async with Rig(tmp_path / "rig") as rig:
        nodes = await rig.add_nodes("a")
        spec = await rig.spec(1, *map(str, argv), str(gate), env={"TOWLINE_WRITABLE": str(gate)})
        await (run := rig.launch(spec, nodes)).report(Started)
        await asyncio.to_thread(wait_until, (gate / "begun").exists)
        checkpoint = await run.cut()
        await run.stop()
        (gate / "moved").touch()
        return await rig.printed(await rig.launch(spec, nodes, checkpoint).report(Exited))


TIMES = """
import os, sys, time
def ticks(): return sum(map(int, open("/proc/self/stat").read().split()[13:15]))
while (before := ticks()) < 100: pass
os.mkdir(sys.argv[1] + "/begun")
while "moved" not in os.listdir(sys.argv[1]): time.sleep(0.01)
print(before <= ticks() <= sum(os.times()[:2]) * 100 + 4)
"""


async def test_processor_times_in_proc_go_on(tmp_path):
    assert await output_after_move(tmp_path, sys.executable, "-c", TIMES) == "True\n"


async def test_a_process_that_exits_after_a_move_frees_its_robust_mutex(tmp_path):
    assert await output_after_move(tmp_path, build("shared_mutex.c", tmp_path)) == "1\n"


async def uses_itself_after(tmp_path, command, how):
    (inputs := tmp_path / "inputs").mkdir()
    build("runs_itself.c", inputs, "-DVERSION=2", "-Wl,--build-id=none").rename(inputs / "new")
    build("runs_itself.c", inputs, "-DVERSION=1", "-Wl,--build-id=none").rename(inputs / "old")
    script = f"[ $PMI_RANK = 1 ] || ./old 'sleep 0.3; {command}' {how} 2>&1"
    return (await run_with_moves(tmp_path, inputs, "sh", "-c", script))[0]


@pytest.mark.parametrize("how", ["run", "read"])
async def test_a_program_finds_itself_after_a_move(tmp_path, how):
    assert await uses_itself_after(tmp_path, "cp old copy; chmod 700 old", how) == "version 1\n"


@pytest.mark.parametrize("how", ["run", "read"])
@pytest.mark.parametrize("command", ["mv new old", "rm old", "rm old; cp new old", "cp old copy; mv copy old"])
async def test_a_program_that_runs_or_reads_itself_never_gets_another(tmp_path, command, how):
    printed = await uses_itself_after(tmp_path, command, how)
    assert "after its file was replaced or removed. Leave" in printed and "version" not in printed


@pytest.mark.parametrize("command", ["chmod 700 model", "mv new model", "mv model old; cp new model"])
async def test_another_process_never_gets_the_file_that_has_replaced_a_program(tmp_path, command):
    (inputs := tmp_path / "inputs").mkdir()
    shutil.copy("/bin/sleep", inputs / "model"), shutil.copy("/bin/true", inputs / "new")
    script = f"""[ $PMI_RANK = 1 ] && exit
./model 1000 &
until readlink /proc/$!/exe | grep -q model && grep -q board /proc/$!/maps; do sleep 0.1; done
ln -s /proc/$!/exe link; {command}; sleep 0.3
for name in /proc/$!/exe link; do cmp -s $name /bin/sleep; echo $?; done 2>said
kill $!"""
    printed, directory, _ = await run_with_moves(tmp_path, inputs, "bash", "-c", script)
    is_replaced = "mv" in command
    assert len(statuses := printed.split()) == 2 and set(statuses) <= ({"0", "2"} if is_replaced else {"0"})
    assert (directory / "said").read_text().count("after its file was replaced") == statuses.count("2")


async def test_a_folder_outside_that_has_been_read_to_its_end_stays_so_after_moves(tmp_path):
    (inputs := tmp_path / "inputs").mkdir(), (folder := tmp_path / "data").mkdir()
    (gates := tmp_path / "gates").mkdir(), (folder / "a").touch(), (folder / "b").touch()
    program = f"""if 1:
        import ctypes, os, time
        libc = ctypes.CDLL(None)
        libc.opendir.restype = libc.readdir.restype = ctypes.c_void_p
        listing = ctypes.c_void_p(libc.opendir({bytes(folder)}))
        count = lambda: len(list(iter(lambda: libc.readdir(listing), None)))
        first = count()
        open("{gates}/listed", "w").close()
        while not os.path.exists("{tmp_path}/stop"):
            time.sleep(0.05)
        print(first, count())
    """
    async with Rig(tmp_path) as rig:
        spec = await rig.spec(1, sys.executable, "-c", program, inputs=inputs, env={"TOWLINE_WRITABLE": str(gates)})
        run = rig.launch(spec, nodes := await rig.add_nodes("a"))
        await asyncio.to_thread(wait_until, (gates / "listed").exists)
        for _ in range(2):
            checkpoint = await run.cut()
            await run.stop()
            await (run := rig.launch(spec, nodes, checkpoint)).report(Started)
        (tmp_path / "stop").touch()
        assert await rig.printed(await run.report(Exited)) == "4 0\n"
