"""A job's changes reach all its places in the job's own order, so that a driver may wait for any of them.

A random script runs in plain directories, and as a job of the stand-ins. After each call with which the poll changes a
name, the places must be as the plain ones were at some step. For more scripts, set TOWLINE_ORDER_SEEDS to FIRST-LAST.
"""

import contextlib
import os
import random
import stat
from pathlib import PurePath

import pytest

from tests.client.played import shell
from tests.end_to_end.test_directives import me  # noqa: F401
from tests.end_to_end.test_stand_ins import sh  # noqa: F401
from tests.support.command import shared_home  # noqa: F401
from towline.client import Client
from towline.client.workflows.queue import Queue

# ruff: noqa: F811

FIRST, LAST = map(int, os.environ.get("TOWLINE_ORDER_SEEDS", "1-4").split("-"))
PLACES = ("work", "scratch", "archive")
SETUP = """
mkdir -p work/d scratch/d archive; echo old >archive/latest
for place in work scratch; do for name in a b lock d/a d/b; do echo $place/$name >$place/$name; done; done
"""
WRITES = "#TOWLINE --writes ../scratch --writes ../archive/new --writes ../archive/latest"
CALLS = ("rename", "link", "unlink", "mkdir", "rmdir", "symlink", "utime")


class Killed(BaseException):
    pass


def state_of(top):
    """By path: a file's content, a link's text, or None for a folder."""
    paths = (path for place in PLACES for path in (top / place).rglob("*"))
    return {
        name: f"-> {os.readlink(path)}" if path.is_symlink() else None if path.is_dir() else path.read_text()
        for path in paths
        if ".towline-" not in (name := str(path.relative_to(top))) and path.suffix not in (".out", ".sh")
    }


def versions_in(top):
    """By path: what tells one version from another that looks the same."""
    statuses = {name: (top / name).lstat() for name in state_of(top)}
    return {name: (each.st_ino, stat.S_ISDIR(each.st_mode) or each.st_mtime_ns) for name, each in statuses.items()}


def random_steps(rng, state, number):
    """Commands that may well fail, one a line."""
    own = [path for path in sorted(state) if path not in ("archive/latest", "archive/new")]
    files = [path for path in own if state[path] is not None and not state[path].startswith("->")]
    folders = ["work", "scratch", *(path for path in sorted(state) if state[path] is None)]
    file, old = (f"../{rng.choice(each or ['none'])}" for each in (files, own))
    new = f"../{rng.choice(folders)}/{rng.choice([f'n{number}', f'n{number}', 'a', 'lock', 'd'])}"
    return rng.choice(
        [
            f"echo {number} >{file}",
            f"echo {number} >>{file}",
            f"echo {number} >../archive/latest",
            f"[ ! -L {new} ] && echo {number} >{new}",
            f"[ ! -L {new} ] && echo {number} >>{new}",
            f"[ ! -L {new} ] && ! cmp -s {file} {new} && cp -pT {file} {new}",
            f"echo {number} >{file}; touch -d 2001-01-01 {file}",
            f"chmod g+w {file}",
            f"rm -r {old}",
            f"mv -T {old} {new}",
            f"mv -T {old} {new}",
            f"ln -T {file} {new}",
            f"ln -sT n{number} {new}",
            f"mkdir {new}",
            "mkdir ../archive/new",
            f"mkdir t{number}\nmkdir t{number}/in\necho >t{number}/in/a\necho >>t{number}/b\nmv -T t{number} {new}",
        ]
    )


def play(top, rng):
    """Returns the script's steps, the state before the first and after each, and the last step to change each path."""
    top.mkdir()
    shell(top, SETUP)
    steps, states, versions, written_at = [], [state_of(top)], versions_in(top), {}
    for number in range(45):
        for command in random_steps(rng, states[-1], number).split("\n"):
            steps.append(f"{{ {command}; }} 2>/dev/null || true")
            shell(top / "work", steps[-1])
            states.append(state_of(top))
            before, versions = versions, versions_in(top)
            written_at |= {path: len(steps) for path in versions | before if versions.get(path) != before.get(path)}
    return steps, states, written_at


def check_moment(seen, states, written_at):
    """Only a path's last version comes back. It may come at any step that gave it that version."""
    first, last, gone = states[0], states[-1], object()
    came, due = {}, {}
    for path in (path for path in first.keys() | last.keys() if first.get(path, gone) != last.get(path, gone)):
        is_final = [each.get(path, gone) == last.get(path, gone) for each in states]
        steps = [at for at in range(1, len(states)) if is_final[at] and not is_final[at - 1]]
        if seen.get(path, gone) == last.get(path, gone):
            came[path] = steps[0]
        else:
            # What a folder took along when it was moved has no time of its own, and goes when that name last did.
            above = [str(each) for each in PurePath(path).parents if path not in last and str(each) not in last]
            due[path] = max(steps[-1], *(written_at.get(each, 0) for each in (path, *above)))
    if came and due:
        newest, oldest = max(came, key=came.get), min(due, key=due.get)
        assert came[newest] <= due[oldest], f"{newest} of step {came[newest]} is before {oldest} of step {due[oldest]}"
    for path in (path for path in due if path in last and (folder := os.path.dirname(path)) in came):
        folder = os.path.dirname(path)
        assert came[folder] < due[path], f"{folder} has come without {path}"


@contextlib.contextmanager
def watched(top, moments, calls_left):
    """Once `calls_left` have changed something below `top`, the poll is as good as killed."""

    def watching(call):
        def watched_call(*arguments, **options):
            nonlocal calls_left
            paths = (os.fsdecode(each) for each in arguments if isinstance(each, bytes | str))
            if not any(path.startswith(f"{top}/{place}") for path in paths for place in PLACES):
                return call(*arguments, **options)
            if (calls_left := calls_left - 1) < 0:
                raise Killed
            call(*arguments, **options)
            moments.append(state_of(top))

        return watched_call

    with pytest.MonkeyPatch.context() as patch, contextlib.suppress(Killed):
        for name in CALLS:
            patch.setattr(os, name, watching(getattr(os, name)))
        yield


@pytest.mark.parametrize("seed", range(FIRST, LAST + 1))
def test_the_places_pass_only_through_states_that_the_script_passed_through(me, sh, tmp_path, monkeypatch, seed):
    rng = random.Random(seed)
    steps, states, written_at = play(tmp_path / "plain", rng)
    shell(tmp_path, SETUP)
    (me.cwd / "job.sh").write_text("\n".join(["#!/bin/bash", WRITES, *steps, ""]))
    me("wait", job := sh("sbatch --parsable job.sh"))
    monkeypatch.setenv("XDG_STATE_HOME", me.env["XDG_STATE_HOME"])
    moments = []
    for calls in [rng.randrange(60)] * (seed % 2) + [10**9]:
        with Client(me.home) as client, watched(tmp_path, moments, calls):
            [entry] = Queue(client).poll(lambda entry: entry.id == job, 0.0)
    assert (entry.state, entry.reason) == ("COMPLETED", "")
    assert state_of(tmp_path) == states[-1] and not list(tmp_path.glob("[wsa]*/**/.towline-*"))
    assert len(moments) > 10
    for moment in moments:
        check_moment(moment, states, written_at)
