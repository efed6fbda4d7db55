"""Keeps a proxy small when its job has many files, by holding those that are not in use as compressed records.

A file takes over 1,000 bytes as objects, and about 60 so. The replica's three tables by file id hide the difference:
asking for an idle file's inode, or for its missing ranges, wakes it. Once many are awake, all are made idle again,
but for those whose inode some code still holds. So hold the inode across an `await`, and not only a part of it.
"""

import asyncio
import itertools
import sys
from array import array
from collections import OrderedDict
from collections.abc import Callable, Iterable, Iterator, MutableMapping, Sequence
from dataclasses import dataclass
from typing import Any, TypeVar

import msgspec

from towline.host.heap import trim_heap
from towline.host.tasks import batches
from towline.pilot.files.replica.id_map import IdMap
from towline.pilot.files.replica.inode_records import InodeRecords
from towline.pilot.files.replica.model import Inode
from towline.pilot.files.replica.spans import Spans
from towline.store.paged.records import Record, decode_page, encode_page

UNASKED = 0  # in `missing`; any other value is the number of the fetch that is under way

MOST_AWAKE = 20_000
_NAMES_PER_FILE = 8  # so many of a directory's names take the memory of one inode
_MOST_NAMES = 50_000
_BLOCK_FILES = 512
_MOST_UNCOMPRESSED_BYTES = 32 << 20
_PLACE_BITS = 24
_STORED_FIELDS = len(Record.__struct_fields__)

V = TypeVar("V")


def _references_to_an_item() -> int:
    """What this Python counts for an object that only a dict and one variable hold. An inode has no weak references."""
    table = {0: object()}
    item = table.get(0)
    return sys.getrefcount(item)


_OWN_REFERENCES = _references_to_an_item()


class _Idle(Record, gc=False):
    """With what only this incarnation knows. The defaults are right for a record that it was restored from."""

    missing: list[tuple[int, int, int]] | None = None  # None: all of its content
    logged_in: int = -1
    set_ns: tuple[int, int, int] = (0, 0, 0)
    may_have_holes: bool | None = None
    shrinks: int = 0
    undone_ns: int = 0
    children: dict[bytes, int] | None = None


_decode_idle = msgspec.msgpack.Decoder(_Idle).decode


@dataclass(eq=False)
class _Block:
    """A page of records. Each of the lists has an item for each of them."""

    number: int
    payload: bytes
    ids: Sequence[int]
    slots: "array[int]"
    is_idle: bytearray
    is_missing: bytearray  # and idle


class _Table(MutableMapping[int, V]):
    """`has` gives those of a block's files that have an item. `of_idle` gives that item."""

    def __init__(
        self, files: "IdleFiles", has: Callable[[_Block], bytearray], of_idle: Callable[[_Block, int], V]
    ) -> None:
        self._files, self._has, self._of_idle = files, has, of_idle
        self.awake: dict[int, V] = {}

    def _place_of(self, file_id: int) -> tuple[_Block, int] | None:
        place = self._files.place_of(file_id) if self._files.blocks else None
        return place if place and self._has(place[0])[place[1]] else None

    def __getitem__(self, file_id: int) -> V:
        if (value := self.awake.get(file_id)) is not None:
            return value
        if place := self._place_of(file_id):
            return self._of_idle(*place)
        raise KeyError(file_id)

    def get(self, file_id: int, default: Any = None) -> V | None:  # type: ignore[override]
        if (value := self.awake.get(file_id)) is not None:
            return value
        return self._of_idle(*place) if (place := self._place_of(file_id)) else default

    def __contains__(self, file_id: Any) -> bool:
        return file_id in self.awake or self._place_of(file_id) is not None

    def __setitem__(self, file_id: int, value: V) -> None:
        """For a file that is new, or awake."""
        self.awake[file_id] = value
        if len(self.awake) > MOST_AWAKE + self._files.kept_awake and self is self._files.inodes:
            self._files.are_many_awake.set()

    def __delitem__(self, file_id: int) -> None:
        if place := self._place_of(file_id):
            self._files.wake(*place)
        del self.awake[file_id]

    def __iter__(self) -> Iterator[int]:
        """The ids as of now. The table may change meanwhile."""
        idle = [itertools.compress(block.ids, bytes(self._has(block))) for block in self._files.blocks.values()]
        return itertools.chain(*idle, list(self.awake))

    def __len__(self) -> int:
        return len(self.awake) + sum(self._has(block).count(1) for block in self._files.blocks.values())


def _is_better_awake(inode: Inode) -> bool:
    """Waking a very large one would take long, and `unlinked.py` keeps looking at the nameless."""
    return len(inode.children) > _MOST_NAMES or inode.sources.is_many or not inode.links or inode.is_nameless


class IdleFiles:
    def __init__(self, records: InodeRecords) -> None:
        self._records = records
        self.inodes = _Table(self, lambda block: block.is_idle, self.wake)
        self.slots = _Table(self, lambda block: block.is_idle, lambda block, at: block.slots[at])
        self.missing: _Table[Spans[int]] = _Table(
            self, lambda block: block.is_missing, lambda block, at: self.missing.awake[self.wake(block, at).id]
        )
        self.blocks: dict[int, _Block] = {}
        self.are_many_awake = asyncio.Event()
        self.kept_awake = 0  # by the last `make_idle`
        self._places, self._numbers = IdMap(), itertools.count()
        self._uncompressed: OrderedDict[_Block, tuple[bytes, Sequence[int]]] = OrderedDict()  # with the records' starts
        self._uncompressed_bytes = self._woken_names = 0
        self._last_id = -1  # most callers ask about one file several times in a row
        self._last_place: tuple[_Block, int] | None = None

    def clear(self) -> None:
        for table in (self.inodes.awake, self.slots.awake, self.missing.awake, self.blocks, self._uncompressed):
            table.clear()
        self._places, self._last_id = IdMap(), -1

    def trim(self) -> None:
        """After a pass over the files."""
        had_many = self._uncompressed_bytes > _MOST_UNCOMPRESSED_BYTES // 8
        self._uncompressed.clear()
        self._uncompressed_bytes = 0
        if had_many:
            trim_heap()

    def place_of(self, file_id: int) -> tuple[_Block, int] | None:
        if file_id != self._last_id:
            self._last_id, self._last_place = file_id, None
            if (place := self._places.get(file_id)) is not None:
                self._last_place = self.blocks[place >> _PLACE_BITS], place % (1 << _PLACE_BITS)
        return self._last_place

    def add(self, payload: bytes, ids: Sequence[int], slots: "array[int]", is_missing: Iterable[bool]) -> None:
        """Takes a page of files that are in none of the tables."""
        number = next(self._numbers)
        self.blocks[number] = _Block(number, payload, ids, slots, bytearray([1]) * len(ids), bytearray(is_missing))
        for place, file_id in enumerate(ids, number << _PLACE_BITS):
            self._places.add(file_id, place)
        self._last_id = -1

    def set_slot(self, file_id: int, slot: int) -> None:
        """It wakes nothing."""
        if place := self.place_of(file_id):
            place[0].slots[place[1]] = slot
        else:
            self.slots[file_id] = slot

    def glance(self, file_id: int) -> Inode | Record | None:
        """For reading the fields that the two share. It wakes nothing."""
        if inode := self.inodes.awake.get(file_id):
            return inode
        return self._record_at(*place) if (place := self.place_of(file_id)) else None

    def peek(self, file_id: int) -> Inode | None:
        """For reading only. It wakes nothing."""
        found = self.glance(file_id)
        return self._records.inode_of(found) if isinstance(found, Record) else found

    def record_of(self, file_id: int) -> Record | None:
        """As a cut stores it. It wakes nothing."""
        found = self.glance(file_id)
        if isinstance(found, _Idle) and found.missing is not None:  # this incarnation has made it from an inode
            return Record(*msgspec.structs.astuple(found)[:_STORED_FIELDS])
        inode = self._records.inode_of(found) if isinstance(found, Record) else found
        return self._records.record_of(inode, Record) if inode else None

    def _record_at(self, block: _Block, at: int) -> _Idle:
        if block not in self._uncompressed:
            while self._uncompressed and self._uncompressed_bytes > _MOST_UNCOMPRESSED_BYTES:
                self._uncompressed_bytes -= len(self._uncompressed.popitem(last=False)[1][0])
            records = decode_page(block.payload, list[msgspec.Raw])
            starts = array("I", itertools.accumulate(map(len, records), initial=0))
            self._uncompressed[block] = b"".join(records), starts
            self._uncompressed_bytes += starts[-1]
        data, bounds = self._uncompressed[block]
        record = _decode_idle(data[bounds[at] : bounds[at + 1]])
        record.atime_ns = record.read_ns or record.atime_ns
        return record

    def wake(self, block: _Block, at: int) -> Inode:
        inode = self._records.inode_of(record := self._record_at(block, at))
        inode.mode_set_ns, inode.atime_set_ns, inode.mtime_set_ns = record.set_ns
        inode.logged_in, inode.shrinks, inode.undone_ns = record.logged_in, record.shrinks, record.undone_ns
        if record.may_have_holes is not None:
            inode.may_have_holes = record.may_have_holes
        self.inodes[inode.id], self.slots[inode.id] = inode, block.slots[at]
        if block.is_missing[at]:
            everything = ((start, end, UNASKED) for start, end, _ in inode.sources.within())
            self.missing[inode.id] = Spans.of(record.missing or everything)
        if record.children:
            inode.children = record.children
            self.count_names(inode)
        self._places.discard(inode.id)
        self._last_id = -1
        block.is_idle[at] = block.is_missing[at] = 0
        if 1 not in block.is_idle:
            del self.blocks[block.number]
        return inode

    def count_names(self, directory: Inode) -> None:
        """Of one that has just come into the table."""
        self._woken_names += len(directory.children)
        if self._woken_names > MOST_AWAKE * _NAMES_PER_FILE:
            self.are_many_awake.set()

    async def run(self) -> None:
        while True:
            await self.are_many_awake.wait()
            for _ in self.make_idle():
                await asyncio.sleep(0)

    def make_idle(self) -> Iterator[None]:
        """In steps. What is left of a block whose files have mostly woken goes into a new one."""
        for block in [each for each in self.blocks.values() if 4 * each.is_idle.count(1) < len(each.ids)]:
            for at in itertools.compress(itertools.count(), bytes(block.is_idle)):
                self.wake(block, at)
            yield
        kept_awake = 0
        for file_ids in batches(list(self.inodes.awake), _BLOCK_FILES):
            if records := list(filter(None, map(self._take_out, file_ids))):
                ids = array("Q", [record.id for record in records])
                slots = array("i", map(self.slots.awake.pop, ids))
                self.add(encode_page(records), ids, slots, (bool(record.missing) for record in records))
            kept_awake += len(file_ids) - len(records)
            yield
        self._woken_names, self.kept_awake = 0, kept_awake
        self.are_many_awake.clear()

    def _take_out(self, file_id: int) -> _Idle | None:
        inode = self.inodes.awake.get(file_id)
        if not inode or sys.getrefcount(inode) > _OWN_REFERENCES or _is_better_awake(inode):
            return None
        record = self._records.record_of(self.inodes.awake.pop(file_id), _Idle)
        record.set_ns = inode.mode_set_ns, inode.atime_set_ns, inode.mtime_set_ns
        record.logged_in, record.shrinks, record.undone_ns = inode.logged_in, inode.shrinks, inode.undone_ns
        record.may_have_holes, record.children = inode.may_have_holes, inode.children or None
        record.missing = missing.within() if (missing := self.missing.awake.pop(file_id, None)) else []
        return record
