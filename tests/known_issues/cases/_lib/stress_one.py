"""A deployment on this machine, with a bystander: a job and a user that a large input must not disturb."""

import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"


def give_up(why):
    print("could not be set up:", why)
    sys.exit(2)


class Machine:
    def __init__(self, top):
        self.top, self.home, self.inputs = top, top / "home", top / "in"
        self.env = dict(
            os.environ,
            TOWLINE_HOME=str(self.home),
            XDG_STATE_HOME=str(top / "state"),
            XDG_CACHE_HOME=str(top / "cache"),
        )
        self.inputs.mkdir(), (top / "other").mkdir()

    def tl(self, *words, cwd=None, timeout=60):
        try:
            done = subprocess.run(
                ["towline", *map(str, words)],
                cwd=cwd or self.inputs,
                env=self.env,
                stdin=subprocess.DEVNULL,
                capture_output=True,
                text=True,
                timeout=timeout,
            )
        except subprocess.TimeoutExpired:
            return 124, "", f"no answer in {timeout} s"
        return done.returncode, done.stdout.strip(), done.stderr.strip()

    def submit(self, *words, **more):
        code, out, err = self.tl("submit", "--json", *words, **more)
        return give_up(f"a submission was refused: {err}") if code else json.loads(out)["jobs"]

    def script(self, name, text):
        (self.inputs / name).write_text(text)
        (self.inputs / name).chmod(0o755)

    def state(self, job, timeout=60):
        _code, out, _ = self.tl("status", job, "--json", timeout=timeout)
        return json.loads(out)["state"] if out else None

    def processes(self):
        """This deployment's own, by id, with their command lines and resident MiB."""
        found = {}
        for entry in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if str(self.home) in (line := (entry / "cmdline").read_text().replace("\0", " ")):
                    found[int(entry.name)] = line, int((entry / "statm").read_text().split()[1]) >> 8
        return found

    def coordinator_mib(self):
        return max((mib for line, mib in self.processes().values() if "towline.coordinator" in line), default=0)

    def longest_silence(self, until, limit_s, give_up_after_s=45):
        """Asks about the bystander's job until `until()` holds. Returns the longest wait for an answer."""
        end, answered, longest, is_last = time.monotonic() + limit_s, time.monotonic(), 0.0, False
        while time.monotonic() < end and longest < give_up_after_s:
            state = self.state(self.bystander, timeout=15)
            longest = max(longest, time.monotonic() - answered)
            if state:
                answered = time.monotonic()
                if is_last:
                    break
                is_last = until()
            if self.coordinator_mib() > 4000:
                break
        return longest


@contextlib.contextmanager
def machine(cores=4):
    allowed = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, random.sample(allowed, min(cores, len(allowed))))
    one = Machine(Path(tempfile.mkdtemp()).resolve())
    try:
        (one.bystander,) = one.submit(
            "-n", 1, "--", "sh", "-c", "while :; do date +%s >> ticks; sleep 0.5; done", cwd=one.top / "other"
        )
        while one.state(one.bystander) in ("queued", "starting"):
            time.sleep(0.2)
        yield one
    finally:
        one.tl("down", timeout=15)
        for _ in range(2):
            for pid in sorted(one.processes()):
                with contextlib.suppress(OSError):
                    os.kill(pid, signal.SIGKILL)
        shutil.rmtree(one.top, ignore_errors=True)


def run(main):
    try:
        is_right = main()
    except Exception:
        import traceback

        traceback.print_exc()
        sys.exit(2)
    sys.exit(0 if is_right else 1)
