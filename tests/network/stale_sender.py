"""A sender of an earlier epoch or job, whose peer's address now belongs to a rank of a running test."""

import asyncio
import pickle
import signal
import sys
import uuid

from tests.support.mesh import until
from towline.pilot.fabric.network.port import Port
from towline.pilot.fabric.network.providers import port_command, provider_named
from towline.pilot.fabric.network.rank_file import PACKET

RECEIVED = 1 << 40  # each packet confirms so many, which shows in the link of a rank that accepts one


async def send_as_rank_0(mesh, *, secret_off_by, epoch_off_by):
    """Sends rank 1 the packets that it expects next, but with other bytes. The ranks are parked meanwhile."""
    await until(lambda: (links := mesh.network_files()[0].links) and links[1].sent)
    await asyncio.gather(*(each.park() for each in mesh.rank_processes))
    contact, sent = mesh.network_files()[1].contact, mesh.network_files()[0].links[1].sent
    secret, epoch = contact.secret ^ secret_off_by, mesh.contexts[0].launch.incarnation.epoch - epoch_off_by
    packets = [PACKET.pack(secret, sent + ahead, RECEIVED, epoch, 0, 80, 0, 2) + b"\xff" * 80 for ahead in range(20)]
    command = port_command(provider_named(mesh.network), next(mesh.network_dir.path.glob("*/")), uuid.uuid4(), 0, 1)
    sender = await asyncio.create_subprocess_exec(sys.executable, "-m", __name__, stdin=asyncio.subprocess.PIPE)
    await sender.communicate(pickle.dumps((command, contact.name, [*packets, b"short"])))
    assert sender.returncode == 0
    for each in mesh.rank_processes:
        each.release()


if __name__ == "__main__":
    signal.signal(signal.SIGINT, signal.SIG_DFL)
    signal.alarm(60)
    command, name, packets = pickle.load(sys.stdin.buffer)
    address = (port := Port(command)).meet(name)
    # A large packet is done with only when it has arrived, and there are fewer slots than this.
    for packet in [*packets, *[bytes(16 << 10)] * 300]:
        while not port.send(address, packet):
            port.poll()
    port.close()
