"""What test_verbs.py runs inside its guest, where Soft-RoCE is the only RDMA device."""

import asyncio
import os
import resource
import tempfile
from pathlib import Path

from tests.network.campaign import build, until_carried
from tests.network.stale_sender import send_as_rank_0
from tests.support import mesh as meshes
from tests.support.memory_store import MemoryStore
from tests.support.mesh import Mesh, spec_of
from towline.pilot.fabric.network.choice import choose_network
from towline.pilot.node.watch.memory_use import providers_bytes

APART = [("a", [0]), ("a", [1])]


def device_state(mesh):
    """Rank 0's descriptors of the device, and whether it maps any of its memory."""
    process = Path(f"/proc/{mesh.rank_processes[0].pids()[0]}")
    fds = [int(fd.name) for fd in (process / "fd").iterdir() if "infiniband" in os.path.realpath(fd)]
    return fds, "infiniband" in (process / "maps").read_text()


async def main(path):
    build(path, "chatter")
    resource.setrlimit(resource.RLIMIT_MEMLOCK, (64 << 10, resource.RLIM_INFINITY))  # as a login node may have it
    network, why, _ = await choose_network("auto")
    assert network == "verbs;ofi_rxm", why
    store, spec = MemoryStore(), spec_of(2, path / "chatter", env={"STOP": str(path / "stop")})
    async with Mesh(path, spec, APART, store, network=network) as mesh:
        for _ in range(3):
            await until_carried(mesh)
            await mesh.rounds(2)
            saved = await mesh.cut()
        fds, is_mapped = device_state(mesh)
        assert len(fds) >= 3 and min(fds) >= 900 and is_mapped, fds
        print(f"cut, with {providers_bytes(mesh.rank_processes[0].pids()[0]) / 1e6:.0f} MB in the half", flush=True)
    async with Mesh(path, spec, APART, store, saved) as mesh:
        await mesh.rounds(3)
        assert device_state(mesh) == ([], False)
        saved = await mesh.cut()
        print("moved to TCP", flush=True)
    async with Mesh(path, spec, APART, store, saved, network=network) as mesh:
        await send_as_rank_0(mesh, secret_off_by=0, epoch_off_by=1)
        await until_carried(mesh)
        await mesh.rounds(5)
        await mesh.finish()
        print("moved back, and outlived a stale sender", flush=True)


if __name__ == "__main__":
    meshes.PATIENCE_S *= 10  # the guest's processors are emulated
    asyncio.run(main(Path(tempfile.mkdtemp())))
