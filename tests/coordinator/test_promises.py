"""The promises at their edges. `settle` runs to the end, and checks each job's result and that nothing is left."""

import asyncio
import re

import pytest

from tests.simulation import parts, ranks
from tests.simulation.disks import Disk
from tests.simulation.program import Rank, pages_of
from tests.simulation.rank_processes import RankProcesses
from tests.simulation.world import TIMING
from tests.support.scene import Scene
from towline.pilot.image.records import LacksFile
from towline.protocol import api
from towline.protocol.base import Refusal
from towline.protocol.deployment import Timing
from towline.site.leases import Leases
from towline.store.api import StoreError
from towline.store.server.copies.forwarding import Forwarder
from towline.store.server.roots import Roots


def test_an_undisturbed_job_keeps_two_checkpoints_and_then_only_its_output():
    scene = Scene()
    job = scene.submit()
    scene.until_checkpoints(job, 5)
    assert [checkpoint.number for checkpoint in scene.record(job).kept] == [4, 5]
    scene.settle()
    status = scene.status(job)
    assert (status.state, len(status.incarnations), len(status.snapshot.sites)) == ("completed", 1, 2)
    assert all(len(checkpoint.sites) == 2 for checkpoint in status.checkpoints)
    assert scene.record(job).kept == []


def test_a_restart_resumes_from_the_newest_checkpoint():
    scene = Scene()
    job = scene.submit()
    scene.until_checkpoints(job, 3)
    scene.kill_pilots()
    scene.settle()
    assert [each.resumed_from for each in scene.status(job).incarnations] == [None, 3]


def test_a_cut_that_beat_the_kill_counts_after_its_ranks_are_dead():
    scene = Scene()
    job = scene.submit()
    scene.copy_s = 5.0
    scene.until(lambda: scene.record(job).candidates)
    scene.kill_pilots()
    scene.until(lambda: not scene.record(job).holds_slots)
    assert not scene.record(job).checkpoints
    scene.settle()
    assert scene.status(job).incarnations[1].resumed_from == 1


def test_a_cut_never_counts_once_the_next_epoch_is_stored():
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=200)
    scene.until_checkpoints(job, 1)
    scene.faults.strike("storage_full", "a", 80)
    scene.until(lambda: scene.record(job).candidates)
    scene.kill_pilots()
    scene.until(lambda: scene.record(job).epoch == 2, limit_s=75)
    scene.settle()
    assert [checkpoint.epoch for checkpoint in scene.status(job).checkpoints].count(1) == 1


def test_with_one_storage_in_reach_a_job_runs_on_but_nothing_counts():
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=40)
    scene.until_checkpoints(job, 1)
    scene.faults.strike("storage_down", "a", 200)
    scene.wait(190)
    status = scene.status(job)
    assert (status.state, len(status.checkpoints)) == ("paused", 1)
    assert "the storage at a is out of reach" in status.reason
    scene.settle()
    assert len(scene.status(job).incarnations) == 1


def test_a_submission_is_refused_while_only_one_site_can_keep_it_and_says_why():
    scene = Scene("ab", compute="b")
    spec = scene.users[0].specs[0] if scene.submit() else None
    scene.faults.strike("storage_down", "a", 100)
    with pytest.raises(Refusal, match="cannot be stored at 2 sites") as refusal:
        scene.ask(api.Submit(key="k", specs=[spec], uploaded_to="b"))
    assert refusal.value.code == "storage"
    assert len(scene.checker.jobs) == 1


def test_a_full_disk_is_named_and_a_third_site_takes_the_copies():
    scene = Scene("abc", compute="b")
    job = scene.submit()
    scene.until_checkpoints(job, 1)
    (full,) = set(scene.record(job).checkpoints[0].sites) - {"b"}
    scene.faults.strike("storage_full", full, 100)
    scene.until_checkpoints(job, 3)
    assert full not in scene.record(job).checkpoints[-1].sites
    assert [site.name for site in scene.ask(api.GetSites()) if "full" in (site.problem or "")] == [full]
    scene.settle()


def test_a_deployment_of_one_site_says_that_it_keeps_one_copy():
    scene = Scene("a", compute="a")
    job = scene.submit()
    scene.settle()
    assert {tuple(checkpoint.sites) for checkpoint in scene.status(job).checkpoints} == {("a",)}
    assert "keeps one copy" in scene.story(job)


def test_a_job_waits_while_both_copies_of_its_newest_checkpoint_are_out_of_reach():
    scene = Scene()
    job = scene.submit()
    scene.until_checkpoints(job, 3)
    for site in scene.record(job).checkpoints[-1].sites:
        scene.faults.strike("storage_down", site, 200)
    scene.kill_pilots()
    scene.wait(190)
    status = scene.status(job)
    assert status.state == "queued"
    assert "every copy of checkpoint 3 is out of reach" in status.reason
    scene.settle()
    assert {each.resumed_from for each in scene.status(job).incarnations[1:]} == {3}


@pytest.mark.parametrize(("destroyed", "resumed_from"), [(1, 2), (2, None)])
def test_a_job_falls_back_when_every_copy_is_destroyed_and_its_story_says_so(destroyed, resumed_from):
    scene = Scene()
    job = scene.submit()
    scene.until_checkpoints(job, 3)
    for checkpoint in scene.record(job).kept[-destroyed:]:
        scene.destroy(checkpoint.root)
    scene.kill_pilots()
    scene.settle()
    assert scene.status(job).incarnations[-1].resumed_from == resumed_from
    assert "every copy of checkpoint 3 has been destroyed" in scene.story(job)


@pytest.mark.parametrize(("marking_rate", "gap_s"), [(3.0, 20), (0.2, 120)])
def test_inputs_and_output_are_rebuilt_as_each_site_loses_its_storage_in_turn(marking_rate, gap_s):
    scene = Scene()
    job = scene.submit(steps=5)
    scene.settle()
    scene.marking_rates = [marking_rate]
    for site in "abcab":
        scene.stores.damage(site, 1.0)
        scene.wait(gap_s)
    status = scene.status(job)
    for stored in (status.inputs, status.snapshot):
        assert sum(scene.stores.is_whole(stored.root, site) for site in "abc") >= 2


def test_copies_at_a_site_that_stays_away_are_made_again_elsewhere():
    scene = Scene()
    job = scene.submit(steps=5)
    scene.settle()
    snapshot = scene.status(job).snapshot
    scene.faults.strike("storage_down", snapshot.sites[0], 1e6)
    scene.wait(400)
    assert all(scene.stores.is_whole(snapshot.root, site) for site in "abc")


def test_failovers_do_not_put_off_the_copies_that_stand_in_for_a_site_that_stays_away():
    scene = Scene()
    job = scene.submit(steps=5)
    scene.settle()
    snapshot = scene.status(job).snapshot
    scene.faults.strike("storage_down", snapshot.sites[0], 1e6)
    for _ in range(3):
        scene.wait(5 * scene.deployment.timing.patience_s)
        scene.faults.strike("election")
    assert all(scene.stores.is_whole(snapshot.root, site) for site in "abc")


def test_a_pinned_checkpoint_outlives_newer_ones_and_a_failover_until_the_pin_ends():
    scene = Scene()
    scene.marking_rates = [3.0]  # after slow collections a store rests for longer than this test allows
    job = scene.submit(steps=300)
    scene.until_checkpoints(job, 1)
    root = scene.record(job).kept[0].root
    scene.ask(api.Pin(id=job, root=root, for_s=100))
    scene.faults.strike("election")
    scene.wait(90)
    assert not scene.stores.missing(root)
    scene.wait(10 + 2 * TIMING.lease_s)  # the new leader gave the pin its full time again
    assert scene.stores.missing(root)
    with pytest.raises(Refusal, match="replaced"):
        scene.ask(api.Pin(id=job, root=root, for_s=100))


def test_the_next_epoch_waits_out_the_lease_of_a_pilot_that_outlives_its_kill():
    scene = Scene()
    job = scene.submit()
    scene.until_checkpoints(job, 1)
    queue, began_s = scene.queues[scene.site_of(job)], scene.kernel.now_s
    (allocation,) = [each for each in queue.running if any(node.hosted_launches for node in each.nodes)]
    queue.kill(allocation, "expired", linger_s=60)
    for node in allocation.nodes:
        node.freeze(40)
    scene.until(lambda: scene.record(job).epoch == 2)
    assert scene.kernel.now_s - began_s > 5
    scene.settle()


@pytest.mark.parametrize(
    ("kind", "for_s"),
    [
        ("coordinator_crash", 3),
        ("coordinator_crash", 100),
        ("coordinator_freeze", 60),
        ("election", 0),
        ("clock_step", 0),
        ("agent_crash", 10),
        ("site_cut_off", 12),
        ("queue_down", 100),
    ],
)
@pytest.mark.parametrize("replicas", [1, 3])
def test_a_passing_fault_restarts_no_job(kind, for_s, replicas):
    scene = Scene(replicas=replicas)
    job = scene.submit(ranks=8)
    scene.until_checkpoints(job, 1)
    scene.faults.strike(kind, "b", for_s)
    scene.settle()
    assert scene.record(job).epoch == 1


def test_a_job_at_a_site_that_stays_cut_off_moves_away():
    scene = Scene()
    job = scene.submit(steps=100)
    scene.until_checkpoints(job, 2)
    site = scene.site_of(job)
    scene.faults.strike("site_cut_off", site, 400)
    scene.wait(20)
    assert (scene.status(job).state, scene.status(job).reason) == ("paused", f"{site} is out of reach")
    scene.until(lambda: scene.record(job).outcome)
    assert site not in scene.status(job).incarnations[-1].sites
    scene.settle()


def test_a_job_that_ends_during_a_partition_is_committed_once():
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=10)
    scene.until(lambda: any(gang.steps >= 8 for gang in scene.gangs))
    scene.faults.strike("site_cut_off", "b", 100)
    scene.settle()
    assert (scene.record(job).epoch, scene.story(job).count("completed:")) == (1, 1)


def test_output_that_stays_out_of_reach_is_made_again_elsewhere():
    scene = Scene()
    job = scene.submit(steps=20)
    scene.until(lambda: scene.record(job).exit, step_s=0.005)
    scene.faults.strike("site_cut_off", scene.site_of(job), 500)
    scene.until(lambda: scene.record(job).outcome, limit_s=400)
    scene.settle()
    assert (scene.record(job).epoch, scene.story(job).count("completed:")) == (2, 1)


def test_fifty_expiries_use_no_retry():
    scene = Scene(compute="b", wall_limit_s=30.0)
    job = scene.submit(steps=1600)
    scene.settle()
    assert scene.record(job).epoch > 50
    assert (scene.record(job).outcome, scene.record(job).retries_used) == ("completed", 0)


def test_a_program_that_fails_uses_its_retries_and_then_fails_with_its_output():
    scene = Scene()
    job = scene.submit(fails_at=12, retries=2)
    scene.settle()
    status = scene.status(job)
    assert (status.state, status.reason, len(status.incarnations)) == ("failed", "rank 0 exited with status 1", 3)
    assert scene.stores.contents[status.snapshot.root].state.files[0][0] == 12


STAGES = {
    "queued": lambda job: job.incarnation is None,
    "starting": lambda job: job.incarnation and job.ranks == "starting",
    "cutting": lambda job: job.incarnation and job.incarnation.asked_cut > job.incarnation.answered_cut,
    "copying": lambda job: job.candidates,
    "stopping": lambda job: job.incarnation and job.ranks == "stopping",
    "committing output": lambda job: job.exit,
    "completed": lambda job: job.outcome,
}


@pytest.mark.parametrize("stage", STAGES)
def test_cancelling_in_any_state_leaves_nothing_behind(stage):
    scene = Scene(wall_limit_s=30.0)
    scene.copy_s = 2.0
    job = scene.submit()
    scene.until(lambda: STAGES[stage](scene.record(job)), step_s=0.005)
    scene.users[0].cancel(job)
    scene.settle()
    assert scene.record(job).outcome == ("completed" if stage in ("committing output", "completed") else "cancelled")


def test_of_two_gangs_that_each_need_the_whole_pool_one_runs_and_the_other_holds_nothing():
    scene = Scene()
    jobs = [scene.submit(ranks=8), scene.submit(ranks=8)]
    scene.until_checkpoints(jobs[0], 1)
    assert (scene.status(jobs[1]).state, scene.record(jobs[1]).incarnation) == ("queued", None)
    assert scene.status(jobs[1]).reason
    scene.settle()


def test_a_link_that_drops_while_a_pilot_is_queued_does_not_lose_the_pilot():
    scene = Scene(compute="b", queue_wait_s=20.0)
    job = scene.submit(ranks=4)
    scene.until(lambda: scene.queues["b"].allocations)
    requested = [allocation.request.id for allocation in scene.queues["b"].allocations]
    scene.faults.strike("site_cut_off", "b", 100)
    scene.until(lambda: scene.record(job).incarnation)
    assert set(scene.record(job).incarnation.pilots) <= set(requested)


def test_nothing_times_out_after_a_day(monkeypatch):
    """Leases, steps and the grain of timers are stretched, or this would take minutes."""
    monkeypatch.setattr(ranks, "COMPUTE_S", (99.0, 100.0))
    scene = Scene("ab", compute="b", timing=Timing(lease_s=600, patience_s=1500, idle_pilot_s=600, orphan_s=7200))
    job = scene.submit(steps=900, checkpoint_every_s=3600)
    scene.until(lambda: any(gang.steps for gang in scene.gangs), step_s=1)
    scene.kernel.timer_grain_s = 30.0
    scene.wait(90_100)
    assert (scene.record(job).outcome, scene.record(job).epoch) == ("completed", 1)


def test_a_drained_site_loses_its_jobs_by_a_planned_move_and_stays_drained_after_a_failover():
    scene = Scene()
    job = scene.submit(steps=100, checkpoint_every_s=1000)
    scene.wait(30)
    site = scene.site_of(job)
    scene.ask(api.Drain(site=site, draining=True))
    scene.faults.strike("election")
    scene.settle()
    _, second = scene.status(job).incarnations
    assert site not in second.sites
    assert second.resumed_from is not None


def test_a_failover_in_the_middle_of_a_move_leaves_no_job_parked():
    scene = Scene()
    job = scene.submit(steps=100, checkpoint_every_s=1000)
    scene.wait(30)
    site = scene.site_of(job)
    scene.ask(api.Drain(site=site, draining=True))
    scene.until(lambda: scene.record(job).incarnation.stay_parked, step_s=0.005)
    scene.ask(api.Drain(site=site, draining=False))
    scene.faults.strike("election")
    scene.settle()
    assert scene.record(job).outcome == "completed"


@pytest.mark.parametrize("seed", [1, 2, 3])
def test_a_new_leader_finishes_the_rescue_that_it_inherits_and_knows_how_far_the_job_has_come(seed):
    scene = Scene(seed=seed, wall_limit_s=200.0)
    job = scene.submit(steps=300, checkpoint_every_s=1000)
    scene.until(lambda: (ranks := scene.record(job).incarnation) and ranks.stay_parked, step_s=0.005)
    scene.faults.strike("election")
    scene.until(lambda: scene.record(job).epoch > 1)
    record = scene.record(job)
    assert len(record.checkpoints) == 2 and 180 < record.progress_s < 200, "its first cut, and its last"
    assert "its pilot was about to end" in str(scene.story(job))
    scene.settle()


def test_a_restore_that_keeps_failing_on_healthy_pilots_fails_the_job(monkeypatch):
    scene = Scene()
    job = scene.submit()
    scene.until_checkpoints(job, 1)

    async def fail_to_restore(rank_processes, phase, saved):
        rank_processes._context.break_off("no room for its memory")
        await asyncio.Event().wait()

    monkeypatch.setattr(RankProcesses, "load", fail_to_restore)
    scene.kill_pilots()
    scene.until(lambda: scene.record(job).outcome)
    status = scene.status(job)
    assert (status.state, len(status.incarnations)) == ("failed", 4)
    node = scene.record(job).incarnation.nodes[0].name
    assert status.reason == f"it went wrong 3 times in a row, last on {node}: no room for its memory"


def test_a_restore_goes_on_to_a_site_that_has_the_jobs_large_file(monkeypatch):
    monkeypatch.setattr(RankProcesses, "left_behind", ["/data/forcing"])
    scene = Scene()
    job = scene.submit()
    scene.until_checkpoints(job, 1)
    load, tried = RankProcesses.load, []

    async def load_at_second_site(rank_processes, phase, saved):
        context = rank_processes._context
        tried.append(context.launch.nodes[context.node].endpoint.site)
        if tried[-1] == tried[0]:
            raise LacksFile("it lacks /data/forcing")
        await load(rank_processes, phase, saved)

    monkeypatch.setattr(RankProcesses, "load", load_at_second_site)
    scene.kill_pilots()
    scene.until(lambda: scene.record(job).outcome)
    assert scene.record(job).outcome == "completed" and scene.record(job).has_left_files


def test_a_job_that_cannot_be_checkpointed_for_now_says_so_while_it_lasts():
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=200)
    scene.until_checkpoints(job, 1)
    scene.faults.strike("storage_full", "b", 40)
    scene.wait(30)
    # The probe names both servers. A copy that was under way names the one that refused it.
    assert re.fullmatch(r"no checkpoint can count: (store [01] at b: its disk is full(; )?)+", scene.status(job).reason)
    scene.until_checkpoints(job, len(scene.record(job).checkpoints) + 2)
    assert scene.status(job).reason is None


def test_a_job_whose_cuts_keep_failing_says_so_once(monkeypatch):
    async def refuse(frozen, writer):
        raise StoreError("its store takes no writes", "full")

    monkeypatch.setattr(parts.Frozen, "store", refuse)
    scene = Scene()
    job = scene.submit(steps=200)
    scene.wait(60)
    assert scene.record(job).incarnation.answered_cut > 1
    node = scene.record(job).incarnation.nodes[0].name
    assert scene.status(job).reason == f"its last cut failed: its store takes no writes (on {node})"
    assert scene.story(job).count("cut failed") == 1


@pytest.mark.parametrize("queue_wait_s", [1.0, 100.0])
def test_a_job_leaves_a_dead_pilot_that_an_agent_with_an_older_disk_has_submitted_again(queue_wait_s):
    scene = Scene(compute="b", queue_wait_s=queue_wait_s)
    job = scene.submit(steps=100)
    scene.until_checkpoints(job, 1)
    (agent,) = scene.agents["b"]
    older = next(memory for memory in agent.saved if memory.pilots)
    agent.host.crash()
    scene.kill_pilots()
    scene.wait(40)
    agent.start(older)
    scene.until(lambda: not scene.record(job).is_live or scene.record(job).epoch > 1, limit_s=40)
    scene.settle()


@pytest.fixture
def no_early_copies(monkeypatch):
    """They are only hints, and would leave no chunk with a single copy for long."""
    monkeypatch.setattr(Forwarder, "add", lambda *_: None)


@pytest.mark.parametrize("stage", ["copying", "committing output"])
@pytest.mark.usefixtures("no_early_copies")
def test_a_store_server_that_stays_down_with_the_only_copy_of_a_chunk_holds_a_job_up_only_briefly(stage, monkeypatch):
    monkeypatch.setattr(parts, "STEPS_PER_BLOCK", 1000)  # so that every later cut builds on the first
    scene = Scene()
    scene.copy_s = 5.0
    job = scene.submit(steps=400 if stage == "copying" else 20, checkpoint_every_s=30)
    scene.until(lambda: STAGES[stage](scene.record(job)), step_s=0.005)
    root = (scene.record(job).exit or scene.record(job).candidates[0]).root
    (server,) = scene.servers_with(scene.stores.contents[root].state.blocks[0])
    server.stop(125)
    scene.until(lambda: scene.record(job).checkpoints or scene.record(job).outcome, limit_s=120)
    assert scene.record(job).epoch == (1 if stage == "copying" else 2)
    scene.settle()


def test_a_job_restarts_if_even_a_cut_that_wrote_everything_again_is_stranded(monkeypatch):
    scene = Scene()
    job = scene.submit(steps=400)

    async def make_durable(roots, request, real=Roots.make_durable):
        state = scene.stores.contents[request.root].state
        if state.instants and state.instants[0][0] == 1:
            raise StoreError("no copy of a chunk is in reach: its server has just gone down")
        return await real(roots, request)

    monkeypatch.setattr(Roots, "make_durable", make_durable)
    scene.until(lambda: scene.record(job).checkpoints, limit_s=120)
    assert scene.record(job).epoch == 2
    scene.settle()


@pytest.mark.parametrize("stage", ["copying", "committing output"])
def test_a_long_outage_of_all_storage_in_the_middle_of_a_copy_restarts_no_job(stage):
    scene = Scene("ab", compute="b")
    scene.copy_s = 5.0
    job = scene.submit(steps=200 if stage == "copying" else 20, checkpoint_every_s=30)
    scene.until(lambda: STAGES[stage](scene.record(job)), step_s=0.005)
    scene.faults.strike("storage_down", "a", 100), scene.faults.strike("storage_down", "b", 100)
    scene.settle()
    assert scene.record(job).epoch == 1


def test_output_is_made_again_if_a_server_goes_down_after_its_site_has_confirmed_it():
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=20, checkpoint_every_s=1000)
    scene.faults.strike("storage_full", "a", 50)
    scene.wait(45)
    (server,) = scene.servers_with(scene.record(job).exit.root)
    server.stop(125)
    scene.until(lambda: scene.record(job).outcome, limit_s=120)
    assert (scene.record(job).outcome, scene.record(job).epoch) == ("completed", 2)


def test_a_launch_that_no_node_acknowledges_is_made_again_and_uses_no_retry(monkeypatch):
    scene = Scene()
    with monkeypatch.context() as patch:
        patch.setattr(Leases, "launch", lambda *_: None)  # as when the agent's disk hangs
        job = scene.submit()
        scene.until(lambda: scene.record(job).epoch == 2, limit_s=3 * scene.deployment.timing.patience_s)
    scene.settle()
    assert "its launch was not acknowledged at" in scene.story(job)
    assert (scene.record(job).outcome, scene.record(job).retries_used) == ("completed", 0)


@pytest.mark.parametrize("has_copies_on_the_way", [False, True])
def test_one_wipe_that_destroys_a_stuck_cut_and_the_fresh_one_after_it_restarts_no_job(
    monkeypatch, has_copies_on_the_way
):
    scene = Scene()
    job = scene.submit(steps=400, checkpoint_every_s=3)
    scene.until_checkpoints(job, 1)

    async def stuck(*_):
        raise StoreError("the link is slow")

    with monkeypatch.context() as patch:
        patch.setattr(Roots, "make_durable", stuck)
        scene.until(lambda: any(candidate.whole for candidate in scene.record(job).candidates))
        if not has_copies_on_the_way:  # such a copy may outlive the wipe
            scene.until(lambda: all(len(scene.servers_with(each.root)) > 1 for each in scene.record(job).candidates))
        for candidate in scene.record(job).candidates:
            scene.destroy(candidate.root)
    scene.settle()
    assert scene.record(job).epoch == 1 and (has_copies_on_the_way or "a cut was destroyed" in scene.story(job))


def test_a_job_restarts_if_the_cuts_that_it_takes_after_a_loss_are_lost_too(monkeypatch):
    scene = Scene()
    job = scene.submit(steps=400, checkpoint_every_s=3)

    async def make_durable(roots, request, real=Roots.make_durable):
        state = scene.stores.contents[request.root].state
        if state.instants and state.instants[0][0] == 1:
            raise StoreError("it names a chunk that is nowhere", "lost")
        return await real(roots, request)

    monkeypatch.setattr(Roots, "make_durable", make_durable)
    scene.until(lambda: scene.record(job).checkpoints, limit_s=120)
    assert scene.record(job).epoch == 2 and "wrote everything again was destroyed" in scene.story(job)


def test_the_story_gives_each_checkpoints_size_pause_and_time_to_count():
    scene = Scene()
    job = scene.submit()
    scene.until_checkpoints(job, 6)
    figures = [line.figures for line in scene.ask(api.GetStory(id=job)) if line.kind == "checkpointed"]
    assert len(figures) >= 6 and all(each["pause_s"] > 0 and each["count_s"] > 0 for each in figures)
    # Rank 0's file has one block, which changes every tenth step. One of its two pages changes every sixth.
    block, page = Disk.inline_below_bytes, len(pages_of(job, 0, Rank(value=0))[0])
    assert {each["size_bytes"] for each in figures} == {block + 2 * page}
    first, *later = (each["written_bytes"] for each in figures)
    assert first == block + 2 * page and min(later) < block <= max(later)
    assert set(later) <= {0, page, block, block + page}
