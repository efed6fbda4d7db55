"""Starts a node's restorers (native/image/restorer.c). One is run and cleared, and forks the others as its siblings.

That takes a few round trips for all of them, where the rank parent would start each with a fork of Python and an exec.
"""

import asyncio
import contextlib
import os
import resource
import signal
import socket
from collections.abc import Iterator
from concurrent.futures import Executor
from pathlib import Path
from typing import NamedTuple

from towline.pilot.image import rebuild
from towline.pilot.image.rank_parent import RankParent
from towline.pilot.image.records import RankImage
from towline.pilot.image.tree import CLONE_PARENT
from towline.pilot.process import layout
from towline.pilot.process.remote_process import Call, RemoteProcess

_FORKS_AT_ONCE = 32  # Linux limits the descriptors that an account has in flight
_NEW_CHANNEL_FD, _PR_SET_PDEATHSIG = 1, 1


class Restorer(NamedTuple):
    """A child of the rank parent that leads its own session. Its channel is descriptor 0."""

    remote: RemoteProcess
    ending: asyncio.Future[int]
    vdso: list[int]  # the entry points of this host's


def stack_bytes_of(image: RankImage) -> int:
    """The limit at exec decides how much room later mappings leave for the stack."""
    limits = [process.state.limits[resource.RLIMIT_STACK] for process in image.processes if process.state]
    return -1 if -1 in limits else max(limits)


async def start_restorers(parent: RankParent, count: int, stack_bytes: int, threads: Executor) -> list[Restorer]:
    """A restorer ends once its channel is closed, which a failure here leaves to the last reference."""
    ours, theirs = socket.socketpair()
    with theirs, open(os.devnull, "wb") as nowhere, contextlib.ExitStack() as on_error:
        on_error.enter_context(ours)
        stdio = [theirs.fileno(), nowhere.fileno(), nowhere.fileno()]
        pid, ending = await parent.spawn(str(layout.RESTORER), ["towline-restorer"], {}, Path("/"), stdio, stack_bytes)
        on_error.pop_all()
    first = RemoteProcess(ours, pid)
    vdso, others = await asyncio.get_running_loop().run_in_executor(
        threads, lambda: (rebuild.clear(first), list(_siblings(first, count - 1)))
    )
    return [Restorer(first, ending, vdso), *(Restorer(each, parent.ending_of(each.pid), vdso) for each in others)]


def _siblings(first: RemoteProcess, count: int) -> Iterator[RemoteProcess]:
    for done in range(0, count, _FORKS_AT_ONCE):
        channels = []
        for _ in range(min(_FORKS_AT_ONCE, count - done)):
            ours, theirs = socket.socketpair()
            channels.append(ours)
            with theirs:
                first.post_give(theirs.fileno(), _NEW_CHANNEL_FD)
            first.post(Call.FORK, _NEW_CHANNEL_FD, CLONE_PARENT | signal.SIGCHLD, wants_reply=True)
        for channel in channels:
            sibling = RemoteProcess(channel, first.result())
            sibling.post(Call.PRCTL, _PR_SET_PDEATHSIG, signal.SIGKILL)
            sibling.post(Call.SETSID)
            yield sibling
