"""After any one change to the files around a job, a repeat is refused, or a fresh run gives the same output."""

import contextlib
import os
import random
import shutil

import pytest

from tests.end_to_end.test_installed_programs import lab
from tests.programs.test_resolve import script
from towline.client import Client, Job, Refusal

__all__ = ["lab"]

FOLDERS = ("code", "data", "data/lib/python3/site-packages")
NAMES = [f"{folder}/{name}" for folder in FOLDERS for name in ("a", "b", "c.py")]
LOOKS = (
    "cat $P",
    "test -e $P && echo there",
    "test -x $P && echo runs",
    "readlink $P",
    "[ -f $P ] && stat -L -c %s $P",
    "[ -f $P ] && cat $P && date -r $P",
    "ls $(dirname $P)",
    "(cd $(dirname $P) && echo *)",
    "$P",
    "/usr/bin/python3 -B $TOP/code/model.py",
)
MODEL = "try:\n    import c\nexcept Exception as error:\n    print(type(error))\n"


def put(rng, path):
    """Makes something new at the path. A file is both a shell script and a module, and all have one size and time."""
    remove(path)
    kind = rng.choice(("file", "file", "file", "link", "folder"))
    if kind == "link":
        path.symlink_to(rng.choice([name for name in ("a", "b", "c.py", "gone") if name != path.name]))
    elif kind == "folder":
        path.mkdir()
    else:
        number = rng.randrange(100, 1000)
        script(path, f"#!/bin/sh\n'''true'\necho {number}; exit\n'''\nprint({number})\n".encode())
        os.utime(path, (1e9, 1e9))


def remove(path):
    shutil.rmtree(path) if path.is_dir() and not path.is_symlink() else path.unlink(missing_ok=True)


def change(rng, path):
    if path.is_file() and (kind := rng.randrange(4)) < 2:
        path.chmod(path.stat().st_mode ^ 0o111) if kind else remove(path)
    elif path.exists() and rng.randrange(2):
        os.utime(path, (rng.randrange(10**9),) * 2)
    else:
        put(rng, path)


def outcome(client, ids):
    [job] = client.wait(ids)
    return job.state, b"".join(client.logs(job.id))


@pytest.mark.parametrize("seed", range(int(os.environ.get("SEEDS", 1))))
@pytest.mark.parametrize("place", ["one machine", "sent", "shared"])
def test_a_repeat_is_refused_unless_it_would_give_the_same_output(request, tmp_path, place, seed):
    rng, top = random.Random(f"{place} {seed}"), tmp_path / "top"
    if place == "one machine":
        request.getfixturevalue("towline")("submit", "-n", 1, "true")
        home = request.getfixturevalue("towline").home
    else:
        home = request.getfixturevalue("lab").home
        top = request.getfixturevalue("lab").shared / tmp_path.name if place == "shared" else top
    for folder in ("in", *FOLDERS):
        (top / folder).mkdir(parents=True)
    (top / "code/model.py").write_text(MODEL)
    (top / "in/top").write_text(str(top).removeprefix("/"))
    for name in rng.sample(NAMES, 5):
        put(rng, top / name)
    refused = []
    with Client(home) as client:
        for turn in range(6):
            # No script names a path. A job that is sent elsewhere fails at the first that it cannot be shown.
            names = rng.sample(NAMES[:3] if place == "sent" else NAMES, 2)
            steps = [f"P=$TOP/{name}; {rng.choice(LOOKS)}" for name in names]
            (top / "in/steps").write_text("\n".join(steps))
            command = ["sh", "-c", f'/usr/bin/python3 -B {top}/code/model.py; TOP=/$(cat top); eval "$(cat steps)"; :']
            command[2] = command[2] if place == "sent" else command[2].partition("; ")[2]
            job = Job(command=command, ranks=1, input=str(top / "in"), key=f"{tmp_path.name} {turn}")
            first = outcome(client, ids := client.submit(job))
            assert client.submit(job) == ids, "nothing has changed"
            change(rng, changed := top / rng.choice([*names, *names, *rng.sample(NAMES, 2)]))
            refused.append(True)
            with contextlib.suppress(Refusal):
                assert client.submit(job) == ids
                refused[-1], job.key = False, None
            if not refused[-1]:
                fresh = outcome(client, client.submit(job))
                assert fresh == first, (changed, steps)
    assert any(refused)
