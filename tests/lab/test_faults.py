"""Each fault really strikes, and a job that runs through it still gives the right answer."""

import json
import shutil
import time

import pytest

from tests.support.halo import halo_job
from tests.support.lab import site, trace, wait_until
from towline.client import Client
from towline.lab.network import TOOL_PATH
from towline.protocol.base import Refusal
from towline.protocol.deployment import Timing

TIMING = Timing(lease_s=4, patience_s=30, idle_pilot_s=30)
TC = shutil.which("tc", path=TOOL_PATH)
ONE_NODE = {"node_limit": 1, "max_nodes_per_pilot": 1}


class Running:
    """A job of four ranks that cannot end before `finish`, so that every fault meets it however slow the machine is."""

    def __init__(self, lab, directory, run_s):
        self.lab, self.client = lab, Client(lab.home)
        self.hold = directory / "shared" / "hold"
        job, self.expected = halo_job(directory / "input", ranks=4, run_s=run_s, hold=self.hold)
        (self.id,) = self.client.submit(job)
        self.next_checkpoint()

    @property
    def status(self):
        return self.client.status(self.id)

    def newest(self):
        return max((checkpoint.number for checkpoint in self.status.checkpoints), default=0)

    def next_checkpoint(self):
        """One that was cut after this call began."""
        wanted = self.newest() + 2
        wait_until(lambda: self.newest() >= wanted, 90, "a checkpoint")

    def finish(self):
        self.next_checkpoint()
        self.hold.unlink()
        (status,) = self.client.wait([self.id], 120)
        assert (status.state, b"".join(self.client.logs(self.id))) == ("completed", self.expected)
        return len(status.incarnations)


@pytest.fixture
def shared(tmp_path):
    (tmp_path / "shared").mkdir()
    return [str(tmp_path / "shared")]


@pytest.fixture
def run(start_lab, tmp_path, shared):
    started = []

    def start(run_s, **options):
        lab = start_lab(trace(site("a", **ONE_NODE), site("b", **ONE_NODE)), timing=TIMING, shared=shared, **options)
        started.append(Running(lab, tmp_path, run_s))
        return started[-1]

    yield start
    for job in started:
        print(job.lab.logs())
        job.client.close()


def log_of(lab, daemon):
    return (lab.files.logs / f"{daemon}.log").read_text()


def test_losing_agents_restarts_no_job_and_doubles_no_pilot(run):
    job = run(25, agents=2)
    lab = job.lab

    def acting():
        def began(index):
            lines = [json.loads(line) for line in log_of(lab, f"agent-b-{index}").splitlines()]
            return max((line["at"] for line in lines if line["text"] == "acting for the site"), default=0)

        return f"agent-b-{max((0, 1), key=began)}"

    for kind in ("lose_host", "freeze", "wipe"):
        victim = acting()
        lab.fault(kind, daemon=victim)
        wait_until(lambda victim=victim: acting() != victim)
        job.next_checkpoint()
        lab.heal()
        wait_until(lambda: all(daemon.listens for daemon in lab.state().daemons))
    assert job.finish() == 1
    assert sum(event["event"] == "queued" for event in lab.events()) == 2


def test_a_sole_agent_comes_back_with_an_empty_or_older_disk(run):
    job = run(12)
    job.lab.fault("copy_disk", daemon="agent-b-0")
    for kind in ("kill", "wipe", "rewind"):
        job.lab.fault(kind, daemon="agent-b-0", duration_s=0.2)
        job.next_checkpoint()
    assert job.finish() == 1


def test_an_outbound_only_site_runs_ranks_and_holds_copies(run):
    job = run(8, outbound_only=["b"])
    job.lab.kill(job.lab.wait_for_pilot("a").id)
    assert job.finish() == 2
    assert job.status.incarnations[-1].resumed_from and sorted(job.status.snapshot.sites) == ["a", "b"]


def test_a_crashed_node_is_waited_out_and_a_frozen_one_goes_on(run):
    job = run(10)
    job.lab.fault("freeze_pilots", site="b", duration_s=1.5 * TIMING.lease_s)
    job.next_checkpoint()
    assert len(job.status.incarnations) == 1
    job.lab.crash(job.lab.wait_for_pilot("b").id)
    assert job.finish() == 2


def test_a_pilot_that_outlives_its_kill_changes_nothing(run):
    job = run(10)
    zombie = job.lab.wait_for_pilot("b").id
    job.lab.fault("outlive_kill", pilot=zombie, duration_s=300)
    wait_until(lambda: len(job.status.incarnations) == 2)
    assert next(pilot for pilot in job.lab.state().pilots if pilot.id == zombie).processes > 1
    assert job.finish() == 2


def test_the_faults_of_a_trace_strike_and_end(run):
    job = run(25)
    lab = job.lab

    def listening():
        return {daemon.name for daemon in lab.state().daemons if daemon.listens}

    everyone = listening()
    for kind, fields in (("gateway_crash", {"site": "b"}), ("coordinator_crash", {})):
        hit = lab.fault(kind, **fields)
        assert [f"{kind}: {name}" for name in everyone - listening()] == [hit]
        lab.heal()
        job.next_checkpoint()

    lab.fault("storage_full", site="b")
    wait_until(lambda: any(each.problem for each in job.client.sites()), what="the full disk to show")
    lab.heal()
    lab.fault("slow_gateway", site="a", factor=0.01)
    assert "tbf" in "".join(lab.run_at("a", [TC, "qdisc"], f"gateway-a-{index}").stdout for index in (0, 1))
    lab.fault("clock_step", site="b", offset_s=-86400)
    lab.fault("kill", daemon="agent-b-0", duration_s=0)
    wait_until(lambda: json.loads(log_of(lab, "agent-b-0").splitlines()[-1])["at"] < time.time() - 80000)
    job.next_checkpoint()
    assert len(job.status.incarnations) == 1

    lab.fault("storage_lost", site="b")
    assert everyone - listening() == {"store-b-0", "store-b-1"}
    assert not list((lab.home / "sites" / "b").glob("store*/*"))
    lab.heal()
    job.next_checkpoint(), job.next_checkpoint()  # so that the output builds on no cut that was destroyed
    assert job.finish() == 1
    assert sorted(job.status.snapshot.sites) == ["a", "b"]


@pytest.mark.parametrize("kind", ["submit_times_out", "queue_hides"])
def test_a_queue_that_misbehaves_is_asked_once(start_lab, tmp_path, shared, kind):
    lab = start_lab(trace(site("a", wait_s=(2, 2), slots_per_node=4, **ONE_NODE)), timing=TIMING, shared=shared)
    lab.fault(kind, site="a")
    job = Running(lab, tmp_path, run_s=6)
    with job.client:
        lab.fault("queue_down", site="a")
        assert job.finish() == 1
    assert sum(event["event"] == "queued" for event in lab.events()) == 1


def test_a_fault_that_cannot_be_carried_out_says_why(start_lab):
    lab = start_lab(start=["gateway"])
    for words, kind, fields in (
        ("the kinds are", "meteor", {}),
        ("one of kestrel", "queue_down", {"site": "kestral"}),
        ("gateway-pool-1", "freeze", {"daemon": "x"}),
        ("needs its factor", "slow_gateway", {"site": "pool"}),
        ("no pilot x runs", "kill_pilot", {"pilot": "x"}),
        ("two different sites", "link_cut", {"source": "pool", "to": "pool"}),
        ("negative", "queue_down", {"site": "pool", "duration_s": -1}),
        ("no older disk", "rewind", {"daemon": "gateway-pool-0"}),
    ):
        with pytest.raises(Refusal, match=words):
            lab.fault(kind, **fields)
    assert not lab.state().faults


def test_members_are_submitted_failed_refused_and_cancelled_as_the_trace_says(start_lab):
    shape = {"ranks": 2, "run_s": 1, "requested_s": 2, "step_ms": 50, "state_bytes_per_rank": 1e5}
    fates = {
        "plain": {"ranks": 3, "exchanges_per_step": 2.5},
        "fails": {"fails_after_run_s": 0.5},
        "too wide": {"ranks": 1000, "unplaceable": True},
        "cancelled": {"user": "Dr. Ö", "submit_s": 0.5, "cancel_s": 1, "run_s": 500, "requested_s": 500},
    }
    members = [{"id": id, "user": "u", "sent_bytes_per_rank_step": 1e4, **shape, **rest} for id, rest in fates.items()]
    lab = start_lab(trace(site("a"), site("b"), members=members), members=True)
    with Client(lab.home) as client:
        jobs = client.wait([job.id for job in wait_until(lambda: client.jobs()[2:] and client.jobs())], 120)
    assert {job.name: job.state for job in jobs} == {"plain": "completed", "fails": "failed", "cancelled": "cancelled"}
    assert [event["member"] for event in lab.events() if event["event"] == "member refused"] == ["too wide"]
