"""Where a path should lead for a system call that does not come through the shim, and so reaches the node's own files.

It is looked up as the shim would have it looked up. `tracer.py` then leads the call there. `guard.py` cannot, so it
stops a call that would get another answer.
"""

import asyncio
import contextlib
import errno
import filecmp
import os
import re
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from ctypes import c_int
from dataclasses import dataclass, replace

from towline.pilot.files.errors import Unmapped
from towline.pilot.files.outside.outside import Outside
from towline.pilot.files.outside.outside_inputs import OutsideInputs
from towline.pilot.files.replica.mounts import Mounts
from towline.pilot.files.replica.replica import Replica
from towline.pilot.files.tracing.filters import LOOKS, PATH_CALLS, PathArguments
from towline.pilot.files.tracing.glibc_calls import Part, part_at
from towline.pilot.files.tracing.shown_copies import ShownCopies
from towline.pilot.files.tracing.unobserved import reads_by_itself
from towline.pilot.process import procfs
from towline.pilot.process.node_objects import SHARED_MEMORY_DIR, name_in_memory
from towline.pilot.process.pids import rank_of
from towline.protocol.software import MACHINES_PATH

# From a path, whether a link at its end is followed, whether it is read, and whether the program is the job's own
Finder = Callable[[bytes, bool, bool, bool], Awaitable[bytes]]
# From the words of the question `exec` in software/questions.py, and the thread that asks
Starter = Callable[[Sequence[bytes], int], Coroutine[None, None, bytes]]
Admitter = Callable[[str, str], Awaitable[None]]  # `RawCalls.admit`

EXECVE, OPENS = 59, (2, 257)

_AT_CWD, _AT_SYMLINK_NOFOLLOW, _PATH_BYTES, _MOST_LINKS = -100, 0x100, 4096, 40
_NEVER_FOLLOW = (6, 89, 267)  # lstat, readlink and readlinkat
_FLAGS_AT = {262: 3, 332: 2, 439: 3}  # newfstatat, statx and faccessat2
_KERNELS = re.compile(rb"/(proc|sys|dev(?!/shm/))(/|$)")


@dataclass(frozen=True)
class Detour:
    argument: int  # the one that holds the path
    reached: bytes  # by the kernel, from the path as it is
    wanted: bytes
    needs_start: bool = False  # it executes a brought file, which needs its libraries or its interpreter


class RawPaths:
    def __init__(self, replica: Replica, outside: Outside, inputs: OutsideInputs, admit: Admitter, level: int) -> None:
        self.level = level
        self._replica, self._outside, self._inputs, self._admit = replica, outside, inputs, admit
        self.find: Finder | None = None  # knows what the job has brought, and what it has left behind
        self.start: Starter | None = None
        self._shown_copies = ShownCopies()
        self.traced_ranks: dict[int, int | None] = {}  # by the thread of ours that follows the program

    @property
    def is_unwatched(self) -> bool:
        """Whether this node's filters kill a call that they would otherwise hand to the guard."""
        return bool(self._replica.file_table.header.unwatched)

    @property
    def mounts(self) -> Mounts:
        return self._replica.mounts

    def as_submitted(self, returned: bytes) -> bytes:
        """For a path that the kernel returns. The top of the files keeps its name, or /dev/fd/800 would loop."""
        if self.mounts.paths and self._outside.is_inside(returned + b"/"):
            return self.mounts.shown_path(returned) or b"/"
        if (shown := self._outside.as_submitted(returned)) != returned:
            self._shown_copies.note(shown, returned)
        return shown

    def real_name(self, shown: bytes) -> bytes | None:
        """Where a call that neither opens nor looks should take an absolute path. None if that is right as it is."""
        return self.mounts.real_name(shown) or self._in_shown_copy(shown)

    def _in_shown_copy(self, shown: bytes) -> bytes | None:
        return None if self._outside.is_named(shown) else self._shown_copies.place_of(shown)

    def rank_of(self, thread: int) -> int | None:
        """A static program may have cleared the variable that tells it, for itself or for a child."""
        if (rank := rank_of(thread)) is not None:
            return rank
        return self.traced_ranks.get(int(procfs.table(thread, "status")[b"TracerPid"]))

    async def detour(self, thread: int, address: int, number: int, arguments: Sequence[int]) -> Detour | None:
        """None if the call at `address` is right as it is. Raises Unmapped, or OSError with an error for the call."""
        mounts, where = self._replica.mounts, PATH_CALLS[number]
        try:
            if not (given := text_at(thread, arguments[where[1]])):
                return None
            follows, reads = use_of(number, arguments)
            reached = resolve(thread, path := path_given(thread, where, arguments), follows)
            is_jobs = self._outside.is_inside(reached + b"/") and not mounts.is_stand_in(reached)
            is_withheld = reads and self._outside.is_of_another_process(reached)
            if reached == SHARED_MEMORY_DIR and reads:
                await self._outside.memory.on_listed_unseen(self.rank_of(thread))
            elif name := name_in_memory(reached):
                await self._outside.memory.on_named(name, self.rank_of(thread))
        except OSError:  # the process has gone or cannot be read, or the call is about to fail by itself
            return None
        if is_withheld:
            raise PermissionError(errno.EACCES, os.strerror(errno.EACCES))
        if is_jobs:
            await self._replica.expect_raw_users()
        if number == EXECVE and is_jobs:  # the client has seen no program that the job has unpacked or built
            await self._admit(os.fsdecode(reached), os.fsdecode(mounts.shown_path(reached)))
        try:
            if is_jobs or reached == bytes(self._replica.root) or _KERNELS.match(reached):
                return None
            if (own := _is_own_programs(thread, address)) is None:
                return None
            if not given.startswith(b"/"):
                path = os.path.join(resolve(thread, path[: -len(given)], True), given)
        except OSError:
            return None
        wanted = await self._find(reached if _KERNELS.match(path) else path, follows, reads, own)
        for _ in range(_MOST_LINKS):
            inward = None if self._outside.is_inside(wanted) else _into_mount(thread, wanted, follows, mounts)
            if not inward or inward == wanted:
                break
            wanted = await self._find(inward, follows, reads, own)
        if self._outside.is_inside(wanted):
            await self._replica.expect_raw_users()
            if number == EXECVE:
                await self._admit(os.fsdecode(wanted), os.fsdecode(mounts.shown_path(wanted)))
        if reads and os.path.isfile(wanted) and self._outside.is_compared(real := os.path.realpath(wanted)):
            with contextlib.suppress(OSError):
                await self._inputs.on_opened(real, given)
        if not (os.path.lexists(wanted) or os.path.lexists(reached)):
            creates = number in OPENS and arguments[where[1] + 1] & os.O_CREAT
            copy = self._in_shown_copy(reached) if creates else None  # the guard then finds a change to brought files
            return Detour(where[1], reached, copy) if copy else None
        if resolve(thread, wanted, follows) == reached:
            return None
        detour = Detour(where[1], reached, wanted + b"/" * given.endswith(b"/"))
        is_brought = not self._outside.is_inside(wanted) and os.path.isfile(wanted)
        if number == EXECVE and is_brought and not reads_by_itself(wanted):
            return None if await self._may_stay(detour) else replace(detour, needs_start=True)
        return detour

    async def _find(self, path: bytes, follows: bool, reads: bool, own: bool) -> bytes:
        mounts = self._replica.mounts
        shown = mounts.shown_path(path)
        directory, name = os.path.split(shown)
        if not follows and name not in (b"", b".", b"..") and (real := mounts.real_path(directory)):
            return os.path.join(bytes(real), name)
        shown = mounts.past_own_links(shown) if follows else os.path.join(mounts.past_own_links(directory), name)
        stand_in = mounts.on_the_way(shown)
        if stand_in and not follows and (os.path.islink(stand_in) or os.path.islink(shown)):
            return stand_in  # the node's links on the way may differ from the submitter's
        found = await self.find(shown, follows, reads, own) if self.find else shown
        if not self._outside.is_inside(found):  # a mount comes first, even below a directory that is left to the site
            found = bytes(mounts.real_path(shown) or found)
        return stand_in if stand_in and not os.path.lexists(found) else found

    async def check(self, detour: Detour) -> None:
        """For a call whose path cannot be replaced.

        Raises Unmapped unless the file that it reaches is like the right one.
        """
        if self._outside.is_inside(detour.wanted):
            raise Unmapped(self._replica.mounts.shown_path(detour.wanted))
        if not await self._may_stay(detour):
            raise Unmapped(self._replica.mounts.shown_path(detour.reached))

    async def _may_stay(self, detour: Detour) -> bool:
        return bool(MACHINES_PATH.fullmatch(os.fsdecode(detour.reached))) or await asyncio.to_thread(_is_alike, detour)


def _is_alike(detour: Detour) -> bool:
    with contextlib.suppress(OSError):
        if os.path.isdir(detour.wanted):
            return set(os.listdir(detour.wanted)) <= set(os.listdir(detour.reached))
        return filecmp.cmp(detour.wanted, detour.reached, shallow=False)
    return False


def use_of(number: int, arguments: Sequence[int]) -> tuple[bool, bool]:
    """Whether the call follows a link at the end of its path, and whether it reads what it finds."""
    if number in LOOKS:
        flags = arguments[_FLAGS_AT[number]] if number in _FLAGS_AT else 0
        return number not in _NEVER_FOLLOW and not flags & _AT_SYMLINK_NOFOLLOW, False
    flags = arguments[PATH_CALLS[number][1] + 1]
    return not flags & os.O_NOFOLLOW, not flags & (os.O_PATH | os.O_WRONLY)


def _is_own_programs(thread: int, address: int) -> bool | None:
    """False for a site's program that runs on its C library. None if the call is the loader's or the shim's."""
    if part_at(thread, address) in (Part.LOADER, Part.SHIM):
        return None
    with open(f"/proc/{thread}/environ", "rb") as variables:
        is_named_own = b"\0TOWLINE_PROGRAM=" in b"\0" + variables.read()
    return is_named_own or reads_by_itself(b"/proc/%d/exe" % thread)


def path_given(thread: int, where: PathArguments, arguments: Sequence[int]) -> bytes:
    at = _AT_CWD if where[0] is None else c_int(arguments[where[0]]).value
    start = b"cwd" if at == _AT_CWD else b"fd/%d" % at
    return os.path.join(b"/proc/self", start, text_at(thread, arguments[where[1]]))


def text_at(thread: int, address: int, most_bytes: int = _PATH_BYTES) -> bytes:
    fd = os.open(f"/proc/{thread}/mem", os.O_RDONLY)
    try:
        return os.pread(fd, most_bytes, address % 2**63).partition(b"\0")[0]
    finally:
        os.close(fd)


def resolve(thread: int, path: bytes, follow: bool, mounts: Mounts | None = None) -> bytes:
    """Like `realpath`, but /proc/self, through which /dev/fd leads, is the thread's."""
    real, names = _walk(thread, path, follow, mounts)
    if names is not None:
        raise Unmapped(real)
    return real


def _into_mount(thread: int, path: bytes, follow: bool, mounts: Mounts) -> bytes | None:
    """The submitter's path, if the node's own links lead to a place of which the job has a copy."""
    with contextlib.suppress(OSError):
        real, names = _walk(thread, path, follow, mounts)
        return None if names is None else b"/".join((real, *names))
    return None


def _walk(thread: int, path: bytes, follow: bool, mounts: Mounts | None) -> tuple[bytes, list[bytes] | None]:
    """Where the kernel arrives. If it would enter one of the `mounts`, that place and the names that are left."""
    real, names, links = b"/", [name for name in path.split(b"/") if name], 0
    while names:
        real = os.path.normpath(os.path.join(real, names.pop(0)))
        if mounts and mounts.is_mounted(real) and not mounts.leads_to_own(real):
            return real, names
        if real in (b"/proc/self", b"/proc/thread-self"):
            real = b"/proc/%d" % thread
        elif (names or follow) and os.path.islink(real) and (links := links + 1) <= _MOST_LINKS:
            target = os.readlink(real)
            real = b"/" if target.startswith(b"/") else os.path.dirname(real)
            names[:0] = [name for name in target.split(b"/") if name]
    return real, None
