"""Hands stopped processes to the unwinder."""

import asyncio
import contextlib
import logging
import os
import subprocess
import sys
from collections.abc import Mapping

import msgspec

from towline.pilot.fence import NoFence
from towline.pilot.process import procfs
from towline.pilot.process.remote_process import RemoteProcess
from towline.pilot.stacks.work import Binary, Stopped, Unwound

log = logging.getLogger(__name__)

_LIMIT_S = 15.0


async def unwind(first_threads: Mapping[RemoteProcess, int], fence: NoFence) -> dict[int, list[Unwound]]:
    """By process id, for those that could be read. The caller dismisses the processes afterwards."""
    stopped: dict[int, Stopped] = {}
    for remote, first_thread in first_threads.items():
        with contextlib.suppress(OSError):  # it has died, or has asked not to be looked at
            stopped[remote.pid] = await asyncio.to_thread(_describe, remote, first_thread, fence)
    if not stopped:
        return {}
    try:
        answer = await _run_unwinder(list(stopped.values()))
        return dict(zip(stopped, msgspec.msgpack.decode(answer, type=list[list[Unwound]]), strict=True))
    except (OSError, subprocess.TimeoutExpired, msgspec.DecodeError) as error:
        log.warning("the unwinder gave no answer: %r", error)
        return {}


async def _run_unwinder(stopped: list[Stopped]) -> bytes:
    command, channels = [sys.executable, "-m", "towline.pilot.stacks"], [each.channel for each in stopped]
    unwinder = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, pass_fds=channels)
    try:
        return (await asyncio.to_thread(unwinder.communicate, msgspec.msgpack.encode(stopped), _LIMIT_S))[0]
    finally:
        unwinder.kill()


def _describe(remote: RemoteProcess, first_thread: int, fence: NoFence) -> Stopped:
    regions = procfs.regions(remote.pid)
    binaries, heads = [], dict[bytes, procfs.Region]()
    for region in regions:
        if region.inode and not region.offset:
            heads[region.path] = region
        if b"x" in region.permissions and (head := heads.get(region.path)):
            with contextlib.suppress(OSError, UnicodeDecodeError):
                if os.stat(path := fence.on_node(region.path)).st_ino == region.inode:
                    name = os.path.basename(region.path).decode()
                    binaries.append(Binary(path=path.decode(), name=name, start=head.start, end=region.end))
    return Stopped(
        channel=remote.fileno(),
        first_thread=first_thread,
        readable=[(each.start, each.end) for each in regions if each.permissions.startswith(b"r")],
        binaries=list({each.start: each for each in binaries}.values()),  # patched code is in several mappings
    )
