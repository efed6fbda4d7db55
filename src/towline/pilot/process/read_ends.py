"""One descriptor for the reading end of an output pipe, however many parts of the proxy need it.

Its owner reads it. The rank's watcher asks it whether a writer is left, and by holding it keeps a writer from getting
SIGPIPE. A descriptor for each would be two more for every rank.
"""

import os
import weakref

_by_pipe: "weakref.WeakValueDictionary[tuple[int, int], ReadEnd]" = weakref.WeakValueDictionary()


class ReadEnd:
    """It never blocks, and is closed with its last reference."""

    def __init__(self, fd: int) -> None:
        self.fd = fd
        weakref.finalize(self, os.close, fd)
        os.set_blocking(fd, False)
        _by_pipe[_pipe_of(fd)] = self


def _pipe_of(fd: int) -> tuple[int, int]:
    status = os.fstat(fd)
    return status.st_dev, status.st_ino


def read_end_of(write_fd: int) -> ReadEnd:
    return _by_pipe.get(_pipe_of(write_fd)) or ReadEnd(
        os.open(f"/proc/self/fd/{write_fd}", os.O_RDONLY | os.O_NONBLOCK)
    )
