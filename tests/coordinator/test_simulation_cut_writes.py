"""The write of a cut, at a site of several store servers."""

import asyncio

import pytest
from msgspec.structs import replace

from tests.simulation import parts
from tests.simulation.world import TIMING
from tests.support.scene import Scene
from towline.pilot.lead.checkpoints import Checkpoints
from towline.pilot.lead.gang import Gang
from towline.protocol import api, gang
from towline.protocol.orders import CutStored
from towline.protocol.transfers import Urgency
from towline.store.admin import StoreAdmin
from towline.store.server.copies.forwarding import Forwarder


@pytest.mark.parametrize("seed", range(6))
def test_the_holders_of_each_cut_have_all_of_it_between_them_and_each_has_a_part(monkeypatch, seed):
    monkeypatch.setattr(parts, "STEPS_PER_BLOCK", 1000)  # so that later cuts only name the files' chunks
    scene, checked = Scene("ab", compute="b", seed=seed), []

    def reply(checkpoints, answer, real=Checkpoints._reply):
        if isinstance(answer, CutStored):
            chunks = set(scene.stores.contents[answer.root].chunks)
            held = [chunks.intersection(scene.stores.servers[site][at].disk.chunks) for site, at in answer.holders]
            checked.append(all(held) and set().union(*held) == chunks)
            if len(checked) == 1:  # the next cuts go to the other server
                scene.stores.servers["b"][answer.holders[0][1]].disk.full_until_s = 1e6
        real(checkpoints, answer)

    monkeypatch.setattr(Checkpoints, "_reply", reply)
    scene.submit(ranks=4, steps=500, checkpoint_every_s=5)
    scene.until(lambda: len(checked) >= 4)
    assert all(checked)


def hold_as_a_holder_vanishes(monkeypatch, seed, *, is_in_mid_cut):
    """Gives the scene, the answer to the hold's cut, how long that took, and the server."""
    monkeypatch.setattr(parts, "STEPS_PER_BLOCK", 1000)
    scene, answers, gone = Scene("ab", compute="b", seed=seed, timing=replace(TIMING, lease_s=40)), [], []

    def vanish(holders):
        gone.extend([holders[-1], scene.kernel.now_s])
        scene.kernel.nature.after(0, lambda: scene.stores.servers["b"][holders[-1][1]].stop(1e6, power_off=True))

    async def ask_all(nodes, request, reply=None, real=Gang.ask_all):
        stored = await real(nodes, request, reply)
        if is_in_mid_cut and isinstance(request, gang.Store) and request.urgency < Urgency.PERIODIC and not gone:
            files = stored[-1].parts["files"]
            vanish([("b", at) for at, each in enumerate(scene.stores.servers["b"]) if files in each.disk.chunks])
            await asyncio.sleep(0.001)
        return stored

    def reply(checkpoints, answer, real=Checkpoints._reply):
        answers.append(answer)
        real(checkpoints, answer)

    monkeypatch.setattr(Gang, "ask_all", ask_all)
    monkeypatch.setattr(Checkpoints, "_reply", reply)
    monkeypatch.setattr(Forwarder, "add", lambda *_: None)
    job = scene.submit(ranks=4, steps=500, checkpoint_every_s=1000 if is_in_mid_cut else 5)
    scene.until(lambda: scene.gangs)
    scene.copy_s = 1e6  # so that no other site has a part of a cut
    scene.until(lambda: scene.gangs[0].steps > 2 if is_in_mid_cut else answers)
    if not is_in_mid_cut:
        blocks = scene.stores.contents[answers[-1].root].chunks
        disks = enumerate(each.disk for each in scene.stores.servers["b"])
        vanish([("b", at) for at, disk in disks if any(map(disk.has_file, blocks))])
    answers.clear()
    scene.ask(api.Steer(action="hold", ids=[job]))
    scene.until(lambda: answers)
    return scene, answers[0], scene.kernel.now_s - gone[1], gone[0]


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("is_in_mid_cut", [False, True], ids=["with reused chunks", "with a node's manifest"])
def test_a_parked_cut_is_stored_without_a_host_that_vanishes_and_waits_for_no_time_out(
    monkeypatch, seed, is_in_mid_cut
):
    scene, answer, took_s, gone = hold_as_a_holder_vanishes(monkeypatch, seed, is_in_mid_cut=is_in_mid_cut)
    assert isinstance(answer, CutStored) and gone not in answer.holders
    assert took_s < scene.deployment.timing.silence_s / 2
    sound = scene.stores.servers["b"][1 - gone[1]].disk.chunks
    assert all(chunk in sound for chunk in scene.stores.contents[answer.root].chunks)


def test_a_site_that_is_short_of_room_is_audited_once_for_chunks_that_it_holds_twice(monkeypatch):
    scene, audits = Scene("ab", compute="b"), []

    def collect(admin, site, keep, *, audit, real=StoreAdmin.collect):
        audits.extend([site] * audit)
        return real(admin, site, keep, audit=audit)

    monkeypatch.setattr(StoreAdmin, "collect", collect)
    scene.until_checkpoints(scene.submit(steps=2000, checkpoint_every_s=10), 1)
    audits.clear()
    for server in scene.stores.servers["b"]:
        server.disk.full_until_s = 1000
    scene.wait(60)
    assert audits == ["b"]
