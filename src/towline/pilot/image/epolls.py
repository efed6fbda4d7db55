"""The watches of an epoll. Adding one reports what is ready, so a restore takes the events that were used up.

An event too many does less harm than one too few, so in doubt it stays. Blocking, so for threads.
"""

import os
import select
import struct
from collections.abc import Sequence

from towline.pilot.image.layout import SCRATCH_START
from towline.pilot.image.records import Descriptor, OpenFile, RankImage
from towline.pilot.image.remote_process import Call, RemoteProcess

_ADD, _EVENTS_AT_ONCE = 1, 1024


def note_if_quiet(file: OpenFile, remote: RemoteProcess, fd: int) -> None:
    """Only taking an event would show which watch it is for."""
    if any(events & select.EPOLLET for _, events, _ in file.watches):
        with remote.session():
            own = remote.borrow(fd)
        try:
            (waiting := select.poll()).register(own, select.POLLIN)
            file.number = int(not waiting.poll(0))
        finally:
            os.close(own)


def add_watches(
    image: RankImage, epoll: OpenFile, remote: RemoteProcess, fd: int, descriptors: Sequence[Descriptor]
) -> None:
    def add(watches: Sequence[tuple[int, int, int]]) -> None:
        for watched, events, data in watches:
            remote.call(
                Call.EPOLL_CTL, fd, _ADD, watched, remote.write(SCRATCH_START, struct.pack("=IQ", events, data))
            )

    files = {descriptor.number: image.files[descriptor.file] for descriptor in descriptors}
    watches = [watch for watch in epoll.watches if watch[0] in files]
    used_up = {watch for watch in watches if _is_used_up(watch[1], files[watch[0]], image, is_quiet=bool(epoll.number))}
    add(list(used_up))
    while used_up and remote.call(Call.EPOLL_WAIT, fd, SCRATCH_START, _EVENTS_AT_ONCE, 0):
        pass
    add([watch for watch in watches if watch not in used_up])


def _is_used_up(events: int, file: OpenFile, image: RankImage, *, is_quiet: bool) -> bool:
    """An edge counts as used up only for a file that comes back just as ready as it was."""
    if events & select.EPOLLONESHOT:
        return not events & select.EPOLLHUP  # which the kernel adds to any watch that is armed
    if not (events & select.EPOLLET and is_quiet):
        return False
    if file.kind == "socket":
        return image.sockets[file.number].peer is not None
    return file.kind == "eventfd" or (file.kind == "pipe" and not events & select.EPOLLOUT)
