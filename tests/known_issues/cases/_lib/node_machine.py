"""One machine with a fresh home, for a case. It offers the calls of `small_lab.Case`."""

import contextlib
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "_lib"))
from small_lab import CONTROL, Case, case, give_up, has_ended, run, status, story  # noqa: F401


class Machine(Case):
    def __init__(self, top):
        self.top, self.home = top, top / "home"


@contextlib.contextmanager
def machine():
    one = Machine(Path(tempfile.mkdtemp()))
    (one.top / "in").mkdir()
    try:
        yield one
    finally:
        with contextlib.suppress(Exception):
            one.tl("down")
        shutil.rmtree(one.top, ignore_errors=True)


def bring(one, folder, *names):
    for name in names:
        shutil.copy(Path(folder).resolve().parent / name, one.top / "in")


def build(one, *words):
    if subprocess.run(words, cwd=one.top / "in").returncode:
        give_up("the program could not be built")


def finish(one, job, limit_s=150):
    """Returns the job's status and the lines that it has printed."""
    one.until(lambda: has_ended(one, job), limit_s)
    end, lines = status(one, job), one.tl("logs", job)[1].splitlines()
    print(f"job {job} is {end['state']}: {end['reason']}", *lines, sep="\n")
    return end, lines
