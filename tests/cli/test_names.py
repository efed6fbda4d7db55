"""NAME:MEMBER names a job wherever an id does."""

import json

import numpy
import pytest

from towline.client import Client, Job


def test_members_are_named_by_name_and_number(towline, tmp_path):
    command = "--", "sh", "-c", "echo member {member} of $0 | tee out"
    towline("submit", "-n", 1, "--name", "gyre", "--array", "136-138", *command, "the first")
    towline("submit", "-n", 1, "--name", "gyre", "--array", "137", *command, "the second")
    towline("submit", "-n", 1, "--name", "analysis", "--", "true")
    towline("wait", "gyre:136-138", "analysis", "2")
    assert towline("logs", "gyre:137").stdout == "member 137 of the second\n"
    assert json.loads(towline("status", "gyre:138", "--json").stdout)["id"] == "3"
    assert "completed" in towline("history", "gyre:136").stdout + towline("why", "analysis").stdout
    towline("fetch", "gyre:136,137", tmp_path / "out")
    assert (tmp_path / "out/136/out").read_text() == "member 136 of the first\n"
    towline("remove", "gyre:137")
    assert towline("logs", "gyre:137").stdout == "member 137 of the first\n"
    assert "no job gyre:9" in towline("cancel", "gyre:9", status=1).stderr
    assert "as in gyre:136" in towline("status", "gyre", status=1).stderr


def test_a_name_does_not_mean_a_trial_that_is_older_than_its_array(towline, tmp_path):
    towline("submit", "-n", 1, "--name", "gyre", "--", "echo", "trial")
    towline("submit", "-n", 1, "--name", "gyre", "--array", "1-2", "--", "true")
    for words in (("wait", "gyre"), ("fetch", "gyre", tmp_path / "out"), ("cancel", "gyre"), ("remove", "gyre")):
        assert "gyre is an array" in towline(*words, status=1).stderr
    towline("submit", "-n", 1, "--needs", "gyre", "--", "true", status=1)
    towline("submit", "-n", 1, "--name", "gyre", "--", "echo", "second trial")
    towline("wait", "gyre", "gyre:1-2")
    assert towline("logs", "gyre").stdout == "second trial\n"


def test_a_name_that_reads_as_ids_is_never_taken_for_them(towline):
    towline("submit", "-n", 1, "--array", "1-3", "--", "true")
    names = ["01-03", "2", "2027-01-03T06:00", "2027-01-03", "20270106", "50-60"]
    for name in names:
        towline("submit", "-n", 1, "--name", name, "--", "echo", name)
    towline("wait", "1-9")
    for words in (("remove", "01-03"), ("status", "01-03"), ("submit", "-n", 1, "--needs", "01-03", "true")):
        assert "is the name of job 4, and also stands for 1-3" in towline(*words, status=1).stderr
    assert "is the name of job 5, and also stands for 2" in towline("remove", "2", status=1).stderr
    assert json.loads(towline("status", "2", "--json").stdout)["id"] == "2"
    for id, name in enumerate(names[2:], 6):
        assert json.loads(towline("status", name, "--json").stdout)["id"] == str(id)
        assert towline("logs", name).stdout == f"{name}\n"
    towline("submit", "-n", 1, *(f"--needs={name}" for name in names[2:]), "--", "true")
    towline("wait", "last")
    towline("remove", "2-2", *names[2:])
    assert [job["id"] for job in json.loads(towline("status", "--json").stdout)] == ["1", "3", "4", "5", "10"]
    assert "is not a job's id or name" in towline("wait", "9-3", status=2).stderr


def test_a_lone_id_or_pattern_is_a_list_of_one(towline, tmp_path):
    towline("submit", "-n", 1, "--array", "1-12", "--", "touch", "a.tmp", "b.nc")
    towline("wait", "1-12")
    with Client(towline.home) as client:
        assert [job.id for job in client.wait("12")] == [job.id for job in client.jobs("12")] == ["12"]
        assert client.status(12) == client.wait(12)[0] == client.fetch(12, tmp_path / "all")
        assert client.wait(job for job in ()) == []
        assert Job(command="true", ranks=1, input=towline.cwd).input == str(towline.cwd)
        with pytest.raises(ValueError, match="`software` must be 'mine' or 'site'"):
            Job(command="true", ranks=1, software="Site")
        assert client.story(12) == client.story("12")
        client.fetch("12", tmp_path / "out", exclude="*.tmp")
        assert [path.name for path in (tmp_path / "out").iterdir()] == ["b.nc"]
        assert client.check(Job(command="true", ranks=1, input=str(towline.cwd), needs="12"))[0].needs == ["12"]
        client.remove("12")
        assert [job.id for job in client.jobs()] == [str(number) for number in range(1, 12)]


def test_a_rerun_takes_any_kind_of_number_or_names_the_argument(towline):
    towline("submit", "-n", 1, "--", "true")
    towline("wait", 1)
    with Client(towline.home) as client:
        with pytest.raises(ValueError, match="`memory_per_rank_bytes` must be a whole number"):
            client.rerun(["1"], memory_per_rank_bytes=0.5)
        with pytest.raises(ValueError, match="`priority` must be a whole number"):
            client.set_priority(["1"], "high")
        again = client.rerun(["1"], memory_per_rank_bytes=2e8, max_time_s=numpy.float64(1000))
        assert client.wait(again)[0].state == "completed"


def test_a_lone_member_goes_to_a_folder_though_a_job_was_fetched_to_the_top(towline, tmp_path):
    towline("submit", "-n", 1, "--name", "gyre", "--array", "1-2", "--", "sh", "-c", "echo first > out")
    towline("submit", "-n", 1, "--", "sh", "-c", "echo analysis > out")
    towline("submit", "-n", 1, "--name", "gyre", "--array", "2", "--", "sh", "-c", "echo second > out")
    towline("wait", "1-4")
    for jobs in ("1-2", "3", "gyre:2"):
        towline("fetch", jobs, tmp_path / "results")
    found = [(tmp_path / "results" / folder / "out").read_text() for folder in (".", "1", "2", "job-4")]
    assert found == ["analysis\n", "first\n", "first\n", "second\n"]


def test_words_with_two_readings_are_refused(towline):
    assert "M may mean months or minutes" in towline("remove", "--older-than", "1M", status=2).stderr
    refusal = towline("submit", "--dry-run", "-n", 1, "echo", "--time", "10d", status=2).stderr
    assert "The options after echo may be its own or Towline's" in refusal
    assert "echo --time 10d" in towline("submit", "--dry-run", "-n", 1, "--", "echo", "--time", "10d").stdout
    (towline.cwd / "job.toml").write_text('ranks = 1\ncommand = "echo 5"\n')
    assert "echo 5" in towline("submit", "job.toml", "--dry-run").stdout
