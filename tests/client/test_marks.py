"""What a directory's receipts say of the jobs that it has had, and whose files a fetch may replace."""

import random

import pytest

from tests.client.played import files_in, played, shell
from tests.client.test_fetching_again import killed_at
from towline.batch.request import Request
from towline.chains.tree_follow import Merge
from towline.chains.tree_history import Run, Tracked
from towline.client.fetching.destination import Fetch, Part, write_job
from towline.client.fetching.following import Chain
from towline.client.fetching.receipts import (
    left_by_checkpoints,
    received_by,
    received_throughout,
    with_lost_rows,
    write_receipts,
)
from towline.client.needs import Needs
from towline.protocol.base import Refusal
from towline.protocol.jobs import JobSpec, JobStatus, Program, Stored
from towline.protocol.queue_job import QueueJob, Received
from towline.store.tree import History, Write, read_tree
from towline.store.tree_in import TreeUploader
from towline.store.tree_patterns import Patterns


def status_of(job, state="completed", at=1.0, **fields):
    fields |= {"submitted_at": at, "input_path": str(job.directory), "name": "leg"}
    return JobStatus(
        id=job.name.split()[0], state=state, reason=None, ranks=1, incarnations=[], checkpoints=[], **fields
    )


async def fetch(job, to=None, status=None, part=(), **options):
    part = Part(status=status or status_of(job), **dict(part))
    return await write_job(
        Fetch(**options), job.store, job.name, job.inputs, job.versions[-1], to or job.directory, part=part
    )


def received(job, deployment="", **fields):
    return received_by(bytes(job.directory), deployment, [status_of(job, **fields)])


def mark(job, of=None):
    of, id = of or received(job), int(job.name.split()[0])
    kinds = ("whole", "without_removals", "unknown")
    return " ".join(kind for kind in kinds if any(first <= id <= last for first, last in getattr(of, kind)))


@pytest.fixture
async def job(top):
    return await played(
        top, "echo head | tee log flag", "echo row >> log; rm flag; touch out", appended="log", name="5"
    )


async def test_the_mark_rises_with_what_has_come(job):
    assert mark(job) == ""
    await fetch(job, job.top / "elsewhere"), await fetch(job, patterns=Patterns(["out"]))
    assert mark(job) == ""
    await fetch(job, status=status_of(job, "running"))
    assert mark(job) == "unknown"
    await fetch(job)
    assert mark(job) == "without_removals"
    await fetch(job, mirrors=True), await fetch(job)
    assert mark(job) == "whole"


async def test_no_killed_fetch_leaves_lines_of_a_job_that_has_no_mark(job):
    for calls in range(30):
        with killed_at(calls):
            await fetch(job)
        assert mark(job) or files_in(job.directory)["log"] == "head"
        assert mark(job) != "without_removals" or files_in(job.directory).items() >= {("log", "head row"), ("out", "")}
    assert mark(job)


async def test_what_the_receipts_cannot_tell_is_unknown(job):
    before = received(job)
    await fetch(job, mirrors=True)
    assert mark(job, received_throughout(before, received(job))) == "unknown"
    assert mark(job, received(job, "another/")) == "unknown"
    assert mark(job, received(job, at=2.0)) == "unknown"  # its id has come again
    shell(job.top, "rm -r $XDG_STATE_HOME")
    write_receipts([("6", job.directory)])
    assert mark(job) == "unknown"


async def test_a_new_job_has_no_mark_of_a_lost_one_and_a_rerun_may_be_here_as_its_first_try(job):
    await fetch(job, mirrors=True)
    job.name = "6"
    assert (mark(job), mark(job, received(job, rerun_of=["5"]))) == ("", "unknown")
    assert received(job, rerun_of=["5"]).only_as_tries == [(6, 6)]
    job.name = "5"
    write_receipts([("5", job.directory)])
    assert mark(job) == ""


def followed_by_singleton(job, namesakes, written=()):
    spec = JobSpec(programs=[Program(ranks=1, argv=["a"], executable="a")], inputs="", name="leg")
    spec.queue, spec.input_path = QueueJob(queue="slurm"), str(job.directory)
    request = Request("slurm")
    request.is_singleton = True
    Needs([], [], {}, request).put_into(spec, {}, namesakes, received(job), written)
    return spec.queue.follows


async def test_singleton_does_not_take_another_deployments_job_for_its_namesake(job):
    await fetch(job, mirrors=True, deployment="trial/")
    assert followed_by_singleton(job, [status_of(job)]) == {"5": "any"}


async def test_singleton_follows_a_job_whose_removals_a_written_folder_lacks(job):
    await fetch(job, mirrors=True)
    inbox = Received(directory=b"/inbox", without_removals=[(5, 5)])
    assert [list(followed_by_singleton(job, [status_of(job)], each)) for each in ([], [inbox])] == [[], ["5"]]


@pytest.mark.parametrize(
    ("state", "ended_at", "followed"), [("failed", 2, "6"), ("failed", 4, "56"), ("completed", 2, "56")]
)
async def test_singleton_passes_over_a_failed_trial_whose_place_another_has_taken(job, state, ended_at, followed):
    later = status_of(job, "failed", 3.0, ended_at=5.0, snapshot=Stored(root="", sites=[]))
    later.id = "6"
    assert list(followed_by_singleton(job, [status_of(job, state, ended_at=ended_at), later])) == list(followed)


@pytest.mark.parametrize("is_chain", [False, True])
@pytest.mark.parametrize("seed", range(8))
async def test_no_order_of_fetches_leaves_a_mark_above_an_older_result(top, seed, is_chain):
    jobs = [await played(top, "", f"echo {id} > restart; touch -d @{id} restart", name=f"{id} 1.0 in") for id in "123"]
    for job in random.Random(seed).choices(jobs, k=8):
        job.inputs.had = list(range(1, jobs.index(job) + 1)) * is_chain
        await fetch(job)
        assert "whole" not in map(mark, jobs[int(files_in(job.directory)["restart"]) :])


async def test_a_legs_lines_follow_only_those_of_its_own_run_in_the_output_folder(top):
    for ids in ("123", "456"):
        chain = Chain(is_copy=True)
        await fetch(await played(top, "", "touch began", name=f"{ids[0]} 1.0 in"), top / "out", chain=chain)
        for id in ids[1:]:
            leg = await played(top, "", f"echo {id} >> table", appended="table", name=f"{id} 1.0 in")
            await fetch(leg, top / "out", mirrors=True, chain=chain)
    assert files_in(top / "out").items() >= {("table", "5 6"), ("table.yours", "2 3")}


@pytest.mark.parametrize(("followed", "kept"), [("1 1.0 inputs", []), ("1 2.0 inputs", ["1\n"])])
async def test_a_lost_jobs_result_does_not_pass_for_that_of_an_earlier_leg(top, followed, kept):
    first, second = [await played(top, "", f"echo {id} > result", name=f"{id} 1.0 inputs") for id in (1, 2)]
    second.inputs.had = [1]
    await fetch(first, top / "out")
    assert [path.read_text() for path in await fetch(second, top / "out", identities={"1": followed})] == kept


@pytest.mark.parametrize("seed", range(8))
async def test_a_result_gives_way_only_to_a_descendant(top, seed):
    rng, jobs, ancestors, kept = random.Random(seed), {}, {}, set()
    for id in range(1, 7):
        jobs[id] = await played(top, "", f"echo {id} > result", name=f"{id} 1.0 inputs")
        parent = rng.choice([0, *range(id)])
        ancestors[id] = [*ancestors[parent], parent] if parent else []
    for id in rng.choices(list(jobs), k=10):
        job, is_rerun = jobs[id], id % 2
        job.inputs.had = [] if is_rerun else ancestors[id]
        if (top / "out").exists() and (held := int(files_in(top / "out")["result"])) in ancestors[id]:
            kept.discard(held)
        set_aside = await fetch(job, top / "out", rerun_of={job.name: list(map(str, ancestors[id] * is_rerun))})
        kept.add(id)
        assert set(map(int, files_in(top / "out").values())) >= kept
        assert not any(int(path.read_text()) in ancestors[id] for path in set_aside)


@pytest.mark.parametrize(("parents_rows", "set_aside"), [([], {}), (["later"], {"log.yours": "head spinup later"})])
async def test_a_branch_does_not_append_its_parents_lines_again(top, parents_rows, set_aside):
    async def appending(setup, rows, name):
        return await played(top, setup, *(f"echo {row} >> log" for row in rows), appended="log", name=f"{name} 1.0 in")

    parent = await appending("echo head > log", ["spinup", *parents_rows], "1")
    branch = await appending("", ["spinup", "forecast"], "2")
    await fetch(parent)
    await fetch(branch, status=status_of(branch, branched_from="1"), on_conflict="append")
    assert files_in(top / "run") == {"log": "head spinup forecast"} | set_aside


@pytest.mark.parametrize("fetches_output", [False, True])
async def test_a_follower_lacks_what_only_a_fetched_checkpoint_had(top, fetches_output):
    during = "mkdir tmp; echo 1 | tee part tmp/a edited; ln -s part link; mv namelist kept; echo trial > namelist"
    job = await played(top, "echo dt > namelist", during, "mv part whole; mv kept namelist; rm -r tmp edited link")
    output = job.versions.pop()
    await fetch(job, status=status_of(job, "running"))
    shell(job.directory, "echo mine | tee edited own")
    job.versions.append(output)
    if fetches_output:
        await fetch(job)
    assert await followers_sizes(job, received(job)) == {b"edited": 5, b"own": 5, b"namelist": 3, b"whole": 2}


async def test_an_older_cache_takes_no_mark_away(top):
    script = "mkdir __pycache__; echo {0} > __pycache__/a.pyc; touch -d @{0} __pycache__/a.pyc"
    jobs = [await played(top, "", script.format(id), name=f"{id} 1.0 in") for id in "12"]
    for job in reversed(jobs):
        await fetch(job)
    assert list(map(mark, jobs)) == ["whole", "whole"]


async def test_a_leg_replaces_the_files_that_an_earlier_release_has_fetched_of_the_leg_before(top):
    await fetch(await played(top, "", "echo 1 > restart", name="1 1.0 in"), top / "out")
    leg, known = await played(top, "", "echo 22 > restart", name="2 3.0 in"), {"1": "1 1.0 in"}
    assert await fetch(leg, top / "out", part={"earlier_legs": ["1"]}, identities=known, deployment="new/") == []


@pytest.mark.parametrize("text", ["rain", "snow"])
async def test_a_links_delivered_copy_is_set_aside_only_if_it_was_changed(top, text):
    job = await played(top, "", "echo rain > hist; ln -s hist latest")
    shell(job.directory, f"echo {text} > latest")
    await fetch(job, mirrors=True, part={"delivered": {bytes(job.directory): Patterns(["*"])}})
    assert files_in(job.directory) == {"hist": "rain", "latest": "-> hist"} | (
        {"latest.yours": text} if text == "snow" else {}
    )


async def test_a_dependency_on_an_array_means_each_members_newest_try(job):
    members = [status_of(job, array_id="5", rerun_of=of) for of in ([], [], ["6"])]
    members[1].id, members[2].id = "6", "7"
    spec = JobSpec(programs=[Program(ranks=1, argv=["a"], executable="a")], inputs="", queue=QueueJob(queue="slurm"))
    (request := Request("slurm")).follows = {"5": "ok"}
    Needs([], [], {}, request).put_into(spec, {"5": members[:1]}, members)
    assert spec.needs == ["5", "7"]


@pytest.mark.parametrize("mirrors", [False, True])
@pytest.mark.parametrize("row", ["two", "other"])
async def test_a_leg_that_is_made_again_after_a_restore_adds_its_row_only_once(top, mirrors, row):
    async def leg(id, row, at):
        job = await played(top, "", f"echo {row} >> table", appended="table", name=f"{id} {at} in")
        job.inputs.had = [1]
        return job

    first = await played(top, "echo head > table", "touch began", name="1 1.0 in")
    await fetch(first, status=status_of(first, ended_at=2.0), mirrors=mirrors)
    lost, again = await leg(2, "two", 2.0), await leg(7, row, 8.0)
    await fetch(lost, status=status_of(lost, at=2.0, ended_at=3.0), mirrors=mirrors)
    await fetch(first, status=status_of(first, ended_at=8.0), mirrors=mirrors)
    status = status_of(again, at=8.0, ended_at=9.0)
    if row == "other":
        with pytest.raises(Refusal, match="was restored"):
            await fetch(again, status=status, mirrors=mirrors)
        await fetch(again, status=status, on_conflict="replace")
    await fetch(again, status=status, mirrors=mirrors)
    last = await leg(8, "three", 9.0)
    await fetch(last, status=status_of(last, at=9.0, ended_at=10.0), mirrors=mirrors)
    assert files_in(first.directory)["table"] == f"head {row} three"


async def test_a_job_that_comes_back_a_second_time_replaces_its_own_file(top):
    job = await played(top, "", "echo lost > result", "echo again > result")
    again = job.versions.pop()
    await fetch(job, status=status_of(job, ended_at=2.0), mirrors=True, replays=True)
    job.versions.append(again)
    assert await fetch(job, status=status_of(job, ended_at=3.0), mirrors=True, replays=True) == []
    assert files_in(job.directory) == {"result": "again"}


@pytest.mark.parametrize(("ended_at", "had"), [(2.0, "whole"), (None, "unknown"), (3.0, "unknown")])
async def test_a_directory_has_not_had_the_run_that_follows_a_restore(job, ended_at, had):
    await fetch(job, status=status_of(job, ended_at=2.0), mirrors=True)
    as_ancestor = received_by(bytes(job.directory), "", [], [status := status_of(job, ended_at=ended_at)])
    assert as_ancestor == received(job, ended_at=ended_at)
    assert (mark(job, as_ancestor), bool(as_ancestor.lost_runs)) == (had, had == "unknown")
    if ended_at:
        await fetch(job, status=status, mirrors=True)
        assert mark(job, received(job, ended_at=ended_at)) == "whole"


async def followers_sizes(job, had):
    """Of the files that a job gets which follows this one, and is submitted now."""
    tree = await read_tree(job.store, await TreeUploader(job.store).put_directory(job.directory))
    tree.from_checkpoints = left_by_checkpoints([bytes(job.directory)], "", {had.directory: had})
    tree.with_lost_rows = with_lost_rows([bytes(job.directory)], "", {had.directory: had})
    own, run = Tracked(tree, 2**62, [had]), Run(1, 1, 2**61)
    for one, other in Merge(own, Tracked.after(run, job.inputs, job.versions[-1]), run).run():
        assert one.extents != other.extents  # the loop answers that they differ
    return {each.path: getattr(each, "size_bytes", None) for each in own.to_inputs().inside}


@pytest.mark.parametrize("fetches_again", [False, True])
@pytest.mark.parametrize("mirrors", [False, True])
async def test_a_follower_lacks_what_only_a_lost_run_had(top, mirrors, fetches_again):
    lost = "mkdir tmp; echo 1 | tee crashed tmp/a edited; ln -s crashed link; echo 1 >result; mv namelist kept"
    again = "rm -r tmp crashed edited link; mv kept namelist; echo 22 >result"
    job = await played(top, "echo dt > namelist", f"{lost}; echo trial >namelist", again)
    output = job.versions.pop()
    await fetch(job, status=status_of(job, ended_at=2.0), mirrors=mirrors, replays=mirrors)
    shell(job.directory, "echo mine | tee edited own")
    job.versions.append(output)
    if fetches_again:
        await fetch(job, status=status_of(job, ended_at=3.0), mirrors=mirrors, replays=mirrors)
    sizes = await followers_sizes(job, received(job, ended_at=3.0))
    assert sizes == {b"edited": 5, b"own": 5, b"namelist": 3, b"result": 3}


@pytest.mark.parametrize("fetches_again", [False, True])
async def test_a_follower_gets_what_only_a_lost_run_has_removed(top, fetches_again):
    start = "mkdir obs; echo 1 | tee obs/a twice users edited"
    lost, again = "mv obs kept; mv edited twice kept", "mv kept/edited .; rm kept/twice; mv kept obs"
    job = await played(top, start, lost, again)
    output = job.versions.pop()
    (job.directory / "users").unlink()
    await fetch(job, status=status_of(job, ended_at=2.0), mirrors=True, replays=True)
    shell(job.directory, "echo mine >edited")
    job.versions.append(output)
    if fetches_again:
        await fetch(job, status=status_of(job, ended_at=3.0), mirrors=True, replays=True)
    assert await followers_sizes(job, received(job, ended_at=3.0)) == {b"edited": 5, b"obs": None, b"obs/a": 2}


async def test_a_follower_never_reads_rows_that_only_a_lost_run_has_added(top):
    job = await played(top, "echo head >table", "true", "echo lost >>table", appended="table")
    write_receipts([("1", job.directory)])
    shell(job.directory, "echo mine >>table")
    await fetch(job, status=status_of(job, ended_at=2.0))
    assert files_in(job.directory) == {"table": "head mine lost"}
    job.versions.pop()
    with pytest.raises(Refusal, match="table may hold lines from a run of job 1"):
        await followers_sizes(job, received(job, ended_at=3.0))
    shell(job.directory, "sed -i /lost/d table; touch -d '+1 minute' table")
    assert await followers_sizes(job, received(job, ended_at=3.0)) == {b"table": 10}


async def test_a_follower_gets_what_only_a_checkpoint_has_lacked(top):
    job = await played(top, "echo 1 >input", "mv input kept", "mv kept input")
    output = job.versions.pop()
    await fetch(job, status=status_of(job, "running"), mirrors=True)
    assert files_in(job.directory) == {"kept": "1"}
    job.versions.append(output)
    assert await followers_sizes(job, received(job, ended_at=3.0)) == {b"input": 2}


async def test_a_file_that_the_new_run_has_brought_back_stays_away_if_the_user_removes_it(top):
    job = await played(top, "echo 1 >input", "rm input", "echo 22 >input")
    output = job.versions.pop()
    await fetch(job, status=status_of(job, ended_at=2.0), mirrors=True, replays=True)
    job.versions.append(output)
    await fetch(job, status=status_of(job, ended_at=3.0), mirrors=True, replays=True)
    (job.directory / "input").unlink()
    assert await followers_sizes(job, received(job, ended_at=3.0)) == {}


@pytest.mark.parametrize("by_lost_run", [False, True])
async def test_a_follower_gets_an_earlier_legs_version_of_a_file_whose_change_was_undone(top, by_lost_run):
    job = await played(top, "echo dt > state", "mv state kept; echo trial > state", "mv kept state")
    output = job.versions.pop()
    await fetch(job, status=status_of(job, ended_at=2.0) if by_lost_run else status_of(job, "running"))
    job.versions.append(output)
    job.inputs.had, job.inputs.history = [7], {bytes(job.directory / "state"): History(None, [Write(7, 1)], 7, 0)}
    had = received(job, ended_at=3.0)
    had.whole = [(7, 7)]
    assert await followers_sizes(job, had) == {b"state": 3}
