"""`node_path` on a file system whose locks on directories each node keeps to itself, as NFS and Lustre do."""

import contextlib
import subprocess

import pytest

from tests.support.rig import Rig
from towline.protocol.orders import Exited, Started


@pytest.fixture
def views(tmp_path):
    """Three mounts of one directory."""
    (tmp_path / "shared").mkdir()
    with contextlib.ExitStack() as stack:
        for view in (views := [tmp_path / f"view{number}" for number in range(3)]):
            view.mkdir()
            if subprocess.run(["sh", "-c", 'bindfs "$0" "$1"', tmp_path / "shared", view], check=False).returncode:
                pytest.skip("needs bindfs, and leave to use FUSE")
            stack.callback(subprocess.run, ["umount", "-l", view], check=True)
        yield views


async def test_a_new_proxy_leaves_the_directories_of_other_nodes_alone(views, tmp_path, monkeypatch):
    rig = Rig(tmp_path / "rig")
    rig.home.deployment.sites["a"].node_path = "$VIEW"
    rig.home.save(rig.home.deployment)

    async def node_on(view):
        monkeypatch.setenv("VIEW", str(view))
        return (await rig.add_nodes("a"))[0]

    wait = f"until [ -e {tmp_path}/gate ]; do sleep 0.05; done"
    script = f"echo first | tee own.$PMI_RANK; {wait}; echo second >> own.$PMI_RANK; cat own.$PMI_RANK"
    async with rig:
        nodes, spec = [await node_on(view) for view in views[:2]], await rig.spec(2, "sh", "-c", script)
        await (run := rig.launch(spec, nodes)).report(Started)
        third = await node_on(views[2])
        checkpoint = await run.cut()
        await run.stop()
        (tmp_path / "gate").touch()
        exited = await rig.launch(spec, [third, nodes[0]], checkpoint).report(Exited)
        assert (exited.failure, await rig.printed(exited)) == (None, "first\nfirst\nsecond\n" * 2)
