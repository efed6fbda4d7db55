"""A job that a released commit started goes on after a write that would fail a new one, and its history says so."""

import pytest

from tests.support.lab import wait_until
from tests.upgrade.releases import Job, uninstall


@pytest.mark.parametrize("commit", ["eda2cb8"])
def test_dropped_writes_are_told_once_whether_before_or_after_the_upgrade(old, new, tmp_path):
    (cache := tmp_path / ".cache").mkdir()
    (original := tmp_path / "original").write_text("old")
    write = f"write() {{ (: > {cache}/$1) 2>&-; ln {original} $1; echo new >> $1; echo $1; }}"
    wait = "until [ -e $1 ]; do sleep 0.05; done"
    script = (
        f"{write}; await() {{ {wait}; }}; write early; await GO; write late; await STOP; (: > {cache}/late) 2>&-; :"
    )
    try:
        job = Job(old, tmp_path / "in", 1, ["sh", "-c", script])
        wait_until(lambda: (old("checkpoint", job.id), old("logs", job.id))[1].stdout, 100, "the early writes")
        old("hold", job.id)
    finally:
        old("down")
    uninstall(old)
    try:
        new("up")
        for name in ("GO", "STOP"):
            (tmp_path / name).touch()
        new("release", job.id)
        new("put", job.id, tmp_path / "GO")
        wait_until(lambda: "changed late," in new("history", "--json", job.id).stdout, 100, "the late writes")
        new("hold", job.id), new("release", job.id)
        new("put", job.id, tmp_path / "STOP")
        new("wait", job.id)
        history = new("history", "--json", job.id).stdout
    finally:
        new("down")
    for name in ("early", "late"):
        assert history.count(f"could not write {cache}/{name},") == history.count(f"changed {name}, which") == 1
