"""A stored cut names the servers on which it depends, so that the coordinator can tell when it has lost a part."""

import pytest

from tests.simulation import parts
from tests.support.scene import Scene
from towline.pilot.lead.checkpoints import Checkpoints
from towline.protocol.orders import CutStored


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
