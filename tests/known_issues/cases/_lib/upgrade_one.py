"""One machine that begins with the release 1d6c495b. RELEASE may name its `towline`, which saves building it."""

import os
import subprocess
import sys
from pathlib import Path

from operators_sites import NotSetUp, say


def release(s):
    if os.environ.get("RELEASE"):
        return os.environ["RELEASE"]
    sys.path.insert(0, str(Path(__file__).parents[4]))
    from tests.upgrade.releases import install_release

    return str(install_release("1d6c495b", s.top / "release", s.top / "built"))


def upgrade(s, *unended):
    """By the steps of docs/operations.md."""
    if unended:
        s.tl("hold", *unended, must=True)
    s.tl("down", must=True)
    s.command = ["towline"]
    s.tl("up", must=True)
    s.tl("release", "--all")
    say("this checkout now runs the deployment")


def sh(s, code):
    """Runs shell code with the stand-ins of the release that is in use."""
    if not s.file.exists():
        s.tl("init", must=True)
        s.tl("up", must=True)
    s.tl("stand-ins", s.top / "stand-ins", must=True)
    env = dict(os.environ, HOME=str(s.account), PATH=f"{s.top}/stand-ins:/usr/bin:/bin")
    done = subprocess.run(["sh", "-ec", code], cwd=s.work, env=env, input="", capture_output=True, text=True)
    if done.returncode:
        raise NotSetUp(f"{code}: {done.stderr}")
    return done.stdout.strip()
