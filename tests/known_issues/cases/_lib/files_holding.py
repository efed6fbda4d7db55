"""Holds a job without waiting until it is saved."""

import contextlib
import os
import subprocess


@contextlib.contextmanager
def holding(one, job):
    env = dict(os.environ, TOWLINE_HOME=str(one.home))
    command = subprocess.Popen(
        ["towline", "hold", str(job)], env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    )
    try:
        yield command
    finally:
        command.kill(), command.wait()
