"""The coordinator's memory of the processor baseline that each command has run with."""

from types import SimpleNamespace

import pytest

from towline.coordinator.state import baselines
from towline.coordinator.state.job_states import Queued
from towline.coordinator.state.records import Job
from towline.coordinator.state.tables import Tables
from towline.protocol.jobs import JobSpec, Program
from towline.protocol.levels import LEVEL


@pytest.fixture
def context(monkeypatch):
    monkeypatch.setattr(baselines, "MAX_BASELINES", 100)
    story = []
    return SimpleNamespace(tables=Tables({}), unix_s=0.0, story=story, narrate=lambda *line: story.append(line[2]))


def add(tables, word, flags, level=LEVEL):
    job = Job(
        id=str(len(tables.jobs)),
        user="ann",
        submitted_at=0.0,
        submission="",
        state=Queued(),
        cpu_flags=flags,
        level=level,
    )
    tables.jobs.put(job.id, job)
    tables.specs.put(job.id, JobSpec(programs=[Program(ranks=1, argv=[word], executable=word)], inputs=job.id))
    return job


def test_the_newest_jobs_of_an_earlier_release_give_their_commands_a_baseline(context):
    tables = context.tables
    for number in range(200):
        add(tables, f"other {number}", ["avx"], LEVEL - 1)
    *_, newest = [add(tables, "model", flags, LEVEL - 1) for flags in (["avx"], ["avx2"])]
    baselines.recall_older_jobs(tables)
    assert tables.baselines[baselines.command_of(tables, newest)].cpu_flags == ["avx2"]
    assert len(tables.baselines) == 100


def test_a_command_in_use_is_remembered_and_a_change_of_its_baseline_is_told(context):
    for number in range(300):
        context.unix_s += 1
        baselines.remember(context, add(context.tables, f"other {number}", ["avx"]), ["avx"])
        baselines.remember(context, add(context.tables, "model", ["avx2"]), ["avx2"])
    assert len(context.tables.baselines) <= 100 and not context.story
    baselines.remember(context, add(context.tables, "model", ["avx"]), ["avx"])
    assert "the last bits of its results may differ" in context.story[0]
