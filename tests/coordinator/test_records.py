"""The SQLite control store, the stored records, and the limits on what users send."""

import asyncio
import contextlib
import errno
import math
import random
import sqlite3

import msgspec
import pytest

from tests.support.scene import Scene
from towline.coordinator.control.api import MAX_COMMIT_BYTES, MAX_COMMIT_KEYS, Deposed
from towline.coordinator.control.sqlite import SqliteStore
from towline.coordinator.metrics import exposition
from towline.coordinator.state import removals, story
from towline.coordinator.state.job_states import Queued
from towline.coordinator.state.records import Job
from towline.coordinator.state.tables import Tables
from towline.protocol import api
from towline.protocol.api import MAX_JOBS_PER_REQUEST
from towline.protocol.base import Refusal
from towline.protocol.jobs import Program, StoryLine


async def test_a_deposed_term_commits_nothing(tmp_path):
    store = SqliteStore(tmp_path)
    old = await store.campaign()
    await old.commit({"kept": b"1", "dropped": b"2"})
    await old.commit({"dropped": None})
    new = await store.campaign(above=7)
    for attempt in (old.confirm(), old.commit({"kept": b"late"})):
        with pytest.raises(Deposed):
            await attempt
    assert (new.number, await new.load()) == (8, {"kept": b"1"})
    await store.close()


async def test_a_second_coordinator_on_the_same_disk_stands_by(tmp_path):
    first, second = SqliteStore(tmp_path), SqliteStore(tmp_path)
    await (await first.campaign()).commit({"key": b"value"})
    standby = asyncio.create_task(second.campaign())
    assert not (await asyncio.wait([standby], timeout=0.5))[0]
    await first.close()
    term = await standby
    assert (term.number, await term.load()) == (2, {"key": b"value"})
    await second.close()


async def test_a_database_that_failed_to_open_is_not_left_locked(tmp_path, monkeypatch):
    def fail(_):
        raise OSError(errno.EIO, "Input/output error")

    store = SqliteStore(tmp_path)
    with monkeypatch.context() as patches, pytest.raises(Deposed) as kept:
        patches.setattr("towline.coordinator.control.sqlite.sync_directory", fail)
        await store.campaign()
    assert (await store.campaign()).number == 1 and kept.value  # which holds the failed call's frames
    await store.close()


async def test_unknown_versions_are_refused(tmp_path):
    with contextlib.closing(sqlite3.connect(tmp_path / "control.sqlite")) as database:
        database.execute("PRAGMA user_version = 99")
    store = SqliteStore(tmp_path)
    with pytest.raises(Refusal, match="version 99"):
        await store.campaign()
    await store.close()
    with pytest.raises(Refusal, match="version 99"):
        Tables({"meta": msgspec.msgpack.encode({"version": 99, "revision": "of another shape"})})


def test_the_first_commit_marks_older_records_with_this_releases_version():
    tables = Tables({"meta": msgspec.msgpack.encode({"version": 1, "revision": 7, "next_job": 4})})
    meta = msgspec.msgpack.decode(tables.take_changes(0.0)["meta"])
    assert (meta["version"], meta["revision"], meta["next_job"]) == (5, 8, 4)


def test_what_is_committed_loads_back_as_what_was_in_memory():
    scene = Scene(wall_limit_s=30.0)
    scene.submit(ranks=6), scene.submit(fails_at=9, retries=1)
    for _ in range(150):
        scene.wait(0.7)
        live = scene.find_leader(None).state.tables
        scene.until(lambda live=live: not live.changed_rows and Tables(scene.control.records).meta == live.meta)
        loaded = Tables(scene.control.records)
        for table in ("jobs", "specs", "stories", "spans", "submissions", "uploads", "copies", "past_pilots", "sites"):
            assert getattr(loaded, table) == getattr(live, table)


def test_damaged_records_are_refused_or_load_and_never_hang():
    scene, draw = Scene(), random.Random(1)
    scene.until_checkpoints(scene.submit(), 2)
    refused = 0
    for _ in range(2000):
        records = dict(scene.control.records)
        value = bytearray(records[key := draw.choice(list(records))])
        value[draw.randrange(len(value))] = draw.randrange(256)
        records[key] = bytes(value[: draw.choice([None, draw.randrange(len(value))])])
        try:
            Tables(records)
        except Refusal:
            refused += 1
    assert refused > 1000


def test_a_long_story_keeps_its_start_and_its_end():
    tables, job = Tables({}), Job(id="1", user="ann", submitted_at=0, submission="", state=Queued())
    for number in range(5000):
        story.append_line(tables, job, StoryLine(at=number, kind="line", text=str(number)))
    lines = story.read_story(tables, job)
    assert sorted(tables.stories) == sorted(story.page_keys(job))
    assert (lines[0].text, lines[-1].text) == ("0", "4999")
    assert lines[story.PAGE_LINES].text == f"{5000 - len(lines) + 1} older lines are left out"


@pytest.mark.parametrize(
    ("change", "complaint"),
    [
        ({"programs": []}, "needs a program"),
        ({"programs": [Program(ranks=0, argv=["a"], executable="a")]}, "at least one rank"),
        ({"programs": [Program(ranks=10**12, argv=["a"], executable="a")]}, "at most 32,768 ranks"),
        ({"programs": [Program(ranks=1, argv=["a\0"], executable="a")]}, "NUL"),
        ({"inputs": "../x"}, "not a digest"),
        ({"env": {"A=B": ""}}, "environment variable"),
        ({"env": {"A": "x" * 300_000}}, "exceed 256 KiB"),
        ({"time_s": math.nan}, "run time"),
        ({"checkpoint_every_s": 0.0}, "checkpoint interval"),
        ({"cores_per_rank": 0}, "at least one core"),
        ({"retries": -1}, "retries"),
        ({"sites": ["nowhere"]}, "there is no site 'nowhere'"),
    ],
)
def test_a_bad_spec_is_refused_with_its_whole_submission(change, complaint):
    scene = Scene()
    scene.submit()
    good = scene.users[0].specs[0]
    for dry_run in (True, False):
        with pytest.raises(Refusal, match=complaint):
            specs = [good, msgspec.structs.replace(good, **change)]
            scene.ask(api.Submit(key="k", specs=specs, uploaded_to="a", dry_run=dry_run))
    assert len(scene.checker.jobs) == 1


def test_the_largest_submission_fits_one_commit_and_its_removal_leaves_only_a_bounded_note(monkeypatch):
    monkeypatch.setattr(removals, "MAX_REMOVED", 10)
    scene = Scene()
    scene.submit(steps=1)
    scene.settle()
    scene.wait(100)  # for the periodic record of that job's traffic
    # What the scheduler has learned is one record, which is first written whenever its turn meets a pilot.
    before, spec = {*scene.control.records, "note/experience"}, scene.users[0].specs[0]
    commits = []
    scene.checker.committed = commits.append
    with pytest.raises(Refusal, match="1 to 5,000 jobs"):
        scene.ask(api.Submit(key="k", specs=[spec] * (MAX_JOBS_PER_REQUEST + 1), uploaded_to="a"))
    scene.faults.strike("queue_down", "b", 1000), scene.faults.strike("queue_down", "c", 1000)
    jobs = scene.ask(api.Submit(key="k", specs=[spec] * MAX_JOBS_PER_REQUEST, uploaded_to="a"))
    assert b'towline_jobs{state="queued"} 5000.0' in exposition(scene.find_leader(None).state)
    scene.ask(api.Cancel(ids=jobs))
    scene.ask(api.Remove(ids=jobs))
    scene.wait(10)
    assert max(map(len, commits)) < MAX_COMMIT_KEYS / 2
    assert max(sum(len(value or b"") for value in commit.values()) for commit in commits) < MAX_COMMIT_BYTES / 2
    assert {key for key in set(scene.control.records) - before if "pilot" not in key} == {"removed/39"}  # 4992 to 5001


ODD_VALUES = {
    "time_s": [None, 5e-324, 1e-9, 1.0, 1e9, 1.7e308, math.inf, -1.0],
    "checkpoint_every_s": [None, 5e-324, 1e-9, 2.0, 1e9, 1.7e308],
    "priority": [0, -(10**6), 10**6, 2**63 - 1],
    "cores_per_rank": [1, 1, 2, 3, 2**63 - 1],
    "memory_per_rank_bytes": [None, 1, 2**63 - 1],
    "sites": [[], ["a"], ["b", "b"], ["c", "a"]],
    "member": [None, -1, 2**63 - 1],
}


@pytest.mark.parametrize("seed", range(4))
def test_odd_values_are_refused_or_run_and_upset_no_other_job(seed):
    scene, draw = Scene(wall_limit_s=40.0), random.Random(seed)
    job = scene.submit(steps=30)
    spec = msgspec.structs.replace(
        scene.users[0].specs[0], programs=[Program(ranks=1, argv=["c", "8", "-1"], executable="c")]
    )
    accepted = []
    for number in range(40):
        change = {name: draw.choice(ODD_VALUES[name]) for name in draw.sample(list(ODD_VALUES), 2)}
        request = api.Submit(key=str(number), specs=[msgspec.structs.replace(spec, **change)], uploaded_to="a")
        with contextlib.suppress(Refusal):
            accepted += scene.ask(request)
            assert scene.ask(api.Explain(id=accepted[-1]))
    scene.faults.strike("election")
    scene.until(lambda: all(scene.record(each).outcome for each in [job, *accepted]), limit_s=1000, step_s=1)
    assert len(accepted) > 10
    assert {scene.record(each).outcome for each in [job, *accepted]} == {"completed"}
