"""A job's rows come once, though others fetch it with records of their own, or a fetch fails half way."""

import errno
import os
import shutil
import subprocess

import pytest

from tests.cli.test_needs import submit, user  # noqa: F401
from tests.client.played import files_in, shell
from tests.client.test_appending import appending, asks
from tests.support.command import shared_home  # noqa: F401
from towline.client.fetching import commit
from towline.protocol.base import Refusal
from towline.store.tree_scan import Scanner

UNRECORDED = "by a fetch of which this machine has no record"


@pytest.fixture(params=["attributes", "no attributes"])
def colleague(request, top, monkeypatch):
    """Fetches a job with another account's records."""

    def unsupported(*_):
        raise OSError(errno.ENOTSUP, "Operation not supported")

    async def fetch(job, *version, **options):
        with monkeypatch.context() as patch:
            patch.setenv("XDG_STATE_HOME", str(top.with_name("colleague")))
            await job.fetch(*version, **options)

    if request.param == "no attributes":
        monkeypatch.setattr(os, "setxattr", unsupported)
    return fetch


@pytest.mark.parametrize("edit", ["echo mine >> log", "sed -i '$a mine' log"])
async def test_the_submitter_is_asked_after_a_colleagues_fetch(top, colleague, edit):
    job = await appending(top, "1")
    await colleague(job)
    shell(top / "run", edit)
    await asks(job, UNRECORDED)
    assert [os.path.basename(path) for path in Scanner([]).scan(top / "run").inside if b"towline" in path[-20:]] == []


async def test_also_if_each_has_fetched_some_of_the_rows(top, colleague):
    job = await appending(top, "1", "2")
    await job.fetch(0)
    await colleague(job, on_conflict="replace")
    shell(top / "run", "echo mine >> log")
    await asks(job, UNRECORDED)


async def test_also_for_a_rerun(top, colleague):
    first, second = await appending(top, "1", name="1 0.5 inputs"), await appending(top, "2", name="2 0.7 inputs")
    await colleague(first)
    await asks(second, UNRECORDED, rerun_of={second.name: ["1"]})


async def test_also_for_the_last_of_many_members(top, colleague):
    jobs = [await appending(top, number, name=str(number)) for number in range(120)]
    for job in jobs:
        await colleague(job, on_conflict="append")
    await asks(jobs[-1], UNRECORDED)


async def test_later_jobs_are_not_asked_and_nor_are_those_of_the_account_that_fetched(top, state, colleague):
    theirs, unrecorded = await appending(top, "1"), await appending(top, "2", name="2")
    shutil.rmtree(state)
    await colleague(theirs)
    later = await appending(top, "3", name="3")
    await unrecorded.fetch(on_conflict="append")
    await later.fetch()
    assert files_in(top)["run/log"] == "head 1 2 3"


async def test_the_receipt_of_another_deployments_job_is_no_proof(top):
    job = await appending(top, "1")
    shell(top / "run", "echo mine >> log")
    await asks(job, "no record of the job's submission", deployment="other/")


async def test_a_row_that_is_added_after_a_fetch_has_failed_is_not_taken_for_the_jobs(top, monkeypatch):
    def forbidden(_):
        raise PermissionError(errno.EACCES, "Permission denied")

    job = await appending(top, "ok")
    with monkeypatch.context() as patch, pytest.raises(Refusal, match="Permission denied"):
        patch.setattr(commit, "append", forbidden)
        await job.fetch()
    shell(top / "run", "echo ok >> log")
    await job.fetch()
    assert files_in(top) == {"run/log": "head ok ok"}


def test_a_repeat_under_a_key_gives_no_receipt(user):  # noqa: F811
    shell(user.cwd, "echo head > log")
    [job] = submit(user, "echo row >> log", "--key", "once")
    shutil.rmtree(user.env["XDG_STATE_HOME"])  # as on another machine
    assert submit(user, "echo row >> log", "--key", "once") == [job]
    user("wait", job)
    shell(user.cwd, "echo mine >> log")
    assert "no record of the job's submission" in user("fetch", job, ".", status=1).stderr


def test_several_accounts_fetch_one_job_at_once(user, tmp_path):  # noqa: F811
    logs = [f"log{number}" for number in range(300)]
    shell(user.cwd, f"echo head | tee {' '.join(logs)}")
    [job] = submit(user, "echo row | tee -a log*")
    user("wait", job)
    accounts = [user.env, *(user.env | {"XDG_STATE_HOME": str(tmp_path / name)} for name in "ab")]
    fetches = [subprocess.Popen([user.program, "fetch", job, "."], cwd=user.cwd, env=env) for env in accounts]
    assert [each.wait() for each in fetches] == [0] * 3
    assert files_in(user.cwd) == dict.fromkeys(logs, "head row")
