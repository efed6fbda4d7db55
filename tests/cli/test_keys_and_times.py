"""A repeat under a key is refused if a time has changed that the job was shown, and not for one that it was not."""

import os
import subprocess

import pytest

from tests.cli.test_keys import client, job_of, python_job
from towline.client import Refusal

__all__ = ["client"]


@pytest.fixture
def data(tmp_path):
    (tmp_path / "data/day").mkdir(parents=True)
    (tmp_path / "data/day/wind").write_text("west")
    (tmp_path / "data/latest").symlink_to("day")
    return tmp_path / "data"


@pytest.mark.parametrize("software", ["mine", None])
def test_a_repeat_is_refused_if_a_time_that_the_job_prints_has_changed(towline, client, data, software):
    by_descriptor = f"import os; print(os.fstat(os.open('{data}/day', 0)).st_mtime)"
    commands = {
        f"cat {data}/day/wind; date +%s -r {data}/day/wind": data / "day/wind",
        f"date +%s -r {data}/day": data / "day",
        f"cd {data}; find . -printf '%T@ '": data / "day/wind",
        f"stat -c %Y {data}/latest": data / "latest",
        f'/usr/bin/python3 -c "{by_descriptor}"': data / "day",
    } | ({} if software else {"date +%s -r ..": towline.cwd.parent})
    for number, (command, path) in enumerate(commands.items()):
        os.utime(path, (1234567, 1234567), follow_symlinks=False)
        job = job_of(towline, ["sh", "-c", command], key=str(number), software=software)
        job.bring = [str(data)] if software else []
        [id] = client.submit(job)
        assert client.wait([id])[0].state == "completed" and b"1234567" in b"".join(client.logs(id)), command
        assert client.submit(job) == [id]
        os.utime(path, (1e9, 1e9), follow_symlinks=False)
        with pytest.raises(Refusal, match=f"looked at {path}, and that has another time now"):
            client.submit(job)


@pytest.mark.parametrize("software", ["mine", None])
def test_folders_that_a_job_only_passes_through_or_imports_from_may_change(towline, client, tmp_path, software):
    code, job = python_job(towline, tmp_path, "import json; os.path.realpath(__file__)", software=software)
    job.command, job.env = ["bash", "-c", f"cd $PWD; /usr/bin/python3 {code}/model.py"], {"PYTHONPATH": str(code)}
    assert client.wait(first := client.submit(job))[0].state == "completed"
    for folder in (code, towline.cwd.parent, towline.cwd.parent.parent):
        os.utime(folder)
    assert client.submit(job) == first


@pytest.mark.parametrize("name", ["day", "day/wind", "latest"])
def test_until_a_job_has_ended_the_times_of_all_that_it_brought_count(towline, client, data, name):
    for each in ("day", "latest"):  # as when both are made in one tick of the clock
        os.utime(data / each, (2e9, 2e9), follow_symlinks=False)
    job = job_of(towline, "sleep 600", key="k", software="mine", bring=[str(data)])
    first = client.submit(job)
    assert client.submit(job) == first
    os.utime(data / name, (1e9, 1e9), follow_symlinks=False)
    with pytest.raises(Refusal, match=f"{name} is not as it was then"):
        client.submit(job)
    client.cancel(first)


def test_the_times_of_an_input_and_of_standard_input_count(towline, client, data):
    subprocess.run(["cp", data / "day/wind", towline.cwd], check=True)
    job = job_of(towline, "gzip", key="k", stdin=str(data / "day/wind"))
    client.wait(first := client.submit(job))
    assert client.submit(job) == first
    for path, words in {data / "day/wind": "another time", towline.cwd / "wind": "in the input files"}.items():
        os.utime(path, (1e9, 1e9))
        with pytest.raises(Refusal, match=words):
            client.submit(job)


def test_the_time_of_the_folder_for_temporary_files_does_not_count(towline, client, data, monkeypatch):
    monkeypatch.setattr("tempfile.tempdir", str(data))
    job = job_of(towline, ["date", "-r", str(data)], key="temporary")
    assert client.wait(ids := client.submit(job))[0].state == "completed"
    os.utime(data, (1e9, 1e9))
    assert client.submit(job) == ids


def test_the_folders_that_csh_passes_in_search_of_the_home_may_change(towline, client):
    quiet, dating = (job_of(towline, ["csh", "-fc", f"cd $cwd; {end}"], key=end) for end in (":", "date -r .."))
    first, _ = (client.wait(client.submit(job))[0].id for job in (quiet, dating))
    os.utime(towline.cwd.parent)
    assert client.submit(quiet) == [first]
    with pytest.raises(Refusal, match="another time now"):
        client.submit(dating)
