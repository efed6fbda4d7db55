"""Files and commands outside a job's directory."""

import subprocess

from tests.end_to_end.test_submitters_files import seen_as
from tests.known_issues.runner import known_issue
from tests.support.command import TOWLINE
from tests.support.lab import site, trace
from towline.client import Client, Job, Refusal


def is_repeated(client, job):
    try:
        return bool(client.submit(job))
    except Refusal:
        return False


@known_issue("key-counts-program-that-job-made")
def test_a_job_that_installs_a_program_where_it_may_write_is_repeated(towline, tmp_path):
    (place := tmp_path / "place").mkdir()
    towline("submit", "-n", 1, "true")
    job = Job(command=["sh", "-c", f"cp /usr/bin/true {place}/tool; {place}/tool"], ranks=1, input=str(towline.cwd))
    job.key, job.software, job.env = "k", "mine", {"TOWLINE_WRITABLE": str(place)}
    with Client(towline.home) as client:
        assert client.wait(client.submit(job))[0].state == "completed"
        return is_repeated(client, job)


@known_issue("command-in-makefile-stays-behind")
def test_a_command_in_a_makefile_is_the_submitters(start_lab, tmp_path):
    lab = start_lab(trace(site("east", node_limit=1), site("west", node_limit=1)), stores=1)
    (inputs := tmp_path / "in").mkdir()
    (inputs / "Makefile").write_text("all:\n\tmcookie\n")
    command = [*seen_as("/usr/bin/true", "/usr/bin/mcookie"), TOWLINE, "run", "-n", "1", "make"]
    done = subprocess.run(command, cwd=inputs, env=lab.env, input="", capture_output=True, text=True, timeout=200)
    assert done.returncode == 0 or "--bring /usr/bin/mcookie" in done.stderr, done.stderr
    return done.returncode == 0
