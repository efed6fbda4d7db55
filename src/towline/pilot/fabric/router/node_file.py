"""The file `fabric.node`: the mailboxes of one node's ranks. See native/fabric/transport/node.h.

Each pair of ranks has a byte stream, which Python never looks into. It travels in records: (peer, bytes).
"""

import contextlib
import ctypes
import errno
import functools
import itertools
import mmap
import os
import secrets
import struct
import threading
from collections.abc import Callable, Iterator, Sequence

from towline.host.layouts import fabric as native
from towline.host.layouts import packer
from towline.host.layouts.fabric import MAX_PLANES as MAX_PLANES
from towline.host.layouts.fabric import RINGS as RINGS
from towline.host.layouts.fabric import Limits as Limits
from towline.host.layouts.fabric import Phase as Phase
from towline.pilot.run_directory import RunPath
from towline.protocol.spawned import is_spawned

NAME = "fabric.node"
_SPAWNED_PREFIX = "mailbox."  # and its number: a file that holds one mailbox

_RECORD = packer(native.Record, "stamp peer length")
_PEER_AND_LENGTH = struct.Struct("<II")  # of a record, which gets its stamp only after these
_ALIGNMENT = 64


def _words(structure: type[ctypes.Structure], fields: str) -> list[int]:
    return [getattr(structure, name).offset // 8 for name in fields.split()]


# Positions in 64-bit words, since a router reads a memoryview quicker than a ctypes structure.
_OWN_CORES, _SPIN_NS, _ROUTER_SLEEPS = _words(native.Node, "own_cores spin_ns router_sleeps")
_SPAWNED_CHANGED, _MAILBOX_OF = _words(native.Node, "spawned_changes mailbox_of")
_SLEEPS, _NOTICES, _ROUTER_WANTS_ROOM, _PHASE = _words(native.Mailbox, "sleeps notices router_wants_room phase")
_EXCHANGES, _WAITED_NS, _PLANE, _FIRST_RING, _PEERS = _words(native.Mailbox, "exchanges waited_ns plane rings peers")
_LONE_SLEEPS, _NAPPED_NS = _words(native.Mailbox, "lone_sleeps napped_ns")
_HIGHEST_CALLS = range(*_words(native.Mailbox, "highest_calls rings"))
_RING_WORDS, [_CONSUMED] = ctypes.sizeof(native.Ring) // 8, _words(native.Ring, "consumed")
_NEW_MAILBOX = bytes(8 * _PEERS)  # written before it is mapped, so that a lack of room is an error and no signal

_fence_lock = threading.Lock()


def memory_fence() -> None:
    """Orders an earlier store before a later load, which x86 otherwise does not. Taking a lock does that."""
    with _fence_lock:
        pass


def _round_up(size: int, unit: int) -> int:
    return -(-size // unit) * unit


def pack_record(peer: int, data: bytes | memoryview, kind: int = 0) -> bytes:
    """For the files of records that a rank replays. `kind` takes the place of the stamp."""
    return b"".join((_RECORD.pack(kind, peer, len(data)), data, bytes(-(_RECORD.size + len(data)) % _ALIGNMENT)))


class Ring:
    """A ring of records. The Python side is either the ring's only writer or its only reader."""

    def __init__(
        self, data: memoryview, consumed: memoryview, salt: int, is_hole: Callable[[int], bool] = lambda _: False
    ) -> None:
        """`consumed` begins with the word that counts the bytes read. `is_hole` takes a place in `data`."""
        self._data, self._is_hole = data, is_hole
        self._stamps = data.cast("Q")
        self._consumed = consumed
        self._salt = salt
        self._size = len(data)
        self._written = 0

    @property
    def has_records(self) -> bool:
        position = self._consumed[0]
        return self._stamps[position % self._size >> 3] == position ^ self._salt

    def records(self, *, consume: bool) -> Iterator[tuple[int, memoryview]]:
        """At most one lap. When consuming, a record's bytes are valid only until the next is asked for."""
        position = self._consumed[0]
        end = position + self._size
        while position < end:
            # A look at a page that was never written allocates it, and kills the process if /dev/shm is full.
            if not consume and position < self._size and not position % mmap.PAGESIZE and self._is_hole(position):
                return
            if self._stamps[(at := position % self._size) >> 3] != position ^ self._salt:
                return
            peer, length = _PEER_AND_LENGTH.unpack_from(self._data, at + 8)
            yield peer, self._data[at + 16 : at + 16 + length]
            position += (length + 16 + _ALIGNMENT - 1) & -_ALIGNMENT
            if consume:
                self._consumed[0] = position

    def write(self, peer: int, data: memoryview) -> int:
        """Writes as much as there is room for, and returns how much that was."""
        done = 0
        while done < len(data):
            at = self._written % self._size
            room = min(self._size - at, self._consumed[0] + self._size - self._written)
            if not room:
                break
            length = min(len(data) - done, room - 16)
            self._data[at + 16 : at + 16 + length] = data[done : done + length]
            _PEER_AND_LENGTH.pack_into(self._data, at + 8, peer, length)
            self._stamps[at >> 3] = self._written ^ self._salt
            self._written += (length + 16 + _ALIGNMENT - 1) & -_ALIGNMENT
            done += length
        return done


class Mailbox:
    def __init__(
        self, path: RunPath, mapped: memoryview, offset: int, ranks: int, rings_at: int, ring_bytes: int, salt: int
    ) -> None:
        """It lies at `offset` in that file."""
        self._path, self._offset, memory = path, offset, mapped[offset:]
        self._words = memory[:rings_at].cast("Q")
        self._ranks = ranks
        self.to_router, *inboxes = (
            Ring(
                memory[rings_at + index * ring_bytes :][:ring_bytes],
                self._words[_FIRST_RING + index * _RING_WORDS + _CONSUMED :],
                salt,
                functools.partial(_is_hole, path, offset + rings_at + index * ring_bytes),
            )
            for index in range(RINGS)
        )
        self.from_router, self.from_node = inboxes[:MAX_PLANES], inboxes[MAX_PLANES:]  # the first by plane
        self._from_node_at = [offset + rings_at + index * ring_bytes for index in range(1 + MAX_PLANES, RINGS)]

    def unread_from_node(self) -> Iterator[tuple[int, memoryview]]:
        """For a cut. Most of the rings have never been written, which one open of the file shows for all."""
        written = {first for first, _ in _written_spans(self._path, *((at, at + 1) for at in self._from_node_at))}
        for ring, at in zip(self.from_node, self._from_node_at, strict=True):
            if at in written:
                yield from ring.records(consume=False)

    def claim_wake_up(self) -> bool:
        """After a `memory_fence`. True: the rank sleeps, and the caller must ring its doorbell."""
        if not self._words[_SLEEPS]:
            return False
        self._words[_SLEEPS] = 0
        return True

    def ask_for_room(self, plane: int) -> None:
        """The rank will ring the plane's doorbell when it has read from its ring."""
        self._words[_ROUTER_WANTS_ROOM + plane] = 1

    @property
    def plane(self) -> int:
        """The router plane that takes what this rank sends."""
        return self._words[_PLANE]

    @plane.setter
    def plane(self, plane: int) -> None:
        self._words[_PLANE] = plane

    def post_notice(self) -> None:
        """Makes the rank look for a new socket at its doorbell, and for spill files."""
        self._words[_NOTICES] += 1

    @property
    def phase(self) -> Phase:
        return Phase(self._words[_PHASE])

    @phase.setter
    def phase(self, phase: Phase) -> None:
        self._words[_PHASE] = phase

    @property
    def exchanges(self) -> int:
        return self._words[_EXCHANGES]

    @property
    def waited_s(self) -> float:
        return self._words[_WAITED_NS] / 1e9

    @property
    def napped_s(self) -> float:
        return self._words[_NAPPED_NS] / 1e9

    @property
    def lone_sleeps(self) -> int:
        return self._words[_LONE_SLEEPS]

    @property
    def highest_calls(self) -> list[int]:
        """How far the rank has come in its collectives: see `generation_for_call` in transport/placement.h."""
        return [self._words[at] for at in _HIGHEST_CALLS]

    @highest_calls.setter
    def highest_calls(self, numbers: Sequence[int]) -> None:
        for at, number in zip(_HIGHEST_CALLS, numbers, strict=False):  # format 3 has none
            self._words[at] = number

    def sent_bytes(self) -> dict[int, int]:
        """By receiver, for those that have been sent anything."""
        return self._counters(0)

    def routed_records(self) -> dict[int, int]:
        """How many records have passed through the router, in either direction, for each peer that has had any."""
        return self._counters(1)

    def waits(self) -> dict[int, int]:
        """In how many of its exchanges the rank has waited for each peer. Those of earlier releases count none."""
        return self._counters(0, _PEERS + 2 * self._ranks)

    def router_position(self) -> int:
        """It grows with each record that the rank writes to its router, or reads from it."""
        first_read = _FIRST_RING + _RING_WORDS + _CONSUMED
        return self._words[_FIRST_RING] + sum(self._words[first_read::_RING_WORDS][:MAX_PLANES])

    def _counters(self, which: int, table: int = _PEERS) -> dict[int, int]:
        """Reads only the pages that the rank has written, so its cost follows the rank's partners and not the job."""
        found: dict[int, int] = {}
        start = self._offset + 8 * table
        for first, end in _written_spans(self._path, (start, start + 16 * self._ranks)):
            peers = range((first - start) // 16, (end - start) // 16)
            counts = self._words[table + 2 * peers.start + which : table + 2 * peers.stop : 2].tolist()
            found.update(zip(itertools.compress(peers, counts), filter(None, counts), strict=True))
        return found


def _written_spans(path: RunPath, *ranges: tuple[int, int]) -> list[tuple[int, int]]:
    """The parts of these rising ranges of a sparse file which may hold anything but zeros."""
    spans = []
    try:
        with open(path.open(os.O_RDONLY), "rb", buffering=0) as file:
            for start, end in ranges:
                while start < end and (first := file.seek(start, os.SEEK_DATA)) < end:
                    start = min(end, _round_up(first + 1, mmap.PAGESIZE))  # SEEK_HOLE would walk on through the rings
                    spans.append((first, start))
    except OSError as error:
        if error.errno != errno.ENXIO:  # which says that only a hole is left
            return list(ranges)
    return spans


def _is_hole(path: RunPath, start: int, at: int) -> bool:
    return not _written_spans(path, (start + at, start + at + 1))


def _map(path: RunPath) -> memoryview:
    with open(path.open(os.O_RDWR), "r+b") as file:
        return memoryview(mmap.mmap(file.fileno(), 0))


class NodeFile:
    """Only the proxy adds and removes spawned processes. Others see that in `mailboxes` after a `refresh`."""

    def __init__(self, run_dir: RunPath) -> None:
        memory = _map(path := run_dir / NAME)
        node = native.Node.from_buffer_copy(memory)
        salt, ranks, ring_bytes, rings_at = node.salt, node.ranks, node.ring_bytes, node.rings_at
        first_at, mailbox_bytes = node.first_mailbox_at, node.mailbox_bytes
        self.salt: int = salt
        self._words = memory[:first_at].cast("q")
        self.mailboxes = {
            rank: Mailbox(path, memory, first_at + index * mailbox_bytes, ranks, rings_at, ring_bytes, salt)
            for rank, index in enumerate(self._words[_MAILBOX_OF : _MAILBOX_OF + ranks])
            if index >= 0
        }
        self._run_dir, self._mailbox_bytes, self._shape = run_dir, mailbox_bytes, (ranks, rings_at, ring_bytes, salt)
        self._spawned_seen = 0
        self.refresh()

    def add_spawned(self, spawned_id: int) -> None:
        unfinished = self._run_dir / "new-mailbox"
        with open(unfinished.open(os.O_WRONLY | os.O_CREAT), "wb") as file:
            file.truncate(self._mailbox_bytes)
            file.write(_NEW_MAILBOX)
        path = self._run_dir / f"{_SPAWNED_PREFIX}{spawned_id}"
        self.mailboxes[spawned_id] = Mailbox(path, _map(unfinished), 0, *self._shape)
        unfinished.rename(path)
        self._words[_SPAWNED_CHANGED] += 1

    def remove_spawned(self, spawned_id: int) -> None:
        self.mailboxes.pop(spawned_id).phase = Phase.ENDED
        (self._run_dir / f"{_SPAWNED_PREFIX}{spawned_id}").unlink()
        self._words[_SPAWNED_CHANGED] += 1

    def refresh(self) -> bool:
        """True if spawned processes have come or gone."""
        if (changed := self._words[_SPAWNED_CHANGED]) == self._spawned_seen:
            return False
        self._spawned_seen = changed
        names = self._run_dir.names(f"{_SPAWNED_PREFIX}*")
        paths = {int(name.removeprefix(_SPAWNED_PREFIX)): self._run_dir / name for name in names}
        for spawned_id in [each for each in self.mailboxes if is_spawned(each) and each not in paths]:
            del self.mailboxes[spawned_id]
        for spawned_id in paths.keys() - self.mailboxes.keys():
            with contextlib.suppress(FileNotFoundError):
                self.mailboxes[spawned_id] = Mailbox(paths[spawned_id], _map(paths[spawned_id]), 0, *self._shape)
        return True

    def share_cores(self, spin_s: float) -> None:
        self._words[_OWN_CORES], self._words[_SPIN_NS] = False, int(spin_s * 1e9)

    @classmethod
    def create(
        cls,
        run_dir: RunPath,
        epoch: int,
        ranks: int,
        local: Sequence[int],
        ring_bytes: int,
        limits: Limits,
        *,
        own_cores: bool,
        spin_s: float,
        planes: int = 1,
    ) -> "NodeFile":
        """`ring_bytes` is a power of two. The file is sparse: a ring takes memory only once it is used."""
        first_at = _round_up(8 * (_MAILBOX_OF + ranks), mmap.PAGESIZE)
        rings_at = _round_up(8 * (_PEERS + 4 * ranks), mmap.PAGESIZE)
        mailbox_bytes = rings_at + RINGS * ring_bytes
        node = native.Node(salt=secrets.randbits(64) | 1, epoch=epoch, ranks=ranks, ring_bytes=ring_bytes)
        node.first_mailbox_at, node.mailbox_bytes, node.rings_at = first_at, mailbox_bytes, rings_at
        node.own_cores, node.spin_ns, node.planes, node.limits = own_cores, int(spin_s * 1e9), planes, limits
        index_of = {rank: index for index, rank in enumerate(local)}
        table = struct.pack(f"<{ranks}q", *(index_of.get(rank, -1) for rank in range(ranks)))
        with open((run_dir / NAME).open(os.O_WRONLY | os.O_CREAT | os.O_EXCL), "wb") as file:
            file.write(bytes(node)[: 8 * _MAILBOX_OF] + table)  # the table begins within the padding at its end
            file.truncate(first_at + len(local) * mailbox_bytes)
            for index in range(len(local)):
                file.seek(first_at + index * mailbox_bytes)
                file.write(_NEW_MAILBOX)
        return cls(run_dir)

    def set_router_sleeps(self, plane: int, sleeps: bool) -> None:
        self._words[_ROUTER_SLEEPS + plane] = sleeps
