"""Jobs that the record of rivals must let pass."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from tests.client.played import played
from tests.client.test_marks import fetch, status_of
from towline.client.fetching.contents import Contents
from towline.client.forerunners import forerunners_of
from towline.client.stale.job_uses import JobUses
from towline.client.stale.rivals import Rivals
from towline.protocol.jobs import Stored
from towline.store.api import StoreError
from towline.store.tree import File
from towline.store.tree_content import StoredContent
from towline.store.tree_namespace import Namespace


async def finding_on_last(*jobs, follows=lambda id: (), **fields):
    session = SimpleNamespace(store=SimpleNamespace(reader=lambda _: jobs[-1].store))
    session.leader = SimpleNamespace(call=AsyncMock(return_value={}))
    stored = Stored(root="", sites=[])
    with Rivals.open() as rivals:
        for job in jobs:
            status = status_of(job, inputs=stored, snapshot=stored, **(fields if job is jobs[-1] else {}))
            output = job.versions[-1]
            earlier = (await forerunners_of(session, status, job.inputs)).ids
            trees = job.inputs, output, Namespace(job.inputs), Namespace(output)
            rivals.add(JobUses(status, *trees, set(), earlier), 0.0)
            rivals.note_ancestors(status.id, follows)
            finding = await rivals.judge(session, status.id)
    return finding


@pytest.mark.parametrize("rerun_of", [[], ["1"]])
async def test_a_first_try_is_no_rival_of_its_rerun(top, rerun_of):
    jobs = [await played(top, "", f"seq {id} > count", name=id) for id in "12"]
    assert bool(await finding_on_last(*jobs, rerun_of=rerun_of)) == (not rerun_of)


@pytest.mark.parametrize("text", ["same", "else"])
async def test_a_removed_jobs_version_is_compared_where_it_has_come_back(top, monkeypatch, text):
    async def are_lost(*_):
        raise StoreError("it was removed", "lost")

    jobs = [await played(top, "", f"echo {each} > grid", name=id) for id, each in (("1", "same"), ("2", text))]
    await fetch(jobs[0])
    monkeypatch.setattr(StoredContent, "are_equal", are_lost)
    assert bool(await finding_on_last(*jobs)) == (text == "else")


async def test_an_outage_of_the_stores_is_no_difference(tmp_path, monkeypatch):
    async def compare(*_):
        raise StoreError("no copy", code)

    monkeypatch.setattr(Contents, "_common_bytes", compare)
    (path := tmp_path / "obs").write_text("old")
    arguments = bytes(path), path.stat(), File(b"obs", mtime_ns=path.stat().st_mtime_ns, size_bytes=3)
    code = "lost"
    assert await Contents([]).holds(*arguments)
    code = "unreachable"
    with pytest.raises(StoreError):
        await Contents([]).holds(*arguments)


@pytest.mark.parametrize("second_follows", [["1"], []])
async def test_legs_whose_inputs_name_no_earlier_ones_are_ordered_by_their_dependencies(top, second_follows):
    jobs = [await played(top, "", f"seq {id} > restart", name=id) for id in "13"]
    follows = {"1": [], "2": second_follows, "3": ["2"]}
    assert bool(await finding_on_last(*jobs, follows=follows.get)) == (not second_follows)
