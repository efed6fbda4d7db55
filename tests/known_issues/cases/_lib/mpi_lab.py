"""A small lab whose sites have a `network`, and what the cases about ranks do with it."""

import contextlib
import os
import shutil
import subprocess
from pathlib import Path

import small_lab
from small_lab import give_up, has_ended, status

LIB = Path(__file__).resolve().parent


@contextlib.contextmanager
def case(network="tcp", nodes_per_pilot=None, **shape):
    plain = small_lab.trace

    def trace(*names, **more):
        made = plain(*names, **more)
        for site in made["sites"]:
            site["network"] = network
            site["max_nodes_per_pilot"] = nodes_per_pilot or 1
        return made

    small_lab.trace = trace
    try:
        with small_lab.case(
            **{"names": ("east",), "slots": 1, "nodes": 2, "lease_s": 10.0, "patience_s": 30.0, **shape}
        ) as one:
            yield one
    finally:
        small_lab.trace = plain


def build(folder, source, *flags, name="model"):
    compiler = shutil.which("mpicc.mpich") or "mpicc"
    if subprocess.run([compiler, "-O1", "-g", "-w", f"-I{LIB}", source, "-o", Path(folder) / name, *flags]).returncode:
        give_up("the program does not build")


def stock(folder, ranks, *command, limit_s=60, **env):
    """What the program prints under its own mpiexec."""
    launcher = shutil.which("mpiexec.mpich") or "mpiexec"
    env = dict(os.environ, QUICK="1", UCX_TLS="self,sm", **env)
    done = subprocess.run(
        [launcher, "-n", str(ranks), *command], cwd=folder, env=env, capture_output=True, text=True, timeout=limit_s
    )
    if done.returncode:
        give_up(f"the program fails under mpiexec: {done.stderr[-300:]}")
    return done.stdout.strip()


def until_printed(one, job, word, limit_s=60):
    path = one.top / f"live.{job}"
    with open(path, "w") as live:
        env = dict(os.environ, TOWLINE_HOME=str(one.home))
        follower = subprocess.Popen(["towline", "logs", str(job), "-f", "--stderr"], env=env, stdout=live, stderr=live)
    try:
        one.until(lambda: word in path.read_text(), limit_s, f"the word {word}")
    finally:
        follower.kill(), follower.wait()


def move(one, job):
    if one.tl("hold", job)[0] or one.tl("release", job)[0]:
        give_up("the job could not be held and released")


def ending(one, job, limit_s=90):
    """The job's state, and what it has printed."""
    one.until(lambda: has_ended(one, job), limit_s)
    return status(one, job)["state"], one.tl("logs", job)[1]
