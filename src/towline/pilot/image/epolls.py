"""The watches of an epoll. Adding one reports what is ready, so a restore takes the events that were used up.

An event too many does less harm than one too few, so in doubt it stays. Blocking, so for threads.
"""

import contextlib
import ctypes
import os
import select
import struct
from collections import Counter
from collections.abc import Sequence

from towline.pilot.image.records import Descriptor, OpenFile, RankImage
from towline.pilot.process import procfs
from towline.pilot.process.layout import SCRATCH_START
from towline.pilot.process.remote_process import Call, RemoteProcess

_ADD, _MODIFY, _EVENTS_AT_ONCE = 1, 3, 1024
_KCMP_WATCH = 7
_EVENT = struct.Struct("=IQ")

Watch = tuple[int, int, int]  # a descriptor, events and data


def note_waiting(file: OpenFile, remote: RemoteProcess, fd: int) -> None:
    """Only taking an event shows which watch it is for. Setting that watch again brings the event back."""
    if not any(events & select.EPOLLET for _, events, _ in file.watches):
        return
    with remote.session():
        own = remote.borrow(fd)
    try:
        (waiting := select.poll()).register(own, select.POLLIN)
        file.number = int(not waiting.poll(0))
    finally:
        os.close(own)
    spent_by_taking = {watch[2]: watch for watch in file.watches if watch[1] & (select.EPOLLET | select.EPOLLONESHOT)}
    uses = Counter(data for _, _, data in file.watches)
    if file.number or len({watch[0] for watch in file.watches}) < len(file.watches):
        return
    if not all(uses[data] == 1 and _can_set(remote.pid, fd, w) for data, w in spent_by_taking.items()):
        return
    with remote.scratch_page(_EVENT.size * len(file.watches)) as page:
        count = remote.call(Call.EPOLL_WAIT, fd, page, len(file.watches), 0)
        for _, data in _EVENT.iter_unpack(remote.read(page, _EVENT.size * count)):
            if watch := spent_by_taking.pop(data, None):
                remote.call(Call.EPOLL_CTL, fd, _MODIFY, watch[0], remote.write(page, _EVENT.pack(*watch[1:])))
    file.used_up = [watch[0] for watch in spent_by_taking.values()]


def _can_set(pid: int, epoll_fd: int, watch: Watch) -> bool:
    """The process may have closed the descriptor since, or have put another file in its place."""
    with contextlib.suppress(OSError):
        slot = ctypes.create_string_buffer(struct.pack("3I", epoll_fd, watch[0], 0))
        is_same_file = procfs.shares(pid, pid, _KCMP_WATCH, watch[0], ctypes.addressof(slot))
        return is_same_file and not watch[1] & select.EPOLLEXCLUSIVE
    return False


def add_watches(
    image: RankImage, epoll: OpenFile, remote: RemoteProcess, fd: int, descriptors: Sequence[Descriptor]
) -> None:
    def add(watches: Sequence[Watch]) -> None:
        for watched, events, data in watches:
            remote.call(Call.EPOLL_CTL, fd, _ADD, watched, remote.write(SCRATCH_START, _EVENT.pack(events, data)))

    files = {descriptor.number: image.files[descriptor.file] for descriptor in descriptors}
    watches = [watch for watch in epoll.watches if watch[0] in files]
    quiet = set(files if epoll.number else epoll.used_up)
    used_up = {watch for watch in watches if _is_used_up(watch[1], files[watch[0]], image, is_quiet=watch[0] in quiet)}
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
    return file.kind == "eventfd" or (file.kind in ("pipe", "named_pipe") and not events & select.EPOLLOUT)
