"""Bugs that a seed found. A change to the code moves every seed, so each is staged here by hand."""

import asyncio
import contextlib
import signal

import pytest

from tests.coordinator.test_storage_upkeep import unmount
from tests.simulation import parts
from tests.simulation.breach import Breach
from tests.simulation.replicas import ControlStore
from tests.simulation.world import TIMING
from tests.support.scene import Scene
from towline.coordinator.state import epochs
from towline.coordinator.state.tables import read_meta
from towline.pilot.lead.cutter import Cutter
from towline.protocol import api
from towline.protocol.causes import DataUnreadable
from towline.protocol.orders import Broken
from towline.protocol.stops import StepTooLong
from towline.site.saved_state import SavedState
from towline.store.api import StoreError, digest_of
from towline.store.server.blobs import DiskBlobs
from towline.store.server.chunk_store import ChunkStore
from towline.store.server.copies.forwarding import Forwarder


def test_a_slow_cut_with_nothing_new_to_put_does_not_stop_the_scheduler(monkeypatch):
    """Seed 36 at first: the rate that the scheduler learned from it was zero."""
    monkeypatch.setattr(parts, "STEPS_PER_BLOCK", 1000)
    scene = Scene("ab", compute="b", kind="on_demand")
    job = scene.submit(steps=100)
    scene.until_checkpoints(job, 1)
    (hosted,) = scene.gangs[0].hosted_launches.values()
    scene.until(lambda: hosted.parked, step_s=0.001)
    scene.faults.strike("storage_down", "b", 4.5)
    scene.until_checkpoints(job, 3)
    scene.submit()
    scene.settle()
    assert scene.control.term == 1


def test_a_lead_does_not_blame_a_restore_for_data_that_another_node_cannot_reach(monkeypatch):
    """Seed 2000147: while the coordinator was away, the lead lost patience and reported a failed restore."""
    scene = Scene("ab", compute="b")

    async def start(files, saved, real=parts.Workspace.start):
        if files._context.node and files._context.launch.incarnation.epoch == 1:
            scene.kernel.nature.after(0.0, scene.faults.strike, "coordinator_freeze", "a", 2 * TIMING.patience_s)
            await asyncio.sleep(1.0)
            raise StoreError("no copy is in reach")
        await real(files, saved)

    monkeypatch.setattr(parts.Workspace, "start", start)
    job = scene.submit(ranks=4)
    scene.until(lambda: scene.gangs)
    scene.wait(1.5 * TIMING.patience_s)
    reports = [
        report
        for node in scene.queues["b"].nodes.values()
        for kept in node._proxy._reports.values()
        for report in kept.values()
    ]
    assert [type(report.cause) for report in reports if isinstance(report, Broken)] == [DataUnreadable]
    scene.settle()
    assert scene.record(job).outcome == "completed"


def test_a_job_goes_on_after_the_commit_that_stopped_it_is_lost_with_the_disk():
    """Seed 1003877: the records said that it ran, on a pilot that was alive and had no ranks."""
    scene = Scene("a", compute="a", mirrored=True)
    job = scene.submit(steps=100, checkpoint_every_s=1000)
    scene.until(lambda: any(gang.steps > 2 for gang in scene.gangs))
    scene.faults.strike("storage_down", "a", 20)
    scene.wait(5)
    disk = ControlStore(scene.control.term, scene.control.records)
    (hosted,) = scene.gangs[0].hosted_launches.values()
    hosted.node.signal_a_rank(signal.SIGKILL)
    scene.until(lambda: not scene.record(job).holds_slots, limit_s=10)
    (replica,) = scene.replicas
    replica.host.crash()
    scene.control, scene.lost_a_disk = disk, True
    replica.start()
    scene.until(lambda: scene.record(job).outcome)
    scene.settle()


def test_output_is_not_made_again_because_its_site_is_the_last_to_come_back_from_an_outage():
    scene = Scene("ab", compute="b")
    scene.copy_s = 5.0
    job = scene.submit(steps=20, checkpoint_every_s=30)
    scene.until(lambda: scene.record(job).exit, step_s=0.005)
    scene.faults.strike("storage_down", "a", 100), scene.faults.strike("storage_down", "b", 104)
    scene.settle()
    assert scene.record(job).epoch == 1


def test_a_cut_names_the_site_at_which_an_earlier_one_left_a_chunk_that_it_needs(monkeypatch):
    """Seed 3015907: it did not, and that site collected the only copy."""
    monkeypatch.setattr(parts, "STEPS_PER_BLOCK", 1000)
    monkeypatch.setattr(Forwarder, "add", lambda *_: None)

    def store(cutter, capture, cut, copy_to=(), *others, real=Cutter.store, **options):
        copy_to = ["c"] if cut == 1 else copy_to  # as when its own site is full
        return real(cutter, capture, cut, copy_to, *others, **options)

    monkeypatch.setattr(Cutter, "store", store)
    scene = Scene(compute="b")
    job = scene.submit(steps=40, checkpoint_every_s=30)
    scene.copy_s = 1e6  # so that no cut counts
    scene.until(lambda: scene.record(job).exit)
    assert scene.record(job).exit.sources == ["b", "c"]


async def test_a_late_reader_of_a_damaged_chunk_does_not_drop_the_copy_that_has_replaced_it(tmp_path):
    """Seed 62615: a small chunk's row was deleted by its digest alone."""
    store, digest = ChunkStore(tmp_path, DiskBlobs(tmp_path / "chunks"), None), digest_of(b"small")
    await store.write({digest: b"small"}, None)
    await store.index.change(lambda db: db.execute("UPDATE chunks SET data = x'00'").rowcount)
    seen_by_the_late_reader = [store.inspector.read(row) for row in store.table.rows([digest])]
    assert await store.read([digest]) == {}
    await store.write({digest: b"small"}, None)
    await store.act_on(seen_by_the_late_reader)
    assert await store.read([digest]) == {digest: b"small"}
    await store.close()


def test_a_run_is_not_over_while_a_lost_disk_hides_an_acknowledged_job():
    """Seed 36293: the checker saw no job in the records, and so none that had yet to end."""
    scene = Scene("ab", compute="b", mirrored=True)
    job = scene.submit(steps=5)
    scene.faults.strike("site_cut_off", "b", 30)
    scene.replicas[0].host.crash()
    scene.control, scene.lost_a_disk = ControlStore(), True
    scene.stores.damage("a", 1.0)
    scene.replicas[0].start()
    scene.until(lambda: job not in scene.checker.jobs, limit_s=25)
    assert "not in the records" in scene.checker.unfinished()
    scene.settle()
    assert scene.record(job).outcome == "completed"


@pytest.mark.parametrize("restarts", [0, 1, 2])
def test_no_epoch_is_used_twice_after_a_wipe_though_the_clock_is_set_back(restarts):
    scene = Scene("ab", compute="a", mirrored=True)
    (replica,) = scene.replicas
    job = scene.submit(steps=400, checkpoint_every_s=1e4)
    for _ in range(restarts):
        restarted_s = scene.kernel.now_s
        replica.host.crash()
        replica.start()
        scene.wait(20)
    scene.until(lambda: scene.record(job).incarnation and scene.record(job).ranks == "running")
    first = scene.record(job).epoch
    scene.faults.strike("storage_down", "b", 100)
    scene.kill_pilots()
    scene.until(lambda: scene.record(job).epoch > first, limit_s=90)
    lost = scene.record(job).epoch

    replica.host.crash()
    scene.control, scene.lost_a_disk = ControlStore(), True
    scene.stores.damage("a", 1.0)
    scene.kill_pilots()
    for agent in scene.agents["a"]:
        agent.host.crash()
    scene.agents["a"][0].start(SavedState())
    replica.host.wall_offset_s -= 3600 + (scene.kernel.now_s - restarted_s if restarts else 0)
    replica.start()
    scene.until(lambda: job in scene.checker.jobs and scene.record(job).epoch == first)
    scene.until(lambda: scene.record(job).epoch > first)
    assert scene.record(job).epoch > lost


def test_a_restarted_lone_coordinator_places_nothing_until_another_site_has_its_epochs():
    scene = Scene("ab", compute="a", mirrored=True)
    job = scene.submit(steps=100, checkpoint_every_s=1e4)
    scene.until(lambda: scene.record(job).incarnation and scene.record(job).ranks == "running")
    scene.faults.strike("storage_down", "b", 200)
    scene.replicas[0].host.crash()
    scene.replicas[0].start()
    scene.kill_pilots()
    scene.wait(150)
    assert scene.record(job).epoch == 1
    assert "another site" in scene.replicas[0].explanations()[0]
    scene.settle()
    assert scene.record(job).outcome == "completed"


def test_a_job_that_uses_up_its_block_of_epochs_gets_the_next(monkeypatch):
    monkeypatch.setattr(epochs, "EPOCHS_PER_BLOCK", 2)
    scene = Scene("ab", compute="a", mirrored=True)
    job = scene.submit(steps=1000, checkpoint_every_s=1e4)
    for epoch in range(1, 6):
        scene.until(lambda epoch=epoch: scene.record(job).epoch == epoch and scene.record(job).ranks == "running")
        assert read_meta(scene.control.records).epoch_floor == (epoch - 1) // 2 * 2
        scene.kill_pilots()


def fail_once_the_inputs_are_destroyed(checkpoint_every_s):
    scene = Scene("ab", compute="b")
    job = scene.submit(steps=200, fails_at=150, retries=1, checkpoint_every_s=checkpoint_every_s)
    scene.until(lambda: any(gang.steps > 20 for gang in scene.gangs))
    for site in "ab":
        unmount(scene, site)
    scene.stores.vanished.update(scene.stores.destroyed)  # they never come back
    scene.until(lambda: scene.record(job).outcome, limit_s=600)
    scene.settle()
    return scene, job


def test_a_failed_attempt_keeps_its_files_if_nothing_is_left_to_retry_from():
    scene, job = fail_once_the_inputs_are_destroyed(checkpoint_every_s=1e4)
    record = scene.record(job)
    assert (record.outcome, record.retries_used, record.state.loss) == ("failed", 0, None)
    assert "every copy of its inputs has been destroyed" in str(record.state)
    assert scene.stores.contents[record.output].state.files[0][0] == 150
    assert "rank 0 exited with status 1" in scene.story(job)


def test_a_failed_attempt_is_retried_from_a_checkpoint_though_its_inputs_are_destroyed():
    scene, job = fail_once_the_inputs_are_destroyed(checkpoint_every_s=10)
    assert "every copy of" in scene.story(job)
    assert (scene.record(job).retries_used, scene.record(job).state.exit_status) == (1, 1)


@pytest.mark.parametrize("is_slowed_by_a_fault", [True, False])
def test_a_step_may_outlast_its_pilots_only_for_a_slow_node(is_slowed_by_a_fault):
    scene = Scene("ab", compute="b", node_limit=1, max_nodes_per_pilot=1, wall_limit_s=42.0)
    if is_slowed_by_a_fault:
        machine = scene.queues["b"].add_machine()
        machine.sick_with, machine.sick_until_s = "slow", 1e4
    else:
        scene.work_of = lambda launch, rank, step: 2.0
    job = scene.submit(steps=27, own_restarts=True)
    scene.until(lambda: scene.record(job).outcome)
    assert isinstance(scene.record(job).state.cause, StepTooLong)
    with contextlib.nullcontext() if is_slowed_by_a_fault else pytest.raises(Breach, match="reached no checkpoint"):
        scene.settle()


def hold_before_its_retry():
    scene = Scene("abc", compute="c")
    job = scene.submit(steps=60, fails_at=40, retries=1, checkpoint_every_s=1e4)
    scene.until(lambda: any(gang.steps > 38 for gang in scene.gangs))
    scene.until(lambda: scene.record(job).exit, step_s=0.001)
    exit = scene.record(job).exit
    scene.ask(api.Steer(action="hold", ids=[job]))
    scene.until(lambda: scene.record(job).retries_used)
    scene.wait(200)
    assert scene.record(job).epoch == 1
    return scene, job, exit.root


@pytest.mark.parametrize("is_found_by_the_launch", [True, False])
def test_a_failed_attempt_keeps_its_files_if_its_inputs_are_destroyed_before_its_retry(is_found_by_the_launch):
    scene, job, files = hold_before_its_retry()
    scene.destroy(scene.users[0].specs[0].inputs)
    if is_found_by_the_launch:
        scene.ask(api.Steer(action="release", ids=[job]))
    scene.until(lambda: scene.record(job).outcome, limit_s=5000, step_s=1)
    record = scene.record(job)
    assert (record.outcome, record.output, record.state.loss) == ("failed", files, None)
    assert record.epoch == 1 + is_found_by_the_launch
    assert "every copy of its inputs has been destroyed" in str(record.state)
    scene.settle()


def test_a_failed_attempts_files_outlast_a_launch_that_was_lost_unheard():
    scene, job, files = hold_before_its_retry()
    scene.ask(api.Steer(action="release", ids=[job]))
    scene.until(lambda: scene.record(job).epoch == 2, step_s=0.0001)
    scene.kill_pilots()
    scene.ask(api.Steer(action="hold", ids=[job]))
    scene.destroy(inputs := scene.users[0].specs[0].inputs)
    scene.wait(2)
    scene.find_leader(None).state._maintenance.recheck(inputs)
    scene.until(lambda: scene.record(job).outcome, limit_s=30, step_s=0.001)
    assert "What was stored of it is kept" in str(scene.record(job).state)
    scene.until(lambda: scene.record(job).output == files)
    scene.settle()


def test_a_failed_attempts_files_go_once_its_retry_has_started():
    scene, job, files = hold_before_its_retry()
    assert scene.servers_with(files)
    scene.work_of = lambda launch, rank, step: 10.0
    scene.ask(api.Steer(action="release", ids=[job]))
    scene.until(lambda: not scene.servers_with(files))
    assert scene.record(job).ranks == "running"


def test_a_failed_attempts_files_go_when_their_room_is_needed():
    scene, job, files = hold_before_its_retry()
    assert scene.servers_with(files)
    scene.faults.strike("storage_full", "c", 1000)
    scene.until(lambda: not scene.servers_with(files))
    assert scene.record(job).outcome is None
