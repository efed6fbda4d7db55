"""A file that is made in the input directory after the submission never passes as absent in silence."""

import asyncio
import contextlib
import re
import shlex
import subprocess

import pytest

from tests.client.played import shell
from tests.support.command import TOWLINE
from towline.cli.late_inputs import note_missed_inputs
from towline.client import Client, Refusal
from towline.client.stale import late_inputs
from towline.store.api import StoreError


@contextlib.contextmanager
def running(towline, script):
    command, pipe = [TOWLINE, "run", "-n", "1", "--", "sh", "-c", f"echo started; {script}"], subprocess.PIPE
    with subprocess.Popen(
        command, cwd=towline.cwd, env=towline.env, stdin=subprocess.DEVNULL, stdout=pipe, stderr=pipe, text=True
    ) as run:
        try:
            assert run.stdout.readline() == "started\n"
            yield run
        finally:
            run.terminate()


def follow_advice(towline, run, name):
    said = next(line for line in run.stderr if name in line)
    command = re.search("run (.*)", said)[1].replace("towline put", f"{shlex.quote(str(TOWLINE))} put")
    subprocess.run(command, shell=True, env=towline.env, check=True)


def test_run_names_a_stop_file_and_the_command_that_sends_it(towline):
    (towline.cwd / "control").mkdir()
    with running(towline, "until [ -e control/STOP ]; do sleep 0.05; done; rm control/STOP; ! cat control/STOP") as run:
        (towline.cwd / "control/STOP").touch()
        follow_advice(towline, run, "control/STOP")
        assert run.wait(60) == 0, run.stderr.read()


@pytest.mark.parametrize(
    ("look", "status"),
    [
        ("cat forcing/2020.nc", 1),
        ("test -r $PWD/forcing/2020.nc", 1),
        ("ls forcing/2020.nc", 1),
        ("cat other", 0),
        ("cat 2020.nc", 0),
        ("test -e forcing/2020.nc || ls $(seq 50000) 2>/dev/null", 1),
        ("ls $(seq 25000) forcing/2020.nc 2>/dev/null", 1),
    ],
)
def test_run_fails_only_if_the_job_has_looked_for_such_a_file(towline, look, status):
    (towline.cwd / "forcing").mkdir()
    with running(towline, f"cat notes; until [ -e GO ]; do sleep 0.05; done; {look} || echo default") as run:
        while "notes" not in run.stderr.readline():
            pass
        for name in ("forcing/2020.nc", "notes", "GO"):
            (towline.cwd / name).write_text("late")
        follow_advice(towline, run, "GO")
        said = run.stderr.read()
        assert (run.wait(60), run.stdout.read()) == (status, "default\n")
    assert ("2020.nc and did not find it" in said, "notes and did not" in said) == (bool(status), False)


def test_wait_and_fetch_name_a_file_that_was_looked_for_before_a_restart(towline, tmp_path):
    wait_for = "until [ -e {} ]; do sleep 0.05; done".format
    script = f"{wait_for('one')}; test -e forcing.nc; touch looked; {wait_for('two')}"
    job = towline("submit", "-n", 1, "--", "sh", "-c", script).stdout.strip()
    for path in (towline.cwd / "forcing.nc", towline.cwd / "unused", tmp_path / "one", tmp_path / "two"):
        path.touch()
    towline("put", job, tmp_path / "one")
    while "looked" not in towline("ls", job).stdout:
        pass
    towline("hold", job), towline("put", job, tmp_path / "two"), towline("release", job)
    for said in (towline("wait", job, status=1).stderr, towline("fetch", job, tmp_path / "out", status=1).stderr):
        assert f"job {job} looked for {towline.cwd}/forcing.nc" in said and "unused" not in said


@pytest.mark.parametrize(
    ("error", "fails"),
    [
        (None, True),
        (StoreError("no server answers"), True),
        (ConnectionError("reset"), True),
        (Refusal("too many fetches", "busy"), True),
        (Refusal("it has been removed", "unknown_job"), False),
    ],
)
def test_a_completed_job_that_cannot_be_checked_does_not_pass(towline, monkeypatch, capsys, error, fails):
    async def read(*_):
        raise error or await asyncio.Future()

    (towline.cwd / "forcing.nc").touch()
    job = towline("submit", "-n", 1, "true").stdout.strip()
    monkeypatch.setattr(late_inputs.JobUses, "read", read)
    monkeypatch.setattr(late_inputs, "_PATIENCE_S", 0.1)
    with Client(towline.home) as client:
        assert note_missed_inputs(client, client.wait([job]), since=1.0) == fails
    assert (f"job {job} has completed, but could not be checked" in capsys.readouterr().err) == fails


def test_a_late_file_is_named_however_it_came_and_whatever_the_job_then_wrote(towline, tmp_path):
    def submit(script):
        command = "sh", "-c", f"until [ -e {tmp_path}/gate/go ]; do sleep 0.05; done; {script}"
        return towline("submit", "-n", 1, "--env", f"TOWLINE_WRITABLE={tmp_path}/gate", "--", *command).stdout.strip()

    shell(tmp_path, "mkdir -p gate download/2020 project; echo 5 | tee download/2020/today project/today")
    late = {
        "restart": submit("[ -e restart ] || echo 1 >restart"),
        "obs/2020/today": submit("cat obs/2020/today || true"),
        "forcing/today": submit("cat forcing/today || true"),
    }
    sound = submit("[ -e flag ] || echo set >flag; [ -d out ] || mkdir out; cat obs/other || true")
    shell(towline.cwd, "echo 100 >restart; echo set >flag; mkdir out; mv ../download obs; ln -s ../project forcing")
    (tmp_path / "gate/go").touch()
    towline("wait", sound)
    for name, job in late.items():
        assert f"looked for {towline.cwd / name} and" in towline("wait", job, status=1).stderr
    again = towline("rerun", late["restart"]).stdout.strip()
    assert "Only a new submission takes new files" in towline("wait", again, status=1).stderr
