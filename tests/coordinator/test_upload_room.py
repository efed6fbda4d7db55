"""Room that an upload waits for is not given to cuts."""

from tests.support.scene import Scene
from towline.protocol import api


def test_a_cut_leaves_an_upload_its_room_until_the_client_has_gone():
    scene = Scene("ab", compute="b")
    scene.until_checkpoints(job := scene.submit(steps=400, checkpoint_every_s=10), 1)
    all_room = scene.ask(api.BeginUpload(key="large")).free_bytes

    def wait_for_room(for_s):
        for _ in range(for_s):
            scene.ask(api.BeginUpload(key="large", lacking_bytes=all_but_a_margin))
            scene.ask(api.BeginUpload(key="small", lacking_bytes=dict.fromkeys("ab", 1 << 30)))
            scene.wait(1)
        return scene.record(job).incarnation.asked_cut

    all_but_a_margin = {site: size - (1 << 30) for site, size in all_room.items()}
    last_cut = wait_for_room(5)
    assert wait_for_room(40) == last_cut
    scene.until(lambda: scene.record(job).incarnation.asked_cut > last_cut, step_s=1)
