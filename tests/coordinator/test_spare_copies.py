"""A site that is short of room gives up a copy that two others hold too, once they have proved it."""

import pytest

from tests.support.scene import Scene
from towline.protocol import api


@pytest.fixture
def scene(request):
    """Its inputs are at three sites."""
    scene = Scene("abc", compute="b", seed=getattr(request, "param", 1))
    scene.submit(steps=10_000)
    scene.inputs = scene.users[0].specs[0].inputs
    scene.first = scene.checker.holders()[scene.inputs]
    [scene.third] = set("abc").difference(scene.first)
    scene.ask(api.BeginUpload(key="again"))
    scene.ask(api.Submit(key="again", specs=scene.users[0].specs, uploaded_to=scene.third))
    scene.wait(5)
    assert len(scene.checker.holders()[scene.inputs]) == 3
    return scene


def whole_at(scene):
    return {site for site in "abc" if scene.stores.is_whole(scene.inputs, site)}


@pytest.mark.parametrize("is_damaged", [False, True])
def test_a_full_site_gives_up_its_copy_once_two_others_are_whole(scene, is_damaged):
    scene.wait(30)
    for server in scene.stores.servers[scene.first[0]] if is_damaged else ():
        chunks = [each for each in scene.stores.contents[scene.inputs].chunks if each in server.disk.chunks]
        scene.stores.destroy(server, chunks, silently=True)
    scene.faults.strike("storage_full", scene.third, 200)
    scene.until(lambda: scene.third not in whole_at(scene))
    assert whole_at(scene) == set(scene.first)


@pytest.mark.parametrize("scene", range(1, 9), indirect=True)  # which decides the order of the sites' checks
def test_of_three_full_sites_only_one_gives_up_its_copy(scene):
    for site in "abc":
        scene.faults.strike("storage_full", site, 200)
    scene.wait(150)
    assert len(whole_at(scene)) == len(scene.checker.holders()[scene.inputs]) == 2
