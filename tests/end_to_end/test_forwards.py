"""The places that jobs start from only move forwards, and what comes back never passes for the user's write."""

import re

import pytest

from tests.client.played import files_in, shell
from tests.end_to_end.test_directives import me, write  # noqa: F401
from tests.support.command import shared_home  # noqa: F401

# ruff: noqa: F811


def submit(me, code, *after, ending="afterok"):
    write(me, f"#!/bin/sh\n#SBATCH -n 1{f' -d {ending}:' * bool(after)}{':'.join(after)}\n{code}")
    return me("submit", "job.slurm").stdout.strip()


def test_an_old_leg_goes_only_to_another_directory(me):
    first = submit(me, "echo 1 >restart; touch log1")
    me("wait", second := submit(me, "echo 2 >restart", first))
    for choice in ([], ["--include", "restart"], ["-f"]):
        assert f"Fetch job {second} there" in me("fetch", first, ".", *choice, status=1).stderr
    assert not (me.cwd / "restart").exists()
    me("fetch", first, "../first"), me("fetch", second, ".")
    assert [(me.cwd / name).read_text() for name in ("../first/restart", "restart", "log1")] == ["1\n", "2\n", ""]


@pytest.mark.parametrize("ending", ["exit 1", "exit 0"])
def test_a_table_that_was_moved_away_does_not_come_back_with_its_writers(me, ending):
    (me.cwd / "table").write_text("head\n")
    members = [submit(me, f"echo {row} >>table") for row in "ab"]
    me("wait", mover := submit(me, f"mv table table.1; {ending}", *members), status=int(ending[-1]))
    for member in members:
        me("fetch", member, ".", status=1 - int(ending[-1]))  # one may go back to the legs before a failed job
    me("wait", last := submit(me, "echo c >>table", mover, ending="afterany"))
    assert me("cat", last, "table").stdout == "c\n"


LEG = """#!/bin/sh
#SBATCH -n 1
year=$(($(cat ../scratch/restart 2>/dev/null || echo 0) + 1))
echo $year >../scratch/restart; echo $year >../archive/latest; rm -f ../scratch/year_*; touch ../scratch/year_$year
[ $year != 1 ] || sbatch $0
"""


def test_a_look_at_an_old_leg_takes_no_place_of_writes_back(me, tmp_path):
    shell(tmp_path, "mkdir scratch archive; echo 0 >archive/latest")
    write(me, LEG)
    words = "--writes", "../scratch", "--writes", "../archive/latest", "job.slurm"
    me("wait", first := me("submit", *words).stdout.strip())

    def places():
        return files_in(tmp_path / "scratch") | files_in(tmp_path / "archive")

    def look(job, name, year):
        before, said = places(), me("fetch", "--no-chain", job, tmp_path / name).stderr
        outside = tmp_path / name / f"outside{tmp_path}"
        assert places() == before and f"{outside}/scratch/restart" in said and f"{outside}/archive/latest" in said
        assert files_in(outside) == {"scratch/restart": year, f"scratch/year_{year}": "", "archive/latest": year}

    look(first, "before", "1")
    me("fetch", first, ".")
    assert places() == {"restart": "2", "year_2": "", "latest": "2"}
    look(first, "after", "1")
    me("run", *words)  # it follows no job, and yet has gone on from the last leg
    assert places() == {"restart": "3", "year_3": "", "latest": "3"}
    look(int(first) + 1, "later", "2")


def test_a_follower_that_lacks_a_file_of_writes_fails_with_the_remedy(me, tmp_path):
    shell(tmp_path, "echo 1 >analysis")
    first = submit(me, "#TOWLINE --writes ../analysis\necho 2 >../analysis")
    said = me("wait", submit(me, "cat ../analysis", first), status=1).stderr
    me(
        "wait",
        last := submit(me, f"#TOWLINE {re.search(r'--writes /[^ ]*analysis', said)[0]}\ncp ../analysis .", first),
    )
    assert me("cat", last, "analysis").stdout == "2\n"


def test_files_of_writes_come_back_wherever_the_job_is_fetched_to(me, tmp_path):
    shell(tmp_path, "mkdir archive; cd archive; echo old | tee latest edited log")
    options = "".join(f" --writes ../archive/{name}" for name in ("latest", "edited", "log", "new"))
    code = f"#TOWLINE{options}\ncd ../archive; echo 1 | tee latest edited new >>log"
    me("wait", first := submit(me, code))
    shell(tmp_path / "archive", "echo mine >edited; echo other >>log")
    expected = {"latest": "1", "new": "1", "edited": "mine", "log": "old other 1"}
    for place in (tmp_path / "results", tmp_path / "results", me.cwd):
        said = me("fetch", first, place).stderr
        assert files_in(tmp_path / "archive") == expected
        assert files_in(place / f"outside{tmp_path}") == {"archive/edited": "1"}
        assert f"{place}/outside{tmp_path}/archive/edited" in said


@pytest.mark.parametrize("is_fetched_between", [False, True])
def test_lines_in_a_file_of_writes_come_once_through_any_directory(me, tmp_path, is_fetched_between):
    shell(tmp_path, "echo head >log")
    me("wait", first := submit(me, "#TOWLINE --writes ../log\necho 1 >>../log"))
    if is_fetched_between:
        me("fetch", first, "../first")
    me("wait", last := submit(me, "#TOWLINE --writes ../log\necho 2 >>../log; cp ../log seen", first))
    for place in ("../last", "."):
        me("fetch", last, place)
        assert (tmp_path / "log").read_text() == (me.cwd / place / "seen").read_text() == "head\n1\n2\n"


def test_the_jobs_that_a_refusal_asks_for_may_be_fetched(me, tmp_path):
    (me.cwd / "table").write_text("head\n")
    members = [submit(me, "echo a >>table")]
    me("wait", *members)
    me("wait", second := submit(me, "echo b >>table"))
    gate = f"#TOWLINE --env TOWLINE_WRITABLE={tmp_path}\nuntil [ -e {tmp_path}/go ]; do sleep 0.1; done"
    last = submit(me, f"{gate}; echo c >>table", *members, second)
    me("fetch", second, ".")
    shell(me.cwd, "echo mine >>table; touch ../go")
    me("wait", last)
    assert "only moves forwards" in me("fetch", *members, ".", status=1).stderr
    said = me("fetch", last, ".", status=1).stderr
    assert f"those of job {members[0]} must come first" in said and "--no-chain" in said
    me("fetch", "--no-chain", *members, "."), me("fetch", last, ".")
    assert files_in(me.cwd)["table"] == "head b mine a c"
    assert "only moves forwards" in me("fetch", *members, ".", status=1).stderr
