"""What jobs of one deployment share, and what they keep from its past."""

import contextlib
import shutil
from pathlib import Path

from tests.cli.test_processors import start_with_an_older_site
from tests.known_issues.runner import known_issue
from tests.support.command import Command
from tests.support.lab import wait_until
from tests.support.scenario import compile_into
from tests.upgrade.releases import Job, cache_of_all_workers, install_release, write_trace
from towline import lab as labs
from towline.host.home import Home
from towline.net import credentials
from towline.protocol.identity import Identity

PROGRAMS = Path(__file__).with_name("programs")


@known_issue("old-releases-job-crashes-on-long-puts")
def test_a_job_that_the_first_release_launched_survives_two_long_puts(tmp_path, tmp_path_factory):
    home, hurry = tmp_path / "lab", tmp_path / "shared" / "hurry"
    hurry.parent.mkdir()
    old, new = (
        Command(
            home, tmp_path, install_release("e28670a", tmp_path / "release", cache_of_all_workers(tmp_path_factory))
        ),
        Command(home, tmp_path),
    )
    up = ["lab", "up", write_trace(tmp_path / "trace.json"), "--coordinators", 1, "--shared", hurry.parent]
    with contextlib.ExitStack() as stack:
        stack.callback(labs.down, home)
        old(*up)
        command = [*compile_into(tmp_path / "in", "mpicc.mpich", PROGRAMS / "long_puts.c"), hurry]
        job = Job(old, tmp_path / "in", 2, command, "--checkpoint-every", "2s")
        wait_until(lambda: "HOLD" in old("logs", job.id, "--stderr").stdout, 200)
        old("lab", "down")
        new(*up)
        hurry.touch()
        wait_until(lambda: job.status(new)["state"] in ("completed", "failed"), 200)
        return job.status(new)["state"] == "completed"


@known_issue("exit-132-passes-for-sigill")
def test_a_job_that_exits_with_the_status_of_sigill_runs_once(towline):
    start_with_an_older_site(towline)
    towline("submit", "-n", 1, "--", "sh", "-c", "exit 132")
    towline("wait", 1, status=1)
    return "may lack an instruction" not in towline("history", 1).stdout


@known_issue("restored-home-exports-revoked-credential")
def test_a_home_from_a_backup_exports_no_revoked_credential_to_a_new_folder(towline, tmp_path):
    towline("init")
    backup = shutil.copytree(towline.home, tmp_path / "backup")
    home, store = Home(towline.home), Identity("store", "0", "local")
    credentials.revoke(home, [home.credential(store)])
    towline("export", "local", tmp_path / "new", TOWLINE_HOME=str(backup))
    shutil.copytree(tmp_path / "new", towline.home, dirs_exist_ok=True)
    return not credentials.is_revoked(home, store)
