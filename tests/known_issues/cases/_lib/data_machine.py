"""A deployment of this machine alone."""

import contextlib
import os
import shutil
import subprocess
import tempfile
import tomllib
from pathlib import Path

import tomli_w
from small_lab import give_up


class Machine:
    def __init__(self, top):
        self.top, self.home = top, top / "home"
        (top / "in").mkdir()
        self.need("init")
        text = (self.home / "deployment.toml").read_text()
        self.settings = tomllib.loads(
            text.replace('"unix:', f'"unix:{self.home}/')
        )  # so that other users' homes find the sockets
        [(self.name, self.site)] = self.settings["sites"].items()

    def tl(self, *words, home=None, cwd=None, timeout=120):
        env = dict(
            os.environ,
            TOWLINE_HOME=str(home or self.home),
            XDG_STATE_HOME=str(self.top / "state"),
            XDG_CACHE_HOME=str(self.top / "cache"),
        )
        done = subprocess.run(
            ["towline", *map(str, words)],
            cwd=cwd or self.top / "in",
            env=env,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        return done.returncode, done.stdout.strip(), done.stderr.strip()

    def need(self, *words, **more):
        code, out, err = self.tl(*words, **more)
        if code:
            give_up(f"`{words[0]}` failed: {err}")
        return out

    def up(self):
        (self.home / "deployment.toml").write_text(tomli_w.dumps(self.settings))
        self.need("up")


@contextlib.contextmanager
def machine():
    top = Path(tempfile.mkdtemp())
    try:
        one = Machine(top)
        try:
            yield one
        finally:
            one.tl("down")
    finally:
        shutil.rmtree(top, ignore_errors=True)
