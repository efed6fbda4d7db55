"""Files and commands outside a job's directory."""

from tests.known_issues.runner import known_issue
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
