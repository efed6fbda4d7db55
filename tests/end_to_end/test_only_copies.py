"""A fetch keeps what the job has not built on, and writes only what the job itself has done."""

import pytest

from tests.cli import test_writes
from tests.client.played import files_in, shell
from tests.end_to_end.test_branch import GATE
from tests.support.lab import wait_until
from towline.client import Client, download
from towline.store.tree_patterns import Patterns

lab, towline = test_writes.lab, test_writes.towline


@pytest.fixture
def client(lab, towline, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", towline.env["XDG_STATE_HOME"])
    with Client(lab.home) as client:
        yield client
        client.cancel([job.id for job in client.jobs(unended=True)])


def submit(towline, script, *options):
    return towline("submit", "-n", 1, *options, "--", "bash", "-c", script).stdout.split()


def await_gate(client, job):
    wait_until(lambda: client.status(job).state == "running" and "began" in [each.name for each in client.ls(job)], 300)
    client.checkpoint(job)


def test_a_second_array_of_the_same_name_gets_folders_of_its_own(towline, tmp_path):
    first, second = (submit(towline, f"echo {text} >f", "--array", "1-2") for text in ("cold", "warm"))
    for ids in (first, second):
        towline("wait", *ids), towline("fetch", *ids, "../out"), towline("remove", *ids)
    assert files_in(tmp_path / "out") == {"1/f": "cold", "2/f": "cold"} | {f"job-{id}/f": "warm" for id in second}


def test_below_writes_a_rerun_replaces_its_first_try_and_another_users_job_writes_nothing(towline, client, tmp_path):
    shell(tmp_path, "rm -r project/*; echo mine >project/f")
    [job] = submit(towline, "echo $SRANDOM$SRANDOM >../project/f", "--writes", "../project")
    [status] = client.wait([job])
    status.user = "somebody else"
    client._run(download.fetch(client._session, [(status, towline.cwd)], Patterns(), None))
    assert files_in(tmp_path / "project") == {"f": "mine"}
    towline("fetch", job, "../out")
    towline("wait", rerun := towline("rerun", job).stdout.strip())
    first_try = files_in(tmp_path / "project")
    towline("fetch", rerun, "../out")
    assert list(files_in(tmp_path / "project")) == ["f"] and files_in(tmp_path / "project") != first_try


def test_a_fetch_of_a_running_job_puts_nothing_in_the_way_of_its_delivery(towline, client, tmp_path):
    script = f"exec 3>hist.1; echo 1 >&3; {GATE}; echo 2 >&3"
    [job] = submit(towline, script, "--deliver", f"hist.*:west:{tmp_path}/out")
    await_gate(client, job)
    towline("fetch", job, "../out")
    assert [path.name for path in tmp_path.glob("out/[!.]*")] == ["began"]


def test_files_of_a_put_or_a_branch_do_not_come_to_the_submitted_directory(towline, client, tmp_path):
    shell(
        tmp_path, "echo observed | tee work/read work/edited; echo 'member {member}' >text; mkdir obs; touch obs/1 go"
    )
    [parent] = submit(towline, f"{GATE}; cat read >seen; sed -i s/member/run/ edited")
    await_gate(client, parent)
    templates = "--template", "../text:read", "--template", "../text:edited"
    member = towline("branch", parent, "--array", 7, *templates).stdout.strip()
    towline("cancel", parent), towline("put", member, "../obs")
    await_gate(client, member)
    towline("hold", member), towline("release", member)  # so the list of those files passes through a checkpoint
    towline("put", member, "../go"), towline("wait", member)
    towline("fetch", member, "."), towline("fetch", member, "../out")
    own = {"began": "", "seen": "member 7", "edited": "run 7"}
    assert files_in(towline.cwd) == own | {"read": "observed", "edited.yours": "observed"}
    assert not (towline.cwd / "obs").exists()
    assert files_in(tmp_path / "out") == own | {"read": "member 7", "obs/1": "", "go": ""}
