"""The lines that a job only appended are added once, whatever happens to the fetch and to its records."""

import asyncio
import shutil

import pytest

from tests.client.played import files_in, played, shell
from tests.client.test_fetching_at_random import killed_at
from towline.client.fetching import commit, record
from towline.client.fetching.ledger import Lines, Table
from towline.protocol.base import Refusal


async def appending(top, *texts, setup="[ -e log ] || echo head > log", **options):
    return await played(top, setup, *(f"echo {text} >> log" for text in texts), appended="log", **options)


async def asks(job, cause, *version, **options):
    before = files_in(job.top)
    with pytest.raises(Refusal, match=f"{cause}.*--append.*--replace"):
        await job.fetch(*version, **options)
    assert files_in(job.top) == before


async def test_a_line_that_another_program_appends_during_the_commit_stays(top, monkeypatch):
    job = await played(top, "echo head > log", "echo 1 > a; echo job >> log", appended="log")
    put_file = commit.Commit._put_file
    monkeypatch.setattr(
        commit.Commit, "_put_file", lambda *given: (shell(top, "echo other >> run/log"), put_file(*given))
    )
    await job.fetch(mirrors=True)
    assert files_in(job.directory) == {"a": "1", "log": "head other job"}


@pytest.mark.parametrize(
    ("head", "options"),
    [("head", {}), ("head", {"mirrors": True}), ("", {"on_conflict": "append"}), ("", {"mirrors": True})],
)
async def test_runs_in_several_directories_add_equal_lines_to_one_table_at_once(top, head, options):
    setup = "ln -s ../table log" + "; [ -e ../table ] || echo head > ../table" * bool(head)
    jobs = [await appending(top, "done", setup=setup, directory=name, name=name) for name in "abcd"]
    assert await asyncio.gather(*(job.fetch(**options) for job in jobs)) == [[]] * 4
    await asyncio.gather(*(job.fetch() for job in jobs))
    assert files_in(top) == {"table": f"{head} done done done done".strip()} | {
        f"{d}/log": "-> ../table" for d in "abcd"
    }


async def test_of_fetches_that_make_one_table_at_once_all_but_the_first_ask(top):
    jobs = [await appending(top, "done", setup="ln -s ../table log", directory=name, name=name) for name in "abcd"]
    results = await asyncio.gather(*(job.fetch() for job in jobs), return_exceptions=True)
    assert [each.code for each in results if each != []] == ["conflict"] * 3
    assert files_in(top)["table"] == "done"


@pytest.mark.parametrize(
    ("setup", "user", "cause"),
    [("true", "echo mine > log", "did not exist"), ("echo head > log", "echo mine > log", "has been edited")],
)
@pytest.mark.parametrize(
    ("choice", "expected"), [("append", {"log": "mine 1"}), ("replace", {"log": "{} 1", "log.yours": "mine"})]
)
async def test_without_proof_nothing_changes_until_the_user_chooses(top, setup, user, cause, choice, expected):
    job = await played(top, setup, "echo 1 >> log; echo 2 > other", appended="log")
    head = files_in(job.directory).get("log", "")
    shell(job.directory, user)
    await asks(job, cause)
    for options in ({"on_conflict": choice}, {"on_conflict": choice}, {}):
        await job.fetch(**options)
        assert files_in(job.directory) == {"other": "2"} | {n: t.format(head).strip() for n, t in expected.items()}


async def test_a_log_with_two_names_gets_its_lines_once(top):
    job = await appending(top, "job", setup="echo head > log; ln log summary")
    shell(job.directory, "echo user >> log")
    await job.fetch()
    await job.fetch()
    assert files_in(job.directory) == dict.fromkeys(["log", "summary"], "head user job")


@pytest.mark.parametrize("mirrors", [False, True])
@pytest.mark.parametrize(
    ("resumed", "user", "expected"),
    [
        ("1 2 3", "", {"log": "head 1 2 3"}),
        ("1 2 3", "mine", {"log": "head 1 2 mine 3"}),
        ("1 two 3", "", {"log": "head 1 two 3"}),
        ("1", "", {"log": "head 1"}),
        ("1 two 3", "mine", {"log": "head 1 two 3", "log.yours": "head 1 2 mine"}),
    ],
)
async def test_a_resumed_job_repeats_no_line_of_the_one_that_it_goes_on_from(top, resumed, user, expected, mirrors):
    first, second = await appending(top, "$'1\\n2'"), await appending(top, *resumed.split())
    await first.fetch(mirrors=mirrors, may_go_on=True)
    shell(top, f"echo {user} >> run/log" * bool(user))
    await second.fetch()
    await second.fetch()
    assert files_in(top / "run") == expected


@pytest.mark.parametrize("lost", ["*", "*.appended", "*.receipts"])
@pytest.mark.parametrize(("before", "after"), [("a", ""), ("a", "b"), ("", "b")])
async def test_with_a_lost_record_a_fetch_asks(top, state, lost, before, after):
    job = await appending(top, "1", "2")
    shell(top, f"echo {before} >> run/log" * bool(before))
    await job.fetch(0)
    shell(top, f"echo {after} >> run/log" * bool(after))
    shell(state / "towline/fetched", f"rm {lost}")
    await asks(job, "no record")


async def test_a_file_that_is_just_the_jobs_needs_no_record(top, state):
    job = await appending(top, "1", "2")
    for _ in range(3):
        shutil.rmtree(state)
        await job.fetch()
        assert files_in(job.directory) == {"log": "head 1 2"}


async def test_a_fetch_with_other_records_is_noticed(top, monkeypatch):
    job = await appending(top, "1")
    with monkeypatch.context() as patch:
        patch.setenv("XDG_STATE_HOME", str(top.with_name("another account")))
        await job.fetch()
    shell(top, "echo mine >> run/log")
    await asks(job, "by a fetch of which this machine has no record")


@pytest.mark.parametrize("user", ["done", "done more", "first done"])
async def test_an_equal_line_of_the_users_is_not_taken_for_the_jobs(top, user):
    job = await appending(top, "done")
    shell(top, f"printf '%s\\n' {user} >> run/log; touch -d tomorrow run/log")
    await job.fetch()
    assert files_in(job.directory) == {"log": f"head {user} done"}


async def test_nor_is_one_that_came_after_a_fetch_was_killed(top, monkeypatch):
    job = await appending(top, "done")
    with monkeypatch.context() as patch, pytest.raises(ZeroDivisionError):
        patch.setattr(commit, "append", lambda _: 1 / 0)
        await job.fetch()
    shell(top, "printf 'first\\ndone\\n' >> run/log; rm run/.towline-*")
    await asks(job, "a killed fetch")
    await job.fetch(on_conflict="append")
    assert files_in(job.directory) == {"log": "head first done done"}


async def test_with_no_room_for_the_ledger_lines_are_added_only_if_that_shows_or_they_would_be_lost(top, state):
    first, second = await appending(top, "1"), await appending(top, "2", name="2")
    shutil.rmtree(state)
    state.touch()
    for _ in range(3):
        await first.fetch()
    await asks(second, "no record of the job's submission")
    with pytest.raises(
        Refusal, match=f"lines were not added to {top}/run/log, since that cannot be recorded in {state}"
    ):
        await second.fetch(on_conflict="append")
    assert files_in(top / "run") == {"log": "head 1"}
    await second.fetch(mirrors=True)
    assert files_in(top / "run") == {"log": "head 1 2"}


@pytest.mark.parametrize("user", ["", "mine"])
async def test_a_kill_at_any_call_and_removing_its_drafts_loses_and_repeats_no_line(tmp_path, user):
    for calls in range(12):
        top = tmp_path / str(calls) / "top"
        job, twin = await appending(top, "line"), await appending(top, "line", name="2")
        shell(top, f"echo {user} >> run/log" * bool(user))
        with killed_at(calls):
            await job.fetch()
        shell(top, "find -name '.towline-*' -delete")
        await twin.fetch()
        await job.fetch()
        assert files_in(top / "run") == {"log": " ".join(f"head {user} line line".split())}, calls


async def test_the_lines_that_an_older_release_recorded_are_not_repeated(top):
    job = await appending(top, "1", "2")
    shell(job.directory, "printf 'mine\\n1\\nmore\\n' >> log")
    root = bytes(job.directory)
    record.save_record(record.Record(1, root, appended={root + b"/log": {job.name: len("head\n1\n")}}))
    await job.fetch(on_conflict="append")
    assert files_in(job.directory) == {"log": "head mine 1 more 2"}


@pytest.mark.parametrize("mirrors", [False, True])
async def test_a_directory_that_is_put_back_as_it_was_submitted_gets_all_again(top, mirrors):
    job = await played(top, "echo head > log; echo 0 > state", "echo 1 >> log; echo 11 > state", appended="log")
    shell(top, "cp -a run archive")
    await job.fetch(mirrors=mirrors)
    shell(top, "rm -r run; mv archive run")
    for _ in range(2):
        await job.fetch()
        assert files_in(top / "run") == {"log": "head 1", "state": "11"}


@pytest.mark.parametrize("mirrors", [(True, True), (True, False), (False, True), (False, False)])
async def test_runs_that_overlap_keep_each_others_results_whatever_was_fetched_before(top, mirrors):
    stopped = await played(top, "true", "echo 0 > scratch", name="0")
    await stopped.fetch(mirrors=True, may_go_on=True)
    a, b = [await played(top, "true", f"echo {name} > result", name=name) for name in "ab"]
    await a.fetch(mirrors=mirrors[0])
    await b.fetch(mirrors=mirrors[1])
    assert files_in(top / "run") == {"scratch": "0", "result": "b", "result.yours": "a"}


@pytest.mark.parametrize(
    ("again", "user", "expected"),
    [
        ("1 2 3", "", "head 1 2 3"),
        ("1 two 3", "", "head 1 two 3"),
        ("1", "", "head 1"),
        ("1 2 3", "echo head > run/log", "head 1 2 3"),
    ],
)
async def test_a_reruns_lines_take_the_place_of_its_first_trys(top, again, user, expected):
    first = await appending(top, "$'1\\n2'", name="1 0.5 inputs")
    second = await appending(top, *again.split(), name="2 0.7 inputs")
    await first.fetch()
    shell(top, user)
    for _ in range(2):
        await second.fetch(rerun_of={second.name: ["1"]})
        await first.fetch()
        assert files_in(top / "run") == {"log": expected}


@pytest.mark.parametrize("order", [(0, 1), (1, 0), (1, 2)])
async def test_a_second_try_asks_before_it_adds_to_a_shared_table_in_any_order(top, order):
    jobs = [await appending(top, "row", name=f"{id} 0.5 inputs") for id in (1, 2, 3)]
    reruns, (one, other) = {job.name: ["1"] for job in jobs[1:]}, (jobs[at] for at in order)
    await one.fetch(rerun_of=reruns)
    shell(top, "echo other >> run/log")
    await asks(other, "another try", rerun_of=reruns)
    await other.fetch(rerun_of=reruns, on_conflict="replace")
    assert files_in(top / "run") == {"log": "head row", "log.yours": "head row other"}


@pytest.mark.parametrize("may_go_on", [False, True])
@pytest.mark.parametrize(("inputs", "expected"), [("inputs", "head 1 2"), ("another-deployments", "head 1 1 2")])
async def test_a_rerun_takes_the_place_of_a_try_that_run_brought_back(top, may_go_on, inputs, expected):
    first, second = await appending(top, "1", name=f"1 0.5 {inputs}"), await appending(top, *"12", name="3 0.7 inputs")
    choice = "ask" if inputs == "inputs" else "append"
    between = await played(top, "", "echo 1 > other", name="2")
    await first.fetch(mirrors=True, may_go_on=may_go_on)
    await between.fetch(mirrors=True)
    await second.fetch(rerun_of={second.name: ["1"]}, on_conflict=choice)
    assert files_in(top / "run") == {"log": expected, "other": "1"}


@pytest.mark.parametrize("loss", ["rm log", "cp -p ../backup log"])
@pytest.mark.parametrize("order", ["abc", "cba", "-ab"])
async def test_a_table_that_is_lost_gets_the_lines_of_every_job_again(top, loss, order):
    jobs = {name: await appending(top, name, name=name) for name in "abc"} | {"-": await played(top, "", "true")}
    shell(top, "cp -p run/log backup")
    for name in "ab":
        await jobs[name].fetch()
    shell(top / "run", loss)
    for name in order * 2:
        await jobs[name].fetch()
    assert files_in(top / "run") == {"log": " ".join(["head", *order.strip("-")])}


@pytest.mark.parametrize("rows", ["abc", "xxx"])
async def test_a_table_that_was_only_away_for_one_fetch_gets_no_line_twice(top, rows):
    jobs = [await appending(top, row, name=str(number)) for number, row in enumerate(rows)]
    for user, fetched in (("true", jobs), ("mv log ../away", jobs[:1]), ("mv ../away log", jobs[:1])):
        shell(top / "run", user)
        for job in fetched:
            await job.fetch()
    for job in jobs[1:]:
        await asks(job, "may have got them back")
        await job.fetch(exclude=["log"])
    assert files_in(top / "run") == {"log": " ".join(["head", *rows])}


async def test_a_lost_table_that_runs_in_several_directories_made_gets_all_lines_again(top):
    jobs = [await appending(top, "done", setup="ln -s ../table log", directory=name, name=name) for name in "abc"]
    for _ in range(2):
        for job in jobs * 2:
            await job.fetch(on_conflict="append")
        assert files_in(top)["table"] == "done done done"
        (top / "table").unlink()


async def test_lines_that_were_edited_before_the_next_submission_do_not_come_again(top):
    await (first := await appending(top, "a")).fetch()
    await (await appending(top, "b", setup="sed -i s/^a/A/ log", name="2")).fetch()
    await first.fetch()
    assert files_in(top / "run") == {"log": "head A b"}


@pytest.mark.parametrize("script", ["echo broken > state", "echo broken > new; mv new state", "echo row >> state"])
@pytest.mark.parametrize("user", ["", "mine"])
async def test_a_rerun_takes_back_what_only_its_first_try_changed(top, script, user):
    setup, appended = "[ -e state ] || echo sound > state", "state" * (">>" in script)
    first = await played(top, setup, script, appended=appended, name="1 0.5 inputs")
    second = await played(top, setup, "echo 2 > out", name="2 0.7 inputs")
    await first.fetch()
    shell(top, f"echo {user} > run/state" * bool(user))
    for _ in range(2):
        await second.fetch(rerun_of={second.name: ["1"]})
        assert files_in(top / "run") == {"state": user or "sound", "out": "2"}


def test_another_deployments_job_of_the_same_id_and_inputs_is_no_kin():
    table = Table(jobs={"1 5.0 inputs": Lines(14), "3 7.0 inputs": Lines(9, branched_from="2")})
    assert table.lines_of_kin("1 6.0 inputs", "") is None
    kin = [("4 8.0 inputs", "1"), ("4 8.0 inputs", "2"), ("2 6.0 inputs", "")]
    assert [table.lines_of_kin(*each).end for each in kin] == [14, 9, 9]
