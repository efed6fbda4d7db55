"""A crashed process with other threads is not kept alive for its frames. This process plays it."""

import asyncio
import ctypes
import socket
import struct
from types import SimpleNamespace

from towline.host.tasks import Tasks
from towline.net.sockets import short_path
from towline.pilot.stacks import crashes, unwinding


def crash_until_dismissed(path):
    stack = ctypes.create_string_buffer(4096)
    with socket.socket(socket.AF_UNIX) as channel, short_path(path) as address:
        channel.settimeout(30)
        channel.connect(address)
        channel.sendall(struct.pack("2q", 11, ctypes.addressof(stack)))
        while request := channel.recv(64):
            channel.sendall(bytes(struct.unpack("8q", request)[2]))


def test_it_may_die_before_the_unwinder_answers(tmp_path, monkeypatch):
    monkeypatch.setattr(crashes, "rank_of", lambda pid: 0)
    monkeypatch.setattr(unwinding, "_run_unwinder", lambda stopped: asyncio.Event().wait())

    async def main():
        tasks = Tasks()
        context = SimpleNamespace(run_dir=tmp_path, fence=SimpleNamespace(on_node=lambda path: path))
        tasks.start(crashes.Crashes(context, tasks, print).serve())
        try:
            for _ in range(20):  # more than get their frames read
                await asyncio.to_thread(crash_until_dismissed, tmp_path / "crash.sock")
        finally:
            await tasks.close()

    asyncio.run(main())
