"""Jobs that wait for others, and take files from them."""

import csv
import io
import json
import os

import pytest

from tests.support.command import Command
from towline.client import Client, Job


@pytest.fixture
def user(shared_home, tmp_path):
    (tmp_path / "run").mkdir()
    return Command(shared_home, tmp_path / "run")


def submit(user, script, *options, **keywords):
    return user("submit", "-n", 1, *options, "--", "sh", "-ec", script, **keywords).stdout.split()


def status(user, job):
    return json.loads(user("status", job, "--json").stdout)


def output_of(user, script, *options):
    [job] = submit(user, script, *options)
    user("wait", job)
    return user("logs", job).stdout


def test_a_job_waits_and_its_source_stays_until_it_has_its_files(user):
    [done] = submit(user, "echo kept > a")
    [slow] = submit(user, "sleep 600")
    [waiting] = submit(user, "cat a", "--needs", slow, "--input-from", f"{done}:a")
    [further] = submit(user, "true", "--needs", waiting)
    user("wait", done)
    assert status(user, waiting)["state"] == "queued" and slow in status(user, waiting)["reason"]
    assert f"job {waiting} must first start" in user("remove", done, status=1).stderr
    user("cancel", slow)
    user("wait", further, status=1)
    assert status(user, waiting)["reason"] == f"it needs job {slow}, which was cancelled"
    assert status(user, further)["reason"] == f"it needs job {waiting}, which failed"
    assert status(user, waiting)["incarnations"] == []
    user("remove", done)


def test_no_job_starts_from_the_files_of_one_that_failed(user):
    [failed] = submit(user, "echo half > a; exit 1")
    assert "which failed" in user("wait", *submit(user, "cat a", "--input-from", f"{failed}:a"), status=1).stderr


def test_an_analysis_does_without_a_member_that_blew_up(user):
    members = submit(user, "echo {member} > state; test {member} != 2", "--array", "1-3")
    taken = f"{members[0]}-{members[2]}:state:m{{from}}"
    (user.cwd / "job.sh").write_text("#!/bin/sh\n#SBATCH -n 1\n#TOWLINE --needs-at-least 2\ncat m*/state\n")
    job = user("submit", "--input-from", taken, "job.sh").stdout.strip()
    user("wait", job)
    assert user("logs", job).stdout == "1\n3\n"
    assert f"it does without job {members[1]}, which did not complete" in user("history", job).stdout

    def why_not(least):
        return user("wait", *submit(user, "true", "--input-from", taken, "--needs-at-least", least), status=1).stderr

    assert f"to complete, and job {members[1]} did not" in why_not(3)
    (user.cwd / "m2").mkdir(), (user.cwd / "m2/state").write_text("of the last cycle")
    assert "the input m2/state would pass for its output" in why_not(2)
    for options, text in (([], "there are none"), (["--needs", members[0]], "waits for only 1")):
        assert text in user("submit", "-n", 1, *options, "--needs-at-least", 2, "--", "true", status=1).stderr


@pytest.mark.parametrize("members_have_it", [False, True])
def test_no_stale_file_stands_in_for_a_member_where_all_share_a_directory(user, members_have_it):
    def leave_last_cycles_files():
        for number in (1, 2):
            (user.cwd / f"state.{number}").write_text("0\n")

    if members_have_it:
        leave_last_cycles_files()
    members = submit(user, "test {member} != 2; echo 0 > state.{member}; echo 1 > new.{member}", "--array", "1-2")
    leave_last_cycles_files()
    options, both = ("--needs-at-least", 1, "--input-from"), "-".join(members)
    [job] = submit(user, "cat state.*", *options, f"{both}:state.*")
    assert "the input state.2 would pass for its output" in user("wait", job, status=1).stderr
    assert output_of(user, "cat new.*", *options, f"{both}:new.*", "--input-from", f"{both}:state.1") == "1\n"


def test_an_analysis_is_not_run_again_beside_a_member_that_it_would_ignore(user):
    members = submit(user, "test {member} != 2", "--array", "1-2")
    [job] = submit(user, "false", "--needs", "-".join(members), "--needs-at-least", 1)
    user("wait", job, status=1)
    assert f"did without job {members[1]}" in user("rerun", "--failed", *members, job, status=1).stderr
    user("wait", *user("rerun", job).stdout.split(), status=1)


def test_jobs_that_are_run_again_together_wait_for_each_other(user, tmp_path):
    [first] = submit(user, f"test -e {tmp_path}/mended; echo whole > a", "--env", f"TOWLINE_WRITABLE={tmp_path}")
    [second] = submit(user, "cat a", "--input-from", f"{first}:a")
    user("wait", second, status=1)
    (tmp_path / "mended").touch()
    again = user("rerun", "--failed", second, first).stdout.split()
    user("wait", *again)
    assert "".join(user("logs", job).stdout for job in again) == "whole\n"


def test_files_arrive_with_their_paths_and_outlast_their_sources(user, tmp_path):
    (user.cwd / "grid").write_text("own\n")
    script = "mkdir h; echo {member} > h/a.nc; echo x > h/b.txt; echo grid{member} > grid; ln -s h/a.nc latest"
    sources = submit(user, script, "--array", "9-10", "--name", "spinup")
    taken = ["--input-from", "spinup:9-10:*.nc:m{from:02}", "--input-from", "spinup:10:./grid"]
    taken += ["--input-from", f"{sources[0]}:latest", "--key", "analysis"]
    script = "cat m09/h/a.nc m10/h/a.nc grid latest; ls m09/h"
    assert output_of(user, script, *taken) == "9\n10\ngrid10\n9\na.nc\n"
    [job] = submit(user, script, *taken)
    assert job == status(user, "last")["id"]
    user("remove", *sources)
    user("wait", *user("rerun", job).stdout.split())
    assert user("logs", "last").stdout == user("logs", job).stdout
    user("fetch", job, tmp_path / "out")
    assert (tmp_path / "out/m09/h/a.nc").read_text() == "9\n"


def test_each_member_continues_from_its_own_in_a_job_file_and_from_python(user, monkeypatch):
    submit(user, "echo {member} > state", "--array", "1-2", "--name", "first")
    lines = 'name = "second"', 'array = "1-2"', "ranks = 1", 'input_from = ["first:{member}:*"]', 'needs = ["first:1"]'
    (user.cwd / "job.toml").write_text("\n".join([*lines, 'command = ["sh", "-c", "echo again >> state"]']))
    user("submit", "job.toml")
    with Client(user.home) as client:
        job = Job(command="cat state", ranks=1, input=str(user.cwd), input_from=["second:2:state"], project="tides")
        [last] = client.wait(client.submit(job))
        assert b"".join(client.logs(last.id)) == b"2\nagain\n"
        assert [row.project for row in client.usage()] == ["", "tides"]


def test_a_filled_template_stays_and_equal_files_of_two_jobs_are_one(user, tmp_path):
    (tmp_path / "data.in").write_text("{member}\n")
    sources = ",".join(
        submit(user, "echo same > grid; echo spinup > data; echo {member} > o{member}", "--array", "1-2")
    )
    options = "--array", "7", "--template", "../data.in:data", "--input-from", f"{sources}:*"
    assert output_of(user, "cat data grid o1 o2", *options) == "7\nsame\n1\n2\n"


def test_the_last_job_of_a_chain_brings_what_the_earlier_one_changed(user):
    (user.cwd / "restart").write_text("day 0\n")
    (user.cwd / "namelist").write_text("as sent\n")
    [model] = submit(user, "echo day 30 > restart")
    output_of(user, "cp restart mean", "--input-from", f"{model}:*")
    (user.cwd / "namelist").write_text("edited since\n")
    assert "restart.yours" in user("fetch", "last", ".").stderr
    expected = {"restart": "day 30\n", "mean": "day 30\n", "restart.yours": "day 0\n", "namelist": "edited since\n"}
    assert {path.name: path.read_text() for path in user.cwd.iterdir()} == expected


def test_a_job_that_only_reads_what_it_is_given_harms_no_newer_result_and_no_template(user):
    (user.cwd / "namelist").write_text("seed {member}\n")
    [first] = submit(user, "echo year 10 > state", "--array", "7", "--template", "namelist")
    output_of(user, "echo year 100 > state", "--input-from", f"{first}:state")
    user("fetch", "last", ".")
    ran = user("run", "-n", 1, "--input-from", f"{first}:*", "--", "sh", "-c", "cat namelist state > seen")
    assert "state was left alone: it is newer" in ran.stderr
    expected = {"namelist": "seed {member}\n", "state": "year 100\n", "seen": "seed 7\nyear 10\n"}
    assert {path.name: path.read_text() for path in user.cwd.iterdir()} == expected


def test_a_run_that_is_continued_with_all_its_files_keeps_its_links(user, tmp_path):
    (tmp_path / "wind").write_text("west\n")
    (user.cwd / "wind").symlink_to("../wind")
    segment = "n=$(($(cat latest/n 2>/dev/null || echo 0) + 1)); mkdir s$n; echo $n > s$n/n; ln -sfn {}s$n latest"
    [first] = submit(user, segment.format("$PWD/"))
    script = segment.format("") + "; cat latest/n wind; readlink wind"
    assert user("run", "-n", 1, "--input-from", f"{first}:*", "--", "sh", "-c", script).stdout == "2\nwest\n../wind\n"
    assert (user.cwd / "wind").is_symlink() and not list(tmp_path.rglob("*.yours"))
    assert output_of(user, "cat new/latest/n", "--input-from", f"{first}:latest:new") == "1\n"


def test_a_linked_file_that_the_other_job_only_read_is_the_jobs_own(user, tmp_path):
    (tmp_path / "forcing").write_text("old\n")
    (user.cwd / "forcing").symlink_to("../forcing")
    [first] = submit(user, "cat forcing")
    (tmp_path / "forcing").write_text("newer\n")
    assert output_of(user, "cat forcing", "--input-from", f"{first}:*") == "newer\n"


def test_one_that_it_replaced_by_another_of_that_size_and_time_is_taken(user, tmp_path):
    for path, text in ((tmp_path / "forcing", "jan\n"), (user.cwd / "february", "feb\n")):
        path.write_text(text)
        os.utime(path, (10**9, 10**9))
    (user.cwd / "forcing").symlink_to("../forcing")
    [first] = submit(user, "cp -p february forcing")
    assert output_of(user, "cat forcing", "--input-from", f"{first}:forcing") == "feb\n"


def test_a_link_that_has_no_room_is_followed(user):
    (user.cwd / "IN").mkdir()
    script = "mkdir OUT; echo 1 | tee OUT/state > grid.{member}; rmdir IN; ln -s OUT IN; ln -s grid.{member} grid"
    members = ",".join(submit(user, script, "--array", "1-2"))
    assert output_of(user, "cat IN/state grid", "--input-from", f"{members}:*") == "1\n1\n"


def test_files_are_taken_from_behind_a_link_and_put_behind_one(user, tmp_path):
    (tmp_path / "scratch").mkdir()
    (user.cwd / "out").symlink_to("../scratch")
    [source] = submit(user, "echo 1 > out/a.nc")
    assert output_of(user, "cat out/a.nc; readlink out", "--input-from", f"{source}:out/*.nc") == "1\n../scratch\n"
    assert os.listdir(tmp_path / "scratch") == []


@pytest.mark.parametrize(
    ("taken", "reason"),
    [("*.nc", "no file in the output of job"), ("a", "each give it a different a"), ("a:f/{from}", "no directory")],
)
def test_files_that_cannot_be_given_fail_the_job_before_it_is_placed(user, taken, reason):
    (user.cwd / "f").touch()
    sources = ",".join(submit(user, "echo {member} > a", "--array", "1-2"))
    assert reason in user("wait", *submit(user, "true", "--input-from", f"{sources}:{taken}"), status=1).stderr
    assert status(user, "last")["incarnations"] == []


@pytest.mark.parametrize(
    ("option", "text", "message"),
    [
        ("--needs", "99999", "no job 99999"),
        ("--needs", "nobody:3", "no job nobody:3"),
        ("--input-from", "1", "does not say which files"),
        ("--input-from", "1:a:../up", "lies outside"),
        ("--input-from", "1:/a", "not a pattern"),
        ("--input-from", "1:a{from}", "only in the directory"),
        ("--template", "absent.nml", "does not exist"),
        ("--project", "=1+1", "project"),
    ],
)
def test_mistakes_are_refused_at_submission(user, option, text, message):
    done = user("submit", "-n", 1, option, text, "--", "true", status=2 if option == "--project" else 1)
    assert message in done.stderr


def test_each_member_gets_its_namelist_and_the_template_stays(user, tmp_path):
    template = b" &PARM01\r\n ! caf\xe9\r\n viscAh={viscosity:.1e}, name='{name:text}', n={member:03} ${HOME} /\r\n"
    (user.cwd / "data").write_bytes(template)
    (user.cwd / "data").chmod(0o640)
    (tmp_path / "other.in").write_text("{member}")
    (tmp_path / "table.csv").write_text("viscosity,name\n400,a b\n5d3,$(x)\n")
    options = "--parameters", tmp_path / "table.csv", "--template", "data", "--template", "../other.in:other"
    user("run", "-n", 1, *options, "--output", tmp_path / "out", "--", "sh", "-c", "stat -c %a data > mode")
    expected = b" &PARM01\r\n ! caf\xe9\r\n viscAh=5.0e+03, name='$(x)', n=002 ${HOME} /\r\n"
    assert [(tmp_path / "out/2" / name).read_bytes() for name in ("data", "other", "mode")] == [
        expected,
        b"2",
        b"640\n",
    ]
    assert b"viscAh=4.0e+02, name='a b'" in (tmp_path / "out/1/data").read_bytes()
    user("run", "-n", 1, *options, "--array", "1", "--", "sh", "-c", "echo more >> data")
    assert (user.cwd / "data.yours").read_bytes() == template
    (user.cwd / "data").write_text("{viscosty}")
    assert "template data: there is no parameter" in user("submit", "-n", 1, *options, "true", status=1).stderr


def test_usage_by_the_keys_that_are_chosen(user):
    user("wait", *submit(user, "sleep 1", "--project", "gyre 2", "--cores-per-rank", "2"))
    rows = {row["project"]: row for row in json.loads(user("usage", "--by", "project,site", "--json").stdout)}
    assert set(rows["gyre 2"]) == {"project", "site", "slot_hours"} and rows["gyre 2"]["slot_hours"] * 3600 > 2
    table = list(csv.DictReader(io.StringIO(user("usage", "--csv").stdout)))
    assert {(row["project"], row["site"]) for row in table} >= {("gyre 2", "local")}
    assert "gyre 2" in user("usage").stdout
    assert json.loads(user("usage", "--since", "2999-01-01", "--json").stdout) == []
    assert "choose from" in user("usage", "--by", "colour", status=2).stderr


def test_a_filled_template_is_newer_than_what_was_made_from_another_members(user):
    (user.cwd / "config").write_text("{member}\n")
    script, template = "[ built -nt config ] || cp config built; cat built", ("--template", "config")
    for member in (1, 2):
        assert user("run", "-n", 1, "--array", member, *template, "sh", "-c", script).stdout.endswith(f"{member}\n")
    [first] = submit(user, script, "--array", 3, *template)
    [second] = submit(user, script, "--array", 4, "--input-from", f"{first}:*", *template)
    user("wait", second)
    assert user("logs", second).stdout == "4\n"
    assert (user.cwd / "config").read_text() == "{member}\n"


def test_a_filled_template_that_is_only_passed_on_stays_older_than_what_was_made_from_it(user):
    (user.cwd / "config").write_text("{member}\n")
    script = "[ state -nt config ] || { sleep 0.1; cp config state; }; echo step >> state; cat state"
    [first] = submit(user, script, "--array", 3, "--template", "config")
    [second] = submit(user, script, "--input-from", f"{first}:*")
    user("wait", second)
    assert user("logs", second).stdout == "3\nstep\nstep\n"


def test_the_names_of_one_file_stay_one_file(towline):
    (towline.cwd / "deck").write_text("1\n")
    (towline.cwd / "latest").write_text("older\n")
    towline("submit", "-n", 1, "--", "sh", "-c", "ln -f deck latest; echo 1 > a; ln a b; ln -s a link")
    taken = ["--input-from", "1:*", "--input-from", "1:a:other", "--input-from", "1:[bl]*:third"]
    script = "echo 2 >> b; echo 2 >> latest; echo 3 >> third/b; cat a deck other/a third/link"
    assert towline("run", "-n", 1, *taken, "--", "sh", "-c", script).stdout.split() == ["1", "2", "1", "2", "1", "1"]
    assert [(towline.cwd / name).read_text() for name in ("a", "b", "deck", "latest")] == ["1\n2\n"] * 4
