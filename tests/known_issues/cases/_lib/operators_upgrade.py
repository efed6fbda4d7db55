"""One machine that runs `deaa6be6` first, and is then upgraded by hand as docs/operations.md says.

PREVIOUS may name that release's `towline`. Otherwise it is built from the history of the checkout that `towline` is
installed from, or of REPOSITORY.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import sys
import sysconfig
import tempfile
import time
import traceback
from pathlib import Path

CONTROL = os.environ.get("CONTROL") == "1"
# Prints its ranks, and how many of them share rank 0's node.
NODE_PROGRAM = r"""
#include <mpi.h>
#include <stdio.h>
int main(int argc, char **argv) {
    int rank, ranks, near;
    MPI_Comm node;
    MPI_Init(&argc, &argv);
    MPI_Comm_rank(MPI_COMM_WORLD, &rank);
    MPI_Comm_size(MPI_COMM_WORLD, &ranks);
    MPI_Comm_split_type(MPI_COMM_WORLD, MPI_COMM_TYPE_SHARED, 0, MPI_INFO_NULL, &node);
    MPI_Comm_size(node, &near);
    if (!rank) printf("ranks=%d near=%d\n", ranks, near);
    return MPI_Finalize();
}
"""


class NotSetUp(Exception):
    pass


def previous_release(top):
    if os.environ.get("PREVIOUS"):
        return os.environ["PREVIOUS"]
    import towline

    (folder := top / "previous").mkdir()
    repository = os.environ.get("REPOSITORY") or Path(towline.__file__).parents[2]
    build = f"git -C '{repository}' archive deaa6be6 | tar -x && make -s -j4 -C native && '{sys.executable}' -m venv --without-pip venv"
    if subprocess.run(build, shell=True, cwd=folder, stdout=subprocess.DEVNULL).returncode:
        raise NotSetUp("deaa6be6 cannot be built")
    (next(folder.glob("venv/lib/*/site-packages")) / "paths.pth").write_text(
        f"{folder}/src\n{sysconfig.get_path('purelib')}\n"
    )
    (folder / "towline").write_text(f'#!/bin/sh\nexec {folder}/venv/bin/python -m towline "$@"\n')
    (folder / "towline").chmod(0o755)
    return str(folder / "towline")


class Machine:
    def __init__(self):
        self.top = Path(tempfile.mkdtemp())
        self.home, self.work, self.command = self.top / "home", self.top / "work", "towline"
        self.work.mkdir()

    def tl(self, *words, must=False, show=False, timeout=120):
        done = subprocess.run(
            [self.command, *map(str, words)],
            env=dict(os.environ, TOWLINE_HOME=str(self.home)),
            cwd=self.work,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        if show:
            print(
                "$ towline",
                *words,
                f"-> {done.returncode}\n" + (done.stdout + done.stderr).rstrip()[-1500:],
                flush=True,
            )
        if must and done.returncode:
            raise NotSetUp(f"towline {words}: {(done.stdout + done.stderr)[-1000:]}")
        return done

    def start(self, is_old=True):
        """With one node of four cores."""
        self.command = previous_release(self.top) if is_old else "towline"
        self.tl("init", must=True)
        file = self.home / "deployment.toml"
        file.write_text(re.sub(r"(?m)^slots_per_node.*", "slots_per_node = 4", file.read_text()))
        self.tl("up", must=True)

    def restart(self, upgrades=True):
        if ids := [
            job["id"]
            for job in json.loads(self.tl("status", "--json").stdout)
            if job["state"] in ("queued", "starting", "running")
        ]:
            self.tl("hold", *ids, must=True)
        self.tl("down", must=True)
        self.command = "towline" if upgrades else self.command
        self.tl("up", must=True)
        self.tl("release", "--all")

    def write(self, name, text):
        (self.work / name).write_text(text)
        (self.work / name).chmod(0o755)
        return name

    def build_node_program(self):
        (self.top / "node.c").write_text(NODE_PROGRAM)
        subprocess.run(["mpicc.mpich", self.top / "node.c", "-o", self.work / "node"], check=True)

    def submit(self, *words):
        return json.loads(self.tl("submit", "--json", *words, must=True).stdout)["jobs"][0]

    def job(self, job):
        return json.loads(self.tl("status", job, "--json", must=True).stdout)

    def until(self, test, limit_s, what):
        end = time.monotonic() + limit_s
        while not (result := test()):
            if time.monotonic() > end:
                raise NotSetUp(f"{what} did not come about")
            time.sleep(0.3)
        return result

    def end_of(self, job):
        self.until(lambda: self.job(job)["state"] in ("completed", "failed", "cancelled"), 90, f"the end of job {job}")
        status, output = self.job(job), self.tl("logs", job).stdout.strip()
        print(f"job {job} is {status['state']}, and printed {output!r}.", status["reason"] or "", flush=True)
        return status["state"], output


def run(main):
    """`main` returns whether Towline did right."""
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    machine, code = Machine(), 2
    try:
        code = 0 if main(machine) else 1
    except NotSetUp as error:
        print("could not be set up:", error)
    except Exception:
        traceback.print_exc()
    finally:
        machine.tl("down")
        subprocess.run(["chmod", "-R", "u+rwX", machine.top])
        shutil.rmtree(machine.top, ignore_errors=True)
    print({0: "Towline did right", 1: "the bug shows", 2: "no verdict"}[code])
    sys.exit(code)
