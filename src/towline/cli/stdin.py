"""The standard input of `run` and `submit`. A restart replays it, so all of it is needed before the job starts.

A pipe is read to its end if it already has data, or if some command's output goes to it. Any other pipe was most
likely inherited from ssh or a test harness that will never close it. The job starts without such a pipe, and `run`
fails if data arrives on it after all.
"""

import contextlib
import fcntl
import os
import select
import stat
import sys
import tempfile
import termios
from collections.abc import Iterator
from pathlib import Path

from towline.cli.callers import callers_with_stdin, has_child_writing_stdin, is_output_of, only_passes_it_on
from towline.cli.common import note
from towline.protocol.base import Refusal

_PIPE_WAIT_S = 0.25
_MOST_PIPED_BYTES = 4 << 30
_LEFT = "the job does not get this pipe, which the caller reads too. If it should, give --stdin FILE"


@contextlib.contextmanager
def saved_stdin() -> Iterator[str | None]:
    """Yields a copy of what `< file`, a here-document or a pipe supplies, if anything."""
    with tempfile.TemporaryFile() as copy:  # it has no name, so not even a kill leaves it behind
        if _is(stat.S_IFREG) or (_is_stream() and (_is_ready(_PIPE_WAIT_S) or _await_producer())):
            while copy.write(sys.stdin.buffer.read(1 << 20) or b""):
                if _is_stream() and copy.tell() > _MOST_PIPED_BYTES:
                    raise Refusal(
                        f"standard input has not ended after {_MOST_PIPED_BYTES >> 20} MiB, and a job needs all of it"
                        " first. Write it to a file and pass --stdin, or end it, as in `yes | head -100`"
                    )
            copy.flush()
        yield f"/proc/self/fd/{copy.fileno()}" if copy.tell() else None


@contextlib.contextmanager
def own_stdin() -> Iterator[str | None]:
    """For `submit`, which must take nothing from a loop such as `while read ...; do ...; done < list`.

    A pipe is the job's if no caller reads it too, and a file if nobody has begun to read it.
    """
    callers = callers_with_stdin() if _is_stream() else None
    if callers == []:
        with saved_stdin() as copy:
            yield copy
    elif callers and _is(stat.S_IFIFO) and all(map(only_passes_it_on, callers)) and _can_borrow(callers[0]):
        with _borrowed_stdin() as copy:
            if copy and not all(only_passes_it_on(each, Path(copy).read_bytes()) for each in callers):
                note(_LEFT)
                copy = None
            yield copy
    elif _is(stat.S_IFREG) and os.fstat(0).st_size and not os.lseek(0, 0, os.SEEK_CUR):
        with saved_stdin() as copy:
            os.lseek(0, 0, os.SEEK_SET)
            yield copy
    else:
        if _is_stream() and (any(fcntl.ioctl(0, termios.FIONREAD, bytes(4))) or _has_producer()):
            note(_LEFT)
        yield None


def is_stdin(path: str | None) -> bool:
    """Whether an option has taken it already, as in `--parameters /dev/stdin`."""
    with contextlib.suppress(OSError):
        return os.path.samestat(os.fstat(0), os.stat(path or ""))
    return False


def names_of_stdin() -> list[str]:
    """What may have stood in `< FILE`, the likeliest first, if nobody has begun to read that file."""
    if not _is(stat.S_IFREG) or os.lseek(0, 0, os.SEEK_CUR) or not is_stdin(real := os.readlink("/proc/self/fd/0")):
        return []
    links = []
    with contextlib.suppress(OSError), os.scandir(os.getcwd()) as entries:
        links = sorted(entry.path for entry in entries if entry.is_symlink() and is_stdin(entry.path))
    return [*links, real]


@contextlib.contextmanager
def _borrowed_stdin() -> Iterator[str | None]:
    """A copy of what is in the pipe. That is put back, in case the caller reads it after all."""
    with saved_stdin() as copy:
        data = Path(copy).read_bytes() if copy else b""
        with contextlib.suppress(OSError), open("/proc/self/fd/0", "wb", buffering=0) as pipe:
            os.set_blocking(pipe.fileno(), False)
            with contextlib.suppress(OSError):
                fcntl.fcntl(pipe, fcntl.F_SETPIPE_SZ, max(len(data), fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
            data = data[pipe.write(data) or 0 :]
        if data:
            note("the job has taken standard input, so the caller will not find all of it there")
        yield copy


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


def _can_borrow(shell: Path) -> bool:
    """It must have an end: no writer may be left but the child that the shell has for a long here-document."""
    poll = select.poll()
    poll.register(0, select.POLLHUP)
    return os.access("/proc/self/fd/0", os.W_OK) and (has_child_writing_stdin(shell) or bool(poll.poll(0)))


def _has_producer() -> bool:
    if _is(stat.S_IFSOCK):  # ksh93's pipes are pairs of sockets, and it gives the reading end this mode
        return stat.S_IMODE(os.fstat(0).st_mode) == stat.S_IRUSR
    return any(map(is_output_of, Path("/proc").glob("[0-9]*")))


def _await_producer() -> bool:
    if _has_producer():
        note("waiting for the end of standard input. If the program needs none, add </dev/null")
        return True
    return _is_ready(0)
