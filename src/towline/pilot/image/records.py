"""The stored format of process images: a manifest for each node, which names a manifest for each of its ranks."""

import mmap
import os
import socket
import stat
from typing import ClassVar, Literal, TypeVar

import msgspec

from towline.protocol.base import Digest, Record, Refusal
from towline.protocol.versions import decode_versioned

# Versions 5 to 9 only add fields, each with a default that says what the version before meant.
IMAGE_VERSION = 9
_OLDEST_READABLE = 4


class CannotRestore(Refusal):
    def __init__(self, text: str) -> None:
        super().__init__(text, "restore")


class LacksFile(CannotRestore):
    """Another site may have it."""


class NodeIsBusy(CannotRestore):
    """With other jobs, so this will pass."""


class NameInUse(NodeIsBusy):
    """By another job on the node."""


class Place(msgspec.Struct, frozen=True, array_like=True):
    """A path below one of the roots, or an absolute one if `root` is None."""

    root: str | None
    path: bytes


class FileCopy(Record):
    """A file that nobody else saves. One that is too large has no chunks, and must be found at `path` again."""

    path: bytes
    size_bytes: int
    fingerprint: str
    chunks: list[Digest] | None
    modified: tuple[int, int] = (0, 0)  # inode, and time of its last change in nanoseconds
    is_compressed: bool = False  # its chunks, end to end, are one stream of zlib


class FileStatus(msgspec.Struct, array_like=True):
    inode: int
    size_bytes: int
    mode: int
    modified_ns: int

    @classmethod
    def of(cls, found: os.stat_result) -> "FileStatus":
        return cls(found.st_ino, found.st_size, stat.S_IMODE(found.st_mode), found.st_mtime_ns)


class Mapping(msgspec.Struct, array_like=True, gc=False):
    start: int
    size_bytes: int
    protection: int
    flags: int
    advice: list[int]
    source: Place | None = None  # outside the roots, one of the rank's `copies`
    offset: int = 0
    filled: bool = False  # whether any stored pages belong here
    opened_for_writing: bool = False
    unnamed: int | None = None  # shared memory: which of the rank's unnamed files
    guards: list[tuple[int, int]] = []  # address and length of pages that fault on any access
    lock: int | None = None  # the flags for mlock2
    sealed: bool = False

    @property
    def changes_its_file(self) -> bool:
        return bool(self.flags & mmap.MAP_SHARED and self.protection & mmap.PROT_WRITE)


class Pages(msgspec.Struct, array_like=True):
    """Version 4 only. The chunk holds these (address, length) runs, end to end. If it is shorter, it is packed."""

    chunk: Digest
    runs: list[tuple[int, int]]


class ChunkUse(msgspec.Struct, array_like=True):
    """codec.py describes the chunk. A run is 12 bytes: an address, its first page's slot, and a count of pages."""

    chunk: Digest
    runs: bytes


class Memory(Record):
    """Every stored page of a process. Any other is zero, or its file's."""

    key: bytes  # of the fingerprints
    checksum: bytes  # of the pages' addresses and fingerprints
    chunks: list[ChunkUse]


class HoldsBytes(Record, kw_only=True):
    """A pipe or socket, with fields of bytes that wait in it: see unread.py."""

    BYTES: ClassVar[tuple[str, ...]] = ("data",)
    elsewhere: dict[str, tuple[int, int]] = {}  # by field: their offset and length in the rank's `unread`


class TcpEnd(HoldsBytes):
    """A socket for TCP within the job: see pilot/image/tcp/."""

    BYTES: ClassVar[tuple[str, ...]] = ("data", "unsent")
    state: Literal["fresh", "bound", "listening", "connected"]
    name: bytes = b""  # a `struct tcp_name`. An accepted socket has its listener's
    client: bytes = b""  # of an accepted socket: the name of the other end
    data: bytes = b""  # yet to be read here
    unsent: bytes = b""  # written here, and yet to be taken by the relay. They follow the other end's `data`
    at_end: bool = False  # nothing more can arrive. A listener has then been shut down
    is_alone: bool = False  # the other end has closed
    waiting: list["TcpEnd"] = []  # of a listener: the connections that it has yet to accept
    options: dict[int, bytes] = {}  # of SOL_SOCKET
    family: int = 0  # of a fresh one, as is the next
    is_only_ipv6: bool = False


class OpenFile(Record):
    """An open file description, which several descriptors and processes may share."""

    kind: Literal[
        "stdio",
        "path",
        "copy",
        "kernel",
        "unnamed",
        "pipe",
        "named_pipe",
        "socket",
        "tcp",
        "eventfd",
        "epoll",
        "timerfd",
        "pidfd",
        "inotify",
    ]
    flags: int
    offset: int = 0  # for a directory, -1 stands for its end; a timerfd's count of expiries; 1 for a hung-up pipe
    place: Place | None = None
    # Which of stdio, or of the rank's pipes, sockets or unnamed files; an eventfd's count; a timerfd's clock; a pidfd's
    # pid; 1 for an epoll that has no event waiting.
    number: int = 0
    watches: list[tuple[int, int, int]] = []  # epoll: descriptor, events, data
    used_up: list[int] = []  # epoll: if an event waits, the descriptors that are known to have none
    setting: bytes = b""  # timerfd: struct itimerspec
    watched: list[tuple[int, Place, int]] = []  # inotify: each watch's number, file and mask
    may_be_absent: bool = False  # it lies in a directory of TOWLINE_WRITABLE, which may be a node's own
    spare: int | None = None  # which of the rank's unnamed files holds its content for that case
    status: FileStatus | None = None  # of such a file at the cut
    tcp: TcpEnd | None = None
    first_holder: tuple[int, int] | None = None  # if several ranks have it: the first, and its index among that one's


class Lock(msgspec.Struct, array_like=True):
    kind: Literal["FLOCK", "POSIX", "OFDLCK"]
    exclusive: bool
    start: int
    length: int  # 0: to the end


class Descriptor(msgspec.Struct, array_like=True):
    number: int
    file: int  # index in the rank's `files`
    close_on_exec: bool
    locks: list[Lock]


class Pipe(HoldsBytes):
    capacity_bytes: int
    data: bytes


class SocketEnd(HoldsBytes):
    peer: int | None = None  # None: the other end has hung up
    type: int = socket.SOCK_STREAM.value
    data: bytes = b""  # yet to be read here
    messages: list[bytes] = []  # in place of `data`, for datagram and packet sockets
    at_end: bool = False  # nothing more can arrive
    listens_at: bytes | None = None  # the address, if it is not connected but waits for connections
    options: dict[int, bytes] = {}  # of SOL_SOCKET


class Timer(Record):
    id: int
    clock: int
    notify: int
    signal: int
    value: int
    setting: bytes  # struct itimerspec
    thread: int = 0  # the thread that is signalled, or 0 for the whole process
    clock_thread: int = 0  # the thread whose processor time the timer counts, or 0


class ProcessState(Record):
    resume_address: int
    layout: list[int]  # the addresses of struct prctl_mm_map
    auxv: bytes
    cwd: Place
    umask: int
    limits: dict[int, int]
    timers: list[Timer]
    descriptors: list[Descriptor]
    mappings: list[Mapping]
    memory: Memory | None = None
    pages: list[Pages] = []  # in place of `memory` in version 4
    hard_limits: dict[int, int] = {}
    pending_signals: list[int] = []  # version 4 has only their numbers
    pending_infos: list[bytes] = []  # a siginfo_t for each, in order
    cwd_may_be_absent: bool = False  # as for an open file
    template: int = 0  # the process that it is forked from, to share pages: see sharing.py


class ProcessImage(Record):
    """Ids are those that the program knows."""

    pid: int
    parent: int
    group: int
    session: int
    state: ProcessState | None  # None: it has ended, and its parent has yet to collect `wait_status`
    wait_status: int = 0
    start_ticks: int | None = None  # as /proc shows it


class SavedFilters(Record):
    """What `filters.py` knows of a script. Each file is named by a process and its descriptor."""

    ended_early: list[tuple[int, int]] | None
    left_s: float


class RankImage(Record):
    version: int
    cpu_flags: list[str]
    restores: int
    rank_parent_pid: int = msgspec.field(name="keeper_pid")
    exit_status: int | None  # of the rank's first process, whose children may outlive it
    processes: list[ProcessImage] = []  # parents before children, and the rank's first process first
    files: list[OpenFile] = []
    pipes: list[Pipe] = []
    sockets: list[SocketEnd] = []
    # The contents of files that no directory lists. None: only mappings reach it, and they have its pages.
    unnamed: list[list[Digest] | None] = []
    shared_memory_names: dict[bytes, int] = {}  # those of `unnamed` that do have a name, in /dev/shm
    memfd_names: dict[int, bytes] = {}  # for each of `unnamed` that memfd_create made, its label
    copies: list[FileCopy] = []
    clocks_ns: dict[int, int] = {}  # as the program would have read them at the cut
    shared_memory_status: dict[int, FileStatus] = {}  # for each of `unnamed` that has a name
    borrowed_names: list[bytes] = []  # those of `shared_memory_names` that the job may change, but did not make
    owner: tuple[int, int] | None = None  # the user and group ids that it knows
    memfd_seals: dict[int, int] = {}
    filters: SavedFilters | None = None
    # For each of `unnamed` that other ranks of its cell have too: the first such rank, and its number for the file.
    shared_in_cell: dict[int, tuple[int, int]] = {}
    unread: list[Digest] | None = None  # the chunks of the file with the bytes that are `elsewhere`


class NodeImages(Record):
    version: int
    ranks: dict[int, Digest]  # the manifests of those that are not among `small_ranks`
    generation: int = 0  # of the ids of the node's new processes
    generations_held: list[int] | None = None  # by any id that its ranks may have
    generations_alive: list[int] | None = None  # by those of its processes, groups and threads; None: by any
    blocks_alive: list[int] = []  # the same in finer steps: see pilot/process/pid_shares.py
    small_ranks: dict[int, bytes] = {}  # each a whole `RankImage`, since a store's time goes by the number of manifests


_Stored = TypeVar("_Stored", RankImage, NodeImages)


def decode(payload: bytes, kind: type[_Stored]) -> _Stored:
    return decode_versioned(
        "a process image", payload, kind, IMAGE_VERSION, oldest=_OLDEST_READABLE, error=CannotRestore
    )
