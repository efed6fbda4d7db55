"""A fault excuses only what it has touched. Each test doctors a scene after a fault that has nothing to do with it."""

import contextlib

import msgspec
import pytest

from tests.simulation.breach import Breach
from tests.support.scene import Scene
from towline.coordinator.state.records import Copies
from towline.pilot.proxy.proxy import Proxy
from towline.protocol.base import Refusal


@pytest.fixture
def scene():
    """Its job is in its second epoch, and the loss of a disk has cost no commit."""
    scene = Scene("ab", compute="b")
    scene.job = scene.submit(steps=10_000, checkpoint_every_s=10)
    scene.until_checkpoints(scene.job, 1)
    scene.kill_pilots()
    scene.until_checkpoints(scene.job, 3)
    scene.lost_a_disk = True
    return scene


def commit(scene, key, row):
    scene.checker.committed({key: msgspec.msgpack.encode(row)})


def test_a_lost_disk_lets_no_old_epoch_have_a_lease(scene):
    with pytest.raises(Breach, match="leased out of its time"):
        scene.checker.leased(scene.gangs[0].hosted_launches[0])


def test_a_lost_disk_lets_no_epoch_be_skipped(scene):
    with pytest.raises(Breach, match="went from epoch"):
        commit(
            scene,
            f"job/{scene.job}",
            msgspec.structs.replace(scene.record(scene.job), incarnation=None, epochs_before=77),
        )


def test_a_lost_disk_lets_no_gang_start_afresh(scene, monkeypatch):
    def launch(proxy, launch, real=Proxy._launch):
        real(proxy, msgspec.structs.replace(launch, resume=None))

    monkeypatch.setattr(Proxy, "_launch", launch)
    scene.kill_pilots()
    with pytest.raises(Breach, match="did not resume from the checkpoint that counts"):
        scene.wait(100)


def test_a_lost_disk_lets_no_signal_move(scene):
    for step, gang in enumerate([scene.gangs[0], scene.gangs[-1]]):
        (hosted := gang.hosted_launches[0]).begun = False
        with pytest.raises(Breach, match="after a restart") if step else contextlib.nullcontext():
            scene.events.came(hosted, 0, ("10", step))


def test_a_copy_is_not_struck_off_for_damage_to_another(scene):
    scene.stores.destroyed["another chunk"] = {"a"}
    key = f"copies/{scene.record(scene.job).kept[-1].root}"
    copies = msgspec.msgpack.decode(scene.control.records[key], type=Copies)
    with pytest.raises(Breach, match="was struck off"):
        commit(scene, key, msgspec.structs.replace(copies, sites=["b"]))


def test_a_store_that_was_full_long_ago_lets_no_checkpoint_go(scene):
    scene.faults.strike("storage_full", "a", 1)
    scene.wait(80)
    job = scene.record(scene.job)
    with pytest.raises(Breach, match="let one of its newest two checkpoints go"):
        commit(scene, f"job/{job.id}", msgspec.structs.replace(job, kept=job.kept[-1:]))


@pytest.mark.parametrize("code", ["storage", "lost"])
def test_a_refusal_needs_a_recent_fault(scene, code):
    scene.faults.strike("storage_down", "a", 1)
    scene.checker.answered(scene.users[0], Refusal("no", "storage"))
    scene.wait(80)
    with pytest.raises(Breach, match="a sound submission was refused"):
        scene.checker.answered(scene.users[0], Refusal("no", code))


def test_a_vanished_manifest_spares_only_what_its_own_root_may_have_named():
    scene = Scene("ab", compute="b")
    scene.destroy(scene.record(job := scene.cancel_with_one_copy()).exit.root)
    scene.faults.strike("storage_full", "a", 0)
    scene.until(lambda: scene.record(job).outcome)
    scene.settle()
    other = scene.submit(steps=5)
    scene.until(lambda: scene.record(other).outcome)
    scene.settle()
    for server in (server for servers in scene.stores.servers.values() for server in servers):
        server.disk.database.execute("INSERT INTO checked_facts (key, value) VALUES ('missed/another root', 1e9)")
    needed = scene.checker._commits.history.needed
    scene.checker._commits.history.needed = lambda: [each for each in needed() if each[0] != other]
    assert "chunks that nothing needs" in scene.checker.untidy()
