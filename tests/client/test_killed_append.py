"""After a kill, bytes that equal a job's lines are never taken for them: the fetch has a record, or it asks."""

import errno
import os

import pytest

from tests.client.played import files_in, played, shell
from tests.client.test_appending import appending, asks
from tests.client.test_fetching import Killed
from towline.client.fetching import commit
from towline.protocol.base import Refusal


async def killed(job, monkeypatch, *, before=None, after=None):
    """The kill comes just before or after the append to the file of that name."""

    def dying(step):
        name = os.fsdecode(os.path.basename(step.names[0]))
        if name != before:
            append(step)
        if name in (before, after):
            raise Killed

    append = commit.append
    with monkeypatch.context() as patch, pytest.raises(Killed):
        patch.setattr(commit, "append", dying)
        patch.setattr(commit.Appends, "save", lambda _: None)
        await job.fetch()


@pytest.mark.parametrize("mirrors", [False, True])
@pytest.mark.parametrize(("rows", "theirs"), [("ok", "ok"), ("ok more", "ok"), ("ok", "ok more")])
async def test_an_equal_row_after_a_kill_just_before_the_append(top, monkeypatch, rows, theirs, mirrors):
    job = await appending(top, *rows.split())
    await killed(job, monkeypatch, before="log")
    shell(top / "run", f"printf '%s\\n' {theirs} >> log; echo mine > new")
    for _ in range(2):
        await asks(job, "a killed fetch", mirrors=mirrors)
    await job.fetch(on_conflict="append")
    await job.fetch()
    assert files_in(top / "run") == {"log": f"head {theirs} {rows}", "new": "mine"}


async def test_the_jobs_version_can_be_taken_after_a_kill_just_behind_the_append(top, monkeypatch):
    job = await appending(top, "ok")
    await killed(job, monkeypatch, after="log")
    shell(top / "run", "echo mine >> log")
    await asks(job, "a killed fetch")
    await job.fetch(on_conflict="replace")
    await job.fetch()
    assert files_in(top / "run") == {"log": "head ok", "log.yours": "head ok mine"}


@pytest.mark.parametrize("between", [False, True])
async def test_no_other_file_is_in_doubt_nor_one_that_has_not_grown(top, monkeypatch, between):
    setup = "[ -e a ] || echo head | tee a b c"
    job = await played(top, setup, "echo ok | tee -a a b c", appended="a b c")
    other = await played(top, setup, "echo ok >> b", appended="b", name="2")
    await killed(job, monkeypatch, before="b")
    shell(top / "run", "echo ok | tee -a a c")
    for each in [other] * between + [job, job]:
        await each.fetch()
    assert files_in(top / "run") == {"a": "head ok ok", "b": "head ok" + " ok" * between, "c": "head ok ok"}


async def test_an_append_that_a_full_disk_cut_short_goes_on_unasked(top, monkeypatch):
    def short(fd, data):
        if not os.path.samestat(os.fstat(fd), (top / "run/log").stat()):
            return write(fd, data)
        if len(data) < len("one\ntwo\n"):
            raise OSError(errno.ENOSPC, "No space left on device")
        return write(fd, data[:2])

    job, write = await appending(top, "one", "two"), os.write
    with monkeypatch.context() as patch, pytest.raises(Refusal, match="No space"):
        patch.setattr(os, "write", short)
        await job.fetch()
    await job.fetch()
    assert files_in(top / "run") == {"log": "head one two"}
