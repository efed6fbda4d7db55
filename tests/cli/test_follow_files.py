"""`run` and `fetch -f` show a job's files as its checkpoints count."""

import subprocess

import pytest

from tests.client.played import files_in
from tests.support.lab import wait_until

SCRIPT = """
rm old; mkdir tmp; echo half > tmp/part; echo 1 >> log; mv log.in log.seen
until [ -e "$TOWLINE_WRITABLE/go" ]; do sleep 0.05; done
rm -r tmp; echo 2 >> log; [ -e part ]; echo whole > result
"""


@pytest.mark.parametrize("how", ["run", "run --output", "fetch -f"])
def test_files_come_while_the_job_runs_and_go_when_it_removes_them(towline, shared_home, tmp_path, how):
    towline.env["TOWLINE_HOME"], own_home = str(shared_home), towline.env["TOWLINE_HOME"]
    (flags := tmp_path / "flags").mkdir()
    (towline.cwd / "old").touch(), (towline.cwd / "log.in").touch()
    job = ["-n", "1", "--checkpoint-every", "1s", "--env", f"TOWLINE_WRITABLE={flags}", "--", "sh", "-c", SCRIPT]
    place = towline.cwd if how == "run" else towline.cwd / "out"
    if how == "fetch -f":
        words = ["fetch", "-f", towline("submit", *job).stdout.strip(), "out"]
    else:
        words = [*how.split(), *["out"] * (how != "run"), *job]
    options = {"cwd": towline.cwd, "env": towline.env, "stdin": subprocess.DEVNULL, "stderr": subprocess.PIPE}
    with subprocess.Popen([towline.program, *words], text=True, **options) as command:
        try:
            wait_until(lambda: (place / "tmp/part").exists() and (place / "log.seen").exists())
        finally:
            (flags / "go").touch()
            towline.env["TOWLINE_HOME"] = own_home
        said = command.communicate()[1]
    assert command.returncode == 0 and "made after" not in said, said
    assert files_in(place) == {"log": "1 2", "log.seen": "", "result": "whole"}
    assert not (place / "tmp").exists()
