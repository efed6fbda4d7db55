"""Starting and ending ranks, and shielding them from the queue."""

import asyncio
import os
import signal
import subprocess
import sys

import psutil
import pytest

from tests.image.node import build
from towline.pilot.image.restore import read_nodes
from towline.pilot.process import pids

QUEUE_SIGNALS = (signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT, signal.SIGUSR1, signal.SIGUSR2)
WAIT = "until [ -e go ]; do sleep 0.02; done"


def processes_of(job):
    rank_parent = psutil.Process(job.processes.pids()[0]).parent()
    return [rank_parent, *rank_parent.children(recursive=True)]


def signal_everything(job):
    for process in processes_of(job):
        for number in QUEUE_SIGNALS:
            try:
                process.send_signal(number)
            except psutil.NoSuchProcess:
                break


CATCHER = """
import os, signal, subprocess, threading, time
seen = []
for number in (signal.SIGTERM, signal.SIGUSR1):
    signal.signal(number, lambda number, frame: seen.append(signal.Signals(number).name))
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR2])
print("ready", flush=True)
while not os.path.exists("go"):
    time.sleep(0.01)
print(seen, signal.sigpending())
signal.raise_signal(signal.SIGTERM)
os.kill(os.getpid(), signal.SIGUSR1)
subprocess.run(["kill", "-TERM", str(os.getpid())])
signal.pthread_kill(threading.get_ident(), signal.SIGUSR2)
child = subprocess.Popen(["sleep", "100"])
child.terminate()
print(seen, signal.sigwait([signal.SIGUSR2]).name, child.wait())
"""


async def test_outside_signals_never_arrive_but_the_programs_own_do(job):
    await job.start(sys.executable, "-c", CATCHER)
    signal_everything(job)
    await job.until_printed("ready")
    signal_everything(job)
    await job.processes.park()
    signal_everything(job)
    job.processes.release()
    await job.move()
    signal_everything(job)
    job.go_on()
    assert await job.output() == "ready\n[] set()\n['SIGTERM', 'SIGUSR1', 'SIGTERM'] SIGUSR2 -15\n"


async def test_short_lived_children_are_shielded_from_their_first_instruction(job):
    await job.start("sh", "-ec", "echo ready; until [ -e go ]; do /bin/true; done")
    await job.until_printed("ready")
    for _ in range(50):
        signal_everything(job)
    job.go_on()
    assert await job.output() == "ready\n"


@pytest.mark.parametrize(("script", "status"), [("exit 3", 3), ("kill $$", -15), ("kill -SEGV $$", -11)])
async def test_exit_status(job, script, status):
    await job.start("sh", "-c", f"ulimit -c 0; {WAIT}; {script}")
    await job.move()
    job.go_on()
    await job.output(status=status)


async def test_missing_interpreter_is_an_error_of_spawn(job):
    (job.inputs / "run").write_text("#!/no/such/shell\n")
    (job.inputs / "run").chmod(0o755)
    with pytest.raises(FileNotFoundError):
        await job.start("run")


async def test_nothing_is_inherited(job, monkeypatch):
    monkeypatch.setenv("SECRET", "hunter2")
    with open(__file__) as stray:
        os.set_inheritable(stray.fileno(), True)
        await job.start("sh", "-c", "ls /proc/$$/fd; env")
        output = await job.output()
    assert [int(line) for line in output.split() if line.isdigit()] == [0, 1, 1023, 2]
    assert "hunter2" not in output


async def test_close_kills_what_has_left_the_session(job):
    await job.start("sh", "-c", "(setsid sleep 100 &); sleep 100 & echo ready; wait")
    await job.until_printed("ready")
    everyone = processes_of(job)
    assert len(everyone) >= 4
    await job.close()
    assert not any(process.is_running() for process in everyone)


PROXY = """
import asyncio, pathlib, sys
from tests.image.node import Job
async def main():
    job = Job(pathlib.Path(sys.argv[1]))
    await job.start("sh", "-c", "(setsid sleep 100 &); sleep 100 & echo ready; wait")
    await job.until_printed("ready")
    await job.processes.park()
    print(job.run_dir, flush=True)
    await asyncio.sleep(100)
asyncio.run(main())
"""


def test_ranks_die_with_a_killed_proxy(tmp_path, pytestconfig):
    with subprocess.Popen([sys.executable, "-c", PROXY, tmp_path], stdout=-1, cwd=pytestconfig.rootpath) as proxy:
        run_dir = proxy.stdout.readline().strip()
        _rank_parent, *ranks = psutil.Process(proxy.pid).children(recursive=True)
        proxy.kill()
    subprocess.run(["rm", "-r", run_dir], check=True)
    assert len(ranks) == 3
    assert psutil.wait_procs(ranks, timeout=30)[1] == []


async def test_a_killed_rank_parent_breaks_the_incarnation_off(job):
    await job.start("sleep", "100")
    processes_of(job)[0].kill()
    await job.output(status=-9)
    assert job.broken


async def test_a_rank_ends_only_when_what_it_left_behind_has_printed(job):
    await job.start("sh", "-c", f"({WAIT}; echo late) & sleep 100 >/dev/null 2>&1 & echo early")
    await job.until_printed("early")
    await asyncio.sleep(0.1)
    await job.move()
    await job.move()
    assert 0 in job.processes.pids()
    job.go_on()
    assert await job.output() == "early\nlate\n"


async def test_a_rank_outlasts_a_step_that_keeps_moving_its_output(job):
    step = """
import os, time
hidden = os.dup(1); os.close(1); os.close(2)
until = time.time() + 1
while time.time() < until: moved = os.dup(hidden); os.close(hidden); hidden = moved
os.write(hidden, b'done')"""
    await job.start("sh", "-c", '"$0" -c "$1" &', sys.executable, step)
    assert await job.output() == "done"


def test_jobs_begin_with_different_ids_and_their_nodes_share_none():
    jobs = [[pids.Window.of(node, 9, 1000) for node in range(1, 9)] for _ in range(20)]
    assert len({windows[0].first for windows in jobs}) > 10
    for windows in jobs:
        limits = [*(each.first for each in windows[1:]), 10**7]
        assert all(each.first + each.size <= limit for each, limit in zip(windows, limits, strict=True))


def test_no_node_is_given_ids_that_a_live_process_or_another_node_has():
    given, held = [pids.first_generation(node) for node in range(100)], set(range(102))
    assert set(given) == held - {1, 2}  # the windows lie in those
    for _ in range(600):
        taken = held | set(given)
        given = [pids.next_generation(node, given[-1], taken) for node in range(100)]
        assert len(set(given) - taken - {0}) == 100 and max(given) << 22 < 1 << 31


THREAD_AFTER_MOVE = """
import os, threading, time
print("ready", flush=True)
while not os.path.exists("go"): time.sleep(0.01)
(thread := threading.Thread(target=time.sleep, args=[600])).start()
print(thread.native_id >> 22, "started", flush=True)
"""


async def test_ids_of_ended_processes_are_given_out_before_two_nodes_share_any(job):
    async def saved():
        return await read_nodes(job.store, [(await job.cut()).manifest])

    await job.start(sys.executable, "-c", THREAD_AFTER_MOVE)
    await job.until_printed("ready")
    await job.move()
    before = await saved()
    job.go_on()
    await job.until_printed("started")
    generation = int(job.printed[0].split()[1])
    assert before.generations_held - before.generations_alive == {generation}
    assert generation in (await saved()).generations_alive
    held, alive = set(range(502)), {0, 1, 2}
    assert len({pids.next_generation(node, 501, held, held - alive) for node in range(500)} - alive) == 500


async def test_a_signal_that_is_pending_twice_comes_once(job):
    await job.start(build("counts_signals.c", job.inputs).name)
    assert await job.output() == "1 1 3 4\n"
