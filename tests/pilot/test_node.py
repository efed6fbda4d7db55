"""The rules that need no running proxy: verdicts, cores and directories."""

import os
import signal
import subprocess
import sys

import pytest

from towline.pilot.directories import HeldDirectory, account_directory
from towline.pilot.node import cores
from towline.pilot.node.cores import CoreClaim
from towline.pilot.node.verdict import Ending, Loss, judge
from towline.protocol.base import Refusal
from towline.protocol.causes import NodeFault, NodeUnavailable


@pytest.mark.parametrize(
    ("status", "warned", "oom_killed", "expected"),
    [
        (3, False, False, 3),
        (3, False, True, 3),
        (3, True, False, NodeUnavailable),
        (-signal.SIGSEGV, False, False, 139),
        (-signal.SIGTERM, True, False, NodeUnavailable),
        (-signal.SIGKILL, False, False, NodeFault),
        (-signal.SIGKILL, False, True, 137),
        (-signal.SIGKILL, True, True, 137),
    ],
)
def test_whose_fault(status, warned, oom_killed, expected):
    verdict = judge(Ending("rank 1", 1, status), warned=warned, oom_killed=oom_killed, stderr="")
    assert (verdict.cause if isinstance(verdict, Loss) else verdict.exit_status) == expected
    assert ("out of memory" in repr(verdict)) == (expected == 137)


def test_an_abort_with_code_zero_is_a_failure():
    ending = Ending("rank 0", 0, 0, abort_code=0)
    assert not ending.clean
    assert judge(ending, warned=False, oom_killed=False, stderr="").exit_status == 1


def test_no_core_is_claimed_twice(tmp_path, monkeypatch):
    monkeypatch.setattr(cores, "MEMORY_PATH", tmp_path)
    count = len(os.sched_getaffinity(0))
    first, too_many, rest = CoreClaim(1, count), CoreClaim(count, count), CoreClaim(count - 1, count)
    assert too_many.cores == []
    assert sorted(first.cores + rest.cores) == sorted(os.sched_getaffinity(0))
    first.release()
    rest.release()
    again = CoreClaim(count, count)
    assert len(again.cores) == count
    again.release()


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="needs two cores")
@pytest.mark.parametrize("owns_host", [True, False])
def test_every_thread_is_bound_only_where_the_pilot_fills_the_host(tmp_path, monkeypatch, owns_host):
    monkeypatch.setattr(cores, "MEMORY_PATH", tmp_path)
    monkeypatch.setattr(cores, "_MAX_THREADS_PER_CORE", 1)
    allowed = os.sched_getaffinity(0)
    claim = CoreClaim(1, len(allowed) if owns_host else 1)
    script = "import sys, threading; threading.Thread(target=sys.stdin.read).start(); print(flush=True)"
    with subprocess.Popen([sys.executable, "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE) as rank:
        rank.stdout.readline()
        claim.bind(rank.pid, claim.cores)
        found = [os.sched_getaffinity(int(thread)) for thread in os.listdir(f"/proc/{rank.pid}/task")]
    assert found == [set(claim.cores) if owns_host else allowed] * 2
    claim.bind(rank.pid, claim.cores)  # it has exited
    claim.release()


def test_a_sweep_spares_the_living(tmp_path):
    living, sweeper = HeldDirectory(tmp_path), HeldDirectory(tmp_path)
    (dead := living.path.with_name(f"{living.path.name}-dead") / "read-only").mkdir(parents=True)
    (dead / "file").touch()
    dead.chmod(0o500)
    sweeper.sweep()
    assert set(account_directory(tmp_path).iterdir()) == {living.path, sweeper.path}


def test_a_sweep_on_a_shared_file_system_spares_what_other_nodes_hold(tmp_path):
    """Their locks cannot be seen from here."""
    sweeper = HeldDirectory(tmp_path)
    host, boot, mount, _ = sweeper.path.name.split("-")
    spared = {f"other-{boot}-{mount}-x", f"other-earlier-{mount}-x", f"{host}-{boot}-other-x"}
    for name in [*spared, f"{host}-earlier-{mount}-x"]:
        (sweeper.path.parent / name).mkdir()
    sweeper.sweep()
    assert {path.name for path in sweeper.path.parent.iterdir()} == spared | {sweeper.path.name}


def test_a_planted_directory_is_refused(tmp_path):
    (tmp_path / "elsewhere").mkdir()
    (tmp_path / f"towline-{os.getuid()}").symlink_to("elsewhere")
    with pytest.raises(Refusal, match="not a private directory"):
        HeldDirectory(tmp_path)
