"""Four legs and three side jobs append to one table, and the user fetches them one by one. Even ids are side jobs."""

import pytest

from tests.client.played import files_in, played, shell
from tests.client.test_marks import fetch, status_of
from towline.client.fetching.receipts import Arrival, Had
from towline.protocol.base import Refusal
from towline.store.tree import File, History, Write
from towline.store.tree_patterns import Patterns

# The jobs whose rows each one starts with. A side job's come after those of the next leg.
HAD = {1: [], 2: [1], 3: [1], 4: [1, 3, 2], 5: [1, 3, 2], 6: [1, 3, 2, 5, 4], 7: [1, 3, 2, 5, 4]}
SUBMITTED = "rm -f mean; echo 0 > table; touch -d @100 table"


def work_of(id):
    mean = f"; echo {id} > mean; touch -d @{100 + id} mean" * (id % 2 == 0)
    return f"echo {id} >> table; touch -d @{100 + id} table{mean}"


@pytest.fixture
async def jobs(top):
    jobs = {}
    for id, had in HAD.items():
        setup = "; ".join([SUBMITTED, *map(work_of, had)])
        job = jobs[id] = await played(top, setup, work_of(id), appended="table", name=f"{id} 1.0 inputs{id}")
        table, mean = (bytes(job.directory / name) for name in ("table", "mean"))
        rows = [Write(each, (100 + each) * 10**9, 2 * at, 2 * at + 2) for at, each in enumerate(had, 1)]
        base = File(table, (job.directory / "table").stat().st_mode & 0o777, 100 * 10**9, 2)
        job.inputs.had, job.inputs.history = sorted(had), {table: History(base, rows, 1)} if had else {}
        for last in [each for each in had if each % 2 == 0][-1:]:
            job.inputs.history[mean] = History(None, [Write(last, (100 + last) * 10**9)], 2)
    shell(job.directory, SUBMITTED)
    return jobs


def rows_in(top):
    return "".join(sorted(files_in(top / "run")["table"].split()))


@pytest.mark.parametrize("order", ["1234567", "7246", "7642", "72467", "76", "7216"])
async def test_each_row_comes_once(top, jobs, order):
    due = {0}
    for id in map(int, order):
        await fetch(jobs[id])
        due.update(HAD[id], [id])
        assert rows_in(top) == "".join(map(str, sorted(due))) and "table.yours" not in files_in(top / "run")


async def test_a_later_job_brings_back_what_an_older_one_has_replaced(top, jobs):
    for id in (6, 2, 7):
        await fetch(jobs[id])
    assert (files_in(top / "run")["mean"], rows_in(top)) == ("4", "01234567")


@pytest.mark.parametrize("edit", ["sed -i s/0/9/ table", "sed -i s/3/9/ table", "sed -i /2/d table"])
async def test_an_edit_of_the_table_is_still_noticed(top, jobs, edit):
    for id in (1, 2, 3):
        await fetch(jobs[id])
    shell(top / "run", f"{edit}; touch -d @999 table")
    with pytest.raises(Refusal, match="table has been edited"):
        await fetch(jobs[4])


@pytest.mark.parametrize("first", ["12", "1234"])
@pytest.mark.parametrize("mine", ["", "9"])
async def test_rows_that_belong_between_others_drop_no_row_of_the_users(top, jobs, first, mine):
    for id in first:
        await fetch(jobs[int(id)])
    if mine:
        shell(top / "run", f"echo {mine} >> table")
        before = files_in(top)
        with pytest.raises(Refusal, match=r"table has lines that its version lacks, and those of job (3, 4, )?5 must"):
            await fetch(jobs[7])
        assert files_in(top) == before
        for id in range(len(first) + 1, 6):
            await fetch(jobs[id], on_conflict="append")
    await fetch(jobs[7], on_conflict="append" if mine else "ask")
    assert rows_in(top) == "0123457" + mine


@pytest.mark.parametrize("mine", ["", "9"])
@pytest.mark.parametrize("how", ["one file", "a checkpoint"])
async def test_a_partial_fetch_of_an_earlier_job_drops_no_row_of_the_users(top, jobs, how, mine):
    await fetch(jobs[1])
    if mine:
        shell(top / "run", f"echo {mine} >> table")
    if how == "one file":
        await fetch(jobs[2], status=status_of(jobs[2], "running"), patterns=Patterns(["mean"]))
    else:
        await fetch(jobs[3], status=status_of(jobs[3], "running"), on_conflict="append")
    if mine:
        before = files_in(top)
        with pytest.raises(Refusal, match="table has lines that its version lacks, and those of job 2, 3 must"):
            await fetch(jobs[5])
        assert files_in(top) == before
        await fetch(jobs[2], on_conflict="append"), await fetch(jobs[3], on_conflict="append")
    await fetch(jobs[5], on_conflict="append" if mine else "ask")
    assert rows_in(top) == "01235" + mine


async def test_a_job_that_an_older_fetch_has_undone_may_still_have_its_rows_there(top, jobs):
    """As after fetches of later jobs, when nothing else records that its row came with theirs."""
    await fetch(jobs[1])
    shell(top / "run", "echo 3 >> table; echo 2 >> table")
    directory = bytes(top / "run")
    Arrival(directory, "", status_of(jobs[5]), HAD[5]).end(Had.ALL)
    Arrival(directory, "", status_of(jobs[1]), []).undo([5])
    with pytest.raises(Refusal, match="table has had the job's changes before"):
        await fetch(jobs[3])


async def test_a_poll_leaves_the_files_that_a_followers_fetch_has_brought(top, jobs):
    await fetch(jobs[6])
    for id in (1, 2, 3, 4, 5, 6):
        assert await fetch(jobs[id], mirrors=True, replays=True) == []
        assert (files_in(top / "run")["mean"], rows_in(top)) == ("6", "0123456")
