"""The standard input of `run` and `submit`. A restart replays it, so all of it is needed before the job starts.

A pipe is read to its end if it already has data, or if some command's output goes to it. Any other pipe was most
likely inherited from ssh or a test harness that will never close it. The job starts without such a pipe, and `run`
fails if data arrives on it after all.

`submit` may stand in a loop such as `while read ...; do ...; done < list`. So it copies an input that its caller may
read too, and takes nothing from it: the job gets what `mpiexec` would, and the loop keeps its list. Where it can give
no such copy, it withholds the input, and a job that reads any fails.
"""

import contextlib
import ctypes
import fcntl
import os
import select
import socket
import stat
import sys
import tempfile
import termios
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path

from towline.cli.callers import is_output_of, may_be_read_by_a_caller
from towline.cli.common import note
from towline.protocol.base import Refusal

_PIPE_WAIT_S = 0.25
_END_WAIT_S = 1.0  # a loop that is fed for ever pays this for each job
_MOST_PIPED_BYTES = 4 << 30
_BLOCK_BYTES = 1 << 20  # also the largest pipe that Linux gives by default
_STILL_OPEN = "the pipe had not ended"
_UNDER_A_KEY = "the calling script holds it too, so it may be a loop's list, which must not count under --key"


@dataclass
class Stdin:
    path: str | None = None  # of a copy
    withheld: str = ""  # why there is none, though there may be input


@contextlib.contextmanager
def saved_stdin(*, to_its_end: bool = False) -> Iterator[Stdin]:
    """Takes what `< file`, a here-document or a pipe supplies, if anything."""
    is_taken = to_its_end or _is(stat.S_IFREG) or (_is_stream() and (_is_ready(_PIPE_WAIT_S) or _await_producer()))
    with _copy_of(_taken() if is_taken and sys.stdin else ()) as path:
        yield Stdin(path, _STILL_OPEN if _is_stream() and not is_taken else "")


@contextlib.contextmanager
def own_stdin(*, has_key: bool) -> Iterator[Stdin]:
    """For `submit`. Its own input is a pipe that no caller holds, or a file that nobody has begun to read."""
    with contextlib.ExitStack() as stack:
        if not (is_callers := is_callers_stdin()) and not _is(stat.S_IFREG):
            yield stack.enter_context(saved_stdin())
        elif _is_stream() and not _ends_soon():
            yield _withheld(_STILL_OPEN)
        elif is_callers and has_key and _waiting_bytes():
            yield _withheld(_UNDER_A_KEY)
        else:
            yield Stdin(stack.enter_context(_copy_of(_peeked())))


def is_callers_stdin() -> bool:
    return may_be_read_by_a_caller() if _is_stream() else _is(stat.S_IFREG) and os.lseek(0, 0, os.SEEK_CUR) > 0


def has_input() -> bool:
    """Whether a file or a pipe has bytes to read, or a command is yet to write some."""
    return bool(_waiting_bytes()) or (_is_stream() and _has_producer())


def _waiting_bytes() -> int:
    if _is(stat.S_IFREG):
        return max(0, os.fstat(0).st_size - os.lseek(0, 0, os.SEEK_CUR))
    return int.from_bytes(fcntl.ioctl(0, termios.FIONREAD, bytes(4)), sys.byteorder) if _is_stream() else 0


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


def refuse_late_stdin() -> None:
    if _is_stream() and _is_ready(0) and os.read(0, 1):
        raise Refusal(
            "standard input arrived after the job had started without it, so its results may be wrong. "
            "Write the input to a file and pass --stdin, or add </dev/null if it is not for this program"
        )


def _withheld(cause: str) -> Stdin:
    if has_input():
        note(f"the job fails if it reads its standard input: {cause}. If that input is the job's, give --stdin -")
    return Stdin(withheld=cause)


@contextlib.contextmanager
def _copy_of(blocks: Iterable[bytes]) -> Iterator[str | None]:
    with tempfile.TemporaryFile() as copy:  # it has no name, so not even a kill leaves it behind
        copy.writelines(blocks)
        copy.flush()
        yield f"/proc/self/fd/{copy.fileno()}" if copy.tell() else None


def _taken() -> Iterator[bytes]:
    total_bytes = 0
    while block := sys.stdin.buffer.read(_BLOCK_BYTES):
        if _is_stream() and (total_bytes := total_bytes + len(block)) > _MOST_PIPED_BYTES:
            raise Refusal(
                f"standard input has not ended after {_MOST_PIPED_BYTES >> 20} MiB, and a job needs all of it"
                " first. Write it to a file and pass --stdin, or end it, as in `yes | head -100`"
            )
        yield block


def _peeked() -> Iterator[bytes]:
    """What is left of a file, or of a pipe that has ended. It stays there to be read."""
    if not (size := _waiting_bytes()):
        return
    if _is(stat.S_IFREG):
        start = os.lseek(0, 0, os.SEEK_CUR)
        yield from (os.pread(0, _BLOCK_BYTES, at) for at in range(start, start + size, _BLOCK_BYTES))
    elif _is(stat.S_IFSOCK):
        with socket.socket(fileno=os.dup(0)) as pair:
            yield pair.recv(size, socket.MSG_PEEK)
    else:
        reading, writing = os.pipe()
        with open(reading, "rb") as near, open(writing, "wb") as far:
            fcntl.fcntl(far, fcntl.F_SETPIPE_SZ, fcntl.fcntl(0, fcntl.F_GETPIPE_SZ))
            if ctypes.CDLL(None).tee(0, writing, ctypes.c_size_t(size), os.SPLICE_F_NONBLOCK) != size:
                raise Refusal("standard input could not be copied. Give --stdin FILE, or add </dev/null")
            yield near.read(size)


def _ends_soon() -> bool:
    """Whether all writers close the pipe. One that waits for room, as for a long here-document, is given some."""
    if _is(stat.S_IFIFO) and _waiting_bytes() and not _has_ended(0):
        with contextlib.suppress(OSError):
            fcntl.fcntl(0, fcntl.F_SETPIPE_SZ, max(_BLOCK_BYTES, fcntl.fcntl(0, fcntl.F_GETPIPE_SZ)))
    return _has_ended(_END_WAIT_S if has_input() else 0)


def _has_ended(wait_s: float) -> bool:
    poll = select.poll()
    poll.register(0, select.POLLHUP | select.POLLRDHUP)
    return bool(poll.poll(wait_s * 1000))


def _is(kind: int) -> bool:
    return bool(sys.stdin) and stat.S_IFMT(os.fstat(0).st_mode) == kind


def _is_stream() -> bool:
    return _is(stat.S_IFIFO) or _is(stat.S_IFSOCK)


def _is_ready(wait_s: float) -> bool:
    return bool(select.select([0], [], [], wait_s)[0])


def _has_producer() -> bool:
    if _is(stat.S_IFSOCK):  # ksh93's pipes are pairs of sockets, and it gives the reading end this mode
        return stat.S_IMODE(os.fstat(0).st_mode) == stat.S_IRUSR
    return any(map(is_output_of, Path("/proc").glob("[0-9]*")))


def _await_producer() -> bool:
    if _has_producer():
        note("waiting for the end of standard input. If the program needs none, add </dev/null")
        return True
    return _is_ready(0)
