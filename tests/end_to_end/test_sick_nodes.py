"""Real ranks on nodes that are sick, or that get no orders."""

import pytest

from tests.support.halo import halo_job
from tests.support.lab import site, start_lab, trace, wait_until  # noqa: F401
from towline.client import Client, Job
from towline.protocol.deployment import Timing


@pytest.fixture
def running(start_lab, tmp_path):  # noqa: F811
    """A job on two nodes, which steps on until the test has ended. It must then complete rightly."""
    (shared := tmp_path / "shared").mkdir()
    lab_trace = trace(site("kestrel", max_nodes_per_pilot=1, notice_s=12), site("marlin"))
    lab = start_lab(lab_trace, timing=Timing(lease_s=4, patience_s=8), shared=[str(shared)])
    job, expected = halo_job(tmp_path / "in", 4, 1, shared / "hold", sites=["kestrel"], checkpoint_every="1h")
    with Client(lab.home) as client:
        [name] = client.submit(job)
        wait_until(lambda: client.status(name).state == "running")
        client.checkpoint([name])
        yield lab, client, name
        (shared / "hold").unlink()
        [status] = client.wait([name], 120)
        assert (status.state, b"".join(client.logs(name))) == ("completed", expected)


def next_incarnation(client, name):
    return wait_until(lambda: client.status(name).incarnations[1:], 180, "a restart")[0]


@pytest.mark.parametrize(("fault", "why"), [("node_disk_full", "cannot use"), ("node_no_store", "reaches no store")])
def test_a_sick_node_is_named_and_its_job_goes_on_elsewhere(running, fault, why):
    lab, client, name = running
    host = client.status(name).incarnations[0].nodes[1]
    client.hold([name])
    lab.fault(fault, node=host)
    client.release([name])
    assert why in wait_until(lambda: client.sites()[0].sick_nodes)[host]
    assert f"node {host} is sick" in " ".join(lab.towline("sites").stdout.split())
    wait_until(lambda: (now := client.status(name)).state == "running" and host not in now.incarnations[-1].nodes, 120)
    assert list(client.sites()[0].sick_nodes) == [host]


def test_a_suspended_rank_restarts_its_job_from_its_checkpoint(running):
    lab, client, name = running
    lab.fault("rank_stopped", node=client.status(name).incarnations[0].nodes[1])
    assert next_incarnation(client, name).resumed_from == 1
    assert any(line.kind == "stopped" and "suspended" in line.text for line in client.story(name))


def preempt_without_a_lease(lab, daemon):
    pilots = [pilot.id for pilot in lab.busy("kestrel")]
    lab.fault("kill", daemon=daemon)
    lapsed_s = lab.state().now_s + 4
    wait_until(lambda: lab.state().now_s > lapsed_s)
    for pilot in pilots:
        lab.preempt(pilot)
    wait_until(lambda: all(each.state == "ended" for each in lab.state().pilots if each.id in pilots))
    lab.heal()


@pytest.mark.parametrize("daemon", ["coordinator-kestrel-0", "agent-kestrel-0"])
def test_nodes_with_no_lease_save_themselves_on_a_notice(running, daemon):
    lab, client, name = running
    preempt_without_a_lease(lab, daemon)
    assert next_incarnation(client, name).resumed_from == 2
    assert "saved itself" in [line.kind for line in client.story(name)]


def test_ranks_that_wait_for_a_lease_to_change_a_file_are_saved_too(start_lab, tmp_path):  # noqa: F811
    lab = start_lab(trace(site("kestrel", notice_s=12), site("marlin")), timing=Timing(lease_s=4, patience_s=8))
    changes = ["echo step >> log", "echo step >&3", "ln -f log link", "touch log"]
    script = "exec 3> log; " + "".join(f"while sleep 0.2; do {change}; done & " for change in changes) + "wait"
    (inputs := tmp_path / "in").mkdir()
    job = Job(command=["bash", "-c", script], ranks=1, input=str(inputs), sites=["kestrel"], checkpoint_every="1h")
    with Client(lab.home) as client:
        [name] = client.submit(job)
        wait_until(lambda: client.status(name).state == "running")
        preempt_without_a_lease(lab, "coordinator-kestrel-0")
        assert next_incarnation(client, name).resumed_from == 1
