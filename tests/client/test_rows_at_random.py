"""Under random fetches, reruns, equal rows and lost records, a fetch adds each row once, or changes nothing and asks.

The model keeps the table as a list of rows, each with the job and the step that wrote it. Many rows have equal text.
"""

import copy
import os
import random
from collections import Counter
from typing import NamedTuple

import pytest

from tests.client.played import files_in, played
from towline.protocol.base import Refusal

SEEDS = range(int(os.environ.get("TOWLINE_FETCH_SEEDS", "60")))


class Row(NamedTuple):
    text: str
    submission: int = -1  # shared by a job's tries; -1 for the user's
    step: int = 0


class Scene:
    def __init__(self, top, state, rng):
        self.top, self.state, self.rng, self.file = top, state, rng, top / "run/table"
        self.table, self.jobs, self.reruns, self.outcomes = [], [], {}, Counter()
        self.is_begun_by_user = False
        self.file.parent.mkdir(parents=True)

    def text(self, number):
        return self.rng.choice(["ok", "ok", f"r{number}"])

    async def submit(self, number):
        rows = [Row(self.text(f"{number}.{step}"), number, step) for step in range(3)]
        scripts = [f"echo {row.text} >> table; echo {row.step} > out{number}" for row in rows]
        job = await played(self.top, "", *scripts, appended="table", name=f"{number} 0.5 inputs{number}")
        for version, tree in enumerate(job.versions):  # a job's clock is not this test's
            next(each for each in tree.entries if each.path == b"table").mtime_ns = 10**18 + 10 * number + version
        job.sent, job.rows, job.reached, job.added = list(self.table), rows, 0, []
        self.jobs.append(job)

    async def rerun(self, number):
        old = self.rng.choice(self.jobs)
        self.jobs.append(job := copy.copy(old))
        job.name, job.reached, job.added = f"{number} 0.7 {old.name.split()[-1]}", 0, []
        self.reruns[job.name] = [*self.reruns.get(old.name, ()), old.name.split()[0]]

    async def append(self, number):
        self.is_begun_by_user |= not self.table
        self.table.append(row := Row(self.text(number)))
        with self.file.open("a") as file:
            file.write(row.text + "\n")

    async def delete(self, _):
        self.file.unlink(missing_ok=True)
        self.table, self.is_begun_by_user = [], False

    async def lose_records(self, _):
        for path in self.state.rglob(self.rng.choice(["*", "*.appended", "*.receipts"])):
            if path.is_file():
                path.unlink()

    async def fetch(self, _):
        job = self.rng.choice(self.jobs)
        job.reached = self.rng.randint(job.reached, 2)
        before, due = files_in(self.top), job.rows[: job.reached + 1]
        version = job.sent + due
        try:
            await job.fetch(job.reached, rerun_of=self.reruns)
        except Refusal as refusal:
            assert refusal.code == "conflict" and files_in(self.top) == before
            self.outcomes["asked"] += 1
            if self.rng.random() < 0.3:
                await job.fetch(job.reached, rerun_of=self.reruns, on_conflict="replace")
                self._expect(version)
                job.added = due
            return
        self.outcomes["fetched"] += 1
        added, job.added = job.added, due
        if not before.get("run/table"):
            return self._expect(version)
        # A rerun may take the place of a try that nobody has added to, though that had got further.
        is_only_a_try = self.table == (job.sent + job.rows)[: len(self.table)] and job.name in self.reruns
        if is_only_a_try and self.file.read_text().split() == [row.text for row in version]:
            return self._expect(version)
        lacking, id = [row for row in due if row not in self.table], job.name.split()[0]
        is_superseded = any(each.added and id in self.reruns.get(each.name, ()) for each in self.jobs)
        if (self.is_begun_by_user or is_superseded) and len(self.file.read_text().split()) < len(self.table + lacking):
            lacking = [
                row for row in lacking if row not in added
            ]  # they came once, and the user or a rerun removed them
        self._expect(self.table + lacking)

    def _expect(self, rows):
        assert self.file.read_text().split() == [row.text for row in rows]
        self.table = rows


async def play(top, state, seed, kinds):
    scene = Scene(top, state, rng := random.Random(seed))
    if seed % 3 or "delete" not in kinds:
        await scene.append("head")
    await scene.submit(0)
    for number in range(1, 40):
        await getattr(scene, rng.choice([*kinds, *["fetch"] * 6]))(number)
    return scene.outcomes


@pytest.mark.parametrize("seed", SEEDS)
async def test_each_row_comes_once_or_nothing_changes(top, state, seed):
    kinds = [
        "submit",
        "submit",
        "append",
        "rerun",
        *random.Random(seed).sample(["delete", "lose_records"], seed % 2 + 1),
    ]
    assert (await play(top, state, seed, kinds)).total() > 5


@pytest.mark.parametrize("seed", range(10))
async def test_jobs_and_a_user_who_only_add_to_a_table_are_never_asked(top, state, seed):
    assert (await play(top, state, seed, ["submit", "append"])).keys() == {"fetched"}
