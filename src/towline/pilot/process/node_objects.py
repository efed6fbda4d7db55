"""Objects that belong to the node and outlive their descriptors. native/image/objects.c notes those that the job gets.

Named semaphores and shared memory are files in /dev/shm, and move with their rank (shared_memory.py). System V objects
and POSIX message queues do not, so a cut is refused while one exists.
"""

import contextlib
import ctypes
import errno
import os
import stat
import time
from collections.abc import Container, Iterator

from towline.pilot.contracts import WillStay
from towline.pilot.fence import NoFence
from towline.pilot.process import procfs
from towline.pilot.run_directory import RunPath

SHARED_MEMORY_DIR = b"/dev/shm"
NOTES = "objects"
SYSTEM_V = {b"msg": "message queue", b"sem": "semaphore set", b"shm": "shared memory segment"}
_REMOVED_WHEN_DETACHED = 0o1000
_SYS_MQ_OPEN, _GETPID = 240, 11
_libc = ctypes.CDLL(None, use_errno=True)


def is_shared_memory(path: bytes) -> bool:
    return os.path.dirname(path) == SHARED_MEMORY_DIR


def name_in_memory(path: bytes) -> bytes | None:
    """The name in /dev/shm, other than a folder's, at which a real path ends or past which it tries to go on."""
    first = b"/".join(path.split(b"/")[:4])
    return first if is_shared_memory(first) and (first == path or not os.path.isdir(first)) else None


class NodeObjects:
    def __init__(self, run_dir: RunPath, fence: NoFence) -> None:
        """With no fence the notes lie behind a link, where other jobs' proxies see them."""
        self._directory, self._fence = run_dir / NOTES if fence.is_up else RunPath(run_dir.unchecked / NOTES), fence

    def _notes(self) -> Iterator[tuple[RunPath, bytes, bytes]]:
        """For each note: its path, the kind of object, and the object's name."""
        for note in self._directory.names():
            kind, _, name = os.fsencode(note).partition(b"-")
            yield self._directory / note, kind, name

    def check(self) -> dict[int, list[bytes]]:
        """Refuses the cut if the job has an object that cannot move. Returns each rank's files in /dev/shm."""
        made: dict[int, list[bytes]] = {}
        for note, kind, name in self._notes():
            if kind in SYSTEM_V and name in self._system_v_ids(kind):
                raise WillStay(
                    f"the job has a System V {SYSTEM_V[kind]} (id {name.decode()}), which no checkpoint can hold."
                    " Use pipes, files or MPI"
                )
            if kind == b"mq" and self._queue_exists(name):
                raise WillStay(
                    f"the job has the POSIX message queue /{os.fsdecode(name)}, which no checkpoint can hold."
                    " Use pipes, files or MPI"
                )
            if kind.isdigit() and self._is_file(path := os.path.join(SHARED_MEMORY_DIR, name)):
                made.setdefault(ctypes.c_int(int(kind)).value, []).append(path)
            else:
                note.unlink()
        return made

    def note_used_by(self, pids: Container[int]) -> None:
        """Notes the System V objects whose last user the kernel gives as one of these, even by an inline call."""
        for kind in SYSTEM_V:
            for row in (row for row in self._system_v_rows(kind) if int(row[b"cuid"]) == os.getuid()):
                if self._fence.is_up or _was_used_by(kind, row, pids):  # behind a fence all are the job's
                    (self._directory / os.fsdecode(b"%s-%s" % (kind, row[b"id"]))).touch()

    def made(self) -> list[tuple[RunPath, bytes]]:
        """For each file in /dev/shm that a rank has made, and that exists: its note and its path."""
        files = ((note, kind, os.path.join(SHARED_MEMORY_DIR, name)) for note, kind, name in self._notes())
        return [
            (note, path) for note, kind, path in files if kind.isdigit() and os.path.lexists(self._fence.on_node(path))
        ]

    def note_made(self, rank: int, path: bytes) -> None:
        """For a file in /dev/shm, which then moves with the rank."""
        self._directory.unchecked.mkdir(exist_ok=True)  # its parent is the run directory itself
        self._note_of(rank, path).touch()

    def forget(self, rank: int, path: bytes) -> None:
        self._note_of(rank, path).unlink(missing_ok=True)

    def maker_of(self, path: bytes) -> int | None:
        kinds = (kind for _, kind, name in self._notes() if kind.isdigit() and name == os.path.basename(path))
        return next((ctypes.c_int(int(kind)).value for kind in kinds), None)

    def _note_of(self, rank: int, path: bytes) -> RunPath:
        return self._directory / os.fsdecode(b"%d-%s" % (rank & 0xFFFF_FFFF, os.path.basename(path)))

    def _is_file(self, path: bytes) -> bool:
        """A link is not followed: the proxy would save whatever it leads to."""
        with contextlib.suppress(FileNotFoundError):
            return stat.S_ISREG(os.lstat(self._fence.on_node(path)).st_mode)
        return False

    def _system_v_ids(self, kind: bytes) -> list[bytes]:
        """A segment that is marked for removal is just shared memory, which an image holds."""
        return [row[b"id"] for row in self._system_v_rows(kind) if not int(row[b"perms"], 8) & _REMOVED_WHEN_DETACHED]

    def _system_v_rows(self, kind: bytes) -> list[dict[bytes, bytes]]:
        """The objects that the job can see, by the names of the kernel's columns."""
        if not (table := self._fence.system_v_table(kind.decode())):
            return []
        (key, _, *names), *rows = map(bytes.split, table.splitlines())
        return [dict(zip((key, b"id", *names), row, strict=False)) for row in rows]

    def _queue_exists(self, name: bytes) -> bool:
        if self._fence.queues:
            return os.path.exists(os.path.join(self._fence.queues, name))
        fd = _libc.syscall(ctypes.c_long(_SYS_MQ_OPEN), name, ctypes.c_long(os.O_RDONLY), ctypes.c_long(0), None)
        if fd < 0:
            return ctypes.get_errno() != errno.ENOENT
        os.close(fd)
        return True


def _was_used_by(kind: bytes, row: dict[bytes, bytes], pids: Container[int]) -> bool:
    """A process that is younger than the last use only has the id of the one that made it."""
    users = [int(row.get(name, 0)) for name in (b"lspid", b"lrpid", b"cpid")]
    if kind == b"sem":
        users = [_libc.semctl(int(row[b"id"]), number, _GETPID) for number in range(int(row[b"nsems"]))]
    used_s_ago = time.time() - max(int(value) for name, value in row.items() if name.endswith(b"time"))
    return any(pid in pids and _age_s(pid) + 1 >= used_s_ago for pid in users)


def _age_s(pid: int) -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME) - procfs.stat(pid).field(22) / os.sysconf("SC_CLK_TCK")
