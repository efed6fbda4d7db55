"""The listing of the last cut that this node stored, and how the next one is made from it.

A record stays in its page until its file changes, and then goes to a new page. So files that change together come to
share pages, and the pages of finished output are never written again. Every node keeps all pages in memory. The first
stores them whole, and the others only their shares.
"""

import asyncio
import itertools
import stat
import zlib
from array import array
from collections import defaultdict
from collections.abc import AsyncIterator, Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass, field, replace

import msgspec

from towline.pilot.files.replica.id_map import IdMap
from towline.protocol.base import Digest
from towline.store.api import Writer
from towline.store.paged.records import Record, Share, decode_page, encode_page
from towline.store.paged.tree import StoredPage

PAGE_WEIGHT = 1024  # records and pieces
SMALL_PAGE_BYTES = 4096  # one up to this size lies in the part itself
_IDS_PER_TURN = 2048


class ChunkUse(msgspec.Struct, gc=False):
    size_bytes: int
    cuts: int  # the number of the cut that put it
    used_bytes: int = 0
    pieces: int = 0


@dataclass(eq=False)
class Page:
    payload: bytes
    ids: Sequence[int]
    has_directories: bool  # or else it has none
    weight: int
    fingerprint: int  # a sum over the files' names and sizes
    # A sum over the ranges that this node holds, and one over those that it knows other nodes to hold. Neither depends
    # on how a range is divided.
    own_ranges: int = 0
    others_ranges: int = 0
    own_chunks: dict[Digest, ChunkUse] = field(default_factory=dict)
    has_share: bool = False
    stored: StoredPage | None = None
    chunks: Sequence[Digest] = ()  # of a small page, since it has no manifest to name them

    @classmethod
    def of(cls, records: Sequence[Record], writer: int) -> "Page":
        page = cls(encode_page(records), ids_of(records), stat.S_ISDIR(records[0].mode), len(records), 0)
        encode = msgspec.msgpack.encode
        for record in records:
            data_bytes = page._count_pieces(record, writer) if record.pieces else 0
            page.fingerprint += zlib.crc32(encode((record.id, record.size, data_bytes, sorted(record.links))))
        page.has_share = bool(page.own_chunks) or any(record.read_ns for record in records)
        return page

    def _count_pieces(self, record: Record, writer: int) -> int:
        self.weight += len(record.pieces)
        for piece in record.pieces:
            of_range = (record.id | 1) * piece.length * (2 * piece.offset + piece.length)
            if piece.writer == writer:
                self.own_ranges += of_range
                use = self.own_chunks.setdefault(piece.chunk, ChunkUse(piece.chunk_bytes, piece.cuts))
                use.used_bytes, use.pieces = use.used_bytes + piece.length, use.pieces + 1
            elif not piece.chunk:
                self.others_ranges += of_range
        return sum(piece.length for piece in record.pieces)

    def records(self) -> list[Record]:
        return decode_page(self.payload, list[Record])


def ids_of(records: Iterable[Record]) -> Sequence[int]:
    return array("Q", [record.id for record in records])


def _weight_of(records: Sequence[Record]) -> int:
    return len(records) + sum(len(record.pieces) for record in records)


def in_pages(records: Iterable[Record]) -> Iterator[list[Record]]:
    """Only the last may be less than full."""
    page, weight = list[Record](), 0
    for record in records:
        page.append(record)
        if (weight := weight + 1 + len(record.pieces)) >= PAGE_WEIGHT:
            yield page
            page, weight = [], 0
    if page:
        yield page


class StoredListing:
    """At first it is the listing that the incarnation was started from."""

    def __init__(self, writer: int) -> None:
        self.writer = writer
        self.cuts = -1  # the number of the cut that it is from
        self.pages: dict[int, Page] = {}  # by a number that is not used again
        self.left_out: set[int] = set()  # files that the model had at that cut, and that no process needed
        self.numbers = itertools.count()
        self._page_of = IdMap()
        self._indexed: dict[int, Sequence[int]] = {}  # the ids of the pages that `_page_of` covers

    def add(self, page: Page) -> None:
        self.pages[next(self.numbers)] = page

    async def by_page(self, file_ids: Iterable[int]) -> tuple[dict[int, "array[int]"], Sequence[int]]:
        """Groups the ids by the number of their page. Those in no page come apart, once each and in their order."""
        await self.index()
        known, new, seen = defaultdict[int, "array[int]"](lambda: array("Q")), array("Q"), IdMap()
        for count, file_id in enumerate(file_ids, 1):
            if (number := self._page_of.get(file_id)) is not None:
                known[number].append(file_id)
            elif seen.get(file_id) is None:
                seen.add(file_id)
                new.append(file_id)
            if count % _IDS_PER_TURN == 0:
                await asyncio.sleep(0)
        return known, new

    async def index(self) -> None:
        for number in self._indexed.keys() - self.pages.keys():
            for file_id in self._indexed.pop(number):
                self._page_of.discard(file_id)
            await asyncio.sleep(0)
        for number in self.pages.keys() - self._indexed.keys():
            self._indexed[number] = self.pages[number].ids
            for file_id in self._indexed[number]:
                self._page_of.add(file_id, number)
            await asyncio.sleep(0)


class Draft:
    """The next cut's listing. Making it changes nothing in the stored one."""

    def __init__(self, stored: StoredListing) -> None:
        self._stored, self.pages = stored, dict(stored.pages)
        self._made: set[int] = set()
        self._unpaged: dict[bool, list[Record]] = {True: [], False: []}  # directories, and all others

    def distrust(self) -> Iterator[int]:
        """Has every page stored again. Returns ids among which are all files that name a chunk of this node's."""
        self.pages = {number: replace(page, stored=None) for number, page in self.pages.items()}
        return itertools.chain(*(page.ids for page in self.pages.values() if page.own_chunks))

    async def take_out(
        self, file_ids: Iterable[int], record_of: Callable[[int], Record | None]
    ) -> AsyncIterator[list[Record]]:
        """Removes those of the files that have changed or gone, and yields the new records, for the caller to `add`."""
        known, new = await self._stored.by_page(file_ids)
        for number, ids in known.items():
            now, before = {each: record_of(each) for each in set(ids)}, self.pages[number].records()
            kept = [record for record in before if now.get(record.id, record) == record]
            if len(kept) < len(before):
                del self.pages[number]
                self._add_page(kept) if 2 * _weight_of(kept) >= PAGE_WEIGHT else self.add(kept)
                yield [record for old in before if (record := now.get(old.id)) and record != old]
            await asyncio.sleep(0)
        for start in range(0, len(new), PAGE_WEIGHT):
            yield list(filter(None, map(record_of, new[start : start + PAGE_WEIGHT])))
            await asyncio.sleep(0)

    def add(self, records: Iterable[Record]) -> None:
        for record in records:
            self._unpaged[stat.S_ISDIR(record.mode)].append(record)
        for kind, waiting in self._unpaged.items():
            *full, self._unpaged[kind] = list(in_pages(waiting)) or [[]]
            for page in full:
                self._add_page(page)

    def finish(self) -> None:
        """The last records join the page that an earlier cut has left less than half full."""
        for number, page in list(self.pages.items()):
            if 2 * page.weight < PAGE_WEIGHT and self._unpaged[page.has_directories]:
                self.add(self.pages.pop(number).records())
        for records in filter(None, self._unpaged.values()):
            self._add_page(records)
            records.clear()

    def _add_page(self, records: Sequence[Record]) -> None:
        self.replace(next(self._stored.numbers), records)

    def replace(self, number: int, records: Sequence[Record]) -> None:
        """The page must keep its files."""
        self.pages[number] = Page.of(records, self._stored.writer)
        self._made.add(number)

    def made(self) -> list[Page]:
        """The pages that are new, or have changed."""
        return [page for number, page in self.pages.items() if number in self._made]

    async def store(self, writer: Writer, *, only_shares: bool) -> bool:
        """Returns whether it has put any manifest."""
        has_put = False
        for number, page in self.pages.items():
            if page.stored or (only_shares and not page.has_share):
                continue
            items: Sequence[Record | Share] = self._shares_in(page) if only_shares else page.records()
            payload = encode_page(items) if only_shares else page.payload
            chunks = list({piece.chunk: None for item in items for piece in item.pieces if piece.chunk})
            stored = StoredPage("", payload, page.weight, page.fingerprint)
            if len(payload) > SMALL_PAGE_BYTES or 2 * page.weight >= PAGE_WEIGHT:
                stored.manifest, stored.payload = await writer.put_manifest(payload, chunks), b""
                chunks, has_put = [], True
            self.pages[number] = replace(page, stored=stored, chunks=chunks)
            await asyncio.sleep(0)
        return has_put

    def _shares_in(self, page: Page) -> list[Share]:
        writer = self._stored.writer
        shares = (
            Share(record.id, [piece for piece in record.pieces if piece.writer == writer], record.read_ns)
            for record in page.records()
        )
        return [share for share in shares if share.pieces or share.read_ns]
