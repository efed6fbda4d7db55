"""Notes the open files of one rank's parked processes. reopen.py is the way back."""

import contextlib
import errno
import fcntl
import functools
import os
import re
import socket
import stat
import tempfile
import termios
from collections.abc import Container, Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import BinaryIO

import msgspec

from towline.pilot.accounts.descriptors import JobDescriptors, Use
from towline.pilot.contracts import CannotCut
from towline.pilot.image import epolls, event_files, named_pipes, sparse
from towline.pilot.image.cell_memory import CellMemory, Identity
from towline.pilot.image.copies import MAX_COPY_BYTES
from towline.pilot.image.paths import Roots
from towline.pilot.image.records import Descriptor, FileStatus, Lock, OpenFile, Pipe, Place, RankImage
from towline.pilot.image.refusals import UnknownState, Unsupported
from towline.pilot.image.shared_objects import Holder, SharedObjects
from towline.pilot.image.sockets import Sockets
from towline.pilot.image.tcp.ends import Ends
from towline.pilot.image.unread import Unread
from towline.pilot.process import procfs
from towline.pilot.process.node_objects import SHARED_MEMORY_DIR, is_shared_memory
from towline.pilot.process.remote_process import RemoteProcess

_PLAIN_DEVICES = (b"/dev/null", b"/dev/zero", b"/dev/full", b"/dev/random", b"/dev/urandom")
_SYS_TEE = 276
_MEMFD = b"/memfd:"
_F_GET_SEALS, _CARRIED_SEALS = 1034, 0x1F  # setting the one on its mode would imply the others
_MOST_READ_ONLY_SPARE_BYTES = 16 << 20  # a spare is copied while the ranks are parked
_LOCK = re.compile(rb"^lock:\s+\d+: (\w+) +\w+ +(\w+) +\S+ \S+ (\d+) (\w+)", re.MULTILINE)
_WATCH = re.compile(rb"tfd: *(\d+) events: *(\w+) data: *(\w+)")

_LISTINGS_END = (1 << 40) + 1  # AT_END in native/files/listing.c, whose other positions lie below it


def identity(found: os.stat_result) -> Identity:
    return found.st_dev, found.st_ino


@dataclass
class NodeFiles:
    """What ranks' files have in common at a cut. Below `writable`, the user answers for what a restart repeats."""

    roots: Roots
    writable: tuple[bytes, ...]  # each with a last slash
    spill_dir: Path
    descriptors: JobDescriptors
    tcp: Ends | None = None
    made_in_shared_memory: set[bytes] = field(default_factory=set)
    spares: dict[Identity, BinaryIO] = field(default_factory=dict)  # one copy serves all ranks
    objects: SharedObjects = field(default_factory=SharedObjects)
    _copies: int = 0  # that the proxy has open

    def draw_descriptor(self) -> None:
        self._copies += 1
        if why_not := self.descriptors.draw_for_cut(Use.FILES, self._copies):
            raise CannotCut(why_not)

    def new_file(self) -> BinaryIO:
        self.draw_descriptor()
        return tempfile.TemporaryFile(dir=self.spill_dir)

    def is_in_writable(self, path: bytes) -> bool:
        return (path + b"/").startswith(self.writable) and not self.roots.place(path).root

    def is_saved_shared_memory(self, path: bytes, *, writable: bool) -> bool:
        """Any other file in /dev/shm is an input, like one elsewhere."""
        return is_shared_memory(path) and (writable or path in self.made_in_shared_memory or self.is_in_writable(path))


class OpenFiles:
    """`stdio` is what the proxy gave the rank."""

    def __init__(self, rank: int, stdio: Sequence[Identity], node: NodeFiles, cell: CellMemory | None = None) -> None:
        self._rank, self.cell = rank, cell
        self.files: list[OpenFile] = []
        self.pipes: list[Pipe] = []
        self.sockets, self.unread = Sockets(), Unread(node.new_file)
        self.unnamed: list[BinaryIO | None] = []
        self.unnamed_numbers: dict[Identity, int] = {}
        self.memfd_names: dict[int, bytes] = {}
        self.memfd_seals: dict[int, int] = {}
        self._in_shared_memory: set[Identity] = set()
        self.outside_files: dict[bytes, os.stat_result] = {}
        self._stdio = stdio
        self.node, self.roots = node, node.roots
        self._pipe_numbers: dict[Identity, int] = {}

    def close(self) -> None:
        for file in filter(None, (*self.unnamed, self.unread.file)):
            file.close()

    def number_unnamed(self, file: Identity, path: bytes, *, writable: bool) -> int:
        if is_shared_memory(path):
            self._in_shared_memory.add(file)
        if file not in self.unnamed_numbers:
            self.unnamed_numbers[file] = len(self.unnamed)
            if path.startswith(_MEMFD):
                self.memfd_names[len(self.unnamed)] = path.removeprefix(_MEMFD).removesuffix(procfs.DELETED)
            self.unnamed.append(None)
        self.node.objects.add_unnamed(file, self._rank, self.unnamed_numbers[file], path if writable else None)
        return self.unnamed_numbers[file]

    def name_shared_memory(self, image: RankImage, made: Sequence[bytes]) -> None:
        """Call it last. Adds the files in /dev/shm that the rank has `made`, and finds the names of those in use.

        They are looked for by inode, since libc makes a semaphore under a temporary name.
        """
        paths = set(made)
        if inodes := {inode for _, inode in self._in_shared_memory}:
            entries = os.scandir(self.roots.fence.on_node(SHARED_MEMORY_DIR))
            paths.update(os.path.join(SHARED_MEMORY_DIR, each.name) for each in entries if each.inode() in inodes)
        for path in sorted(paths):
            found = os.stat(here := self.roots.fence.on_node(path))
            number = image.shared_memory_names[path] = self.number_unnamed(identity(found), path, writable=path in made)
            image.shared_memory_status[number] = FileStatus.of(found)
            self._keep_content(identity(found), os.fsdecode(here))
        image.borrowed_names = sorted(paths - self.node.made_in_shared_memory)

    def _keep_content(self, file: Identity, handle: str) -> None:
        if not self.unnamed[number := self.unnamed_numbers[file]] and (not self.cell or self.cell.takes_content(file)):
            self.unnamed[number] = self._spill(handle)

    def note(self, remote: RemoteProcess, hidden: Container[int]) -> list[Descriptor]:
        return [self._note_one(remote, fd) for fd in procfs.descriptors(remote.pid) if fd not in hidden]

    def _note_one(self, remote: RemoteProcess, fd: int) -> Descriptor:
        pid = remote.pid
        found = os.stat(f"/proc/{pid}/fd/{fd}")
        info = procfs.read(pid, f"fdinfo/{fd}")
        _, offset, _, octal_flags = info.split(maxsplit=4)[:4]
        flags = int(octal_flags, 8)
        objects = self.node.objects
        description = objects.description_of(identity(found), pid, fd)
        if self._rank not in description.holders:
            objects.check_is_shareable(description, fd)
            file = OpenFile(kind="path", flags=flags & ~os.O_CLOEXEC, offset=int(offset))
            self._classify(file, remote, fd, found, info)
            objects.add(identity(found), description, Holder(self._rank, len(self.files), file), fd)
            description.has_offset = not (stat.S_ISCHR(found.st_mode) or identity(found) in self._stdio)
            self.files.append(file)
        index = description.holders[self._rank].index
        return Descriptor(fd, index, bool(flags & os.O_CLOEXEC), self._locks(self.files[index], info))

    def _classify(self, file: OpenFile, remote: RemoteProcess, fd: int, found: os.stat_result, info: bytes) -> None:
        pid = remote.pid
        path, handle = procfs.link(pid, f"fd/{fd}"), f"/proc/{pid}/fd/{fd}"
        place = self.roots.place(path)
        if file.flags & os.O_ASYNC:
            raise UnknownState(f"has asked for signals from {os.fsdecode(path)} with O_ASYNC. Use poll")
        if path in _PLAIN_DEVICES:
            file.place, file.offset = place, 0
        elif identity(found) in self._stdio and not place.root:
            file.kind = "stdio"
            file.number = fd if fd < 3 and self._stdio[fd] == identity(found) else self._stdio.index(identity(found))
        elif path.startswith((b"/proc/", b"/sys/")):
            file.kind, file.place = "kernel", Place(None, path.replace(b"/proc/%d/" % pid, b"/proc/self/"))
        elif stat.S_ISREG(found.st_mode) and path.startswith(b"/"):
            self._classify_regular(file, path, handle, found)
        elif stat.S_ISDIR(found.st_mode) and found.st_nlink:
            file.place, file.may_be_absent = place, self.node.is_in_writable(path)
            file.flags |= os.O_DIRECTORY * file.may_be_absent
            if place.root != "job":  # where the files library gives positions that hold on every node
                file.offset = _directory_offset(handle, file.offset, path)
        elif path.startswith(b"pipe:") or (stat.S_ISFIFO(found.st_mode) and place.root == "job"):
            if place.root and (found.st_nlink > 1 or path.endswith(procfs.DELETED)):
                place = self.roots.place_of_unlinked(*identity(found)) or place  # the same for all who have it
            if place.root and file.flags & os.O_PATH:  # it is neither a reader nor a writer
                file.place = place
                return
            if file.flags & os.O_DIRECT:
                raise UnknownState("has a pipe in packet mode. Make it without O_DIRECT")
            file.kind, file.number = "pipe", self._pipe_numbers.setdefault(identity(found), len(self.pipes))
            if file.number == len(self.pipes):
                self.pipes.append(self.unread.put_away(_peek(handle)))
            if place.root:
                file.kind, file.place = "named_pipe", place
                with remote.session():
                    file.offset = int(named_pipes.is_hung_up(remote.borrow(fd)))
        elif path == b"anon_inode:[eventfd]":
            fields = procfs.table(pid, f"fdinfo/{fd}")
            file.kind, file.number = "eventfd", int(fields[b"eventfd-count"], 16)
            file.offset = int(fields.get(b"eventfd-semaphore", 0))
        elif path == b"anon_inode:[eventpoll]":
            file.kind = "epoll"
            file.watches = [(int(fd), int(events, 16), int(data, 16)) for fd, events, data in _WATCH.findall(info)]
            epolls.note_waiting(file, remote, fd)
        elif path == b"anon_inode:[timerfd]":
            with remote.session():
                event_files.note_timer(file, remote.borrow(fd))
        elif path == b"anon_inode:inotify":
            with remote.session():
                event_files.note_watches(file, remote.borrow(fd), pid, self.roots)
        elif path.startswith((b"anon_inode:[pidfd]", b"pidfd:")):
            file.kind, file.number = "pidfd", int(procfs.table(pid, f"fdinfo/{fd}")[b"Pid"])  # capture.py translates it
        elif stat.S_ISSOCK(found.st_mode):
            self._classify_socket(file, remote, fd)
        else:
            kind = "the named pipe " if stat.S_ISFIFO(found.st_mode) else ""
            raise UnknownState(f"has {kind}{os.fsdecode(path)} open, which no checkpoint can hold. Run without it")

    def _classify_socket(self, file: OpenFile, remote: RemoteProcess, fd: int) -> None:
        with _borrow_socket(remote, fd) as copy:
            file.tcp = self.node.tcp.save(copy) if self.node.tcp else None
            file.kind = "tcp" if file.tcp else "socket"
            if file.tcp:
                for end in (file.tcp, *file.tcp.waiting):
                    self.unread.put_away(end)
            else:
                file.number = self.sockets.add(copy, functools.partial(_borrow_socket, remote, fd))
                self._check_address(remote.pid, self.unread.put_away(self.sockets.ends[file.number]).listens_at)

    def _check_address(self, pid: int, address: bytes | None) -> None:
        """A listener comes back only if its path will lead to the same place on the next node."""
        if address is None or address.startswith(b"\0"):
            return
        path = os.path.realpath(procfs.as_seen_by(pid, address))
        if not (self.roots.place(path).root and Path(os.fsdecode(path)).is_socket()):
            raise Unsupported(
                f"listens at {os.fsdecode(address)}, which is gone, too long, or outside its working and scratch"
                " directories. Use a short path below $TMPDIR"
            )

    def _classify_regular(self, file: OpenFile, path: bytes, handle: str, found: os.stat_result) -> None:
        still_named = not path.endswith(procfs.DELETED) or (
            os.path.exists(path) and os.path.samestat(os.stat(path), found)
        )
        writable = file.flags & os.O_ACCMODE != os.O_RDONLY
        if not still_named or self.node.is_saved_shared_memory(path, writable=writable):
            file.place = self.roots.place_of_unlinked(*identity(found))
            if not file.place:
                file.kind, file.number = "unnamed", self.number_unnamed(identity(found), path, writable=writable)
                self._keep_content(identity(found), handle)
                if path.startswith(_MEMFD):
                    with open(handle, "rb") as memfd:
                        self.memfd_seals[file.number] = fcntl.fcntl(memfd, _F_GET_SEALS) & _CARRIED_SEALS
            return
        file.place = self.roots.place(path)
        if file.place.root:
            return
        if self.node.is_in_writable(path) and (writable or found.st_size <= _MOST_READ_ONLY_SPARE_BYTES):
            file.may_be_absent, file.status = True, FileStatus.of(found)
            if spare := self._spare_of(handle, found):
                file.spare = len(self.unnamed)
                self.unnamed.append(spare)
            return
        if writable:
            raise Unsupported(
                f"has {os.fsdecode(path)} open for writing, outside its working and scratch directories, where a"
                " restart cannot undo what it writes. Keep the file in one of those"
            )
        file.kind = "copy"
        self.outside_files[path] = found

    def _spare_of(self, handle: str, found: os.stat_result) -> BinaryIO | None:
        """Without one, the checkpoint is still good wherever the file is."""
        if spare := self.node.spares.get(identity(found)):
            self.node.draw_descriptor()
            return open(os.dup(spare.fileno()), "rb")
        if min(found.st_size, found.st_blocks * 512) <= MAX_COPY_BYTES:
            try:
                spare = self.node.spares[identity(found)] = self._spill(handle)
            except OSError as error:
                if error.errno not in (errno.ENOSPC, errno.EDQUOT, errno.EACCES):
                    raise
        return spare

    def _spill(self, handle: str) -> BinaryIO:
        with contextlib.ExitStack() as on_error:
            copy = on_error.enter_context(self.node.new_file())
            sparse.copy(handle, copy)
            on_error.pop_all()
        return copy

    def _locks(self, file: OpenFile, info: bytes) -> list[Lock]:
        locks = []
        for kind, access, start, end in _LOCK.findall(info):
            if kind not in (b"FLOCK", b"POSIX", b"OFDLCK") or file.kind in ("copy", "stdio", "kernel"):
                name = os.fsdecode(file.place.path) if file.place else "its output"
                if access == b"READ" and file.kind == "copy":  # as HDF5 takes on any input; it guards nothing of ours
                    continue
                raise Unsupported(f"holds a lock on {name} that cannot move with it. Keep the file in its directory")
            length = 0 if end == b"EOF" else int(end) - int(start) + 1
            locks.append(msgspec.convert((kind.decode(), access == b"WRITE", int(start), length), Lock))
        return locks


def _borrow_socket(remote: RemoteProcess, fd: int) -> socket.socket:
    with remote.session():
        return socket.socket(fileno=remote.borrow(fd))


def _directory_offset(handle: str, offset: int, path: bytes) -> int:
    """A position in a directory means nothing on another file system, unless it is the start or the end."""
    if offset in (0, _LISTINGS_END):
        return offset
    fd = os.open(handle, os.O_RDONLY)
    try:
        os.lseek(fd, offset, os.SEEK_SET)
        if 1 << 32 <= offset < _LISTINGS_END or procfs.read_directory(fd):  # the kernel knows nothing of the first
            raise Unsupported(f"is half-way through listing {os.fsdecode(path)}. Read the whole listing at once")
    finally:
        os.close(fd)
    return -1


def _peek(handle: str) -> Pipe:
    """Failing a copy, it empties the pipe and fills it again, which an epoll takes for a new edge."""
    fd = _open_despite_mode(handle, os.O_RDONLY)
    try:
        capacity_bytes = fcntl.fcntl(fd, fcntl.F_GETPIPE_SZ)
        size_bytes = int.from_bytes(fcntl.ioctl(fd, termios.FIONREAD, bytes(4)), "little")
        data = _copy_of(fd, capacity_bytes) if size_bytes else b""
        if len(data) < size_bytes:
            with open(_open_despite_mode(handle, os.O_WRONLY), "wb", buffering=0) as writer:
                writer.write(data := os.read(fd, capacity_bytes))
        return Pipe(capacity_bytes=capacity_bytes, data=data)
    finally:
        os.close(fd)


def _open_despite_mode(pipe: str, access: int) -> int:
    with contextlib.suppress(PermissionError):
        return os.open(pipe, access | os.O_NONBLOCK)
    os.chmod(pipe, (mode := os.stat(pipe).st_mode) | stat.S_IRUSR | stat.S_IWUSR)
    try:
        return os.open(pipe, access | os.O_NONBLOCK)
    finally:
        os.chmod(pipe, mode)


def _copy_of(pipe: int, capacity_bytes: int) -> bytes:
    """Of as much as a new pipe can be made to hold."""
    read_end, write_end = os.pipe2(os.O_CLOEXEC | os.O_NONBLOCK)
    try:
        with contextlib.suppress(PermissionError):
            fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, capacity_bytes)
        return os.read(read_end, procfs.system_call(_SYS_TEE, pipe, write_end, capacity_bytes, os.SPLICE_F_NONBLOCK))
    finally:
        os.close(read_end)
        os.close(write_end)
