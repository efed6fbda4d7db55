"""A file's lock may be held by another job that works, so a wait for it is not taken for endless."""

import fcntl
import subprocess
import sys
from pathlib import Path

import pytest

from tests.support.lab import wait_until
from towline.pilot.node.watch.thread_waits import waits_without_limit


@pytest.mark.parametrize(("function", "call"), [("flock", "73 0x0 0x2 "), ("lockf", "72 0x0 0x7 ")])
def test_a_wait_for_a_strangers_lock_is_not_endless(tmp_path, function, call):
    with open(tmp_path / "lock", "w") as held, open(tmp_path / "lock", "w") as wanted:
        getattr(fcntl, function)(held, fcntl.LOCK_EX)
        script = f"import fcntl; fcntl.{function}(0, fcntl.LOCK_EX)"
        with subprocess.Popen([sys.executable, "-c", script], stdin=wanted) as waiter, held:
            wait_until(lambda: Path(f"/proc/{waiter.pid}/syscall").read_text().startswith(call))
            assert not waits_without_limit(waiter.pid, waiter.pid)
