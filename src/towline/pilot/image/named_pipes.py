"""The named pipes among the job's files, which processes of several ranks may have open.

The files part keeps their names, and keeps their users on one node. Each image that has a pipe open holds its bytes,
and a restore puts them back once.

Opening a named pipe has effects. It wakes a process that waits in `open`, and a writer that comes and goes shows every
reader a hang-up. So the proxy opens one only while all processes are parked, and at a cut only for reading.
"""

import contextlib
import fcntl
import os
import select
import stat
from collections.abc import Callable, Mapping

from towline.host.layouts.image import JOB_DIR_FD
from towline.pilot.files.replica.processes import pipes_open_in, processes_in
from towline.pilot.image.records import OpenFile, Pipe, Place, RankImage
from towline.pilot.process import procfs

Opened = dict[int, int]  # descriptors, by the index among a rank's `files`
_KEPT_FLAGS = os.O_ACCMODE | os.O_APPEND


def is_hung_up(fd: int) -> bool:
    """Whether a reader has seen the last writer go. Takes over the descriptor."""
    try:
        (events := select.poll()).register(fd, select.POLLHUP)
        return any(found & select.POLLHUP for _, found in events.poll(0))
    finally:
        os.close(fd)


def read_by(pid: int) -> os.stat_result | None:
    """The first named pipe that the process has open only for reading."""
    for link in (f"/proc/{pid}/fd/{fd}" for fd in procfs.descriptors(pid)):
        with contextlib.suppress(OSError):
            is_read_by_name = os.readlink(link).startswith("/") and not os.lstat(link).st_mode & stat.S_IWUSR
            if is_read_by_name and stat.S_ISFIFO((found := os.stat(link)).st_mode):
                return found
    return None


def has_writer(pipe: os.stat_result, reader: int) -> bool:
    """Among the processes of the reader's job. It may be asked while they run."""
    for process in processes_in(procfs.link(reader, f"fd/{JOB_DIR_FD}")):
        if any(is_for_writing and os.path.samestat(each, pipe) for each, is_for_writing in pipes_open_in(process)):
            return True
    return False


def reopen(
    images: Mapping[int, RankImage], open_at: Callable[[Place, int], int], fill: Callable[[int, int, Pipe], None]
) -> dict[int, Opened]:
    """By rank. `fill` takes a rank, a descriptor and the rank's record. The caller closes the descriptors."""
    users: dict[Place, list[tuple[int, int, OpenFile]]] = {}
    for rank, image in images.items():
        for index, file in enumerate(image.files):
            if file.kind == "named_pipe" and file.place:
                users.setdefault(file.place, []).append((rank, index, file))
    opened: dict[int, Opened] = {rank: {} for rank in images}
    with contextlib.ExitStack() as on_error:

        def open_for(rank: int, index: int, file: OpenFile) -> None:
            assert file.place
            fd = opened[rank][index] = open_at(file.place, file.flags & _KEPT_FLAGS | os.O_NONBLOCK)
            on_error.callback(os.close, fd)
            fcntl.fcntl(fd, fcntl.F_SETFL, file.flags)

        for place, files in users.items():
            rank, _, first = files[0]
            # A reader that has yet to see a writer must not see this one. So it is opened last.
            is_written = any(file.flags & os.O_ACCMODE != os.O_RDONLY for _, _, file in files)
            last = [each for each in files if not (is_written or each[2].offset)]
            with open(open_at(place, os.O_RDONLY | os.O_NONBLOCK), "rb"):  # it keeps the bytes meanwhile
                with open(open_at(place, os.O_WRONLY | os.O_NONBLOCK), "wb") as writer:
                    fill(rank, writer.fileno(), images[rank].pipes[first.number])
                    for each in (each for each in files if each not in last):
                        open_for(*each)
                for each in last:
                    open_for(*each)
        on_error.pop_all()
    return opened
