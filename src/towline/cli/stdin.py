"""The standard input of `run` and `submit`. A restart replays it, so all of it is needed before the job starts.

A pipe is read to its end if it already has data, or if it is some process's stdout. Any other pipe was most likely
inherited from ssh or a test harness that will never close it. The job starts without such a pipe, and `run` fails if
data arrives on it after all.
"""

import contextlib
import fcntl
import os
import select
import shutil
import stat
import sys
import tempfile
import termios
from collections.abc import Iterator
from pathlib import Path

from towline.cli.common import note
from towline.protocol.base import Refusal

_PIPE_WAIT_S = 0.25


@contextlib.contextmanager
def saved_stdin() -> Iterator[str | None]:
    """Yields a copy of what `< file`, a here-document or a pipe supplies, if anything."""
    with tempfile.TemporaryFile() as copy:  # it has no name, so not even a kill leaves it behind
        if _is(stat.S_IFREG) or (_is_stream() and (_is_ready(_PIPE_WAIT_S) or _await_producer())):
            shutil.copyfileobj(sys.stdin.buffer, copy)
            copy.flush()
        yield f"/proc/self/fd/{copy.fileno()}" if copy.tell() else None


@contextlib.contextmanager
def own_stdin() -> Iterator[str | None]:
    """For `submit`, which must take nothing from a loop such as `while read ...; do ...; done < list`.

    A pipe is the job's if the parent process does not read it too, and a file if nobody has begun to read it.
    """
    if _is_stream() and not _is_inherited():
        with saved_stdin() as copy:
            yield copy
    elif _is(stat.S_IFREG) and os.fstat(0).st_size and not os.lseek(0, 0, os.SEEK_CUR):
        with saved_stdin() as copy:
            os.lseek(0, 0, os.SEEK_SET)
            yield copy
    else:
        if _is(stat.S_IFIFO) and any(fcntl.ioctl(0, termios.FIONREAD, bytes(4))):
            note("the job does not get this pipe, which the caller reads too. If it should, give --stdin FILE")
        yield None


def is_stdin(path: str | None) -> bool:
    """Whether an option has taken it already, as in `--parameters /dev/stdin`."""
    with contextlib.suppress(OSError):
        return os.path.samestat(os.fstat(0), os.stat(path or ""))
    return False


def _is_inherited() -> bool:
    """A shell that redirects a builtin's input keeps its own under another number meanwhile."""
    try:
        own, descriptors = os.fstat(0), list(Path(f"/proc/{os.getppid()}/fd").iterdir())
    except OSError:  # such as another user's process
        return True
    for descriptor in descriptors:
        with contextlib.suppress(OSError):
            if descriptor.lstat().st_mode & stat.S_IRUSR and os.path.samestat(own, descriptor.stat()):
                return True
    return False


def refuse_late_stdin() -> None:
    if _is_stream() and _is_ready(0) and os.read(0, 1):
        raise Refusal(
            "standard input arrived after the job had started without it, so its results may be wrong. "
            "Write the input to a file and pass --stdin, or add </dev/null if it is not for this program"
        )


def _is(kind: int) -> bool:
    return bool(sys.stdin) and stat.S_IFMT(os.fstat(0).st_mode) == kind


def _is_stream() -> bool:
    return _is(stat.S_IFIFO) or _is(stat.S_IFSOCK)


def _is_ready(wait_s: float) -> bool:
    return bool(select.select([0], [], [], wait_s)[0])


def _await_producer() -> bool:
    for process in Path("/proc").glob("[0-9]*") if _is(stat.S_IFIFO) else ():
        with contextlib.suppress(OSError):
            if os.readlink(process / "fd/1") == os.readlink("/proc/self/fd/0"):
                note("waiting for the end of standard input. If the program needs none, add </dev/null")
                return True
    return _is_ready(0)
