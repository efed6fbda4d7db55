"""A daemon that lacks threads, descriptors or memory for a while goes on or is started again."""

import asyncio
import resource
import subprocess
import sys
import threading
from pathlib import Path

import pytest

from tests.support.command import towline  # noqa: F401
from tests.support.lab import wait_until
from towline.embedded import describe_local
from towline.host import supervisor
from towline.host.home import Home
from towline.host.threads import ThreadPool

FEW_THREADS = """
import itertools, threading
real, tries = threading.Thread.start, itertools.count(1)
def start(thread):
    if next(tries) % 3:
        print("refused a thread", file=sys.stderr, flush=True)
        raise RuntimeError("can't start new thread")
    real(thread)
threading.Thread.start = start
"""
NO_MEMORY_ONCE = """
import os
from towline.coordinator.control.mirror import Mirror
real = Mirror.update
async def update(*args):
    if os.path.exists(flag):
        os.unlink(flag)
        raise MemoryError
    await real(*args)
Mirror.update = update
"""
FAILING_DAEMON = """
import asyncio, threading
from towline.host.daemon import run_daemon
from towline.host.tasks import Tasks, watched
def fail(): raise ValueError("the cause")
async def work(): fail()
async def serve(*_):
    loop = asyncio.get_running_loop()
    threading.Thread(target=threading.Event().wait).start()
    kept = {}
    await asyncio.Future()
run_daemon(serve)
"""


def inject(towline, tmp_path, modules, code):  # noqa: F811
    """Has each daemon of these modules run `code` first."""
    (tmp_path / "injected").mkdir()
    text = f"import sys\nif set(sys.orig_argv) & {set(modules)}:\n    exec({code!r}, globals())\n"
    (tmp_path / "injected" / "sitecustomize.py").write_text(f"flag = {str(tmp_path / 'flag')!r}\n{text}")
    towline.env["PYTHONPATH"] = str(tmp_path / "injected")


def assert_works(towline):  # noqa: F811
    job = towline("submit", "-n", 1, "echo", "done").stdout.strip()
    towline("wait", job)
    assert towline("logs", job).stdout == "done\n"
    towline("remove", job)


def logs(towline, pattern):  # noqa: F811
    return "".join(path.read_text() for path in (towline.home / "logs").glob(pattern))


async def test_work_that_finds_no_thread_runs_once_when_there_is_one(monkeypatch):
    def refuse(_):
        raise RuntimeError("can't start new thread")

    with ThreadPool(4) as pool:
        all_began, loop = threading.Barrier(4), asyncio.get_running_loop()
        with monkeypatch.context() as shortage:
            shortage.setattr(threading.Thread, "start", refuse)
            work = [loop.run_in_executor(pool, all_began.wait, 60) for _ in range(4)]
        assert sorted(await asyncio.gather(*work)) == [0, 1, 2, 3]


@pytest.mark.parametrize(
    "start",
    [
        "watched(asyncio.create_task(work()))",
        "Tasks().start(work())",
        "threading.Thread(target=fail).start()",
        "loop.call_soon(fail)",
        "fail()",
    ],
)
def test_a_daemon_exits_when_any_part_of_it_fails(tmp_path, start):
    describe_local(tmp_path, ["a"])
    command = [sys.executable, "-c", FAILING_DAEMON.format(start), "--home", tmp_path, "--site", "a"]
    ended = subprocess.run(command, capture_output=True, text=True, timeout=100)
    assert ended.returncode == 1 and "the cause" in ended.stderr


def test_daemons_that_are_refused_most_threads_do_their_work(towline, tmp_path):  # noqa: F811
    inject(towline, tmp_path, ["towline.coordinator", "towline.store", "towline.site.agent"], FEW_THREADS)
    assert_works(towline)
    for log in (logs(towline, "coordinator-*"), logs(towline, "store-*")):
        assert "refused a thread" in log and "RuntimeError" not in log


def test_a_coordinator_whose_mirror_task_finds_no_memory_is_started_again(towline, tmp_path):  # noqa: F811
    inject(towline, tmp_path, ["towline.coordinator"], NO_MEMORY_ONCE)
    assert_works(towline)
    (tmp_path / "flag").touch()
    wait_until(lambda: logs(towline, "coordinator-*").count("MemoryError"))
    assert_works(towline)


def test_daemons_that_had_no_descriptors_for_a_while_do_their_work(towline):  # noqa: F811
    assert_works(towline)
    parent = supervisor.running_pid(Home(towline.home))
    children = map(int, Path(f"/proc/{parent}/task/{parent}/children").read_text().split())
    daemons = [pid for pid in children if b"--index" in Path(f"/proc/{pid}/cmdline").read_bytes()]
    limits = {pid: resource.prlimit(pid, resource.RLIMIT_NOFILE) for pid in daemons}
    for pid, (_, hard) in limits.items():
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, hard))
    with subprocess.Popen([towline.program, "status"], env=towline.env, stdout=subprocess.DEVNULL):
        wait_until(lambda: "Too many open files" in logs(towline, "coordinator-*"))
        for pid, limit in limits.items():
            if Path(f"/proc/{pid}").exists():
                resource.prlimit(pid, resource.RLIMIT_NOFILE, limit)
    assert_works(towline)
